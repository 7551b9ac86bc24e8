package api

import (
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const problemContentType = "application/problem+json"

// problem gives client.Problem the methods that huma needs of an error.
type problem struct {
	client.Problem
	// header is nil unless the response has headers that Status does not imply.
	header http.Header
}

func (p *problem) GetStatus() int { return p.Status }

func (p *problem) ContentType(string) string { return problemContentType }

func (p *problem) GetHeaders() http.Header {
	switch p.Status {
	case http.StatusUnauthorized:
		return http.Header{"Www-Authenticate": {"Bearer"}}
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return http.Header{"Retry-After": {"1"}}
	}
	return p.header
}

func newProblem(status int, detail string) *problem {
	return &problem{Problem: client.Problem{Status: status, Title: http.StatusText(status), Detail: detail}}
}

func newFieldProblem(status int, field string, value any, format string, arguments ...any) *problem {
	return convertFieldError(status, invalid.Errorf(field, value, format, arguments...))
}

func convertFieldError(status int, err *invalid.Error) *problem {
	p := newProblem(status, err.Error())
	p.Field, p.Value, p.Line = err.Field, err.Value, err.Line
	if all := err.ListAll(); len(all) > 1 {
		p.Errors = convertAll(all, func(each *invalid.Error) client.FieldError {
			return client.FieldError{Field: each.Field, Value: each.Value, Line: each.Line, Detail: each.Message}
		})
	}
	return p
}

func writeProblem(w http.ResponseWriter, p *problem) {
	maps.Copy(w.Header(), p.GetHeaders())
	w.Header().Set("Content-Type", problemContentType)
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // A failure means that the client has left.
}

var statusByRefusalCode = map[wire.Refusal_Code]int{
	wire.Refusal_CODE_INVALID:          http.StatusUnprocessableEntity,
	wire.Refusal_CODE_UNAUTHENTICATED:  http.StatusUnauthorized,
	wire.Refusal_CODE_FORBIDDEN:        http.StatusForbidden,
	wire.Refusal_CODE_NOT_FOUND:        http.StatusNotFound,
	wire.Refusal_CODE_VERSION_MISMATCH: http.StatusPreconditionFailed,
	wire.Refusal_CODE_CONFLICT:         http.StatusConflict,
	wire.Refusal_CODE_LIMIT_EXCEEDED:   http.StatusUnprocessableEntity,

	wire.Refusal_CODE_PRECONDITION_REQUIRED: http.StatusPreconditionRequired,
}

// refusalError is a refusal of the store. A handler may adjust its field path.
type refusalError struct {
	*wire.Refusal
}

func (e refusalError) Error() string { return e.Message }

func hasRefusalCode(err error, code wire.Refusal_Code) bool {
	refusal, ok := errors.AsType[refusalError](err)
	return ok && refusal.Code == code
}

// convertError chooses the response to a handler's error.
func (s *server) convertError(operationID string, err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	if fieldError, ok := errors.AsType[*invalid.Error](err); ok {
		if fieldError.Field == "" {
			return convertFieldError(http.StatusBadRequest, fieldError)
		}
		return convertFieldError(http.StatusUnprocessableEntity, fieldError)
	}
	if refused, ok := errors.AsType[*storeclient.CallerError](err); ok {
		err = refusalError{refused.Refusal}
	}
	if refusal, ok := errors.AsType[refusalError](err); ok && statusByRefusalCode[refusal.Code] != 0 {
		p := newFieldProblem(statusByRefusalCode[refusal.Code], refusal.Field, refusal.Value, "%s", refusal.Message)
		p.LoosenedRules, p.RewiredChargers = refusal.RuleIds, refusal.RewiredChargerIds
		return p
	}
	switch {
	case errors.Is(err, storeclient.ErrOverloaded), errors.Is(err, storeclient.ErrTooManyQueries):
		return newProblem(http.StatusTooManyRequests, err.Error())
	case errors.Is(err, storeclient.ErrNotSaved), errors.Is(err, storeclient.ErrUnavailable), errors.Is(err, errOwnerUnavailable):
		return newProblem(http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, storeclient.ErrOutcomeUnknown):
		return newProblem(http.StatusGatewayTimeout, err.Error())
	case errors.Is(err, storeclient.ErrMembershipRefused):
		return newProblem(http.StatusConflict, err.Error())
	}
	s.node.Logger.Error("request failed", "operation", operationID, "error", err)
	return newProblem(http.StatusInternalServerError, "internal error; see the log of "+s.node.Name)
}

// convertHumaError reports the errors that huma finds in parameters.
func convertHumaError(status int, message string, errs ...error) huma.StatusError {
	var fieldErrors invalid.List
	for _, err := range errs {
		if detail, ok := errors.AsType[*huma.ErrorDetail](err); ok {
			// A location is, for example, "query.limit".
			_, field, _ := strings.Cut(detail.Location, ".")
			fieldErrors.Add(invalid.Errorf(field, detail.Value, "%s", detail.Message))
		}
	}
	if first, ok := errors.AsType[*invalid.Error](fieldErrors.Err()); ok {
		return convertFieldError(status, first)
	}
	return newProblem(status, message)
}
