package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateOCPP(t *testing.T) {
	leased := func(change func(*OCPPModel)) *OCPPModel {
		model := &OCPPModel{Trust: TrustLeased}
		change(model)
		return model
	}
	for name, test := range map[string]struct {
		charger       Charger
		expectedError string
	}{
		"default that fits":      {Charger{Protocol: ProtocolOCPP}, ""},
		"default that overdraws": {Charger{Protocol: ProtocolOCPP, HardwareMaxAmps: 63}, "such as c1, is uncontrolled"},
		"trusted":                {Charger{Protocol: ProtocolOCPP, HardwareMaxAmps: 63, OCPP: &OCPPModel{Trust: TrustLeased}}, ""},
		"model of a native":      {Charger{OCPP: &OCPPModel{}}, "needs protocol ocpp"},
		"hardware below maximum": {Charger{Protocol: ProtocolOCPP, HardwareMaxAmps: 16}, `hardware_max_amps "16"`},
		"unknown trust":          {Charger{Protocol: ProtocolOCPP, OCPP: &OCPPModel{Trust: "full"}}, `ocpp.trust "full"`},
		"lease within settle":    {Charger{Protocol: ProtocolOCPP, OCPP: leased(func(m *OCPPModel) { m.LeaseSeconds = 30 })}, "three times settle_seconds (15)"},
		"divided below 6 A":      {Charger{Protocol: ProtocolOCPP, OCPP: leased(func(m *OCPPModel) { m.Connectors = 2 })}, "must be at least 12"},
		"shared by connectors":   {Charger{Protocol: ProtocolOCPP, OCPP: leased(func(m *OCPPModel) { m.Connectors, m.LimitMode = 2, LimitStation })}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			test.charger.ID, test.charger.Circuit, test.charger.MaxAmps = "c1", "main", 32
			depot := Depot{ID: "north", Circuits: []Circuit{{ID: "main", RatingAmps: 40}}, Chargers: []Charger{test.charger}}
			if test.expectedError == "" {
				require.NoError(t, depot.Validate())
			} else {
				require.ErrorContains(t, depot.Validate(), test.expectedError)
			}
		})
	}
}
