package authority

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file has the rules of docs/ocpp.md that concern the ledger.

// ocppState is the part of a Charger that only an OCPP charger uses.
type ocppState struct {
	// lacksClock is set while grants are anchored at the gateway's time alone (O10).
	lacksClock bool
	// deviceState is never modified. deviceStateWriteNumber is that of the first write with it,
	// until the store has it, and otherwise 0.
	deviceState            []byte
	deviceStateWriteNumber uint64
	held                   heldLimit
}

// heldLimit is what an OCPP charger has been granted, which its account hides while it counts at its hardware maximum.
type heldLimit struct {
	// latestGrant is valid once this owner has issued a grant.
	latestGrant ledger.Profile
	// followsSite is set, for any charger, from a grant beside a site's unknown steps on.
	followsSite bool
	// These are the arguments of the latest SetKnownLimit.
	knownAmps      unit.Amps
	isUncontrolled bool
}

// SetKnownLimit takes a limit that an OCPP charger is known to have in force, or 0.
func (c *Charger) SetKnownLimit(knownAmps unit.Amps, isUncontrolled bool) {
	c.held.knownAmps, c.held.isUncontrolled = knownAmps, isUncontrolled
}

// getHighestKeptAmps returns the most that the charger may keep at a scheduled start without headroom. Before its setup, an OCPP
// charger's ceilings rise to its hardware maximum without any (O6), so they may cover current that others hold at that start (S14).
func (c *Charger) getHighestKeptAmps(at ledger.Breakpoint) unit.Amps {
	switch {
	case c.hasUnknownSteps:
		return c.getKnownStepAmps(at)
	case c.config.OCPP == nil || c.held.isUncontrolled || c.isOverdrawing: // Admission control limits the last two (O11).
		return unit.Unlimited
	case min(c.usable.FallbackAmps, c.usable.GetAmpsAt(at, unit.DistantPast)) < c.config.HardwareMaxAmps:
		return unit.Unlimited
	case !c.HasIssuedGrant():
		return c.held.knownAmps
	}
	return c.held.latestGrant.GetAmpsAt(at, c.authority.clock.GetEarliest(at.Nominal))
}

// KeepsLimit reports whether the charger counts at its limit until it accepts another,
// because its clock is not trusted to end a lease. Its limit is then also its fallback.
func (c *Charger) KeepsLimit() bool {
	model := c.config.OCPP
	return model != nil && (model.Trust != topology.TrustLeased || c.lacksClock)
}

// SetClockMissing says whether the next grants have an anchor without the charger's time.
func (c *Charger) SetClockMissing(now unit.Instant, isMissing bool) {
	if c.lacksClock != isMissing {
		c.lacksClock = isMissing
		c.updateClockTrust(now)
		c.Review(now)
	}
}

func (c *Charger) updateClockTrust(now unit.Instant) {
	if c.config.OCPP != nil {
		c.authority.ledger.SetClockUntrusted(now, c.index, c.KeepsLimit())
	}
}

// getHighestFallback returns the most that the charger may keep without a lease.
func (c *Charger) getHighestFallback() unit.Amps {
	switch {
	case c.KeepsLimit():
		return c.config.MaxAmps
	case c.config.HasDynamicFallback:
		return c.fallback.shareAmps
	}
	return c.config.FallbackAmps
}

// GetDeviceState returns the argument of the latest SetDeviceState, by any owner.
func (c *Charger) GetDeviceState() []byte {
	return c.deviceState
}

// SetDeviceState stores what the charger's device has shown of itself (O9).
func (c *Charger) SetDeviceState(deviceState []byte) {
	if !bytes.Equal(c.deviceState, deviceState) {
		// In a write, nil would leave the stored value unchanged.
		c.deviceState, c.deviceStateWriteNumber = append([]byte{}, deviceState...), c.authority.writer.lastNumber+1
		c.authority.writer.urgent.Add(c.index)
	}
}

// IsDeviceStateStored reports whether a successor would get the present result of GetDeviceState.
func (c *Charger) IsDeviceStateStored() bool {
	return c.deviceStateWriteNumber == 0
}

// inheritSetup follows the inheritance of a record.
func (c *Charger) inheritSetup(now unit.Instant) {
	config := c.config
	if config.OCPP != nil && config.OCPP.Trust == topology.TrustUncontrolled {
		c.withdrawSetup()
	}
	// A draining charger's ceilings cover it, and an isolated one must stay at 0 A.
	if !config.Draining && !c.IsPlanned() {
		c.countUnlessTrusted(now)
	}
}

// keepsOCPPSettings is false if an edit changes what an OCPP charger's grants mean, or
// the store has withdrawn its setup. It is true for a native charger.
func (c *Charger) keepsOCPPSettings(old *Charger) bool {
	config, oldConfig := c.config, old.config
	if config.OCPP == nil || oldConfig.OCPP == nil {
		return true
	}
	isSameModel := *config.OCPP == *oldConfig.OCPP && config.HardwareMaxAmps == oldConfig.HardwareMaxAmps && c.authority.layout.Voltage == old.authority.layout.Voltage
	// The phases of a draining charger are all on which it counts, and not those by which its limit is encoded.
	hasSamePhases := config.Draining || !oldConfig.Draining && config.PhaseMask == oldConfig.PhaseMask
	// A draining charger's slot does not show its new config, by which only the stored ceilings bound its profiles.
	// They need not have risen, because they may have been at the hardware maximum.
	hasRisen := c.usable.LimitAmps > old.usable.LimitAmps || c.usable.FallbackAmps > old.usable.FallbackAmps
	mayBeRaised := config.Draining && (hasRisen || old.account.HasReservationBelow(&c.usable))
	hasSamePlanning := config.IsPlanned == oldConfig.IsPlanned || len(old.binding.deviceID) > 0
	return isSameModel && hasSamePlanning && hasSamePhases && !mayBeRaised && config.Settle <= oldConfig.Settle && (c.isConfigured || !old.isConfigured)
}

// countUnlessTrusted holds an OCPP charger's hardware maximum until it accepts a later
// grant than the latest, unless its profiles are relied on (O6).
func (c *Charger) countUnlessTrusted(now unit.Instant) {
	if config := c.config; config.OCPP != nil && !c.IsTrusted() {
		c.authority.ledger.Reserve(now, c.index, ledger.Reservation{Profile: ledger.NewConstantProfile(config.HardwareMaxAmps), Sequence: c.sequence}, 0)
	}
}

// CountAtHardwareMax records that an OCPP charger's profiles cannot be relied on until its next setup.
func (c *Charger) CountAtHardwareMax(now unit.Instant) {
	c.withdrawSetup()
	c.countUnlessTrusted(now)
	c.voidBounds()
}

// IsFromBackup reports whether the charger's record is as a restore has left it.
func (c *Charger) IsFromBackup() bool {
	return c.authority.isFromBackup
}

// RecordSetup records that the charger holds the guard, and no profile above its lease.
func (c *Charger) RecordSetup() {
	c.setConfigured(true)
}

func (c *Charger) withdrawSetup() {
	if c.isConfigured {
		c.setConfigured(false)
	}
}

func (c *Charger) setConfigured(isConfigured bool) {
	c.isConfigured, c.setupWriteNumber = isConfigured, c.authority.writer.lastNumber+1
	c.authority.writer.urgent.Add(c.index)
}

// AllowsSetup reports whether the store, too, has no setup of the charger. A failed write of
// the guard deletes it, and a successor must not rely on it then (O6).
func (c *Charger) AllowsSetup() bool {
	return !c.isConfigured && c.setupWriteNumber == 0
}

// resolveSetup follows the commit of a write with the charger's record.
func (c *Charger) resolveSetup(number uint64, unblocked *layout.ChargerList) {
	if c.setupWriteNumber != 0 && number >= c.setupWriteNumber {
		c.setupWriteNumber = 0
		unblocked.Add(c.index)
	}
	if number >= c.deviceStateWriteNumber {
		c.deviceStateWriteNumber = 0
	}
}

// IsConfigured reports whether a setup has been recorded since the last CountAtHardwareMax.
func (c *Charger) IsConfigured() bool {
	return c.isConfigured
}

// IsTrusted reports whether the store also has that setup. A successor would otherwise repeat
// it, which can leave the charger without any profile after its current has gone to others.
func (c *Charger) IsTrusted() bool {
	return c.isConfigured && c.setupWriteNumber == 0
}

// SkipFence allows grants to an OCPP charger, and releases nothing. Once it accepts one,
// it accepts none of an earlier owner (O1), and Acknowledge releases the ceiling (O5).
func (c *Charger) SkipFence() {
	c.isFenced = true
}
