package charger

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// NoDeadline is the Deadline of a charger that has no lease and no connection.
const NoDeadline = math.MaxInt64

// Demand describes the vehicle. The zero value is an unplugged charger.
type Demand struct {
	MinAmps int32
	// MaxAmps is 0 if the vehicle is unplugged or full.
	MaxAmps         int32
	SessionEnergyWh int64
}

// reporter decides when a Status is sent.
type reporter struct {
	demand       Demand
	measuredAmps *int32
	connectors   []*chargerpb.Connector
	ended        endedSessions
	isConnected  bool
	// isDue asks for a Status regardless of the timer.
	isDue bool
	// resendInterval replaces StatusPeriod until the owner has echoed a Status
	// from unechoedClock on. It is 0 if no echo is outstanding.
	resendInterval time.Duration
	// unechoedClock is 0 until the Status that needs an echo has been sent.
	unechoedClock int64
	// vehicleClock is that of the latest Status that showed a vehicle.
	vehicleClock int64
	// stoppedAt is as in a Status.
	stoppedAt int64
	// status is the latest one sent.
	status chargerpb.Status
}

func (r *reporter) setDemand(demand Demand) {
	if demand.MinAmps != r.demand.MinAmps || demand.MaxAmps != r.demand.MaxAmps ||
		demand.SessionEnergyWh/EnergyStepWh != r.demand.SessionEnergyWh/EnergyStepWh {
		r.requestEcho(DemandResendDelay)
	}
	r.demand = demand
}

func (r *reporter) recordLimit(now int64, previousAmps, amps int32) {
	if amps > 0 {
		r.stoppedAt = 0
	} else if r.demand.MaxAmps > 0 && previousAmps >= max(r.demand.MinAmps, 1) {
		r.stoppedAt = now
	}
}

func (r *reporter) requestEcho(resendInterval time.Duration) {
	r.isDue, r.resendInterval, r.unechoedClock = true, resendInterval, 0
}

func (r *reporter) handleEcho(seenClock int64) {
	if r.unechoedClock != 0 && seenClock >= r.unechoedClock {
		r.resendInterval = 0
	}
}

func (r *reporter) getDeadline() int64 {
	switch {
	case !r.isConnected:
		return NoDeadline
	case r.resendInterval != 0:
		return r.status.Clock + r.resendInterval.Microseconds()
	default:
		return r.status.Clock + StatusPeriod.Microseconds()
	}
}

// takeStatus returns the Status to send at now, or nil if none is due.
func (r *reporter) takeStatus(now int64, bootID uint64, inForce terms) *chargerpb.Status {
	if !r.isConnected || !r.isDue && now < r.getDeadline() {
		return nil
	}
	if !r.isDue {
		r.resendInterval = min(2*r.resendInterval, StatusPeriod)
	}
	r.isDue = false
	limit := inForce.Limit
	r.status = chargerpb.Status{
		BootId: bootID,
		// The owner orders Status messages by clock, so no two may share one.
		Clock:           max(now, r.status.Clock+1),
		Epoch:           limit.Epoch,
		Sequence:        limit.Sequence,
		RuleVersion:     limit.RuleVersion,
		LimitAmps:       limit.ActiveAmps,
		FallbackAmps:    limit.FallbackAmps,
		DemandMinAmps:   r.demand.MinAmps,
		DemandMaxAmps:   r.demand.MaxAmps,
		SessionEnergyWh: r.demand.SessionEnergyWh,
		MeasuredAmps:    r.measuredAmps,
		SupportsSteps:   true,
	}
	if r.status.ListsSteps = limit.Epoch != 0 && limit.Sequence == 0; r.status.ListsSteps {
		r.status.StoppedAt = r.stoppedAt
		for _, s := range inForce.steps {
			r.status.Steps = append(r.status.Steps, &chargerpb.Step{Clock: s.clock, MaxAmps: s.maxAmps})
		}
	}
	if r.unechoedClock == 0 {
		r.unechoedClock = r.status.Clock
	}
	if r.demand.MaxAmps > 0 {
		r.vehicleClock = r.status.Clock
	}
	r.status.AwaitsEcho = r.resendInterval != 0
	if len(r.connectors) > 0 {
		addConnectors(&r.status, r.ended.addUnlisted(r.connectors))
	}
	return &r.status
}
