package node

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// deferPortSelection leaves the choice of a source port to connect, which can
// use one port for several destinations. bind would need an unused one.
func deferPortSelection(_, _ string, raw syscall.RawConn) error {
	return socket.SetOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
