package operator

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The exit codes other than 0. docs/cli.md describes them.
const (
	ExitFailure     = 1
	ExitUsage       = 2
	ExitRefused     = 3
	ExitUnavailable = 4
	ExitNotEnforced = 5
)

type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }
func (e *exitError) Unwrap() error { return e.cause }

func newExitError(code int, format string, arguments ...any) error {
	return &exitError{code: code, cause: fmt.Errorf(format, arguments...)}
}

// GetExitCode returns the exit code for the error of a command. It is
// ExitFailure for a command of another package.
func GetExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	return ExitFailure
}

// classifyError returns the exit code for an error of the client or of a check.
func classifyError(err error) int {
	problem, isProblem := errors.AsType[*client.Problem](err)
	_, isInvalid := errors.AsType[*invalid.Error](err)
	_, isRequestError := errors.AsType[*url.Error](err)
	_, isSocketError := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown), isRequestError, isSocketError:
		return ExitUnavailable
	case isProblem && (problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError):
		return ExitUnavailable
	case isProblem, isInvalid:
		return ExitRefused
	default:
		return GetExitCode(err)
	}
}

// markPartialChange keeps the refusal of a later step from exiting with ExitRefused, which means that nothing changed.
func markPartialChange(err error) error {
	if classifyError(err) == ExitRefused {
		return newExitError(ExitFailure, "%s", err.Error())
	}
	return err
}
