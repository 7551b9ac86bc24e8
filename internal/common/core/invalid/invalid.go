// Package invalid defines the error that every check of user input returns.
package invalid

import (
	"errors"
	"fmt"
	"strings"
)

// maxValueBytes bounds how much of a refused value an error repeats.
const maxValueBytes = 160

// Error names the field and the value that were refused. If an input has several
// errors, the first one carries the others.
type Error struct {
	// Field is a path such as "depots[0].chargers[3].max_amps". It is empty if
	// the error concerns the whole input.
	Field string
	// Value is empty if the field is missing or is not a scalar.
	Value   string
	Message string
	// Line is the 1-based line in the input file, or 0 if there is no file.
	Line int
	// OmittedCount is the number of errors that were found beyond MaxErrorCount.
	OmittedCount int

	others []*Error
}

// ListAll returns e and then the other errors of its input.
func (e *Error) ListAll() []*Error {
	return append([]*Error{e}, e.others...)
}

// Errorf returns an *Error for field and value with a formatted message.
func Errorf(field string, value any, format string, arguments ...any) *Error {
	return &Error{Field: Shorten(field), Value: Shorten(fmt.Sprint(value)), Message: fmt.Sprintf(format, arguments...)}
}

// Error returns one line for each error of the input.
func (e *Error) Error() string {
	var lines []string
	for _, each := range e.ListAll() {
		lines = append(lines, each.Describe())
	}
	if e.OmittedCount > 0 {
		lines = append(lines, fmt.Sprintf("and at least %d more", e.OmittedCount))
	}
	return strings.Join(lines, "\n")
}

// Describe returns this error alone, for example
// `line 7: circuits[2].parent "x": no such circuit`.
func (e *Error) Describe() string {
	subject := e.Field
	if e.Value != "" {
		subject = strings.TrimSpace(fmt.Sprintf("%s %q", e.Field, e.Value))
	}
	text := e.Message
	if subject != "" {
		text = subject + ": " + text
	}
	if e.Line > 0 {
		text = fmt.Sprintf("line %d: %s", e.Line, text)
	}
	return text
}

// PrefixField prepends parent to the field path of each *Error in err, and returns err.
func PrefixField(parent string, err error) error {
	first, ok := errors.AsType[*Error](err)
	if !ok {
		return err
	}
	for _, each := range first.ListAll() {
		if each.Field != "" && each.Field[0] != '[' {
			each.Field = "." + each.Field
		}
		each.Field = Shorten(parent) + each.Field
	}
	return err
}

// PrefixElement is PrefixField for the element at index of the list named parent.
func PrefixElement(parent string, index int, err error) error {
	if err == nil {
		return nil
	}
	return PrefixField(fmt.Sprintf("%s[%d]", parent, index), err)
}

// CheckRange returns an *Error unless minimum <= value <= maximum.
func CheckRange(field string, value, minimum, maximum int32) error {
	if value < minimum || value > maximum {
		return Errorf(field, value, "must be from %d to %d", minimum, maximum)
	}
	return nil
}

// Shorten bounds a text of the input. A message needs it for each id that may itself be invalid.
func Shorten(text string) string {
	if len(text) > maxValueBytes {
		text = text[:maxValueBytes] + "..."
	}
	return strings.ToValidUTF8(text, "\uFFFD")
}
