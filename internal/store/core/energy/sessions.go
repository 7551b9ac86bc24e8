package energy

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// connectorUpdate applies one connector's readings.
type connectorUpdate struct {
	*application
	connector *wire.ConnectorReadings
	account   *wire.ConnectorAccount
	// isOvertaken is set if this report or a later one has already had the connector.
	isOvertaken bool
	// isMoved is set for an element of the report's MovedConnectors.
	isMoved bool
	// successorStart is set for late readings without an id. It is the time of the latest owner's first one.
	successorStart int64
	// earlierHandovers precede the one that takes the late readings.
	earlierHandovers []*wire.ConnectorHandover
	gaps             []gap
	// missedWh is what the registers have shown beyond the sessions.
	missedWh int64
}

func (a *application) applyConnector(connector *wire.ConnectorReadings) error {
	key, u := buildConnectorKey(connectorPrefix, connector), connectorUpdate{application: a, connector: connector, account: &wire.ConnectorAccount{}}
	if _, err := kv.ReadMessage(a.store, key, u.account); err != nil {
		return err
	}
	u.isOvertaken = cmp.Or(cmp.Compare(a.report.Epoch, u.account.Epoch), cmp.Compare(a.report.Number, u.account.ReportNumber)) <= 0
	if err := u.applyOwnerChange(); err != nil {
		return err
	}
	if !u.isOvertaken {
		if a.report.Epoch > u.account.Epoch {
			u.account.ObservedUntil = 0
		}
		u.account.Epoch, u.account.ReportNumber = a.report.Epoch, a.report.Number
	}
	u.recordFormerDepot()
	idleReadings := u.groupIdleReadings()
	u.applyIdleReadings(idleReadings[0])
	isOvertaken := u.isOvertaken
	for index, reading := range connector.Readings {
		if u.isOvertaken = isOvertaken; isOvertaken && u.isNewestObservation(reading) {
			u.isOvertaken, u.account.ObservedUntil = false, reading.UnixMicros
		}
		apply := u.applyIdentifiedReading
		if reading.SessionId == 0 {
			apply = u.applyUnidentifiedReading
		}
		found, hasGap := u.findGap(reading)
		if err := apply(reading); err != nil {
			return err
		}
		if found.session = u.getLatest(); hasGap {
			u.gaps = append(u.gaps, found)
		}
		u.applyIdleReadings(idleReadings[index+1])
	}
	if err := u.markGaps(); err != nil {
		return err
	}
	_, err := kv.WriteMessage(a.store, key, u.account)
	return err
}

// getLatest returns nil if the connector has had no session.
func (u *connectorUpdate) getLatest() *wire.SessionAccount {
	if count := len(u.account.Sessions); count > 0 {
		return u.account.Sessions[count-1]
	}
	return nil
}

func (u *connectorUpdate) applyIdentifiedReading(reading *wire.SessionReading) error {
	sessions := u.account.Sessions
	if index := slices.IndexFunc(sessions, func(known *wire.SessionAccount) bool { return known.Reading.SessionId == reading.SessionId }); index >= 0 {
		return u.advanceSession(sessions[index], reading)
	}
	// A session may be reported after a later one. If it is older than all that are remembered, it may have been counted.
	index := slices.IndexFunc(sessions, func(known *wire.SessionAccount) bool {
		return known.Reading.Start > cmp.Or(reading.Start, reading.UnixMicros)
	})
	switch {
	case index < 0 || !reading.HasEnded && !u.isOvertaken:
		return u.appendSession(reading)
	case index == 0 && u.account.SessionCount > uint64(len(sessions)):
		return u.applyForgottenReading(reading)
	}
	isSettled := u.isGapSettled(index)
	session := u.insertSession(index, reading, 0)
	session.IsSettled = isSettled
	return u.advanceSession(session, reading)
}

// applyUnidentifiedReading takes a fall of the energy as the start of another session. That needs the readings in their order,
// so those of an overtaken report are left to applyOwnerChange.
func (u *connectorUpdate) applyUnidentifiedReading(reading *wire.SessionReading) error {
	if u.isOvertaken || reading.UnixMicros < u.account.ObservedUntil {
		return nil
	}
	if latest := u.getUnidentifiedSession(); latest != nil {
		if u.continuesSession(latest.Reading, reading) {
			return u.advanceSession(latest, reading)
		}
		latest.IsReset = true
		if err := u.closeSession(latest); err != nil {
			return err
		}
	}
	if reading.HasEnded && reading.EnergyWh == 0 {
		return nil
	}
	return u.appendSession(reading)
}

// newSession gives a session without a start the latest one that its energy allows, from earliestStart on.
func (u *connectorUpdate) newSession(reading *wire.SessionReading, earliestStart int64) *wire.SessionAccount {
	minDurationMicros := reading.EnergyWh * time.Hour.Microseconds() / int64(u.connector.MaxWatts)
	start := cmp.Or(reading.Start, max(reading.UnixMicros-min(minDurationMicros, maxSpanMicros), min(earliestStart, reading.UnixMicros)))
	u.account.SessionCount++
	return &wire.SessionAccount{
		DepotId: u.report.DepotId, Number: u.account.SessionCount, Reading: &wire.SessionReading{SessionId: reading.SessionId, Start: start, UnixMicros: start},
	}
}

func (u *connectorUpdate) insertSession(index int, reading *wire.SessionReading, earliestStart int64) *wire.SessionAccount {
	session := u.newSession(reading, earliestStart)
	sessions := slices.Insert(slices.Clone(u.account.Sessions), index, session)
	u.account.Sessions = sessions[max(len(sessions)-wire.MaxRepeatedSessionCount, 0):]
	return session
}

func (u *connectorUpdate) appendSession(reading *wire.SessionReading) error {
	previous := u.getLatest()
	session := u.insertSession(len(u.account.Sessions), reading, previous.GetReading().GetUnixMicros())
	if previous != nil {
		if err := u.closeSession(previous); err != nil {
			return err
		}
	}
	return u.advanceSession(session, reading)
}

// closeSession ends a session that another has followed.
func (u *connectorUpdate) closeSession(session *wire.SessionAccount) error {
	if session.Reading.HasEnded {
		return nil
	}
	return u.updateRecord(session, func(record *wire.ChargingSession) { record.HasEnded, record.LacksFinalReading = true, true })
}

// advanceSession counts the energy by which reading exceeds all earlier ones of the session.
func (u *connectorUpdate) advanceSession(session *wire.SessionAccount, reading *wire.SessionReading) error {
	highest, added := session.Reading, &wire.EnergyAmount{}
	riseWh := reading.EnergyWh - highest.EnergyWh
	if riseWh > 0 {
		distributeEnergy(u.report, highest.UnixMicros, reading.UnixMicros, riseWh, func(intervalStart int64, part *wire.EnergyAmount) {
			if addAmount(added, part); !session.IsSettled {
				addAmount(u.getAddition(intervalStart).Amount, part)
			}
		})
		highest.EnergyWh = reading.EnergyWh
	}
	// An idle charger repeats the end, and each owner dates it a little differently.
	if riseWh > 0 || !highest.HasEnded {
		highest.UnixMicros = max(highest.UnixMicros, reading.UnixMicros)
	}
	isLatest := session == u.getLatest()
	// A gateway with the handover of a backup may know less of the session than its record has.
	reportsMissingEnd := reading.LacksFinalReading && !migrate.NoMissingEnds.AppliesTo(u.formatVersion)
	isEndMissing := reportsMissingEnd && (!highest.HasEnded || riseWh >= 0)
	keepsEnd := !migrate.ChangeableEndedSessions.AppliesTo(u.formatVersion)
	// A session without an id goes on after its end if its vehicle resumes.
	highest.HasEnded = reading.HasEnded || highest.HasEnded && (u.isOvertaken || !isLatest || keepsEnd && reading.SessionId != 0)
	session.IsRemoved = false
	if highest.StartRegisterWh == nil && reading.StartRegisterWh != nil {
		highest.StartRegisterWh = new(*reading.StartRegisterWh)
		if index := slices.Index(u.account.Sessions, session); index >= 0 && !session.IsSettled {
			u.settleSessions(index, *reading.StartRegisterWh, highest.Start)
		}
	}
	return u.updateRecord(session, func(record *wire.ChargingSession) {
		addAmount(record.Amount, added)
		// Each owner looks up the vehicles of the repeated sessions in its own registry. Only a late stop may still name one.
		if !keepsEnd || !record.HasEnded || record.VehicleId == "" && riseWh > 0 {
			record.VehicleId = cmp.Or(reading.VehicleId, record.VehicleId)
		}
		record.LastUnixMicros = highest.UnixMicros
		record.HasEnded = highest.HasEnded || !isLatest
		record.LacksFinalReading = !highest.HasEnded && !isLatest || isEndMissing || reportsMissingEnd && record.LacksFinalReading
	})
}

func (u *connectorUpdate) updateRecord(session *wire.SessionAccount, update func(*wire.ChargingSession)) error {
	record := &wire.ChargingSession{Amount: &wire.EnergyAmount{}}
	return u.sessions.updateRecord(getDay(session.Reading.Start), buildSessionKey(u.connector, session), record, func() {
		if update(record); !migrate.NoLateSessions.AppliesTo(u.formatVersion) {
			record.SessionId = session.Reading.SessionId
		}
	})
}
