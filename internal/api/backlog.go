package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/wait"
)

const (
	// probeSpacing is the number of routine writes between two probes.
	probeSpacing = 128
	// A backlog above maxBacklogCount, about 70 ms of a node's work, lowers the
	// limit to sheddingBacklogCount for sheddingDuration.
	maxBacklogCount      = 2_048
	sheddingBacklogCount = 128
	sheddingDuration     = 5 * time.Second
	// A refusal is delayed by one to three times minRefusalDelay.
	minRefusalDelay = 500 * time.Millisecond
)

// backlog sheds routine writes while the node's CPU is saturated. Requests then
// queue in the network poller, where a safety write cannot overtake, and where they
// cannot be counted directly. So a probe, one byte in a pipe, joins that queue, and
// the routine writes that are handled before it arrives are the backlog.
// See journal/rest-api.md.
type backlog struct {
	probeReader, probeWriter *os.File

	mutex sync.Mutex
	// writeCount counts the routine writes since the last probe arrived.
	writeCount      int
	sheddingEndTime time.Time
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
		b.mutex.Lock()
		b.writeCount = 0
		b.mutex.Unlock()
	}
}

// countWrite counts a routine write and reports whether it may proceed.
func (b *backlog) countWrite(now time.Time) (isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.writeCount++; b.writeCount == probeSpacing {
		_, _ = b.probeWriter.Write([]byte{0}) // The pipe is empty, so this fails only after shutdown.
	}
	backlogCount := b.writeCount - probeSpacing
	if backlogCount > maxBacklogCount {
		b.sheddingEndTime = now.Add(sheddingDuration)
	}
	return backlogCount <= sheddingBacklogCount || !now.Before(b.sheddingEndTime)
}

// admitRoutineWrite delays a refusal, which costs nearly as much as a write. A client
// that ignores Retry-After would otherwise keep the node saturated with refusals.
func (b *backlog) admitRoutineWrite(ctx context.Context) error {
	if b.countWrite(time.Now()) {
		return nil
	}
	_ = wait.Sleep(ctx, minRefusalDelay+rand.N(2*minRefusalDelay))
	return newProblem(http.StatusTooManyRequests, "the node's CPU is saturated, so it refuses routine writes")
}
