package records

import (
	"bytes"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// A scrub reads scrubStepBytes every scrubStepInterval, which is 10 MiB/s.
const (
	scrubInterval     = 24 * time.Hour
	scrubStepBytes    = 1 << 20
	scrubStepInterval = 100 * time.Millisecond
)

// scrubPeriodically reads the whole database after each start and once a day. A corrupt block that nothing
// else reads would otherwise stay unnoticed until another member needs it, and then cost two copies at once.
func (g *group) scrubPeriodically() {
	for start, delay := []byte(nil), time.Duration(0); wait.Sleep(g.ctx, delay) == nil; {
		var err error
		if start, err = g.machine.scrubFrom(start); err != nil {
			g.fail(err)
		}
		if delay = scrubStepInterval; start == nil {
			delay = scrubInterval
		}
	}
}

// scrubFrom returns the key at which to continue, or nil at the end.
func (m *machine) scrubFrom(start []byte) (next []byte, err error) {
	sizeBytes := 0
	err = m.readSnapshot(func(snapshot kv.Reader) error {
		return snapshot.Scan(kv.Range{Start: start}, func(key, value []byte) bool {
			if sizeBytes >= scrubStepBytes {
				next = bytes.Clone(key)
			}
			sizeBytes += len(key) + len(value)
			return next == nil
		})
	})
	return next, err
}
