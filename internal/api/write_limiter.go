package api

import (
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A client with a fixed number of connections keeps an overload in its own queue, where its writes wait for seconds while each takes 0.1 s here.
// The node estimates that queue from the outside. Once it is too long, the node limits the writes in flight to fewer than the client
// has connections, so that the others carry refusals and the queue empties. See journal/write-limiter.md.
const (
	limiterInterval = 100 * time.Millisecond
	// Fewer than minLimitedCount writes in flight are no load on a cluster, whatever they wait for.
	minLimitedCount = 128
	// The clients have no connections to spare if those wait for this node saturationFactor times as long as for their
	// clients. The latter counts up to maxCountedIdleTime, so that a few idle connections hide no busy ones.
	saturationFactor   = 4
	maxCountedIdleTime = 250 * time.Millisecond
	// Writes wait for the cluster, and not for its network or disks, if their latency exceeds twice the least one by minQueueingDelay.
	minQueueingDelay = 30 * time.Millisecond
	// maxClientDelay leaves two intervals for the decision, and 0.4 s for the write and its grants, out of the 1 s of P4.
	maxClientDelay = 400 * time.Millisecond
	// maxRepeatedClientDelay replaces it while a limit is in force, since the overload is then known.
	maxRepeatedClientDelay = maxClientDelay / 2
	lateIntervalCount      = 2
	// saturatedDelayStep is what a queue grows by in one interval if the writes come twice as fast as they are served.
	saturatedDelayStep = limiterInterval / 2
	// A queue that shrinks enough within drainHorizon is what a stall has left.
	drainHorizon  = 2 * time.Second
	minDrainRatio = 0.05
	// A limit starts at half of the writes in flight, and grows by limitGrowthFactor in each interval in which the
	// clients have idle connections, or doubles if no write has queued. It ends once it has refused nothing for limitDuration.
	limitGrowthFactor = 1.2
	limitDuration     = 2 * time.Second
	minLimit          = minLimitedCount / 4
	// batchRefusalDuration is how long operators' batches are refused after one of their single writes.
	batchRefusalDuration = 500 * time.Millisecond
	// The least latency covers one to two latencyWindows without overload.
	latencyWindow = 10 * time.Second
	// rateSmoothingFactor is the weight of one interval in the usual rate.
	rateSmoothingFactor = 0.1
)

var limiterOrigin = time.Now()

var errWriteLimited = newProblem(http.StatusTooManyRequests, "the cluster is overloaded, so it refuses some routine writes; nothing was changed")

// limitedClass is how a writeLimiter treats a write.
type limitedClass int

const (
	limitedOperatorWrite limitedClass = iota
	limitedUtilityWrite
	// limitedOperatorBatch is refused first, and is not counted, since its latency follows its size.
	limitedOperatorBatch
	unlimitedWrite
)

func getLimitedClass(write *wire.Write) limitedClass {
	switch isSingle := len(write.GetRules().GetOperations()) == 1; {
	case write.DryRun || write.GetRules() == nil || write.Priority == wire.Priority_PRIORITY_SAFETY:
		return unlimitedWrite
	case write.Priority == wire.Priority_PRIORITY_OPERATOR && isSingle:
		return limitedOperatorWrite
	case write.Priority == wire.Priority_PRIORITY_OPERATOR:
		return limitedOperatorBatch
	case isSingle:
		return limitedUtilityWrite
	}
	return unlimitedWrite
}

// inFlightLimit is a limit on the writes in flight. Its zero value limits nothing.
type inFlightLimit struct {
	count float64
	// usedAt is the time of the latest reduction or refusal.
	usedAt time.Time
}

func (l *inFlightLimit) isActive(now time.Time) bool {
	return now.Sub(l.usedAt) < limitDuration
}

func (l *inFlightLimit) refuseWrite(now time.Time, inFlightCount int) (isRefused bool) {
	if isRefused = float64(inFlightCount) >= l.count && l.isActive(now); isRefused {
		l.usedAt = now
	}
	return isRefused
}

func (l *inFlightLimit) halveCount(now time.Time, inFlightCount int) {
	count := float64(inFlightCount)
	if l.isActive(now) {
		count = min(count, l.count)
	}
	*l = inFlightLimit{max(count/2, minLimit), now}
}

func (l *inFlightLimit) raiseCount(now time.Time, factor float64) {
	if l.isActive(now) {
		l.count *= factor
	}
}

// writeSample covers one limiterInterval, or the whole silence if no write arrives.
type writeSample struct {
	startTime     time.Time
	arrivalCounts [limitedOperatorBatch]int
	// These two describe the measured waits.
	waitsCount int
	waitSums   httploop.Waits
	// utilityCount is the utility writes in flight at the time of peakCount.
	peakCount, utilityCount int
	savedCount              int
	latencySum              time.Duration
}

// writeLimiter refuses routine writes while their clients cannot send them in time. Its zero value is ready for use.
type writeLimiter struct {
	// isOperatorLoad, unless it is nil, has the store's view, which includes batches and the other api nodes.
	isOperatorLoad func() bool

	mutex          sync.Mutex
	inFlightCounts [limitedOperatorBatch]int
	// tokenShares keeps one token's flood from getting the others of its tier refused.
	tokenShares [limitedOperatorBatch]fair.Shares
	// startMicrosSum is that of the writes in flight, from limiterOrigin.
	startMicrosSum int64
	// operatorLimit applies to the writes of both tiers, and utilityLimit only to the utilities' own.
	operatorLimit, utilityLimit inFlightLimit
	refusedAt                   time.Time
	sample                      writeSample
	// leastLatencies has the current window and the previous one. 0 is unknown.
	leastLatencies  [2]time.Duration
	windowStartTime time.Time
	// usualRate is the arrivals per second while the clients have idle connections.
	usualRate float64
	queue     clientQueue
	lateCount int
}

// clientQueue estimates how long writes wait in clients whose connections are all busy.
type clientQueue struct {
	// backlog is how far the arrivals are behind their usual rate. It was peakBacklog at peakTime.
	backlog, peakBacklog time.Duration
	peakTime             time.Time
	// saturatedDelay grows while no backlog shrinks, since the clients' rate may have risen by an unknown amount.
	saturatedDelay time.Duration
}

// addInterval takes the ratio of the interval's arrivals to the usual ones. It returns the delay, less what drains within drainHorizon.
func (q *clientQueue) addInterval(now time.Time, duration time.Duration, arrivalRatio float64, isQueueing bool) time.Duration {
	if q.backlog = time.Duration(max(float64(q.backlog)+(1-arrivalRatio)*float64(duration), 0)); q.backlog >= q.peakBacklog {
		q.peakBacklog, q.peakTime = q.backlog, now
	}
	drainRatio := float64(q.peakBacklog-q.backlog) / float64(max(now.Sub(q.peakTime), limiterInterval))
	if isQueueing && (q.backlog == 0 || drainRatio < minDrainRatio) {
		q.saturatedDelay += saturatedDelayStep
	}
	return max(q.backlog-time.Duration(drainRatio*float64(drainHorizon)), q.saturatedDelay)
}

// admitWrite must be followed by finishWrite if it admits a single write.
func (l *writeLimiter) admitWrite(now time.Time, class limitedClass, tokenID string) (isAdmitted bool) {
	if class == unlimitedWrite {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if class == limitedOperatorBatch {
		return now.Sub(l.refusedAt) >= batchRefusalDuration
	}
	if l.refuseWriteLocked(now, class, tokenID) {
		return false
	}
	l.sample.arrivalCounts[class]++
	l.tokenShares[class].AddTask(tokenID)
	l.startMicrosSum += now.Sub(limiterOrigin).Microseconds()
	if l.inFlightCounts[class]++; l.countInFlightLocked() > l.sample.peakCount {
		l.sample.peakCount, l.sample.utilityCount = l.countInFlightLocked(), l.inFlightCounts[limitedUtilityWrite]
	}
	return true
}

// refuseOperatorWrite lets the caller refuse a write before it is decoded. If it returns false, admitWrite decides.
func (l *writeLimiter) refuseOperatorWrite(now time.Time, tokenID string) (isRefused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.refuseWriteLocked(now, limitedOperatorWrite, tokenID)
}

// isBelowShare reports whether the token has far fewer single writes in flight than the others of its tier.
func (l *writeLimiter) isBelowShare(class limitedClass, tokenID string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return class < limitedOperatorBatch && l.tokenShares[class].IsBelowShare(tokenID)
}

func (l *writeLimiter) refuseWriteLocked(now time.Time, class limitedClass, tokenID string) (isRefused bool) {
	if now.Sub(l.sample.startTime) >= limiterInterval {
		l.endSampleLocked(now)
	}
	if class == limitedOperatorWrite {
		isRefused = l.operatorLimit.refuseWrite(now, l.countInFlightLocked())
	} else {
		isRefused = l.utilityLimit.refuseWrite(now, l.inFlightCounts[class])
	}
	if isRefused = isRefused && !l.tokenShares[class].IsBelowShare(tokenID); isRefused {
		l.sample.arrivalCounts[class]++
		l.refusedAt = now
	}
	return isRefused
}

func (l *writeLimiter) countInFlightLocked() int {
	return l.inFlightCounts[limitedOperatorWrite] + l.inFlightCounts[limitedUtilityWrite]
}

func (l *writeLimiter) recordWaits(waits httploop.Waits) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sample.waitsCount++
	l.sample.waitSums.Handler += waits.Handler
	l.sample.waitSums.Socket += waits.Socket
	l.sample.waitSums.Client += min(waits.Client, maxCountedIdleTime)
}

// finishWrite ignores the latency of a write that is not saved, which may have skipped the log or waited for a leader.
func (l *writeLimiter) finishWrite(class limitedClass, tokenID string, startTime, now time.Time, isSaved bool) {
	if class >= limitedOperatorBatch {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tokenShares[class].RemoveTask(tokenID)
	l.startMicrosSum -= startTime.Sub(limiterOrigin).Microseconds()
	if l.inFlightCounts[class]--; !isSaved {
		return
	}
	latency := now.Sub(startTime)
	l.sample.savedCount++
	l.sample.latencySum += latency
	if least := &l.leastLatencies[0]; *least == 0 || latency < *least {
		*least = latency
	}
}

func (l *writeLimiter) endSampleLocked(now time.Time) {
	sample, duration := l.sample, now.Sub(l.sample.startTime)
	l.sample = writeSample{startTime: now, peakCount: l.countInFlightLocked(), utilityCount: l.inFlightCounts[limitedUtilityWrite]}
	leastLatency := l.leastLatencies[0]
	if previous := l.leastLatencies[1]; previous != 0 && (leastLatency == 0 || previous < leastLatency) {
		leastLatency = previous
	}
	socketWait := sample.waitSums.Socket / time.Duration(max(sample.waitsCount, 1))
	queueingDelay := socketWait + l.measureLatencyLocked(sample, now) - 2*leastLatency
	// A client without a limit on its connections, or with HTTP/2, has its queue here.
	isSaturated := sample.waitSums.Handler+sample.waitSums.Socket > saturationFactor*sample.waitSums.Client || queueingDelay > maxClientDelay
	rate := float64(sample.arrivalCounts[limitedOperatorWrite]+sample.arrivalCounts[limitedUtilityWrite]) / duration.Seconds()
	isStalled := duration >= 2*limiterInterval || 2*rate < l.usualRate
	if sample.peakCount+int(rate*socketWait.Seconds()) < minLimitedCount || !isSaturated && !isStalled {
		l.recordSpareCapacityLocked(now, rate, queueingDelay)
		return
	}

	isQueueing := isSaturated && queueingDelay > minQueueingDelay
	delay, maxDelay := l.queue.addInterval(now, duration, rate/max(l.usualRate, 1), isQueueing), maxClientDelay
	if l.operatorLimit.isActive(now) {
		maxDelay = maxRepeatedClientDelay
	}
	// A store that answers nothing is stalled, or throttles in bursts.
	if sample.savedCount == 0 && delay >= maxDelay {
		return
	}
	if !isQueueing || delay < maxDelay {
		l.lateCount = 0
	} else if l.lateCount++; l.lateCount == lateIntervalCount {
		areOperatorsShed := l.operatorLimit.isActive(now) && l.operatorLimit.count == minLimit
		l.operatorLimit.halveCount(now, sample.peakCount)
		// No write of an operator may get a utility's refused, and refusals cost this node's CPU too.
		isStoreBusyWithUtilities := (areOperatorsShed || l.utilityLimit.isActive(now)) && queueingDelay-socketWait > max(minQueueingDelay, socketWait) && sample.utilityCount >= max(minLimitedCount, sample.peakCount*3/4)
		isNodeBusyWithUtilities := sample.arrivalCounts[limitedUtilityWrite] > sample.arrivalCounts[limitedOperatorWrite] && 2*sample.utilityCount > sample.peakCount
		if (isStoreBusyWithUtilities || isNodeBusyWithUtilities) && (l.isOperatorLoad == nil || !l.isOperatorLoad()) {
			l.utilityLimit.halveCount(now, sample.utilityCount)
		}
		l.lateCount = 0
	}
}

// measureLatencyLocked also counts the age of the writes in flight, since a store may hold most of them while it saves others at once.
func (l *writeLimiter) measureLatencyLocked(sample writeSample, now time.Time) time.Duration {
	if sample.savedCount == 0 {
		return 0
	}
	count := int64(l.countInFlightLocked())
	meanAge := time.Duration((count*now.Sub(limiterOrigin).Microseconds()-l.startMicrosSum)/max(count, 1)) * time.Microsecond
	return max(sample.latencySum/time.Duration(sample.savedCount), meanAge)
}

func (l *writeLimiter) recordSpareCapacityLocked(now time.Time, rate float64, queueingDelay time.Duration) {
	factor := limitGrowthFactor
	if queueingDelay < minQueueingDelay {
		factor = 2
	}
	l.queue, l.lateCount = clientQueue{}, 0
	l.operatorLimit.raiseCount(now, factor)
	l.utilityLimit.raiseCount(now, factor)
	l.usualRate += rateSmoothingFactor * (rate - l.usualRate)
	if now.Sub(l.windowStartTime) >= latencyWindow && !l.operatorLimit.isActive(now) {
		l.leastLatencies, l.windowStartTime = [2]time.Duration{0, l.leastLatencies[0]}, now
	}
}
