package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// rampDuration is how long after the settle time an earlier limit still explains a sample. It covers the lag of a meter.
const rampDuration = 3 * time.Second

// maxApplyDuration is the longest time, by its own clock, from a slow charger's receipt of a grant until its Status shows that limit.
const maxApplyDuration = 12 * time.Second

// nativeSamples dates a native charger's samples, and compares them with its limits.
type nativeSamples struct {
	// These are from the newest Status.
	bootID uint64
	clock  int64
	// The latest sample of this boot has sampleClock, and was taken by sampledAt. settledClock is when the
	// vehicle has left each limit from before the first.
	hasSample                 bool
	sampleClock, settledClock int64
	sampledAt                 unit.Instant
	// settling lasts for the settle time, and ramping for rampDuration more.
	settling, ramping settlingLimit
	// inheritedAmps is the stored ceiling of the predecessor's grants.
	inheritedAmps unit.Amps
	// While hasExcess is set, each sample from excessClock on has exceeded the reported limit.
	hasExcess   bool
	excessClock int64
	// laterEpoch is the latest reported epoch above the owner's, which first arrived at laterEpochAt.
	laterEpoch   unit.Epoch
	laterEpochAt unit.Instant
}

// readSample follows readLimits. previousAmps is the highest limit that the charger may have had before that.
func (n *native) readSample(now unit.Instant, status *chargerpb.Status, previousAmps unit.Amps) (sample Sample, exists bool) {
	s, a, config := &n.samples, n.Authority, n.getConfig()
	if cmp.Or(cmp.Compare(status.BootId, s.bootID), cmp.Compare(status.Clock, s.clock)) <= 0 || n.mayFollowSuccessor(now, status) {
		return sample, false
	}
	// The first Status that an owner gets may be of any age, and so refutes nothing.
	mayBeOld := s.bootID == 0 && !a.IsFenced()
	if status.BootId != s.bootID {
		s.hasSample, s.hasExcess, s.settling, s.ramping = false, false, settlingLimit{}, settlingLimit{latestAmps: config.MaxAmps}
	}
	s.bootID, s.clock, s.ramping.latestAmps = status.BootId, status.Clock, max(s.ramping.latestAmps, previousAmps)
	n.updateSuspectedDraw(now, status, s.ramping.recordLimit(status, config.Settle+rampDuration), mayBeOld)
	if status.MeasuredAmps == nil {
		a.RecordDraw(now, false) // Some firmware measures only while it delivers current.
		return sample, false
	}
	sample = Sample{Amps: n.recordSample(*status.MeasuredAmps), LimitAmps: unit.Amps(status.LimitAmps), SampledAt: now}
	sample.HighestAmps, sample.FollowedAmps = sample.Amps, s.settling.recordLimit(status, config.Settle)
	if s.hasSample {
		// A Status that was delayed may be from before a cut, and the charger's clock shows that. The two clocks may differ by 2%.
		elapsed := time.Duration(status.Clock-s.sampleClock) * time.Microsecond
		sample.SampledAt = min(now, s.sampledAt.Add(elapsed+elapsed/40))
	} else {
		s.settledClock = status.Clock + (config.Settle + config.Settle/100).Microseconds()
	}
	s.hasSample, s.sampleClock, s.sampledAt = true, status.Clock, sample.SampledAt
	sample.TakenAfter = sample.SampledAt
	// A charger that answers no fence may overdraw too. But its first Status may be from while its vehicle was settling.
	if sample.IsDated = a.IsFenced() || status.Clock > s.settledClock; sample.IsDated {
		a.RecordDraw(now, vehicle.Measurement{Amps: sample.Amps}.ShowsDraw())
	}
	// Such a Status may be older than the end of the inherited lease, and from while the charger was applying an increase.
	if isBrief := s.recordExcess(status.Clock, &sample); isBrief && !a.IsFenced() {
		sample.FollowedAmps = max(sample.FollowedAmps, s.inheritedAmps)
	}
	return sample, true
}

// recordExcess reports whether sample is above its limit, and the samples have been for less than maxApplyDuration.
func (s *nativeSamples) recordExcess(clock int64, sample *Sample) (isBrief bool) {
	if !s.hasExcess {
		s.excessClock = clock
	}
	s.hasExcess = vehicle.Measurement{Amps: sample.Amps}.Exceeds(sample.FollowedAmps)
	return s.hasExcess && clock-s.excessClock < maxApplyDuration.Microseconds()
}

// mayFollowSuccessor reports whether status may be about grants of which this owner cannot know. A confirmation
// that was requested after its epoch had first arrived shows that there is no successor, and that the firmware is faulty.
func (n *native) mayFollowSuccessor(now unit.Instant, status *chargerpb.Status) bool {
	s, epoch := &n.samples, unit.Epoch(status.Epoch)
	if epoch <= n.Authority.GetEpoch() {
		return false
	}
	if epoch != s.laterEpoch {
		s.laterEpoch, s.laterEpochAt = epoch, now
	}
	return n.depot.Clock.GetConfirmedAt() <= s.laterEpochAt
}

// updateSuspectedDraw takes the highest limit that may explain a sample in status. Only a lower sample lowers a suspected draw.
func (n *native) updateSuspectedDraw(now unit.Instant, status *chargerpb.Status, explainedAmps unit.Amps, mayBeOld bool) {
	a, limitAmps := n.Authority, unit.Amps(status.LimitAmps)
	floorAmps, amps := a.GetAccount().GetFloor(), a.GetAccount().GetSuspectedDraw()
	if explainedAmps = max(explainedAmps, a.GetAccount().GetExposure()); a.IsOverdrawing() { // It follows no limit, and its exposure may be the draw itself.
		explainedAmps = limitAmps
	}
	switch m := (vehicle.Measurement{Amps: unit.Amps(status.GetMeasuredAmps())}); {
	case status.MeasuredAmps == nil || m.Amps < 0:
	case m.Exceeds(max(explainedAmps, floorAmps)):
		amps = m.Amps
	case m.Exceeds(max(limitAmps, floorAmps)):
		amps = min(amps, m.Amps)
	default:
		amps = 0
	}
	// RecordExcess counts a reported limit above max_amps only once it has lasted.
	if a.IsOverdrawing() && limitAmps > floorAmps {
		amps = max(amps, limitAmps)
	}
	if !mayBeOld || amps > a.GetAccount().GetSuspectedDraw() {
		a.RecordSuspectedDraw(now, amps)
	}
}

// settlingLimit follows a native charger's reported limits by its own clock. The ledger also allows for
// the settle time, but has long released a lease if the Status that shows its end arrives a minute late.
type settlingLimit struct {
	// latestAmps is the latest reported limit.
	latestAmps unit.Amps
	// earlier has the limits above latestAmps that the vehicle may still follow, in descending order.
	earlier []earlierLimit
}

// earlierLimit has its own deadline, which later cuts must not extend: they would hide an overdraw.
type earlierLimit struct {
	amps       unit.Amps
	untilClock int64
}

// recordLimit returns the highest reported limit that the vehicle may still follow.
func (s *settlingLimit) recordLimit(status *chargerpb.Status, settle time.Duration) unit.Amps {
	amps := unit.Amps(status.LimitAmps)
	s.earlier = slices.DeleteFunc(s.earlier, func(limit earlierLimit) bool { return status.Clock >= limit.untilClock || limit.amps <= amps })
	if max(amps, 0) < s.latestAmps && settle > 0 {
		s.earlier = slices.DeleteFunc(s.earlier, func(limit earlierLimit) bool { return limit.amps <= s.latestAmps })
		// The charger's clock may be 1% fast.
		s.earlier = append(s.earlier, earlierLimit{s.latestAmps, status.Clock + (settle + settle/100).Microseconds()})
	}
	// The bound on latestAmps also bounds the length of earlier.
	if s.latestAmps = min(amps, topology.MaxChargerAmps); len(s.earlier) > 0 {
		return s.earlier[0].amps
	}
	return amps
}
