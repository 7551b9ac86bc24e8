package socket_test

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

func TestWrappedConnectionsBehaveLikeNetConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if client, err = socket.Wrap(client); err != nil {
			return nil, nil, nil, err
		}
		if server, err = listener.Accept(); err == nil {
			server, err = socket.Wrap(server)
		}
		return client, server, func() { client.Close(); server.Close() }, err
	})
}

func TestSignalsNeitherInterruptCallsNorEndTheProcess(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptors[0])
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(poller)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	var isDone atomic.Bool
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		defer isDone.Store(true)
		for range 20_000 {
			assert.NoError(t, unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG))
		}
	})
	buffer := make([]byte, 1)
	for !isDone.Load() {
		_, err := socket.Read(descriptors[0], buffer)
		require.ErrorIs(t, err, unix.EAGAIN)
		_, err = socket.CallNonblocking(unix.SYS_EPOLL_PWAIT, poller, unsafe.Pointer(new(unix.EpollEvent)), 1)
		require.NoError(t, err)
	}

	require.NoError(t, unix.Close(descriptors[1]))
	_, err = socket.Write(descriptors[0], buffer)
	assert.ErrorIs(t, err, unix.EPIPE)
}
