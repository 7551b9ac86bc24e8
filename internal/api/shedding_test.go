package api

import (
	"context"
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

func TestBacklogHasALowerLimitWhileItSheds(t *testing.T) {
	s, now := new(shedder), time.Now()
	findLimit := func(now time.Time) (count int) {
		for s.admitWrite(now, wire.Priority_PRIORITY_OPERATOR, backlogCounts{all: count + 1}) {
			count++
		}
		return count
	}
	assert.Equal(t, maxBacklogCount, findLimit(now))
	assert.Equal(t, sheddingBacklogCount, findLimit(now))
	assert.Equal(t, maxBacklogCount, findLimit(now.Add(sheddingDuration)))
}

func TestRefusalDelayGrowsWithTheRefusedClients(t *testing.T) {
	assert.Equal(t, minRefusalDelay, getBaseRefusalDelay(1, 2))
	assert.Equal(t, time.Second, getBaseRefusalDelay(4_000, 2))
	assert.Equal(t, time.Second, getBaseRefusalDelay(16_000, 8))
	assert.Less(t, 3*getBaseRefusalDelay(maxConnectionCount, 1), 5*time.Second)
}

// fillGate returns the turns of the requests that have to wait.
func fillGate(g *requestGate, role string, requestCount int) (turns []<-chan struct{}) {
	for range requestCount {
		if turn, _ := g.enqueue(role); turn != nil {
			turns = append(turns, turn)
		}
	}
	return turns
}

func countAdmitted(turns []<-chan struct{}) (count int) {
	for _, turn := range turns {
		select {
		case <-turn:
			count++
		default:
		}
	}
	return count
}

func TestGateAdmitsABatchOfEachRoleInEachPass(t *testing.T) {
	g := newRequestGate()
	anonymous, viewers := fillGate(g, "", 10*gateBatchSize), fillGate(g, token.RoleViewer, gateBatchSize+3)
	require.Len(t, anonymous, 9*gateBatchSize)
	assert.Zero(t, g.getBacklog(token.RoleOperator), "roles that cannot write get no write refused")
	g.startPass()
	assert.Equal(t, gateBatchSize, countAdmitted(anonymous[:gateBatchSize]))
	assert.Zero(t, countAdmitted(anonymous[gateBatchSize:]))
	assert.Equal(t, 3, countAdmitted(viewers))

	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	g.run(stopped, nil)
	assert.Equal(t, len(anonymous), countAdmitted(anonymous))
	assert.Empty(t, fillGate(g, "", 10*gateBatchSize))
}

func TestGateBoundsTheWaitingRequestsAndKeepsRoomForEachRole(t *testing.T) {
	g := newRequestGate()
	assert.Len(t, fillGate(g, "", 30_000), int(nodeLimits[resourceRequests]))
	assert.Len(t, fillGate(g, token.RoleUtility, 30_000), int(poolLimits[resourceRequests]))
}

func TestGateLeavesNoRequestWaiting(t *testing.T) {
	g := newRequestGate()
	go g.run(t.Context(), func() {})
	var clients sync.WaitGroup
	for index := range 3 * gateBatchSize {
		clients.Go(func() {
			for range index {
				if turn, _ := g.enqueue(token.Roles[index%2]); turn != nil {
					<-turn
				}
			}
		})
	}
	clients.Wait()
	assert.Zero(t, g.getBacklog(token.Roles[0]))
}

func TestSaturatedNodeDelaysAndRefusesOnlyTheFloodingTier(t *testing.T) {
	f := newFixture(t)
	s := newServer(nodetest.New(t, f.authority, pki.RoleAPI, "api-2"), f.store, nil)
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
	fillGate(s.gate, token.RoleOperator, 2*maxBacklogCount)
	refused := putRule("operator")
	assert.Equal(t, http.StatusTooManyRequests, refused.Code)
	assert.Equal(t, "1", refused.Header().Get("Retry-After"))
	assert.GreaterOrEqual(t, time.Since(startTime), minRefusalDelay)
	assert.Equal(t, revision, f.store.getRevision())
	assert.Equal(t, http.StatusOK, putRule("safety").Code)
	assert.Equal(t, http.StatusOK, putRule("utility").Code)

	go s.gate.run(t.Context(), func() {})
	require.Eventually(t, func() bool { return putRule("operator").Code == http.StatusOK }, time.Minute, time.Millisecond)
}
