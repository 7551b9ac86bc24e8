package energy

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// connectorUpdate applies one connector's readings.
type connectorUpdate struct {
	*application
	connector *wire.ConnectorReadings
	account   *wire.ConnectorAccount
	// isOvertaken is set if this report or a later one has already had the connector.
	isOvertaken bool
}

func (a *application) applyConnector(connector *wire.ConnectorReadings) error {
	key, u := buildConnectorKey(connector), connectorUpdate{application: a, connector: connector, account: &wire.ConnectorAccount{}}
	if _, err := kv.ReadMessage(a.store, key, u.account); err != nil {
		return err
	}
	if u.isOvertaken = cmp.Or(cmp.Compare(a.report.Epoch, u.account.Epoch), cmp.Compare(a.report.Number, u.account.ReportNumber)) <= 0; !u.isOvertaken {
		u.account.Epoch, u.account.ReportNumber = a.report.Epoch, a.report.Number
	}
	for _, reading := range connector.Readings {
		apply := u.applyIdentifiedReading
		if reading.SessionId == 0 {
			apply = u.applyUnidentifiedReading
		}
		if err := apply(reading); err != nil {
			return err
		}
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
		return nil
	}
	session := u.insertSession(index, reading, 0)
	session.IsSettled = index > 0 && sessions[index-1].IsSettled
	return u.advanceSession(session, reading)
}

// applyUnidentifiedReading takes a fall of the energy as the start of another session. That needs the readings in their order.
func (u *connectorUpdate) applyUnidentifiedReading(reading *wire.SessionReading) error {
	if u.isOvertaken {
		return nil
	}
	if latest := u.getLatest(); latest != nil && latest.Reading.SessionId == 0 && !latest.IsReset {
		// A full vehicle that resumes is reported at once, and so with at most a minute's energy more.
		riseWh := reading.EnergyWh - latest.Reading.EnergyWh
		isNewVehicle := latest.Reading.HasEnded && (riseWh > int64(u.connector.MaxWatts)/60 || !reading.HasEnded && reading.EnergyWh == 0)
		if riseWh >= 0 && !isNewVehicle {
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

// insertSession gives a session without a start the latest one that its energy allows, from earliestStart on.
func (u *connectorUpdate) insertSession(index int, reading *wire.SessionReading, earliestStart int64) *wire.SessionAccount {
	minDurationMicros := reading.EnergyWh * time.Hour.Microseconds() / int64(u.connector.MaxWatts)
	start := cmp.Or(reading.Start, max(reading.UnixMicros-min(minDurationMicros, maxSpanMicros), min(earliestStart, reading.UnixMicros)))
	u.account.SessionCount++
	session := &wire.SessionAccount{
		DepotId: u.report.DepotId, Number: u.account.SessionCount, Reading: &wire.SessionReading{SessionId: reading.SessionId, Start: start, UnixMicros: start},
	}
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
	// A session goes on after its end if its vehicle resumes.
	highest.HasEnded = reading.HasEnded || highest.HasEnded && (u.isOvertaken || !isLatest)
	if highest.StartRegisterWh == nil && reading.StartRegisterWh != nil {
		highest.StartRegisterWh = new(*reading.StartRegisterWh)
		u.settlePredecessors(session)
	}
	return u.updateRecord(session, func(record *wire.ChargingSession) {
		addAmount(record.Amount, added)
		record.LastUnixMicros, record.VehicleId = highest.UnixMicros, cmp.Or(reading.VehicleId, record.VehicleId)
		record.HasEnded, record.LacksFinalReading = highest.HasEnded || !isLatest, !highest.HasEnded && !isLatest
	})
}

// settlePredecessors adds to the depot's intervals what the register has counted before session, and no session
// since the previous one with a register has. That is the energy of sessions, or of their ends, that were not reported.
func (u *connectorUpdate) settlePredecessors(session *wire.SessionAccount) {
	predecessors := u.account.Sessions[:max(slices.Index(u.account.Sessions, session), 0)]
	missedWh, first := session.Reading.GetStartRegisterWh(), len(predecessors)-1
	for ; first >= 0; first-- {
		if missedWh -= predecessors[first].Reading.EnergyWh; predecessors[first].Reading.StartRegisterWh != nil {
			break
		}
	}
	if first < 0 || session.IsSettled {
		return
	}
	missedWh -= predecessors[first].Reading.GetStartRegisterWh()
	start, end := predecessors[first].Reading.UnixMicros, session.Reading.Start
	// A register that has fallen, or risen by more than the charger can draw, is that of another meter.
	if maxWh := float64(u.connector.MaxWatts) * (time.Duration(max(end-start, 0)) * time.Microsecond).Hours(); missedWh < 0 || float64(missedWh) > maxWh {
		return
	}
	for _, predecessor := range predecessors[first:] {
		predecessor.IsSettled = true
	}
	distributeEnergy(u.report, start, end, missedWh, func(intervalStart int64, part *wire.EnergyAmount) {
		addAmount(u.getAddition(intervalStart).Amount, part)
	})
}

func (u *connectorUpdate) updateRecord(session *wire.SessionAccount, update func(*wire.ChargingSession)) error {
	record := &wire.ChargingSession{Amount: &wire.EnergyAmount{}}
	return u.sessions.updateRecord(getDay(session.Reading.Start), buildSessionKey(u.connector, session), record, func() { update(record) })
}
