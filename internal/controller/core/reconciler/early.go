package reconciler

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// A large update can take seconds to arrive, and all later ones of its depot wait for it. Their safety caps and readings
// lower the limits meanwhile. The revision stays, so no grant carries a version that its owner lacks (S9, S21).

// earlyConfirmationDelay is how long confirmations wait before they overtake routine updates, which leaves
// a gap in the cap history. It is below maxConfirmationAge, so that the depot does not count as offline.
const earlyConfirmationDelay = 1200 * time.Millisecond

// capStartMargin covers a site's OfflineDelay, and the time by which firmware without steps is cut before a start.
const capStartMargin = time.Minute

// earlyState outlasts an edit.
type earlyState struct {
	// caps has each version of a rule that is ahead of the revision. A later version replaces
	// none, because the lowest cap of an update also stands for the others of its scope.
	caps map[earlyCapKey]*wire.Rule
	// readings are those that no confirmation has covered, and readingsReceivedAt is when the last one came.
	readings           []meter.Reading
	readingsReceivedAt unit.Instant
	writeNumber        uint64
	// capStarts has the first start of the scheduled caps of each update, by its revision.
	capStarts map[unit.Revision]unit.StoreTime
	// edits has the early updates with an EditedDepot, in their order.
	edits []*wire.DepotUpdate

	// limits has caps and readings as of the latest Step. limitedPolicy and limitedRevision are those for which it
	// has its caps. The first is nil if caps has changed since.
	limits          policy.EarlyLimits
	limitedPolicy   *policy.Policy
	limitedRevision unit.Revision

	// completeAt is when the latest confirmation was requested that has overtaken nothing. It covered the changes dated up to completeTime.
	completeAt   unit.Instant
	completeTime unit.StoreTime
}

type earlyCapKey struct {
	ruleID   string
	revision unit.Revision
}

// HandleEarlyUpdate takes the wire.DepotUpdate.BuildEarlyUpdate of an update of this epoch that has to wait, with its dated readings.
func (r *Reconciler) HandleEarlyUpdate(now unit.Instant, update *wire.DepotUpdate, readings []meter.Reading) {
	e := &r.early
	for _, rule := range update.PutRules {
		r.addEarlyCap(rule, update.Revision)
	}
	if len(readings) > 0 {
		e.readings, e.readingsReceivedAt = append(e.readings, readings...), now
	}
	e.writeNumber = max(e.writeNumber, update.CommittedWriteNumber)
	if update.EditedDepot != nil {
		e.edits = append(e.edits, update)
	}
	if start := unit.StoreTime(update.FirstCapStartUnixMicros); start != 0 {
		if e.capStarts == nil {
			e.capStarts = map[unit.Revision]unit.StoreTime{}
		}
		e.capStarts[unit.Revision(update.Revision)] = start
	}
}

// HandleEarlyWideUpdate is HandleEarlyUpdate for a wire.WideRuleUpdate.BuildEarlyUpdate.
func (r *Reconciler) HandleEarlyWideUpdate(update *wire.WideRuleUpdate) {
	r.forgetAppliedUpdates()
	labels, timeZone, editRevision := r.labels, r.schedule.timeZone, uint64(0)
	for _, edit := range r.early.edits {
		if editRevision < edit.Revision && edit.Revision <= update.Revision {
			labels, timeZone, editRevision = edit.EditedDepot.Labels, edit.EditedDepot.TimeZone, edit.Revision
		}
	}
	for _, rule := range update.PutRules {
		isCovered := rule.Scope.Fleet || (&rules.Scope{Labels: rule.Scope.Labels}).MatchesLabels(labels)
		if isCovered && update.IsRuleActive(rule, update.UtcOffsetSeconds[timeZone]) {
			r.addEarlyCap(rule, update.Revision)
		}
	}
}

func (r *Reconciler) addEarlyCap(rule *wire.Rule, revision uint64) {
	e, key := &r.early, earlyCapKey{rule.Id, unit.Revision(revision)}
	if key.revision <= r.shared.Revision || e.caps[key] != nil {
		return
	}
	if e.caps == nil {
		e.caps = map[earlyCapKey]*wire.Rule{}
	}
	e.caps[key], e.limitedPolicy = rule, nil
	r.shared.IsSafetyRuleLocal = !rule.IsWide()
}

// HandleEarlyConfirmation is HandleConfirmation while updates that precede it in the stream are still to be applied. MayBeOvertaken
// must be true for each of those, and HandleEarlyUpdate must have had each. HandleConfirmation may still follow in its order.
func (r *Reconciler) HandleEarlyConfirmation(now, startedAt unit.Instant, reading *wire.ClockReading, confirmedRevision uint64) (isApplied bool) {
	e := &r.early
	if r.failure != nil || !r.clock.IsKnown() || startedAt.Sub(e.completeAt) < earlyConfirmationDelay || startedAt <= r.clock.GetStoreConfirmedAt() {
		return false
	}
	defer r.recoverFailure()
	if r.mayLeaseReachWaitingCap(unit.StoreTime(reading.GetUnixMicros())) {
		return false
	}
	if e.writeNumber != 0 {
		r.resolveWrite(now, e.writeNumber)
	}
	// A later reading may follow an edit.
	isLater := func(early meter.Reading) bool { return early.Revision > confirmedRevision }
	r.HandleReadings(now, slices.DeleteFunc(slices.Clone(e.readings), isLater))
	e.readings, e.writeNumber = slices.DeleteFunc(e.readings, func(early meter.Reading) bool { return !isLater(early) }), 0
	// The owner lacks whatever is dated after completeTime, as if that were slow to commit.
	r.applyConfirmation(now, startedAt, reading, max(unit.StoreTime(reading.GetUnixMicros()).Sub(e.completeTime), earlyConfirmationDelay))
	return true
}

// mayLeaseReachWaitingCap reports whether a lease from a confirmation at storeTime could last until a cap of a waiting update starts.
// The second lease in its bound allows for the charger's clock.
func (r *Reconciler) mayLeaseReachWaitingCap(storeTime unit.StoreTime) bool {
	if r.forgetAppliedUpdates(); len(r.early.capStarts) == 0 {
		return false
	}
	var reach time.Duration
	for index := range r.layout.Chargers {
		config, lease := &r.layout.Chargers[index], charger.LeaseDuration
		if config.OCPP != nil {
			lease = time.Duration(config.OCPP.LeaseSeconds) * time.Second
		}
		reach = max(reach, 2*lease+config.Settle)
	}
	return slices.Min(slices.Collect(maps.Values(r.early.capStarts))) <= storeTime.Add(reach+capStartMargin)
}

func (r *Reconciler) forgetAppliedUpdates() {
	maps.DeleteFunc(r.early.capStarts, func(revision unit.Revision, _ unit.StoreTime) bool { return revision <= r.shared.Revision })
	r.early.edits = slices.DeleteFunc(r.early.edits, func(edit *wire.DepotUpdate) bool { return unit.Revision(edit.Revision) <= r.shared.Revision })
}

// recordCompleteConfirmation reports whether no early confirmation has overtaken this one.
func (r *Reconciler) recordCompleteConfirmation(startedAt unit.Instant, completeTime unit.StoreTime) (isLatest bool) {
	e := &r.early
	r.forgetAppliedUpdates()
	isLatest = r.clock.GetStoreConfirmedAt() == e.completeAt || startedAt > r.clock.GetStoreConfirmedAt()
	if e.completeAt, e.completeTime = max(e.completeAt, startedAt), completeTime; startedAt > e.readingsReceivedAt {
		e.readings = nil
	}
	return isLatest
}

// updateEarlyLimits follows the Step's change of the base load.
func (r *Reconciler) updateEarlyLimits() {
	e := &r.early
	if len(e.caps)+len(e.readings) == 0 && e.limits.Caps == nil && e.limits.BaseLoad == nil {
		return
	}
	if e.limitedPolicy != r.policy || e.limitedRevision != r.shared.Revision {
		maps.DeleteFunc(e.caps, func(key earlyCapKey, _ *wire.Rule) bool { return key.revision <= r.shared.Revision })
		e.limits.Caps, e.limitedPolicy, e.limitedRevision = r.combineEarlyCaps(), r.policy, r.shared.Revision
	}
	if e.limits.BaseLoad = nil; len(e.readings) > 0 {
		readings, hasNewReading := r.readings.Clone(), false
		for _, reading := range e.readings {
			hasNewReading = readings.Add(e.readingsReceivedAt, reading) || hasNewReading
		}
		if hasNewReading {
			e.limits.BaseLoad = readings.SumBaseLoad(meter.Stale)
		}
	}
	if r.policy.SetEarlyLimits(e.limits) {
		r.needsAllocation, r.hasNewSafetyRule = true, true
	}
}

// combineEarlyCaps returns nil if there is none.
func (r *Reconciler) combineEarlyCaps() []unit.Amps {
	if len(r.early.caps) == 0 {
		return nil
	}
	caps := slices.Repeat([]unit.Amps{policy.NoCap}, int(r.layout.GetCounterCount()))
	for _, rule := range r.early.caps {
		if r.hasEndedLocally(rule) {
			continue
		}
		for counter, amps := range r.policy.IterateCaps(rule) {
			caps[counter] = min(caps[counter], amps)
		}
	}
	return caps
}

// isUnderEarlyLimit compares the live limits with stored, which lacks the early ones.
func (r *Reconciler) isUnderEarlyLimit(index int, stored *policy.Policy) bool {
	isLowered := func(counter int32) bool { return r.policy.Caps[counter] < stored.Caps[counter] }
	return r.policy.Chargers[index].CapAmps < stored.Chargers[index].CapAmps || slices.ContainsFunc(r.layout.Chargers[index].Counters, isLowered)
}
