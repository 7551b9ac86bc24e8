package chargeplan

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// A charge is in milliampere-minutes on each of a vehicle's phases, a rate is in milliamperes,
// and a minute counts from Snapshot.Now. All are int64.

// A battery accepts the full rate up to taperStartPercent, and then linearly less, down to taperEndRatePercent at 100%.
const (
	taperStartPercent   = 80
	taperEndRatePercent = 25
	taperBandPercent    = 5
	unboundedCharge     = 1 << 50
)

func convertToRate(amps unit.Amps) int64 { return int64(amps) * 1000 }

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// roundUpToAmps converts a rate.
func roundUpToAmps(rate int64) unit.Amps { return unit.Amps(divideRoundingUp(rate, 1000)) }

// profile is a vehicle's highest rate as a step function of the charge that it still needs.
// The first band ends at the target, and the last used one is unbounded.
type profile [(100-taperStartPercent)/taperBandPercent + 1]struct{ charge, rate int64 }

// newProfile returns the profile of a vehicle that takes maxRate below the taper, and never more than usableRate from now on.
func newProfile(batteryCharge int64, targetPercent int, maxRate, usableRate int64) (p profile) {
	index := 0
	for high := int64(targetPercent); high > taperStartPercent; index++ {
		low := (high - 1) / taperBandPercent * taperBandPercent
		reduction := maxRate * (100 - taperEndRatePercent) * (high + low - 2*taperStartPercent) / (2 * 100 * (100 - taperStartPercent))
		p[index].charge, p[index].rate = batteryCharge*(high-low)/100, min(maxRate-reduction, usableRate)
		high = low
	}
	p[index].charge, p[index].rate = unboundedCharge, usableRate
	return p
}

// getRate returns the rate while remainingCharge is missing.
func (p *profile) getRate(remainingCharge int64) int64 {
	for index := 0; ; index++ {
		if remainingCharge -= p[index].charge; remainingCharge <= 0 {
			return p[index].rate
		}
	}
}

// getMinutes returns the least time for the last remainingCharge.
func (p *profile) getMinutes(remainingCharge int64) int64 {
	return p.getMinutesBelow(remainingCharge, unboundedCharge)
}

// getMinutesBelow is getMinutes under a limit of limitRate.
func (p *profile) getMinutesBelow(remainingCharge, limitRate int64) int64 {
	seconds := int64(0)
	for index := 0; remainingCharge > 0; index++ {
		seconds += 60 * min(remainingCharge, p[index].charge) / min(p[index].rate, limitRate)
		remainingCharge -= p[index].charge
	}
	return divideRoundingUp(seconds, 60)
}

// getFinalCharge is the inverse of getMinutes: the most charge in the last minutes before the target.
func (p *profile) getFinalCharge(minutes int64) (charge int64) {
	for index := 0; minutes > 0; index++ {
		band := &p[index]
		if minutes*band.rate <= band.charge {
			return charge + minutes*band.rate
		}
		charge, minutes = charge+band.charge, minutes-(band.charge+band.rate/2)/band.rate
	}
	return charge
}
