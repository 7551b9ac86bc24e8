package rules

import (
	"errors"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// File is the content of a rule file.
type File struct {
	Rules []Entry `json:"rules"`
	// Notices has a line for each number that Parse rounded.
	Notices []string `json:"-"`
}

// Entry is a rule with its id, as files and the REST API list it.
type Entry struct {
	ID string `json:"id"`
	// Version is the revision of the write that saved the rule. Input may have
	// it, so that output can be applied again, but it has no effect there.
	Version uint64 `json:"version,omitempty"`
	Rule
}

// LocationFinder returns the time zone in which a local time is meant for scope.
type LocationFinder func(scope Scope) (*time.Location, error)

// fileEntry is an Entry whose times may be local.
type fileEntry struct {
	Entry
	StartTime *string `json:"start_time,omitempty"`
	EndTime   *string `json:"end_time,omitempty"`
}

// Parse reads and validates a YAML or JSON rule file whose times have UTC offsets. The error is an
// *invalid.Error with the line.
func Parse(data []byte) (*File, error) {
	return ParseWithLocalTimes(data, time.Time{}, func(Scope) (*time.Location, error) { return nil, errors.New("needs a UTC offset") })
}

// ParseWithLocalTimes is Parse for a file whose dates and times may lack an offset. now settles the order of day and month.
func ParseWithLocalTimes(data []byte, now time.Time, findLocation LocationFinder) (*File, error) {
	var content struct {
		Rules []fileEntry `json:"rules"`
	}
	file := new(File)
	notices, err := document.Parse(data, &content, func() error {
		var errs invalid.List
		file.Rules = make([]Entry, len(content.Rules))
		for index, entry := range content.Rules {
			var startErr, endErr error
			entry.Rule.StartTime, startErr = parseFileTime("start_time", entry.StartTime, entry.Scope, now, findLocation)
			entry.Rule.EndTime, endErr = parseFileTime("end_time", entry.EndTime, entry.Scope, now, findLocation)
			errs.AddElement("rules", index, startErr, endErr)
			file.Rules[index] = entry.Entry
		}
		return invalid.Join(errs.Err(), ValidateEntries("rules", file.Rules))
	})
	if err != nil {
		return nil, err
	}
	file.Notices = notices
	return file, nil
}

// parseFileTime returns nil for a nil text. It refuses a time that would move each time that the file is applied.
func parseFileTime(field string, text *string, scope Scope, now time.Time, findLocation LocationFinder) (*time.Time, error) {
	if text == nil {
		return nil, nil
	}
	instant, err := document.ParseTime(*text)
	if err == nil {
		return &instant, nil
	}
	typed, typedErr := ParseTypedTime(*text, now)
	if typedErr != nil || typed.date.IsZero() || typed.Notice != "" {
		return nil, invalid.Errorf(field, *text, "%v, or a date and time in the depot's zone, such as 2027-03-01 22:00", err)
	}
	location, err := findLocation(scope)
	if err == nil {
		instant, err = typed.ResolveUnambiguously(now, location)
	}
	if err != nil {
		return nil, invalid.Errorf(field, *text, "%v", err)
	}
	return &instant, nil
}

// ValidateEntries checks each id and rule, and that the ids are distinct. The
// error names an element of field.
func ValidateEntries(field string, entries []Entry) error {
	ids := make(map[string]bool, len(entries))
	var errs invalid.List
	for index := range entries {
		entry := &entries[index]
		idErr := topology.ValidateID("id", entry.ID)
		if idErr == nil && ids[entry.ID] {
			idErr = invalid.Errorf("id", entry.ID, "duplicate rule id")
		}
		errs.AddElement(field, index, idErr, entry.Validate())
		ids[entry.ID] = true
	}
	return errs.Err()
}
