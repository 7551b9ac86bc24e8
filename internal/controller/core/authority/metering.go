package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file implements S17. Beside the exposure, the ledger sums what each charger keeps when
// the readings end. That sum rises only into the headroom that max_base_load_amps leaves, and
// whatever a grant allows above the charger's part of it ends with the readings.

type metering struct {
	// endsAt is when the first of the readings in the policy ends.
	endsAt unit.Instant
	// staleEnd is when a reading ends that the policy no longer has. Until the ledger fits the
	// caps without it, a grant must not outlast it by way of another circuit's reading.
	staleEnd unit.Instant
	// hasInheritedReadings is set if a predecessor's grants may end with a reading.
	hasInheritedReadings bool
	expiredRevision      unit.Revision
}

func newMetering(hasInheritedReadings bool) metering {
	return metering{endsAt: unit.DistantPast, staleEnd: unit.DistantFuture, hasInheritedReadings: hasInheritedReadings}
}

// HandleReadings records that the policy's base load is valid until endsAt. staleEnd is the
// end of a reading that the caller has just removed from it, or unit.DistantFuture.
func (a *Authority) HandleReadings(endsAt, staleEnd unit.Instant) {
	m := &a.metering
	m.endsAt, m.staleEnd = endsAt, min(m.staleEnd, staleEnd)
	if m.staleEnd == unit.DistantFuture {
		return
	}
	for counter := range a.ledger.Sums {
		if a.exceedsCap(int32(counter)) {
			return
		}
	}
	m.staleEnd = unit.DistantFuture
}

func (a *Authority) exceedsCap(counter int32) bool {
	return a.ledger.Sums[counter] > a.policy.Caps[counter]
}

// ExpireReadings has the store delete the readings up to revision, under which no grant is live.
func (a *Authority) ExpireReadings(revision unit.Revision) {
	if revision > a.metering.expiredRevision {
		a.metering.expiredRevision, a.writer.needsRepetition = revision, true
	}
}

// GetMeteredEnd returns when the charger must be within its worst-case share at the latest.
func (a *Authority) GetMeteredEnd(index int) unit.Instant {
	m := &a.metering
	if m.staleEnd < m.endsAt && slices.ContainsFunc(a.layout.Chargers[index].Counters, a.exceedsCap) {
		return m.staleEnd
	}
	return m.endsAt
}

// GetWorstCaseExposure returns the charger's exposure after all readings end.
func (a *Authority) GetWorstCaseExposure(index int) unit.Amps {
	return a.ledger.GetWorstCaseExposure(index)
}

// GetWorstCaseSums is GetSums for that exposure. It is nil in a depot without max_base_load_amps.
func (a *Authority) GetWorstCaseSums() layout.Counters {
	return a.ledger.WorstCaseSums
}

// ChooseWorstCase returns the part of limitAmps that may outlast the readings.
func (a *Authority) ChooseWorstCase(index int, limitAmps unit.Amps) unit.Amps {
	if a.policy.WorstCaseCaps == nil {
		return limitAmps
	}
	amps := limitAmps
	if goal := &a.chargers[index].goal; goal.MayBeMetered {
		amps = min(amps, goal.WorstCaseAmps)
	}
	headroomAmps := unit.Unlimited / 2
	for _, counter := range a.layout.Chargers[index].Counters {
		headroomAmps = min(headroomAmps, a.policy.WorstCaseCaps[counter]-a.ledger.WorstCaseSums[counter])
	}
	// Under a negative headroom the charger may still keep what brings the sums within the caps.
	allowedAmps := max(a.ledger.GetStandingWorstCase(index, a.clock.passedTime), a.ledger.GetWorstCaseExposure(index)+headroomAmps)
	if amps = min(amps, allowedAmps); amps == limitAmps {
		return amps
	}
	return a.RoundToMinimum(index, amps)
}

// addMetering returns terms with the worst-case share, or at it if the charger may have no more.
func (a *Authority) addMetering(index int, terms Terms) Terms {
	amps := a.ChooseWorstCase(index, terms.LimitAmps)
	if amps == terms.LimitAmps {
		return terms
	}
	terms.IsMetered, terms.WorstCaseAmps, terms.FallbackAmps = true, amps, min(terms.FallbackAmps, amps)
	if !a.chargers[index].goal.MayBeMetered {
		return terms.EndMetering()
	}
	return terms
}

// GetWorstCaseAmps returns the limit after the readings end.
func (t Terms) GetWorstCaseAmps() unit.Amps {
	if t.IsMetered {
		return min(t.LimitAmps, t.WorstCaseAmps)
	}
	return t.LimitAmps
}

// EndMetering returns the terms after the readings end.
func (t Terms) EndMetering() Terms {
	t.LimitAmps, t.IsMetered, t.WorstCaseAmps = t.GetWorstCaseAmps(), false, 0
	for len(t.Steps) > 0 && t.Steps[0].Amps >= t.LimitAmps {
		t.Steps = t.Steps[1:]
	}
	return t
}

// checkMetering verifies a grant after its reservation, before which the charger's worst-case exposure was previousAmps.
func (a *Authority) checkMetering(index int, grant *ledger.Reservation, previousAmps unit.Amps) {
	if end := a.GetMeteredEnd(index); grant.IsMetered && grant.MeteredUntil > end {
		a.fail(index, "grant of %d A outlasts the reading by %v (S17)", grant.LimitAmps, grant.MeteredUntil.Sub(end))
	}
	if a.policy.WorstCaseCaps == nil || a.ledger.GetWorstCaseExposure(index) <= previousAmps {
		return
	}
	for _, counter := range a.layout.Chargers[index].Counters {
		if amps, capAmps := a.ledger.WorstCaseSums[counter], a.policy.WorstCaseCaps[counter]; amps > capAmps {
			a.fail(index, "increase takes circuit %s to %d A without a reading, where max_base_load_amps leaves %d A (S17)",
				a.layout.Circuits[a.layout.GetCircuit(counter)].ID, amps, capAmps)
		}
	}
}
