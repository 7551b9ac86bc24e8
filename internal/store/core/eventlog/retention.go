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
	Age time.Duration
	// TierSizeBytes applies to the partition of each tier, and SizeBytes to that of the depots.
	SizeBytes, TierSizeBytes int64
	StepCount                uint64
	// MaxUnixMicros, unless it is 0, bounds the time by which events expire, since a report's clock may be ahead.
	MaxUnixMicros int64
}

// DefaultRetention is part of the format: all members must apply the same.
var DefaultRetention = Retention{Age: 7 * 24 * time.Hour, SizeBytes: 512 << 20, TierSizeBytes: 128 << 20, StepCount: 8192}

// ageStep is how much older than Retention.Age the oldest event gets before a step.
const ageStep = time.Hour

func (a *application) deleteOldest(p partition, retention *Retention) (err error) {
	log, oldestKept := a.logs[p], min(a.report.UnixMicros, cmp.Or(retention.MaxUnixMicros, math.MaxInt64))-retention.Age.Microseconds()
	isFull := log.SizeBytes > retention.TierSizeBytes
	if p == depotPartition {
		isFull = log.SizeBytes > retention.SizeBytes
	}
	if log.SizeBytes == 0 || !isFull && log.OldestUnixMicros >= oldestKept-ageStep.Microseconds() {
		return nil
	}
	keys, deletedCount := p.getRangeAfter(log.DeletedCount), uint64(0)
	scanErr := a.store.Scan(keys, func(key, value []byte) bool {
		event := &wire.DepotEvent{}
		err = kv.DecodeValue(key, value, event)
		if log.OldestUnixMicros = event.UnixMicros; err != nil || !isFull && event.UnixMicros >= oldestKept {
			return false
		}
		log.DeletedCount, log.SizeBytes = event.Number, log.SizeBytes-int64(len(key)+len(value))
		deletedCount++
		return deletedCount < retention.StepCount
	})
	if err := cmp.Or(scanErr, err); err != nil {
		return err
	}
	return a.store.DeleteRange(keys.Start, p.buildEventKey(log.DeletedCount+1))
}
