package topology_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestBlankParentQuotedNumbersAndKeywordsInCapitalsGiveTheCleanFleet(t *testing.T) {
	expected, err := topology.Parse([]byte(`{depots: [{id: Yard, reserve_standby: true, circuits: [{id: Main, rating_amps: 63}],
		chargers: [{id: A, circuit: Main, max_amps: 16, phases: [2], protocol: ocpp, ocpp: {trust: leased, unit: W, output: dc, firmware_version: V1}}]}]}`))
	require.NoError(t, err)
	for _, text := range []string{`
depots:
- id: Yard
  reserve_standby: "true"
  circuits:
  - id: Main
    parent:  # top of the tree
    rating_amps: "63"
  chargers:
  - {id: A, circuit: Main, max_amps: '16', phases: ["2"], protocol: OCPP, ocpp: {trust: Leased, unit: w, output: DC, firmware_version: V1}}`,
		`{"depots": [{"id": "Yard", "reserve_standby": true, "circuits": [{"id": "Main", "parent": null, "rating_amps": "63"}], "chargers": [
		{"id": "A", "circuit": "Main", "max_amps": "16.0", "phases": [2], "protocol": "Ocpp", "ocpp": {"trust": "LEASED", "unit": "W", "output": "Dc", "firmware_version": "V1"}}]}]}`,
	} {
		actual, err := topology.Parse([]byte(text))
		require.NoError(t, err, text)
		assert.Equal(t, expected, actual, text)
	}
}

func TestBlankParentMakesNoSecondRootAndQuotesHideNoAmbiguity(t *testing.T) {
	_, err := topology.Parse([]byte(`{depots: [{id: yard, circuits: [{id: main, rating_amps: "2.000"}, {id: panel, parent: , rating_amps: 63}]}]}`))
	assert.ErrorContains(t, err, "the point may separate thousands")
	assert.ErrorContains(t, err, "a depot has one root")
}
