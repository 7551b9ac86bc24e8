package wire

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func encodeOutput(model *topology.OCPPModel) OcppModel_Output {
	switch {
	case model.LacksOutput():
		return OcppModel_OUTPUT_UNSTATED
	case model.Unit == topology.UnitWatts && model.Output == topology.OutputAC:
		return OcppModel_OUTPUT_AC
	}
	return OcppModel_OUTPUT_DC
}

func (m *OcppModel) decodeOutput() topology.Output {
	switch {
	case topology.RateUnit(m.Unit) != topology.UnitWatts || m.Output == OcppModel_OUTPUT_UNSTATED:
		return ""
	case m.Output == OcppModel_OUTPUT_AC:
		return topology.OutputAC
	}
	return topology.OutputDC
}

// InheritOutputs returns d, or a copy in which each charger without a stated output has that of its stored config, if
// that is limited in watts. A file from before the field existed thus changes no charger. findStored may return nil.
func (d *Depot) InheritOutputs(findStored func(chargerID string) *Charger) *Depot {
	lacksOutput := func(charger *Charger) bool { return charger.Ocpp.GetOutput() == OcppModel_OUTPUT_UNSTATED }
	if !slices.ContainsFunc(d.Chargers, lacksOutput) {
		return d
	}
	completed := d.CloneVT()
	for _, charger := range completed.Chargers {
		if !lacksOutput(charger) {
			continue
		}
		if stored := findStored(charger.Id).GetOcpp(); topology.RateUnit(stored.GetUnit()) == topology.UnitWatts {
			charger.Ocpp.Output = stored.Output
		}
	}
	return completed
}
