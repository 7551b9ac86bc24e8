package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
)

// poolModel is an open-loop client with a fixed number of connections, and a store that serves its writes in order. Rates are for each millisecond.
type poolModel struct {
	limiter writeLimiter
	now     time.Time
	// Of each ten writes, utilityTenths are a utility's.
	utilityTenths int
	baseLatency   time.Duration
	// isMultiplexed hides the connections' waits, as HTTP/2 does.
	isMultiplexed bool
	// holdsOperators makes the store refuse each operator's write after modelHoldDuration, as its throttle does.
	holdsOperators bool

	queued, inStore, held []modelWrite
	idle                  []modelConnection
	writeCount            int
}

type modelConnection struct {
	startedAt, answeredAt time.Time
}

type modelWrite struct {
	class                  limitedClass
	scheduledAt, startedAt time.Time
}

type modelResult struct {
	savedCount    int
	refusedCounts [limitedOperatorBatch]int
	maxDelay      time.Duration
}

const modelTurnaround, modelHoldDuration = 5 * time.Millisecond, 2 * time.Second

func newPoolModel(connectionCount int) *poolModel {
	return &poolModel{now: time.Unix(1, 0), utilityTenths: 2, baseLatency: 5 * time.Millisecond, idle: make([]modelConnection, connectionCount)}
}

func (m *poolModel) runFor(duration time.Duration, offeredRate, servedRate int) (result modelResult) {
	for range duration / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		for range offeredRate {
			write := modelWrite{class: limitedOperatorWrite, scheduledAt: m.now}
			if m.writeCount++; m.writeCount%10 < m.utilityTenths {
				write.class = limitedUtilityWrite
			}
			m.queued = append(m.queued, write)
		}
		for count := 0; count < servedRate && len(m.inStore) > 0 && m.now.Sub(m.inStore[0].startedAt) >= m.baseLatency; count++ {
			saved := m.inStore[0]
			m.limiter.finishWrite(saved.class, "flood", saved.startedAt, m.now, true)
			m.inStore, m.idle = m.inStore[1:], append(m.idle, modelConnection{saved.startedAt, m.now})
			result.savedCount, result.maxDelay = result.savedCount+1, max(result.maxDelay, m.now.Sub(saved.scheduledAt))
		}
		for ; len(m.held) > 0 && m.now.Sub(m.held[0].startedAt) >= modelHoldDuration; m.held = m.held[1:] {
			m.limiter.finishWrite(m.held[0].class, "flood", m.held[0].startedAt, m.now, false)
			m.idle = append(m.idle, modelConnection{m.held[0].startedAt, m.now})
		}
		// A connection is freed now and then, since the throttle admits a few writes.
		if len(m.held) > 0 && m.now.UnixMilli()%20 == 0 {
			m.limiter.finishWrite(m.held[0].class, "flood", m.held[0].startedAt, m.now, false)
			m.held, m.idle = m.held[1:], append(m.idle, modelConnection{m.held[0].startedAt, m.now})
		}
		for len(m.queued) > 0 && len(m.idle) > 0 && m.now.Sub(m.idle[0].answeredAt) >= modelTurnaround {
			write, connection := m.queued[0], m.idle[0]
			m.queued, m.idle = m.queued[1:], m.idle[1:]
			if !m.isMultiplexed && !connection.answeredAt.IsZero() {
				m.limiter.recordWaits(httploop.Waits{Handler: connection.answeredAt.Sub(connection.startedAt), Client: m.now.Sub(connection.answeredAt)})
			}
			switch write.startedAt = m.now; {
			case !m.limiter.admitWrite(m.now, write.class, "flood"):
				m.idle = append(m.idle, modelConnection{m.now, m.now})
				result.refusedCounts[write.class]++
			case m.holdsOperators && write.class == limitedOperatorWrite:
				m.held = append(m.held, write)
			default:
				m.inStore = append(m.inStore, write)
			}
		}
	}
	return result
}

func TestOverloadBehindAConnectionPoolIsRefusedUntilItEnds(t *testing.T) {
	for _, rates := range [][2]int{{11, 10}, {14, 10}, {20, 10}, {10, 9}, {10, 4}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			model, offeredRate, servedRate := newPoolModel(1000), rates[0], rates[1]
			model.runFor(5*time.Second, min(offeredRate, 10), 15)
			result := model.runFor(time.Minute, offeredRate, servedRate)
			assert.Less(t, result.maxDelay, time.Second)
			assert.Greater(t, result.savedCount, servedRate*60_000*9/10)
			assert.Zero(t, result.refusedCounts[limitedUtilityWrite])
			model.runFor(2*time.Second, 10, 15)
			assert.Zero(t, model.runFor(10*time.Second, 10, 15).refusedCounts)
		})
	}
}

func TestOverloadOfAMultiplexedClientIsRefused(t *testing.T) {
	model := newPoolModel(1_000_000)
	model.isMultiplexed = true
	model.runFor(5*time.Second, 5, 10)
	result := model.runFor(time.Minute, 12, 10)
	assert.Less(t, result.maxDelay, time.Second)
	assert.Greater(t, result.savedCount, 10*60_000*9/10)
}

func TestUtilitiesAreRefusedWhenTheirOwnWritesOverloadTheCluster(t *testing.T) {
	for _, utilityTenths := range []int{4, 10} {
		model := newPoolModel(1000)
		model.utilityTenths = utilityTenths
		model.runFor(5*time.Second, 10, 15)
		model.runFor(5*time.Second, 10, 3)
		result := model.runFor(time.Minute, 10, 3)
		assert.Less(t, result.maxDelay, time.Second)
		assert.Positive(t, result.refusedCounts[limitedUtilityWrite])
	}
}

func TestShortStallBelowCapacityRefusesNothing(t *testing.T) {
	for _, stall := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		model := newPoolModel(1000)
		for range 10 {
			assert.Zero(t, model.runFor(5130*time.Millisecond, 10, 12).refusedCounts, stall)
			assert.Zero(t, model.runFor(stall, 10, 0).refusedCounts, stall)
		}
	}
}

func TestBacklogOfALongOutageIsGoneWithinFiveSeconds(t *testing.T) {
	model := newPoolModel(1000)
	model.runFor(5*time.Second, 10, 12)
	model.runFor(10*time.Second, 10, 0)
	model.runFor(5*time.Second, 10, 12)
	result := model.runFor(10*time.Second, 10, 12)
	assert.Zero(t, result.refusedCounts)
	assert.Less(t, result.maxDelay, time.Second)
}

func TestOperatorsAreRefusedWhileTheStoreHoldsOnlyTheirWrites(t *testing.T) {
	model := newPoolModel(1000)
	model.runFor(5*time.Second, 10, 15)
	model.holdsOperators = true
	model.runFor(modelHoldDuration+500*time.Millisecond, 10, 15) // Until then, the first held writes occupy nearly all connections.
	result := model.runFor(3*time.Second, 10, 15)
	assert.Less(t, result.maxDelay, time.Second)
	assert.Greater(t, result.savedCount, 3*2000*9/10)
	assert.Zero(t, result.refusedCounts[limitedUtilityWrite])
}

func TestClientThatWaitsOnlyForDistantStoresIsNotRefused(t *testing.T) {
	model := newPoolModel(500)
	model.baseLatency = 150 * time.Millisecond
	assert.Zero(t, model.runFor(time.Minute, 10, 100).refusedCounts)
}

func TestUtilitiesAreNotRefusedForTheLoadOfOperatorsOnOtherNodes(t *testing.T) {
	model := newPoolModel(1000)
	model.utilityTenths, model.limiter.isOperatorLoad = 10, func() bool { return true }
	model.runFor(5*time.Second, 10, 15)
	assert.Zero(t, model.runFor(5*time.Second, 10, 3).refusedCounts)
}

func TestOneTokensFloodGetsNoOtherOfItsTierRefused(t *testing.T) {
	model := newPoolModel(1000)
	model.utilityTenths = 0
	model.runFor(5*time.Second, 10, 15)
	refusedCount := 0
	for range 500 {
		refusedCount += model.runFor(20*time.Millisecond, 20, 10).refusedCounts[limitedOperatorWrite]
		require.True(t, model.limiter.admitWrite(model.now, limitedOperatorWrite, "other"))
		model.limiter.finishWrite(limitedOperatorWrite, "other", model.now, model.now, false)
	}
	assert.Positive(t, refusedCount)
}

func TestLimitedNodeRefusesOperatorsAtOnceAndNoHigherTier(t *testing.T) {
	f := newFixture(t)
	s := newServer(nodetest.New(t, f.authority, pki.RoleAPI, "api-2"), f.store, nil)
	s.directory.update(f.store.buildDirectory())
	s.shedder.limiter.operatorLimit.usedAt = time.Now().Add(time.Hour)
	putRule := func(tier string) int {
		request := httptest.NewRequest(http.MethodPut, "/v1/rules/"+tier, strings.NewReader(strings.Replace(northCapJSON, "safety", tier, 1)))
		request.Header.Set("Authorization", "Bearer "+f.clients[token.RoleAdmin].Token)
		recorder := httptest.NewRecorder()
		s.newHandler().ServeHTTP(recorder, request)
		return recorder.Code
	}
	revision := f.store.getRevision()
	assert.Equal(t, http.StatusTooManyRequests, putRule("operator"))
	assert.Equal(t, revision, f.store.getRevision())
	assert.False(t, s.shedder.limiter.admitWrite(s.shedder.limiter.refusedAt, limitedOperatorBatch, ""))
	assert.Equal(t, http.StatusOK, putRule("utility"))
	assert.Equal(t, http.StatusOK, putRule("safety"))
	assert.Zero(t, s.shedder.limiter.inFlightCounts)
}
