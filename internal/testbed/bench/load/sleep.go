package load

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// SleepPrecisely returns within about 0.1 ms of deadline. The runtime's timers
// fire up to 1 ms late in an idle process, so the last part is a system call.
func SleepPrecisely(ctx context.Context, deadline time.Time) error {
	const timerError = 2 * time.Millisecond
	if remaining := time.Until(deadline); remaining > timerError {
		if err := wait.Sleep(ctx, remaining-timerError); err != nil {
			return err
		}
	}
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		// The only possible error is EINTR, after which the loop continues.
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(remaining.Nanoseconds())))
	}
	return context.Cause(ctx)
}
