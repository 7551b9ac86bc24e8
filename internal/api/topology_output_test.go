package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
)

func TestChargerInWattsKeepsItsOutputAndANewOneIsNotTakenForDC(t *testing.T) {
	t.Parallel()
	formatFleet := func(depotID, output string) string {
		return fmt.Sprintf(`{depots: [{id: %s, circuits: [{id: main, rating_amps: 100}],
			chargers: [{id: bus, circuit: main, max_amps: 32, protocol: ocpp, ocpp: {unit: W%s}}]}]}`, depotID, output)
	}
	f := newFixture(t)
	send := func(route, fleet string, expectedStatus int) (body string) {
		response := f.send(token.RoleAdmin, route, fleet)
		require.Equal(t, expectedStatus, response.status, response.body)
		return response.body
	}
	getOutput := func(depotID string) topology.Output {
		depot, _, err := f.admin.GetDepot(t.Context(), depotID)
		require.NoError(t, err)
		return depot.Chargers[0].OCPP.Output
	}

	assert.Contains(t, send("PUT /v1/topology?allow_removal=true", formatFleet("yard", ""), http.StatusOK), "W without ocpp.output")
	assert.Empty(t, getOutput("yard"))
	assert.Contains(t, send("PATCH /v1/topology", formatFleet("yard", ", output: dc"), http.StatusConflict), "ocpp.output of charger bus changes from none to dc")
	assert.NotContains(t, send("PATCH /v1/topology?allow_loosening=true", formatFleet("yard", ", output: dc"), http.StatusOK), "ocpp.output")

	assert.NotContains(t, send("PUT /v1/topology", formatFleet("yard", ""), http.StatusOK), "changed_depots")
	send("PATCH /v1/topology", formatFleet("yard", ""), http.StatusOK)
	assert.Equal(t, topology.OutputDC, getOutput("yard"))
	send("PATCH /v1/topology", "{removed_depots: [yard], "+formatFleet("harbor", "")[1:], http.StatusOK)
	assert.Equal(t, topology.OutputDC, getOutput("harbor"))

	send("PATCH /v1/topology", formatFleet("harbor", ", output: ac"), http.StatusOK)
	assert.Equal(t, topology.OutputAC, getOutput("harbor"))
}
