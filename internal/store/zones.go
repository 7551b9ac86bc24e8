package store

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// zoneOffsets decides which entries carry the UTC offsets of the depots' time
// zones. Offsets change on a full minute only, so the first entry of each minute
// carries them, and no entry's time is ever evaluated with an outdated offset.
type zoneOffsets struct {
	locations map[string]*time.Location
	// proposedMinute is zero if the next entry must carry the offsets.
	proposedMinute time.Time
}

func newZoneOffsets() zoneOffsets {
	return zoneOffsets{locations: map[string]*time.Location{}}
}

func (z *zoneOffsets) addZone(name string, location *time.Location) {
	if z.locations[name] == nil {
		z.locations[name] = location
		z.proposedMinute = time.Time{}
	}
}

func (z *zoneOffsets) areDue(now time.Time) bool {
	return !now.Truncate(time.Minute).Equal(z.proposedMinute)
}

func (z *zoneOffsets) getOffsets(now time.Time) []*wire.ZoneOffset {
	var offsets []*wire.ZoneOffset
	for name, location := range z.locations {
		_, seconds := now.In(location).Zone()
		offsets = append(offsets, &wire.ZoneOffset{TimeZone: name, UtcOffsetSeconds: int32(seconds)})
	}
	return offsets
}

func (z *zoneOffsets) markProposed(now time.Time) {
	z.proposedMinute = now.Truncate(time.Minute)
}
