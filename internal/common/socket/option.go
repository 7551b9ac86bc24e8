package socket

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// SetOption is setsockopt for an integer value.
func SetOption(raw syscall.RawConn, level, option, value int) error {
	var optionErr error
	controlErr := raw.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), level, option, value)
	})
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", optionErr))
}

// GetTCPInfo is getsockopt for TCP_INFO.
func GetTCPInfo(raw syscall.RawConn) (info *unix.TCPInfo, err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, errors.Join(controlErr, os.NewSyscallError("getsockopt", err))
}
