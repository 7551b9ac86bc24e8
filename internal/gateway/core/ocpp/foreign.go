package ocpp

import (
	"cmp"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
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
		s.clearAll(s.listForeignProfiles(int32(min(max(highestLevel, leaseLevel), maxStackLevel)), leaseLevel, s.grants.holdsTransactionDefault), func() {})
	}))
}

// clearGuardLevel precedes the guard, because some models keep two profiles at one level. It is
// skipped if the guard may be the charger's only profile, or if a cap may rely on it.
func (s *Session) clearGuardLevel(next func()) {
	removal := s.newClearCall(s.selectLevel(guardLevel))
	removal.prepare = func(time.Time) bool { return s.grants.refusal == nil && !s.grants.highest.Ocpp.RequiresGuard }
	removal.handleReply = func(_ time.Time, reply Frame) {
		s.restoreLease(reply.IsAccepted()) // Some firmware takes level 0 for a missing field.
		next()
	}
	s.queueSetupCall(removal)
}

// restoreLease writes the lease again if a clear may have removed it.
func (s *Session) restoreLease(mayBeRemoved bool) {
	if mayBeRemoved {
		s.grants.unsent = s.grants.highest
	}
}

// checkLeaseLevel is the same for the lease. Its level can be cleared only by leaving the charger
// at the guard's 0 A for a moment. So under a higher limit it is left alone if a reading shows no need,
// or if there is no reading and no cap will rely on the charger.
func (s *Session) checkLeaseLevel() {
	g, earlier := &s.grants, s.clock.schedule
	switch {
	case g.accepted.LimitAmps == 0:
		s.replaceLeaseLevel(false)
	case g.hasInterruptedLease:
		s.finishSetup()
	case cmp.Or(earlier.amps, earlier.watts) == nil:
		s.judgeLeaseLevel(earlier)
	default:
		s.queueSetupCall(&call{action: readingAction, payload: s.encodeReading(topology.MaxLeaseSeconds), handleReply: func(_ time.Time, reply Frame) {
			s.judgeLeaseLevel(parseCompositeSchedule(reply))
		}})
	}
}

func (s *Session) judgeLeaseLevel(schedule compositeSchedule) {
	if isExceeded, isShown := s.exceedsLease(schedule); isExceeded || !isShown && s.grants.highest.Ocpp.EarnsTrust {
		s.replaceLeaseLevel(true)
	} else {
		s.finishSetup()
	}
}

// exceedsLease reports whether the lowest limit in schedule is above that of the accepted grant in the same time.
func (s *Session) exceedsLease(schedule compositeSchedule) (isExceeded, isShown bool) {
	encoding, shown := s.grants.encoding.CloneVT(), schedule.amps
	if encoding.Divisor = 1; encoding.MilliwattsPerAmp != 0 {
		shown = schedule.watts
	}
	end := cmp.Or(schedule.start, s.clock.readAt).Add(max(schedule.duration-time.Second, 0))
	return shown != nil && int64(*shown) > convertLimit(profileForms[0].newProfile(s.grants.accepted).findAmps(end), encoding), shown != nil
}

// replaceLeaseLevel clears that level, and writes the lease again.
func (s *Session) replaceLeaseLevel(mayInterrupt bool) {
	removal := s.newClearCall(s.selectLevel(leaseLevel))
	next := s.finishSetup
	removal.prepare = func(now time.Time) bool {
		g := &s.grants
		if g.accepted.LimitAmps > 0 && !mayInterrupt {
			next = s.checkLeaseLevel
			return false
		}
		if !g.isPaused(now) {
			s.vetoEndedTransactions()
			g.hasInterruptedLease = true
		}
		g.recordPause(now, now)
		g.unsent = g.highest
		return true
	}
	removal.handleReply = func(time.Time, Frame) { next() }
	s.queueSetupCall(removal)
}
