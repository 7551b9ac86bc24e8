package sim

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// dropUplinkData makes the kernel discard the segments that carry a frame, and
// accept those that only acknowledge.
func (c *chargerConnection) dropUplinkData() {
	const maxTCPHeaderBytes = 60
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: maxTCPHeaderBytes, Jt: 1},
		{Code: unix.BPF_RET, K: maxTCPHeaderBytes},
		{Code: unix.BPF_RET},
	}
	raw, err := c.NetConn().(*net.TCPConn).SyscallConn()
	require.NoError(c.t, err)
	require.NoError(c.t, raw.Control(func(descriptor uintptr) {
		program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		require.NoError(c.t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program))
	}))
}

func TestChargerLeavesAConnectionWithAStalledUplink(t *testing.T) {
	bed := startTestBed(t)
	first, _ := bed.acceptCharger("c1")
	first.dropUplinkData()
	start := time.Now()
	heartbeat, err := frame.Append(nil, &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{}})
	require.NoError(t, err)
	for err == nil && len(bed.connections) == 0 {
		require.Less(t, time.Since(start), 2*charger.SilenceTimeout)
		time.Sleep(500 * time.Millisecond)
		_, err = first.Write(heartbeat)
	}
	second, _ := bed.acceptCharger("c1")
	require.NotEqual(t, first.LocalAddr(), second.LocalAddr())
	require.GreaterOrEqual(t, time.Since(start), charger.SilenceTimeout)
}
