package sim

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// slowSocket stands for a thread that is descheduled during a read.
type slowSocket struct {
	net.Conn
	returnedAt time.Time
}

func (s *slowSocket) Write(data []byte) (int, error) { return len(data), nil }

func (s *slowSocket) Close() error { return nil }

func (s *slowSocket) Read([]byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	s.returnedAt = time.Now()
	return 0, io.EOF
}

func TestClockIsReadAfterTheSocket(t *testing.T) {
	slow := &slowSocket{}
	c := &connection{socket: socket.Polled{Blocking: slow}, closeCause: make(chan error, 1)}
	c.tls = tls.Client(&c.socket, &tls.Config{ServerName: "gateway"})
	d := &device{
		fleet:      &fleet{metrics: newMetrics(prometheus.NewRegistry())},
		reader:     &reader{timers: &timers{descriptor: -1}},
		record:     &stateRecord{},
		logic:      charger.Boot(charger.Persistent{}),
		paths:      charger.NewPaths(1, 0),
		connection: c,
	}
	d.clock.baseTime = time.Now()
	d.logic.Advance(0) // It asks once to persist the boot id.
	d.event.ChargerState = new(historypb.ChargerState)
	d.recorded.isConnected = true

	d.readFrames(&readBuffers{})
	require.Error(t, <-c.closeCause)
	require.GreaterOrEqual(t, d.event.UnixNanos, slow.returnedAt.UnixNano())
}
