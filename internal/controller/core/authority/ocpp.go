package authority

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has the rules of docs/ocpp.md that concern the ledger.

// keepsLimit reports whether the charger counts at its limit until it accepts another,
// because its clock is not trusted to end a lease. Its limit is then also its fallback.
func keepsLimit(config *layout.Charger) bool {
	return config.OCPP != nil && config.OCPP.Trust != topology.TrustLeased
}

// getHighestFallback returns the most that the charger may keep without a lease.
func getHighestFallback(config *layout.Charger) unit.Amps {
	if keepsLimit(config) {
		return config.MaxAmps
	}
	return config.FallbackAmps
}

// inheritSetup follows the inheritance of a record.
func (a *Authority) inheritSetup(index int) {
	config := &a.layout.Chargers[index]
	if config.OCPP != nil && config.OCPP.Trust == topology.TrustUncontrolled {
		a.withdrawSetup(index)
	}
	// A draining charger's ceilings cover it, and an isolated one must stay at 0 A.
	if !config.Draining {
		a.countUnlessTrusted(index)
	}
}

// keepsOCPPSettings is false if an edit changes what an OCPP charger's grants mean, or
// the store has withdrawn its setup. It is true for a native charger.
func (a *Authority) keepsOCPPSettings(index int, old *Authority, previous int) bool {
	config, oldConfig := &a.layout.Chargers[index], &old.layout.Chargers[previous]
	if config.OCPP == nil || oldConfig.OCPP == nil {
		return true
	}
	isSameModel := *config.OCPP == *oldConfig.OCPP && config.HardwareMaxAmps == oldConfig.HardwareMaxAmps && a.layout.Voltage == old.layout.Voltage
	return isSameModel && (a.chargers[index].isConfigured || !old.chargers[previous].isConfigured)
}

// countUnlessTrusted holds an OCPP charger's hardware maximum until it accepts a later
// grant than the latest, unless its profiles are relied on (O6).
func (a *Authority) countUnlessTrusted(index int) {
	if config := &a.layout.Chargers[index]; config.OCPP != nil && !a.IsTrusted(index) {
		amps := config.HardwareMaxAmps
		a.ledger.Reserve(index, ledger.Reservation{Sequence: a.chargers[index].sequence, LimitAmps: amps, FallbackAmps: amps, HeldUntil: unit.DistantFuture})
	}
}

// CountAtHardwareMax records that an OCPP charger's profiles cannot be relied on until its next setup.
func (a *Authority) CountAtHardwareMax(now unit.Instant, index int) {
	previousAmps := a.ledger.GetExposure(index)
	a.withdrawSetup(index)
	if a.countUnlessTrusted(index); a.ledger.GetExposure(index) > previousAmps {
		a.withdrawEnforcement(now, index)
	}
}

// RecordSetup records that the charger holds the guard, and no profile above its lease.
func (a *Authority) RecordSetup(index int) {
	a.setConfigured(index, true)
}

func (a *Authority) withdrawSetup(index int) {
	if a.chargers[index].isConfigured {
		a.setConfigured(index, false)
	}
}

func (a *Authority) setConfigured(index int, isConfigured bool) {
	a.chargers[index].isConfigured, a.chargers[index].setupWriteNumber = isConfigured, a.writer.lastNumber+1
	a.writer.urgent.Add(index)
}

// AllowsSetup reports whether the store, too, has no setup of the charger. A failed write of
// the guard deletes it, and a successor must not rely on it then (O6).
func (a *Authority) AllowsSetup(index int) bool {
	return !a.chargers[index].isConfigured && a.chargers[index].setupWriteNumber == 0
}

// resolveSetup follows the commit of a write with the charger's record.
func (a *Authority) resolveSetup(index int, number uint64, unblocked *layout.ChargerList) {
	if c := &a.chargers[index]; c.setupWriteNumber != 0 && number >= c.setupWriteNumber {
		c.setupWriteNumber = 0
		unblocked.Add(index)
	}
}

// IsConfigured reports whether a setup has been recorded since the last CountAtHardwareMax.
func (a *Authority) IsConfigured(index int) bool {
	return a.chargers[index].isConfigured
}

// IsTrusted reports whether the store also has that setup. A successor would otherwise repeat
// it, which can leave the charger without any profile after its current has gone to others.
func (a *Authority) IsTrusted(index int) bool {
	return a.chargers[index].isConfigured && a.chargers[index].setupWriteNumber == 0
}

// SkipFence allows grants to an OCPP charger, and releases nothing. Once it accepts one,
// it accepts none of an earlier owner (O1), and Acknowledge releases the ceiling (O5).
func (a *Authority) SkipFence(index int) {
	a.chargers[index].isFenced = true
}

// ClampUnknownLimit lowers the result of ClampLimit for a charger that may have as little as
// knownAmps in force. Its ceiling or its hardware maximum may count current that others really
// have, so a higher grant needs headroom for its whole limit (O5).
func (a *Authority) ClampUnknownLimit(index int, amps, knownAmps unit.Amps) unit.Amps {
	if amps <= knownAmps {
		return amps
	}
	if a.isUnconfirmed {
		return knownAmps
	}
	for _, counter := range a.layout.Chargers[index].Counters {
		amps = min(amps, a.ledger.GetExposure(index)+a.policy.Caps[counter]-a.ledger.Sums[counter])
	}
	return max(amps, knownAmps)
}
