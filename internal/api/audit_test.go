package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestAuditEntriesSayWhatChanged(t *testing.T) {
	f := newFixture(t)
	for _, request := range [][2]string{
		{"PUT /v1/depots/west", `{labels: {region: east}, circuits: [{id: main, rating_amps: 50}], chargers: [{id: w1, circuit: main, max_amps: 16}, {id: w2, circuit: main, max_amps: 16}]}`},
		{"PUT /v1/depots/west?allow_loosening=true", `{labels: {region: west}, circuits: [{id: main, rating_amps: 63}], chargers: [{id: w1, circuit: main, max_amps: 16}, {id: w3, circuit: main, max_amps: 32}]}`},
		{"PUT /v1/rules/cut", `{"tier": "utility", "scope": {"depot": "west"}, "max_amps": 20, "reason": "feeder 7"}`},
		{"PUT /v1/rules/cut", `{"tier": "utility", "scope": {"depot": "west"}, "max_amps": 30, "reason": "relaxed"}`},
	} {
		response := f.send("admin", request[0], request[1])
		require.Equal(t, http.StatusOK, response.status, response.body)
	}
	var entries []client.AuditEntry
	require.NoError(t, f.admin.ExportAuditEntries(t.Context(), client.AuditFilter{Limit: 2}, client.AuditExportOptions{}, func(page *client.AuditExportPage) error {
		entries = append(entries, page.Entries...)
		return nil
	}))
	for index, entry := range entries {
		assert.EqualValues(t, index+1, entry.Number)
	}

	replacement := entries[len(entries)-1]
	assert.Equal(t, []any{"utility", "relaxed", int32(30), "feeder 7", int32(20)},
		[]any{replacement.Tier, replacement.Reason, *replacement.Rule.MaxAmps, replacement.PreviousRule.Reason, *replacement.PreviousRule.MaxAmps})
	changes, err := json.Marshal(entries[len(entries)-3].Changes)
	require.NoError(t, err)
	assert.JSONEq(t, `[
		{"field": "chargers[w2]", "previous": {"id": "w2", "circuit": "main", "max_amps": 16}},
		{"field": "chargers[w3]", "new": {"id": "w3", "circuit": "main", "max_amps": 32}},
		{"field": "circuits[main].rating_amps", "previous": 50, "new": 63},
		{"field": "labels.region", "previous": "east", "new": "west"}]`, string(changes))
}
