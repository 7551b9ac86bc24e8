package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// restoreStore returns a client with the token of a restore that may lack writes.
func (f *fixture) restoreStore() *client.Client {
	bearer, record := token.Generate("recovery", token.RoleAdmin)
	f.store.mutex.Lock()
	require.NoError(f.t, f.store.state.StartIncompleteGeneration(f.store.state.GetUnixMicros(), time.Now().UnixMicro(), record))
	f.store.mutex.Unlock()
	f.admin = f.newClient(bearer)
	f.startController("controller-1")
	return f.admin
}

func TestRuleIsNotEnforcedInAHeldDepot(t *testing.T) {
	f := newFixture(t)
	recovery, ctx := f.restoreStore(), t.Context()
	assert.Equal(t, http.StatusUnauthorized, f.send("safety", "GET /v1/depots", "").status)
	_, err := recovery.EnableTokens(ctx, client.Selection{IDs: []string{"safety"}}, client.WriteOptions{})
	require.NoError(t, err)
	_, err = recovery.ConfirmRecovery(ctx, client.WriteOptions{})
	require.NoError(t, err)

	assert.Equal(t, http.StatusAccepted, f.send("safety", "PUT /v1/rules/cut?wait=enforced&timeout=300ms", northCapJSON).status)
	assert.Equal(t, []string{"north restored", "south restored"}, listConditions(t, recovery))

	_, err = recovery.AttestDepots(ctx, client.Selection{IDs: []string{"north"}}, client.WriteOptions{})
	require.NoError(t, err)
	assert.Contains(t, f.send("safety", "PUT /v1/rules/cut?wait=enforced&timeout=1m", northCapJSON).body, `"status":"enforced"`)
	review, err := recovery.GetRecoveryReview(ctx)
	require.NoError(t, err)
	require.Len(t, review.HeldDepots, 1)
	assert.NotEmpty(t, review.HeldDepots[0].SilentChargers)
	assert.NotContains(t, review.DisabledTokens, "safety")
}

func TestSelectionNeedsEitherIDsOrAll(t *testing.T) {
	f := newFixture(t)
	for _, route := range []string{"POST /v1/cluster/attest", "POST /v1/tokens:enable"} {
		for _, body := range []string{`{}`, `{"ids": []}`, `{"ids": ["north"], "all": true}`, `{"ids": [""]}`} {
			assert.Equal(t, http.StatusUnprocessableEntity, f.send("admin", route, body).status, route+body)
		}
	}
}

func TestLogCursorReachesTheStore(t *testing.T) {
	encoded, err := newFixture(t).admin.ReadLog(t.Context(), client.LogCursor{ClusterID: "first", Indexes: []uint64{7, 1 << 60}})

	require.NoError(t, err)
	var batch wire.LogBatch
	require.NoError(t, batch.UnmarshalVT(encoded))
	assert.True(t, batch.EqualVT(&wire.LogBatch{ClusterId: "first", Ranges: []*wire.LogRange{{AfterIndex: 7}, {AfterIndex: 1 << 60}}}), "actual batch: %v", &batch)
}

// largeBackupStore sends a backup of several parts, and then returns err.
type largeBackupStore struct {
	storeClient
	content []byte
	err     error
}

func (s largeBackupStore) Backup(_ context.Context, _ *wire.Caller, output io.Writer) error {
	_, _ = output.Write(s.content)
	return s.err
}

func TestLargeBackupIsStreamedAndBreaksOffAtAFailure(t *testing.T) {
	content := bytes.Repeat([]byte("backup"), backupPartBytes)
	for _, failure := range []error{nil, io.ErrUnexpectedEOF} {
		f := newFixture(t)
		bearer, record := token.Generate("admin", token.RoleAdmin)
		s := newServer(nodetest.New(t, f.authority, pki.RoleAPI, "api-2"), largeBackupStore{f.store, content, failure}, nil)
		s.directory.update(&wire.Directory{Tokens: []*wire.Token{record}})
		server := httptest.NewServer(s.newHandler())
		defer server.Close()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/cluster/backup", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+bearer)

		response, err := server.Client().Do(request)

		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, failure == nil, err == nil, "actual error: %v", err)
		assert.True(t, failure != nil || bytes.Equal(content, actual))
	}
}
