package authority

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// capTracker knows which caps are enforced. That is more than the ledger shows: after
// a takeover the ceilings may exceed a cap that the predecessor's grants fitted, and
// after a scheduled start the ledger still holds current that the steps have removed.
//
// A cap's position is its counter, or the number of counters plus its charger.
type capTracker struct {
	// bounds has what the chargers really draw at most, or the cap if that is higher.
	// No grant raises a sum above its cap, so a bound stays true.
	bounds []unit.Amps
	// pending lists the caps that are below their bounds.
	pending   []pendingCap
	isPending []bool
	// presumedSums is nil unless the predecessor stored no enforced revision. It then has
	// the sums of its stored targets, and Unlimited for a counter whose cap has since held.
	presumedSums layout.Counters
	// revision is that of the rules which bounds reflects.
	revision unit.Revision
	// hasNewEnforcement is set if a pending cap was enforced since the latest write.
	hasNewEnforcement bool
}

type pendingCap struct {
	position int
	since    unit.Instant
	// heldRevision is the latest revision whose cap at position is enforced.
	heldRevision unit.Revision
}

func (a *Authority) newCapTracker(revision unit.Revision) capTracker {
	count := len(a.ledger.Sums) + len(a.chargers)
	return capTracker{bounds: slices.Repeat([]unit.Amps{unit.Unlimited}, count), isPending: make([]bool, count), revision: revision}
}

func getCap(limits *policy.Policy, position int) unit.Amps {
	if position < len(limits.Caps) {
		return limits.Caps[position]
	}
	return limits.Chargers[position-len(limits.Caps)].CapAmps
}

func (a *Authority) getSum(position int) unit.Amps {
	if position < len(a.ledger.Sums) {
		return a.ledger.Sums[position]
	}
	return a.ledger.GetExposure(position - len(a.ledger.Sums))
}

// inheritEnforcement takes the caps that a predecessor has recorded as enforced for bounds.
func (a *Authority) inheritEnforcement(now unit.Instant, start Epoch) {
	assignment := start.Update.Assignment
	a.caps = a.newCapTracker(unit.Revision(assignment.EnforcedRevision))
	if assignment.EnforcedRevision >= max(assignment.EditRevision, 1) && !a.isUnconfirmed {
		var laterRuleIDs []string
		for _, rule := range a.policy.ListRules() {
			// Any of the scheduled rules may be the one that started last.
			hasStartedLater := assignment.ActivationRevision > assignment.EnforcedRevision && (rule.Daily != nil || rule.StartUnixMicros != nil)
			if rule.Version > assignment.EnforcedRevision || hasStartedLater {
				laterRuleIDs = append(laterRuleIDs, rule.Id)
			}
		}
		enforced := a.policy.CloneUnshared()
		enforced.Apply(nil, laterRuleIDs)
		if a.metering.hasInheritedReadings {
			// The revision does not say under which reading the caps held.
			enforced.SetBaseLoad(a.layout.NewCounters())
		}
		for position := range a.caps.bounds {
			a.caps.bounds[position] = getCap(enforced, position)
		}
	}
	a.HandleRuleChange(now, start.Revision, true)
	if assignment.EnforcedRevision == 0 && !a.isUnconfirmed {
		a.presumeEnforcement()
	}
}

// presumeEnforcement covers the upgrade from version 1, whose owners stored no enforced
// revision, and ceilings that may add up to more than a rating. A cap that their targets
// fit most likely holds, so no vehicle is paused for it while the chargers reconnect (P8).
// It is still reported as pending, and still withholds increases.
func (a *Authority) presumeEnforcement() {
	a.caps.presumedSums = a.layout.NewCounters()
	for index := range a.chargers {
		config, goal := &a.layout.Chargers[index], &a.chargers[index].goal
		amps := goal.TargetAmps
		switch {
		case a.IsOverdrawing(index) || config.OCPP != nil:
			// Such a charger also resets the enforced revision, and may ignore its target.
			amps = a.GetExposure(index)
		case !goal.IsResponsive:
			// In a second takeover, the others' stored targets leave it only its fallback.
			amps = min(amps, a.GetFallbackExposure(index))
		}
		a.caps.presumedSums.Add(config, amps)
	}
	for counter := range a.caps.presumedSums {
		if !a.caps.isPending[counter] {
			a.caps.endPresumption(counter)
		}
	}
}

func (t *capTracker) endPresumption(position int) {
	if position < len(t.presumedSums) {
		t.presumedSums[position] = unit.Unlimited
	}
}

// needsCuts reports whether the counter's cap is pending, and not presumed to hold.
func (a *Authority) needsCuts(counter int32) bool {
	t := &a.caps
	return t.isPending[counter] && (t.presumedSums == nil || t.presumedSums[counter] > a.policy.Caps[counter])
}

// HandleRuleChange records that the policy has the rules of revision.
func (a *Authority) HandleRuleChange(now unit.Instant, revision unit.Revision, haveCapsChanged bool) {
	if haveCapsChanged {
		for position := range a.caps.bounds {
			a.updateBound(now, position, a.getSum(position))
		}
		a.ApplyPassedSteps()
	}
	a.caps.revision = revision
}

func (a *Authority) updateBound(now unit.Instant, position int, sumAmps unit.Amps) {
	t, capAmps := &a.caps, getCap(a.policy, position)
	t.bounds[position] = max(capAmps, min(t.bounds[position], sumAmps))
	if t.bounds[position] > capAmps && !t.isPending[position] {
		t.isPending[position] = true
		t.pending = append(t.pending, pendingCap{position, now, t.revision})
	}
}

// ApplyPassedSteps lowers the bounds of the pending caps by the steps whose time has come.
func (a *Authority) ApplyPassedSteps() {
	if len(a.caps.pending) == 0 || !a.HasSteps() {
		return
	}
	sums := a.layout.NewCounters()
	for index := range a.chargers {
		amps := a.GetExposureAfterSteps(index)
		sums.Add(&a.layout.Chargers[index], amps)
		sums = append(sums, amps)
	}
	for _, p := range a.caps.pending {
		a.updateBound(p.since, p.position, sums[p.position])
	}
}

// withdrawEnforcement forgets the bounds above a charger that holds more than the ledger knew.
func (a *Authority) withdrawEnforcement(now unit.Instant, index int) {
	positions := []int{len(a.ledger.Sums) + index}
	for _, counter := range a.layout.Chargers[index].Counters {
		positions = append(positions, int(counter))
	}
	for _, position := range positions {
		a.caps.bounds[position] = unit.Unlimited
		a.caps.endPresumption(position)
		a.updateBound(now, position, a.getSum(position))
	}
	for index := range a.caps.pending {
		a.caps.pending[index].heldRevision = 0
	}
}

// UpdateEnforcement removes the pending caps that the ledger now fits.
func (a *Authority) UpdateEnforcement() {
	t := &a.caps
	t.pending = slices.DeleteFunc(t.pending, func(p pendingCap) bool {
		a.updateBound(p.since, p.position, a.getSum(p.position))
		t.isPending[p.position] = t.bounds[p.position] > getCap(a.policy, p.position)
		if !t.isPending[p.position] {
			t.hasNewEnforcement = true
			t.endPresumption(p.position)
		}
		return !t.isPending[p.position]
	})
}

// getEnforcedRevision returns the latest revision whose caps are all enforced.
func (a *Authority) getEnforcedRevision() unit.Revision {
	revision := a.caps.revision
	for _, p := range a.caps.pending {
		revision = min(revision, p.heldRevision)
	}
	return revision
}

// HasPendingCap reports whether any cap is not yet enforced.
func (a *Authority) HasPendingCap() bool {
	return len(a.caps.pending) > 0
}

// IsUnderPendingCap reports whether a circuit above the charger has a cap that is neither
// enforced nor presumed to hold.
func (a *Authority) IsUnderPendingCap(index int) bool {
	return a.HasPendingCap() && slices.ContainsFunc(a.layout.Chargers[index].Counters, a.needsCuts)
}

// IsUnderPendingSafetyCap is IsUnderPendingCap for ratings and the safety tier.
func (a *Authority) IsUnderPendingSafetyCap(index int) bool {
	return a.HasPendingCap() && slices.ContainsFunc(a.layout.Chargers[index].Counters, func(counter int32) bool {
		return a.needsCuts(counter) && a.caps.bounds[counter] > a.policy.SafetyCaps[counter]
	})
}

// ExceedsSafetyCap reports whether a cut of the charger is a safety cut.
func (a *Authority) ExceedsSafetyCap(index int) bool {
	return a.ledger.GetExposure(index) > a.policy.Chargers[index].SafetyCapAmps || a.IsUnderPendingSafetyCap(index)
}

// GetBounds returns the most that each counter and each charger really draws, or
// its cap if that is higher. Callers only read them.
func (a *Authority) GetBounds() (counters layout.Counters, chargers []unit.Amps) {
	return a.caps.bounds[:len(a.ledger.Sums)], a.caps.bounds[len(a.ledger.Sums):]
}

// GetLongestExcess returns for how long the oldest pending cap has been exceeded.
func (a *Authority) GetLongestExcess(now unit.Instant) time.Duration {
	if !a.HasPendingCap() {
		return 0
	}
	return now.Sub(a.caps.pending[0].since)
}
