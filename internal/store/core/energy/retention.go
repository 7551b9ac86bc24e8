package energy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// Retention limits the sessions and, separately, the intervals. It counts the days that
// have records instead of their age, so that a wrong clock deletes no more than a right one.
type Retention struct {
	DayCount                    int
	SessionBytes, IntervalBytes int64
}

// DefaultRetention is part of the format: all members must apply the same.
var DefaultRetention = Retention{DayCount: 401, SessionBytes: 5 << 30, IntervalBytes: 2 << 30}

// minDayCount keeps the present day and the one before it, whatever their size.
const minDayCount = 2

// table is the sessions or the intervals.
type table struct {
	store  kv.Writer
	prefix string
	usage  *wire.EnergyUsage
}

func readUsage(store kv.Reader, prefix string) (*wire.EnergyUsage, error) {
	usage := &wire.EnergyUsage{}
	_, err := kv.ReadMessage(store, []byte(usagePrefix+prefix), usage)
	return usage, err
}

// updateRecord reads key into record, calls update and writes the result. It does nothing if the day has been deleted.
func (t *table) updateRecord(day uint32, key []byte, record kv.Message, update func()) error {
	if day < t.usage.FirstDay {
		return nil
	}
	previousBytes, err := kv.ReadMessage(t.store, key, record)
	if err != nil {
		return err
	}
	update()
	sizeBytes, err := kv.WriteMessage(t.store, key, record)
	index, exists := slices.BinarySearch(t.usage.Days, day)
	if !exists {
		t.usage.Days, t.usage.SizeBytes = slices.Insert(t.usage.Days, index, day), slices.Insert(t.usage.SizeBytes, index, 0)
	}
	t.usage.SizeBytes[index] += int64(sizeBytes - previousBytes)
	return err
}

// commit deletes the oldest days above the limits, but never presentDay, and saves the usage.
func (t *table) commit(presentDay uint32, maxDayCount int, maxBytes int64) error {
	usage, sizeBytes := t.usage, int64(0)
	for _, dayBytes := range usage.SizeBytes {
		sizeBytes += dayBytes
	}
	for len(usage.Days) > minDayCount && usage.Days[0] < presentDay && (len(usage.Days) > maxDayCount || sizeBytes > maxBytes) {
		if err := t.store.DeleteRange(buildDayKey(t.prefix, usage.Days[0]), buildDayKey(t.prefix, usage.Days[0]+1)); err != nil {
			return err
		}
		sizeBytes -= usage.SizeBytes[0]
		usage.FirstDay, usage.Days, usage.SizeBytes = usage.Days[0]+1, usage.Days[1:], usage.SizeBytes[1:]
	}
	return t.saveUsage()
}

func (t *table) saveUsage() error {
	if len(t.usage.Days) == 0 {
		return nil
	}
	_, err := kv.WriteMessage(t.store, []byte(usagePrefix+t.prefix), t.usage)
	return err
}
