package operator

import (
	"fmt"
	"strings"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// addConnectors lists the connectors of the chargers that report them.
func (r *report) addConnectors(chargers ...client.ChargerStatus) {
	hasTable := false
	for _, charger := range chargers {
		for _, connector := range charger.Connectors {
			if !hasTable {
				r.startTable("CONNECTOR", "STATE", "VEHICLE", "BATTERY", "POWER", "ENERGY", "FAULT")
				hasTable = true
			}
			state, vehicle := strings.ReplaceAll(connector.State, "_", " "), connector.Vehicle
			isCurrent := charger.Connected && charger.Responsive
			if !isCurrent {
				state = "was " + state
			}
			if connector.HasUnknownTag {
				vehicle = "(not registered)"
			}
			var battery, power, energy string
			if connector.StateOfChargePercent != nil {
				battery = fmt.Sprintf("%d%%", *connector.StateOfChargePercent)
			}
			if connector.PowerWatts != nil && connector.HasVehicle && isCurrent {
				power = formatKilowatts(int64(*connector.PowerWatts))
			}
			if connector.SessionEnergyWh != nil {
				energy = formatEnergy(*connector.SessionEnergyWh)
			}
			r.addRow(fmt.Sprintf("%s/%d", charger.ID, connector.ID), state, vehicle, battery, power, energy, strings.TrimSpace(connector.FaultCode+" "+connector.FaultText))
		}
	}
}

// formatKilowatts has a decimal only below 100 kW, where whole amperes still make it exact.
func formatKilowatts(watts int64) string {
	if watts < 99_950 {
		return fmt.Sprintf("%.1f kW", float64(watts)/1000)
	}
	return fmt.Sprintf("%.0f kW", float64(watts)/1000)
}

// formatChargerAmps adds the output power of a DC station.
func formatChargerAmps(charger *client.ChargerStatus, amps int32) string {
	if charger.DC == nil || amps == 0 || charger.MaxAmps == 0 {
		return formatAmps(amps)
	}
	return fmt.Sprintf("%s (%s)", formatAmps(amps), formatKilowatts(charger.DC.MaxWatts*int64(amps)/int64(charger.MaxAmps)))
}
