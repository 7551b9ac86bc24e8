package roster_test

import (
	"fmt"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestImplausibleNeedOfAVehicleDoesNotReplaceItsDepartures(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 6, 3, &wire.Departure{ChargerId: "a"})
	connector := f.newConnector("")
	connector.Session.Needs, connector.Session.EnergyWh = &chargerpb.ChargingNeeds{EnergyWh: 60}, 123
	f.reportConnectors(0, connector)
	var failure error
	if v := f.planVehicle(); v.State == "ready" {
		failure = fmt.Errorf("the vehicle is ready with a need of %d Wh", v.NeededWh)
	}
	knownbug.ExpectFailure(t, "tiny need of a vehicle", "ready with a need of 60 Wh", failure)
}
