package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newStalledBacklog returns a backlog whose probe does not arrive until receiveProbes is called.
func newStalledBacklog(t testing.TB) (b *backlog, receiveProbes func()) {
	b, err := newBacklog()
	require.NoError(t, err)
	var receiver sync.WaitGroup
	receiveProbes = sync.OnceFunc(func() { receiver.Go(func() { b.receiveProbes(t.Context()) }) })
	t.Cleanup(func() { receiveProbes(); receiver.Wait() })
	return b, receiveProbes
}

func startBacklog(t testing.TB) *backlog {
	b, receiveProbes := newStalledBacklog(t)
	receiveProbes()
	return b
}

func countAdmittedWrites(b *backlog, now time.Time) (writeCount int) {
	for b.countWrite(now, wire.Priority_PRIORITY_OPERATOR) {
		writeCount++
	}
	return writeCount
}

func TestBacklogHasALowerLimitWhileItSheds(t *testing.T) {
	b, _ := newStalledBacklog(t)
	now := time.Now()
	assert.Equal(t, probeSpacing+maxBacklogCount, countAdmittedWrites(b, now))
	b.resetCounts()
	assert.Equal(t, probeSpacing+sheddingBacklogCount, countAdmittedWrites(b, now))
	b.resetCounts()
	assert.Equal(t, probeSpacing+maxBacklogCount, countAdmittedWrites(b, now.Add(sheddingDuration)))
}

func TestRefusalDelayGrowsWithTheRefusedClients(t *testing.T) {
	assert.Equal(t, minRefusalDelay, getBaseRefusalDelay(1, 2))
	assert.Equal(t, time.Second, getBaseRefusalDelay(4_000, 2))
	assert.Equal(t, time.Second, getBaseRefusalDelay(16_000, 8))
	assert.Less(t, 3*getBaseRefusalDelay(maxConnectionCount, 1), 5*time.Second)
}

func TestSaturatedNodeDelaysAndRefusesOnlyTheFloodingTier(t *testing.T) {
	f := newFixture(t)
	b, receiveProbes := newStalledBacklog(t)
	s := newServer(nodetest.New(t, f.authority, pki.RoleAPI, "api-2"), f.store, b, nil)
	s.directory.update(f.store.buildDirectory())
	handler := s.newHandler()
	putRule := func(tier string) *httptest.ResponseRecorder {
		request := httptest.NewRequest(http.MethodPut, "/v1/rules/"+tier, strings.NewReader(strings.Replace(northCapJSON, "safety", tier, 1)))
		request.Header.Set("Authorization", "Bearer "+f.clients[token.RoleAdmin].Token)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		return recorder
	}

	startTime, revision := time.Now(), f.store.getRevision()
	countAdmittedWrites(b, startTime)
	refused := putRule("operator")
	assert.Equal(t, http.StatusTooManyRequests, refused.Code)
	assert.Equal(t, "1", refused.Header().Get("Retry-After"))
	assert.GreaterOrEqual(t, time.Since(startTime), minRefusalDelay)
	assert.Equal(t, revision, f.store.getRevision())
	assert.Equal(t, http.StatusOK, putRule("safety").Code)
	assert.Equal(t, http.StatusOK, putRule("utility").Code)

	receiveProbes()
	require.Eventually(t, func() bool { return putRule("operator").Code == http.StatusOK }, time.Minute, time.Millisecond)
}
