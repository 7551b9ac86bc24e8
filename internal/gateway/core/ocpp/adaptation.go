package ocpp

import (
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file adapts to models that do not take the usual profiles. No adaptation allows more current than its grant.

// levelZeroDelay is for how long a vehicle stays at 0 A under a higher lease before the guard counts as the cause.
// It exceeds the time in which a station's shared limit is found to be too low.
const levelZeroDelay = 20 * time.Second

// adaptation is what the session has learned of the model.
type adaptation struct {
	// appliesOnlyLevelZero and clearedPurpose are those of the handover.
	appliesOnlyLevelZero bool
	clearedPurpose       string
	// blockedSince is the time from which a vehicle has seemed to be held by the guard, or zero.
	blockedSince time.Time
	// usesTwoPeriods is set from the rejection of a longer profile. isTwoPeriodsProven is set once the shorter one has been accepted in its place.
	usesTwoPeriods, isTwoPeriodsProven bool
	// hasReadUnits is set once the allowed units have been requested. unitFault is empty unless they lack the grant's.
	hasReadUnits bool
	unitFault    string
}

// getForm returns the form of the next grant.
func (s *Session) getForm() profile.Form {
	form := profile.Forms[s.setup.formIndex]
	form.HasTwoPeriods = s.adaptation.usesTwoPeriods
	return form
}

// tryTwoPeriods reports whether a rejected grant gets another attempt with fewer periods.
func (s *Session) tryTwoPeriods(grant *chargerpb.Grant, form profile.Form, reply codec.Frame) bool {
	a := &s.adaptation
	if form.HasTwoPeriods || reply.IsUnsupported() || len(form.NewProfile(grant).Periods) <= 2 {
		a.usesTwoPeriods = a.isTwoPeriodsProven
		return false
	}
	a.usesTwoPeriods, s.grants.unsent = true, s.grants.highest
	return true
}

// checkUnit follows a refusal. Another unit is never tried, because watts mean other currents for AC than for DC.
func (s *Session) checkUnit() {
	a := &s.adaptation
	if a.hasReadUnits || s.grants.accepted != nil && s.grants.accepted.Ocpp.Encoding.MilliwattsPerAmp == s.grants.encoding.MilliwattsPerAmp {
		return
	}
	a.hasReadUnits = true
	s.queueCall(s.newSettingRead(codec.SettingRateUnits, func(_ time.Time, value string, _ codec.Frame) {
		var allowsAmps, allowsWatts bool
		for unit := range strings.SplitSeq(strings.ToLower(value), ",") {
			unit = strings.TrimSpace(unit)
			allowsAmps, allowsWatts = allowsAmps || unit == "current" || unit == "a", allowsWatts || unit == "power" || unit == "w"
		}
		switch usesWatts := s.grants.encoding.MilliwattsPerAmp != 0; {
		case allowsWatts && !allowsAmps && !usesWatts:
			a.unitFault = "takes limits only in watts; set ocpp.unit to W, and ocpp.output to ac or dc"
		case allowsAmps && !allowsWatts && usesWatts:
			a.unitFault = "takes limits only in amperes; set ocpp.unit to A if it is an AC charger"
		}
		s.isStatusDue = true
	}))
}

// seemsHeldByGuard reports whether a vehicle gets no current although the accepted lease suffices for every connector.
func (s *Session) seemsHeldByGuard(now time.Time) bool {
	g := &s.grants
	if g.accepted == nil || g.refusal != nil || s.setup.formIndex != 0 || s.backlog.exists() || s.clock.offsetSeconds != 0 {
		return false
	}
	amps := s.findAcceptedAmps(now)
	if shown := s.clock.schedule; amps > 0 && s.clock.acceptedBefore == g.accepted && (shown.amps != nil || shown.watts != nil) && !shown.allowsCurrent() {
		return s.hasVehicle()
	}
	isSuspended := s.station.Count(func(c *connector.Connector) bool { return c.State == connector.StateSuspendedByStation }) > 0
	return isSuspended && !s.isCharging() && amps >= topology.DefaultMinAmps*s.getOutletCount()*max(g.encoding.Divisor, 1)
}

// stepLevelZero gives a single profile to firmware that accepts the lease, but applies only the guard below it.
// That removes the guard, so it is only for a charger on which no cap relies.
func (s *Session) stepLevelZero(now time.Time) {
	a, grant := &s.adaptation, s.grants.highest.GetOcpp()
	switch {
	case !s.setup.hasGuard || !grant.GetIsSetup() || grant.EarnsTrust || grant.RequiresGuard || !s.seemsHeldByGuard(now):
		a.blockedSince = time.Time{}
	case a.blockedSince.IsZero():
		a.blockedSince = now
		s.timer.Schedule(now.Add(levelZeroDelay))
	case s.isDue(now, a.blockedSince.Add(levelZeroDelay)):
		a.appliesOnlyLevelZero = true
		s.resetSetup()
		s.setup.hasLease = true
		s.useSingleProfile()
		s.clock.readingDueAt = now
	}
}

func (a *adaptation) getWarning() string {
	if !a.appliesOnlyLevelZero {
		return ""
	}
	return "seems to apply only stack level 0, so it gets a single profile there and cannot be trusted"
}

// needsPurposeClear is for a charger that does not tell its highest stack level. A setup that earns trust clears
// its whole purpose instead, unless a cap relies on the charger, which an earlier setup has then rid of foreign profiles.
func (s *Session) needsPurposeClear() bool {
	grant := s.grants.highest.Ocpp
	isCleared := s.adaptation.clearedPurpose == profile.GetPurpose(s.config.Version, s.grants.encoding.UsesTransactionDefault)
	return !s.setup.hasClearedPurpose && (!isCleared || grant.EarnsTrust && !grant.RequiresGuard)
}

// mayClearPurpose is true while the charger counts at its hardware maximum and draws nothing, because that clear leaves it without a limit for a round trip.
func (s *Session) mayClearPurpose() bool {
	return !s.grants.highest.Ocpp.RequiresGuard && s.grants.refusal == nil && s.isKnownIdle() && !s.hasVehicle()
}

// clearPurpose ends with a new lease, whose acceptance resumes the setup.
func (s *Session) clearPurpose() {
	purpose, isSent := profile.GetPurpose(s.config.Version, s.grants.encoding.UsesTransactionDefault), false
	removal := s.newClearCall(codec.ClearCriteria{Purpose: purpose})
	removal.kind = profileCall
	removal.prepare = func(now time.Time) bool {
		isSent = s.mayClearPurpose() && s.mayRemoveGuard(now)
		return isSent
	}
	removal.handleReply = func(now time.Time, reply codec.Frame) {
		u := &s.setup
		if !isSent {
			s.deferPurposeClear(now)
			return
		}
		u.hasGuard, s.grants.profileIDs.acceptedID = false, 0
		if s.restoreLease(true); !isClearDone(reply) {
			s.failClear(now, reply)
			return
		}
		u.hasLease, u.hasClearedPurpose, s.adaptation.clearedPurpose, s.grants.ownLeasePurpose = false, true, purpose, purpose
	}
	s.queueSetupCall(removal)
}

func (s *Session) deferPurposeClear(now time.Time) {
	remedy := "once no vehicle is plugged in"
	if s.grants.highest.Ocpp.RequiresGuard {
		remedy = "once it has been vacant with ocpp.trust uncontrolled"
	}
	s.failSetup(now, "it lacks the setting %s, so its setup can remove foreign profiles only %s", codec.SettingStackLevel.GetName(s.config.Version), remedy)
}
