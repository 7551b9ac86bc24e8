package api

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// addLargeDepots makes the JSON of the topology larger than the kernel's socket buffers.
func (f *fixture) addLargeDepots() {
	circuitID := strings.Repeat("c", 128)
	for depotIndex := range 3 {
		depot := &wire.Depot{Id: fmt.Sprint("large-", depotIndex), Circuits: []*wire.Circuit{{Id: circuitID, RatingAmps: 100}}}
		for index := range 8_000 {
			depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprintf("%d-%0126d", depotIndex, index), Circuit: circuitID, MaxAmps: 32, MinAmps: 6, PhaseMask: 1})
		}
		change := &wire.TopologyChange{PutDepots: []*wire.Depot{depot}}
		result, err := f.store.Write(f.t.Context(), &wire.Write{TokenId: token.RoleAdmin, Change: &wire.Write_Topology{Topology: change}})
		require.NoError(f.t, err)
		require.Nil(f.t, result.Refusal)
	}
}

// stallDownloads requests the topology, each time with a new token of role and without
// reading the body, until the node refuses.
func (f *fixture) stallDownloads(role string) (connections []net.Conn) {
	for index := range 10 {
		id := fmt.Sprint(role, index)
		f.clients[id] = f.createClient(client.TokenSpec{ID: id, Role: role})
		connection := f.openStalledRequest(id, "GET /v1/topology", "0")
		line, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(f.t, err)
		if strings.Contains(line, "429") {
			return connections
		}
		require.Contains(f.t, line, "200")
		connections = append(connections, connection)
	}
	require.FailNow(f.t, "the node holds a response for each of 10 tokens")
	return nil
}

func TestStalledDownloadsTakeOnlyTheirRolesMemoryForLargeRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addLargeDepots()
	connections := f.stallDownloads(token.RoleViewer)
	assert.Equal(t, http.StatusOK, f.send("viewer", "GET /v1/depots/north", "").status)

	adminConnections := f.stallDownloads(token.RoleAdmin)
	assert.Len(t, adminConnections, 1, "viewers cannot take the admins' share")
	paddedBatch := `{"put": [{"id": "cut", ` + northCapJSON[1:] + "]}" + strings.Repeat(" ", 2*maxSmallRequestBytes)
	assert.Equal(t, http.StatusOK, f.send("admin0", "POST /v1/rules:batch", paddedBatch).status)

	for _, connection := range append(connections, adminConnections...) {
		connection.Close()
	}
	require.Eventually(t, func() bool { return f.send("viewer", "GET /v1/topology", "").status == http.StatusOK }, testTimeout, testPollInterval)
}

func admitTestRequest(budget *memoryBudget, method, role, tokenID string) (*reservation, *problem) {
	request := httptest.NewRequestWithContext(context.Background(), method, "/", nil)
	return budget.admitRequest(request, &operation{}, &wire.Token{Id: tokenID, Role: role})
}

func TestRequestsOfManyTokensAreBoundedAndLeaveNoEntries(t *testing.T) {
	budget := newMemoryBudget()
	var admitted []*reservation
	countAdmitted := func(role string) (count int64) {
		for ; count <= nodeLimits[resourceRequests]; count++ {
			memory, refusal := admitTestRequest(budget, http.MethodGet, role, fmt.Sprint(role, count))
			if refusal != nil {
				break
			}
			admitted = append(admitted, memory)
		}
		return count
	}
	assert.Equal(t, nodeLimits[resourceRequests], countAdmitted(token.RoleViewer))
	assert.Equal(t, poolLimits[resourceRequests], countAdmitted(token.RoleSafety))
	for _, memory := range admitted {
		memory.releaseTo(usage{})
	}
	assert.Zero(t, budget.nodeUsage)
	assert.Empty(t, budget.tokenBytes)
}

func TestPollsOfAWaitDoNotAddUp(t *testing.T) {
	budget := newMemoryBudget()
	memory, _ := admitTestRequest(budget, http.MethodGet, token.RoleViewer, "viewer")
	ctx := context.WithValue(t.Context(), reservationKey{}, memory)
	require.NoError(t, reserveMemory(ctx, 1))
	releaseAnswers := markMemory(ctx)
	for range 3 {
		releaseAnswers()
		require.NoError(t, reserveMemory(ctx, 10))
	}
	assert.EqualValues(t, 11, budget.getReservedBytes())
}

func TestBatchThatWaitsForTheStoreKeepsNoMemoryForItsTree(t *testing.T) {
	budget := newMemoryBudget()
	memory, _ := admitTestRequest(budget, http.MethodPost, token.RoleOperator, "operator")
	ctx := context.WithValue(t.Context(), reservationKey{}, memory)
	require.NoError(t, reserveMemory(ctx, tokenBudgetBytes))
	_, refusal := admitTestRequest(budget, http.MethodGet, token.RoleOperator, "operator")
	require.NotNil(t, refusal)
	releaseBatchTree(ctx, newTierBatch(1_000, "operator").GetRules())
	_, refusal = admitTestRequest(budget, http.MethodGet, token.RoleOperator, "operator")
	assert.Nil(t, refusal)
	assert.Positive(t, budget.getReservedBytes())
}

func TestPacerForgetsRevokedTokens(t *testing.T) {
	f := newUnstartedFixture(t)
	s := newServer(f.node, f.store, nil)
	for _, id := range []string{"revoked", token.RoleViewer} {
		s.pacer.getQuerySlots(queryKey{id, "list-rules"})
		s.pacer.getWriteBudget(id)
	}
	s.updateDirectory(f.store.buildDirectory())
	assert.Len(t, s.pacer.querySlots, 1)
	assert.Len(t, s.pacer.writeBudgets, 1)
	assert.Contains(t, s.pacer.writeBudgets, token.RoleViewer)
}

func TestLowerTiersDoNotReduceTheBatchesOfAHigherTier(t *testing.T) {
	const batchBytes = 128 << 20
	budget := newMemoryBudget()
	for _, role := range []string{token.RoleOperator, token.RoleUtility, token.RoleAdmin, token.RoleSafety} {
		admittedCount := 0
		for index := range 10 {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
			memory, _ := budget.admitRequest(request, &operation{access: accessWriter}, &wire.Token{Id: fmt.Sprint(role, index), Role: role})
			if reserveMemory(context.WithValue(t.Context(), reservationKey{}, memory), batchBytes) == nil {
				admittedCount++
			}
		}
		assert.EqualValues(t, nodeLimits[resourceLargeBytes]/batchBytes, admittedCount, role)
	}
}

func TestDensestBatchesOfAllRolesExceedTheNodesMemoryByOneRequestAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const decodingTime = time.Second
		budget, startTime := newMemoryBudget(), time.Now()
		var requests sync.WaitGroup
		for _, role := range []string{token.RoleOperator, token.RoleOperator, token.RoleOperator, token.RoleUtility, token.RoleAdmin, token.RoleSafety} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/rules:batch", nil)
			admitted, refusal := budget.admitRequest(request, &operation{access: accessWriter}, &wire.Token{Id: role, Role: role})
			require.Nil(t, refusal)
			requests.Go(func() {
				ctx := context.WithValue(t.Context(), reservationKey{}, admitted)
				assert.NoError(t, reserveDecodingMemory(ctx, maxDecodedBytes), role)
				assert.LessOrEqual(t, budget.getReservedBytes(), nodeLimits.sumBytes()+maxDecodedBytes)
				if role != token.RoleOperator {
					assert.LessOrEqual(t, time.Since(startTime), decodingTime, "%s waits for one request at most", role)
				}
				time.Sleep(decodingTime)
				admitted.releaseTo(usage{})
				endDecoding(ctx)
			})
			synctest.Wait()
		}
		requests.Wait()
	})
}

// measureSafetyTurns decodes one very large body of each token for 2 s, and returns how long each has waited.
func measureSafetyTurns(t *testing.T, tokenIDs ...string) []time.Duration {
	waits := make([]time.Duration, len(tokenIDs))
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := newMemoryBudget(), time.Now()
		var requests sync.WaitGroup
		for index, tokenID := range tokenIDs {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/rules:batch", nil)
			admitted, refusal := budget.admitRequest(request, &operation{access: accessWriter}, &wire.Token{Id: tokenID, Role: token.RoleSafety})
			require.Nil(t, refusal)
			requests.Go(func() {
				ctx := context.WithValue(t.Context(), reservationKey{}, admitted)
				assert.NoError(t, reserveDecodingMemory(ctx, maxDecodedBytes))
				waits[index] = time.Since(startTime)
				time.Sleep(2 * time.Second)
				admitted.releaseTo(usage{})
				endDecoding(ctx)
			})
			synctest.Wait()
		}
		requests.Wait()
	})
	return waits
}

func TestVeryLargeSafetyBodyWaitsForOneOfAnotherTokensAtMost(t *testing.T) {
	assert.Equal(t, 2*time.Second, measureSafetyTurns(t, "busy", "busy", "busy", "other")[3])
}

func TestVeryLargeSafetyBodiesDoNotWaitForEachOther(t *testing.T) {
	var failure error
	if delay := measureSafetyTurns(t, "first", "second")[1]; delay > time.Second {
		failure = fmt.Errorf("the second body has waited for %v", delay)
	}
	knownbug.ExpectFailure(t, "large-safety-bodies-take-turns", "has waited for 2s", failure)
}
