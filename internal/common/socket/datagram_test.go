package socket_test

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

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// enterNetworkNamespace does not unlock the thread, so that ends with the test, and so does its namespace.
func enterNetworkNamespace(t *testing.T, commands string) {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if errors.Is(err, unix.EPERM) {
		t.Skip("a network namespace needs root")
	}
	require.NoError(t, err)
	setup := exec.Command("ip", "-batch", "-")
	setup.Stdin = strings.NewReader(commands)
	output, err := setup.CombinedOutput()
	require.NoError(t, err, string(output))
}

// The kernel charges a datagram to its socket until ARP has answered or failed, which takes 3 minutes here.
func TestDatagramsToUnreachableChargersDoNotBlock(t *testing.T) {
	enterNetworkNamespace(t, `link add name lan0 type veth peer name lan1
		link set lan0 up
		link set lan1 up
		address add 10.8.0.1/16 dev lan0
		ntable change name arp_cache dev lan0 retrans 60000
	`)
	udp, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(10, 8, 0, 1)})
	require.NoError(t, err)
	const bufferBytes = 1 << 20
	require.NoError(t, udp.SetWriteBuffer(bufferBytes))
	datagrams, err := socket.DetachDatagrams(udp)
	require.NoError(t, err)
	defer datagrams.Close()

	datagram, startTime := make([]byte, 1024), time.Now()
	for index := range 4 * bufferBytes / len(datagram) {
		route := socket.NewRoute(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 8, 1, byte(index)}), 1))
		require.NoError(t, datagrams.Send(datagram, route))
	}
	require.Less(t, time.Since(startTime), 30*time.Second)
}

func TestAnswerComesFromTheAddressThatThePeerHasUsed(t *testing.T) {
	enterNetworkNamespace(t, "link set lo up\n")
	for _, network := range []string{"udp4", "udp"} {
		udp, err := net.ListenUDP(network, nil)
		require.NoError(t, err)
		// A connected socket drops datagrams from any other address.
		peer, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 9), Port: udp.LocalAddr().(*net.UDPAddr).Port})
		require.NoError(t, err)
		defer peer.Close()
		datagrams, err := socket.DetachDatagrams(udp)
		require.NoError(t, err)
		defer datagrams.Close()

		buffer, route := make([]byte, 4), socket.Route{}
		require.Nil(t, datagrams.Receive(buffer, &route))
		_, err = peer.Write([]byte("request"))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return string(datagrams.Receive(buffer, &route)) == "requ" }, time.Minute, time.Millisecond)
		require.NoError(t, datagrams.Send([]byte("ok"), route))
		require.NoError(t, peer.SetReadDeadline(time.Now().Add(time.Minute)))
		byteCount, err := peer.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, "ok", string(buffer[:byteCount]))
	}
}
