package ocpp

import (
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The temporary guard overrides the lease with 0 A. No handover records it, because a restore could lose that record.
// Each connection assumes that the charger holds it, until the first reading, a setup or a clear shows otherwise.

// newTemporaryGuardCall precedes grant at a charger that may hold only its guard, or only its lease. A failed
// write of either could then leave it unlimited (O6).
func (s *Session) newTemporaryGuardCall(grant *chargerpb.Grant) *call {
	g := &s.grants
	if g.profileQuery != nil {
		return g.profileQuery
	}
	if !g.hasTemporaryGuardLevel {
		read := s.newSettingRead(codec.SettingStackLevel, func(_ time.Time, value string, _ codec.Frame) {
			highestLevel, _ := strconv.Atoi(value) // An unknown level counts as too low.
			g.hasTemporaryGuardLevel = highestLevel >= profile.TemporaryGuardLevel
			// Without that level the lease goes first, unless the guard is known to have failed. A charger has hundreds of
			// writes of its lease for each of its guard, so the lease is far more likely to be the one that is missing.
			g.lacksTemporaryGuardLevel = !g.hasTemporaryGuardLevel
			g.mayLackLease = g.hasTemporaryGuardLevel || g.guardFailure == ""
			if g.lacksTemporaryGuardLevel && g.mayLackLease && s.config.Version == codec.Version201 {
				s.queryProfiles()
			}
		})
		read.kind = profileCall // The grant must not overtake it.
		return read
	}
	g.mayHoldTemporaryGuard = true
	write := s.config.Version.NewProfileWrite(profile.NewTemporaryGuard().Convert(s.config.Version, g.encoding))
	return &call{kind: profileCall, Call: write, handleReply: func(now time.Time, reply codec.Frame) {
		if reply.IsAccepted() {
			// The store must know that before the guard is written, or another connection could rewrite the only profile.
			g.mayLackLease, g.guardStorageRequest, s.isStatusDue = false, 0, true
		} else if g.unsent == grant {
			g.unsent = nil
			s.recordRefusal(now, grant, reply)
		}
	}}
}

// queryProfiles lets the guard go first at a station that reports the lease without it. Both answers
// are needed, because some firmware has only one answer.
func (s *Session) queryProfiles() {
	g := &s.grants
	query := func(level int32, expectedStatus string, next func()) {
		g.profileQuery = &call{kind: profileCall, Call: codec.NewProfileQuery(s.selectLevel(level)), handleReply: func(_ time.Time, reply codec.Frame) {
			if g.profileQuery = nil; reply.GetStatus() == expectedStatus {
				next()
			}
		}}
	}
	query(profile.GuardLevel, "NoProfiles", func() {
		query(profile.LeaseLevel, "Accepted", func() { g.mayLackLease, s.isStatusDue = false, true })
	})
}

// clearEarlierTemporaryGuard is the part of a setup that removes one from before a change of the purpose.
func (s *Session) clearEarlierTemporaryGuard(next func()) {
	g := &s.grants
	criteria := codec.ClearCriteria{Purpose: profile.GetPurpose(s.config.Version, !g.encoding.UsesTransactionDefault), Level: new(int32(profile.TemporaryGuardLevel))}
	switch {
	case !g.encoding.UsesTransactionDefault:
		// The CSMS may have default profiles at that level, and no reading of the station need show one.
		criteria.ID = profile.TemporaryGuardID
		s.clearAll([]codec.ClearCriteria{criteria}, next)
	case g.mayHoldTemporaryGuard:
		// A model without the maximum purpose may answer with an error.
		removal := s.newClearCall(criteria)
		removal.handleReply = func(time.Time, codec.Frame) { next() }
		s.queueSetupCall(removal)
	default:
		next()
	}
}

// allowsTemporaryGuardRemoval reports whether the charger holds a lease above 0 A, and the guard if a cap may rely on it.
// A setup removes the temporary guard with the other profiles above the lease.
func (g *grantState) allowsTemporaryGuardRemoval() bool {
	holdsLease := g.accepted.GetLimitAmps() > 0 && g.accepted == g.highest && g.refusal == nil
	return holdsLease && !g.accepted.Ocpp.IsSetup && (!g.accepted.Ocpp.RequiresGuard || !g.mayLackGuard())
}

// stepTemporaryGuard clears the temporary guard, and repeats a failed clear after the reading period.
func (s *Session) stepTemporaryGuard(now time.Time) {
	g := &s.grants
	if !g.mayHoldTemporaryGuard || g.isClearingTemporaryGuard || !g.allowsTemporaryGuardRemoval() {
		return
	}
	if !g.temporaryGuardRetryAt.IsZero() && !s.isDue(now, g.temporaryGuardRetryAt) {
		return
	}
	// A clear by id has no other criteria in OCPP 2.0.1, so firmware that ignores ids would clear every profile.
	removal, isSent := s.newClearCall(s.selectLevel(profile.TemporaryGuardLevel)), false
	removal.prepare = func(time.Time) bool {
		isSent = g.allowsTemporaryGuardRemoval()
		return isSent
	}
	removal.handleReply = func(now time.Time, reply codec.Frame) {
		g.isClearingTemporaryGuard = false
		if isClearDone(reply) {
			g.mayHoldTemporaryGuard = false
		} else if isSent {
			g.temporaryGuardRetryAt = now.Add(s.getReadingPeriod())
			s.timer.Schedule(g.temporaryGuardRetryAt)
		}
	}
	g.isClearingTemporaryGuard = true
	s.calls.background = slices.Insert(s.calls.background, 0, removal)
}
