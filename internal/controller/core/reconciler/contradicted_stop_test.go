package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// contradictingStation is the charger a of a station fixture. It accepts each limit, and its readings show scheduledAmps.
type contradictingStation struct {
	*fixture
	connectionID  uint64
	isCharging    bool
	isSuspended   bool
	lacksReading  bool
	scheduledAmps int32
	measuredAmps  *int32
}

func newContradictingStation(t *testing.T, trust topology.Trust) *contradictingStation {
	s := &contradictingStation{fixture: newStationFixture(t, topology.OCPPModel{Trust: trust}, "a"), connectionID: 1, isCharging: true, scheduledAmps: 64}
	s.putCap("operator", 40)
	s.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if status.Ocpp != nil {
			status.BootId, status.Ocpp.IsCharging, status.Ocpp.ScheduledAmps = s.connectionID, s.isCharging, new(s.scheduledAmps)
			status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt, status.Ocpp.IsReadingCurrent = s.measuredAmps, status.Clock, !s.lacksReading
			status.Ocpp.IsSuspended = s.isSuspended
		}
	}
	s.runStations(2 * time.Minute)
	return s
}

func (s *contradictingStation) startDrain() {
	s.depot.Circuits = append(s.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
	s.depot.Chargers[0].Circuit = "panel"
	s.putTopology()
}

func (s *contradictingStation) disconnect(duration time.Duration) {
	s.owner.HandleDetach(s.devices["a"].handle, s.devices["a"].route)
	s.run(duration)
	s.connectionID++
}

func TestReconnectEndsNoDrainThatTheChargerContradicts(t *testing.T) {
	events := map[string]func(*contradictingStation){
		"new connection": func(s *contradictingStation) { s.connectionID++ },
		"outage":         func(s *contradictingStation) { s.disconnect(10 * time.Minute) },
		"takeover":       func(s *contradictingStation) { s.takeOver() },
		"takeover in an outage": func(s *contradictingStation) {
			s.disconnect(time.Second)
			s.takeOver()
			s.run(10 * time.Minute)
		},
		"edit": func(s *contradictingStation) {
			s.depot.Circuits[0].RatingAmps--
			s.putTopology()
			s.disconnect(time.Minute)
		},
		"connection without the charging state": func(s *contradictingStation) {
			s.connectionID, s.isCharging = 2, false
			s.runStations(time.Minute)
			s.isCharging = true
		},
	}
	endings := map[string]func(*contradictingStation){
		"suspension":     func(s *contradictingStation) { s.isCharging = false },
		"reading of 0 A": func(s *contradictingStation) { s.scheduledAmps = 0 },
		"sample of 0 A":  func(s *contradictingStation) { s.measuredAmps = new(int32(0)) },
		"suspension in an outage": func(s *contradictingStation) {
			s.disconnect(time.Second)
			s.isCharging, s.isSuspended = false, true
		},
		"suspension in a takeover": func(s *contradictingStation) {
			s.takeOver()
			s.isCharging, s.isSuspended = false, true
		},
		"departure": func(s *contradictingStation) {
			s.disconnect(time.Second)
			s.isCharging, s.devices["a"].demand.MaxAmps = false, 0
		},
		"isolation": func(s *contradictingStation) {
			s.saveWrite(&wire.Write{Change: &wire.Write_IsolateChargerId{IsolateChargerId: "a"}})
		},
	}
	for _, trust := range []topology.Trust{topology.TrustLeased, topology.TrustAcknowledged, topology.TrustUncontrolled} {
		for eventName, event := range events {
			for endingName, end := range endings {
				t.Run(string(trust)+", "+eventName+", "+endingName, func(t *testing.T) {
					t.Parallel()
					s := newContradictingStation(t, trust)
					s.startDrain()
					s.runStations(30 * time.Second)
					event(s)
					s.runStations(30 * time.Second)
					require.True(t, s.getReport("a").Draining)
					end(s)
					s.runStations(30 * time.Second)
					require.False(t, s.getReport("a").Draining)
				})
			}
		}
	}
}

func TestReconnectBeforeTheStopEndsNoDrainThatTheChargerContradicts(t *testing.T) {
	s := newContradictingStation(t, topology.TrustUncontrolled)
	s.disconnect(time.Second)
	s.lacksReading = true
	s.startDrain()
	s.runStations(time.Minute)
	require.True(t, s.getReport("a").Draining)
}

// Such a model may follow its limits, and only compute its composite schedule wrongly.
func TestLeaseEndsTheDrainOfAnOfflineChargerWithWrongReadings(t *testing.T) {
	s := newContradictingStation(t, topology.TrustLeased)
	s.disconnect(time.Second)
	s.startDrain()
	s.run(10 * time.Minute)
	require.False(t, s.getReport("a").Draining)
}
