package store

import (
	"math"
	"time"
)

// A controller applies its stream in order, so safety rules and confirmations wait behind every small routine update
// that it has not applied. While one lags, the lanes that have caused it admit little. See journal/load-shedding.md.
const (
	// maxControllerLag is the age of the oldest confirmation that a controller has not applied, from which it lags.
	// The network's round trip does not count.
	maxControllerLag = 250 * time.Millisecond
	// lagReportDuration spans two heartbeats. A frozen controller sends none, and so throttles nothing.
	lagReportDuration = 100 * time.Millisecond
	// takeoverDuration is how long the loss of a controller counts as a lag of the others.
	takeoverDuration = 500 * time.Millisecond
	// laggingBytesPerSecond is about 600 rule writes/s in each lane, so that one slow controller stops no operator.
	laggingBytesPerSecond = 64 << 10
	// Afterwards the rate starts at recoveryBytesPerSecond and doubles in each rateDoublingInterval, until
	// recoveryDuration has passed. All waiting writes at once would cause a longer lag than the first. Operators'
	// single writes start at their rate before the lag if that is higher, or a large fleet would need seconds to regain it.
	recoveryBytesPerSecond = 1 << 20
	rateDoublingInterval   = 500 * time.Millisecond
	recoveryDuration       = 4 * time.Second
	// throttleBurstDuration is the time for which unused credit is kept.
	throttleBurstDuration = 100 * time.Millisecond
	// maxThrottleDelay is the wait after which a write is refused. It is what an exclusive entry costs at laggingBytesPerSecond.
	maxThrottleDelay = windowBytes * time.Second / laggingBytesPerSecond

	// A lag is blamed on the writes of the blameDuration before it began. They are kept in usageSlotCount slots.
	blameDuration     = time.Second
	usageSlotDuration = 100 * time.Millisecond
	usageSlotCount    = 128
)

// shedRank orders the routine lanes. A rank is throttled only together with all lower ones.
type shedRank int

const (
	rankOperatorBatches shedRank = iota
	rankOperatorWrites
	rankUtility
	rankCount
)

// getShedRank returns rankCount for a lane that is never throttled.
func (l lane) getShedRank() shedRank {
	switch l {
	case laneOperatorBatch, laneBulkOperator:
		return rankOperatorBatches
	case laneOperator:
		return rankOperatorWrites
	case laneUtility, laneBulkUtility:
		return rankUtility
	default:
		return rankCount
	}
}

func (l lane) isRoutine() bool {
	return l.getShedRank() < rankCount
}

// throttle has a token bucket for each routine lane. Its zero value limits nothing.
type throttle struct {
	laggingUntil [rankCount]time.Time
	buckets      [laneCount]bucket
	// usage is a ring.
	usage [usageSlotCount]usageSlot
}

type bucket struct {
	// creditBytes is negative after an entry that has cost more than there was.
	creditBytes float64
	refilledAt  time.Time
	// earlierBytesPerSecond is the rate before the latest lag, or 0.
	earlierBytesPerSecond float64
}

// usageSlot has the cost of what each rank has added to the log in one usageSlotDuration.
type usageSlot struct {
	number    int64
	costBytes [rankCount]int
}

func getUsageSlotNumber(instant time.Time) int64 {
	return instant.UnixNano() / int64(usageSlotDuration)
}

func (t *throttle) isActive(l lane, now time.Time) bool {
	return l.isRoutine() && now.Before(t.laggingUntil[l.getShedRank()].Add(recoveryDuration))
}

// findBlamedRank returns the lowest rank that, with those below it, has caused at least half of the work before laggingSince.
// Later writes only wait behind that work, so a utility that writes during an operator's lag is not blamed for it.
func (t *throttle) findBlamedRank(laggingSince time.Time) shedRank {
	costBytes, totalBytes := t.sumUsage(laggingSince)
	if totalBytes == 0 {
		return rankOperatorWrites
	}
	rank := rankOperatorBatches
	for blamedBytes := costBytes[rank]; 2*blamedBytes < totalBytes; blamedBytes += costBytes[rank] {
		rank++
	}
	return rank
}

// sumUsage covers the blameDuration before end.
func (t *throttle) sumUsage(end time.Time) (costBytes [rankCount]int, totalBytes int) {
	for number := getUsageSlotNumber(end.Add(-blameDuration)); number <= getUsageSlotNumber(end); number++ {
		if slot := &t.usage[number%usageSlotCount]; slot.number == number {
			for rank, cost := range slot.costBytes {
				costBytes[rank], totalBytes = costBytes[rank]+cost, totalBytes+cost
			}
		}
	}
	return costBytes, totalBytes
}

// throttleRanks starts or extends the lag of the ranks up to highest.
func (t *throttle) throttleRanks(highest shedRank, now time.Time, duration time.Duration) {
	for l := range laneCount {
		if l.getShedRank() <= highest && !t.isActive(l, now) {
			t.buckets[l] = bucket{refilledAt: now}
		}
	}
	// If the lag returns, this second includes throttled time, so the rate falls until the controllers keep up.
	if highest >= rankOperatorWrites && now.After(t.laggingUntil[rankOperatorWrites]) {
		costBytes, _ := t.sumUsage(now)
		t.buckets[laneOperator].earlierBytesPerSecond = float64(costBytes[rankOperatorWrites]) / blameDuration.Seconds()
	}
	for rank := range highest + 1 {
		if until := now.Add(duration); until.After(t.laggingUntil[rank]) {
			t.laggingUntil[rank] = until
		}
	}
}

func (t *throttle) isClosed(l lane, now time.Time) bool {
	if !t.isActive(l, now) {
		return false
	}
	b, bytesPerSecond := &t.buckets[l], float64(laggingBytesPerSecond)
	if elapsed := now.Sub(t.laggingUntil[l.getShedRank()]); elapsed >= 0 {
		bytesPerSecond = max(recoveryBytesPerSecond, b.earlierBytesPerSecond) * math.Exp2(float64(elapsed)/float64(rateDoublingInterval))
	}
	b.creditBytes, b.refilledAt = min(b.creditBytes+bytesPerSecond*now.Sub(b.refilledAt).Seconds(), bytesPerSecond*throttleBurstDuration.Seconds()), now
	return b.creditBytes < 0
}

func (t *throttle) chargeProposal(proposed *proposal, now time.Time) {
	if !proposed.lane.isRoutine() {
		return
	}
	chargedBytes := proposed.sizeBytes
	if proposed.isExclusive() {
		chargedBytes = windowBytes
	}
	if t.isActive(proposed.lane, now) {
		t.buckets[proposed.lane].creditBytes -= float64(chargedBytes)
	}
	number := getUsageSlotNumber(now)
	slot := &t.usage[number%usageSlotCount]
	if slot.number != number {
		*slot = usageSlot{number: number}
	}
	slot.costBytes[proposed.lane.getShedRank()] += max(chargedBytes, proposed.sizeBytes)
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
