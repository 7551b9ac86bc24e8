package energy

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A site node's spool may arrive days late, when other owners have served its chargers, or those have moved to other depots.

const (
	// maxScannedSessionCount bounds the search for one reading's record, since a stolen site could fill that time with records (D12).
	maxScannedSessionCount = 1024
	maxFormerDepotCount    = 8
)

// applyForgottenReading takes a session that is older than all in the account. Only the records show whether it has been counted.
func (u *connectorUpdate) applyForgottenReading(reading *wire.SessionReading) error {
	if reading.Start == 0 || migrate.NoLateSessions.AppliesTo(u.formatVersion) {
		return nil
	}
	depotIDs := []string{u.report.DepotId}
	for _, known := range u.account.Sessions {
		if !slices.Contains(depotIDs, known.DepotId) {
			depotIDs = append(depotIDs, known.DepotId)
		}
	}
	var session *wire.SessionAccount
	for _, depotID := range depotIDs {
		record, isCertain, err := u.findRecord(depotID, reading)
		if err != nil || !isCertain || record != nil && depotID != u.report.DepotId {
			return err
		}
		if record != nil {
			session = &wire.SessionAccount{DepotId: depotID, Number: record.Number, Reading: &wire.SessionReading{
				SessionId: reading.SessionId, Start: record.Start, UnixMicros: record.LastUnixMicros,
				EnergyWh: record.Amount.GetEnergyWh(), HasEnded: record.HasEnded && !record.LacksFinalReading,
			}}
			break
		}
	}
	if session == nil {
		session = u.newSession(reading, 0)
	}
	// The registers of the later sessions have added this energy to the intervals.
	session.IsSettled = slices.ContainsFunc(u.account.Sessions, func(known *wire.SessionAccount) bool { return known.Reading.StartRegisterWh != nil })
	return u.advanceSession(session, reading)
}

// findRecord returns the depot's record of the reading's session, or nil. Each owner dates a start a little differently.
// isCertain is false if a record without an id may be that session's, or if the search was cut short.
func (u *connectorUpdate) findRecord(depotID string, reading *wire.SessionReading) (found *wire.ChargingSession, isCertain bool, err error) {
	from, until := max(reading.Start-maxDatingError.Microseconds(), 0), reading.Start+maxDatingError.Microseconds()
	var decodeErr error
	scannedCount, hasUnidentified := 0, false
	visit := func(key, value []byte) bool {
		scannedCount++
		if record := decodeSessionKey(key); record.ChargerId == u.connector.ChargerId && record.ConnectorId == u.connector.ConnectorId {
			decodeErr = record.UnmarshalVT(value)
			if hasUnidentified = hasUnidentified || record.SessionId == 0; record.SessionId == reading.SessionId {
				found = record
			}
		}
		return found == nil && decodeErr == nil && scannedCount <= maxScannedSessionCount
	}
	for day := getDay(from); day <= getDay(until) && found == nil && cmp.Or(err, decodeErr) == nil; day++ {
		err = u.store.Scan(kv.Range{Start: buildStartKey(sessionPrefix, day, depotID, from), End: buildStartKey(sessionPrefix, day, depotID, until)}, visit)
	}
	return found, found != nil || !hasUnidentified && scannedCount <= maxScannedSessionCount, cmp.Or(err, decodeErr)
}

// recordFormerDepot precedes the readings of a report.
func (u *connectorUpdate) recordFormerDepot() {
	latest, ids := u.getLatest(), u.account.FormerDepotIds
	if latest != nil && latest.DepotId != u.report.DepotId && !slices.Contains(ids, latest.DepotId) && !migrate.NoLateSessions.AppliesTo(u.formatVersion) {
		ids = append(ids, latest.DepotId)
		u.account.FormerDepotIds = ids[max(len(ids)-maxFormerDepotCount, 0):]
	}
}

func (a *application) buildMemberKey(chargerID string) []byte {
	return append(appendID([]byte(memberPrefix), a.report.DepotId), chargerID...)
}

// recordSiteChargers saves which chargers a site's depot has had.
func (a *application) recordSiteChargers() error {
	if migrate.NoLateSessions.AppliesTo(a.formatVersion) {
		return nil
	}
	for _, chargerID := range a.report.ChargerIds {
		if _, err := kv.WriteMessage(a.store, a.buildMemberKey(chargerID), &wire.DepotAccount{Epoch: a.report.Epoch}); err != nil {
			return err
		}
	}
	return nil
}

// hasHadCharger reports whether the report's depot has listed the connector's charger, or has had a session at it.
func (u *connectorUpdate) hasHadCharger() (bool, error) {
	isOwn := func(known *wire.SessionAccount) bool { return known.DepotId == u.report.DepotId }
	if slices.Contains(u.account.FormerDepotIds, u.report.DepotId) || slices.ContainsFunc(u.account.Sessions, isOwn) {
		return true, nil
	}
	listing := &wire.DepotAccount{}
	_, err := kv.ReadMessage(u.store, u.buildMemberKey(u.connector.ChargerId), listing)
	return listing.Epoch != 0, err
}

// applyMovedConnectors counts their sessions in the site's depot, if that has had their charger.
// It changes no other depot's session, no register, and not the position of an account (D12).
func (a *application) applyMovedConnectors() error {
	if migrate.NoLateSessions.AppliesTo(a.formatVersion) {
		return nil
	}
	for _, connector := range a.report.MovedConnectors {
		u := connectorUpdate{application: a, connector: connector.CloneVT(), account: &wire.ConnectorAccount{}, isOvertaken: true, isMoved: true}
		if err := u.applyMovedConnector(); err != nil {
			return err
		}
	}
	return nil
}

func (u *connectorUpdate) applyMovedConnector() error {
	key := buildConnectorKey(connectorPrefix, u.connector)
	if _, err := kv.ReadMessage(u.store, key, u.account); err != nil {
		return err
	}
	if hasHadCharger, err := u.hasHadCharger(); err != nil || !hasHadCharger {
		return err
	}
	for _, reading := range u.connector.Readings {
		if reading.StartRegisterWh = nil; reading.SessionId == 0 || u.concernsOtherDepot(reading) {
			continue
		}
		if err := u.applyIdentifiedReading(reading); err != nil {
			return err
		}
	}
	if err := u.applyMovedReadings(u.listUnidentifiedReadings()); err != nil {
		return err
	}
	_, err := kv.WriteMessage(u.store, key, u.account)
	return err
}

// applyMovedReadings takes those without an id. They precede the readings of the new depot, if that has had any.
func (u *connectorUpdate) applyMovedReadings(readings []*wire.SessionReading) error {
	if len(readings) == 0 {
		return nil
	}
	if u.report.Epoch < u.account.Epoch {
		return u.applyLateReadings(readings)
	}
	if latest := u.getLatest(); latest != nil && latest.DepotId != u.report.DepotId {
		return nil
	}
	u.isOvertaken = false
	for _, reading := range readings {
		if err := u.applyUnidentifiedReading(reading); err != nil {
			return err
		}
	}
	return nil
}

// concernsOtherDepot reports whether another depot has counted the reading's session, or has the latest one and that would end.
func (u *connectorUpdate) concernsOtherDepot(reading *wire.SessionReading) bool {
	for _, known := range u.account.Sessions {
		if known.Reading.SessionId == reading.SessionId {
			return known.DepotId != u.report.DepotId
		}
	}
	latest := u.getLatest()
	return latest != nil && latest.DepotId != u.report.DepotId && latest.Reading.Start <= cmp.Or(reading.Start, reading.UnixMicros)
}
