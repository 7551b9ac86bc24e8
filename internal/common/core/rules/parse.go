package rules

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// File is the content of a rule file.
type File struct {
	Rules []Entry `json:"rules"`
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
	if err := document.Parse(data, file, func() error { return ValidateEntries("rules", file.Rules) }); err != nil {
		return nil, err
	}
	return file, nil
}

// ValidateEntries checks each id and rule, and that the ids are distinct. The
// error names an element of field.
func ValidateEntries(field string, entries []Entry) error {
	ids := make(map[string]bool, len(entries))
	for index := range entries {
		entry := &entries[index]
		err := cmp.Or(topology.ValidateID("id", entry.ID), entry.Validate())
		if ids[entry.ID] {
			err = invalid.Errorf("id", entry.ID, "duplicate rule id")
		}
		if err != nil {
			return invalid.PrefixElement(field, index, err)
		}
		ids[entry.ID] = true
	}
	return nil
}
