package document

import (
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// PowerReceiver is a struct with fields that are tagged `power:"true"`. Such a field may be written as a power,
// and then stays 0, because its conversion depends on other values of the document.
type PowerReceiver interface {
	SetWatts(key string, watts int64)
}

// maxWatts is far above every circuit, and leaves room for milliwatts.
const maxWatts = 1e12

// powerPattern has groups for the number and the prefix. A lowercase m would be milliwatts.
var powerPattern = regexp.MustCompile(`^(\d+(?:[.,]\d+)?)\pZ*([kKM]?)(?i:W|VA)$`)

var powerFactors = map[string]float64{"": 1, "k": 1e3, "K": 1e3, "M": 1e6}

// ParseWatts converts a power that a person typed, such as 500kW, 1,5 MW or 630 kVA. isPower is false for text without such a unit.
func ParseWatts(text string) (watts int64, isPower bool, err error) {
	if len(text) > MaxScalarBytes || !strings.ContainsAny(text, "WwVv") {
		return 0, false, nil
	}
	groups := powerPattern.FindStringSubmatch(strings.TrimSpace(text))
	if groups == nil {
		return 0, false, nil
	}
	digits := strings.Replace(groups[1], ",", ".", 1)
	if groupedPattern.MatchString(digits) {
		return 0, true, errors.New("is ambiguous, because the separator may mark thousands or decimals; write it without the separator or with fewer decimals")
	}
	number, _ := strconv.ParseFloat(digits, 64) // The pattern admits only numbers in its range.
	if number *= powerFactors[groups[2]]; number > maxWatts {
		return 0, true, errors.New("is above 1,000,000 MW")
	}
	return int64(math.Round(number)), true, nil
}
