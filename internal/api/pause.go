package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	pauseCheckInterval = 250 * time.Millisecond
	// minPause is well above any scheduling delay of a loaded machine.
	minPause = 2 * time.Second
	// resumeDelay lets net/http read the close that follows an abandoned request.
	resumeDelay = 250 * time.Millisecond
)

// pauseDetector keeps a node that was frozen from applying the writes that waited in
// its sockets. Their clients have long since sent them to another node, and the
// store may no longer remember their idempotency keys.
type pauseDetector struct {
	origin time.Time
	// lastTick and resumeEnd are durations since origin.
	lastTick, resumeEnd atomic.Int64
}

func newPauseDetector() *pauseDetector {
	return &pauseDetector{origin: time.Now()}
}

func (d *pauseDetector) run(ctx context.Context) {
	ticker := time.NewTicker(pauseCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			d.lastTick.Store(int64(d.detectPause()))
		}
	}
}

// detectPause returns the time since origin.
func (d *pauseDetector) detectPause() time.Duration {
	now := time.Since(d.origin)
	if now-time.Duration(d.lastTick.Load()) > minPause {
		d.resumeEnd.Store(int64(now + resumeDelay))
	}
	return now
}

// getResumeDelay is positive just after a pause.
func (d *pauseDetector) getResumeDelay() time.Duration {
	now := d.detectPause()
	return time.Duration(d.resumeEnd.Load()) - now
}

// checkAbandoned refuses a write whose client has left. Just after a pause it first
// waits for the news of that.
func (d *pauseDetector) checkAbandoned(ctx context.Context) error {
	if delay := d.getResumeDelay(); delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	if ctx.Err() != nil {
		return storeclient.ErrNotSaved
	}
	return nil
}
