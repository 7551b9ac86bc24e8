package roster

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file attributes each ended session to at most one departure, and sums the sessions of a stay.

const (
	// maxSessionGap is the longest time between two sessions of one stay. In a longer one, the vehicle may have been driven.
	maxSessionGap = 30 * time.Minute
	// maxParkingDuration is how long before a departure a session may have ended and still have been for it.
	maxParkingDuration = 12 * time.Hour
	// maxSessionCount bounds the memory of a departure.
	maxSessionCount = 8
)

// listEndedSessions returns those that the chargers report and that can matter for a coming departure.
func (d *depot) listEndedSessions() (sessions []*stay) {
	for index := range d.Chargers {
		for _, report := range d.Chargers[index].Connectors {
			for _, ended := range report.EndedSessions {
				if endedAt := min(d.convertClock(report, ended.GetEndedAt()), d.Now); ended != nil && (endedAt == 0 || d.Now.Sub(endedAt) < horizon) {
					sessions = append(sessions, d.newSessionStay(index, report, ended))
					sessions[len(sessions)-1].endedAt = endedAt
				}
			}
			if report.Session != nil && !report.HasVehicle() { // It waits for its final energy.
				sessions = append(sessions, d.newSessionStay(index, report, report.Session))
				sessions[len(sessions)-1].endedAt = d.convertInstant(report.ReceivedAt)
			}
		}
	}
	return sessions
}

// recallSessions fills d.memory.sessions with the ended ones. Those that an earlier plan has seen keep their departure.
func (d *depot) recallSessions() {
	ended, reported, isPlugged := d.listEndedSessions(), map[string]*stay{}, map[string]bool{}
	for _, s := range ended {
		reported[s.id] = s
	}
	for _, s := range d.stays {
		isPlugged[s.id] = true
	}
	d.memory.sessions = map[string][]*stay{}
	for _, departure := range d.Items.ListDepartures() {
		for _, s := range d.getPreviousMemory().sessions[departure.Id] {
			// A departure that is moved far, or whose time has passed, may be the vehicle's next one under the same id.
			leavesAt, seenLeavesAt := unit.StoreTime(departure.DepartureUnixMicros), unit.StoreTime(s.departure.DepartureUnixMicros)
			isSame := getSubject(departure) == getSubject(s.departure) && leavesAt <= seenLeavesAt.Add(maxOverstay) && leavesAt > d.Now.Add(-maxOverstay)
			if isSame && !isPlugged[s.id] {
				completed := d.completeSession(s, reported[s.id])
				// The vehicle may have been driven between its session and its arrival.
				completed.isDoubtful = completed.isDoubtful && completed.isUnobserved || completed.endedAt < unit.StoreTime(departure.ArrivalUnixMicros)
				d.memory.sessions[departure.Id] = append(d.memory.sessions[departure.Id], completed)
				delete(reported, s.id)
			}
		}
	}
	for _, s := range ended {
		if reported[s.id] == s && s.endedAt != 0 && !isPlugged[s.id] {
			d.attributeSession(s)
		}
	}
	d.recallUnscheduledSessions(ended, reported, isPlugged)
	trimSessions(d.memory.sessions)
}

// trimSessions sorts each list by time, and keeps its latest sessions.
func trimSessions(lists map[string][]*stay) {
	for key, sessions := range lists {
		slices.SortStableFunc(sessions, func(a, b *stay) int { return cmp.Compare(a.endedAt, b.endedAt) })
		lists[key] = sessions[max(len(sessions)-maxSessionCount, 0):]
	}
}

// recallUnscheduledSessions fills d.memory.unscheduled. unmatched has those of ended that no earlier plan has seen with a departure.
func (d *depot) recallUnscheduledSessions(ended []*stay, unmatched map[string]*stay, isPlugged map[string]bool) {
	lists, isKnown := map[string][]*stay{}, map[string]bool{}
	for vehicleID, sessions := range d.getPreviousMemory().unscheduled {
		for _, s := range sessions {
			if isKnown[s.id] = true; !isPlugged[s.id] {
				lists[vehicleID] = append(lists[vehicleID], d.completeSession(s, unmatched[s.id]))
			}
		}
	}
	for _, s := range ended {
		if vehicleID := s.recognized.GetId(); vehicleID != "" && unmatched[s.id] == s && s.departure == nil && s.endedAt != 0 && !isKnown[s.id] && !isPlugged[s.id] {
			if leavesAt, exists := planning.FindDefaultDeparture(d.Items.GetSettings(), max(s.arrival, s.endedAt.Add(-maxOverstay)).ToTime(), d.location); exists {
				s.leavesAt = convertTime(leavesAt)
			}
			lists[vehicleID] = append(lists[vehicleID], s)
		}
	}
	trimSessions(lists)
	isPresent := map[string]bool{}
	for _, s := range d.stays {
		isPresent[s.recognized.GetId()] = true
	}
	maps.DeleteFunc(lists, func(vehicleID string, sessions []*stay) bool {
		return !isPresent[vehicleID] && d.Now.Sub(sessions[len(sessions)-1].endedAt) > maxSessionGap
	})
	d.memory.unscheduled = lists
}

// completeSession returns a copy of an earlier plan's session that has ended, with what its charger reports of it. reported may be nil.
func (d *depot) completeSession(previous, reported *stay) *stay {
	s := *previous
	if s.isPlugged {
		// It has ended since the previous plan. The earliest such time keeps a later session from passing for its continuation.
		s.isPlugged, s.endedAt = false, unit.StoreTime(d.Previous.Readiness.PlannedUnixMicros)
		if index, exists := d.Layout.FindCharger(d.Previous.Layout.Chargers[s.charger].ID); exists && s.connectorID == 0 && !d.Chargers[index].wasDemanding {
			s.deliveredWh = max(s.deliveredWh, clampEnergy(d.Chargers[index].energyWh))
		}
	}
	if reported != nil {
		s.deliveredWh, s.endedAt = max(s.deliveredWh, reported.deliveredWh), cmp.Or(reported.endedAt, s.endedAt)
		if reported.chargePercent != nil {
			s.chargePercent, s.chargeSampleWh, s.isEarlyCharge = reported.chargePercent, reported.chargeSampleWh, reported.isEarlyCharge
		}
	}
	return &s
}

// attributeSession matches a session that no plan has seen for a departure, as a plan at its end would have.
// The departure may not have existed then, so the session is doubtful unless it has ended after the arrival, or else shortly before the departure.
func (d *depot) attributeSession(s *stay) {
	departure := cmp.Or(d.findVehicleDeparture(s, s.endedAt, nil), d.findChargerDeparture(s, s.endedAt, nil))
	leavesAt, arrival := unit.StoreTime(departure.GetDepartureUnixMicros()), unit.StoreTime(departure.GetArrivalUnixMicros())
	s.departure, s.isUnobserved, s.isDoubtful = departure, true, s.endedAt <= cmp.Or(arrival, leavesAt.Add(-maxOverstay))
	if leavesAt > d.Now.Add(-maxOverstay) && (!s.isDoubtful || s.endedAt > leavesAt.Add(-maxParkingDuration)) {
		d.memory.sessions[departure.Id] = append(d.memory.sessions[departure.Id], s)
	}
}

// continuesSession reports whether s is a session of the same vehicle that cannot have been driven since earlier.
func (s *stay) continuesSession(earlier *stay) bool {
	isSameVehicle := len(s.vehicleKey) > 0 && bytes.Equal(s.vehicleKey, earlier.vehicleKey) || s.recognized != nil && s.recognized.Id == earlier.recognized.GetId()
	hasLostCharge := s.chargePercent != nil && earlier.chargePercent != nil && *s.chargePercent <= *earlier.chargePercent-minChargeDropPercent
	return isSameVehicle && !hasLostCharge && s.arrival != 0 && s.arrival.Sub(earlier.endedAt).Abs() <= maxSessionGap
}

// sumEarlierEnergy returns the energy of the last of sessions that s continues.
func (s *stay) sumEarlierEnergy(sessions []*stay) (energyWh int64) {
	for _, earlier := range slices.Backward(sessions) {
		if !s.continuesSession(earlier) {
			break
		}
		s, energyWh = earlier, energyWh+earlier.deliveredWh
	}
	return energyWh
}

// addEarlierEnergy turns the energies of a session into those of its whole stay.
func (s *stay) addEarlierEnergy(energyWh int64) {
	s.deliveredWh, s.chargeSampleWh = clampEnergy(s.deliveredWh+energyWh), s.chargeSampleWh+energyWh
	if s.ownNeedWh > 0 {
		s.declaredWh = clampEnergy(s.ownNeedWh + energyWh)
	}
}

// recordPluggedSessions follows matchDepartures.
func (d *depot) recordPluggedSessions() {
	for _, s := range d.stays {
		// A vehicle that is not identified yet would pass for another one between two sessions of a stay.
		switch vehicleID := s.recognized.GetId(); {
		case s.lacksSession || d.isUnconfirmed(s):
		case s.departure == nil && vehicleID != "":
			// A session whose own departure has passed was for another stay.
			earlier := slices.DeleteFunc(d.memory.unscheduled[vehicleID], func(other *stay) bool { return other.leavesAt != 0 && other.leavesAt <= s.arrival })
			d.memory.unscheduled[vehicleID] = append(earlier, new(*s))
			s.addEarlierEnergy(s.sumEarlierEnergy(earlier))
		case s.departure != nil:
			earlier := d.memory.sessions[s.departure.Id]
			d.memory.sessions[s.departure.Id] = append(earlier, new(*s))
			s.addEarlierEnergy(s.sumEarlierEnergy(earlier))
		}
	}
}

// recallStay gives an absent vehicle that has come and gone the state of its last session.
func (d *depot) recallStay(s *stay) {
	sessions := d.memory.sessions[s.departure.Id]
	if len(sessions) == 0 {
		return
	}
	last := sessions[len(sessions)-1]
	if s.isDoubtful = last.isDoubtful; s.isDoubtful {
		return
	}
	s.hasLeft, s.sessionState, s.targetPercent, s.batteryWh = true, last.sessionState, cmp.Or(last.ownTargetPercent, s.targetPercent), cmp.Or(s.batteryWh, last.batteryWh)
	s.addEarlierEnergy(last.sumEarlierEnergy(sessions[:len(sessions)-1]))
}
