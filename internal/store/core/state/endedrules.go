package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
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

func (s *State) deleteEndedRules() {
	if s.findExcessEndedRule() != nil {
		s.revision++
	}
	for count := 0; count < maxExpiryCount || s.isReplaying(migrate.SharedRuleLimits); count++ {
		oldest := s.findExcessEndedRule()
		if oldest == nil {
			return
		}
		edit := s.resolveOperation(&wire.RuleOperation{Id: oldest.Id})
		s.recordRuleAudit("", actionExpireRule, &edit)
		s.applyRuleEdit(&edit)
	}
}

// findExcessEndedRule returns the next ended rule to delete, or nil. In Version1 all
// tiers share one limit.
func (s *State) findExcessEndedRule() *wire.Rule {
	var oldest ruleTimer
	for tierIndex, ended := range s.timers.ended {
		count := ended.Len()
		if s.isReplaying(migrate.SharedRuleLimits) {
			count = s.timers.endedCounts.getSum().all
		}
		first, exists := ended.Min()
		if count <= MaxEndedRuleCount || !exists {
			continue
		}
		hasEndedWithoutJumps := first.unixMicros <= s.clock.unixMicros-s.clockJumps.sumMicros
		if (hasEndedWithoutJumps || s.isTierOverfull(tierIndex)) && (oldest.rule == nil || isTimerLess(first, oldest)) {
			oldest = first
		}
	}
	return oldest.rule
}

// isTierOverfull reports whether the tier has more rules than it could have had before a jump, ended ones included.
func (s *State) isTierOverfull(tierIndex int) bool {
	saved, limit := s.rules.counts[tierIndex], getRuleLimit(tiers[tierIndex] == rules.TierSafety)
	return saved.all > limit.all+MaxEndedRuleCount || saved.wide > limit.wide+MaxEndedRuleCount
}
