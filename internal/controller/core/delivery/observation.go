package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Observation is what one Status adds to Progress, in terms that no protocol affects.
type Observation struct {
	// NeedsService is set if Machine.Serve is due.
	NeedsService bool
	// Sample is valid if HasSample is set.
	Sample    Sample
	HasSample bool
	// LacksSamples is set if no sample would soon show that the vehicle needs more current.
	LacksSamples bool
	// StopAge is at most the time since the present limit of 0 A has stopped the vehicle. It is valid if HasStopAge is set.
	StopAge    time.Duration
	HasStopAge bool
}

// Sample is a new reading of the charger's meter, on its most loaded phase.
type Sample struct {
	Amps unit.Amps
	// HighestAmps is the most of the limit that the vehicle may be using. It is above Amps if the meter shows only a part.
	HighestAmps unit.Amps
	// LimitAmps was in force at the time, and FollowedAmps is the highest limit that the vehicle may still have been following.
	LimitAmps, FollowedAmps unit.Amps
	// SampledAt is the latest instant at which it may have been taken. Unless IsDated is set, it may be of any age.
	SampledAt unit.Instant
	IsDated   bool
}

// recordSample returns amps within the range in which sums cannot overflow.
func (p *Progress) recordSample(amps int32) unit.Amps {
	p.MeasuredAmps = new(max(amps, 0))
	return unit.Amps(min(*p.MeasuredAmps, topology.MaxCircuitAmps+1))
}
