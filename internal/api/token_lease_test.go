package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newLeasingServer returns a function that tells whether the server accepts a viewer's read.
func newLeasingServer(t *testing.T) (s *server, store *fakeStore, acceptsRead func() bool) {
	s, store = newBareServer(t)
	bearer, record := token.Generate("kiosk", token.RoleViewer)
	s.directory.update(&wire.Directory{Revision: 7, Tokens: []*wire.Token{record}})
	s.lease, s.authenticator = &tokenLease{store: store, directory: s.directory}, newAuthenticator(store, s.directory, new(atomic.Bool))
	return s, store, func() bool {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/cluster", nil)
		request.Header.Set("Authorization", "Bearer "+bearer)
		_, refusal := s.identifyCaller(request, &operation{outageAccess: outageAccessAlways})
		assert.True(t, refusal == nil || refusal.Status == http.StatusServiceUnavailable, refusal)
		return refusal == nil
	}
}

// The node cannot tell whether the token was revoked while it was cut off.
func TestNodeThatIsCutOffWithItsControllersAcceptsNoRevokedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, acceptsRead := newLeasingServer(t)
		go s.lease.runRenewals(t.Context())
		time.Sleep(time.Minute)
		store.setFaults(storeFaults{noQuorum: true})

		time.Sleep(28 * time.Second)
		assert.True(t, acceptsRead())
		time.Sleep(2 * time.Second)
		assert.False(t, acceptsRead())

		store.setFaults(storeFaults{})
		assert.True(t, acceptsRead())
	})
}

func TestNodeWithAnOutdatedDirectoryGetsNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, acceptsRead := newLeasingServer(t)
		require.True(t, acceptsRead())
		store.setFaults(storeFaults{minLeaseRevision: 8})
		go s.lease.runRenewals(t.Context())

		time.Sleep(wire.TokenLeaseDuration)

		assert.False(t, acceptsRead())
	})
}

// delayingStore delivers each grant after a delay.
type delayingStore struct {
	*fakeStore
	delay time.Duration
}

func (s delayingStore) RenewTokenLease(ctx context.Context, revision uint64) (*wire.TokenLeaseGrant, error) {
	defer time.Sleep(s.delay)
	return s.fakeStore.RenewTokenLease(ctx, revision)
}

func TestDelayedGrantExtendsNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store, acceptsRead := newLeasingServer(t)
		s.lease.store = delayingStore{store, wire.TokenLeaseDuration}

		assert.False(t, acceptsRead())
	})
}

func TestRevocationIsCompleteOnceEveryNodeHasItOrItsLeaseHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		faults          storeFaults
		expectedSeconds int
		expectedNodes   []string
	}{
		"the other node has it":   {faults: storeFaults{otherLeases: []*wire.TokenLease{{NodeName: "api-2", Revision: 7, RemainingMicros: 30e6}}}},
		"the other node lacks it": {storeFaults{otherLeases: []*wire.TokenLease{{NodeName: "api-2", Revision: 6, RemainingMicros: 11.2e6}}}, 12, []string{"api-2"}},
		"the leader is lost":      {storeFaults{noQuorum: true}, 30, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, store, _ := newLeasingServer(t)
				store.setFaults(test.faults)
				result := client.WriteResult{Version: 7}

				s.lease.completeRevocation(t.Context(), &result)

				assert.Equal(t, client.WriteResult{Version: 7, CompletesInSeconds: &test.expectedSeconds, PendingAPINodes: test.expectedNodes}, result)
			})
		})
	}
}

func TestStatusTokenReadsOnlyStatus(t *testing.T) {
	f := newFixture(t)
	bearer, err := f.node.Credentials.SignStatusToken(time.Now().Add(time.Hour))
	require.NoError(t, err)
	f.clients["status"] = f.newClient(bearer)

	for route, expected := range map[string]int{
		"GET /v1/cluster": http.StatusOK, "GET /v1/depots": http.StatusOK, "GET /v1/identity": http.StatusOK,
		"GET /v1/depots/unknown/status": http.StatusForbidden, "GET /v1/rules": http.StatusForbidden, "GET /v1/tokens": http.StatusForbidden,
		"GET /v1/cluster/backup": http.StatusForbidden, "DELETE /v1/rules/cut": http.StatusForbidden,
	} {
		assert.Equal(t, expected, f.send("status", route, "").status, route)
	}
	assert.Equal(t, http.StatusUnauthorized, f.send("", "GET /v1/cluster", "", "Authorization: Bearer "+bearer[:len(bearer)-4]).status)
}
