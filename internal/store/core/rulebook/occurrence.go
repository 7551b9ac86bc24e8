package rulebook

import (
	"iter"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// MaxSavedWideRuleCount is the most wide rules that one batch can save, unless they have ended.
const MaxSavedWideRuleCount = len(ruleset.Tiers)*MaxWideRuleCount + SafetyWideRuleReserve

// CheckOccurrence refuses a rule that would never be active from now on, unless it only ends the stored rule.
func (b *Book) CheckOccurrence(request access.Credential, rule *wire.Rule, now time.Time) *wire.Refusal {
	if !b.canWriteRule(request, rule) || onlyEndsRule(b.Set.GetRule(rule.Id), rule, now) {
		return nil
	}
	return b.findMissingOccurrence(rule, now)
}

func (b *Book) findMissingOccurrence(rule *wire.Rule, now time.Time) *wire.Refusal {
	endTime := time.UnixMicro(*rule.EndUnixMicros).UTC()
	if !endTime.After(now) {
		return refusals.Newf(wire.Refusal_CODE_INVALID, "end_time", endTime.Format(time.RFC3339Nano),
			"has passed, so rule %s would never be active; set a later end_time or remove it", rule.Id)
	}
	schedule, isChecked := rule.GetSchedule(), map[string]bool{}
	for summary := range b.iterateScopeDepots(rule) {
		if isChecked[summary.TimeZone] {
			continue
		}
		isChecked[summary.TimeZone] = true
		location, _ := topology.LoadLocation(summary.TimeZone) // A zone that this host lacks refuses nothing.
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
	return refusals.Newf(wire.Refusal_CODE_INVALID, "daily", rule.Daily.Start+"-"+rule.Daily.End,
		"has no window left between start_time and end_time in its depots' local time, so rule %s would never be active; check the dates and weekdays", rule.Id)
}

// iterateScopeDepots is AppendTargetDepots for a caller that usually needs only the first depot.
func (b *Book) iterateScopeDepots(rule *wire.Rule) iter.Seq[*fleet.ConfigSummary] {
	if len(rule.Scope.Labels) > 0 {
		return b.Fleet.IterateLabeledDepots(rule.Scope.Labels)
	}
	depots := b.Fleet.SortedDepots
	if !rule.Scope.Fleet {
		depots = b.AppendTargetDepots(nil, b.ResolveRule(rule))
	}
	return func(yield func(*fleet.ConfigSummary) bool) {
		for _, depot := range depots {
			if depot.Summary != nil && !yield(depot.Summary) {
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
