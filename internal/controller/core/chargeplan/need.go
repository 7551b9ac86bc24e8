package chargeplan

// needModel treats the ratio of a session's true need to its declared need as normally
// distributed. A ratio is in thousandths.
type needModel struct {
	meanRatio int64
	// typicalWh replaces an unknown need.
	typicalWh int64
}

const (
	// A ratio outside these bounds is an error in one declaration, and says nothing about the others.
	minRatio, maxRatio = 600, 1600
	calibrationRounds  = 30
)

// newNeedModel estimates the mean ratio by expectation maximization. The sessions that finish first are those
// that need least, so a session that is near its declared need and still charging counts as a censored sample.
func newNeedModel(s *Snapshot) needModel {
	var censoredRatios []int64
	sum, count := 1000*P.PriorCount, P.PriorCount
	for _, completion := range s.Completions {
		if ratio, isValid := getRatio(completion.DeliveredWh, completion.DeclaredWh); isValid {
			sum, count = sum+ratio, count+1
		}
	}
	declaredWh, declaredCount := int64(0), int64(0)
	for index := range s.Sessions {
		session := &s.Sessions[index]
		if isPlausibleEnergy(session.NeededWh) {
			declaredWh, declaredCount = declaredWh+session.NeededWh, declaredCount+1
		}
		if ratio, isValid := getRatio(session.DeliveredWh, session.NeededWh); isValid && ratio > 1000-2*P.Deviation {
			censoredRatios = append(censoredRatios, ratio)
		}
	}
	model := needModel{meanRatio: 1000, typicalWh: defaultNeedWh}
	if declaredCount > 0 {
		model.typicalWh = declaredWh / declaredCount
	}
	for range calibrationRounds {
		imputedSum := sum
		for _, ratio := range censoredRatios {
			imputedSum += ratio + getMeanExcess(model.meanRatio-ratio, P.Deviation)
		}
		model.meanRatio = max(imputedSum/(count+int64(len(censoredRatios))), P.MinMeanRatio)
	}
	return model
}

func getRatio(deliveredWh, declaredWh int64) (ratio int64, isValid bool) {
	if !isPlausibleEnergy(deliveredWh) || !isPlausibleEnergy(declaredWh) {
		return 0, false
	}
	ratio = 1000 * deliveredWh / declaredWh
	return ratio, ratio >= minRatio && ratio <= maxRatio
}

// getMeanExcess approximates the mean of a normal variable, given that it is positive.
func getMeanExcess(mean, deviation int64) int64 {
	return max(mean, (80*deviation+50*mean)/100, (75*deviation+20*mean)/100, deviation/3)
}

// estimateNeed sets the job's remaining charges.
func (m needModel) estimateNeed(j *job) {
	session := j.session
	deliveredWh := min(max(session.DeliveredWh, 0), maxEnergyWh)
	var meanWh, deviationWh int64
	switch {
	case deliveredWh == session.DeliveredWh && isPlausibleEnergy(session.NeededWh) && 1000*deliveredWh <= maxRatio*session.NeededWh:
		meanWh = session.NeededWh*m.meanRatio/1000 - deliveredWh
		deviationWh = session.NeededWh * P.Deviation / 1000
	case hasBattery(session) && session.ChargePercent > 0 && session.ChargePercent <= 100:
		meanWh = session.BatteryWh * int64(max(session.TargetPercent-session.ChargePercent, 0)) / 100
		// Charging losses are unknown, and the state of charge is in whole percent.
		deviationWh = meanWh*P.Deviation/1000 + session.BatteryWh/100
	default:
		j.result.Problem = "the needed energy is unknown or implausible"
		meanWh, deviationWh = m.typicalWh-deliveredWh, m.typicalWh/4
	}
	// The need is known to exceed minWh.
	minWh := int64(0)
	if observedWh, isExact := observeNeed(j); !isExact {
		minWh = observedWh * P.TailPercent / 100
	} else if j.result.Problem == "" && max(observedWh-meanWh, meanWh-observedWh) <= P.Consistent*deviationWh {
		meanWh, deviationWh = observedWh, min(deviationWh, session.BatteryWh*P.ObservedDeviation/1000)
	}
	meanWh, j.deviationWh = meanWh-minWh, deviationWh
	j.expectedCharge = max(j.convertToCharge(minWh+getMeanExcess(meanWh, deviationWh)), 1)
	j.highCharge = max(j.convertToCharge(minWh+max(meanWh+deviationWh*P.HighDeviations/100, deviationWh*P.MinHighDeviations/100)), j.expectedCharge)
}

// observeNeed returns the remaining need that the vehicle's draw implies: its value if the
// vehicle is in the taper, and otherwise a lower bound.
func observeNeed(j *job) (energyWh int64, isExact bool) {
	session := j.session
	if P.InfersTaper == 0 || !hasBattery(session) || session.TargetPercent <= taperStartPercent || session.DeliveredWh <= 0 || session.IsUncontrolled {
		return 0, false
	}
	taperWh := session.BatteryWh * int64(session.TargetPercent-taperStartPercent) / 100
	if j.result.acceptedRate == 0 {
		return taperWh, false
	}
	maxRate := convertToRate(j.maxAmps)
	doneWh := session.BatteryWh * (maxRate - j.result.acceptedRate) * (100 - taperStartPercent) / (maxRate * (100 - taperEndRatePercent))
	return max(taperWh-doneWh, 0), true
}
