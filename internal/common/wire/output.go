package wire

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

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
