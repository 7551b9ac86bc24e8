package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func newTestPacer(t *testing.T) *handshakePacer {
	pacer, err := newHandshakePacer()
	require.NoError(t, err)
	t.Cleanup(pacer.close)
	return pacer
}

// clientConnection is a connection from 127.0.0.1 that only keeps its deadline.
type clientConnection struct {
	net.Conn
	deadline time.Time
}

func (c *clientConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (c *clientConnection) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func TestHandshakeDoesNotWaitForThoseOfAnotherHost(t *testing.T) {
	pacer := newTestPacer(t)
	for range 3 * handshakeBatchSize {
		pacer.waitersByHost["busy"] = append(pacer.waitersByHost["busy"], make(chan struct{}))
	}
	pacer.waitersByHost["other"] = []chan struct{}{make(chan struct{})}
	expectedWaiters := slices.Clone(pacer.waitersByHost["busy"][handshakeBatchSize-1:])

	require.True(t, pacer.admitBatch())
	assert.Equal(t, map[string][]chan struct{}{"busy": expectedWaiters}, pacer.waitersByHost)
}

func TestHandshakeOfASafetyClientDoesNotWaitForAFloodFromItsHost(t *testing.T) {
	pacer := newTestPacer(t)
	for range 3 * handshakeBatchSize {
		pacer.waitersByHost["proxy"] = append(pacer.waitersByHost["proxy"], make(chan struct{}))
	}
	admitted := pacer.waitersByHost["proxy"][3*handshakeBatchSize-1]
	pacer.admitBatch()
	var failure error
	select {
	case <-admitted:
	default:
		failure = errors.New("the last handshake waits for the earlier ones")
	}
	knownbug.ExpectFailure(t, "handshakes-delay-new-connections", "waits for the earlier ones", failure)
}

func TestOpenConnectionIsServedDuringABurstOfHandshakes(t *testing.T) {
	const handshakeCount = 64 * handshakeBatchSize
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer := newTestPacer(t)
	// A second pipe stands in for the open connection.
	connection := newTestPacer(t)
	pacer.isPacing = true // No handshake is admitted until all are waiting.
	var startedCount atomic.Int64
	var handshakes sync.WaitGroup
	for range handshakeCount {
		handshakes.Go(func() {
			_, err := pacer.admitHandshake(&tls.ClientHelloInfo{Conn: &clientConnection{}})
			assert.NoError(t, err)
			startedCount.Add(1)
			for start := time.Now(); time.Since(start) < 50*time.Microsecond; { //nolint:revive // This is the key exchange.
			}
		})
	}
	defer handshakes.Wait()
	for pacer.waitingCount.Load() < handshakeCount {
		runtime.Gosched()
	}
	go pacer.admitBatches()
	connection.waitForPoller()
	connection.waitForPoller()
	assert.Less(t, startedCount.Load(), int64(handshakeCount/4))
}

func TestBacklogOfHandshakesShedsRoutineWrites(t *testing.T) {
	b := startBacklog(t)
	b.handshakes = newTestPacer(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // This skips the delay of a refusal.
	b.handshakes.waitingCount.Store(maxWaitingHandshakeCount)
	require.NoError(t, b.admitRoutineWrite(ctx, wire.Priority_PRIORITY_OPERATOR))
	b.handshakes.waitingCount.Add(1)
	require.ErrorContains(t, b.admitRoutineWrite(ctx, wire.Priority_PRIORITY_OPERATOR), "saturated")
}

func TestAdmittedHandshakeGetsAFullTimeoutEvenAfterClose(t *testing.T) {
	pacer := newTestPacer(t)
	for range 2 {
		startTime, connection := time.Now(), &clientConnection{}
		_, err := pacer.admitHandshake(&tls.ClientHelloInfo{Conn: connection})
		require.NoError(t, err)
		assert.GreaterOrEqual(t, connection.deadline.Sub(startTime), readHeaderTimeout)
		pacer.close()
	}
}
