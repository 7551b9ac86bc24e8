package energy

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A native charger that was cut off may have had sessions that it never reports. No rule can recover those, so the records say where they may be missing.

// maxTakeoverSpan is how far a new owner's first reading of a running session can be from the previous owner's last report of it.
const maxTakeoverSpan = 2 * time.Minute

// gap is a time in which a connector may have had unreported sessions.
type gap struct {
	from, until int64
	// session is the connector's latest after the gap, or nil.
	session *wire.SessionAccount
}

// findGap precedes the reading. It leaves the gap's session unset.
func (u *connectorUpdate) findGap(reading *wire.SessionReading) (found gap, exists bool) {
	if reading.UnobservedSince == nil || u.isOvertaken || migrate.UnmarkedGaps.AppliesTo(u.formatVersion) {
		return found, false
	}
	latest := u.getLatest()
	found = gap{from: cmp.Or(*reading.UnobservedSince, latest.GetReading().GetUnixMicros()), until: cmp.Or(reading.Start, reading.UnixMicros)}
	if found.from <= 0 || found.from >= found.until {
		return found, false
	}
	if reading.SessionId == 0 {
		return found, u.mayHideSessions(reading, time.Duration(found.until-found.from)*time.Microsecond)
	}
	// A charger that has had no session lists no ended one.
	isKnown := func(known *wire.SessionAccount) bool { return known.Reading.SessionId == reading.SessionId }
	return found, !slices.ContainsFunc(u.account.Sessions, isKnown) && (latest != nil || reading.HasEnded) && latest.GetReading().GetStart() <= found.until
}

// mayHideSessions reports whether a reading without an id, which follows a gap of duration, fits more than one history.
func (u *connectorUpdate) mayHideSessions(reading *wire.SessionReading, duration time.Duration) bool {
	previous := u.getUnidentifiedSession().GetReading()
	riseWh := reading.EnergyWh - previous.GetEnergyWh()
	fitsInto := func(energyWh int64, span time.Duration) bool {
		return energyWh >= 0 && float64(energyWh) <= float64(u.connector.MaxWatts)*span.Hours()
	}
	// An owner reports nothing while the energy stands still, so a vehicle may have resumed or arrived during the takeover itself.
	fitsTakeover := duration <= maxTakeoverSpan || fitsInto(riseWh, maxTakeoverSpan) || !reading.HasEnded && fitsInto(reading.EnergyWh, maxTakeoverSpan)
	switch {
	case *reading.UnobservedSince == 0 && fitsTakeover:
		return false
	case reading.EnergyWh == 0 || previous == nil:
		return true
	}
	// A session with more energy than fits into the gap has begun before it.
	return riseWh != 0 && (!u.continuesSession(previous, reading) || fitsInto(reading.EnergyWh, duration))
}

// markGaps follows the connector's readings. A register that spans a gap completes the intervals, and shows whether any energy is unlisted.
func (u *connectorUpdate) markGaps() error {
	for _, found := range u.gaps {
		index := slices.Index(u.account.Sessions, found.session)
		isSettled := index >= 0 && u.isGapSettled(index)
		for start := wire.GetEnergyIntervalStart(max(found.from, found.until-maxSpanMicros)); !isSettled && start < found.until; start += intervalMicros {
			u.getAddition(start).HasGap = true
		}
		if found.session == nil || isSettled && u.missedWh == 0 {
			continue
		}
		if err := u.updateRecord(found.session, func(record *wire.ChargingSession) { record.HasGap = true }); err != nil {
			return err
		}
	}
	return nil
}
