package chargeplan

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// maxStay bounds plausible departures.
	maxStay = 31 * 24 * time.Hour
	// An overdue vehicle is expected in lateArrivalMinutes, until it is maxLateness late.
	lateArrivalMinutes = 15
	maxLateness        = 4 * time.Hour
)

// job is a usable session in the planner's units.
type job struct {
	session *Session
	// previous is the session's result in the previous plan, or a zero value.
	result, previous *Vehicle
	charger          *layout.Charger
	// phaseCount is the charger's, and wattsPerAmp the vehicle's. An uncontrolled job has no phases and no counters, because holdCurrents has taken its current.
	phaseCount, wattsPerAmp        int64
	arrivalMinute, departureMinute int64
	priority                       int32
	minAmps, maxAmps               unit.Amps
	// drawAmps is the most that the job draws in a forecast.
	drawAmps unit.Amps
	// deferralProfile is profile with the margins that only a deferral needs, and provenRate the rate of Session.ProvenWatts.
	profile, deferralProfile profile
	provenRate               int64
	// expectedCharge is the mean of the remaining need, and highCharge a value that it rarely exceeds.
	expectedCharge, highCharge int64
	deviationWh                int64
	// possibleCharge is the most that a job with an unknown need may take, or its declared need if the calibration has lowered that. It is 0 for any other.
	possibleCharge int64
	// isFlexible is set if the data is good enough to defer or shed the vehicle.
	isFlexible bool
	// isSatisfied is set for a vehicle that reports its target state of charge, and still demands current.
	isSatisfied bool
	// isInTaper is set if its draw has shown its position in the taper.
	isInTaper bool
	// maxPrice is the highest price at which the objective lets the job charge.
	maxPrice int64
}

func (j *job) convertToCharge(energyWh int64) int64 { return energyWh * 60_000 / j.wattsPerAmp }

func (j *job) convertToWh(charge int64) int64 { return charge * j.wattsPerAmp / 60_000 }

// convertToLimit returns the limit under which the job draws rate. One that takes less than its maximum needs a higher one, to show when it takes more.
func (j *job) convertToLimit(rate int64) unit.Amps {
	if rate > 0 && rate == j.result.accepted.rate {
		rate++
	}
	return roundUpToAmps(rate)
}

// getSoloAmps returns the job's current under limits if no other vehicle charges.
func (j *job) getSoloAmps(limits *policy.Limits) unit.Amps {
	amps := min(j.drawAmps, limits.Chargers[j.session.Charger].CapAmps, headroom(limits.Caps).getAmps(j.charger.Counters))
	if amps < j.minAmps {
		return 0
	}
	return amps
}

// getPluggedMinutes returns the length of the job's stay within a step.
func (j *job) getPluggedMinutes(current *step) int64 {
	return max(min(current.endMinute, j.departureMinute)-max(current.startMinute, j.arrivalMinute), 0)
}

// listJobs fills p.jobs, and each vehicle's Problem.
func (p *Planner) listJobs() {
	s := p.snapshot
	previous := map[string]*Vehicle{}
	if s.Previous != nil {
		for index := range s.Previous.Vehicles {
			previous[s.Previous.Vehicles[index].SessionID] = &s.Previous.Vehicles[index]
		}
		delete(previous, "")
	}
	isOccupied := make([]bool, len(s.Layout.Chargers))
	p.jobs = p.jobs[:0]
	for index := range s.Sessions {
		session, result := &s.Sessions[index], &p.plan.Vehicles[index]
		if result.Problem = p.occupyCharger(session, isOccupied); result.Problem != "" {
			continue
		}
		j := p.newJob(session, result, cmp.Or(previous[session.ID], &Vehicle{}))
		if j.setStay(s.Now) {
			p.jobs = append(p.jobs, j)
		}
	}
	p.needs = newNeedModel(s.Completions, p.jobs)
	for index := range p.jobs {
		p.jobs[index].setNeed(p.needs)
		p.jobs[index].setSteadyAmps(s.Objective)
	}
}

// getProtectedFallback returns 0 at a depot with a site node, which resumes a paused vehicle in an outage.
func getProtectedFallback(depot *layout.Layout, charger int) unit.Amps {
	if depot.HasSite {
		return 0
	}
	return depot.Chargers[charger].FallbackAmps
}

func (j *job) setNeed(needs needModel) {
	remaining, isKnown := needs.estimateNeed(j)
	switch {
	case j.session.IsSatisfied:
		remaining = need{}
	case !isKnown:
		j.result.Problem = cmp.Or(j.result.Problem, "the needed energy is unknown or implausible")
		j.possibleCharge = j.convertToCharge(j.session.getPossibleWh())
	case needs.meanRatio < minDeclaredRatio && remaining.restsOnCalibration:
		j.possibleCharge = j.convertToCharge(j.session.NeededWh - j.session.DeliveredWh)
	}
	j.expectedCharge, j.highCharge = j.convertToCharge(remaining.getExpectedWh()), j.convertToCharge(remaining.getHighWh())
	j.deviationWh, j.isFlexible = remaining.deviationWh, j.result.Problem == "" && !j.session.IsUncontrolled && !j.session.IsInflexible
	j.isSatisfied = j.isFlexible && (j.session.IsSatisfied || j.session.hasChargePercent() && j.session.ChargePercent >= j.session.TargetPercent)
}

// occupyCharger returns why the session cannot be planned on its charger, or "".
func (p *Planner) occupyCharger(session *Session, isOccupied []bool) (problem string) {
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

// newJob returns a job with its currents.
func (p *Planner) newJob(session *Session, result, previous *Vehicle) job {
	s := p.snapshot
	charger, limit := &s.Layout.Chargers[session.Charger], s.Limits.Chargers[session.Charger]
	j := job{session: session, result: result, charger: charger, priority: limit.Priority, previous: previous, maxPrice: unknownPrice}
	j.phaseCount = int64(bits.OnesCount32(charger.PhaseMask))
	// Which phases a vehicle leaves unused is unknown, so its current counts on all of them.
	nominalWattsPerAmp := GetWattsPerAmp(s.Layout, session.Charger)
	if result.wattsPerAmp = cmp.Or(session.WattsPerAmp, previous.wattsPerAmp); result.wattsPerAmp <= 0 || result.wattsPerAmp > nominalWattsPerAmp {
		result.wattsPerAmp = nominalWattsPerAmp
	}
	j.wattsPerAmp, j.provenRate = max(result.wattsPerAmp/max(session.ShareCount, 1), 1), unboundedCharge
	if session.ProvenWatts > 0 {
		j.provenRate = max(1000*min(session.ProvenWatts, maxEnergyWh)/j.wattsPerAmp, 1)
	}
	j.minAmps, j.maxAmps = max(charger.MinAmps, min(session.MinAmps, charger.MaxAmps), 1), max(charger.MaxAmps, 1)
	if session.MaxAmps > 0 {
		j.maxAmps = min(session.MaxAmps, j.maxAmps)
	}

	usableRate := convertToRate(j.maxAmps)
	if accepted := previous.accepted.update(s.Now, session); accepted.rate > 0 && accepted.rate < usableRate {
		result.accepted, usableRate = accepted, accepted.rate
	}
	result.usableAmps, result.protectedAmps = max(j.convertToLimit(usableRate), j.minAmps), max(limit.FloorAmps, getProtectedFallback(s.Layout, session.Charger))
	if session.CannotResume || result.protectedAmps > 0 {
		result.protectedAmps = max(result.protectedAmps, j.minAmps)
	}
	if j.drawAmps = result.usableAmps; session.IsUncontrolled {
		j.fixLimit()
	}

	j.profile = newProfile(0, 0, usableRate, usableRate)
	if session.hasBattery() {
		j.profile = newProfile(j.convertToCharge(session.BatteryWh), session.TargetPercent, convertToRate(j.maxAmps), usableRate)
	}
	if j.deferralProfile = j.profile; !session.hasBattery() && session.hasDeclaredNeed() {
		// Deferring must leave time for a taper, so an unknown battery is assumed to be filled from a third.
		j.deferralProfile = newProfile(j.convertToCharge(session.NeededWh*3/2), 100, convertToRate(j.maxAmps), usableRate)
	}
	return j
}

// fixLimit sets the currents of an uncontrolled job, which draws only what outlasts its lease.
func (j *job) fixLimit() {
	j.result.usableAmps = min(max(j.session.LimitAmps, 0), j.charger.MaxAmps)
	j.result.protectedAmps = max(j.result.protectedAmps, j.result.usableAmps)
	if j.drawAmps = min(j.result.usableAmps, j.session.LimitAmps-max(j.session.ExpiringAmps, 0)); j.drawAmps < j.minAmps {
		j.drawAmps = 0
	}
	j.charger, j.phaseCount = &layout.Charger{}, 0
}

// GetWattsPerAmp returns the least power that a charger offers for each ampere of its limit.
func GetWattsPerAmp(depot *layout.Layout, charger int) int64 {
	config := &depot.Chargers[charger]
	phaseCount := bits.OnesCount32(config.PhaseMask)
	if IsLimitedInWatts(config) {
		return config.OCPP.GetMilliwattsPerAmp(phaseCount, depot.Voltage) / 1000
	}
	return int64(depot.Voltage) * int64(phaseCount)
}

// IsLimitedInWatts reports whether the charger offers the same power on any number of phases.
func IsLimitedInWatts(config *layout.Charger) bool {
	return config.OCPP != nil && config.OCPP.Unit == topology.UnitWatts
}

// setStay sets the job's arrival and departure. It returns false for an expected session that should be ignored.
func (j *job) setStay(now unit.StoreTime) bool {
	session := j.session
	hasDeparture := session.Departure > now && session.Departure <= now.Add(maxStay)
	if hasDeparture {
		j.departureMinute = divideRoundingUp(int64(session.Departure.Sub(now)), int64(time.Minute))
	} else {
		j.result.Problem, j.result.sharesEqually = "the departure is unknown, past, or more than 31 days ahead", true
	}
	if !session.IsExpected {
		return true
	}
	if !hasDeparture || session.Arrival < now.Add(-maxLateness) || session.Arrival >= session.Departure {
		j.result.Problem = cmp.Or(j.result.Problem, "the arrival is unknown, more than 4 hours overdue, or not before the departure")
		j.result.WaitReason = WaitNotPlugged
		return false
	}
	if j.arrivalMinute = int64(session.Arrival.Sub(now) / time.Minute); j.arrivalMinute <= 0 {
		j.arrivalMinute = min(lateArrivalMinutes, j.departureMinute)
	}
	return true
}

// cautionPercent is the part of the difference between the expected and the high need that getCautiousCharge adds.
// At 100, vehicles with uncertain needs finish early on a tight night, and leave others short.
const cautionPercent = 35

// getCautiousCharge returns the need from which the job's urgency and its limit in the taper follow.
func (j *job) getCautiousCharge() int64 {
	return j.expectedCharge + (j.highCharge-j.expectedCharge)*cautionPercent/100
}
