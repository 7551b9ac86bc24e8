package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// A backlog above maxBacklogCount, about 0.1 s of a node's work, lowers the
	// limit to sheddingBacklogCount for sheddingDuration.
	maxBacklogCount      = 2_048
	sheddingBacklogCount = 128
	sheddingDuration     = 5 * time.Second
	// maxWaitingHandshakeCount is about 200 ms of work for one processor.
	maxWaitingHandshakeCount = 512
	// A refusal is delayed by one to three times a base between these two, and so
	// by less than the 5 s within which a write is answered.
	minRefusalDelay = 500 * time.Millisecond
	maxRefusalDelay = 1500 * time.Millisecond
	// refusalSpacing, for each delayed refusal, gives 1,000 refusals a second on each
	// processor, which take a tenth to a fifth of it.
	refusalSpacing = 500 * time.Microsecond
)

// shedder refuses routine writes while too many wait for the node's CPU. See journal/rest-api.md.
type shedder struct {
	// handshakes is nil without TLS.
	handshakes          *handshakePacer
	delayedRefusalCount atomic.Int64
	limiter             writeLimiter

	mutex sync.Mutex
	// Operator writes are shed by the backlog of all writers, and utility writes
	// only by their own, so that the lower tier cannot get the higher one refused.
	operatorLimit, utilityLimit backlogLimit
}

// backlogCounts has the requests that wait beside a write: those of all writers, and those of its own role.
type backlogCounts struct {
	all, own int
}

type backlogLimit struct {
	sheddingEndTime time.Time
}

func (l *backlogLimit) admitWrite(now time.Time, backlogCount int) (isAdmitted bool) {
	if backlogCount > maxBacklogCount {
		l.sheddingEndTime = now.Add(sheddingDuration)
	}
	return backlogCount <= sheddingBacklogCount || !now.Before(l.sheddingEndTime)
}

// admitWrite reports whether a write may proceed. A safety write always may.
func (s *shedder) admitWrite(now time.Time, priority wire.Priority, counts backlogCounts) (isAdmitted bool) {
	if priority == wire.Priority_PRIORITY_SAFETY {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if priority == wire.Priority_PRIORITY_UTILITY {
		return s.utilityLimit.admitWrite(now, counts.own)
	}
	// A burst of handshakes gets the CPU first, because any of them may precede a safety write.
	hasHandshakeBacklog := s.handshakes != nil && s.handshakes.queue.GetWaitingCount() > maxWaitingHandshakeCount
	return s.operatorLimit.admitWrite(now, counts.all) && !hasHandshakeBacklog
}

// refuseAfterDelay delays a refusal, which costs nearly as much as a write. A client
// that ignores Retry-After would otherwise keep the node saturated with refusals.
func (s *shedder) refuseAfterDelay(ctx context.Context) error {
	baseDelay := getBaseRefusalDelay(s.delayedRefusalCount.Add(1), runtime.GOMAXPROCS(0))
	defer s.delayedRefusalCount.Add(-1)
	_ = wait.Sleep(ctx, baseDelay+rand.N(2*baseDelay))
	return newProblem(http.StatusTooManyRequests, "the node's CPU is saturated, so it refuses routine writes")
}

// getBaseRefusalDelay grows with the number of refused clients, so that their rate does not.
func getBaseRefusalDelay(delayedCount int64, processorCount int) time.Duration {
	return min(max(time.Duration(delayedCount)*refusalSpacing/time.Duration(processorCount), minRefusalDelay), maxRefusalDelay)
}
