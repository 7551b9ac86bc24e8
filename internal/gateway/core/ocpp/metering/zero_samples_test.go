package metering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

type limitSource struct {
	source
	hasAcceptedGrant, mayHoldOnlyGuard bool
}

func (s limitSource) HasAcceptedGrant() bool { return s.hasAcceptedGrant }
func (s limitSource) MayHoldOnlyGuard() bool { return s.mayHoldOnlyGuard }

// An unknown limit may be 0 A. That explains samples of 0 W, but no other value below 1 A.
func TestUnknownLimitExplainsOnlySamplesOfZero(t *testing.T) {
	for name, test := range map[string]struct {
		limits       limitSource
		watts        string
		isLowerBound bool
	}{
		"known limit":           {limitSource{hasAcceptedGrant: true}, "0", true},
		"no accepted grant":     {limitSource{}, "0", false},
		"only the guard":        {limitSource{hasAcceptedGrant: true, mayHoldOnlyGuard: true}, "0", false},
		"kilowatts for a value": {limitSource{}, "7.36", true},
	} {
		meters, connectors := metering.NewStation(connector.Config{Version: codec.Version16, OpenedAt: startedAt}, test.limits, test.limits)
		connectors.HandleStatus(startedAt, connector.Message{Report: &codec.Report{ConnectorID: "1", Status: "Charging"}, OccurredAt: startedAt})
		now := startedAt
		for range 3 {
			now = now.Add(10 * time.Second)
			recordSamples(t, meters, now, fmt.Sprintf(`{"measurand":"Power.Active.Import","value":%q}`, test.watts))
		}
		var status chargerpb.OcppStatus
		meters.FillMeasurement(now, &status)
		require.Equal(t, test.isLowerBound, status.IsMeasurementLowerBound, name)
		require.Equal(t, test.isLowerBound, len(status.Warnings) > 0, name)
	}
}
