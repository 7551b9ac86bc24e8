package replica

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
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

func TestOnlyCommittedEntriesArePacedAndThoseOfEndedTermsAreDropped(t *testing.T) {
	const currentTerm, commitIndex = 5, 100
	r := &Replica{config: Config{ReadClocks: ReadHostClocks}}
	r.term.Store(currentTerm)
	r.steadyClock.Store(&clocksync.Steady{})
	link := &peerLink{peer: &peer{replica: r}, queue: make(chan outgoingMessage, 1)}
	for name, test := range map[string]struct {
		term, previousIndex uint64
		isSent, isCatchUp   bool
	}{
		"a new entry":         {currentTerm, commitIndex, true, false},
		"a committed entry":   {currentTerm, commitIndex - 1, true, true},
		"an ended term's one": {currentTerm - 1, commitIndex, false, false},
	} {
		link.queue <- outgoingMessage{Message: consensus.Message{Raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: &test.term, Index: &test.previousIndex, Commit: new(uint64(commitIndex)), Entries: []*raftpb.Entry{{}},
		}}}
		envelope, isCatchUp := link.takeEnvelope(new([]byte))
		assert.Equal(t, test.isSent, envelope != nil, name)
		assert.Equal(t, test.isCatchUp, isCatchUp, name)
	}
}

func TestEntriesThatAreCommittedInTheQueueArePaced(t *testing.T) {
	message := &raftpb.Message{Index: new(uint64(100)), Commit: new(uint64(100)), Entries: []*raftpb.Entry{{}}}
	require.False(t, hasOldEntries(message, 100))
	require.True(t, hasOldEntries(message, 101))
}
