package reconciler

import (
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// meters is the reconciler's knowledge of the depot's meters. It outlasts an edit.
type meters struct {
	readings meter.Readings
	// horizon has the worst-case shares. It is nil while the depot has no reading.
	horizon *authority.Horizon
	// nextStaleTime and staleHoldEnd are as in meter.Progress.
	nextStaleTime unit.StoreTime
	staleHoldEnd  unit.Instant
	// A reading is new until a Step applies it, and unchecked until the cap history has its value.
	hasNewReading, hasUncheckedReading bool
	// hasNewStaleReading is set if a new one has ended a reading that the policy's base load still has.
	hasNewStaleReading bool
	expiry             report.UnsavedChange
	grid               gridMeters
}

// HandleReadings takes the readings of an update, after New or HandleUpdate has taken the rest of it.
func (r *Reconciler) HandleReadings(now unit.Instant, readings []meter.Reading) {
	if r.failure != nil {
		return
	}
	defer r.recoverFailure()
	if len(readings) > 0 && !r.meters.hasNewReading {
		r.history.CheckBeforeReadings(r.getDepot(), now)
	}
	for _, reading := range readings {
		if r.meters.readings.Add(now, reading) {
			r.history.IncludeChange(unit.StoreTime(reading.UnixMicros))
			r.meters.hasNewReading, r.meters.hasUncheckedReading = true, true
			r.meters.hasNewStaleReading = r.meters.hasNewStaleReading || reading.IsStale
		}
	}
	// Those of an assignment were valid all along, so the maximum must not count even until the first Step.
	if r.meters.hasNewReading && !r.clock.IsKnown() {
		// After a restore no cuts are made for an estimated excess, so the limits must still end with such a reading.
		r.meters.readings.MarkInherited(now, r.fitsCapsBeside(r.meters.readings.SumBaseLoad(meter.Ended)) || r.authority.PresumesSums())
		r.applyBaseLoad(unit.DistantPast)
		r.authority.InheritReadings()
	}
}

// isAdvanceDue goes by the store's clock, because no timer ends a reading while the owner's clock stands still.
func (m *meters) isAdvanceDue(storeTime unit.StoreTime) bool {
	return m.hasNewReading || m.nextStaleTime != 0 && storeTime >= m.nextStaleTime
}

func (r *Reconciler) fitsCapsBeside(baseLoad []unit.Amps) bool {
	return !layout.ContainsIndex(len(baseLoad), func(counter int) bool {
		capAmps, _ := r.policy.GetCaps(int32(counter))
		return r.ledger.GetBound(int32(counter)) > policy.SubtractBaseLoad(capAmps, baseLoad[counter])
	})
}

// advanceReadings applies all readings since the last Step at once, and reports whether
// the horizon of the worst-case shares has begun or ended.
func (r *Reconciler) advanceReadings(now unit.Instant) (hasNewHorizons bool) {
	m := &r.meters
	if m.readings.IsEmpty() {
		return false
	}
	if r.observePeakBaseLoad(now); m.hasNewReading && r.outlastingLoads != nil {
		r.addReadingsToOutlastingLoads()
	}
	// Just after an edit or a takeover the authority has no horizons, and would overlook steps that rest on a stale reading.
	lacksHorizons := r.schedule.plan == nil && r.schedule.rules.GetCount() > 0
	fitsCaps := sync.OnceValue(func() bool { return !lacksHorizons && !m.hasNewStaleReading && r.authority.FitsBaseLoad() })
	progress := m.readings.Advance(now, r.clock, fitsCaps)
	if m.hasNewReading || progress.HasChanged || progress.HasExpired {
		r.applyBaseLoad(now)
	}
	if progress.HasExpired {
		m.expiry = report.UnsavedChange{Exists: true}
		r.authority.RequestWrite()
	}
	r.shared.NeedsConfirmation = r.shared.NeedsConfirmation || progress.NeedsConfirmation
	m.nextStaleTime, m.staleHoldEnd, m.hasNewReading = progress.NextStaleTime, progress.StaleHoldEnd, false
	m.hasNewStaleReading = false
	r.authority.SetReadingsEnd(progress.End, progress.StaleEnd, progress.LacksReading, progress.MayUseDiscardedReading)
	for _, index := range r.authority.ReinstateShares(now) {
		r.dirty.Add(index)
		r.needsAllocation, r.schedule.needsTargets = true, true
	}
	r.updateOutlastingLoads(progress)
	r.staleRises = progress.Rises
	if m.readings.IsEmpty() == (m.horizon == nil) {
		return false
	}
	if m.horizon = nil; !m.readings.IsEmpty() {
		m.horizon = &authority.Horizon{From: ledger.ReadingsEnd, Targets: make([]unit.Amps, len(r.chargers))}
	}
	return true
}

// updateOutlastingLoads precedes the grants that may run past the end of a stale reading. They do once their sum fits the caps.
func (r *Reconciler) updateOutlastingLoads(progress meter.Progress) {
	if progress.StaleEnd == unit.DistantFuture {
		r.outlastingLoads = nil
	}
	if progress.StaleEnd >= progress.End {
		return
	}
	loads := r.layout.NewCounters()
	for counter := range int32(len(loads)) {
		loads[counter] = r.outlastingLoads.Get(counter)
		if amps := min(r.authority.GetStaleSum(counter), r.ledger.GetBound(counter)); amps > 0 && amps <= r.policy.Caps[counter] {
			loads[counter] = max(loads[counter], amps+r.policy.BaseLoad.Get(counter))
		}
	}
	r.outlastingLoads = loads
}

// addReadingsToOutlastingLoads precedes the application of new readings. The limits that outlast a stale
// reading rest on those of the other meters, and so count beside their values but not beside their maximums.
func (r *Reconciler) addReadingsToOutlastingLoads() {
	loads := slices.Clone(r.outlastingLoads)
	for counter, amps := range r.readings.SumBaseLoad(meter.Stale) {
		if loads[counter] > 0 {
			loads[counter] += max(amps-r.policy.BaseLoad[counter], 0)
		}
	}
	r.outlastingLoads = loads
}

func (r *Reconciler) applyBaseLoad(now unit.Instant) {
	previous, previousWorst := r.policy.BaseLoad, r.policy.WorstBaseLoad
	r.needsAllocation = r.policy.SetBaseLoad(r.meters.readings.SumBaseLoad(meter.Stale), r.meters.readings.SumBaseLoad(meter.Valid)) || r.needsAllocation
	r.schedule.needsTargets = r.schedule.needsTargets || !slices.Equal(previousWorst, r.policy.WorstBaseLoad)
	r.authority.SetBaseLoad(now, r.meters.readings.SumBaseLoad(meter.Outdated))
	for counter, amps := range r.policy.BaseLoad {
		if amps <= previous[counter] {
			continue
		}
		// The ledger drops a stale reading only later, but the cap history must have the excess from its end.
		if r.authority.RecordRise(int32(counter)); r.ledger.GetBound(int32(counter)) > r.policy.SafetyCaps[counter] {
			r.hasNewSafetyRule, r.shared.IsSafetyRuleLocal = true, true
		}
	}
}
