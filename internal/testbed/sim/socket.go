package sim

import (
	"fmt"
	"net"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// prepareSocket makes the connection fail once sent data has been unacknowledged
// for SilenceTimeout. TCP's backoff could otherwise stall the uplink for a whole
// lease, while frames from the gateway keep arriving.
func prepareSocket(plain *net.TCPConn) (net.Conn, error) {
	raw, err := plain.SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := socket.SetOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(charger.SilenceTimeout.Milliseconds())); err != nil {
		return nil, fmt.Errorf("set TCP_USER_TIMEOUT to %v: %w", charger.SilenceTimeout, err)
	}
	return socket.Wrap(plain)
}
