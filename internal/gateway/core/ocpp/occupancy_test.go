package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// leaveInOutage returns the session of a site's charger whose last stop waits for the store.
func leaveInOutage(t *testing.T, version codec.Version, connectorCount int, settings map[string]string) *harness {
	h := newHarness(t, version, func(h *harness, config *ocppcharger.Config) {
		h.isDelegated, h.encoding.ConnectorCount = true, int32(connectorCount)
		config.ConnectorCount, config.ReportedSettings = connectorCount, settings
	})
	h.sendGrant(20, 20)
	h.sendGrant(20, 20)
	h.plug()
	h.lacksStore = true
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	h.advance(10 * time.Second)
	return h
}

func (h *harness) assertDemand(expected chargerpb.OcppDemand, isDoubtful bool) {
	h.t.Helper()
	assert.Equal(h.t, []any{expected, isDoubtful}, []any{h.status.Ocpp.Demand, h.status.Ocpp.IsDemandDoubtful})
}

func TestBlockedChargerShowsItsVehiclesInAnswers(t *testing.T) {
	for connectorCount := 1; connectorCount <= 2; connectorCount++ {
		h := leaveInOutage(t, codec.Version201, connectorCount, nil)
		h.assertDemand(connector.DemandNone, false)
		h.charger.SetVehicle(connectorCount-1, ocppcharger.Vehicle{MaxAmps: 32})
		h.advance(time.Second)
		h.assertDemand(connector.DemandMaximum, false)

		h.charger.SetVehicle(connectorCount-1, ocppcharger.Vehicle{})
		h.connect()
		h.sendGrant(20, 20)
		h.advance(10 * time.Second)
		h.assertDemand(connector.DemandNone, false)

		h.charger.SetConnectorFault(0, "OtherError")
		h.advance(time.Second)
		h.assertDemand(connector.DemandMaximum, true)
	}
}

func TestVehicleIsAssumedWithoutAnAnswerThatCouldShowIt(t *testing.T) {
	leaveInOutage(t, codec.Version16, 1, nil).assertDemand(connector.DemandMaximum, true)
	leaveInOutage(t, codec.Version201, 1, map[string]string{"AvailabilityState": "Available"}).assertDemand(connector.DemandMaximum, true)
}
