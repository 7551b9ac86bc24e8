package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// completeWrite adds the reconciler's reports to the authority's write.
func (r *Reconciler) completeWrite(write *wire.DepotWrite) {
	write.BudgetReport = r.totals.report
	r.history.AttachReport(write)
	write.JumpSumMicros = r.clock.GetStoreJumpSumMicros()
	if r.meters.expiry.Exists {
		r.readings.AddExpiry(write)
	}
	r.meters.expiry.AttachTo(write)
	r.totals.excess.AttachTo(write)
}

func (r *Reconciler) resolveWrite(now unit.Instant, number uint64) {
	r.authority.ResolveWrite(now, number, &r.dirty)
	r.history.ResolveWrite(number)
	r.meters.expiry.ResolveWrite(number)
	r.totals.excess.ResolveWrite(number)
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
