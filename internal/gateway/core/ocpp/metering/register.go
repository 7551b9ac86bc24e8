package metering

import (
	"cmp"
	"math"
	"time"
)

const (
	// minLifetimeWh is the least jump that shows a start of 0 to be that of a meter which could not be read.
	minLifetimeWh = 100_000
	// maxBatteryWh bounds what a transaction may have beyond the station's power, even if several readings agree.
	maxBatteryWh = 1_000_000
	// defaultMaxWatts applies while the owner has not told the power of the station.
	defaultMaxWatts = 1_000_000
	// A jump exceeds jumpFactor times the station's power for maxLinkDelay longer. That covers a topology with too few phases, and a stalled link.
	jumpFactor   = 3
	maxLinkDelay = 2 * time.Minute
)

// Register follows a connector's energy register through one transaction.
//
// A rise that the station cannot have delivered in its time counts only once the next reading confirms it. A wrong
// sample is never confirmed. Timestamps that are too close are, as from a queue of a charger without a clock.
// Between two live readings the time is known, so a far higher rise is a jump of the register, which does not count
// unless it ends the transaction with an energy that the station can have delivered since the start.
type Register struct {
	// startWh is the register at the start of the transaction if hasStart is set, and otherwise its first value.
	startWh, energyWh float64
	// registerWh is the latest value as it was sampled.
	registerWh float64
	// unconfirmedWh is the energy by the latest reading if that has not counted, and otherwise 0.
	unconfirmedWh float64
	// lowerStartWh is the latest reading if that is below a first value which nothing has confirmed, and otherwise 0.
	lowerStartWh float64
	// jumpWh is by how much the latest jump has raised startWh, or 0.
	jumpWh float64
	// These are Unix seconds. risenAt is the time of the reading that gave energyWh.
	startedAt, risenAt    int64
	hasRegister, hasStart bool
	// isStartConfirmed is set once a later reading has reached the first value.
	isStartConfirmed bool
	// isRelative is set while the samples count from the start of the transaction, although startWh does not.
	isRelative bool
	// isRateUnbounded is set once such a rise has been confirmed.
	isRateUnbounded bool
	// isRiseLive is IsLive of the reading at risenAt. isJumpUnconfirmed is set if unconfirmedWh is from a jump.
	isRiseLive, isJumpUnconfirmed, hasJumped bool
	// hasInletOrigin is set if startWh is from the inlet, and hasOutletReading by a reading of any other location.
	hasInletOrigin, hasOutletReading bool
}

// Record takes the readings in the order of their messages. maxWatts is 0 if it is unknown.
func (r *Register) Record(reading Reading, takenAt time.Time, maxWatts uint32) {
	if !r.hasRegister {
		r.startedAt, r.risenAt, r.isRiseLive = takenAt.Unix(), takenAt.Unix(), reading.IsLive
	}
	if reading.StartWh != nil {
		r.recordStart(*reading.StartWh, reading.IsStartOfInlet)
	}
	if reading.RegisterWh == nil || reading.IsOfInlet && r.hasOutletReading {
		return
	}
	r.registerWh, r.hasOutletReading = *reading.RegisterWh, r.hasOutletReading || !reading.IsOfInlet
	// The inlet is another meter.
	if !r.hasRegister || r.hasInletOrigin && !reading.IsOfInlet {
		r.startWh, r.lowerStartWh, r.hasRegister, r.hasInletOrigin = r.registerWh-r.energyWh, 0, true, reading.IsOfInlet
	} else if !r.hasStart && !r.isStartConfirmed {
		r.verifyFirstValue()
	}
	// Samples can rise too slowly, as kilowatt-hours without their unit do, so the final reading is compared with the start.
	isPlausibleEnd := reading.IsFinal && r.registerWh-r.startWh <= getDeliverableWh(r.startedAt, takenAt, maxWatts)+registerErrorWh
	r.isJumpUnconfirmed = r.isJumpUnconfirmed && !isPlausibleEnd
	r.verifyJump()
	maxRiseWh := r.GetMaxRiseWh(takenAt, maxWatts)
	if !r.selectOrigin(maxRiseWh) {
		return
	}
	energyWh, unconfirmedWh := r.registerWh-r.getOriginWh(), r.unconfirmedWh
	isJump := r.isRiseLive && reading.IsLive && !r.isRelative && !isPlausibleEnd &&
		energyWh > r.energyWh+jumpFactor*getDeliverableWh(r.risenAt, takenAt.Add(maxLinkDelay), maxWatts)+registerErrorWh
	switch r.unconfirmedWh, r.isJumpUnconfirmed = 0, false; {
	case energyWh <= r.energyWh:
		r.hasJumped = r.hasJumped || reading.IsFinal && energyWh < r.energyWh-registerErrorWh
		return
	case energyWh <= r.energyWh+maxRiseWh:
	case r.startWh == 0 && r.energyWh == 0 && energyWh > maxRiseWh+minLifetimeWh:
		r.startWh, r.risenAt, r.isRiseLive = r.registerWh, takenAt.Unix(), reading.IsLive
		return
	case reading.IsOfInlet && !r.hasInletOrigin:
		return
	case isJump && reading.IsFinal:
		r.skipJump(energyWh)
		return
	case isJump:
		r.unconfirmedWh, r.isJumpUnconfirmed = energyWh, true
		return
	case energyWh > getDeliverableWh(r.startedAt, takenAt, maxWatts)+maxBatteryWh:
		return
	case reading.IsFinal:
	case r.isRateUnbounded || maxWatts == 0 || unconfirmedWh > 0 && energyWh >= unconfirmedWh:
		r.isRateUnbounded = true
	default:
		r.unconfirmedWh = energyWh
		return
	}
	r.energyWh, r.risenAt, r.isRiseLive = energyWh, takenAt.Unix(), reading.IsLive
}

// verifyJump moves the start by a jump that registerWh confirms, and back once the register has returned to its former range.
func (r *Register) verifyJump() {
	switch energyWh := r.registerWh - r.startWh; {
	case r.isJumpUnconfirmed && energyWh >= r.unconfirmedWh:
		r.skipJump(r.unconfirmedWh)
	case energyWh < r.energyWh-r.jumpWh/2 && energyWh+r.jumpWh >= r.energyWh:
		r.startWh, r.jumpWh = r.startWh-r.jumpWh, 0
	}
}

// skipJump takes the energy by the first reading after a jump. What the station has delivered since the reading before is unknown.
func (r *Register) skipJump(energyWh float64) {
	r.jumpWh, r.unconfirmedWh, r.hasJumped = energyWh-r.energyWh, 0, true
	r.startWh += r.jumpWh
}

// IsMissing reports whether reading, which has not been recorded yet, lacks a register that the transaction has had.
// A charger that has lost its register, as in a power failure, sends 0.
func (r *Register) IsMissing(reading Reading) bool {
	return r.hasRegister && (reading.RegisterWh == nil || *reading.RegisterWh == 0 && r.getOriginWh()+r.energyWh > 0)
}

// HasJumped reports whether GetEnergyWh may be wrong because of a jump, or is far above the final reading.
func (r *Register) HasJumped() bool {
	return r.hasJumped
}

// verifyFirstValue takes the first value for a wrong sample once two successive readings above 0 are lower, and do not fall.
func (r *Register) verifyFirstValue() {
	switch {
	case r.registerWh >= r.startWh:
		r.ConfirmStart()
	case r.lowerStartWh > 0 && r.registerWh >= r.lowerStartWh:
		r.startWh = r.lowerStartWh
		r.ConfirmStart()
	default:
		r.lowerStartWh = r.registerWh
	}
}

// ConfirmStart keeps lower readings from replacing the first value.
func (r *Register) ConfirmStart() {
	r.isStartConfirmed, r.lowerStartWh = true, 0
}

// recordStart ignores a second start, which may be a relative sample. One that follows other readings adds the energy before them.
func (r *Register) recordStart(startWh float64, isOfInlet bool) {
	if !r.hasStart && startWh > 0 && startWh <= r.lowerStartWh {
		r.startWh = r.lowerStartWh
		r.ConfirmStart()
	}
	switch earlierWh := r.startWh - startWh; {
	case !r.hasRegister || r.startWh == 0 && r.energyWh == 0:
		r.registerWh = startWh
	case r.hasStart || r.hasJumped || isOfInlet != r.hasInletOrigin || earlierWh < 0 || earlierWh > maxBatteryWh || startWh == 0 && earlierWh > minLifetimeWh:
		return
	default:
		r.energyWh += earlierWh
	}
	r.startWh, r.hasRegister, r.hasStart, r.hasInletOrigin = startWh, true, true, isOfInlet
}

// selectOrigin takes a fall or a rise by half of startWh for a change of the origin. A register that only rounds or lags
// is never off by so much. It reports false for a value in kilowatt-hours that lacks its unit.
func (r *Register) selectOrigin(maxRiseWh float64) (isUsable bool) {
	switch {
	case r.isRelative:
		r.isRelative = r.registerWh < r.startWh || r.registerWh-r.energyWh <= r.startWh/2
	case r.registerWh >= r.startWh/2 || !r.hasStart:
	case math.Abs(r.registerWh*1000-r.GetCumulativeWh()) <= maxRiseWh:
		return false
	default:
		r.isRelative = true
	}
	return true
}

// GetMaxRiseWh returns how far a reading at takenAt may be above GetCumulativeWh.
func (r *Register) GetMaxRiseWh(takenAt time.Time, maxWatts uint32) float64 {
	return getDeliverableWh(r.risenAt, takenAt, maxWatts) + registerErrorWh
}

func getDeliverableWh(startSeconds int64, end time.Time, maxWatts uint32) float64 {
	return float64(max(end.Unix()-startSeconds, 0)) * float64(cmp.Or(maxWatts, defaultMaxWatts)) * highestVoltageFactor / time.Hour.Seconds()
}

// getOriginWh returns what a sample has at the start of the transaction.
func (r *Register) getOriginWh() float64 {
	if r.isRelative {
		return 0
	}
	return r.startWh
}

// GetStartWh returns the register at the start of the transaction, or else its first value. It returns nil without any.
func (r *Register) GetStartWh() *int64 {
	if !r.hasRegister {
		return nil
	}
	return new(int64(r.startWh))
}

// HasStart is false while GetStartWh is only the first value.
func (r *Register) HasStart() bool {
	return r.hasStart
}

// GetEnergyWh returns that of the transaction.
func (r *Register) GetEnergyWh() float64 {
	return r.energyWh
}

// GetCumulativeWh returns the register, also at a charger whose samples count from the start of the transaction.
func (r *Register) GetCumulativeWh() float64 {
	return r.startWh + r.energyWh
}
