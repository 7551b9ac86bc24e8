package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestUpgradeOfAPlannedChargerWaitsForItsStoredBinding(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "new", &wire.ClaimedDevices{ChargerId: "new", IsPlanned: true})
	// The gateway also answers 503 while it lacks the controller's time.
	for body := []byte(nil); !strings.Contains(string(body), "is planned"); {
		g.controller.downlinks <- &wire.RelayDownlink{UnixMicros: time.Now().UnixMicro()}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+g.address+"/new", nil)
		require.NoError(t, err)
		request.SetBasicAuth(g.chargerID, g.password)
		response, err := g.client.Do(request)
		require.NoError(t, err)
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, string(body))
	}
	require.Zero(t, g.csmsRequestCount.Load())

	g.controller.downlinks <- &wire.RelayDownlink{Claims: []*wire.Claim{{DepotId: "north", Epoch: 1, ChargerIds: []string{"new"}}}}
	g.connectCharger()
}
