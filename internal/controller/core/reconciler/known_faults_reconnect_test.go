package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has expected failures for rows of docs/known-faults.md in which an OCPP charger opens a new connection.

// restartControllerAndGateway reconnects all OCPP chargers in a takeover. Their first readings show their latest grants.
// It keeps each device's changeStatus.
func (f *fixture) restartControllerAndGateway() {
	connectionID := uint64(f.readStoreClock())
	for id, d := range f.devices {
		limitAmps, changeStatus := f.getLatestGrant(id).LimitAmps, d.changeStatus
		d.changeStatus = func(status *chargerpb.Status) {
			if changeStatus != nil {
				changeStatus(status)
			}
			if status.BootId = connectionID; status.Ocpp != nil && status.Sequence == 0 {
				status.Ocpp.ScheduledAmps = &limitAmps
			}
		}
	}
	f.takeOver()
	f.clearLogs()
}

// listGrantsOfRestartAfterFailedSetups returns the limits of one of three chargers that share a cap, and whose setups all fail.
func listGrantsOfRestartAfterFailedSetups(t *testing.T, trust topology.Trust) []int32 {
	f := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a", "b", "c")
	for _, d := range f.devices {
		d.demand.MaxAmps = 64
		d.changeStatus = func(status *chargerpb.Status) {
			if status.Ocpp != nil && status.Sequence != 0 {
				status.Ocpp.IsSetUp, status.Ocpp.SetupFailure = false, "it rejects the guard"
			}
		}
	}
	f.putCap("utility", 60)
	f.runStations(3 * time.Minute)
	require.EqualValues(t, 20, f.getLatestGrant("a").LimitAmps)
	f.restartControllerAndGateway()
	f.runStations(3 * time.Minute)
	require.EqualValues(t, 20, f.getLatestGrant("a").LimitAmps)
	return f.listGrantedAmps("a")
}

func TestRestartStopsNoChargerThatHasLostItsTrust(t *testing.T) {
	require.NotContains(t, listGrantsOfRestartAfterFailedSetups(t, topology.TrustUncontrolled), int32(0))
	expectFault(t, slices.Contains(listGrantsOfRestartAfterFailedSetups(t, topology.TrustLeased), 0), "the vehicle stops")
}

// stopsAllVehiclesAtSafetyCut lowers a safety cap from capAmps to 14 A, which has room for two of three vehicles.
// The chargers have 32 A. Charger c has trust, the others are uncontrolled, and d has no vehicle.
func stopsAllVehiclesAtSafetyCut(t *testing.T, trust topology.Trust, capAmps int32, hasRestart bool) bool {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b", "c", "d")
	for index, id := range f.listIDs() {
		model := topology.OCPPModel{Trust: topology.TrustUncontrolled}
		if id == "c" {
			model.Trust = trust
		}
		f.depot.Chargers[index] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
			ID: id, Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP, OCPP: &model,
		}}}).Chargers[0]
	}
	f.putTopology()
	f.devices["a"].demand.MaxAmps = 0
	f.runStations(5 * time.Minute)
	f.devices["a"].demand.MaxAmps, f.devices["b"].demand.MaxAmps, f.devices["c"].demand.MaxAmps = 32, 32, 32
	f.putCap("safety", capAmps)
	f.runStations(3 * time.Minute)
	f.putCap("safety", 14)
	if hasRestart {
		f.restartControllerAndGateway()
	} else {
		f.clearLogs()
	}
	f.runStations(3 * time.Minute)
	require.EqualValues(t, 7, f.getLatestGrant("a").LimitAmps)
	return !slices.ContainsFunc([]string{"a", "b", "c"}, func(id string) bool { return !slices.Contains(f.listGrantedAmps(id), 0) })
}

func TestSafetyCutDuringARestartStopsNoChargerAtItsMaximum(t *testing.T) {
	for _, trust := range []topology.Trust{topology.TrustLeased, topology.TrustUncontrolled} {
		t.Run(string(trust), func(t *testing.T) {
			require.False(t, stopsAllVehiclesAtSafetyCut(t, trust, 110, false), "without a restart")
			require.False(t, stopsAllVehiclesAtSafetyCut(t, trust, 60, true), "with limits below max_amps")
			expectFault(t, stopsAllVehiclesAtSafetyCut(t, trust, 110, true), "all vehicles stop")
		})
	}
}

// keepsDrainingAfterUnreportedSuspension suspends a contradicting charger during a reconnect.
// On OCPP 2.0.1, the gateway reports is_suspended only after a TransactionEvent.
func keepsDrainingAfterUnreportedSuspension(t *testing.T, sendsTransactionEvent bool) bool {
	s := newContradictingStation(t, topology.TrustLeased)
	s.startDrain()
	s.runStations(30 * time.Second)
	s.disconnect(time.Second)
	s.isCharging, s.isSuspended = false, sendsTransactionEvent
	s.runStations(10 * time.Minute)
	return s.getReport("a").Draining
}

func TestSuspensionWithoutATransactionEventEndsAContradictedDrain(t *testing.T) {
	require.False(t, keepsDrainingAfterUnreportedSuspension(t, true))
	expectFault(t, keepsDrainingAfterUnreportedSuspension(t, false), "the charger keeps draining")
}
