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
	write.JumpSumMicros = r.clock.GetStoreJumpSumMicros()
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

func (r *Reconciler) listUnsavedChanges() [4]*unsavedChange {
	return [...]*unsavedChange{&r.meters.expiry, &r.history.rise.unsavedChange, &r.history.rise.budgetReport, &r.totals.excess}
}

// StoreEnforcement hastens the write of the ceilings that show a successor that an enforced rule holds. A Step must follow.
// It returns the number of that write, or 0 if none is outstanding.
func (r *Reconciler) StoreEnforcement(rule *wire.Rule) (writeNumber uint64) {
	if r.failure != nil {
		return 0
	}
	defer r.recoverFailure()
	for counter, capAmps := range r.policy.IterateCaps(rule) {
		writeNumber = max(writeNumber, r.authority.RequestCeilingWrite(counter, capAmps))
	}
	return writeNumber
}

// AwaitsWrite reports whether the write with this number is still to be sent or answered.
func (r *Reconciler) AwaitsWrite(number uint64) bool {
	return r.failure == nil && r.authority.AwaitsWrite(number)
}
