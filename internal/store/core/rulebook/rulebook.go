// Package rulebook is the part of the store's state that holds the rules. It resolves their scopes to depots,
// judges their schedules by the replicated clock, and checks edits against tokens, quotas and safety caps.
// Package ruleset has the data structures.
package rulebook

import (
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Book holds all rules. It only reads the parts that it points to.
type Book struct {
	Fleet  *fleet.Fleet
	Access *access.Table
	// Revision points to the state's revision.
	Revision *uint64

	Set   ruleset.Set
	Clock Clock
}
