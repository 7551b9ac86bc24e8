package ocpp

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxStackLevel bounds the calls of a setup.
	maxStackLevel = 1000
	// A failed setup is resumed after a delay that doubles in this range.
	minSetupDelay = time.Second
	maxSetupDelay = time.Minute
)

// setupState is the progress of a setup (O6). A setup follows an accepted lease: it
// clears the levels of the guard and the lease, writes the guard, and then clears each level above the
// lease. Clearing the whole purpose would take one call, but leave the charger unlimited until the next.
type setupState struct {
	// hasLease is set once the charger has accepted the first of profileForms.
	hasLease bool
	// hasLeaseCopy is set from the acceptance of that copy until the guard is sent in its place.
	hasLeaseCopy bool
	// hasGuard keeps a retry from writing the guard again, because a failed write deletes it.
	hasGuard bool
	isDone   bool
	// formIndex selects the form of the next grant from profileForms.
	formIndex int
	// hasClearedLeaseLevel is set once nothing is left at the lease's level.
	hasClearedLeaseLevel bool
	// hasClearedPurpose is set once clearPurpose has succeeded.
	hasClearedPurpose bool
	// clearedPurpose is that of the latest clearAboveSingleProfile.
	clearedPurpose string
	// skippedDefaults are the connectors that clearOverridingDefaults has not cleared yet.
	skippedDefaults []*skippedDefault

	failure    string
	retryAt    time.Time
	retryDelay time.Duration
}

// resetSetup cancels the setup. The next grant with is_setup starts another.
func (s *Session) resetSetup() {
	s.setup = setupState{}
	s.cancelSetupCalls()
}

func (s *Session) cancelSetupCalls() {
	s.calls.background = slices.DeleteFunc(s.calls.background, func(c *call) bool { return c.isOfSetup })
	for _, sent := range slices.Concat(s.calls.unanswered, s.calls.urgent) {
		if sent.isOfSetup {
			sent.handleReply = nil
		}
	}
}

// queueSetupCall goes before the other background calls, which a charger may leave unanswered.
func (s *Session) queueSetupCall(added *call) {
	added.isOfSetup = true
	s.calls.background = slices.Insert(s.calls.background, 0, added)
}

// tryOtherForm reports whether a refused grant gets another attempt (O11). The other forms
// replace the guard, so they are only for a charger that has accepted no guard in this setup.
func (s *Session) tryOtherForm(grant *chargerpb.Grant, reply codec.Frame) bool {
	u := &s.setup
	if !grant.Ocpp.IsSetup || !s.grants.highest.Ocpp.IsSetup || u.hasGuard {
		return false
	}
	if (u.hasLease || u.hasLeaseCopy) && u.formIndex == 0 {
		retryDelay := u.retryDelay
		s.resetSetup()
		u.retryDelay = retryDelay // A model that refuses every second lease would otherwise be retried each second.
	}
	switch {
	case u.formIndex+1 < len(profile.Forms):
		u.formIndex++
	case !u.hasClearedLeaseLevel && s.grants.accepted == nil && !reply.IsUnsupported() && s.isKnownIdle():
		// Some models reject a profile for a level that a foreign one holds. This comes
		// last, because the profile at that level may be the only limit of a transaction.
		s.clearLeaseLevel()
		u.formIndex = 0
	default:
		u.formIndex = 0
		return false
	}
	s.grants.unsent = s.grants.highest
	return true
}

func (s *Session) clearLeaseLevel() {
	s.setup.hasClearedLeaseLevel = true
	s.calls.urgent = append(s.calls.urgent, s.newClearCall(s.selectLevel(profile.LeaseLevel)))
}

// startSetup queues the first call of a setup, or reports that the accepted form allows none.
func (s *Session) startSetup(now time.Time, form profile.Form) {
	switch u := &s.setup; {
	case !form.IsSingle && !u.hasLease:
		// The rest of clearAboveSingleProfile would remove this lease, and the guard would then replace the only limit.
		if u.clearedPurpose != "" {
			u.clearedPurpose = ""
			s.cancelSetupCalls()
		}
		u.hasLease = true
		u.hasClearedLeaseLevel = false
		u.formIndex = 0
		u.retryAt = time.Time{}
		s.readHighestLevel()
	case !form.IsSingle:
	case u.hasLease && !u.hasClearedLeaseLevel:
		// The charger has accepted a lease above its highest level, which may override this profile.
		u.hasClearedLeaseLevel = true
		s.queueClear(s.selectLevel(profile.LeaseLevel), func(bool) {})
	case !u.hasLease && u.retryAt.IsZero():
		if !u.hasClearedLeaseLevel {
			s.clearLeaseLevel() // An earlier lease or a foreign profile would override this one.
		}
		s.failSetup(now, "it accepts only %s, and so has no guard", form.Description)
	}
	if purpose := profile.GetPurpose(s.config.Version, s.grants.holdsTransactionDefault); form.IsSingle && s.setup.clearedPurpose != purpose {
		s.setup.clearedPurpose = purpose
		s.clearAboveSingleProfile()
	}
}

func (s *Session) failSetup(now time.Time, format string, arguments ...any) {
	u := &s.setup
	u.retryDelay = min(max(2*u.retryDelay, minSetupDelay), maxSetupDelay)
	u.failure = fmt.Sprintf(format, arguments...)
	u.retryAt = now.Add(u.retryDelay)
	s.isStatusDue = true
}

// stepSetup resumes a failed setup. It repeats no write that the charger has accepted.
func (s *Session) stepSetup(now time.Time) {
	u, grant := &s.setup, s.grants.accepted
	if grant != s.grants.highest || !s.isDue(now, u.retryAt) {
		return
	}
	u.retryAt = time.Time{}
	if u.hasLease {
		s.readHighestLevel()
		return
	}
	retry := s.newGrantCall(grant, profile.Form{HasTwoPeriods: s.adaptation.usesTwoPeriods})
	retry.isOfSetup, retry.handleReply = true, func(now time.Time, reply codec.Frame) {
		if reply.IsAccepted() {
			s.startSetup(now, profile.Forms[0])
		} else {
			s.failSetup(now, "%s", u.failure)
		}
	}
	// No later grant may get ahead of this one (O1).
	s.calls.urgent = append(s.calls.urgent, retry)
}

func (s *Session) readHighestLevel() {
	s.queueSetupCall(s.newSettingRead(codec.SettingStackLevel, func(now time.Time, value string, reply codec.Frame) {
		highestLevel, err := strconv.ParseUint(value, 10, 32)
		lacksLevel := codec.SettingStackLevel.IsMissingIn(reply)
		if lacksLevel {
			highestLevel, err = profile.TemporaryGuardLevel, nil
		}
		clearLevels := func(now time.Time) {
			switch {
			case lacksLevel && s.needsPurposeClear():
				s.deferPurposeClear(now)
			case err != nil || highestLevel > maxStackLevel:
				s.failSetup(now, "its setup cannot find foreign profiles (%s)", s.describeRead(codec.SettingStackLevel, value, reply))
			default:
				foreign := s.listForeignProfiles(int32(highestLevel), profile.LeaseLevel+1, s.grants.encoding.UsesTransactionDefault)
				if s.grants.encoding.UsesTransactionDefault {
					foreign = append(foreign, s.listConnectorDefaults()...)
				}
				s.clearAll(append([]codec.ClearCriteria{selectSingleProfile()}, foreign...), func() { s.clearEarlierTemporaryGuard(s.clearLeaseLevelUnderGuard) })
			}
		}
		finishLevels := func() { s.writeGuard(true, clearLevels) }
		switch {
		case err == nil && highestLevel < profile.LeaseLevel || s.adaptation.appliesOnlyLevelZero:
			s.useSingleProfile()
		case lacksLevel && s.needsPurposeClear() && s.mayClearPurpose():
			s.clearPurpose()
		case s.setup.hasGuard:
			clearLevels(now)
		case s.setup.hasLeaseCopy:
			s.setup.hasLeaseCopy = false
			finishLevels()
		case s.grants.highest.Ocpp.EarnsTrust:
			s.clearGuardLevel(func(isCleared bool) {
				if isCleared {
					s.clearLeaseLevelUnderCopy(finishLevels)
				} else {
					finishLevels()
				}
			})
		case s.hasOwnLeaseLevel():
			// A charger without trust repeats its setup on each connection, and each write wears its flash.
			finishLevels()
		default:
			s.clearLeaseLevelUnderCopy(finishLevels)
		}
	}))
}

// useSingleProfile follows an accepted lease that is above the charger's highest level.
func (s *Session) useSingleProfile() {
	s.setup.formIndex, s.setup.failure = 1, "it has only stack level 0, and so no guard"
	s.grants.unsent, s.isStatusDue = s.grants.highest, true
}

// writeGuard calls next once the charger holds the guard.
func (s *Session) writeGuard(mayRetry bool, next func(now time.Time)) {
	s.queueSetupCall(s.newGuardCall(func(now time.Time) {
		switch {
		case s.grants.guardFailure == "":
			s.setup.hasGuard = true
			next(now)
		case mayRetry:
			s.queueClear(s.selectLevel(profile.GuardLevel), func(hasRemoved bool) {
				s.restoreLease(hasRemoved)
				s.writeGuard(false, next)
			})
		default:
			s.failSetup(now, "%s", s.grants.guardFailure)
		}
	}))
}

// renewGuard writes the guard directly after an accepted lease, which limits the charger if the write fails.
func (s *Session) renewGuard() {
	shown, grant := s.clock.schedule, s.grants.accepted.Ocpp
	if (shown.amps == nil && shown.watts == nil || grant.ChecksGuard) && grant.RequiresGuard && !s.grants.mayLackGuard() {
		s.calls.urgent = append(s.calls.urgent, s.newGuardCheckCall())
	}
	s.calls.urgent = append(s.calls.urgent, s.newGuardCall(func(time.Time) {}))
}

// newGuardCheckCall clears the guard. Where no reading can prove a loss of the profiles, the reply to that does (O9).
func (s *Session) newGuardCheckCall() *call {
	check := s.newClearCall(s.selectGuard())
	check.kind, check.risksGuard, check.prepare = profileCall, true, s.markGuardUnconfirmed
	check.handleReply = func(_ time.Time, reply codec.Frame) {
		s.grants.hasLostGuard, s.isStatusDue = s.grants.hasLostGuard || reply.GetStatus() == "Unknown", true
	}
	return check
}

func (s *Session) markGuardUnconfirmed(time.Time) bool {
	s.grants.isGuardUnconfirmed, s.isStatusDue = true, true
	return true
}

// newGuardRepairCall precedes grant at a charger whose lease may be its only profile. A failed
// write would delete that one too, so grant is refused unless the guard is accepted first (O6).
func (s *Session) newGuardRepairCall(grant *chargerpb.Grant) *call {
	return s.newGuardCall(func(time.Time) {
		g := &s.grants
		if g.guardFailure == "" || g.unsent != grant {
			return
		}
		s.isStatusDue = true
		g.unsent, g.refusal = nil, &chargerpb.OcppRefusal{Epoch: grant.Epoch, Sequence: grant.Sequence, Description: g.guardFailure}
		// Some models reject the guard while a profile holds its level. Only before a setup can that be a foreign one.
		criteria := s.selectGuard()
		if grant.Ocpp.IsSetup {
			criteria = s.selectLevel(profile.GuardLevel)
		}
		removal := s.newClearCall(criteria)
		removal.kind = profileCall // The next guard must not overtake it.
		s.calls.urgent = append(s.calls.urgent, removal)
	})
}

func (s *Session) newGuardCall(next func(now time.Time)) *call {
	write := s.config.Version.NewProfileWrite(profile.NewGuard().Convert(s.config.Version, s.grants.encoding))
	return &call{kind: profileCall, Call: write, risksGuard: true, prepare: s.markGuardUnconfirmed, handleReply: func(now time.Time, reply codec.Frame) {
		failure := ""
		if !reply.IsAccepted() {
			failure = fmt.Sprintf("it rejects the guard profile (%s: %s)", codec.ActionSetProfile, reply.GetStatus())
		} else {
			s.grants.guardStorageRequest = 0
		}
		s.grants.guardFailure, s.grants.isGuardUnconfirmed, s.isStatusDue = failure, false, true
		next(now)
	}}
}

func (s *Session) selectLevel(level int32) codec.ClearCriteria {
	return codec.ClearCriteria{Purpose: profile.GetPurpose(s.config.Version, s.grants.encoding.UsesTransactionDefault), Level: &level}
}

// selectGuard names its id, because firmware that takes level 0 for a missing field would clear the lease too.
func (s *Session) selectGuard() codec.ClearCriteria {
	criteria := s.selectLevel(profile.GuardLevel)
	criteria.ID = profile.GuardID
	return criteria
}

// listForeignProfiles selects every profile that would override one of the gateway below lowestLevel.
func (s *Session) listForeignProfiles(highestLevel, lowestLevel int32, usesTransactionDefault bool) (list []codec.ClearCriteria) {
	for level := lowestLevel; level <= highestLevel; level++ {
		list = append(list, codec.ClearCriteria{Purpose: profile.GetPurpose(s.config.Version, usesTransactionDefault), Level: &level})
	}
	if usesTransactionDefault {
		list = append(list, codec.ClearCriteria{Purpose: codec.PurposeTransaction})
	}
	return list
}

// listConnectorDefaults selects the rest: the default profiles of single connectors at the guard's level.
func (s *Session) listConnectorDefaults() (list []codec.ClearCriteria) {
	for index := range s.getOutletCount() {
		list = append(list, codec.ClearCriteria{Purpose: codec.PurposeTransactionDefault, Level: new(int32(profile.GuardLevel)), OutletID: new(index + 1)})
	}
	return list
}

// finishSetup asks for the number of connectors, which a charger without TriggerMessage reports
// only after a boot. OCPP 2.0.1 has no such setting.
func (s *Session) finishSetup() {
	recordDone := func(_ time.Time, value string, _ codec.Frame) {
		s.observation.configuredOutletCount = min(codec.Text(value).ParseID(), topology.MaxConnectorCount+1)
		s.setup.isDone, s.setup.failure = true, ""
		s.grants.mayHoldTemporaryGuard = false
		s.clock.schedule.amps, s.clock.schedule.watts = nil, nil // That limit may be of a foreign profile.
		s.isStatusDue = true
	}
	if s.config.Version == codec.Version16 {
		s.queueSetupCall(s.newSettingRead(codec.SettingConnectorCount, recordDone))
	} else {
		recordDone(time.Time{}, "", codec.Frame{})
	}
}

func (s *Session) newClearCall(criteria codec.ClearCriteria) *call {
	return &call{Call: s.config.Version.NewProfileClear(criteria)}
}

// queueClear calls next once the charger holds no profile that matches criteria.
func (s *Session) queueClear(criteria codec.ClearCriteria, next func(hasRemoved bool)) {
	added := s.newClearCall(criteria)
	added.handleReply = func(now time.Time, reply codec.Frame) {
		if isClearDone(reply) {
			next(reply.IsAccepted())
		} else {
			s.failClear(now, reply)
		}
	}
	s.queueSetupCall(added)
}

func isClearDone(reply codec.Frame) bool {
	return reply.IsAccepted() || reply.GetStatus() == "Unknown"
}

func (s *Session) failClear(now time.Time, reply codec.Frame) {
	s.failSetup(now, "its setup cannot remove foreign profiles (%s: %s)", codec.ActionClearProfile, reply.GetStatus())
}
