package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newEmptyDepot(id string) client.Depot {
	return client.Depot{ID: id, Circuits: []client.Circuit{{ID: "main", RatingAmps: 10}}}
}

func TestPutTopologyWritesOnlyTheDifference(t *testing.T) {
	f := newFixture(t)
	expected, err := topology.Parse([]byte(testTopology))
	require.NoError(t, err)
	fleet, revision, err := f.admin.GetTopology(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, fleet)
	result, err := f.admin.PutTopology(t.Context(), fleet, client.WriteOptions{})
	require.NoError(t, err)
	result.Warnings = nil
	assert.Equal(t, &client.WriteResult{Version: revision}, result)

	fleet.Depots[0].Circuits[0].RatingAmps = 90
	fleet.Depots[1] = newEmptyDepot("west")
	summary := client.WriteResult{DryRun: true, AddedDepots: []string{"west"}, ChangedDepots: []string{"north"}, RemovedDepots: []string{"south"}}
	_, err = f.admin.PutTopology(t.Context(), fleet, client.WriteOptions{})
	requireStatus(t, http.StatusConflict, err)
	assert.ErrorContains(t, err, `depots "south"`)
	result, err = f.admin.PutTopology(t.Context(), fleet, client.WriteOptions{DryRun: true, AllowRemoval: true})
	require.NoError(t, err)
	assert.Equal(t, &summary, result)
	_, err = f.admin.PutTopology(t.Context(), fleet, client.WriteOptions{IfVersion: new(revision + 1), AllowRemoval: true})
	requireStatus(t, http.StatusPreconditionFailed, err)
	require.Equal(t, revision, f.store.getRevision())

	// The retry of a write whose reply was lost finds no difference.
	f.store.setFaults(storeFaults{lostReplyCount: 1})
	f.admin.MaxAttempts = 2
	result, err = f.admin.PutTopology(t.Context(), fleet, client.WriteOptions{IfVersion: &revision, AllowRemoval: true})
	require.NoError(t, err)
	actual, actualRevision, err := f.admin.GetTopology(t.Context())
	require.NoError(t, err)
	assert.Equal(t, fleet, actual)
	assert.Equal(t, actualRevision, result.Version)
}

func TestPutTopologyRepeatsAfterAConcurrentChange(t *testing.T) {
	f := newFixture(t)
	f.store.setFaults(storeFaults{afterRead: func() {
		f.store.setFaults(storeFaults{})
		_, err := f.admin.PutDepot(t.Context(), new(newEmptyDepot("east")), client.WriteOptions{})
		assert.NoError(t, err)
	}})
	result, err := f.admin.PutTopology(t.Context(), &client.Fleet{Depots: []client.Depot{newEmptyDepot("west")}}, client.WriteOptions{AllowRemoval: true})
	require.NoError(t, err)
	assert.Equal(t, []string{"east", "north", "south"}, result.RemovedDepots)
}

func TestDepotAndChargerWrites(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/depots/west", "circuits: [{id: main, rating_amps: 10}]").status)
	depot, revision, err := f.admin.GetDepot(t.Context(), "west")
	require.NoError(t, err)
	assert.Equal(t, newEmptyDepot("west"), *depot)
	_, err = f.admin.DeleteDepot(t.Context(), "west", client.WriteOptions{DryRun: true})
	require.NoError(t, err)
	_, err = f.admin.DeleteDepot(t.Context(), "west", client.WriteOptions{IfVersion: &revision})
	require.NoError(t, err)
	_, _, err = f.admin.GetDepot(t.Context(), "west")
	requireStatus(t, http.StatusNotFound, err)

	_, err = f.admin.IsolateCharger(t.Context(), "n1", client.WriteOptions{})
	requireStatus(t, http.StatusConflict, err)
	_, err = f.admin.RetireCharger(t.Context(), "n1", client.WriteOptions{})
	assert.ErrorContains(t, err, "no bound device")
}

func TestPatchTopologyKeepsOtherDepotsAndNamesLoosenedRules(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/rules/cap", `{"tier": "utility", "scope": {"depot": "north"}, "max_amps": 10}`).status)
	patch := &client.TopologyPatch{Depots: []client.Depot{newEmptyDepot("west")}, RemovedDepots: []string{"north"}}

	_, err := f.admin.PatchTopology(t.Context(), patch, client.WriteOptions{})
	var refusal *client.Problem
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, []string{"cap"}, refusal.LoosenedRules)

	_, err = f.admin.PatchTopology(t.Context(), patch, client.WriteOptions{AllowLoosening: true})
	require.NoError(t, err)
	fleet, _, err := f.admin.GetTopology(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []string{"south", "west"}, convertAll(fleet.Depots, func(depot client.Depot) string { return depot.ID }))
}

func TestPutTopologyReadsCSVAndWarnsOfFallbacksOfZero(t *testing.T) {
	f := newFixture(t)
	response := f.send("admin", "PUT /v1/topology?allow_removal=true", "depot;circuit;rating_amps;charger;max_amps\nwest;main;32,5;w1;16\n", "Content-Type: text/csv")
	require.Equal(t, http.StatusOK, response.status, response.body)
	assert.Regexp(t, "rounded down to 32", response.body)
	assert.Regexp(t, "every charger of depot west has a fallback_amps of 0", response.body)
}

func TestStatedDefaultVoltageChangesOnlyWithAConfirmation(t *testing.T) {
	f := newFixture(t)
	depot := &parseTestTopology(t).Depots[0]
	depot.Voltage = new(int32(230))
	_, err := f.admin.PutDepot(t.Context(), depot, client.WriteOptions{})
	require.NoError(t, err)
	depot.Voltage = new(int32(120))
	_, err = f.admin.PutDepot(t.Context(), depot, client.WriteOptions{})
	requireStatus(t, http.StatusConflict, err)
}
