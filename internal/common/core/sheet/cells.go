package sheet

import (
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"
)

var (
	// scientificPattern is how Excel saves a long number, such as a serial number.
	scientificPattern = regexp.MustCompile(`^\d([.,]\d+)?E\+\d\d$`)
	// ambiguousPattern matches 2,000 and 2.000, each of which is 2 in some locales.
	ambiguousPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}[.,]\d{3}$`)
	// groupedPattern matches thousands that are separated without ambiguity: by a
	// space or an apostrophe, or before the other decimal mark.
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}([\pZ'’]\d{3}([.,]\d+)?|,\d{3}\.\d+|\.\d{3},\d+)$`)
	groupSeparator = regexp.MustCompile(`^(\d+)\D`)
)

// ErrAmbiguousNumber is the error of NormalizeNumber.
var ErrAmbiguousNumber = errors.New("is ambiguous, because the separator may mark thousands or decimals; format the column without a thousands separator")

// CheckText refuses a cell in a legacy encoding.
func CheckText(cell string) error {
	if !utf8.ValidString(cell) {
		return errors.New("is not UTF-8; save the sheet as CSV UTF-8")
	}
	return nil
}

// CheckID is CheckText for a cell whose every digit matters.
func CheckID(cell string) error {
	if scientificPattern.MatchString(cell) {
		return errors.New("is a number whose digits the spreadsheet has dropped; format the column as text and enter the id again")
	}
	return CheckText(cell)
}

// NormalizeNumber removes a thousands separator, and turns a decimal comma into a point. It does not check that the result is a number.
func NormalizeNumber(number string) (string, error) {
	if ambiguousPattern.MatchString(number) {
		return "", ErrAmbiguousNumber
	}
	if groupedPattern.MatchString(number) {
		number = groupSeparator.ReplaceAllString(number, "$1")
	}
	return strings.Replace(number, ",", ".", 1), nil
}
