// Package totals is the part of the store's state that divides each cap on the sum of several depots into a budget
// for each depot, and lets a budget rise only once the others' reports leave room for it. Package division has the arithmetic.
package totals

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// Divider keeps the budgets of Table in line with the rules and the depots' reports.
type Divider struct {
	Host  Host
	Fleet *fleet.Fleet
	Rules *rulebook.Book
	// Revision points to the state's revision, which a change of budgets advances.
	Revision *uint64

	Table Table
}

// Host is what a Divider needs of the state that contains it.
type Host interface {
	// SendBudget tells the owner of the budget's depot.
	SendBudget(revision uint64, total *Total, budget *wire.Budget, phase rulebook.RulePhase)
	GetCapRecorder() caplog.Recorder
	// HasChangedLead reports whether the current entry has changed the clock's lead.
	HasChangedLead() bool

	// IsUnconfirmed reports whether a restore awaits its confirmation.
	IsUnconfirmed() bool
	// IsDepotUnconfirmed reports whether a restore keeps the depot's limits from rising.
	IsDepotUnconfirmed(depotID string) bool
	// GetHold returns nil unless a restore holds the depot.
	GetHold(depotID string) *wire.RestoreHold
}
