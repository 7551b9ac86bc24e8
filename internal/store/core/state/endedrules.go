package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

const (
	// MaxEndedRuleCount is how many rules past their end_time each tier keeps. Those
	// that ended first are deleted first.
	MaxEndedRuleCount = 10_000
	// maxExpiryCount bounds the ended rules that one entry deletes, to about 3 ms of work.
	maxExpiryCount = 1_000

	// A leader commits an entry every minute, so a step of over maxClockStep is an outage or a wrong clock.
	maxClockStep = 2 * time.Minute
	// ClockJumpRetention is how long the clock must run without a jump until it is assumed to be correct.
	ClockJumpRetention = 7 * 24 * time.Hour
)

// clockJumps bounds how far the clock may be ahead. A corrected clock reactivates an ended rule, but not a deleted one.
type clockJumps struct {
	// sumMicros is signed, so that a correction cancels its error.
	sumMicros        int64
	latestUnixMicros int64
}

// recordStep takes a previousMicros of 0 for the first entry of a cluster.
func (j *clockJumps) recordStep(previousMicros, unixMicros int64) {
	stepMicros := unixMicros - previousMicros
	switch {
	case previousMicros != 0 && max(stepMicros, -stepMicros) > maxClockStep.Microseconds():
		*j = clockJumps{j.sumMicros + stepMicros, unixMicros}
	case unixMicros-j.latestUnixMicros >= ClockJumpRetention.Microseconds():
		*j = clockJumps{}
	}
}

// deleteEndedRules takes the defers_expiry of the entry.
func (s *State) deleteEndedRules(isDeferred bool) {
	if s.findExcessEndedRule(isDeferred) != "" {
		s.revision++
	}
	for count := 0; count < maxExpiryCount || s.isReplaying(migrate.SharedRuleLimits); count++ {
		id := s.findExcessEndedRule(isDeferred)
		if id == "" {
			return
		}
		edit := s.rules.ResolveOperation(&wire.RuleOperation{Id: id}, &rulebook.Resolver{})
		s.recordCapEdit(&edit)
		s.getHistoryStamp().recordRuleAudit(s.history.getTrail(), "", actionExpireRule, &edit)
		s.applyRuleEdit(&edit)
	}
}

// findExcessEndedRule returns the id of the next ended rule to delete, or "". In Version1 all
// tiers share one limit.
func (s *State) findExcessEndedRule(isDeferred bool) (oldestID string) {
	oldestMicros, counts := rulebook.Never, s.rules.Set.GetEndedCounts()
	for tierIndex, count := range counts {
		if s.isReplaying(migrate.SharedRuleLimits) {
			count = counts.GetSum()
		}
		if count.All <= MaxEndedRuleCount {
			continue
		}
		id, endMicros := s.rules.Set.FindOldestEnded(tierIndex)
		hasEndedWithoutJumps := endMicros <= s.rules.Clock.UnixMicros-s.clockJumps.sumMicros
		if id != "" && (hasEndedWithoutJumps && !isDeferred || s.isTierOverfull(tierIndex)) && (endMicros < oldestMicros || endMicros == oldestMicros && id < oldestID) {
			oldestID, oldestMicros = id, endMicros
		}
	}
	return oldestID
}

// isTierOverfull reports whether the tier has more rules than it could have had before a jump, ended ones included.
func (s *State) isTierOverfull(tierIndex int) bool {
	saved, limit := s.rules.Set.GetCounts()[tierIndex], rulebook.GetRuleLimit(ruleset.Tiers[tierIndex] == rules.TierSafety)
	return saved.All > limit.All+MaxEndedRuleCount || saved.Wide > limit.Wide+MaxEndedRuleCount
}
