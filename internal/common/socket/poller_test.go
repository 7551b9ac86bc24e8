package socket

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPollerNotifiesOnlyWhileItWaits(t *testing.T) {
	p, sockets := newWatchedSocketPair(t)
	notifier, err := p.notifier.SyscallConn()
	require.NoError(t, err)

	time.AfterFunc(20*time.Millisecond, func() { _, _ = unix.Write(sockets[1], []byte{1}) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, p.Run(ctx, func(descriptors []int) {
		defer cancel()
		assert.Equal(t, sockets[:1], descriptors)
		require.NoError(t, notifier.Control(func(descriptor uintptr) {
			eventCount, err := unix.EpollWait(int(descriptor), make([]unix.EpollEvent, 1), 0)
			require.NoError(t, err)
			assert.Zero(t, eventCount)
		}))
	}))
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

// Some of the writes fall between the poller's last empty poll and its wait.
func TestPollerLosesNoWakeup(t *testing.T) {
	p, sockets := newWatchedSocketPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	received := make(chan struct{}, 1)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		assert.NoError(t, p.Run(ctx, func([]int) {
			_, _ = unix.Read(sockets[0], make([]byte, 1))
			received <- struct{}{}
		}))
	})
	for range 20_000 {
		for deadline := time.Now().Add(rand.N(8 * time.Microsecond)); time.Now().Before(deadline); {
			continue
		}
		_, err := unix.Write(sockets[1], []byte{1})
		require.NoError(t, err)
		select {
		case <-received:
		case <-time.After(10 * time.Second):
			require.FailNow(t, "the poller did not report a readable socket")
		}
	}
}

// newWatchedSocketPair returns a poller that watches the first socket.
func newWatchedSocketPair(t *testing.T) (*Poller, [2]int) {
	p, err := NewPoller()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(sockets[0]); unix.Close(sockets[1]) })
	require.NoError(t, p.Add(sockets[0]))
	return p, sockets
}
