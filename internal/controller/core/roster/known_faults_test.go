package roster_test

import (
	"fmt"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// The second van has one phase, so that it needs 9 of its 10 hours.
func TestSinglePhaseVehicleOfAThreePhaseModelIsNotDeferred(t *testing.T) {
	f := newFixture(t, 48)
	f.putEveningPeak(4)
	f.putDeparture("d", 10, 3, &wire.Departure{ChargerId: "a", BatteryWh: 80_000, MaxAmps: 16})
	f.reportPower(fullHourWh)
	f.chargers[0].RecordSample(16, f.getInstant())
	f.computePlan()
	f.reportPower(0)
	var failure error
	if v := f.planVehicle(); v.WaitReason == "price" {
		failure = fmt.Errorf("the unmeasured vehicle is deferred, and is %s", v.State)
	}
	knownbug.ExpectFailure(t, t.Name(), "is deferred", failure)
}
