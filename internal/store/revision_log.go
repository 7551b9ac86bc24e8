package store

import (
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// revisionSampleInterval is the most by which the log overstates a revision's age.
const revisionSampleInterval = 200 * time.Millisecond

// revisionLog has the leader's recent revisions by its monotonic clock. With it, a controller
// that has just started can date the readings of the depots that it takes over (S17).
type revisionLog struct {
	mutex   sync.Mutex
	samples []revisionSample // Oldest first.
}

type revisionSample struct {
	revision uint64
	readAt   time.Time
}

// recordRevision takes a revision that was read after readAt.
func (l *revisionLog) recordRevision(readAt time.Time, revision uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.samples); count > 0 && readAt.Sub(l.samples[count-1].readAt) < revisionSampleInterval {
		return
	}
	l.samples = append(l.samples, revisionSample{revision, readAt})
	for readAt.Sub(l.samples[0].readAt) > wire.ReadingDuration {
		l.samples = l.samples[1:]
	}
}

func (l *revisionLog) listAges(now time.Time) (ages []*wire.RevisionAge) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sample := range l.samples {
		ages = append(ages, &wire.RevisionAge{Revision: sample.revision, AgeMicros: now.Sub(sample.readAt).Microseconds()})
	}
	return ages
}
