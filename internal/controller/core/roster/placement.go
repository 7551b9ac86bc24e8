package roster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file gives each expected vehicle a connector that no other vehicle has at the same time.

// slot is a connector with the stays that use it.
type slot struct {
	charger     int
	connectorID uint32
	isFaulted   bool
	// cappedWatts is set for a candidate of placeOnAnyCharger.
	cappedWatts int64
	stays       []*stay
}

// listSlots returns the slots of each charger. One that has reported no connectors has as many as its model says.
func (d *depot) listSlots() [][]slot {
	slots := make([][]slot, len(d.Chargers))
	for index := range d.Chargers {
		for _, report := range d.Chargers[index].Connectors {
			slots[index] = append(slots[index], slot{charger: index, connectorID: uint32(report.Id), isFaulted: isOutOfOrder(report.State)})
		}
		count := int32(1)
		if model := d.Layout.Chargers[index].OCPP; model != nil {
			count = model.Connectors
		}
		for id := uint32(1); len(slots[index]) < int(count); id++ {
			if !slices.ContainsFunc(slots[index], func(s slot) bool { return s.connectorID == id }) {
				slots[index] = append(slots[index], slot{charger: index, connectorID: id})
			}
		}
	}
	for _, s := range d.stays {
		if s.isPlugged {
			own := slots[s.charger]
			used := &own[max(slices.IndexFunc(own, func(other slot) bool { return other.connectorID == s.connectorID }), 0)]
			used.stays = append(used.stays, s)
		}
	}
	return slots
}

// overlapsStay reports whether s has its connector at some time from start until end. A vehicle without a departure may stay for ever.
func (s *stay) overlapsStay(start, end unit.StoreTime) bool {
	return s.startsAt < end && (s.leavesAt == 0 || s.leavesAt > start)
}

// findStart returns the time from which the connector is free until s leaves. That is not before s.leavesAt if there is none.
func (c *slot) findStart(s *stay) unit.StoreTime {
	start := s.startsAt
	for _, other := range c.stays {
		if other.overlapsStay(s.startsAt, s.leavesAt) {
			start = max(start, cmp.Or(other.leavesAt, math.MaxInt64))
		}
	}
	return start
}

// fitsPower reports whether s gets its need at watts from start on.
func (s *stay) fitsPower(watts int64, start unit.StoreTime) bool {
	return start < s.leavesAt && watts*int64(s.leavesAt.Sub(start)/time.Minute)/60 >= s.getNeededWh()-s.deliveredWh-s.getToleranceWh()
}

// findSlot returns the first of candidates that is free the earliest, or nil. With requiresPower, its cappedWatts must fill s from then on.
func (s *stay) findSlot(candidates []*slot, firstIndex int, requiresPower bool) (best *slot, bestStart unit.StoreTime) {
	bestStart = s.leavesAt
	for offset := 0; offset < len(candidates) && bestStart > s.startsAt; offset++ {
		candidate := candidates[(firstIndex+offset)%len(candidates)]
		if start := candidate.findStart(s); start < bestStart && (!requiresPower || candidate.cappedWatts > 0 && s.fitsPower(candidate.cappedWatts, start)) {
			best, bestStart = candidate, start
		}
	}
	return best, bestStart
}

// getCappedWatts returns the mean power that a charger can offer one vehicle until end, under its own cap and those of its circuits below the root.
func (d *depot) getCappedWatts(charger int, end unit.StoreTime) int64 {
	config, limits, start, ampSeconds := &d.Layout.Chargers[charger], d.limits, d.Now, int64(0)
	addPeriod := func(until unit.StoreTime) {
		amps := min(config.MaxAmps, limits.Chargers[charger].CapAmps)
		for _, counter := range config.Counters {
			if d.Layout.GetCircuit(counter) != d.Layout.Root {
				amps = min(amps, limits.Caps[counter])
			}
		}
		if amps >= config.MinAmps {
			ampSeconds += int64(amps) * int64(until.Sub(start)/time.Second)
		}
	}
	for _, change := range d.limitChanges {
		if change.Start < end {
			addPeriod(change.Start)
			limits, start = change.Limits, change.Start
		}
	}
	addPeriod(end)
	return ampSeconds * chargeplan.GetWattsPerAmp(d.Layout, charger) / d.getDivisor(charger) / max(int64(end.Sub(d.Now)/time.Second), 1)
}

// placeStay gives s a slot, and prefers one that is fast enough if it may use any charger. If it would wait too long for each, it sets s.problem instead.
func (d *depot) placeStay(s *stay, candidates []*slot, firstIndex int) {
	best, bestStart := s.findSlot(candidates, firstIndex, s.charger == noCharger)
	if best == nil {
		best, bestStart = s.findSlot(candidates, firstIndex, false)
	}
	if best != nil && (bestStart == s.startsAt || s.fitsPower(d.getOfferedWatts(best.charger), bestStart)) {
		s.slot, s.startsAt, best.stays = best, bestStart, append(best.stays, s)
		return
	}
	if s.problem = "no working connector is free for it in time"; s.charger != noCharger {
		s.problem = fmt.Sprintf("charger %q has no free connector for it in time", d.Layout.Chargers[s.charger].ID)
	}
	// Somebody may move a vehicle away once it is charged.
	for _, candidate := range candidates {
		for _, other := range candidate.stays {
			other.isAwaited = true
		}
	}
	d.problem = cmp.Or(d.problem, "more vehicles are expected than their chargers have free connectors")
}

// placeExpectedStays places those whose departures name a charger first. It spreads the others evenly over the vacant chargers, or else over all.
func (d *depot) placeExpectedStays() {
	slots, unplaced := d.listSlots(), []*stay(nil)
	for _, s := range d.stays {
		if !s.isExpected() {
			continue
		}
		if s.startsAt = max(s.arrival, d.Now); s.charger == noCharger {
			unplaced = append(unplaced, s)
			continue
		}
		var named []*slot
		for index := range slots[s.charger] {
			if candidate := &slots[s.charger][index]; s.connectorID == 0 || s.connectorID == candidate.connectorID {
				named = append(named, candidate)
			}
		}
		// The plan keeps room for a vehicle whose connector has a fault, since it may get another.
		if working := slices.DeleteFunc(slices.Clone(named), func(c *slot) bool { return c.isFaulted }); len(working) > 0 {
			named = working
		}
		if d.placeStay(s, named, 0); s.slot != nil {
			s.isFaulted = s.slot.isFaulted
		}
	}
	d.placeOnAnyCharger(unplaced, slots)
	d.countStationShares(slots)
}

// placeOnAnyCharger places stays whose chargers are unknown on those that work.
func (d *depot) placeOnAnyCharger(stays []*stay, slots [][]slot) {
	if len(stays) == 0 {
		return
	}
	end := slices.MaxFunc(stays, func(a, b *stay) int { return cmp.Compare(a.leavesAt, b.leavesAt) }).leavesAt
	var candidates []*slot
	var vacantIndexes []int
	isVacant := make([]bool, len(slots))
	for _, index := range d.listVacantChargers() {
		isVacant[index] = true
	}
	leastWatts := int64(math.MaxInt32)
	for charger := range slots {
		for index := range slots[charger] {
			candidate := &slots[charger][index]
			if candidate.isFaulted || d.Layout.Chargers[charger].Draining || d.Chargers[charger].IsUnreachable && !d.mayReconnect(charger) {
				continue
			}
			if isVacant[charger] {
				vacantIndexes, isVacant[charger] = append(vacantIndexes, len(candidates)), false
			}
			// A charger that a cap has stopped is like one with a fault.
			candidates, candidate.cappedWatts = append(candidates, candidate), d.getCappedWatts(charger, end)
			if candidate.cappedWatts > 0 && !slices.ContainsFunc(candidate.stays, func(s *stay) bool { return s.isPlugged }) {
				leastWatts = min(leastWatts, candidate.cappedWatts)
			}
		}
	}
	for index, s := range stays {
		firstIndex := index * len(candidates) / len(stays)
		if len(vacantIndexes) >= len(stays) {
			firstIndex = vacantIndexes[index*len(vacantIndexes)/len(stays)]
		}
		d.placeStay(s, candidates, firstIndex)
		s.needsFastCharger = !s.fitsPower(leastWatts, s.startsAt)
	}
}

// countStationShares sets sharerCount, which counts the other connectors of a station that have a vehicle during a stay, but not a plugged one beside a plugged one.
// A plugged vehicle does not share with one that is only guessed to come there.
func (d *depot) countStationShares(slots [][]slot) {
	for _, station := range slots {
		for own := 0; own < len(station) && len(station) > 1; own++ {
			for _, s := range station[own].stays {
				sharesLimit := func(other *stay) bool {
					return other.overlapsStay(max(s.startsAt, d.Now), s.leavesAt) && (!s.isPlugged || !other.isPlugged && other.charger != noCharger)
				}
				for index := range station {
					if index != own && slices.ContainsFunc(station[index].stays, sharesLimit) {
						s.sharerCount++
					}
				}
			}
		}
	}
}

// listExpectedSessions returns a session for each expected vehicle that has a connector.
func (d *depot) listExpectedSessions() (sessions []chargeplan.Session) {
	for _, s := range d.stays {
		if s.slot == nil {
			continue
		}
		session, charger := s.buildSession(), s.slot.charger
		session.Charger, session.IsExpected, session.Arrival, session.DeliveredWh, session.ChargePercent = charger, true, cmp.Or(s.arrival, d.Now), 0, 0
		if s.hasLeft {
			session.Arrival, session.NeededWh = d.Now, max(s.getNeededWh()-s.deliveredWh, 0)
		}
		if s.startsAt > d.Now {
			session.Arrival = s.startsAt
		}
		// Its part of a station's limit is a lower maximum, so that the vehicles together do not claim more than that limit.
		if session.ShareCount = d.getDivisor(charger); s.sharerCount > 0 {
			shareAmps := max(d.Layout.Chargers[charger].MaxAmps/unit.Amps(max(session.ShareCount, 1+s.sharerCount)), 1)
			session.ShareCount, session.MaxAmps = 1, min(cmp.Or(session.MaxAmps, shareAmps), shareAmps)
		}
		if c := &d.Chargers[charger]; c.IsUncontrolled && !d.mayReconnect(charger) {
			session.IsUncontrolled, session.LimitAmps = true, c.AssuredAmps
		}
		sessions, d.groups = append(sessions, session), append(d.groups, group{stays: []*stay{s}})
	}
	return sessions
}
