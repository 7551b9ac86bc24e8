package topology

import (
	"fmt"
	"slices"
	"strings"
)

// maxNamedDepotCount bounds the depots that one warning names.
const maxNamedDepotCount = 10

// ListWarnings describes what is valid in the fleet, but probably not intended.
func (f *Fleet) ListWarnings() (warnings []string) {
	if subject := f.nameDepots((*Depot).lacksFallbacks); subject != "" {
		warnings = append(warnings, "every charger of "+subject+" has a fallback_amps of 0, so no vehicle there charges during an uplink outage")
	}
	// An earlier release has stored such voltages without a confirmation.
	if subject := f.nameDepots(func(depot *Depot) bool { return isLineVoltage(depot.GetVoltage()) }); subject != "" {
		warnings = append(warnings, "the voltage of "+subject+" is usual between phases, but counts as that between phase and neutral")
	}
	if subject := f.nameDepots(func(depot *Depot) bool { return slices.ContainsFunc(depot.Chargers, hasTooFewWatts) }); subject != "" {
		warnings = append(warnings, "an AC charger of "+subject+" has too few watts at its max_amps for a vehicle that uses all its phases; use ocpp.unit A if its model can")
	}
	return warnings
}

// ListOmissions describes how the store completes a fleet that omits a field without a default.
func (f *Fleet) ListOmissions() []string {
	subject := f.nameDepots(func(depot *Depot) bool { return slices.ContainsFunc(depot.Chargers, lacksOutput) })
	if subject == "" {
		return nil
	}
	return []string{"a charger of " + subject + " has ocpp.unit W without ocpp.output; a stored one keeps its output, " +
		"and a new one is limited like an AC charger, to the watts of one phase; state ac or dc"}
}

func lacksOutput(charger Charger) bool {
	return charger.OCPP.LacksOutput()
}

func hasTooFewWatts(charger Charger) bool {
	model := charger.GetOCPPModel()
	return model.Output == OutputAC && charger.MaxAmps < model.GetLeastChargingAmps(len(charger.GetPhaseMask().List()))
}

func (d *Depot) lacksFallbacks() bool {
	return len(d.Chargers) > 0 && !d.HasOfflineLimit() && !slices.ContainsFunc(d.Chargers, func(charger Charger) bool { return charger.getUnleasedAmps() > 0 })
}

// nameDepots returns a phrase for the selected depots, or "" if there are none.
func (f *Fleet) nameDepots(isSelected func(*Depot) bool) string {
	var ids []string
	for index := range f.Depots {
		if isSelected(&f.Depots[index]) {
			ids = append(ids, f.Depots[index].ID)
		}
	}
	switch {
	case len(ids) == 0:
		return ""
	case len(ids) == 1:
		return "depot " + ids[0]
	case len(ids) > maxNamedDepotCount:
		return fmt.Sprintf("depots %s and %d more", strings.Join(ids[:maxNamedDepotCount], ", "), len(ids)-maxNamedDepotCount)
	}
	return "depots " + strings.Join(ids, ", ")
}
