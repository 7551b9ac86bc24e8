package client

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// ErrOutcomeUnknown wraps the error of a write that may or may not have been
// applied. Repeating the write with the same WriteOptions.IdempotencyKey is safe.
var ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")

const maxProblemBytes = 16 << 20

// Problem is an error response, as in RFC 9457.
type Problem struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Field is the path of the refused field, or the name of a parameter.
	Field string `json:"field,omitempty"`
	Value string `json:"value,omitempty"`
	// Line is the line of the request body, if it is known.
	Line int `json:"line,omitempty"`
	// Errors lists every error if there are several. Field, Value and Line are those
	// of the first, and Detail has a line for each.
	Errors []FieldError `json:"errors,omitempty"`
	// LoosenedRules has the ids of the first 100 rules that a refused change of the
	// topology would loosen.
	LoosenedRules []string `json:"loosened_rules,omitempty"`
	// RewiredChargers has the ids that a refused change of the topology needs in WriteOptions.ConfirmRewired.
	RewiredChargers []string `json:"rewired_chargers,omitempty"`
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`

	// isFromProxy is set if the response is not a problem document.
	isFromProxy     bool
	hasOriginHeader bool
	// clockOffset is by how much the Date header was ahead of the local clock, less up to a second.
	clockOffset time.Duration
	// storeTime is the value of StoreTimeHeader.
	storeTime string
}

// FieldError is one of the errors of a request.
type FieldError struct {
	Field  string `json:"field,omitempty"`
	Value  string `json:"value,omitempty"`
	Line   int    `json:"line,omitempty"`
	Detail string `json:"detail"`
}

func (p *Problem) Error() string {
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Title)
}

// HasStatus reports whether err is a *Problem with the HTTP status. A proxy's 404 page does not
// count, since it says nothing about the requested item.
func HasStatus(err error, status int) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Status == status && (status != http.StatusNotFound || !problem.isFromProxy)
}

func readProblem(response *http.Response) *Problem {
	problem := new(Problem)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem); err != nil || problem.Detail == "" {
		*problem = Problem{Detail: "the response is not a problem document", isFromProxy: true}
	}
	if location, err := response.Location(); err == nil && response.StatusCode < http.StatusBadRequest {
		problem.isFromProxy = true
		problem.Detail = fmt.Sprintf("the %s request was redirected to %s and not carried out; use the api's own URL",
			response.Request.Method, location.Redacted())
	}
	problem.Status, problem.Title = response.StatusCode, http.StatusText(response.StatusCode)
	problem.storeTime = response.Header.Get(StoreTimeHeader)
	problem.hasOriginHeader = response.Header.Get(OriginHeader) != ""
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		problem.clockOffset = time.Until(date)
	}
	return problem
}

func isRetryable(err error) bool {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError || !problem.isNotSaved()
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted
}

// isNotSaved reports whether the transmission that got this response saved nothing.
// A proxy also answers 408 or 503 when it gets no response after it has sent a request.
func (p *Problem) isNotSaved() bool {
	if p.Status == http.StatusRequestTimeout || p.Status == http.StatusServiceUnavailable {
		return p.hasOriginHeader
	}
	return p.Status < http.StatusInternalServerError
}

// isRefusal reports whether err is an answer that every api node would give.
func isRefusal(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && !problem.isFromProxy && !isRetryable(err) && problem.Status != http.StatusRequestTimeout
}

// isRefusalByStore reports whether err shows that no earlier attempt was applied,
// because the store would have recognized its key first. The token is checked before
// the key, and a conflict about the key means that an attempt was applied.
func isRefusalByStore(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	if !ok || problem.isFromProxy || problem.Field == "Idempotency-Key" {
		return false
	}
	return problem.Status != http.StatusUnauthorized && isRefusal(err)
}
