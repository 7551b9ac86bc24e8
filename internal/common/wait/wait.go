// Package wait has the two ways in which the loops of all roles block and wake.
package wait

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends. It returns the cause if ctx has
// ended, so a loop that sleeps for 0 stops too.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Notify wakes the receiver of a channel with capacity 1 and never blocks.
// Notifications that precede one receive are merged.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
