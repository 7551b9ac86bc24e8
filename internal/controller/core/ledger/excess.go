package ledger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// peakResolution merges the peaks that the acknowledgements of one cut would each leave.
const peakResolution = unit.Instant(10 * time.Millisecond)

// maxPeakSkew is the longest stall or jump after which a peak's instant still shows whether it preceded a rule.
const maxPeakSkew = 100 * time.Millisecond

// View is the read-only part of a Ledger.
type View struct {
	layout   *layout.Layout
	clock    *storeclock.Clock
	accounts []Account
	counters []counter
	// baseLoad applies now, and worstBaseLoad after the readings.
	baseLoad, worstBaseLoad layout.Counters
	// offlineSums is nil in a depot without an offline limit.
	offlineSums layout.Counters
}

// counter has the sums of the accounts on one circuit and phase, or of one account.
type counter struct {
	reservedAmps, steppedAmps unit.Amps
	// boundAmps is the most that the chargers really draw. It is below steppedAmps while a
	// successor counts ceilings that add up to more than the stored ceiling of their sum.
	boundAmps unit.Amps
	// stepFreeAmps is such a bound that rests on no unreleased step, or unit.Unlimited.
	stepFreeAmps unit.Amps
	uncertainty
	// peaks has recent loads from before a decrease, oldest first.
	peaks []peak
}

type load struct {
	chargerAmps, baseLoadAmps unit.Amps
	// confirmedAmps is the part of chargerAmps that is no mere upper bound. doubtedAmps may be drawn above chargerAmps.
	confirmedAmps, doubtedAmps unit.Amps
	// isUndated is set if the load may have ended before the time in question.
	isUndated bool
}

type peak struct {
	load
	until unit.Instant
	// skewSum is the clock's at until.
	skewSum time.Duration
}

// Constraint is a rating, a cap or a budget on one counter. Amps includes the base load.
type Constraint struct {
	Counter int32
	From    Breakpoint
	Amps    unit.Amps
	// PeakSince, unless it is nil, limits the chargers at a later breakpoint to their highest load from that instant on.
	PeakSince *unit.Instant
	// CountsDoubts adds the suspected draws, and the current that only the steps of untrusted clocks have freed.
	CountsDoubts bool
}

// Excess says how far a constraint is exceeded. It is the zero value if it holds.
type Excess struct {
	// Amps includes BaseLoadAmps. ChargerAmps is the part of Amps that cuts can remove.
	Amps, ChargerAmps, BaseLoadAmps unit.Amps
	// ConfirmedAmps is the part of Amps that remains without mere upper bounds.
	ConfirmedAmps unit.Amps
}

// ComputeExcess is the one test of whether a cap holds. For now it goes by the chargers'
// exposure. For a later breakpoint it goes by their stored ceilings, which bind every owner.
func (v *View) ComputeExcess(c Constraint) Excess {
	return v.computeLoad(c).subtractCap(c.Amps, c.CountsDoubts)
}

func (v *View) computeLoad(c Constraint) load {
	present := v.getLoad(c.Counter)
	if c.From == (Breakpoint{}) {
		return present
	}
	later, at, lacksShares := load{baseLoadAmps: present.baseLoadAmps}, c.From, false
	if at.IsAfterReadings {
		later.baseLoadAmps = v.worstBaseLoad.Get(c.Counter)
	}
	// All present readings end before a distant start, so a meter that fails now must not withdraw that cap.
	at.IsAfterReadings = at.IsAfterReadings || at.Nominal.Sub(v.clock.GetPassedTime()) > wire.ReadingDuration+caphistory.MaxConfirmationInterval
	at.Nominal = max(at.Nominal, v.clock.GetPassedTime())
	earliest := v.clock.GetEarliest(c.From.Nominal)
	for charger := range v.layout.IterateChargers(c.Counter) {
		a := &v.accounts[charger]
		amps := a.shareAmps
		if !a.isShareConstant || c.From != ReadingsEnd {
			amps = a.getLaterAmps(at, earliest)
		}
		later.addAccount(a, amps, c.From.Nominal <= v.clock.GetPassedTime())
		lacksShares = lacksShares || !a.isShareStored && a.ceiling.LimitAmps > a.ceiling.FallbackAmps
	}
	// Until the shares of a depot's first reading are stored, the limit ceilings stand in for them.
	if c.From == ReadingsEnd && lacksShares {
		later.limitChargers(present.chargerAmps, present.doubtedAmps)
		later.confirmedAmps = 0
	}
	if c.PeakSince != nil {
		boundAmps, confirmedAmps := v.getPeakBounds(c.Counter, *c.PeakSince)
		later.limitChargers(boundAmps, present.doubtedAmps)
		// The ceilings of a charger that has just answered pass for confirmed, although its peak was only those ceilings.
		later.confirmedAmps = min(later.confirmedAmps, confirmedAmps)
	}
	return later
}

// addAccount counts an account at amps from a breakpoint on. If that has passed, an untrusted clock may have missed it.
func (l *load) addAccount(a *Account, amps unit.Amps, hasPassed bool) {
	confirmedAmps, possibleAmps := amps, max(amps, a.suspectedAmps)
	if a.unconfirmedAmps > 0 || a.isDraining {
		confirmedAmps = min(amps, a.steppedAmps-a.unconfirmedAmps)
	}
	if a.untrustedStepAmps > 0 && hasPassed {
		possibleAmps = max(possibleAmps, a.exposureAmps)
	}
	l.chargerAmps, l.confirmedAmps, l.doubtedAmps = l.chargerAmps+amps, l.confirmedAmps+confirmedAmps, l.doubtedAmps+possibleAmps-amps
}

// limitChargers lowers the chargers' part to a bound, above which doubtedAmps may be drawn.
func (l *load) limitChargers(boundAmps, doubtedAmps unit.Amps) {
	possibleAmps := min(l.chargerAmps+l.doubtedAmps, boundAmps+doubtedAmps)
	l.chargerAmps = min(l.chargerAmps, boundAmps)
	l.confirmedAmps, l.doubtedAmps = min(l.confirmedAmps, boundAmps), possibleAmps-l.chargerAmps
}

// ComputePeakExcess returns the highest excess that a constraint has had from since on.
// since is at most caphistory.MaxConfirmationInterval before the latest confirmation.
// For a start that has passed, it counts the chargers' ceilings at that start beside the highest base load.
func (v *View) ComputePeakExcess(c Constraint, since unit.Instant) Excess {
	counted := v.computeLoad(c)
	highest := counted.subtractCap(c.Amps, c.CountsDoubts)
	for _, p := range slices.Backward(v.counters[c.Counter].peaks) {
		if p.until < since {
			break
		}
		if c.From != (Breakpoint{}) {
			p.chargerAmps, p.confirmedAmps, p.doubtedAmps = counted.chargerAmps, counted.confirmedAmps, counted.doubtedAmps
		}
		p.isUndated = p.isUndated || v.clock.GetSkewSum()-p.skewSum > maxPeakSkew
		excess := p.subtractCap(c.Amps, c.CountsDoubts)
		confirmedAmps := max(highest.ConfirmedAmps, excess.ConfirmedAmps)
		if excess.Amps > highest.Amps {
			highest = excess
		}
		highest.ConfirmedAmps = confirmedAmps
	}
	return highest
}

// getPeakBounds returns the highest GetBound from since on, and the highest part of one that was no mere upper bound.
func (v *View) getPeakBounds(counter int32, since unit.Instant) (amps, confirmedAmps unit.Amps) {
	present := v.getLoad(counter)
	amps, confirmedAmps = present.chargerAmps, present.confirmedAmps
	for _, p := range v.counters[counter].peaks {
		if p.until >= since {
			amps, confirmedAmps = max(amps, p.chargerAmps), max(confirmedAmps, p.confirmedAmps)
		}
	}
	return amps, confirmedAmps
}

func (v *View) getLoad(counter int32) load {
	c := &v.counters[counter]
	return load{
		chargerAmps: c.boundAmps, baseLoadAmps: v.baseLoad.Get(counter),
		confirmedAmps: min(c.steppedAmps-c.unconfirmedAmps, c.boundAmps), doubtedAmps: v.GetDoubtedAmps(counter),
	}
}

func (l load) getAmps() unit.Amps {
	return l.chargerAmps + l.baseLoadAmps
}

func (l load) subtractCap(capAmps unit.Amps, countsDoubts bool) Excess {
	if countsDoubts {
		l.chargerAmps += l.doubtedAmps
	}
	amps := l.getAmps() - capAmps
	if amps <= 0 {
		return Excess{}
	}
	excess := Excess{Amps: amps, ChargerAmps: min(amps, l.chargerAmps), BaseLoadAmps: l.baseLoadAmps}
	if !l.isUndated {
		excess.ConfirmedAmps = max(l.confirmedAmps+l.baseLoadAmps-capAmps, 0)
	}
	return excess
}

// covers reports whether l exceeds every cap by at least as much as other, even if a late reading raises the base load of both.
func (l load) covers(other load) bool {
	return l.getAmps() >= other.getAmps() && l.chargerAmps >= other.chargerAmps && l.confirmedAmps >= other.confirmedAmps &&
		l.getAmps()+l.doubtedAmps >= other.getAmps()+other.doubtedAmps && (!l.isUndated || other.isUndated)
}

// recordPeak precedes a decrease of a counter's load. A rule that the owner has not
// received yet may have been exceeded until now.
func (l *Ledger) recordPeak(now unit.Instant, counter int32) {
	added, peaks := peak{l.getLoad(counter), now, l.clock.GetSkewSum()}, l.counters[counter].peaks
	// Without confirmations the ledger releases nothing, so the chargers may have left this load long ago.
	added.isUndated = now.Sub(l.advancedAt) > caphistory.MaxConfirmationInterval
	for ; len(peaks) > 0; peaks = peaks[:len(peaks)-1] {
		last := peaks[len(peaks)-1]
		if added.covers(last.load) {
			continue
		}
		if last.until/peakResolution != now/peakResolution || last.baseLoadAmps != added.baseLoadAmps || !last.covers(added.load) {
			break
		}
		added.load, added.skewSum = last.load, last.skewSum
	}
	if oldest := l.clock.GetConfirmedAt().Add(-caphistory.MaxConfirmationInterval); len(peaks) > 0 && peaks[0].until < oldest {
		peaks = slices.DeleteFunc(peaks, func(p peak) bool { return p.until < oldest })
	}
	peaks = append(peaks, added)
	l.counters[counter].peaks = peaks
}

// RaisePeaks records that baseLoad may have applied at any time from since on. Otherwise a cut while a high reading
// was on its way would hide the excess. It returns the counters whose load that raises, and the most that it adds.
func (l *Ledger) RaisePeaks(now, since unit.Instant, baseLoad layout.Counters) (raised []int32, addedAmps unit.Amps) {
	for counter := range int32(len(baseLoad)) {
		// A late reading may be below the maximum that has replaced its predecessor, and yet above that predecessor.
		if baseLoad[counter] == l.baseLoad.Get(counter) {
			continue
		}
		l.recordPeak(now, counter)
		peaks, riseAmps := l.counters[counter].peaks, unit.Amps(0)
		for index := len(peaks) - 1; index >= 0 && peaks[index].until >= since; index-- {
			riseAmps = max(riseAmps, baseLoad[counter]-peaks[index].baseLoadAmps)
			peaks[index].baseLoadAmps = max(peaks[index].baseLoadAmps, baseLoad[counter])
		}
		if riseAmps > 0 {
			raised, addedAmps = append(raised, counter), max(addedAmps, riseAmps)
		}
	}
	return raised, addedAmps
}

// CopyPeaks takes over the recent and present loads of the circuits and chargers of an earlier layout.
func (l *Ledger) CopyPeaks(now unit.Instant, old *Ledger) {
	for counter := range int32(len(l.counters)) {
		if previous, exists := old.layout.FindCounter(l.layout, counter); exists {
			old.recordPeak(now, previous)
			l.counters[counter].peaks = append(l.counters[counter].peaks[:0], old.counters[previous].peaks...)
		}
	}
	for counter := range int32(len(l.layout.MaxBaseLoad)) {
		l.recordJoinedPeak(now, old, counter)
	}
}

// recordJoinedPeak covers a charger that an edit has put on a circuit's counter, and that was
// cut while the edit was on its way. The earlier peaks of that counter lack it.
func (l *Ledger) recordJoinedPeak(now unit.Instant, old *Ledger, counter int32) {
	oldCounter, hasOldCounter := old.layout.FindCounter(l.layout, counter)
	joined, hasCut := peak{load{baseLoadAmps: l.baseLoad.Get(counter), isUndated: true}, now, l.clock.GetSkewSum()}, false
	for charger := range l.layout.IterateChargers(counter) {
		own := l.layout.GetChargerCounter(charger)
		amps, _ := l.getPeakBounds(own, l.clock.GetConfirmedAt())
		if joined.chargerAmps += amps; amps > l.GetBound(own) {
			previous, exists := old.layout.FindCharger(l.layout.Chargers[charger].ID)
			hasCut = hasCut || exists && (!hasOldCounter || !slices.Contains(old.layout.Chargers[previous].Counters, oldCounter))
		}
	}
	if hasCut {
		l.counters[counter].peaks = append(l.counters[counter].peaks, joined)
	}
}

// GetAccount returns the account of a charger.
func (v *View) GetAccount(charger int) *Account {
	return &v.accounts[charger]
}

// GetReserved returns the sum of the exposures on a counter. Only what it leaves of a cap is headroom.
func (v *View) GetReserved(counter int32) unit.Amps {
	return v.counters[counter].reservedAmps
}

// HasUnreleasedSteps reports whether steps on a counter have passed by the store's clock, but not yet by the owner's.
func (v *View) HasUnreleasedSteps(counter int32) bool {
	c := &v.counters[counter]
	if c.steppedAmps < c.reservedAmps || c.boundAmps == c.reservedAmps {
		return c.steppedAmps < c.reservedAmps
	}
	// The bound is a stored sum ceiling. A predecessor may have based it on a step that a later jump has made late.
	for charger := range v.layout.IterateChargers(counter) {
		if a := &v.accounts[charger]; a.GetStepDelay() > 0 && a.GetExposureAt(Breakpoint{Nominal: v.clock.GetPassedTime()}) < a.exposureAmps {
			return true
		}
	}
	return false
}

// RatingDependsOnSteps reports whether a circuit's counter fits its rating after the readings only if its unreleased
// steps have been taken. An undetected jump of the store's clock may have made them pass, so status must not rely on them.
func (v *View) RatingDependsOnSteps(counter int32) bool {
	return v.HasUnreleasedSteps(counter) && v.computeWorstCaseWithoutSteps(counter).getAmps() > v.layout.Circuits[v.layout.GetCircuit(counter)].WorstCaseRatingAmps
}

// ComputeExcessWithoutSteps returns how far the chargers on a counter exceed capAmps, beside the readings or after
// them, if they have taken none of their unreleased steps. It returns 0 for a counter without such steps.
func (v *View) ComputeExcessWithoutSteps(counter int32, capAmps unit.Amps) unit.Amps {
	if !v.HasUnreleasedSteps(counter) {
		return 0
	}
	present, later := load{chargerAmps: v.GetBoundWithoutSteps(counter), baseLoadAmps: v.baseLoad.Get(counter)}, v.computeWorstCaseWithoutSteps(counter)
	return max(present.subtractCap(capAmps, false).ChargerAmps, later.subtractCap(capAmps, false).ChargerAmps)
}

func (v *View) computeWorstCaseWithoutSteps(counter int32) load {
	worstCase := load{baseLoadAmps: v.worstBaseLoad.Get(counter)}
	for charger := range v.layout.IterateChargers(counter) {
		worstCase.chargerAmps += v.accounts[charger].GetExposureAt(ReadingsEnd)
	}
	worstCase.chargerAmps = min(worstCase.chargerAmps, v.counters[counter].stepFreeAmps)
	return worstCase
}

// GetBoundWithoutSteps is GetBound if the chargers have taken none of their unreleased steps.
func (v *View) GetBoundWithoutSteps(counter int32) unit.Amps {
	return min(v.counters[counter].reservedAmps, v.counters[counter].stepFreeAmps)
}

// GetBound returns the most that the chargers on a counter really draw.
func (v *View) GetBound(counter int32) unit.Amps {
	return v.counters[counter].boundAmps
}

// GetBaseLoad returns a counter's present base load.
func (v *View) GetBaseLoad(counter int32) unit.Amps {
	return v.baseLoad.Get(counter)
}

// Clone returns a view that later changes do not affect. It has no peaks.
func (v *View) Clone() *View {
	clone := *v
	clone.clock, clone.accounts, clone.counters = new(*v.clock), slices.Clone(v.accounts), slices.Clone(v.counters)
	clone.offlineSums = slices.Clone(v.offlineSums)
	entries := make([]entry, 0, len(v.accounts))
	for index := range clone.accounts {
		a := &clone.accounts[index]
		entries = append(entries, a.entries...)
		a.entries, a.clock = entries[len(entries)-len(a.entries):], clone.clock
	}
	for index := range clone.counters {
		clone.counters[index].peaks = nil
	}
	return &clone
}
