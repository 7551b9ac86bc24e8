package store

import (
	"math"
	"time"
)

// A controller applies its stream in order, so safety rules and confirmations wait behind every routine
// update that it has not applied. While one lags, the routine lanes admit little. See journal/bugs/controller-overload.md.
const (
	// maxControllerLag is the age of the oldest confirmation that a controller has not applied, from which it lags.
	maxControllerLag = 250 * time.Millisecond
	// lagReportDuration spans two heartbeats. A frozen controller sends none, and so throttles nothing.
	lagReportDuration = 100 * time.Millisecond
	// laggingBytesPerSecond is about 600 rule writes/s in each lane, so that one slow controller stops no operator.
	laggingBytesPerSecond = 64 << 10
	// Afterwards the rate starts at recoveryBytesPerSecond and doubles in each rateDoublingInterval, until
	// recoveryDuration has passed. All waiting writes at once would cause a longer lag than the first.
	recoveryBytesPerSecond = 1 << 20
	rateDoublingInterval   = 500 * time.Millisecond
	recoveryDuration       = 4 * time.Second
	// throttleBurstDuration is the time for which unused credit is kept.
	throttleBurstDuration = 100 * time.Millisecond
	// maxThrottleDelay is the wait after which a write is refused. It is what an exclusive entry costs at laggingBytesPerSecond.
	maxThrottleDelay = windowBytes * time.Second / laggingBytesPerSecond
)

// throttle has a token bucket for each routine lane. Its zero value limits nothing.
type throttle struct {
	laggingUntil time.Time
	// creditBytes is negative after an entry that has cost more than there was.
	creditBytes [laneCount]float64
	refilledAt  time.Time
}

func (l lane) isRoutine() bool {
	return l == laneUtility || l == laneOperator || l == laneBulkUtility || l == laneBulkOperator
}

func (t *throttle) isActive(now time.Time) bool {
	return now.Before(t.laggingUntil.Add(recoveryDuration))
}

func (t *throttle) recordLag(now time.Time) {
	if !t.isActive(now) {
		t.creditBytes, t.refilledAt = [laneCount]float64{}, now
	}
	t.laggingUntil = now.Add(lagReportDuration)
}

func (t *throttle) isClosed(l lane, now time.Time) bool {
	if !l.isRoutine() || !t.isActive(now) {
		return false
	}
	bytesPerSecond := float64(laggingBytesPerSecond)
	if elapsed := now.Sub(t.laggingUntil); elapsed >= 0 {
		bytesPerSecond = recoveryBytesPerSecond * math.Exp2(float64(elapsed)/float64(rateDoublingInterval))
	}
	for index, credit := range t.creditBytes {
		t.creditBytes[index] = min(credit+bytesPerSecond*now.Sub(t.refilledAt).Seconds(), bytesPerSecond*throttleBurstDuration.Seconds())
	}
	t.refilledAt = now
	return t.creditBytes[l] < 0
}

func (t *throttle) chargeProposal(proposed *proposal, now time.Time) {
	switch {
	case !t.isActive(now):
	case proposed.isExclusive():
		t.creditBytes[proposed.lane] -= windowBytes
	default:
		t.creditBytes[proposed.lane] -= float64(proposed.sizeBytes)
	}
}

// confirmationLog has the confirmations of one stream that its controller has not applied, oldest first.
type confirmationLog []queuedConfirmation

type queuedConfirmation struct {
	number   uint64
	queuedAt time.Time
}

// measureLag forgets the confirmations up to appliedNumber, and returns the age of the oldest other one. A controller
// that has applied none has no lag, since it serves no depot yet.
func (l *confirmationLog) measureLag(appliedNumber uint64, now time.Time) time.Duration {
	for len(*l) > 0 && (*l)[0].number <= appliedNumber {
		*l = (*l)[1:]
	}
	if len(*l) == 0 || appliedNumber == 0 {
		return 0
	}
	return now.Sub((*l)[0].queuedAt)
}
