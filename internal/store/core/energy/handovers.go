package energy

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Only their order separates sessions without an id. So the store remembers the readings on both sides of each change of the owner,
// and inserts the former owner's late readings between them. The successor has counted its first session from 0 Wh, or as a
// continuation, so late readings add energy only in the sessions that ended before that one.

const (
	maxHandoverCount = 8
	// maxReorderSeconds is how far two owners' dates may misorder their readings.
	maxReorderSeconds = 5
)

// continuesSession reports whether next is of the same session as previous. Neither has an id.
func (u *connectorUpdate) continuesSession(previous, next *wire.SessionReading) bool {
	// A full vehicle that resumes is reported at once, and so with at most a minute's energy more.
	riseWh := next.EnergyWh - previous.EnergyWh
	isNewVehicle := previous.HasEnded && (riseWh > int64(u.connector.MaxWatts)/60 || !next.HasEnded && next.EnergyWh == 0)
	return riseWh >= 0 && !isNewVehicle
}

// getUnidentifiedSession returns the session that a reading without an id may continue, or nil.
func (u *connectorUpdate) getUnidentifiedSession() *wire.SessionAccount {
	if latest := u.getLatest(); latest != nil && latest.Reading.SessionId == 0 && !latest.IsReset {
		return latest
	}
	return nil
}

// updateHandovers saves the connector's handovers after update, unless that leaves none.
func (u *connectorUpdate) updateHandovers(update func(*wire.ConnectorHandovers) error) error {
	key, stored := buildConnectorKey(handoverPrefix, u.connector), &wire.ConnectorHandovers{}
	if _, err := kv.ReadMessage(u.store, key, stored); err != nil {
		return err
	}
	if err := update(stored); err != nil || len(stored.Handovers) == 0 {
		return err
	}
	_, err := kv.WriteMessage(u.store, key, stored)
	return err
}

// applyOwnerChange precedes the report's readings and the update of the account's position.
func (u *connectorUpdate) applyOwnerChange() error {
	if u.report.Epoch == u.account.Epoch || migrate.NoLateReports.AppliesTo(u.formatVersion) {
		return nil
	}
	unidentified := u.listUnidentifiedReadings()
	switch {
	case len(unidentified) == 0:
		return nil
	case u.isOvertaken:
		return u.applyLateReadings(unidentified)
	}
	return u.recordHandover(unidentified[0])
}

// isNewestObservation reports whether a site node has taken a reading without an id after all that the account has.
// Only such a report is ordered by its dates: an owner that was frozen dates an old Status by its arrival.
func (u *connectorUpdate) isNewestObservation(reading *wire.SessionReading) bool {
	isObserved := u.report.IsObserved && !migrate.NoLateReports.AppliesTo(u.formatVersion)
	return isObserved && reading.SessionId == 0 && reading.UnixMicros > max(u.getLatest().GetReading().GetUnixMicros(), u.account.ObservedUntil, u.successorStart)
}

func (u *connectorUpdate) listUnidentifiedReadings() []*wire.SessionReading {
	return slices.DeleteFunc(slices.Clone(u.connector.Readings), func(reading *wire.SessionReading) bool { return reading.SessionId != 0 })
}

func (u *connectorUpdate) recordHandover(first *wire.SessionReading) error {
	handover := &wire.ConnectorHandover{Epoch: u.report.Epoch, FirstReading: first, FormerEpoch: u.account.Epoch, FormerNumber: u.account.ReportNumber}
	if session := u.getUnidentifiedSession(); session != nil {
		handover.FormerSession, handover.FormerReading, handover.SharesRecord = session, session.Reading, u.continuesSession(session.Reading, first)
	}
	return u.updateHandovers(func(stored *wire.ConnectorHandovers) error {
		stored.Handovers = append(stored.Handovers[max(len(stored.Handovers)+1-maxHandoverCount, 0):], handover)
		return nil
	})
}

// applyLateReadings takes the readings without an id of an overtaken report.
func (u *connectorUpdate) applyLateReadings(readings []*wire.SessionReading) error {
	return u.updateHandovers(func(stored *wire.ConnectorHandovers) error {
		if count := len(stored.Handovers); count > 0 {
			u.successorStart = stored.Handovers[count-1].FirstReading.UnixMicros
		}
		index := slices.IndexFunc(stored.Handovers, func(handover *wire.ConnectorHandover) bool { return handover.Epoch > u.report.Epoch })
		if index < 0 {
			return nil
		}
		handover := stored.Handovers[index]
		if cmp.Or(cmp.Compare(u.report.Epoch, handover.FormerEpoch), cmp.Compare(u.report.Number, handover.FormerNumber)) <= 0 {
			return nil
		}
		if u.isMoved && handover.FormerSession != nil && handover.FormerSession.DepotId != u.report.DepotId { // D12
			return nil
		}
		if readings[0].UnixMicros >= handover.FirstReading.UnixMicros {
			return nil
		}
		if u.earlierHandovers = stored.Handovers[:index]; u.report.Epoch > handover.FormerEpoch {
			earlier, err := u.splitHandover(stored.Handovers[index:], readings[0])
			if err != nil {
				return err
			}
			stored.Handovers, index = slices.Insert(stored.Handovers, index, earlier), index+1
		}
		handover.FormerEpoch, handover.FormerNumber, u.earlierHandovers = u.report.Epoch, u.report.Number, stored.Handovers[:index]
		err := u.insertReadings(stored.Handovers[index:], readings)
		stored.Handovers = stored.Handovers[max(len(stored.Handovers)-maxHandoverCount, 0):]
		return err
	})
}

// splitHandover takes the first reading of an owner between the two of handovers[0]. It returns the handover to that owner, for the readings that are later still.
func (u *connectorUpdate) splitHandover(handovers []*wire.ConnectorHandover, first *wire.SessionReading) (*wire.ConnectorHandover, error) {
	later := handovers[0]
	continues := later.FormerReading != nil && u.continuesSession(later.FormerReading, first)
	if later.FormerReading != nil && !continues {
		if err := u.countFormerSession(handovers, []*wire.SessionReading{later.FormerReading}); err != nil {
			return nil, err
		}
	}
	earlier := later.CloneVT()
	earlier.Epoch, earlier.FirstReading = u.report.Epoch, first
	if !continues || later.FormerSession == nil {
		later.FormerSession, later.FormerReading = nil, nil
	}
	return earlier, nil
}

// insertReadings inserts readings into the first of handovers. It omits those from the time of the successor, which has its own.
func (u *connectorUpdate) insertReadings(handovers []*wire.ConnectorHandover, readings []*wire.SessionReading) error {
	handover := handovers[0]
	var sessionReadings []*wire.SessionReading
	if handover.FormerReading != nil {
		sessionReadings = append(sessionReadings, handover.FormerReading)
	}
	for _, reading := range readings {
		if reading.UnixMicros >= handover.FirstReading.UnixMicros {
			break
		}
		if len(sessionReadings) > 0 && !u.continuesSession(handover.FormerReading, reading) {
			if err := u.countFormerSession(handovers, sessionReadings); err != nil {
				return err
			}
			handover.FormerSession, sessionReadings = nil, nil
		}
		handover.FormerReading, sessionReadings = reading, append(sessionReadings, reading)
	}
	if len(sessionReadings) == 0 || u.mayShareSession(handover.FormerReading, handover.FirstReading) {
		return nil
	}
	return u.countFormerSession(handovers, sessionReadings)
}

// mayShareSession is continuesSession for the readings of two owners, whose order is uncertain.
func (u *connectorUpdate) mayShareSession(former, first *wire.SessionReading) bool {
	fallWh := former.EnergyWh - first.EnergyWh
	return u.continuesSession(former, first) || first.EnergyWh > 0 && fallWh > 0 && fallWh <= int64(u.connector.MaxWatts)*maxReorderSeconds/3600
}

// countFormerSession takes readings of one session that ended before the first of handovers.
func (u *connectorUpdate) countFormerSession(handovers []*wire.ConnectorHandover, readings []*wire.SessionReading) error {
	handover, last := handovers[0], readings[len(readings)-1]
	if handover.FormerSession == nil {
		if last.HasEnded && last.EnergyWh == 0 {
			return nil
		}
		handover.FormerSession = u.newSession(readings[0], 0)
	}
	if handover.SharesRecord {
		if err := u.splitRecord(handovers, last.UnixMicros); err != nil {
			return err
		}
	}
	// After splitHandover, two handovers can refer to one record. The first to count in it decides whether it is shared.
	for _, other := range slices.Concat(u.earlierHandovers, handovers[1:]) {
		if other.FormerSession.GetNumber() != handover.FormerSession.Number {
			continue
		}
		if other.SharesRecord = other.Epoch < handover.Epoch; !other.SharesRecord {
			other.FormerSession = nil
		}
	}
	for _, reading := range readings {
		if err := u.advanceSession(handover.FormerSession, reading); err != nil {
			return err
		}
	}
	return nil
}

// splitRecord moves the successor's session to a record of its own, from earliestStart on. It was taken for a
// continuation of the former session, so the energy that the two have in common was counted only once.
func (u *connectorUpdate) splitRecord(handovers []*wire.ConnectorHandover, earliestStart int64) error {
	former, first := handovers[0].FormerSession, handovers[0].FirstReading
	successor, counted := u.newSession(first, earliestStart), former.Reading
	handovers[0].SharesRecord = false
	var moved *wire.ChargingSession
	err := u.updateRecord(former, func(record *wire.ChargingSession) {
		moved, record.Amount, record.LastUnixMicros = record.CloneVT(), &wire.EnergyAmount{}, counted.UnixMicros
		distributeEnergy(u.report, counted.Start, counted.UnixMicros, counted.EnergyWh, func(_ int64, part *wire.EnergyAmount) { addAmount(record.Amount, part) })
	})
	if err != nil || moved == nil { // The day of the record has been deleted.
		return err
	}
	distributeEnergy(u.report, successor.Reading.Start, first.UnixMicros, counted.EnergyWh, func(intervalStart int64, part *wire.EnergyAmount) {
		addAmount(u.getAddition(intervalStart).Amount, part)
	})
	references := slices.Clone(u.account.Sessions)
	for _, later := range handovers[1:] {
		references = append(references, later.FormerSession)
	}
	for _, session := range references {
		if session.GetNumber() == former.Number {
			session.DepotId, session.Number, session.Reading.Start = successor.DepotId, successor.Number, successor.Reading.Start
		}
	}
	return u.updateRecord(successor, func(record *wire.ChargingSession) {
		record.Amount, record.LastUnixMicros, record.HasEnded, record.LacksFinalReading = moved.Amount, moved.LastUnixMicros, moved.HasEnded, moved.LacksFinalReading
	})
}
