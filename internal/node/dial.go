package node

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection leaves the choice of a source port to connect, which can
// use one port for several destinations. bind would need an unused one.
func deferPortSelection(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionErr)
}
