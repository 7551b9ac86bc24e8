//go:build !linux

package replica

import "golang.org/x/sys/unix"

// bootClockID counts through a suspend on macOS.
const bootClockID = unix.CLOCK_MONOTONIC
