package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestCommissioningStopsNoVehicle(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "van-1", "van-2")
	c := startUnverifiedCluster(t, depot)
	c.plug("van-1", "van-2")
	c.waitForLimits(limits{"van-1": 32, "van-2": 32})
	addStations := func(isPlanned bool) topology.Depot {
		edited := depot
		edited.Chargers = slices.Concat(depot.Chargers, newDepot("", 0, "new-1", "new-2").Chargers)
		for index := len(depot.Chargers); index < len(edited.Chargers); index++ {
			station := useOCPP(edited, index, topology.OCPPModel{Trust: topology.TrustLeased})
			station.Planned, station.FallbackAmps = isPlanned, 0
		}
		return edited
	}

	output := c.runCLI("topology diff -f", writeTopology(t, addStations(false)))
	assert.Regexp(t, `(?s)Vehicles that this change stops: 2\.\n2 new OCPP chargers .* planned: true.*van-1 +32 A +0 A.*van-2 +32 A +0 A`, output)
	assert.NotContains(t, c.runCLI("topology apply -f", writeTopology(t, addStations(true))), "stops")
	c.putRule("cap", newDepotCap("north", 40))
	c.waitForLimits(limits{"van-1": 20, "van-2": 20})
	c.waitForOutput("status", "north  ok")
	assert.Contains(t, c.runCLI("explain new-1"), "is planned")

	// The attestation also repairs an addition without it.
	assert.Contains(t, c.runCLI("topology apply -f", writeTopology(t, addStations(false))), "Vehicles that this change stops: 2.")
	c.waitForLimits(limits{"van-1": 0, "van-2": 0})
	assert.Contains(t, c.runRefusedCLI("topology apply -f", writeTopology(t, addStations(true))), "planned of charger new-1 changes from false to true")
	c.runCLI("topology apply --allow-loosening -f", writeTopology(t, addStations(true)))
	c.waitForLimits(limits{"van-1": 20, "van-2": 20})

	// Planned chargers leave without a drain.
	assert.NotContains(t, c.runCLI("topology apply --allow-removal -f", writeTopology(t, depot)), "stops")
	c.deleteRule("cap")
	c.waitForLimits(limits{"van-1": 32, "van-2": 32})
	assert.NotContains(t, c.runCLI("status north"), "new-1")
}

func TestPlannedChargerChargesOnceItConnects(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "native", "station")
	useOCPP(depot, 1, leased).Planned = true
	c := startUnverifiedCluster(t, depot)
	c.plug("native", "station")
	c.waitForLimits(limits{"native": 20, "station": 20})
	depot.Chargers[1].Planned = false
	assert.NotContains(t, c.runCLI("topology apply -f", writeTopology(t, depot)), "stops")
	depot.Chargers = depot.Chargers[1:]
	assert.Regexp(t, `(?s)stops: 1\..*native +20 A +0 A`, c.runCLI("topology diff -f", writeTopology(t, depot)))
}
