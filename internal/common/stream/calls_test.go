package stream

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/peer"
)

// slowConnection has a link that delivers 500 kB/s.
type slowConnection struct {
	net.Conn
	measuredAt                                           time.Time
	writtenBytes, acknowledgedBytes, maxOutstandingBytes int
}

func (c *slowConnection) Write(data []byte) (int, error) {
	c.writtenBytes += len(data)
	c.maxOutstandingBytes = max(c.maxOutstandingBytes, c.writtenBytes-c.acknowledgedBytes)
	return len(data), nil
}

func (c *slowConnection) LocalAddr() net.Addr {
	return &net.TCPAddr{}
}

func (c *slowConnection) getTCPInfo(syscall.RawConn) (*unix.TCPInfo, error) {
	c.acknowledgedBytes = min(c.acknowledgedBytes+int(time.Since(c.measuredAt).Microseconds()/2), c.writtenBytes)
	c.measuredAt = time.Now()
	return &unix.TCPInfo{Min_rtt: 20_000, Bytes_sent: uint64(c.writtenBytes), Bytes_acked: uint64(c.acknowledgedBytes)}, nil
}

func TestPacedCallsKeepLittleUnacknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes = 1 << 20
		link := &slowConnection{measuredAt: time.Now()}
		socket := &Socket{Conn: link, getTCPInfo: link.getTCPInfo}
		PaceCalls(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: socket.ExposeToCalls(socket).LocalAddr()}))
		count, err := socket.Write(make([]byte, sizeBytes))
		require.NoError(t, err)
		require.Equal(t, []int{sizeBytes, sizeBytes}, []int{count, link.writtenBytes})
		require.Less(t, link.maxOutstandingBytes, 80_000)
	})
}
