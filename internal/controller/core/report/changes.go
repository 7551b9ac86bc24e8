package report

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// uncheckedChanges has what may have begun an excess. No grant does, so only a new rule, an edit,
// a rise of the base load or the distrust of a charger makes the owner look for one.
type uncheckedChanges struct {
	// They all followed the confirmation with StoreTime, which was requested at since.
	storeTime   unit.StoreTime
	since       unit.Instant
	puts        []rulePuts
	includesAll bool
	// startedBudgets has the scheduled budgets that the store has activated.
	startedBudgets []*wire.Rule
	// addedBaseLoadAmps is the most by which new readings have raised the base load of any counter.
	addedBaseLoadAmps unit.Amps
}

// rulePuts has the rules that one update saved or started. Those with a version up to revision have started.
type rulePuts struct {
	revision uint64
	own      []*wire.Rule
	wide     *policy.WideRules
	// known has the wide rules from before an update that repeats all of them. Its active ones have not just started.
	known policy.WideSelection
}

// IncludeChange makes the unchecked changes begin by date, which is 0 if unknown. The store dates a change before
// it commits it, and confirms the owner meanwhile. Whatever is older than the ledger's peaks lies in a gap.
func (h *History) IncludeChange(date unit.StoreTime) {
	u := &h.unchecked
	if age := u.storeTime.Sub(max(date, h.observedFrom, h.observedUntil.Add(-caphistory.MaxConfirmationInterval))); date != 0 && age > 0 {
		u.storeTime, u.since = u.storeTime.Add(-age), u.since.Add(-age-age/100) // The owner's clock may be 1% fast.
	}
}

// QueueOwnPuts takes the rules and the revision from before update. The first update of a session, which has no date, may repeat
// active rules, and a peak from before the cut for one of those would pass for an excess after its start.
func (h *History) QueueOwnPuts(active *policy.Policy, revision unit.Revision, update *wire.DepotUpdate) {
	rules := update.PutRules
	if update.SavedUnixMicros == 0 {
		rules = slices.DeleteFunc(slices.Clone(rules), func(rule *wire.Rule) bool { return active.GetRule(rule.Id).GetVersion() == rule.Version })
	}
	if slices.ContainsFunc(rules, (*wire.Rule).HasCapHistory) {
		h.unchecked.puts = append(h.unchecked.puts, rulePuts{revision: uint64(revision), own: rules})
		h.IncludeChange(unit.StoreTime(update.SavedUnixMicros))
	}
}

// QueueWidePuts queues the rules of wide that were saved or have started since revision, at which the depot had previous.
func (h *History) QueueWidePuts(revision uint64, wide *policy.WideRules, previous policy.WideSelection) {
	puts := rulePuts{revision: revision, wide: wide}
	if wide.IsReplacement() {
		puts.known = previous
	}
	h.unchecked.puts = append(h.unchecked.puts, puts)
	h.IncludeChange(wide.GetFirstPutTime(revision))
}

// QueueEdit makes the next check cover all rules, from date on.
func (h *History) QueueEdit(date unit.StoreTime) {
	h.unchecked.includesAll = true
	h.IncludeChange(date)
}

// QueueStartedBudget queues a scheduled budget that the store has activated.
func (h *History) QueueStartedBudget(budget *wire.Rule) {
	h.unchecked.startedBudgets = append(h.unchecked.startedBudgets, budget)
}

// GetUncheckedSince returns an instant that precedes all unchecked changes.
func (h *History) GetUncheckedSince() unit.Instant {
	return h.unchecked.since
}

// AddBaseLoadRise takes the most by which new readings have raised the base load of any counter.
func (h *History) AddBaseLoadRise(amps unit.Amps) {
	h.unchecked.addedBaseLoadAmps += amps
}
