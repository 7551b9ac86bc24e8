package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/pacing"
)

func TestSaturatedGatewayServesOnlyRecentStandbyRequests(t *testing.T) {
	var stack requestStack
	now, unservedCount := time.Unix(0, 0), 0
	// Requests arrive ten times as fast as they are served.
	for index := range 10 * maxWaitingRequestCount {
		now = now.Add(10 * time.Microsecond)
		unservedCount += 1 - stack.push(standbyRequest{datagram: []byte{1}, receivedAt: now})
		if index%10 == 0 {
			request, _ := stack.pop(now)
			require.Equal(t, now, request.receivedAt)
			unservedCount--
		}
	}
	request, discardedCount := stack.pop(now.Add(2 * maxRequestAge))
	require.Nil(t, request.datagram)
	require.Equal(t, unservedCount, discardedCount)
	require.LessOrEqual(t, discardedCount, maxWaitingRequestCount)
}

func TestBacklogIsWorkThatWaitsForAWholeTick(t *testing.T) {
	var monitor backlogMonitor
	for _, step := range []struct {
		reports  []bool
		expected pacing.Backlog
	}{
		{nil, pacing.NoBacklog},
		{[]bool{true}, pacing.NoBacklog},
		{[]bool{true}, pacing.OutputBacklog},
		{nil, pacing.OutputBacklog},
		{[]bool{false, true}, pacing.NoBacklog},
		{[]bool{false}, pacing.NoBacklog},
		{nil, pacing.NoBacklog},
	} {
		for _, hasWaitingWork := range step.reports {
			monitor.writes.report(hasWaitingWork)
		}
		require.Equal(t, step.expected, monitor.takeBacklog(tickInterval))
	}
	require.Equal(t, pacing.InputBacklog, monitor.takeBacklog(time.Second))
}
