package accounting

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxSilence is the longest time between two Status messages of a connected native charger, which answers each renewal of its lease.
	maxSilence = 30 * time.Second
	// maxAgeMicros bounds the times that a charger reports, before its Status.
	maxAgeMicros = int64(10 * 365 * 24 * time.Hour / time.Microsecond)
	// driftDivisor allows for a charger's clock that is 1% slow, and an owner's that is 1% fast.
	driftDivisor = 50
	// minCorrectedDelay is above the usual jitter of a link.
	minCorrectedDelay = 100 * time.Millisecond
)

// sendTime has the latest instant at which a charger can have sent the Status with bootID and clock.
type sendTime struct {
	sentAt unit.Instant
	bootID uint64
	clock  int64
}

// measureDelay returns by how much t.sentAt is too late, as far as a later Status shows. The first of a boot has no other bound.
func (t sendTime) measureDelay(later sendTime) time.Duration {
	elapsedMicros := later.clock - t.clock
	if t.bootID != later.bootID || t.clock == 0 || elapsedMicros <= 0 || elapsedMicros > maxAgeMicros {
		return 0
	}
	return t.sentAt.Sub(later.sentAt) + time.Duration(elapsedMicros-elapsedMicros/driftDivisor)*time.Microsecond
}

// statusTime relates a charger's clock to the owner's. Its zero value precedes the first Status.
type statusTime struct {
	sendTime
	// previousAt is the sentAt of the previous Status that this owner has received, or unit.DistantPast.
	previousAt     unit.Instant
	followsSilence bool
}

// advance returns the time of the charger's next status. That may have waited on its way, as for a paused owner,
// so the earlier ones of its boot can bound it better than receivedAt.
func (t statusTime) advance(receivedAt unit.Instant, status *chargerpb.Status) statusTime {
	next := statusTime{sendTime: sendTime{receivedAt, status.BootId, status.Clock}, previousAt: unit.DistantPast}
	isFirst := t == statusTime{}
	if !isFirst {
		next.previousAt = t.sentAt
	}
	if elapsedMicros := status.Clock - t.clock; !isFirst && t.bootID == status.BootId && elapsedMicros >= 0 && elapsedMicros <= maxAgeMicros {
		next.sentAt = min(receivedAt, t.sentAt.Add(time.Duration(elapsedMicros+elapsedMicros/driftDivisor)*time.Microsecond))
	}
	// An OCPP charger queues its transactions while it is cut off.
	next.followsSilence = status.Ocpp == nil && (isFirst || next.sentAt.Sub(t.sentAt) > maxSilence)
	return next
}

// convert returns defaultInstant for a time that is unknown or implausible.
func (t statusTime) convert(clock int64, defaultInstant unit.Instant) unit.Instant {
	ageMicros := t.clock - min(clock, t.clock)
	if clock == 0 || ageMicros < 0 || ageMicros > maxAgeMicros {
		return defaultInstant
	}
	return t.sentAt.Add(-time.Duration(ageMicros) * time.Microsecond)
}
