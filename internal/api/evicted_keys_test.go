package api

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func (s *fakeStore) editSnapshot(t *testing.T, edit func(*wire.Snapshot)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var encoded bytes.Buffer
	require.NoError(t, s.state.TakeSnapshot().Encode(&encoded))
	snapshot := new(wire.Snapshot)
	require.NoError(t, snapshot.UnmarshalVT(encoded.Bytes()))
	edit(snapshot)
	var err error
	s.state, err = state.Restore(snapshot)
	require.NoError(t, err)
}

func TestKeyedWriteNeedsACallTimeOrAVersionAfterAnEviction(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/rules/cap", northCapJSON, "Idempotency-Key: first").status)
	f.store.editSnapshot(t, func(snapshot *wire.Snapshot) {
		snapshot.KeyTables[idempotency.TierAdmin].Watermarks[0].HasEvictions = true
	})
	const route, fleet = "PUT /v1/topology?allow_removal=true", `{"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 10}]}]}`

	problem := f.send("admin", "DELETE /v1/rules/cap", "", "Idempotency-Key: lift").decodeProblem(t)
	assert.Equal(t, http.StatusPreconditionRequired, problem.Status)
	assert.Contains(t, problem.Detail, "send the header Ampgrant-Call-Time")
	assert.Equal(t, http.StatusOK, f.send("admin", "DELETE /v1/rules/cap", "", "Idempotency-Key: lift", "Ampgrant-Call-Time: 1").status)

	assert.Equal(t, http.StatusPreconditionRequired, f.send("admin", route, fleet, "Idempotency-Key: replace").status)
	assert.Equal(t, http.StatusPreconditionFailed, f.send("admin", route, fleet, "Idempotency-Key: outdated", `If-Match: "999"`).status)
	response := f.send("admin", route, fleet, "Idempotency-Key: replace", "If-Match: "+f.send("admin", "GET /v1/topology", "").header.Get("ETag"))
	assert.Equal(t, http.StatusOK, response.status, response.body)
}
