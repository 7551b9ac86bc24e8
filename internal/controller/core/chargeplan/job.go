package chargeplan

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// maxEnergyWh and maxStay bound plausible sessions.
	maxEnergyWh = 5_000_000
	maxStay     = 31 * 24 * time.Hour
	// An overdue vehicle is expected in lateArrivalMinutes, until it is maxLateness late.
	lateArrivalMinutes = 15
	maxLateness        = 4 * time.Hour
	// defaultNeedWh is assumed for a session with an unknown need, if no other declares one.
	defaultNeedWh = 50_000
)

// job is a usable session in the planner's units.
type job struct {
	session *Session
	result  *Vehicle
	charger *layout.Charger
	// wattsPerAmp is the voltage times the phase count.
	wattsPerAmp                    int64
	arrivalMinute, departureMinute int64
	priority                       int32
	minAmps, maxAmps               unit.Amps
	profile                        profile
	// expectedCharge is the mean of the remaining need, and highCharge a value that it rarely exceeds.
	expectedCharge, highCharge int64
	deviationWh                int64
	// isFlexible is set if the data is good enough to defer or shed the vehicle.
	isFlexible, wasShed bool
	// maxPrice is the highest price at which the objective lets the job charge.
	maxPrice int64
	// tier precedes the urgency in the order. Lower is earlier.
	tier int
}

func (j *job) convertToCharge(energyWh int64) int64 { return energyWh * 60_000 / j.wattsPerAmp }

func (j *job) convertToWh(charge int64) int64 { return charge * j.wattsPerAmp / 60_000 }

func (j *job) getPhaseCount() int64 { return int64(bits.OnesCount32(j.charger.PhaseMask)) }

func isPlausibleEnergy(energyWh int64) bool { return energyWh > 0 && energyWh <= maxEnergyWh }

func hasBattery(s *Session) bool {
	return isPlausibleEnergy(s.BatteryWh) && s.TargetPercent > 0 && s.TargetPercent <= 100
}

// listJobs fills p.jobs, and each vehicle's Problem.
func (p *Planner) listJobs() {
	s := p.snapshot
	previous := map[string]*Vehicle{}
	if s.Previous != nil {
		for index := range s.Previous.Vehicles {
			previous[s.Previous.Vehicles[index].SessionID] = &s.Previous.Vehicles[index]
		}
	}
	needs, isOccupied := newNeedModel(s), make([]bool, len(s.Layout.Chargers))
	p.jobs = p.jobs[:0]
	for index := range s.Sessions {
		session, result := &s.Sessions[index], &p.plan.Vehicles[index]
		if result.Problem = p.checkCharger(session, isOccupied); result.Problem != "" {
			continue
		}
		j := p.newJob(session, result, cmp.Or(previous[session.ID], &Vehicle{}))
		needs.estimateNeed(&j)
		if p.setStay(&j) {
			j.isFlexible = result.Problem == "" && !session.IsUncontrolled
			p.jobs = append(p.jobs, j)
		}
	}
}

// checkCharger returns why the session cannot be planned on its charger, or "".
func (p *Planner) checkCharger(session *Session, isOccupied []bool) (problem string) {
	switch chargers := p.snapshot.Layout.Chargers; {
	case session.Charger < 0 || session.Charger >= len(chargers):
		return fmt.Sprintf("charger index %d is not in the depot", session.Charger)
	case chargers[session.Charger].Draining:
		return fmt.Sprintf("charger %q is being removed", chargers[session.Charger].ID)
	case session.IsExpected:
		return ""
	case isOccupied[session.Charger]:
		return fmt.Sprintf("charger %q has another session", chargers[session.Charger].ID)
	}
	isOccupied[session.Charger] = true
	return ""
}

func (p *Planner) newJob(session *Session, result, previous *Vehicle) job {
	s := p.snapshot
	charger, limit := &s.Layout.Chargers[session.Charger], s.Limits.Chargers[session.Charger]
	j := job{session: session, result: result, charger: charger, priority: limit.Priority, wasShed: previous.IsShed, maxPrice: unknownPrice}
	j.wattsPerAmp = int64(s.Layout.Voltage) * j.getPhaseCount()
	demand := allocator.Demand{MinAmps: min(session.MinAmps, charger.MaxAmps), MaxAmps: charger.MaxAmps}
	if session.MaxAmps > 0 {
		demand.MaxAmps = min(session.MaxAmps, charger.MaxAmps)
	}
	j.minAmps = max(demand.GetLowerAmps(charger.MinAmps), 1)
	maxAmps := max(demand.MaxAmps, j.minAmps)
	j.maxAmps, result.usableAmps = maxAmps, maxAmps
	if rate := estimateAcceptedRate(session, previous.acceptedRate); rate > 0 && rate < convertToRate(maxAmps) {
		result.acceptedRate, result.usableAmps = rate, max(unit.Amps(rate/1000+1), j.minAmps)
	}

	result.protectedAmps = limit.FloorAmps
	if !s.HasSiteNode {
		result.protectedAmps = max(result.protectedAmps, charger.FallbackAmps)
	}
	if session.CannotResume || result.protectedAmps > 0 {
		result.protectedAmps = max(result.protectedAmps, j.minAmps)
	}
	if session.IsUncontrolled {
		result.protectedAmps = max(min(session.LimitAmps, maxAmps), 0)
		result.usableAmps = result.protectedAmps
	}

	batteryCharge, targetPercent := int64(0), 0
	if hasBattery(session) {
		batteryCharge, targetPercent = j.convertToCharge(session.BatteryWh), session.TargetPercent
	}
	maxRate := convertToRate(max(demand.MaxAmps, 1))
	j.profile = newProfile(batteryCharge, targetPercent, maxRate, max(min(maxRate, convertToRate(result.usableAmps)), 1))
	return j
}

// estimateAcceptedRate returns the draw of a vehicle that leaves part of its limit unused, or 0 for one that may take its
// maximum. The estimate lasts while the limit hides the draw, and ends when the draw reaches the next whole ampere.
func estimateAcceptedRate(session *Session, previousRate int64) int64 {
	draw, limit := session.MeasuredMilliamps, convertToRate(session.LimitAmps)
	switch {
	case limit <= 0:
		return previousRate
	case draw <= 0:
		return 0
	case limit-draw >= P.UnusedMilliamps+draw/P.UnusedDivisor:
		return draw
	case previousRate == 0 || draw/1000 > previousRate/1000:
		return 0
	case limit > previousRate:
		return draw
	}
	return previousRate
}

// setStay sets the job's arrival and departure. It returns false for an expected session that should be ignored.
func (p *Planner) setStay(j *job) bool {
	session, now := j.session, p.snapshot.Now
	hasDeparture := session.Departure > now && session.Departure <= now.Add(maxStay)
	if hasDeparture {
		j.departureMinute = divideRoundingUp(int64(session.Departure.Sub(now)), int64(time.Minute))
	} else {
		j.result.Problem = "the departure is unknown, past, or more than 31 days ahead"
		j.result.sharesEqually = true
	}
	if !session.IsExpected {
		return true
	}
	if !hasDeparture || session.Arrival < now.Add(-maxLateness) || session.Arrival >= session.Departure {
		j.result.Problem = cmp.Or(j.result.Problem, "the arrival is unknown, more than 4 hours overdue, or not before the departure")
		return false
	}
	if j.arrivalMinute = int64(session.Arrival.Sub(now) / time.Minute); j.arrivalMinute <= 0 {
		j.arrivalMinute = min(lateArrivalMinutes, j.departureMinute)
	}
	return true
}
