package api

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestEveryTopologyWriteTakesAConfirmationOfRewiring(t *testing.T) {
	t.Parallel()
	const sheet = "depot,circuit,charger,phases\nnorth,main,,\nnorth,left,n1,L1 L2 L3\nsouth,main,,\nnorth,left,s1,L1 L2 L3"
	const depot = `{"id": "north", "labels": {"region": "east"}, "circuits": [{"id": "main", "rating_amps": 100},
		{"id": "left", "parent": "main", "rating_amps": 50}, {"id": "right", "parent": "main", "rating_amps": 50}],
		"chargers": [{"id": "n1", "circuit": "right", "max_amps": 32}]}`
	for route, test := range map[string]struct{ body, contentType, rewiredID string }{
		"PUT /v1/topology":     {sheet, "text/csv", "s1"},
		"PATCH /v1/topology":   {`{"depots": [` + depot + `]}`, "application/json", "n1"},
		"PUT /v1/depots/north": {depot, "application/json", "n1"},
	} {
		f := newFixture(t)
		for _, query := range []string{"", "?dry_run=true", "?allow_loosening=true", "?confirm_rewired=n1,s1"} {
			response := f.send(token.RoleAdmin, route+query, test.body, "Content-Type: "+test.contentType)
			require.Equal(t, http.StatusConflict, response.status, response.body)
			assert.Equal(t, []string{test.rewiredID}, response.decodeProblem(t).RewiredChargers, route+query)
		}
		response := f.send(token.RoleAdmin, route+"?confirm_rewired="+test.rewiredID, test.body, "Content-Type: "+test.contentType)
		assert.Equal(t, http.StatusOK, response.status, response.body)
	}
}

func TestClientConfirmsFewChargersInTheQueryAndThousandsInTheBody(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	depot := client.Depot{ID: "hub", Circuits: []client.Circuit{{ID: "main", RatingAmps: 1000}}}
	for index := range 5000 {
		depot.Chargers = append(depot.Chargers, client.Charger{ID: fmt.Sprintf("+49*810#%04d", index), Circuit: "main", MaxAmps: 16, Phases: []int{1}})
	}
	_, err := f.admin.PutDepot(t.Context(), &depot, client.WriteOptions{})
	require.NoError(t, err)

	depot.Chargers[0].Phases, depot.Chargers[1].Phases = []int{2}, []int{2}
	_, err = f.admin.PutDepot(t.Context(), &depot, client.WriteOptions{ConfirmRewired: []string{depot.Chargers[0].ID, depot.Chargers[1].ID}})
	require.NoError(t, err)

	for index := range depot.Chargers {
		depot.Chargers[index].Phases = []int{3}
	}
	patch := &client.TopologyPatch{Depots: []client.Depot{depot}}
	_, err = f.admin.PatchTopology(t.Context(), patch, client.WriteOptions{})
	problem, isProblem := errors.AsType[*client.Problem](err)
	require.True(t, isProblem, err)
	assert.Regexp(t, "and 4900 more.*in the body of PATCH", problem.Detail)
	require.Len(t, problem.RewiredChargers, len(depot.Chargers))
	patch.ConfirmRewired = problem.RewiredChargers
	_, err = f.admin.PatchTopology(t.Context(), patch, client.WriteOptions{})
	assert.NoError(t, err)
}
