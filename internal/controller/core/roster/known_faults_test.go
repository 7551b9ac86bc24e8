package roster_test

import (
	"fmt"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// Nothing distinguishes this van from another one with a shared tag.
func TestSessionsOfAnUnregisteredTagAddUpUnderTheDefault(t *testing.T) {
	f := newFixture(t, 48)
	f.putDefault("")
	connector := f.reportCharging("unregistered", 2)
	f.computePlan()
	f.hours = 2
	f.reportEnd(connector)
	f.computePlan()
	f.hours += 0.1
	f.reportConnectors(1, f.newConnector("unregistered"))
	var failure error
	if actualWh := f.computePlan().Vehicles[0].DeliveredWh; actualWh != 2*fullHourWh {
		failure = fmt.Errorf("expected %d Wh, got %d Wh", int64(2*fullHourWh), actualWh)
	}
	knownbug.ExpectFailure(t, t.Name(), "got 0 Wh", failure)
}

// The session's energy stays at 0 Wh for an hour, and the connector reports neither its current nor its power.
func TestStoppedVehicleAtAChargerWithoutSamplesIsNotOnTrack(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 3, &wire.Departure{ChargerId: "a"})
	connector := f.newConnector("")
	connector.PowerWatts, f.chargers[0].LimitAmps = nil, 16
	for _, f.hours = range []float64{0, 0.5, 1} {
		f.reportConnectors(0, connector.CloneVT())
	}
	var failure error
	if state := f.planVehicle().State; state == "on_track" {
		failure = fmt.Errorf("the vehicle is %s", state)
	}
	knownbug.ExpectFailure(t, t.Name(), "is on_track", failure)
}
