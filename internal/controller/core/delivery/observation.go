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
	// IsCurrent is set if the Status is newer than all that this owner has accepted. That of a
	// native charger must also follow its fence, since a gateway gives a new owner a Status of any age.
	IsCurrent bool
	// Sample is valid if HasSample is set.
	Sample    Sample
	HasSample bool
	// LacksSamples is set if no sample would soon show that the vehicle needs more current.
	LacksSamples bool
	Stop         Stop
}

// Stop is what a charger shows, before its first grant from this owner, of a stop that no owner may have seen.
type Stop struct {
	Kind StopKind
	// Age is at most the time since a DatedStop.
	Age time.Duration
}

// StopKind says what is known of a Stop.
type StopKind uint8

const (
	// NoStop is for a charger that is not known to hold a vehicle at 0 A, or that is known not to have stopped it.
	NoStop StopKind = iota
	// PossibleStop is for a vehicle at 0 A that may have charged until just now.
	PossibleStop
	// RefutedStop is a limit above 0 A on a later connection than the one that the owner has heard of first.
	RefutedStop
	// DatedStop has an Age.
	DatedStop
)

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
	// TakenAfter is SampledAt, or earlier if the sample may be from before a cut that this owner has not seen.
	TakenAfter unit.Instant
}

// recordSample returns amps within the range in which sums cannot overflow.
func (p *Progress) recordSample(amps int32) unit.Amps {
	p.MeasuredAmps = new(max(amps, 0))
	return unit.Amps(min(*p.MeasuredAmps, topology.MaxCircuitAmps+1))
}
