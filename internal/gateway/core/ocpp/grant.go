package ocpp

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxIdleGrantDelay is the time that the owner has to replace a grant with requires_idle.
	maxIdleGrantDelay = 5 * time.Second
	// renewalCallCount is the calls until a grant is renewed: itself, a reading, a grant that has waited for that, and the renewal.
	renewalCallCount = 4
	// renewalWaitDivisor bounds the wait for a renewal to a small part of the two calls that a cut then takes anyway.
	renewalWaitDivisor = 16
)

// grantState follows the grants on one connection.
type grantState struct {
	// highest is the grant with the highest (epoch, sequence) so far. unsent is that
	// one or nil, and accepted is the last one that the charger has accepted.
	highest, unsent, accepted *chargerpb.Grant
	// receivedAt and encoding are those of highest.
	receivedAt time.Time
	encoding   *chargerpb.OcppEncoding
	refusal    *chargerpb.OcppRefusal
	profileIDs profileIDHistory
	// guardFailure is set if the latest write of the guard has failed.
	guardFailure string
	// isGuardUnconfirmed is set from a write of the guard until its reply, which may never arrive.
	isGuardUnconfirmed bool
	// guardStorageRequest stores that mark from guardMarkedAt on. It is 0 again once a guard is accepted.
	guardStorageRequest uint64
	guardMarkedAt       time.Time
	// mayLackLease is that of the handover. One of the others is set once the charger has been asked for that level.
	mayLackLease, hasTemporaryGuardLevel, lacksTemporaryGuardLevel bool
	// profileQuery is nil unless that call of queryProfiles is unanswered.
	profileQuery *call
	// profileDoubtEpoch is that of the handover.
	profileDoubtEpoch uint64
	// mayHoldTemporaryGuard is set until there is evidence against one. isClearingTemporaryGuard is set while its clear is queued or unanswered.
	mayHoldTemporaryGuard, isClearingTemporaryGuard bool
	// temporaryGuardRetryAt is zero unless that clear has failed.
	temporaryGuardRetryAt time.Time
	// hasLostGuard is as in an OcppStatus.
	hasLostGuard bool
	// holdsTransactionDefault is set if that is the purpose of the latest accepted profile.
	holdsTransactionDefault bool
	// ownLeasePurpose is the purpose whose foreign profiles a setup has removed at the level of the lease, or empty.
	ownLeasePurpose string
	// trustedPurpose is that of this connection's latest grant with is_trusted. A grant with another purpose, or without requires_guard or earns_trust, empties it.
	trustedPurpose string
	// blockingCall is a call during which the charger has refused to take a grant, or nil.
	blockingCall *call
	pauses       profile.Pauses
	// mayBePaused is that of the handover, until the charger has shown whether it accepts profiles.
	// If it does, its limit counts as 0 A for all the time before.
	mayBePaused bool
}

// HandleGrant queues a grant from the depot's owner, and retains it. It replaces an
// unsent one. A grant for another connection, or out of order, is discarded (O1).
func (s *Session) HandleGrant(now time.Time, grant *chargerpb.Grant) {
	g := &s.grants
	if grant.BootId != s.config.ConnectionID || grant.Ocpp.GetEncoding() == nil {
		return
	}
	order := cmp.Or(cmp.Compare(grant.Epoch, g.highest.GetEpoch()), cmp.Compare(grant.Sequence, g.highest.GetSequence()))
	if order >= 0 && s.admission.refusesTransactions != grant.Ocpp.RefusesTransactions {
		s.admission.refusesTransactions = grant.Ocpp.RefusesTransactions
		s.isStatusDue = true
	}
	hasNewReceipt := grant.Ocpp.StorageReceipt > s.storage.receipt
	s.storage.receipt = max(s.storage.receipt, grant.Ocpp.StorageReceipt)
	if order == 0 && s.calls.latest == nil && !hasNewReceipt {
		// The owner repeats a grant to learn whether the charger is alive. A reading shows that without a write.
		s.clock.readingDueAt = now
	}
	if order <= 0 {
		return
	}
	if g.highest != nil && grant.Ocpp.ResumeIdTag != g.highest.Ocpp.ResumeIdTag {
		s.retryFailedResumes(now)
	}
	previous, previousIDTag := g.encoding, s.getResumeIDTag()
	g.highest = grant
	if idTag := s.getResumeIDTag(); idTag != "" && (previous == nil || idTag != previousIDTag) {
		s.sessions.SetResumeKey(charger.HashVehicleID(idTag))
	}
	g.unsent = grant
	g.encoding = grant.Ocpp.Encoding
	s.sessions.SetMaxWatts(g.encoding.GetMaxWatts())
	g.receivedAt = now
	if milliwatts := g.encoding.MilliwattsPerAmp; milliwatts != previous.GetMilliwattsPerAmp() {
		s.meters.RecordNewConversion(now, previous, milliwatts)
	}
	if s.mayUseTransactionProfiles() {
		s.clearedDefaultMask = 0 // The CSMS may set default profiles again.
	}
	if !s.hasOwnLeaseLevel() {
		g.ownLeasePurpose = "" // The CSMS may set profiles of a purpose that the lease does not have.
	}
	if purpose := profile.GetPurpose(s.config.Version, g.encoding.UsesTransactionDefault); grant.Ocpp.IsTrusted {
		g.trustedPurpose = purpose
	} else if purpose != g.trustedPurpose || !grant.Ocpp.RequiresGuard || !grant.Ocpp.EarnsTrust {
		g.trustedPurpose = ""
	}
	s.advanceReading(now)
	if !grant.Ocpp.IsSetup || previous.GetUsesTransactionDefault() != g.encoding.UsesTransactionDefault {
		s.resetSetup()
	}
	if grant.Ocpp.RefusesTransactions {
		s.requestTransactions() // One may have begun on a connection that reached no owner.
	}
	if previous == nil {
		s.applyHandover(now, s.config.History.interruptions.completeHandover(now, grant.Ocpp.Handover))
		s.requestStationState(now)
		s.checkSettings()
	}
	s.adaptation.appliesOnlyLevelZero = s.adaptation.appliesOnlyLevelZero && !grant.Ocpp.EarnsTrust && !grant.Ocpp.RequiresGuard
}

func (s *Session) isGrantDue(now time.Time) bool {
	// The owner withdrew this current before it knew of the vehicle, and decides again once it does (P8).
	if s.grants.unsent.GetRequiresIdle() && (s.hasVehicle() || s.awaitsStationState(now)) && !s.isDue(now, s.grants.receivedAt.Add(maxIdleGrantDelay)) {
		return false
	}
	if s.awaitsGuardStorage(now) || s.awaitsRenewal(now) {
		return false
	}
	blocking := s.grants.blockingCall
	return s.grants.unsent != nil && (blocking == nil || !blocking.answeredAt.IsZero() || s.isDue(now, blocking.sentAt.Add(ReplyTimeout)))
}

// awaitsRenewal lets the owner replace a grant that has waited behind a reading, if a slow charger would get the next one too late.
func (s *Session) awaitsRenewal(now time.Time) bool {
	unsent, roundTrip := s.grants.unsent, s.calls.roundTrip
	if unsent == nil || unsent.Ocpp.Anchor >= s.clock.anchor || unsent.LimitAmps <= unsent.FallbackAmps {
		return false
	}
	isEnding := time.UnixMicro(unsent.ExpiresAt).Sub(now) < renewalCallCount*roundTrip
	return isEnding && !s.isDue(now, s.clock.anchoredAt.Add(roundTrip/renewalWaitDivisor))
}

// mayHoldOnlyGuard reports whether a failed write may have deleted the lease of a charger with a guard.
func (g *grantState) mayHoldOnlyGuard() bool {
	return g.refusal != nil && !g.highest.Ocpp.IsSetup
}

func (g *grantState) mayLackGuard() bool {
	return g.guardFailure != "" || g.isGuardUnconfirmed
}

// getGrantDelay returns how long the unsent grant waits for the reply to another call.
func (s *Session) getGrantDelay(renewalWait time.Duration) time.Duration {
	if g := &s.grants; g.accepted != nil && g.accepted.LimitAmps == g.unsent.LimitAmps {
		return renewalWait
	}
	return s.getUrgentDelay()
}

func (s *Session) takeGrantCall(now time.Time) *call {
	grant, form := s.grants.unsent, s.getForm()
	form.LacksClock = s.clock.lacksClock
	if s.grants.mayLackLease = s.grants.mayLackLease && grant.Ocpp.RequiresGuard; s.grants.mayLackLease && (!s.grants.lacksTemporaryGuardLevel || s.grants.profileQuery != nil) {
		return s.newTemporaryGuardCall(grant)
	}
	if grant.Ocpp.RequiresGuard && s.grants.mayLackGuard() && !s.grants.mayLackLease {
		return s.newGuardRepairCall(grant)
	}
	s.grants.unsent, s.grants.blockingCall = nil, nil
	if grant.LimitAmps == 0 && !s.grants.mayBePaused && !s.grants.pauses.IsPaused(now) {
		s.station.RecordPauseSending(now)
	}
	sent := s.newGrantCall(grant, form)
	sent.handleReply = func(now time.Time, reply codec.Frame) {
		switch {
		case reply.IsAccepted(): // Nothing else acknowledges (O2).
			s.recordAcceptance(now, sent.sentAt, grant, form)
		case sent.overtaken != nil && s.grants.highest == grant:
			// Some chargers answer with an error while they are busy with another call.
			s.grants.unsent, s.grants.blockingCall = grant, sent.overtaken
		case !s.tryTwoPeriods(grant, form, reply) && !s.tryOtherForm(grant, reply):
			s.recordRefusal(now, grant, reply)
		}
	}
	return sent
}

// newGrantCall returns a call whose message id names the grant, so that a charger's
// log can be matched with the controller's.
func (s *Session) newGrantCall(grant *chargerpb.Grant, form profile.Form) *call {
	return &call{
		kind: profileCall,
		Call: s.config.Version.NewProfileWrite(form.ConvertGrant(s.config.Version, grant)),
		idPrefix: strconv.FormatUint(grant.Epoch, idBase) + "." + strconv.FormatUint(grant.Sequence, idBase) + "." +
			strconv.FormatUint(grant.RuleVersion, idBase),
	}
}

// repeatDroppedGrant sends a grant again if the charger seems to have discarded it while busy with another call.
// It repeats the same profile, so the order of the two writes does not matter.
func (s *Session) repeatDroppedGrant(now time.Time) {
	dropped := s.calls.latest
	if dropped == nil || dropped.kind != profileCall || dropped.overtaken == nil || dropped.overtaken.answeredAt.IsZero() {
		return
	}
	if s.isDue(now, dropped.overtaken.answeredAt.Add(max(urgentCallDelay, 2*s.calls.roundTrip))) {
		s.calls.removeCalls(func(c *call) bool { return c == dropped })
		dropped.overtaken = nil
		s.calls.urgent = append(s.calls.urgent, dropped)
	}
}

func (s *Session) recordAcceptance(now, sentAt time.Time, grant *chargerpb.Grant, form profile.Form) {
	g := &s.grants
	wasPaused := g.pauses.IsPaused(now)
	if g.mayBePaused {
		g.pauses.Start = profile.GuardStart
	}
	written := form.NewProfile(grant)
	g.profileIDs.recordAcceptance(written.ID)
	s.sharedLimit.recordProfile(now, written, grant.Ocpp.Encoding)
	g.pauses.RecordProfile(now, written.FindPauseStart())
	if g.mayBePaused || !wasPaused && g.pauses.IsPaused(now) {
		g.pauses.RoundTrip = now.Sub(sentAt)
		s.station.ReclassifyEnds(now) // The charger may report an end before it replies.
	} else if !wasPaused {
		g.pauses.RoundTrip = 0 // The next pause may come from the end of a lease.
	}
	g.mayBePaused = false
	g.accepted = grant
	s.meters.RecordLimit(now, grant.LimitAmps)
	g.holdsTransactionDefault = form.UsesTransactionDefault || grant.Ocpp.Encoding.UsesTransactionDefault
	g.refusal = nil
	s.adaptation.isTwoPeriodsProven, s.adaptation.hasReadUnits, s.adaptation.unitFault = form.HasTwoPeriods, false, ""
	s.isStatusDue = true
	// The store must know of the lease before the guard is written, as after a temporary guard.
	followsRestore := g.mayLackLease
	if g.mayLackLease = false; followsRestore {
		g.guardStorageRequest = 0
	}
	if s.boot.phase == bootRead {
		s.boot.phase = bootChecked
	}
	if grant.Ocpp.NeedsReading {
		s.clock.readingDueAt = now
	}
	if grant.Ocpp.IsSetup && g.highest.Ocpp.IsSetup && grant.Ocpp.Encoding.UsesTransactionDefault == g.encoding.UsesTransactionDefault {
		g.hasLostGuard = false
		s.startSetup(now, form)
	} else if (grant.Ocpp.NeedsGuard || followsRestore) && grant == g.highest {
		s.renewGuard()
	}
}

func (s *Session) recordRefusal(now time.Time, grant *chargerpb.Grant, reply codec.Frame) {
	if g := &s.grants; g.refusal == nil && !grant.Ocpp.IsSetup && !g.pauses.IsPaused(now) {
		// A failed write may have left only the guard.
		g.pauses.RecordInstant(now)
		s.station.ReclassifyEnds(now)
	}
	if grant.Ocpp.IsSetup {
		s.grants.mayBePaused = false // The charger may never have held a profile.
	}
	s.isStatusDue = true
	s.grants.profileIDs.refusalCount++
	if !reply.IsUnsupported() {
		s.checkUnit()
	}
	s.grants.refusal = &chargerpb.OcppRefusal{
		Epoch:         grant.Epoch,
		Sequence:      grant.Sequence,
		IsUnsupported: reply.IsUnsupported(),
		Description:   fmt.Sprintf("%s: %s", codec.ActionSetProfile, reply.GetStatus()),
	}
}

// findAcceptedAmps returns the limit of the accepted grant at now. There must be one.
func (s *Session) findAcceptedAmps(now time.Time) int32 {
	return s.getForm().NewProfile(s.grants.accepted).FindAmps(now)
}
