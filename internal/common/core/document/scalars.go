package document

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Rounding says what becomes of a number with a fraction. It is the value of a
// struct field's `round` tag, and is the direction that cannot overdraw a circuit.
type Rounding string

// The roundings.
const (
	RoundNever Rounding = ""
	RoundDown  Rounding = "down"
	RoundUp    Rounding = "up"
)

// maxExactInteger is the limit below which a float64 holds every integer.
const maxExactInteger = 1 << 53

// MaxScalarBytes bounds the text of a number or a time, which regular expressions scan once for each alias.
const MaxScalarBytes = 100

var (
	decimalPattern = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
	// groupedPattern matches 2.000, which is 2000 in much of Europe.
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
	// timePattern has groups for the date, the hour and minute, the seconds, and the
	// offset's signed hours and its minutes.
	timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[T ](\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)? ?(?:Z|UTC|([+-](?:[01]\d|2[0-3]))(?::?([0-5]\d))?)$`)

	errScalarTooLong = fmt.Errorf("is longer than %d characters", MaxScalarBytes)
	errNotInteger    = errors.New("must be a decimal integer, without a unit")
	errNotTime       = errors.New("must be an RFC 3339 time with an offset from -23:59 to +23:59, such as 2027-03-01T22:00:00+01:00")
)

// ParseInteger converts a number that a person typed, such as 16, 16.0 or 32.5, to
// a signed integer of bitCount bits. It is decimal even with a leading zero, which
// YAML 1.1 would read as octal. notice is empty unless the number was rounded, and
// like the error it does not repeat text.
func ParseInteger(text string, bitCount int, rounding Rounding) (value int64, notice string, err error) {
	if strings.Contains(text, ".") && groupedPattern.MatchString(text) {
		return 0, "", errors.New("is ambiguous, because the point may separate thousands; write it without the point or with fewer decimals")
	}
	return parseJSONInteger(text, bitCount, rounding)
}

// parseJSONInteger is ParseInteger for a format in which a point has one meaning.
func parseJSONInteger(text string, bitCount int, rounding Rounding) (value int64, notice string, err error) {
	if len(text) > MaxScalarBytes {
		return 0, "", errScalarTooLong
	}
	if value, err := strconv.ParseInt(text, 10, bitCount); err == nil {
		return value, "", nil
	}
	if !decimalPattern.MatchString(text) {
		if _, isPower, _ := ParseWatts(text); isPower {
			return 0, "", fmt.Errorf("%w; a power needs a field for watts, such as max_watts", errNotInteger)
		}
		return 0, "", errNotInteger
	}
	// A number that is out of range becomes an infinity, which is refused below.
	number, _ := strconv.ParseFloat(text, 64)
	rounded := math.Floor(number)
	// A negative number stays negative, so that a range check refuses -0.5.
	if rounding == RoundUp && number > 0 {
		rounded = math.Ceil(number)
	}
	switch {
	case math.Abs(rounded) >= min(math.Exp2(float64(bitCount-1)), maxExactInteger):
		return 0, "", fmt.Errorf("must be a %d-bit integer", bitCount)
	case rounded == number:
		return int64(rounded), "", nil
	case rounding == RoundNever:
		return 0, "", errors.New("must be an integer")
	}
	return int64(rounded), fmt.Sprintf("rounded %s to %d", rounding, int64(rounded)), nil
}

// ParseTime converts an RFC 3339 time, in either case and with a T or a space. As
// in ISO 8601, the seconds may be absent and the offset may be +0100 or +01.
// time.Parse alone refuses these, and accepts offsets up to +24:60.
func ParseTime(text string) (time.Time, error) {
	if len(text) > MaxScalarBytes {
		return time.Time{}, errScalarTooLong
	}
	groups := timePattern.FindStringSubmatch(strings.ToUpper(strings.TrimSpace(text)))
	if groups == nil {
		return time.Time{}, errNotTime
	}
	seconds, offset := cmp.Or(groups[3], ":00"), "Z"
	if groups[4] != "" {
		offset = groups[4] + ":" + cmp.Or(groups[5], "00")
	}
	instant, err := time.Parse(time.RFC3339, groups[1]+"T"+groups[2]+seconds+offset)
	if err != nil {
		return time.Time{}, errors.New("is not a date and time that exists")
	}
	return instant, nil
}
