package wire

import (
	"fmt"
	"math"
	"slices"
)

// NoVersion stands for the version of something that has none.
const NoVersion uint64 = math.MaxUint64

// FindFailedHeader returns "If-Match" or "If-None-Match", in the order in which
// RFC 9110 evaluates them, or "" if the precondition holds or is nil.
func (p *Precondition) FindFailedHeader(exists bool, version uint64) string {
	switch {
	case p.GetIfMatch() != nil && !p.IfMatch.matches(exists, version):
		return "If-Match"
	case p.GetIfNoneMatch() != nil && p.IfNoneMatch.matches(exists, version):
		return "If-None-Match"
	}
	return ""
}

// Check returns nil if the precondition holds or is nil. It takes a subject such as "rule hot-panel".
func (p *Precondition) Check(subject string, exists bool, version uint64) *Refusal {
	header := p.FindFailedHeader(exists, version)
	switch {
	case header == "":
		return nil
	case !exists:
		return &Refusal{Code: Refusal_CODE_VERSION_MISMATCH, Field: header, Message: subject + " does not exist"}
	}
	return &Refusal{Code: Refusal_CODE_VERSION_MISMATCH, Field: header, Message: fmt.Sprintf("%s exists, and its ETag is \"%d\"", subject, version)}
}

// GetOnlyVersion returns the version of a precondition that is If-Match with one
// version and nothing else, or nil.
func (p *Precondition) GetOnlyVersion() *uint64 {
	if versions := p.GetIfMatch().GetVersions(); len(versions) == 1 && p.IfNoneMatch == nil {
		return &versions[0]
	}
	return nil
}

func (s *VersionSet) matches(exists bool, version uint64) bool {
	if !exists {
		return false
	}
	return s.Any || version != NoVersion && slices.Contains(s.Versions, version)
}
