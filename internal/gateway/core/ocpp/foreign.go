package ocpp

import (
	"cmp"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has the parts of a setup that remove foreign profiles at the risk of removing the gateway's own.

// selectSingleProfile selects it as a default profile. As a maximum profile it has the guard's level, or can only lower the limit.
func selectSingleProfile() clearCriteria {
	return clearCriteria{id: singleProfileID, purpose: purposeTransactionDefault, level: new(int32(guardLevel))}
}

// mayMatchOwnProfile is true for an id, which some firmware ignores, and for a connector, to which some copies a default profile.
func (c clearCriteria) mayMatchOwnProfile() bool {
	return c.id != 0 || c.connector != nil
}

// clearAll calls next once the charger holds no profile that matches any of remaining.
func (s *Session) clearAll(remaining []clearCriteria, next func()) {
	if len(remaining) == 0 {
		next()
		return
	}
	s.queueClear(remaining[0], func(hasRemoved bool) {
		mayLackOwn := hasRemoved && remaining[0].mayMatchOwnProfile()
		s.restoreLease(mayLackOwn)
		if mayLackOwn && s.setup.hasGuard {
			s.setup.hasGuard = false
			s.writeGuard(false, func(time.Time) { s.clearAll(remaining[1:], next) })
		} else {
			s.clearAll(remaining[1:], next)
		}
	})
}

// clearAboveSingleProfile removes what would override the only profile of a charger without a guard.
func (s *Session) clearAboveSingleProfile() {
	s.queueSetupCall(s.newSettingRead(stackLevelSetting, func(_ time.Time, value string, _ Frame) {
		highestLevel, _ := strconv.Atoi(value) // An unknown level counts as that of the lease.
		s.clearAll(s.listForeignProfiles(int32(min(max(highestLevel, leaseLevel), maxStackLevel)), leaseLevel, s.grants.holdsTransactionDefault), func() {
			if s.grants.holdsTransactionDefault {
				s.clearOverridingDefaults(s.listConnectorDefaults())
			}
		})
	}))
}

// clearOverridingDefaults skips each connector that shows the limit of the single
// profile. libocpp copies that profile to each connector in OCPP 1.6, so the clear would leave it unlimited.
func (s *Session) clearOverridingDefaults(remaining []clearCriteria) {
	if len(remaining) == 0 {
		return
	}
	next := func() { s.clearOverridingDefaults(remaining[1:]) }
	if s.clock.schedule.start.IsZero() {
		s.clearAll(remaining[:1], next)
		return
	}
	s.readConnectorLimit(*remaining[0].connector, func(shownLimit, expectedLimit int64) {
		if shownLimit == expectedLimit {
			s.setup.skippedDefaults = append(s.setup.skippedDefaults, skippedDefault{remaining[0], shownLimit, shownLimit, shownLimit})
			next()
		} else {
			s.clearAll(remaining[:1], next)
		}
	})
}

const unknownLimit = -1

// readConnectorLimit passes next the connector's limit or unknownLimit, and that of the single profile, both in the charger's unit.
func (s *Session) readConnectorLimit(connectorID int32, next func(shownLimit, expectedLimit int64)) {
	var accepted *chargerpb.Grant
	s.queueSetupCall(&call{
		action:  readingAction,
		payload: formatPayload(`{%q:%d,"duration":1,"chargingRateUnit":%q}`, s.config.Version.choose("connectorId", "evseId"), connectorID, getRateUnit(s.grants.encoding)),
		prepare: func(time.Time) bool {
			accepted = s.grants.accepted
			return true
		},
		handleReply: func(now time.Time, reply Frame) {
			schedule, shownLimit := parseCompositeSchedule(reply), int64(unknownLimit)
			if shown := cmp.Or(schedule.amps, schedule.watts); shown != nil {
				shownLimit = int64(*shown)
			}
			expectedAmps := profileForms[s.setup.formIndex].newProfile(accepted).findAmps(cmp.Or(schedule.start, now))
			next(shownLimit, convertLimit(expectedAmps, accepted.Ocpp.Encoding))
		},
	})
}

// skippedDefault is a connector that has shown the limit of the single profile. A foreign profile may have the same limit.
type skippedDefault struct {
	criteria   clearCriteria
	shownLimit int64
	// These are the limits for which it was last read with and without a transaction.
	occupiedCheckLimit, vacantCheckLimit int64
}

// recheckSkippedDefaults reads each connector again once a grant, a step or the end of the lease has changed its limit.
func (s *Session) recheckSkippedDefaults() {
	form, accepted := profileForms[s.setup.formIndex], s.grants.accepted
	if len(s.setup.skippedDefaults) == 0 || !s.grants.holdsTransactionDefault || !form.isSingle {
		return
	}
	currentAmps := accepted.LimitAmps
	if profile, chargerTime := form.newProfile(accepted), s.clock.schedule.start; !s.clock.lacksClock && chargerTime.After(profile.Start) {
		currentAmps = profile.findAmps(chargerTime)
	}
	limit, waiting := convertLimit(currentAmps, accepted.Ocpp.Encoding), s.setup.skippedDefaults[:0]
	for _, skipped := range s.setup.skippedDefaults {
		switch isOccupied := s.station.hasTransactionAt(*skipped.criteria.connector); {
		case isOccupied && limit != skipped.occupiedCheckLimit:
			skipped.occupiedCheckLimit = limit
			s.recheckDefault(skipped, true)
		case !isOccupied && limit != skipped.vacantCheckLimit:
			skipped.vacantCheckLimit = limit
			s.recheckDefault(skipped, false)
		default:
			waiting = append(waiting, skipped)
		}
	}
	s.setup.skippedDefaults = waiting
}

// recheckDefault clears the connector, skips it again, or forgets it because it has followed two limits.
// Without a transaction, a model need not show a default profile, and may show its maximum instead.
func (s *Session) recheckDefault(skipped skippedDefault, isOccupied bool) {
	clearIf := func(isForeign bool) {
		if isForeign {
			s.clearAll([]clearCriteria{skipped.criteria}, func() {})
		} else {
			s.setup.skippedDefaults = append(s.setup.skippedDefaults, skipped)
		}
	}
	s.readConnectorLimit(*skipped.criteria.connector, func(shownLimit, expectedLimit int64) {
		switch {
		case shownLimit == expectedLimit && shownLimit != skipped.shownLimit:
		case shownLimit == expectedLimit || isOccupied || shownLimit != skipped.shownLimit:
			clearIf(shownLimit != expectedLimit && isOccupied)
		default:
			// Such a model shows that maximum for the whole station too, or its sum over the connectors.
			s.readConnectorLimit(0, func(stationLimit, _ int64) {
				clearIf(stationLimit != unknownLimit && shownLimit > 0 && (stationLimit == 0 || stationLimit%shownLimit != 0))
			})
		}
	})
}

// mayRemoveGuard is false if the guard may be the charger's only profile, or if a cap may rely on it.
func (s *Session) mayRemoveGuard(now time.Time) bool {
	return s.grants.refusal == nil && !s.grants.highest.Ocpp.RequiresGuard && s.markGuardUnconfirmed(now)
}

// clearGuardLevel precedes the guard, because some models keep two profiles at one level. At others it removes
// the lease too, so it is only for a setup that earns trust, which is not repeated on each connection.
func (s *Session) clearGuardLevel(next func(isCleared bool)) {
	removal := s.newClearCall(s.selectLevel(guardLevel))
	removal.prepare = s.mayRemoveGuard
	removal.handleReply = func(_ time.Time, reply Frame) {
		s.restoreLease(reply.IsAccepted()) // Some firmware takes level 0 for a missing field.
		next(isClearDone(reply))
	}
	s.queueSetupCall(removal)
}

// hasOwnLeaseLevel reports whether no foreign profile shares the purpose and the level of the lease.
func (s *Session) hasOwnLeaseLevel() bool {
	return s.grants.ownLeasePurpose == getPurpose(s.config.Version, s.grants.encoding.UsesTransactionDefault)
}

// restoreLease writes the lease again if a clear may have removed it.
func (s *Session) restoreLease(mayBeRemoved bool) {
	if mayBeRemoved {
		s.grants.unsent = s.grants.highest
	}
}

// clearLeaseLevelUnderCopy first writes the accepted lease under the guard's id and level, so that the limit stays
// the same throughout. The next accepted lease resumes the setup. If there is no copy, it calls skip instead.
func (s *Session) clearLeaseLevelUnderCopy(skip func()) {
	write := &call{kind: profileCall, action: setProfileAction}
	write.prepare = func(now time.Time) bool {
		leaseCopy := profileForm{lacksClock: s.clock.lacksClock}.newProfile(s.grants.accepted)
		leaseCopy.ID, leaseCopy.Level = GuardProfileID, guardLevel
		write.payload = leaseCopy.Encode(s.config.Version, s.grants.accepted.Ocpp.Encoding)
		return s.mayRemoveGuard(now)
	}
	write.handleReply = func(_ time.Time, reply Frame) {
		if !reply.IsAccepted() {
			skip()
			return
		}
		// A lower lease that preceded this clear would give way to the copy.
		criteria := s.selectLevel(leaseLevel)
		removal := s.newClearCall(criteria)
		removal.kind = profileCall
		removal.handleReply = func(_ time.Time, reply Frame) {
			if s.grants.ownLeasePurpose, s.grants.profileIDs.acceptedID = "", 0; isClearDone(reply) {
				s.grants.ownLeasePurpose = criteria.purpose
			}
			s.restoreLease(true)
		}
		s.setup.hasLease, s.setup.hasLeaseCopy = false, true
		s.calls.urgent = append(s.calls.urgent, removal)
	}
	s.queueSetupCall(write)
}

// clearLeaseLevelUnderGuard is for a charger that has had no copy of the lease. It leaves the charger at the
// guard's 0 A for a moment, so under a higher limit it is skipped unless a cap will rely on the charger.
func (s *Session) clearLeaseLevelUnderGuard() {
	g, criteria, isSent := &s.grants, s.selectLevel(leaseLevel), false
	removal := s.newClearCall(criteria)
	removal.prepare = func(now time.Time) bool {
		if isSent = !s.hasOwnLeaseLevel() && (g.accepted.LimitAmps == 0 || g.highest.Ocpp.EarnsTrust); isSent {
			if !g.isPaused(now) {
				s.vetoEndedTransactions(now)
			}
			g.recordPause(now, now)
			g.unsent = g.highest
		}
		return isSent
	}
	removal.handleReply = func(now time.Time, reply Frame) {
		if isSent && !isClearDone(reply) {
			s.failClear(now, reply)
			return
		}
		if isSent {
			g.ownLeasePurpose = criteria.purpose
		}
		s.finishSetup()
	}
	s.queueSetupCall(removal)
}
