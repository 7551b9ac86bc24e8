package authority

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// IsPlanned reports whether an admin has attested that the charger has no power, and no device has ever connected under its id (S20).
// It then counts at its stored ceilings alone, which are 0 A unless a restore has raised them.
func (c *Charger) IsPlanned() bool {
	return c.config.IsPlanned && len(c.binding.deviceID) == 0 && len(c.binding.retiredDeviceIDs) == 0
}

// IsStoredAsPlanned reports whether a successor could count an OCPP charger as 0 A, because the store lacks its first device.
func (c *Charger) IsStoredAsPlanned() bool {
	return c.config.IsPlanned && c.config.OCPP != nil && !c.binding.isStored && len(c.binding.retiredDeviceIDs) == 0
}

// EndPlanning counts a planned OCPP charger like any new one once a device has connected. It precedes the write of that binding.
func (c *Charger) EndPlanning(now unit.Instant) (hasRisen bool) {
	config, isNewDevice := c.config, len(c.binding.deviceID) > 0 && !c.binding.isStored
	if hasRisen = config.IsPlanned && isNewDevice && config.OCPP != nil && c.account.GetExposure() < config.HardwareMaxAmps; hasRisen {
		c.CountAtHardwareMax(now)
	}
	return hasRisen
}
