package state

import (
	"iter"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// maxSavedWideRuleCount is the most wide rules that one batch can save, unless they have ended.
const maxSavedWideRuleCount = len(ruleset.Tiers)*MaxWideRuleCount + SafetyWideRuleReserve

// checkOccurrence refuses a rule that would never be active from now on, unless it only ends the stored rule.
func (s *State) checkOccurrence(request credential, rule *wire.Rule, now time.Time) *wire.Refusal {
	if !s.canWriteRule(request, rule) || onlyEndsRule(s.rules.GetRule(rule.Id), rule, now) {
		return nil
	}
	return s.findMissingOccurrence(rule, now)
}

func (s *State) findMissingOccurrence(rule *wire.Rule, now time.Time) *wire.Refusal {
	endTime := time.UnixMicro(*rule.EndUnixMicros).UTC()
	if !endTime.After(now) {
		return refuse(wire.Refusal_CODE_INVALID, "end_time", endTime.Format(time.RFC3339Nano),
			"has passed, so rule %s would never be active; set a later end_time or remove it", rule.Id)
	}
	schedule, isChecked := rule.GetSchedule(), map[string]bool{}
	for summary := range s.iterateScopeDepots(rule) {
		if isChecked[summary.timeZone] {
			continue
		}
		isChecked[summary.timeZone] = true
		location, _ := topology.LoadLocation(summary.timeZone) // A zone that this host lacks refuses nothing.
		if location == nil {
			return nil
		}
		if _, occurs := schedule.FindFirstActiveInstant(now, location); occurs {
			return nil
		}
	}
	if len(isChecked) == 0 {
		return nil
	}
	return refuse(wire.Refusal_CODE_INVALID, "daily", rule.Daily.Start+"-"+rule.Daily.End,
		"has no window left between start_time and end_time in its depots' local time, so rule %s would never be active; check the dates and weekdays", rule.Id)
}

// iterateScopeDepots is appendTargetDepots for a caller that usually needs only the first depot.
func (s *State) iterateScopeDepots(rule *wire.Rule) iter.Seq[*configSummary] {
	if len(rule.Scope.Labels) > 0 {
		return s.iterateLabeledDepots(rule.Scope.Labels)
	}
	depots := s.sortedDepots
	if !rule.Scope.Fleet {
		depots = s.appendTargetDepots(nil, s.resolveRule(rule))
	}
	return func(yield func(*configSummary) bool) {
		for _, depot := range depots {
			if depot.summary != nil && !yield(depot.summary) {
				return
			}
		}
	}
}

// onlyEndsRule reports whether requested is stored, which may be nil, with another end_time or reason.
// A rule that has ended must keep its end_time, since another past one is a mistyped extension.
func onlyEndsRule(stored, requested *wire.Rule, now time.Time) bool {
	if stored == nil {
		return false
	}
	expected := stored.CloneVT()
	expected.Version, expected.Reason = requested.Version, requested.Reason
	if stored.EndUnixMicros == nil || *stored.EndUnixMicros > now.UnixMicro() {
		expected.EndUnixMicros = requested.EndUnixMicros
	}
	return expected.EqualVT(requested)
}
