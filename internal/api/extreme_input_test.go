package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestValuesAtTheEndsOfTheirRangesGetAResponse(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startController("controller-1")
	const rule, reading = `{"tier": "safety", "scope": {"depot": "east"}, "max_amps": 10, %s}`, `{"amps": [5, 5, 5], "sequence": 5}`
	for _, test := range []struct {
		route, body string
		status      int
	}{
		{"PUT /v1/depots/east", `{"time_zone": "Europe/Berlin", ` + westDepotJSON[1:], 200},
		{"PUT /v1/rules/cut?dry_run=true", fmt.Sprintf(rule, `"end_time": "9999-12-31T23:59:59Z"`), 200},
		{"PUT /v1/rules/cut?dry_run=true", fmt.Sprintf(rule, `"start_time": "9999-12-31T23:30:00Z", "daily": {"start": "06:00", "end": "07:00"}`), 200},
		{"POST /v1/tokens", `{"id": "grid", "role": "viewer", "expires_at": "9999-12-31T23:59:59-05:00"}`, 200},
		{"GET /v1/tokens", "", 200},
		{"GET /v1/shortfalls?night=9999-12-31", "", 200},
		{"GET /v1/shortfalls?night=0000-01-01", "", 200},
		{"GET /v1/depots/east/history?until=0000-01-01T00:00:00Z", "", 422},
		{"PUT /v1/depots/north/circuits/main/base-load", reading, 200},
		{"PUT /v1/depots/north/circuits/main/base-load?dry_run=true", reading, 200},
	} {
		response := f.send("admin", test.route, test.body)
		assert.Equal(t, test.status, response.status, "%s: %s", test.route, response.body)
		assert.True(t, json.Valid([]byte(response.body)), test.route)
	}
}

func TestErrorsDoNotRepeatAnOverlongID(t *testing.T) {
	t.Parallel()
	const depot = `{"id": "LONG", "circuits": [{"id": "LONG", "rating_amps": 1}, {"id": "a", "rating_amps": 1}, {"id": "b", "parent": "x", "rating_amps": 1},
		{"id": "LONG2", "parent": "LONG2", "rating_amps": 1}], "chargers": [{"id": "c", "circuit": "x", "max_amps": 32}, {"id": "c", "circuit": "x", "max_amps": 32}]}`
	response := newFixture(t).send("admin", "PUT /v1/topology", `{"depots": [`+strings.ReplaceAll(depot, "LONG", strings.Repeat("d", 50_000))+"]}")
	require.Equal(t, http.StatusUnprocessableEntity, response.status)
	assert.Less(t, len(response.body), 10_000)
}
