package rules

import (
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

// Parse reads and validates a YAML or JSON rule file. The error is an
// *invalid.Error with the line.
func Parse(data []byte) (*File, error) {
	file := new(File)
	notices, err := document.Parse(data, file, func() error { return ValidateEntries("rules", file.Rules) })
	if err != nil {
		return nil, err
	}
	file.Notices = notices
	return file, nil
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
