package socket

import (
	"errors"
	"os"
	"syscall"
)

// SetOption is setsockopt for an integer value.
func SetOption(raw syscall.RawConn, level, option, value int) error {
	var optionErr error
	controlErr := raw.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), level, option, value)
	})
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", optionErr))
}
