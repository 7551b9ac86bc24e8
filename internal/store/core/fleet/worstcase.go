package fleet

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// HasAnswered reports whether the record is from a charger's answer to an owner of this generation.
func (r *Record) HasAnswered() bool {
	return r.IsResponsive && !r.IsEstimate
}

// LacksAnswer is false for an uncontrolled charger, which counts at its hardware maximum whatever the restore has lost.
func (d *Depot) LacksAnswer(index int) bool {
	return !d.Records[index].HasAnswered() && !d.Loads.Slots[index].isUncontrolled
}

// After a restore, each charger counts at the most that it may have been granted, until it has answered.

// AssumeLostGrants raises the ceilings of a charger that may hold grants of which
// the state knows nothing.
func (r *Record) AssumeLostGrants(config *wire.Charger) {
	r.LimitCeilingAmps = max(r.LimitCeilingAmps, config.MaxAmps)
	r.FallbackCeilingAmps = max(r.FallbackCeilingAmps, config.GetHighestFallbackAmps())
	// No lease of such a charger is trusted to end, so its limit is also its fallback.
	if config.Ocpp != nil && topology.Trust(config.Ocpp.Trust) != topology.TrustLeased {
		r.FallbackCeilingAmps = r.LimitCeilingAmps
	}
	r.holdMillis, r.steps, r.IsEstimate, r.IsStopped = 0, "", true, false
}

// countUntilSetup raises the ceilings of an OCPP charger without a setup to its hardware maximum, as its owner's next write would (O6).
func (r *Record) countUntilSetup(config *wire.Charger) {
	if config.Ocpp != nil && !r.IsConfigured && r.LimitCeilingAmps < config.HardwareMaxAmps {
		r.LimitCeilingAmps, r.FallbackCeilingAmps, r.steps = config.HardwareMaxAmps, config.HardwareMaxAmps, ""
	}
}

// AssumeLostSteps follows AssumeLostGrants for a charger whose steps may have secured a cap. Its raised
// ceilings cover current that others hold from that start, so they are no claim to it (S14, S15).
func (r *Record) AssumeLostSteps() {
	r.hasUnknownSteps = true
}

// AssumeLostDrain raises the record of a draining charger, which may have taken its
// next slot in the lost generation. Its owner knows only slotConfig.
func (r *Record) AssumeLostDrain(slotConfig, nextConfig *wire.Charger) {
	r.AssumeLostGrants(nextConfig)
	if nextConfig.Ocpp != nil && (slotConfig.Ocpp == nil || slotConfig.HasShorterLeaseThan(nextConfig)) {
		r.FallbackCeilingAmps = r.LimitCeilingAmps
	}
}

// mayHoldLostGrants reports whether a charger that takes or keeps a slot may hold lost grants of
// config, because the change may repeat a lost one. moved is the zero value for an added charger.
func (f *Fleet) mayHoldLostGrants(config *wire.Charger, moved *MovableRecord) bool {
	previous := moved.PreviousConfig
	switch {
	case moved.MayRepeatLostDrain:
		return true
	case !f.Host.IsUnconfirmed():
		return false
	case config.MaxAmps > previous.GetMaxAmps() || config.GetHighestFallbackAmps() > previous.GetHighestFallbackAmps():
		return true
	}
	// The ceilings of a silent charger have fallen by the lease, trust and settle time of previous.
	isSilent := !moved.Record.IsResponsive || moved.Record.IsEstimate
	return isSilent && !config.EqualVT(previous) && !f.IsReplaying(migrate.RestoreIgnoresLostEdits)
}
