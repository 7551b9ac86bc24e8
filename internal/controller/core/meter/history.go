package meter

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// lookbackDuration is the highest age of a reading's measurement. It also covers the time for which
// a vehicle may draw a limit that the ledger has released, if the reading is prompt.
const lookbackDuration = 6 * time.Second

// slidingMaximum has the highest recorded value of the last lookbackDuration. Each value lasts until the next one is recorded.
type slidingMaximum struct {
	// entries are in descending order of amps, and the last is the present value.
	entries []timedAmps
}

type timedAmps struct {
	amps  unit.Amps
	until unit.Instant
}

func (m *slidingMaximum) record(now unit.Instant, amps unit.Amps) {
	if count := len(m.entries); count > 0 {
		m.entries[count-1].until = now
	}
	m.entries = slices.DeleteFunc(m.entries, func(entry timedAmps) bool { return entry.amps <= amps || now.Sub(entry.until) > lookbackDuration })
	m.entries = append(m.entries, timedAmps{amps, now})
}

// get requires a recorded value.
func (m *slidingMaximum) get() unit.Amps {
	return m.entries[0].amps
}

// slidingMinimum is like slidingMaximum for the lowest value.
type slidingMinimum struct {
	negated slidingMaximum
}

func (m *slidingMinimum) record(now unit.Instant, amps unit.Amps) {
	m.negated.record(now, -amps)
}

func (m *slidingMinimum) get() unit.Amps {
	return -m.negated.get()
}
