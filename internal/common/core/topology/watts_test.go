package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
)

func parseBusDepot(rating, charger string) (*topology.Fleet, error) {
	return topology.Parse(fmt.Appendf(nil, "depots:\n- id: north\n  circuits: [{id: main, rating_amps: %q}]\n  chargers:\n  - {id: bus, circuit: main, %s}\n", rating, charger))
}

const dcModel = "protocol: ocpp, ocpp: {trust: leased, unit: W, output: dc}"

func TestPowersEqualTheirCurrents(t *testing.T) {
	expected, err := parseBusDepot("724", "max_amps: 269, min_amps: 18, fallback_amps: 35, hardware_max_amps: 323, "+dcModel)
	require.NoError(t, err)
	for _, rating := range []string{"500kW", "500 kW", "500\u00a0KW", "500kw", "0.5MW", "0,5 MW", "500000 W", "500 kVA"} {
		actual, err := parseBusDepot(rating, "max_amps: 150kW, min_amps: 10kW, fallback_amps: 20 kW, hardware_max_amps: 180kW, "+dcModel)
		require.NoError(t, err, rating)
		assert.Equal(t, expected.Depots, actual.Depots, rating)
		assert.Contains(t, actual.Notices, "rating_amps of 500 kW is 724 A at 230 V on three phases")
		assert.Contains(t, actual.Notices, "max_amps of 150 kW is 269 A at 230 V less 10%, with an ocpp.efficiency_percent of 90")
	}
}

func TestUnusablePowersNameTheirCause(t *testing.T) {
	for rating, expected := range map[string]string{
		"1.250 kW": "is ambiguous", "1,250kW": "is ambiguous", "500 mW": "must be a decimal integer", "500 kWh": "must be a decimal integer",
		"-5kW": "must be a decimal integer", "9999999999 MW": "is above", "900000 MW": "rating_amps",
	} {
		_, err := parseBusDepot(rating, "max_amps: 32")
		assert.ErrorContains(t, err, expected, rating)
	}
	_, err := parseBusDepot("63", "max_amps: 22kW")
	require.ErrorContains(t, err, "line 5")
	assert.ErrorContains(t, err, "only for a DC station")
	assert.NotContains(t, err.Error(), "\n")
}

func TestPowersInASheetUseTheStoredVoltageAndModel(t *testing.T) {
	stored, err := parseBusDepot("724", "max_amps: 100, "+dcModel)
	require.NoError(t, err)
	stored.Depots[0].Voltage = new(int32(277))
	fleet, err := topologycsv.ParseUpdate([]byte("depot;circuit;rating_amps;charger;max_amps\nnorth;main;1,5 MW;bus;150 kW\n"), stored.Depots)
	require.NoError(t, err)
	assert.EqualValues(t, 1805, fleet.Depots[0].Circuits[0].RatingAmps)
	assert.EqualValues(t, 223, fleet.Depots[0].Chargers[0].GetHardwareMaxAmps())
	assert.Len(t, fleet.Notices, 2)
}
