package authority

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has the rules of docs/ocpp.md that concern the ledger.

// ocppState is the part of a chargerState that only an OCPP charger uses.
type ocppState struct {
	// lacksClock is set while grants are anchored at the gateway's time alone (O10).
	lacksClock bool
	// memory is never modified. memoryWriteNumber is that of the first write with it,
	// until the store has it, and otherwise 0.
	memory            []byte
	memoryWriteNumber uint64
}

// KeepsLimit reports whether the charger counts at its limit until it accepts another,
// because its clock is not trusted to end a lease. Its limit is then also its fallback.
func (a *Authority) KeepsLimit(index int) bool {
	model := a.layout.Chargers[index].OCPP
	return model != nil && (model.Trust != topology.TrustLeased || a.chargers[index].lacksClock)
}

// SetClockMissing says whether the next grants have an anchor without the charger's time.
func (a *Authority) SetClockMissing(now unit.Instant, index int, isMissing bool) {
	if c := &a.chargers[index]; c.lacksClock != isMissing {
		c.lacksClock = isMissing
		a.Review(now, index)
	}
}

// getHighestFallback returns the most that the charger may keep without a lease.
func (a *Authority) getHighestFallback(index int) unit.Amps {
	if a.KeepsLimit(index) {
		return a.layout.Chargers[index].MaxAmps
	}
	return a.layout.Chargers[index].FallbackAmps
}

// GetMemory returns the argument of the latest SetMemory, by any owner.
func (a *Authority) GetMemory(index int) []byte {
	return a.chargers[index].memory
}

// SetMemory stores what the charger's device has shown of itself (O9).
func (a *Authority) SetMemory(index int, memory []byte) {
	if c := &a.chargers[index]; !bytes.Equal(c.memory, memory) {
		// In a write, nil would leave the stored value unchanged.
		c.memory, c.memoryWriteNumber = append([]byte{}, memory...), a.writer.lastNumber+1
		a.writer.urgent.Add(index)
	}
}

// IsMemoryStored reports whether a successor would get the present result of GetMemory.
func (a *Authority) IsMemoryStored(index int) bool {
	return a.chargers[index].memoryWriteNumber == 0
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
	if c := &a.chargers[index]; number >= c.memoryWriteNumber {
		c.memoryWriteNumber = 0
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
