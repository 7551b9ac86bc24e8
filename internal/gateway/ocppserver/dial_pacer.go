package ocppserver

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// minRedialInterval lets 10,000 chargers return to the CSMS in 10 s, with about a third of a core for TLS.
	minRedialInterval = time.Millisecond
	// probeInterval applies from outageFailureCount consecutive failures on.
	probeInterval      = 50 * time.Millisecond
	outageFailureCount = 16
	// minUrgentDialInterval allows a failing CSMS three early dials for an Authorize, before the gateway gives that up.
	minUrgentDialInterval = 8 * time.Second
	// maxUplinkDialCount bounds the handshakes that queue ahead of a safety cut on a site's uplink. Each has about 4 KB.
	maxUplinkDialCount = 3
)

// dialPacer spaces the repeated dials of all chargers. A CSMS that fails ends their connections at once, and
// with only their own backoffs they would take the processors from the cuts. It is safe for concurrent use.
type dialPacer struct {
	// turn has an element until the next dial may begin.
	turn chan struct{}
	// failureCount is the number of dials since the CSMS has last answered one.
	failureCount atomic.Int64
	// maxDialCount, unless it is 0, withholds the next turn while that many dials are in progress.
	maxDialCount int

	mutex     sync.Mutex
	dialCount int
	// isTurnDue is set while only dialCount withholds the next turn.
	isTurnDue bool
}

func newDialPacer() *dialPacer {
	return &dialPacer{turn: make(chan struct{}, 1)}
}

// waitForTurn serves its callers in order, and any at once that receives from urgentSignal. It returns false if ctx ends.
func (p *dialPacer) waitForTurn(ctx context.Context, policy *batching.Policy, urgentSignal <-chan struct{}) bool {
	select {
	case p.turn <- struct{}{}:
		interval := max(minRedialInterval, policy.GetInterval(batching.Routine))
		if p.failureCount.Load() >= outageFailureCount {
			interval = probeInterval
		}
		time.AfterFunc(interval, func() { p.update(func() { p.isTurnDue = true }) })
	case <-urgentSignal:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// beginDial counts any dial as in progress until endDial is called.
func (p *dialPacer) beginDial() (endDial func()) {
	p.update(func() { p.dialCount++ })
	return func() { p.update(func() { p.dialCount-- }) }
}

// update runs change under the mutex, and then passes the turn on if nothing withholds it.
func (p *dialPacer) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change(); p.isTurnDue && (p.maxDialCount == 0 || p.dialCount < p.maxDialCount) {
		p.isTurnDue = false
		<-p.turn
	}
}

// recordDial takes the result of any dial. A refusal concerns one charger, and shows that the CSMS is up.
// The lack of a port concerns all, and the kernel has tried each.
func (p *dialPacer) recordDial(err error) {
	if err == nil || errors.As(err, &refusalError{}) && !errors.Is(err, errNoLocalPort) || errors.Is(err, errVersionRefused) {
		p.failureCount.Store(0)
	} else {
		p.failureCount.Add(1)
	}
}

// urgentDialLimiter spaces the dials of one charger that skip its backoff.
type urgentDialLimiter struct {
	allowedAt time.Time
}

// waitForBackoff waits for delay, or reports that urgentSignal has ended that early. It returns false if ctx ends.
func (l *urgentDialLimiter) waitForBackoff(ctx context.Context, delay time.Duration, urgentSignal <-chan struct{}) (isUrgent bool) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	if wait.Sleep(ctx, time.Until(l.allowedAt)) != nil {
		return false
	}
	select {
	case <-urgentSignal:
		l.allowedAt = time.Now().Add(minUrgentDialInterval)
		return true
	case <-ctx.Done():
		return false
	}
}
