package nodetest

import (
	"errors"
	"math/rand/v2"
	"net"
	"testing"
)

// The pairs of ports lie below the ephemeral ranges, and below those of localcluster and test/releases.
const (
	firstReservedPort = 10000
	portPairCount     = 500
)

// ReserveAddress returns a loopback address that the test can bind at any time, for TCP and UDP.
// A port that the kernel chose does not allow that: another socket may have its
// number for the other protocol, or take it while it is closed.
//
// A listener on the next port excludes other calls, in any process, until the test ends.
func ReserveAddress(t testing.TB) *net.TCPAddr {
	t.Helper()
	for _, index := range rand.Perm(portPairCount) {
		address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstReservedPort + 2*index}
		reservation, err := net.ListenTCP("tcp", &net.TCPAddr{IP: address.IP, Port: address.Port + 1})
		if err != nil {
			continue
		}
		t.Cleanup(func() { reservation.Close() })
		if checkBindable(address) == nil {
			return address
		}
	}
	t.Fatalf("none of the %d pairs of loopback ports from %d is free", portPairCount, firstReservedPort)
	return nil
}

func checkBindable(address *net.TCPAddr) error {
	tcp, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	udp, err := net.ListenPacket("udp", address.String())
	if err == nil {
		err = udp.Close()
	}
	return errors.Join(err, tcp.Close())
}
