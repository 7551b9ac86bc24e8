package chargeplan

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// unusedRate is the least unused part of a limit that shows that the vehicle takes no more.
	unusedRate = 1100
	// acceptedRateLifetime makes a vehicle that is held just above its draw show again whether it takes more.
	acceptedRateLifetime = 30 * time.Minute
)

// acceptedRate is the draw of a vehicle that takes less than its maximum. The zero value means that it may take the maximum.
type acceptedRate struct {
	rate        int64
	confirmedAt unit.StoreTime
	// deliveredWh is the session's energy when rate was measured.
	deliveredWh int64
}

// update returns the estimate after the session's latest measurement. It lasts through a pause and a gap in the samples,
// and ends when the draw reaches the next whole ampere.
func (a acceptedRate) update(now unit.StoreTime, session *Session) acceptedRate {
	draw, limit := session.MeasuredMilliamps, convertToRate(session.LimitAmps)
	switch {
	case limit <= 0:
		return acceptedRate{a.rate, now, a.deliveredWh}
	case draw <= 0 && now.Sub(a.confirmedAt).Abs() <= acceptedRateLifetime:
		return a
	case draw <= 0:
		return acceptedRate{}
	case limit-draw >= unusedRate:
		return acceptedRate{draw, now, session.getDeliveredWh()}
	case a.rate == 0 || draw/1000 > a.rate/1000 || now.Sub(a.confirmedAt).Abs() > acceptedRateLifetime:
		return acceptedRate{}
	case limit > a.rate:
		return acceptedRate{draw, a.confirmedAt, session.getDeliveredWh()}
	}
	return acceptedRate{a.rate, now, a.deliveredWh} // The limit hides what the vehicle would take.
}
