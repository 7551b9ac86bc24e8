package operator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestConnectorOfASilentChargerDoesNotLookLive(t *testing.T) {
	for _, test := range []struct {
		isConnected, isResponsive bool
		expected                  string
	}{{true, true, `c1/1 +charging .* 22.1 kW`}, {true, false, `c1/1 +was charging[- ]*\n`}, {false, false, `c1/1 +was charging[- ]*\n`}} {
		var r report
		r.addConnectors(client.ChargerStatus{
			ID: "c1", Connected: test.isConnected, Responsive: test.isResponsive,
			Connectors: []client.ConnectorStatus{{ID: 1, State: "charging", HasVehicle: true, PowerWatts: new(int32(22_100))}},
		})
		r.endTable()
		assert.Regexp(t, test.expected, r.text.String())
	}
}
