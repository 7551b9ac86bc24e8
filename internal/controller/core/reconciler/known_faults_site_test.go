package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestRenamingACircuitBesideANewChargerStopsNoVehicle(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.renameMainCircuit(func(depot *wire.Depot) {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: "new", Circuit: "transformer", MinAmps: 6, MaxAmps: 32, PhaseMask: 7})
	})
	f.requireLimits(32)
	expectFault(t, f.hasStopped("a"), "the vehicle stops while its charger drains")
}

// isStoppedByRename reports whether an OCPP charger is sent 0 A when its circuit gets another id.
func isStoppedByRename(t *testing.T, trust topology.Trust) bool {
	f := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a")
	f.runStations(time.Minute)
	f.depot = f.depot.CloneVT()
	f.depot.Circuits[0].Id, f.depot.Chargers[0].Circuit = "transformer", "transformer"
	f.putTopology()
	f.runStations(time.Second)
	return f.getLatestGrant("a").LimitAmps == 0
}

func TestRenamingACircuitStopsNoUncontrolledCharger(t *testing.T) {
	require.False(t, isStoppedByRename(t, topology.TrustLeased))
	require.False(t, isStoppedByRename(t, topology.TrustAcknowledged))
	expectFault(t, isStoppedByRename(t, topology.TrustUncontrolled), "the vehicle stops while its charger drains")
}

func TestMeterThatStopsAsAControllerStartsStopsNoFirmwareThatListsNoSteps(t *testing.T) {
	f := newStoppedMeterFixture(t)
	for _, d := range f.devices {
		d.changeStatus = func(status *chargerpb.Status) { status.ListsSteps = false }
	}
	f.clearLogs()
	f.takeOver()
	f.run(15 * time.Second)
	f.requireLimits(20, 20)
	expectFault(t, f.hasStopped("a"), "the vehicle stops when the last reading ends")
}
