package offline

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// maxShortfallPercent is the part of the vehicles' ideal sum that their shares may lack before small raises are made.
	maxShortfallPercent = 2
	// largeRaiseDivisor is such that a raise by one in this many amperes of the result is made whatever the shortfall.
	largeRaiseDivisor = 5
	// idleDelayFactor lengthens Config.RaiseDelay for an idle charger.
	idleDelayFactor = 3
	// A raise needs this many left in the budget, so that the last ones go to vehicles without any share.
	minCountForHigherShare, minCountForStandby = 4, 13
)

// Update moves the shares of levels, which are in time order, towards the ideal division. room is as for FitStandby. It returns
// by charger whether any of its shares has risen, which must be charged to its Budget. The result is valid until the next call.
func (d *Divider) Update(now unit.Instant, storeTime unit.StoreTime, levels []*Level, room layout.Counters) (isRaised []bool) {
	clear(d.isRaised)
	var previous []unit.Amps
	for _, level := range levels {
		d.Fit(level, previous)
		previous = level.Shares
	}
	d.computeIdeals(levels, room)
	previous = nil
	for _, level := range levels {
		d.raiseShares(now, storeTime, level, previous)
		previous = level.Shares
	}
	return d.isRaised
}

func (d *Divider) computeIdeals(levels []*Level, room layout.Counters) {
	d.subtractArrivals(room, raiseReservePercent)
	if d.divideLevels(levels, nil) {
		// What firmware without steps cannot keep at the last level goes to the others at the earlier ones.
		d.subtractArrivals(room, raiseReservePercent)
		d.divideLevels(levels, slices.Clone(levels[len(levels)-1].ideal))
	}
}

// divideLevels sets the ideals. lastIdeal is nil, or bounds the members that lack steps. Those get their ideal of
// the last level at all levels, and hasUnusedCurrent reports whether that has lowered one.
func (d *Divider) divideLevels(levels []*Level, lastIdeal []unit.Amps) (hasUnusedCurrent bool) {
	standbyRoom, previous := d.standbyFree, []unit.Amps(nil)
	for _, level := range levels {
		for index := range d.Members {
			m := &d.Members[index]
			if d.upperAmps[index] = level.clampShare(index, m.MaxAmps, previous); m.LacksSteps && lastIdeal != nil {
				d.upperAmps[index] = min(d.upperAmps[index], lastIdeal[index])
			}
		}
		d.divide(level.Capacity, standbyRoom, level.Shares, level.ideal)
		standbyRoom, previous = nil, level.ideal
	}
	for index := range d.Members {
		for _, level := range levels {
			if d.Members[index].LacksSteps && level.ideal[index] != previous[index] {
				level.ideal[index], hasUnusedCurrent = previous[index], true
			}
		}
	}
	return hasUnusedCurrent
}

// raiseShares makes the large raises that are due, and then the largest of the others until the shortfall is small.
func (d *Divider) raiseShares(now unit.Instant, storeTime unit.StoreTime, level *Level, previous []unit.Amps) {
	d.Fit(level, previous)
	due := d.listDueRaises(now, storeTime, level, previous)
	if len(due) == 0 {
		return
	}
	getGap := func(index int) unit.Amps { return level.dueAmps[index] - level.Shares[index] }
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(getGap(b), getGap(a)) })
	r := d.newRebalancing(level)
	for _, isFirstRound := range [...]bool{true, false} {
		for _, index := range due {
			isLarge := getGap(index)*largeRaiseDivisor >= level.dueAmps[index]
			isNeeded := d.Members[index].Role == Plugged && (r.current.isLarge() || r.power.isLarge())
			if getGap(index) > 0 && (isLarge || d.isRaised[index] || !isFirstRound && isNeeded) && r.raiseShare(index, level.dueAmps[index]) {
				d.isRaised[index], level.dueAmps[index] = true, 0
			}
		}
	}
}

// listDueRaises returns the members whose ideal has been above their share for long enough, and whose budget allows a raise to their dueAmps.
func (d *Divider) listDueRaises(now unit.Instant, storeTime unit.StoreTime, level *Level, previous []unit.Amps) (due []int) {
	for index := range d.Members {
		m, shareAmps, idealAmps := &d.Members[index], level.Shares[index], level.ideal[index]
		if m.Role == Excluded || idealAmps <= shareAmps {
			level.dueAmps[index] = 0
			continue
		}
		delay, minCount := d.config.RaiseDelay, 1
		switch {
		case m.Role == Idle:
			delay, minCount = idleDelayFactor*delay, minCountForStandby
		case shareAmps > 0:
			minCount = minCountForHigherShare
		}
		// The lowest ideal of a wait that has long been over may be outdated, so that wait starts again.
		isOutdated := now.Sub(level.dueSince[index]) >= 2*delay && idealAmps > level.dueAmps[index]
		if level.dueAmps[index] <= shareAmps || isOutdated {
			level.dueAmps[index], level.dueSince[index] = idealAmps, now
		}
		level.dueAmps[index] = min(level.dueAmps[index], idealAmps)
		// A raise at the level before has paid for this one too, because the charger stores only the lowest current.
		if d.isRaised[index] {
			level.dueAmps[index] = m.roundToMinimum(level.clampShare(index, idealAmps, previous))
			due = append(due, index)
		} else if now.Sub(level.dueSince[index]) >= delay && m.Budget.CountRaises(storeTime) >= minCount {
			level.dueAmps[index] = m.roundToMinimum(level.clampShare(index, level.dueAmps[index], previous))
			due = append(due, index)
		}
	}
	return due
}

// rebalancing is the state of one call of raiseShares.
type rebalancing struct {
	*Divider
	level *Level
	// surplus lists the members above their ideal, in the order in which they make room.
	surplus []int
	// current counts each vehicle once, and power once for each of its phases. In current, a
	// surplus on one phase offsets what a three-phase vehicle lacks, although two phases stay unused.
	current, power shortfall
}

// shortfall is what the vehicles' usable shares lack of the sum of their ideals.
type shortfall struct {
	missingAmps, idealAmps int64
}

func (s shortfall) isLarge() bool {
	return s.missingAmps*100 > s.idealAmps*maxShortfallPercent
}

func (r *rebalancing) addShortfall(index int, missingAmps, idealAmps unit.Amps) {
	phaseCount := int64(bits.OnesCount32(r.layout.Chargers[index].PhaseMask))
	r.current = shortfall{r.current.missingAmps + int64(missingAmps), r.current.idealAmps + int64(idealAmps)}
	r.power = shortfall{r.power.missingAmps + phaseCount*int64(missingAmps), r.power.idealAmps + phaseCount*int64(idealAmps)}
}

func (d *Divider) newRebalancing(level *Level) *rebalancing {
	r := &rebalancing{Divider: d, level: level}
	d.subtractShares(d.free, level.Capacity, level.Shares)
	for index := range d.Members {
		m := &d.Members[index]
		if m.Role != Excluded && level.Shares[index] > level.ideal[index] {
			r.surplus = append(r.surplus, index)
		}
		if m.Role == Plugged {
			r.addShortfall(index, level.ideal[index]-min(level.Shares[index], m.MaxAmps), level.ideal[index])
		}
	}
	slices.SortStableFunc(r.surplus, func(a, b int) int {
		return cmp.Or(cmp.Compare(d.Members[b].Role, d.Members[a].Role), cmp.Compare(level.Shares[b]-level.ideal[b], level.Shares[a]-level.ideal[a]))
	})
	return r
}

// raiseShare first lowers as many others to their ideal as that needs. It reports false if that leaves no room for amps.
func (r *rebalancing) raiseShare(index int, amps unit.Amps) bool {
	addedAmps, counters := amps-r.level.Shares[index], r.layout.Chargers[index].Counters
	isBlocking := func(counter int32) bool { return r.free[counter] < addedAmps && slices.Contains(counters, counter) }
	for position := 0; position < len(r.surplus) && r.getLowest(r.free, index) < addedAmps; {
		if other := r.surplus[position]; slices.ContainsFunc(r.layout.Chargers[other].Counters, isBlocking) {
			r.setShare(other, r.level.ideal[other])
			r.surplus = slices.Delete(r.surplus, position, position+1)
		} else {
			position++
		}
	}
	if r.getLowest(r.free, index) < addedAmps {
		return false
	}
	r.setShare(index, amps)
	return true
}

func (r *rebalancing) setShare(index int, amps unit.Amps) {
	m, previousAmps := &r.Members[index], r.level.Shares[index]
	r.free.Add(&r.layout.Chargers[index], previousAmps-amps)
	if r.level.Shares[index] = amps; m.Role == Plugged {
		r.addShortfall(index, min(previousAmps, m.MaxAmps)-min(amps, m.MaxAmps), 0)
	}
}
