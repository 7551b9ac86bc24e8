package chargeplan

// Ratios and deviations are in thousandths.
const (
	// needDeviation is the standard deviation of the ratio of a true need to the declared need.
	needDeviation = 80
	// observedDeviation is that of an observed need, relative to the battery.
	observedDeviation = 15
	// A high need is highDeviations above the mean, and an observation more than maxDeviations from it is ignored.
	highDeviations = 2500
	maxDeviations  = 4000

	// A ratio outside these bounds is an error in one declaration, and says nothing about the others.
	minRatio, maxRatio = 600, 1600
	// The calibration starts from priorCount exact declarations, and never goes below minMeanRatio.
	priorCount        = 4
	minMeanRatio      = 900
	calibrationRounds = 30
	// From minDeclaredRatio on, a calibrated need is within the tolerance of the declared one.
	minDeclaredRatio = 990

	// defaultNeedWh is assumed for a session with an unknown need, if no other declares one.
	defaultNeedWh = 50_000
	// maxEnergyWh bounds plausible needs and batteries.
	maxEnergyWh = 10_000_000
)

func isPlausibleEnergy(energyWh int64) bool { return energyWh > 0 && energyWh <= maxEnergyWh }

func (s *Session) hasBattery() bool {
	return isPlausibleEnergy(s.BatteryWh) && s.TargetPercent > 0 && s.TargetPercent <= 100
}

func (s *Session) hasChargePercent() bool {
	return s.hasBattery() && s.ChargePercent > 0 && s.ChargePercent <= 100
}

func (s *Session) getDeliveredWh() int64 { return min(max(s.DeliveredWh, 0), maxEnergyWh) }

func (s *Session) hasDeclaredNeed() bool {
	return isPlausibleEnergy(s.NeededWh) && s.DeliveredWh >= 0 && s.DeliveredWh <= min(s.NeededWh*maxRatio/1000, maxEnergyWh)
}

// getPossibleWh bounds an unknown need by the free part of the battery, and a tenth more for losses. It is 0 for a vehicle that has stopped, or that may not exist.
func (s *Session) getPossibleWh() int64 {
	switch {
	case s.HasStopped || s.ID == "":
		return 0
	case isPlausibleEnergy(s.BatteryWh):
		return s.BatteryWh * int64(100-min(max(s.ChargePercent, 0), 100)) / 90
	}
	return maxEnergyWh
}

// getDeclaredNeed returns the remaining need if the true need is ratio times the declared one on average.
func (s *Session) getDeclaredNeed(ratio int64) need {
	return need{meanWh: s.NeededWh*ratio/1000 - s.DeliveredWh, deviationWh: s.NeededWh * needDeviation / 1000, restsOnCalibration: true}
}

// needModel treats the ratio of a session's true need to its declared need as normally distributed.
type needModel struct {
	meanRatio int64
	// sampleCount is the number of needs that meanRatio rests on, priorCount included.
	sampleCount int64
	// typicalWh replaces an unknown need.
	typicalWh int64
}

// newNeedModel estimates the mean ratio by expectation maximization. A finished session is a sample, and so is one in its
// taper. Those that need least get there first, so one that is near its declared need and has not counts as a censored sample.
func newNeedModel(completions []Completion, jobs []job) needModel {
	sum, count := int64(1000*priorCount), int64(priorCount)
	addSample := func(neededWh, declaredWh int64) {
		if ratio, isValid := getRatio(neededWh, declaredWh); isValid {
			sum, count = sum+ratio, count+1
		}
	}
	for _, completion := range completions {
		addSample(completion.DeliveredWh, completion.DeclaredWh)
	}
	var censoredRatios []int64
	var declaredWh, declaredCount int64
	for index := range jobs {
		session := jobs[index].session
		if !session.hasDeclaredNeed() {
			continue
		}
		declaredWh, declaredCount = declaredWh+session.NeededWh, declaredCount+1
		observed, isInTaper := jobs[index].observeTaper(session.getDeclaredNeed(1000))
		if isInTaper {
			addSample(session.DeliveredWh+observed.meanWh, session.NeededWh)
		} else if ratio, isValid := getRatio(session.DeliveredWh+observed.minWh, session.NeededWh); isValid && ratio > 1000-2*needDeviation {
			censoredRatios = append(censoredRatios, ratio)
		}
	}
	model := needModel{meanRatio: 1000, sampleCount: count, typicalWh: defaultNeedWh}
	if declaredCount > 0 {
		model.typicalWh = declaredWh / declaredCount
	}
	for range calibrationRounds {
		imputedSum := sum
		for _, ratio := range censoredRatios {
			imputedSum += ratio + getMeanExcess(model.meanRatio-ratio, needDeviation)
		}
		model.meanRatio = max(imputedSum/(count+int64(len(censoredRatios))), minMeanRatio)
	}
	return model
}

func getRatio(neededWh, declaredWh int64) (ratio int64, isValid bool) {
	if !isPlausibleEnergy(neededWh) || !isPlausibleEnergy(declaredWh) {
		return 0, false
	}
	ratio = 1000 * neededWh / declaredWh
	return ratio, ratio >= minRatio && ratio <= maxRatio
}

// getMeanExcess approximates the mean of a normal variable, given that it is positive.
func getMeanExcess(mean, deviation int64) int64 {
	return max(mean, (80*deviation+50*mean)/100, (75*deviation+20*mean)/100, deviation/3)
}

// need is the normal distribution of a remaining need, cut off below minWh.
type need struct {
	meanWh, deviationWh, minWh int64
	// restsOnCalibration is set if no observation of the vehicle itself has replaced its declared need.
	restsOnCalibration bool
}

// estimateNeed returns the job's remaining need, and sets its isInTaper. isKnown is false if that is only the depot's typical need.
func (m needModel) estimateNeed(j *job) (n need, isKnown bool) {
	session := j.session
	if session.hasChargePercent() {
		// The charging losses are unknown, so the deviation grows with the need.
		n.meanWh = session.BatteryWh * int64(max(session.TargetPercent-session.ChargePercent, 0)) / 100
		n.deviationWh, isKnown = (n.meanWh*needDeviation+session.BatteryWh*observedDeviation)/1000, true
	}
	if session.hasDeclaredNeed() {
		if declared := session.getDeclaredNeed(m.meanRatio); !isKnown || declared.deviationWh < n.deviationWh {
			n, j.isInTaper = j.observeTaper(declared)
			return n, true
		}
	}
	if !isKnown {
		n = need{meanWh: m.typicalWh - session.getDeliveredWh(), deviationWh: m.typicalWh / 4}
	}
	return n, isKnown
}

// observeTaper refines a declared need by the vehicle's draw. At its full current, the whole taper is still
// ahead. A lower draw gives the position in the taper, unless that contradicts the declaration, as a cold battery would.
func (j *job) observeTaper(declared need) (observed need, isInTaper bool) {
	session := j.session
	if !session.hasBattery() || session.TargetPercent <= taperStartPercent || session.MaxAmps != j.maxAmps || session.DeliveredWh == 0 || session.IsUncontrolled {
		return declared, false
	}
	isConsistent := func(energyWh int64) bool {
		return 1000*max(energyWh-declared.meanWh, declared.meanWh-energyWh) <= maxDeviations*declared.deviationWh
	}
	taperWh := session.BatteryWh * int64(session.TargetPercent-taperStartPercent) / 100
	if j.result.accepted.rate == 0 {
		if isConsistent(taperWh) {
			declared.minWh = taperWh
		}
		return declared, false
	}
	maxRate := convertToRate(j.maxAmps)
	doneWh := session.BatteryWh * (maxRate - j.result.accepted.rate) * (100 - taperStartPercent) / (maxRate * (100 - taperEndRatePercent))
	doneWh += max(session.getDeliveredWh()-j.result.accepted.deliveredWh, 0) // A lower limit hides the later positions.
	if observedWh := max(taperWh-doneWh, 0); isConsistent(observedWh) {
		return need{meanWh: observedWh, deviationWh: min(declared.deviationWh, session.BatteryWh*observedDeviation/1000)}, true
	}
	return declared, false
}

// getExpectedWh is positive, since a vehicle that still demands current needs more, whatever was declared.
func (n need) getExpectedWh() int64 {
	return max(n.minWh+getMeanExcess(n.meanWh-n.minWh, n.deviationWh), 1)
}

// getHighWh returns a value that the need rarely exceeds.
func (n need) getHighWh() int64 {
	return max(n.meanWh+n.deviationWh*highDeviations/1000, n.minWh+n.deviationWh/2, n.getExpectedWh())
}
