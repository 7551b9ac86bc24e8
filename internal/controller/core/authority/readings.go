package authority

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has what S17 adds to the horizon at ledger.ReadingsEnd: its time, and the
// chargers whose worst-case share the store does not have.

type readingState struct {
	// end is when the first of the readings in the policy ends.
	end unit.Instant
	// staleEnd is when a reading ends that the policy no longer has. staleSums is nil without such
	// a reading, and otherwise has what the chargers may hold from then on, by counter.
	staleEnd  unit.Instant
	staleSums []unit.Amps
	// These are as in meter.Progress.
	lacksReading, mayUseDiscardedReading bool
}

// shareState says what is known of the part of a charger's limit that outlasts the readings.
type shareState uint8

const (
	// shareReserved is in the ledger only, because the depot had no reading until just now.
	shareReserved shareState = iota
	// shareUnknown follows a restore or an upgrade. The limit may fall as far as the fallback, or not at all.
	shareUnknown
	// shareStored has a step ceiling.
	shareStored
)

func hasShare(ceiling *ledger.Profile) bool {
	return len(ceiling.Steps) > 0 && ceiling.Steps[0].From == ledger.ReadingsEnd
}

// SetReadingsEnd records that the policy's base load is valid until end. staleEnd is the
// end of a reading that only the ledger still counts, or unit.DistantFuture.
func (a *Authority) SetReadingsEnd(end, staleEnd unit.Instant, lacksReading, mayUseDiscardedReading bool) {
	if a.readings = (readingState{end: end, staleEnd: staleEnd, lacksReading: lacksReading, mayUseDiscardedReading: mayUseDiscardedReading}); staleEnd >= end {
		return
	}
	a.readings.staleSums = make([]unit.Amps, a.layout.GetCounterCount())
	for index := range a.chargers {
		c := &a.chargers[index]
		amps := c.account.GetExposure()
		if !c.goal.IsResponsive {
			amps = c.account.GetExposureAfter(staleEnd)
		}
		for _, counter := range c.config.AllCounters {
			a.readings.staleSums[counter] += amps
		}
	}
}

// ReinstateShares is ledger.Ledger.ReinstateShares for the first end of any reading. It follows SetReadingsEnd.
func (a *Authority) ReinstateShares(now unit.Instant) (changed []int) {
	end := min(a.readings.end, a.readings.staleEnd)
	if end == unit.DistantFuture || a.readings.mayUseDiscardedReading {
		return nil
	}
	changed = a.ledger.ReinstateShares(now, end)
	for _, index := range changed {
		a.chargers[index].updateHorizonSums()
	}
	return changed
}

// FitsBaseLoad reports whether the chargers are within the present and the near caps beside the policy's base load.
func (a *Authority) FitsBaseLoad() bool {
	for counter, capAmps := range a.policy.Caps {
		if a.ledger.GetBound(int32(counter)) > capAmps {
			return false
		}
		for _, h := range a.horizons {
			if h.IsNear && h.sums[counter] > policy.SubtractBaseLoad(h.Caps[counter], a.policy.BaseLoad.Get(int32(counter))) {
				return false
			}
		}
	}
	return true
}

// GetStaleSum returns the exposure on a counter that may outlast a stale reading, or 0 without such a reading.
func (a *Authority) GetStaleSum(counter int32) unit.Amps {
	if a.readings.staleSums == nil {
		return 0
	}
	return a.readings.staleSums[counter]
}

// GetReadingsEnd returns when the charger must be within its worst-case share at the latest. If one of
// two meters fails, a grant may run to the other's end only once the sums fit without the first.
func (c *Charger) GetReadingsEnd() unit.Instant {
	end, _ := c.findReadingsEnd()
	return end
}

// UsesInheritedEnd reports whether GetReadingsEnd rests on RecordInheritedEnd. A grant must then step no later than the predecessor's.
func (c *Charger) UsesInheritedEnd() bool {
	if !c.hasInheritedEnd {
		return false
	}
	_, isInherited := c.findReadingsEnd()
	return isInherited
}

// RecordInheritedEnd follows AcceptFence, and takes when the first step of the predecessor's grant is due. This owner may be unable
// to date the reading on which that limit rests. A cut can still last until that step, since it allows less at every instant.
func (c *Charger) RecordInheritedEnd(end unit.Instant) {
	for _, step := range c.account.GetLatestSteps() {
		if step.From == ledger.ReadingsEnd && c.sequence == 0 {
			c.inheritedEnd, c.hasInheritedEnd = min(end, step.Latest), true
		}
	}
}

func (c *Charger) findReadingsEnd() (end unit.Instant, isInherited bool) {
	a, s := c.authority, &c.authority.readings
	// The restore may have lost a high reading of a meter that is silent now, and then only the predecessor's shares fit (S15).
	if a.isUnconfirmed && s.lacksReading {
		return unit.DistantPast, false
	}
	end, own := s.end, a.layout.GetChargerCounter(c.index)
	// Once every meter has reported again, no limit needs a reading that a restore has lost.
	mayUseLostReading := c.share == shareUnknown && s.lacksReading || s.mayUseDiscardedReading
	if s.staleSums == nil && !mayUseLostReading {
		return end, false
	}
	for _, counter := range c.config.Counters {
		switch capAmps := a.policy.Caps[counter]; {
		case a.ledger.GetBound(counter) <= capAmps:
		case mayUseLostReading:
			return unit.DistantPast, false
		case s.staleSums[counter] > capAmps || s.staleSums[own] < c.account.GetExposure():
			end = s.staleEnd
		}
	}
	if inheritedEnd := min(c.inheritedEnd, s.end); c.hasInheritedEnd && inheritedEnd > end {
		return inheritedEnd, true
	}
	return end, false
}

// GetWorstCaseShare returns the most that a grant may allow after the readings end.
func (c *Charger) GetWorstCaseShare() unit.Amps {
	h := c.findHorizon(ledger.ReadingsEnd)
	if h == nil {
		return unit.Unlimited
	}
	return min(h.Targets[c.index], c.getAllowedAmps(h, h.From), c.usable.GetAmpsAt(h.From, unit.DistantPast))
}

// GetKnownShare returns a share for which this owner or a predecessor has found headroom. The
// limit ceiling is none, because its slack may be current that others have.
func (c *Charger) GetKnownShare() unit.Amps {
	if c.share == shareUnknown {
		_, fallbackAmps := c.account.GetStanding(unit.DistantPast)
		// Until a grant is needed or has a reading to rest on, the predecessor's allows more than the reported share.
		if c.sequence == 0 && c.authority.readings.lacksReading && !c.ExceedsSafetyCap() {
			return fallbackAmps
		}
		return max(fallbackAmps, min(c.reportedShareAmps, c.account.GetStandingLimit()))
	}
	amps := c.account.GetExposureAt(ledger.ReadingsEnd)
	if c.account.IsEstimate() { // An inherited ceiling stays reserved while the vehicle settles.
		return min(amps, c.account.GetStandingLimit())
	}
	return amps
}

// RecordReportedShare takes what the answer to a fence shows of a share that a restore may have lost.
func (c *Charger) RecordReportedShare(amps unit.Amps) {
	c.reportedShareAmps = amps
}

// canStoreShare is false while only an upper bound is known. A successor would take that for granted.
func (c *Charger) canStoreShare() bool {
	return c.share == shareStored || c.share == shareReserved && c.isFenced && !c.account.IsEstimate()
}

func (c *Charger) recordKnownShare() {
	if c.share == shareUnknown {
		c.share = shareReserved
	}
}

// AwaitsShare reports whether the charger's share is unknown, and no safety cap needs a cut before the charger
// has shown it. Any grant above its fallback could be an increase of that share.
func (c *Charger) AwaitsShare() bool {
	return c.share == shareUnknown && !c.ExceedsSafetyCap()
}

// AcceptShare is AcceptFence for a report from after the end of every predecessor's readings.
func (c *Charger) AcceptShare(now unit.Instant, report Report) Report {
	c.recordKnownShare()
	return c.AcceptFence(now, report)
}

// HasReadings reports whether a limit of the depot may rest on a reading, be it one that a restore has lost.
func (c *Charger) HasReadings() bool {
	return c.authority.hasReadings()
}
