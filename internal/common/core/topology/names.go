package topology

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Limits on ids and labels.
const (
	MaxIDLength        = 128
	MaxLabelCount      = 32
	MaxLabelValueBytes = 128
)

// idPunctuation includes what EVSE ids have, as in DE*VLT*E123#1 and +49*810*000*438.
const idPunctuation = "._:-*#+"

// timeZonePattern matches the form of IANA names. The capital letter excludes
// files that only some hosts have, such as "localtime" and "posix/UTC".
var timeZonePattern = regexp.MustCompile(`^[A-Z][A-Za-z0-9_+/-]{0,63}$`)

// ValidateID checks the id of a depot, circuit, rule or token. The
// error names field.
func ValidateID(field, id string) error {
	return validateID(field, id, idPunctuation)
}

// ValidateChargerID also accepts what OCPP allows in a charger's identity, since a CSMS knows the charger by it.
func ValidateChargerID(field, id string) error {
	if strings.HasPrefix(id, " ") || strings.HasSuffix(id, " ") || strings.Contains(id, "  ") {
		return invalid.Errorf(field, id, "may have only single spaces, and none at its start or end")
	}
	return validateID(field, id, idPunctuation+"@=| ")
}

// ReplaceChargerPunctuation makes a charger's id usable within any other id.
var ReplaceChargerPunctuation = strings.NewReplacer("@", "_", "=", "_", "|", "_", " ", "_").Replace

func validateID(field, id, punctuation string) error {
	switch {
	case id == "":
		return invalid.Errorf(field, id, "is required")
	case len(id) > MaxIDLength:
		return invalid.Errorf(field, id, "has %d bytes; the limit is %d", len(id), MaxIDLength)
	case id == "." || id == "..":
		return invalid.Errorf(field, id, "is not usable as a URL path segment")
	case strings.ContainsFunc(id, func(r rune) bool { return !isAlphanumeric(r) && !strings.ContainsRune(punctuation, r) }):
		return invalid.Errorf(field, id, "may contain only ASCII letters, digits and the characters %s", strings.Replace(punctuation, " ", " and spaces", 1))
	}
	return nil
}

func isAlphanumeric(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
}

// ValidateLabels checks that keys are ids and that values are short text
// without control characters. The error names field.
func ValidateLabels(field string, labels map[string]string) error {
	if len(labels) > MaxLabelCount {
		return invalid.Errorf(field, "", "has %d labels; the limit is %d", len(labels), MaxLabelCount)
	}
	var errs invalid.List
	// Sorted, so that every replica reports the same error.
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		errs.Add(ValidateID(field, key))
		value := labels[key]
		if len(value) > MaxLabelValueBytes || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			errs.Add(invalid.Errorf(field+"."+key, value,
				"must be UTF-8 text of at most %d bytes without control characters", MaxLabelValueBytes))
		}
	}
	return errs.Err()
}

func isTimeZoneName(name string) bool {
	return name != "Local" && timeZonePattern.MatchString(name)
}

func validateTimeZoneSyntax(name string) error {
	if name != "" && !isTimeZoneName(name) {
		return newTimeZoneError(name)
	}
	return nil
}

func newTimeZoneError(name string) error {
	return invalid.Errorf("time_zone", name, "must be an IANA time zone name such as Europe/Berlin")
}
