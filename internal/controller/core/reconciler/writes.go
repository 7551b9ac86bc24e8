package reconciler

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// unsavedChange is a fact that every write repeats until one with it is committed.
type unsavedChange struct {
	exists bool
	// firstNumber is that of the first write with it, or 0.
	firstNumber uint64
}

// completeWrite adds the reconciler's reports to the authority's write.
func (r *Reconciler) completeWrite(write *wire.DepotWrite) {
	write.BudgetReport = r.totals.report
	r.history.attachReport(write)
	// A successor would otherwise add those jumps again, also to steps that have been timed since.
	if r.reviewedJumpSum > 0 && r.reviewedJumpSum == r.clock.GetJumpSum() {
		write.ReviewedClockId = r.clock.GetID()
	}
	if r.meters.expiry.exists {
		r.readings.AddExpiry(write)
	}
	for _, change := range r.listUnsavedChanges() {
		change.firstNumber = cmp.Or(change.firstNumber, write.Number)
	}
}

func (r *Reconciler) resolveWrite(now unit.Instant, number uint64) {
	r.authority.ResolveWrite(now, number, &r.dirty)
	r.history.resolveWrite(number)
	for _, change := range r.listUnsavedChanges() {
		change.exists = change.exists && (change.firstNumber == 0 || number < change.firstNumber)
	}
}

func (r *Reconciler) listUnsavedChanges() [3]*unsavedChange {
	return [...]*unsavedChange{&r.meters.expiry, &r.history.rise.unsavedChange, &r.history.rise.budgetReport}
}
