package api

import (
	"bytes"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newTestPacer(t *testing.T) *handshakePacer {
	pacer, err := newHandshakePacer()
	require.NoError(t, err)
	t.Cleanup(pacer.close)
	return pacer
}

// clientConnection is a connection from 127.0.0.1 that sends zeros and only keeps its deadline.
type clientConnection struct {
	net.Conn
	deadline time.Time
}

func (c *clientConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (c *clientConnection) Read(buffer []byte) (int, error) {
	return bytes.NewReader(make([]byte, len(buffer))).Read(buffer)
}

func (c *clientConnection) SetDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (p *handshakePacer) waitForTurn(connection *clientConnection) error {
	_, err := (&pacedConnection{Connection: p.queue.Add(connection), tlsConfig: &tls.Config{}}).Read(make([]byte, 1))
	return err
}

// queueHandshakes returns once count more are waiting. Each calls handle when it is admitted.
func (p *handshakePacer) queueHandshakes(t *testing.T, count int, handle func()) {
	var handshakes sync.WaitGroup
	t.Cleanup(func() {
		for p.queue.AdmitNext() {
			continue
		}
		handshakes.Wait()
	})
	expectedCount := p.queue.GetWaitingCount() + count
	for range count {
		handshakes.Go(func() {
			if p.waitForTurn(&clientConnection{}) == nil {
				handle()
			}
		})
	}
	require.Eventually(t, func() bool { return p.queue.GetWaitingCount() == expectedCount }, time.Minute, time.Millisecond)
}

func TestHandshakeOfASafetyClientDoesNotWaitForAFloodFromItsHost(t *testing.T) {
	pacer, admitted := newTestPacer(t), make(chan struct{})
	pacer.queueHandshakes(t, 3*handshakeBatchSize, func() {})
	pacer.queueHandshakes(t, 1, func() { close(admitted) })
	require.Equal(t, handshakeBatchSize, pacer.admitBatch())
	select {
	case <-admitted:
	case <-time.After(time.Minute):
		require.Fail(t, "the last handshake waits for the earlier ones")
	}
}

func TestOpenConnectionIsServedDuringABurstOfHandshakes(t *testing.T) {
	const handshakeCount = 64 * handshakeBatchSize
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer := newTestPacer(t)
	// A second pipe stands in for the open connection.
	connection := newTestPacer(t)
	var startedCount atomic.Int64
	pacer.queueHandshakes(t, handshakeCount, func() {
		startedCount.Add(1)
		for start := time.Now(); time.Since(start) < 50*time.Microsecond; { //nolint:revive // This is the key exchange.
		}
	})
	pacer.start()
	connection.waitForPoller()
	connection.waitForPoller()
	assert.Less(t, startedCount.Load(), int64(handshakeCount/4))
}

func TestBacklogOfHandshakesShedsRoutineWrites(t *testing.T) {
	b := &shedder{handshakes: newTestPacer(t)}
	b.handshakes.queueHandshakes(t, maxWaitingHandshakeCount, func() {})
	require.True(t, b.admitWrite(time.Now(), wire.Priority_PRIORITY_OPERATOR, backlogCounts{}))
	b.handshakes.queueHandshakes(t, 1, func() {})
	require.False(t, b.admitWrite(time.Now(), wire.Priority_PRIORITY_OPERATOR, backlogCounts{}))
}

func TestAdmittedHandshakeGetsAFullTimeoutEvenAfterClose(t *testing.T) {
	pacer := newTestPacer(t)
	pacer.start()
	for range 3 {
		startTime, connection := time.Now(), &clientConnection{}
		require.NoError(t, pacer.waitForTurn(connection))
		assert.GreaterOrEqual(t, connection.deadline.Sub(startTime), readHeaderTimeout)
		pacer.close()
	}
}

func TestCloseAdmitsTheWaitingHandshakes(t *testing.T) {
	pacer := newTestPacer(t)
	pacer.queueHandshakes(t, 3*handshakeBatchSize, func() {})
	pacer.close()
	assert.Zero(t, pacer.queue.GetWaitingCount())
}
