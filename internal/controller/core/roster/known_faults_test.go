package roster_test

import (
	"fmt"
	"testing"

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
