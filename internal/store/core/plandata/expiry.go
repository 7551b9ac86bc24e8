package plandata

import (
	"encoding/binary"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

const (
	// DepartureRetention is how long a past departure is kept, since its vehicle may leave late.
	DepartureRetention = 24 * time.Hour
	// maxExpiryCount bounds the work of one call to a few milliseconds.
	maxExpiryCount = 500
	// timeKeyBytes is the length of a key of departureTimes without its id.
	timeKeyBytes = 8
)

// ExpireDepartures deletes some of the departures that are DepartureRetention old at unixMicros, oldest first.
func (t *Table) ExpireDepartures(unixMicros int64) []Change {
	if t.departureTimes.GetLength() == 0 {
		return nil
	}
	var changes []Change
	for key := range t.departureTimes.Ascend("") {
		if len(changes) == maxExpiryCount || int64(binary.BigEndian.Uint64(key)) > unixMicros-DepartureRetention.Microseconds() {
			break
		}
		changes = append(changes, Change{Old: t.GetItem(planning.KindDeparture, string(key[timeKeyBytes:]))})
	}
	t.applyChanges(changes)
	return changes
}
