package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// probeSpacing is the number of routine writes between two probes.
	probeSpacing = 128
	// A backlog above maxBacklogCount, about 70 ms of a node's work, lowers the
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

// backlog sheds routine writes while the node's CPU is saturated. Requests then
// queue in the network poller, where a safety write cannot overtake, and where they
// cannot be counted directly. So a probe, one byte in a pipe, joins that queue, and
// the routine writes that are handled before it arrives are the backlog.
// See journal/rest-api.md.
type backlog struct {
	// The probe is nil for an event loop, which sees its backlog and calls resetCounts itself.
	probeReader, probeWriter *os.File
	// handshakes is nil without TLS.
	handshakes          *handshakePacer
	delayedRefusalCount atomic.Int64

	mutex sync.Mutex
	// writeCount counts the routine writes since the last probe arrived.
	writeCount int
	// Operator writes are shed by the backlog of all routine writes, and utility writes
	// only by their own, so that the lower tier cannot get the higher one refused.
	all, utility backlogCounter
}

type backlogCounter struct {
	// count is the number of writes that were handled while the probe was queued.
	count           int
	sheddingEndTime time.Time
}

func (c *backlogCounter) countWrite(now time.Time) (isAdmitted bool) {
	if c.count++; c.count > maxBacklogCount {
		c.sheddingEndTime = now.Add(sheddingDuration)
	}
	return c.count <= sheddingBacklogCount || !now.Before(c.sheddingEndTime)
}

func newBacklog() (*backlog, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create backlog probe: %w", err)
	}
	return &backlog{probeReader: reader, probeWriter: writer}, nil
}

// receiveProbes returns when ctx ends, and closes the pipe.
func (b *backlog) receiveProbes(ctx context.Context) {
	defer b.probeReader.Close()
	context.AfterFunc(ctx, func() { b.probeWriter.Close() })
	for probe := make([]byte, 1); ; {
		if _, err := b.probeReader.Read(probe); err != nil {
			return
		}
		b.resetCounts()
	}
}

func (b *backlog) resetCounts() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.writeCount, b.all.count, b.utility.count = 0, 0, 0
}

// countWrite counts a routine write and reports whether it may proceed.
func (b *backlog) countWrite(now time.Time, priority wire.Priority) (isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.writeCount++; b.writeCount == probeSpacing && b.probeWriter != nil {
		_, _ = b.probeWriter.Write([]byte{0}) // The pipe is empty, so this fails only after shutdown.
	}
	if b.writeCount <= probeSpacing {
		return true
	}
	isAdmitted = b.all.countWrite(now)
	if priority == wire.Priority_PRIORITY_UTILITY {
		return b.utility.countWrite(now)
	}
	return isAdmitted
}

func (b *backlog) admitRoutineWrite(ctx context.Context, priority wire.Priority) error {
	if b.isAdmitted(priority) {
		return nil
	}
	return b.refuseAfterDelay(ctx)
}

// isAdmitted counts a routine write.
func (b *backlog) isAdmitted(priority wire.Priority) bool {
	// A burst of handshakes gets the CPU first, because any of them may precede a safety write.
	hasHandshakeBacklog := b.handshakes != nil && b.handshakes.queue.GetWaitingCount() > maxWaitingHandshakeCount
	yieldsToHandshakes := hasHandshakeBacklog && priority == wire.Priority_PRIORITY_OPERATOR
	return b.countWrite(time.Now(), priority) && !yieldsToHandshakes
}

// refuseAfterDelay delays a refusal, which costs nearly as much as a write. A client
// that ignores Retry-After would otherwise keep the node saturated with refusals.
func (b *backlog) refuseAfterDelay(ctx context.Context) error {
	baseDelay := getBaseRefusalDelay(b.delayedRefusalCount.Add(1), runtime.GOMAXPROCS(0))
	defer b.delayedRefusalCount.Add(-1)
	_ = wait.Sleep(ctx, baseDelay+rand.N(2*baseDelay))
	return newProblem(http.StatusTooManyRequests, "the node's CPU is saturated, so it refuses routine writes")
}

// getBaseRefusalDelay grows with the number of refused clients, so that their rate does not.
func getBaseRefusalDelay(delayedCount int64, processorCount int) time.Duration {
	return min(max(time.Duration(delayedCount)*refusalSpacing/time.Duration(processorCount), minRefusalDelay), maxRefusalDelay)
}
