package client

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
)

// ErrOutcomeUnknown wraps the error of a write that may or may not have been
// applied. Repeating the write with the same WriteOptions.IdempotencyKey is safe.
var ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")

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
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`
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

// HasStatus reports whether err is a *Problem with the HTTP status.
func HasStatus(err error, status int) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Status == status
}

func readProblem(response *http.Response) *Problem {
	problem := new(Problem)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(problem); err != nil {
		problem.Detail = "the response is not a problem document"
	}
	problem.Status, problem.Title = response.StatusCode, http.StatusText(response.StatusCode)
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	return problem
}

func isRetryable(err error) bool {
	if problem, ok := errors.AsType[*Problem](err); ok {
		return problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted
}

// mayHaveApplied reports whether a write that failed with the retryable err may
// have been applied.
func mayHaveApplied(err error) bool {
	if networkError, ok := errors.AsType[*net.OpError](err); ok && networkError.Op == "dial" {
		return false
	}
	return !HasStatus(err, http.StatusTooManyRequests) && !HasStatus(err, http.StatusServiceUnavailable)
}
