// Package refusals builds the wire.Refusal with which the store's state declines a request.
package refusals

import (
	"errors"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ConvertError returns nil for a nil err.
func ConvertError(err error) *wire.Refusal {
	if err == nil {
		return nil
	}
	if fieldError, ok := errors.AsType[*invalid.Error](err); ok {
		return ConvertInvalid(wire.Refusal_CODE_INVALID, fieldError)
	}
	return &wire.Refusal{Code: wire.Refusal_CODE_INVALID, Message: err.Error()}
}

// Newf returns a refusal of field and its value, with a formatted message.
func Newf(code wire.Refusal_Code, field string, value any, format string, arguments ...any) *wire.Refusal {
	return ConvertInvalid(code, invalid.Errorf(field, value, format, arguments...))
}

// ConvertInvalid returns a refusal with the field, value and message of err.
func ConvertInvalid(code wire.Refusal_Code, err *invalid.Error) *wire.Refusal {
	return &wire.Refusal{Code: code, Field: err.Field, Value: err.Value, Message: err.Message}
}
