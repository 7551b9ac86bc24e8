package metering

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

// unsampledTime is how long the station has charged, in any transactions, since a Status had a new sample. The owner withdraws
// its trust once that exceeds sampleTimeout. A charger's sample interval restarts with each transaction, so short ones have no sample.
type unsampledTime struct {
	duration time.Duration
	// countedAt is the time up to which duration counts. It is zero while no outlet charges, or the charger can send no samples.
	countedAt time.Time
	// measuredAt is the highest MeasuredAt of this connection.
	measuredAt int64
}

// recordMeasurement takes the MeasuredAt of a Status.
func (u *unsampledTime) recordMeasurement(measuredAt int64) {
	if measuredAt > u.measuredAt {
		u.measuredAt, u.duration = measuredAt, 0
	}
}

// stepUnsampledTime reports whether a sample should be triggered.
func (s *Station) stepUnsampledTime(now time.Time, deadlines *timer.Timer) (needsSample bool) {
	u := &s.unsampled
	if !u.countedAt.IsZero() {
		u.duration += now.Sub(u.countedAt)
	}
	if s.source.GetEncoding() == nil || !now.After(s.observedSince) || s.connectors.Count((*connector.Connector).IsCharging) == 0 {
		u.countedAt = time.Time{}
		return false
	}
	u.countedAt = now
	return deadlines.IsDue(now, now.Add(max(triggerInterval-u.duration, triggerInterval-now.Sub(s.loadTriggeredAt))))
}
