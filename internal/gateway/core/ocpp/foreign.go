package ocpp

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has the parts of a setup that remove foreign profiles at the risk of removing the gateway's own.

// selectSingleProfile selects it as a default profile. As a maximum profile it has the guard's level, or can only lower the limit.
func selectSingleProfile() codec.ClearCriteria {
	return codec.ClearCriteria{ID: profile.SingleID, Purpose: codec.PurposeTransactionDefault, Level: new(int32(profile.GuardLevel))}
}

// mayMatchOwnProfile is true for an id, which some firmware ignores, and for a connector, to which some copies a default profile.
func mayMatchOwnProfile(criteria codec.ClearCriteria) bool {
	return criteria.ID != 0 || criteria.OutletID != nil
}

// clearAll calls next once the charger holds no profile that matches any of remaining.
func (s *Session) clearAll(remaining []codec.ClearCriteria, next func()) {
	if len(remaining) == 0 {
		next()
		return
	}
	s.queueClear(remaining[0], func(hasRemoved bool) {
		mayLackOwn := hasRemoved && mayMatchOwnProfile(remaining[0])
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
	s.queueSetupCall(s.newSettingRead(codec.SettingStackLevel, func(_ time.Time, value string, _ codec.Frame) {
		highestLevel, _ := strconv.Atoi(value) // An unknown level counts as that of the lease.
		s.clearAll(s.listForeignProfiles(int32(min(max(highestLevel, profile.LeaseLevel), maxStackLevel)), profile.LeaseLevel, s.grants.holdsTransactionDefault), func() {
			if s.grants.holdsTransactionDefault {
				s.clearOverridingDefaults(s.listConnectorDefaults())
			}
		})
	}))
}

// clearOverridingDefaults skips each connector that shows the limit of the single
// profile. libocpp copies that profile to each connector in OCPP 1.6, so the clear would leave it unlimited.
func (s *Session) clearOverridingDefaults(remaining []codec.ClearCriteria) {
	if len(remaining) == 0 {
		return
	}
	next := func() { s.clearOverridingDefaults(remaining[1:]) }
	if s.clearedDefaultMask&(1<<*remaining[0].OutletID) != 0 {
		next()
		return
	}
	if s.clock.schedule.start.IsZero() {
		s.clearAll(remaining[:1], next)
		return
	}
	s.readConnectorLimit(*remaining[0].OutletID, func(shownLimit, expectedLimit int64) {
		if shownLimit == expectedLimit {
			s.setup.skippedDefaults = append(s.setup.skippedDefaults, &skippedDefault{criteria: remaining[0], checkedLimit: shownLimit})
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
		Call: s.config.Version.NewScheduleQuery(connectorID, 1, profile.GetRateUnit(s.grants.encoding)),
		prepare: func(time.Time) bool {
			accepted = s.grants.accepted
			return true
		},
		handleReply: func(now time.Time, reply codec.Frame) {
			schedule, shownLimit := parseCompositeSchedule(reply), int64(unknownLimit)
			if shown := cmp.Or(schedule.amps, schedule.watts); shown != nil {
				shownLimit = int64(*shown)
			}
			expectedAmps := profile.Forms[s.setup.formIndex].NewProfile(accepted).FindAmps(cmp.Or(schedule.start, now))
			next(shownLimit, profile.ConvertLimit(expectedAmps, accepted.Ocpp.Encoding))
		},
	})
}

// skippedDefault is a connector that has shown the limit of the single profile. A foreign profile may have the same limit.
type skippedDefault struct {
	criteria codec.ClearCriteria
	// checkedLimit is the one for which it was last read.
	checkedLimit int64
	// isDisabling is set once the outlet is being made inoperative, and isClearing once the clear is queued.
	isDisabling, isClearing bool
}

// isClearing reports whether an outlet must stay inoperative for its clear.
func (u *setupState) isClearing(outletID int32) bool {
	return slices.ContainsFunc(u.skippedDefaults, func(skipped *skippedDefault) bool {
		return skipped.isDisabling && *skipped.criteria.OutletID == outletID
	})
}

// stepSkippedDefaults clears each connector once it is vacant, or a reading under another limit proves a foreign profile.
func (s *Session) stepSkippedDefaults(now time.Time) {
	form, accepted := profile.Forms[s.setup.formIndex], s.grants.accepted
	if len(s.setup.skippedDefaults) == 0 || !s.grants.holdsTransactionDefault || !form.IsSingle {
		return
	}
	currentAmps := accepted.LimitAmps
	if written, chargerTime := form.NewProfile(accepted), s.clock.schedule.start; !s.clock.lacksClock && chargerTime.After(written.Start) {
		currentAmps = written.FindAmps(chargerTime)
	}
	limit := profile.ConvertLimit(currentAmps, accepted.Ocpp.Encoding)
	for _, skipped := range s.setup.skippedDefaults {
		switch id := *skipped.criteria.OutletID; {
		case skipped.isClearing || id > s.station.GetHighestID():
		case !s.getOutlet(id).IsRunning():
			s.clearVacantDefault(now, skipped)
		case limit != skipped.checkedLimit:
			skipped.checkedLimit, skipped.isDisabling = limit, false
			s.readConnectorLimit(id, func(shownLimit, expectedLimit int64) {
				if shownLimit != expectedLimit && !skipped.isClearing {
					s.clearSkippedDefault(skipped)
				}
			})
		default:
			skipped.isDisabling = false
		}
	}
}

// clearVacantDefault makes the connector inoperative first, because the clear may remove its copy of the only profile.
func (s *Session) clearVacantDefault(now time.Time, skipped *skippedDefault) {
	switch o := s.getOutlet(*skipped.criteria.OutletID); {
	case o.isInoperative || o.State == connector.StateUnavailable && !skipped.isDisabling:
		s.clearSkippedDefault(skipped)
	case o.State == connector.StateAvailable && !o.isDisabled:
		skipped.isDisabling, o.isDisabledForClear = true, true
		s.disableOutlet(now, o)
	}
}

// clearSkippedDefault ends with a reading, which is sent only after the single profile has been written again.
func (s *Session) clearSkippedDefault(skipped *skippedDefault) {
	skipped.isClearing = true
	removal := s.newClearCall(skipped.criteria)
	removal.handleReply = func(_ time.Time, reply codec.Frame) {
		s.restoreLease(reply.GetStatus() != "Unknown")
		if isClearDone(reply) {
			s.clearedDefaultMask |= 1 << *skipped.criteria.OutletID
		}
		s.readConnectorLimit(*skipped.criteria.OutletID, func(_, _ int64) {
			s.setup.skippedDefaults = slices.DeleteFunc(s.setup.skippedDefaults, func(other *skippedDefault) bool { return other == skipped })
		})
	}
	s.queueSetupCall(removal)
}

// mayRemoveGuard is false if the guard may be the charger's only profile, or if a cap may rely on it.
func (s *Session) mayRemoveGuard(now time.Time) bool {
	return s.grants.refusal == nil && !s.grants.highest.Ocpp.RequiresGuard && s.markGuardUnconfirmed(now)
}

// clearGuardLevel precedes the guard, because some models keep two profiles at one level. At others it removes
// the lease too, so it is only for a setup that earns trust, which is not repeated on each connection.
func (s *Session) clearGuardLevel(next func(isCleared bool)) {
	removal := s.newClearCall(s.selectLevel(profile.GuardLevel))
	removal.prepare = s.mayRemoveGuard
	removal.handleReply = func(_ time.Time, reply codec.Frame) {
		s.restoreLease(reply.IsAccepted()) // Some firmware takes level 0 for a missing field.
		next(isClearDone(reply))
	}
	s.queueSetupCall(removal)
}

// hasOwnLeaseLevel reports whether no foreign profile shares the purpose and the level of the lease.
func (s *Session) hasOwnLeaseLevel() bool {
	return s.grants.ownLeasePurpose == profile.GetPurpose(s.config.Version, s.grants.encoding.UsesTransactionDefault)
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
	write := &call{kind: profileCall}
	write.prepare = func(now time.Time) bool {
		leaseCopy := profile.Form{LacksClock: s.clock.lacksClock, HasTwoPeriods: s.adaptation.usesTwoPeriods}.NewProfile(s.grants.accepted)
		leaseCopy.ID, leaseCopy.Level = profile.GuardID, profile.GuardLevel
		write.Call = s.config.Version.NewProfileWrite(leaseCopy.Convert(s.config.Version, s.grants.accepted.Ocpp.Encoding))
		return s.mayRemoveGuard(now)
	}
	write.handleReply = func(_ time.Time, reply codec.Frame) {
		if !reply.IsAccepted() {
			skip()
			return
		}
		// A lower lease that preceded this clear would give way to the copy.
		criteria := s.selectLevel(profile.LeaseLevel)
		removal := s.newClearCall(criteria)
		removal.kind = profileCall
		removal.handleReply = func(_ time.Time, reply codec.Frame) {
			if s.grants.ownLeasePurpose, s.grants.profileIDs.acceptedID = "", 0; isClearDone(reply) {
				s.grants.ownLeasePurpose = criteria.Purpose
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
// It is also skipped if only a restore has withdrawn a setup that an owner relied on during this connection.
func (s *Session) clearLeaseLevelUnderGuard() {
	g, criteria, isSent := &s.grants, s.selectLevel(profile.LeaseLevel), false
	removal := s.newClearCall(criteria)
	removal.prepare = func(now time.Time) bool {
		if isSent = !s.hasOwnLeaseLevel() && (g.accepted.LimitAmps == 0 || g.highest.Ocpp.EarnsTrust && g.trustedPurpose == ""); isSent {
			if !g.pauses.IsPaused(now) {
				s.station.RecordPauseSending(now)
			}
			g.pauses.RecordProfile(now, now)
			g.unsent = g.highest
		}
		return isSent
	}
	removal.handleReply = func(now time.Time, reply codec.Frame) {
		if isSent && !isClearDone(reply) {
			s.failClear(now, reply)
			return
		}
		if isSent {
			g.ownLeasePurpose = criteria.Purpose
		}
		s.finishSetup()
	}
	s.queueSetupCall(removal)
}
