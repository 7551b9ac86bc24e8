package eventlog

import (
	"cmp"
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// Retention limits the events. Those beyond it are deleted in steps of StepCount, so that few range deletions suffice.
type Retention struct {
	Age       time.Duration
	SizeBytes int64
	StepCount uint64
	// MaxUnixMicros, unless it is 0, bounds the time by which events expire, since a report's clock may be ahead.
	MaxUnixMicros int64
}

// DefaultRetention is part of the format: all members must apply the same.
var DefaultRetention = Retention{Age: 7 * 24 * time.Hour, SizeBytes: 512 << 20, StepCount: 8192}

// ageStep is how much older than Retention.Age the oldest event gets before a step.
const ageStep = time.Hour

func (a *application) deleteOldest(retention Retention) (err error) {
	log, oldestKept := a.log, min(a.report.UnixMicros, cmp.Or(retention.MaxUnixMicros, math.MaxInt64))-retention.Age.Microseconds()
	isFull := log.SizeBytes > retention.SizeBytes
	if log.Count == log.DeletedCount || !isFull && log.OldestUnixMicros >= oldestKept-ageStep.Microseconds() {
		return nil
	}
	start := buildEventKey(log.DeletedCount + 1)
	scanErr := a.store.Scan(kv.Range{Start: start, End: buildEventKey(log.DeletedCount + 1 + retention.StepCount)}, func(key, value []byte) bool {
		event := &wire.DepotEvent{}
		err = kv.DecodeValue(key, value, event)
		if log.OldestUnixMicros = event.UnixMicros; err != nil || !isFull && event.UnixMicros >= oldestKept {
			return false
		}
		log.DeletedCount, log.SizeBytes = event.Number, log.SizeBytes-int64(len(key)+len(value))
		return true
	})
	if err := cmp.Or(scanErr, err); err != nil {
		return err
	}
	return a.store.DeleteRange(start, buildEventKey(log.DeletedCount+1))
}
