package gateway

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel charges a datagram to its socket until ARP has answered or failed, which takes 3 minutes here.
func TestDatagramsToUnreachableChargersDoNotBlock(t *testing.T) {
	// The thread is not unlocked, so it ends with the test, and so does its namespace.
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if errors.Is(err, unix.EPERM) {
		t.Skip("a network namespace needs root")
	}
	require.NoError(t, err)
	setup := exec.Command("ip", "-batch", "-")
	setup.Stdin = strings.NewReader(`link add name lan0 type veth peer name lan1
		link set lan0 up
		link set lan1 up
		address add 10.8.0.1/16 dev lan0
		ntable change name arp_cache dev lan0 retrans 60000
	`)
	output, err := setup.CombinedOutput()
	require.NoError(t, err, string(output))
	listener, err := net.Listen("tcp", "10.8.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	server, err := listenForStandby(nil, listener, "test")
	require.NoError(t, err)
	defer server.socket.Close()
	require.NoError(t, server.socket.SetWriteDeadline(time.Now().Add(30*time.Second)))

	datagram := make([]byte, 1024)
	for index := range 4 * standbyBufferBytes / len(datagram) {
		address := netip.AddrFrom4([4]byte{10, 8, 1, byte(index)})
		require.NoError(t, server.sendDatagram(datagram, nil, netip.AddrPortFrom(address, 1)))
	}
}
