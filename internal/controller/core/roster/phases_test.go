package roster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// planSecondVan measures three phases of a van with firstID, and returns the next van before it has drawn current. Either id may be empty.
func planSecondVan(t *testing.T, firstID, secondID string, chargingHours float64) *wire.VehicleReadiness {
	f := newFixture(t, 48)
	f.putEveningPeak(4)
	f.putDeparture("d", 10, chargingHours, &wire.Departure{ChargerId: "a", VehicleId: firstID, BatteryWh: 80_000, MaxAmps: 16})
	f.reportPower(fullHourWh)
	f.chargers[0].RecordSample(16, f.getInstant())
	f.computePlan()
	f.putDeparture("d", 10, chargingHours, &wire.Departure{ChargerId: "a", VehicleId: secondID, BatteryWh: 80_000, MaxAmps: 16})
	f.reportPower(0)
	return f.planVehicle()
}

func TestOtherVehiclesProveNoPhases(t *testing.T) {
	for _, c := range []struct {
		firstID, secondID string
		chargingHours     float64
		expected          []string
	}{
		{"van-1", "van-2", 3, []string{"on_track", ""}},
		{"", "van-2", 3, []string{"on_track", ""}},
		{"van-1", "van-1", 3, []string{"on_track", "price"}},
		{"", "", 3, []string{"unknown", "price"}},
		{"", "", 1, []string{"on_track", "price"}},
	} {
		v := planSecondVan(t, c.firstID, c.secondID, c.chargingHours)
		assert.Equal(t, c.expected, []string{v.State, v.WaitReason}, c)
	}
}

// The second van has one phase, so that it needs 9 of its 10 hours.
func TestSinglePhaseVehicleOfAThreePhaseModelIsNotDeferred(t *testing.T) {
	var failure error
	if v := planSecondVan(t, "", "", 3); v.WaitReason == "price" {
		failure = fmt.Errorf("the unmeasured vehicle is deferred, and is %s", v.State)
	}
	knownbug.ExpectFailure(t, t.Name(), "is deferred", failure)
}
