package replica

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingListener's connections stop reading after limitBytes, until ctx ends.
type stallingListener struct {
	net.Listener
	ctx        context.Context
	limitBytes int64
	stalled    chan struct{}
}

// Accept returns the far end of a proxy, since the server needs a *net.TCPConn.
func (l stallingListener) Accept() (net.Conn, error) {
	client, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer inner.Close()
	server, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		return nil, err
	}
	go func() {
		defer client.Close()
		_, _ = io.Copy(client, server)
	}()
	go func() {
		defer server.Close()
		if _, err := io.CopyN(server, client, l.limitBytes); err == nil && l.ctx.Err() == nil {
			l.stalled <- struct{}{}
			<-l.ctx.Done()
		}
	}()
	return inner.Accept()
}

// A read needs a round of heartbeats and their answers.
func TestHeartbeatsPassAnEntryThatIsStillInTransit(t *testing.T) {
	ctx, resume := context.WithTimeout(t.Context(), waitTimeout)
	defer resume()
	const limitBytes, followerCount = 1 << 20, 2
	stalled := make(chan struct{}, 100)
	c := newTestCluster(t, 1+followerCount, func(config *Config) { config.ElectionTimeout = 5 * time.Second })
	c.wrapListener = func(listener net.Listener) net.Listener { return stallingListener{listener, ctx, limitBytes, stalled} }
	c.start(c.members...)
	c.waitUntilHealthy()
	leader, _ := c.waitForLeader()

	require.NoError(t, leader.replica.Propose(leader.replica.GetStatus().Term, make([]byte, 4*limitBytes), Routine))
	c.waitUntil("both followers have stopped reading the entry", func() bool { return len(stalled) == followerCount })
	require.NoError(t, leader.replica.ReadIndex(ctx))
	require.Empty(t, leader.machine.getValues())
}
