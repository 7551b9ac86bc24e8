package operator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// effect is a field of a rule. Its value is nil if the rule does not set it.
type effect struct {
	name  string
	value *int32
}

func listEffects(rule *client.Rule) []effect {
	return []effect{
		{"max_amps", rule.MaxAmps}, {"max_percent", rule.MaxPercent}, {"max_watts", rule.MaxWatts},
		{"total_max_amps", rule.TotalMaxAmps}, {"total_max_watts", rule.TotalMaxWatts},
		{"charger_max_amps", rule.ChargerMaxAmps}, {"priority", rule.Priority}, {"floor_amps", rule.FloorAmps},
	}
}

func formatEffects(rule *client.Rule) string {
	var texts []string
	for _, effect := range listEffects(rule) {
		if effect.value == nil {
			continue
		}
		texts = append(texts, fmt.Sprintf("%s=%d", effect.name, *effect.value))
		if effect.capsEachDepot(rule.Scope) {
			texts = append(texts, "(each depot)")
		}
	}
	return strings.Join(texts, " ")
}

func (e effect) capsEachDepot(scope client.Scope) bool {
	spansDepots := scope.Fleet || len(scope.Labels) > 0
	return e.value != nil && spansDepots && strings.HasPrefix(e.name, "max_")
}

// addEachDepotNote is for a user who has meant a feeder's cap, and would get a multiple of it.
func (r *report) addEachDepotNote(rule *client.Rule) {
	hasTotal := rule.TotalMaxAmps != nil || rule.TotalMaxWatts != nil
	if !hasTotal && slices.ContainsFunc(listEffects(rule), func(e effect) bool { return e.capsEachDepot(rule.Scope) }) {
		r.addLine("The cap applies to each depot. To cap their sum, use --total-max-amps or --total-max-watts.")
	}
}

// formatCapRule returns "" for an empty ruleID.
func formatCapRule(ruleID string, scope client.CapScope) string {
	switch scope {
	case client.CapEachDepot:
		return ruleID + " (each depot)"
	case client.CapTotal:
		return ruleID + " (budget of a total)"
	default:
		return ruleID
	}
}

func (r *report) addCapScope(status *client.RuleStatus) {
	if status.CapScope == client.CapEachDepot {
		r.addLine("Its max_amps, max_percent or max_watts applies to each depot, not to their sum.")
	}
	if len(status.Budgets) > 0 {
		r.startTable("DEPOT", "BUDGET", "HELD")
	}
	for _, budget := range status.Budgets {
		r.addRow(budget.Depot, formatAmps(budget.Amps), formatAmps(budget.HeldAmps))
	}
}

func formatScope(scope client.Scope) string {
	switch {
	case scope.Charger != "":
		return "charger " + scope.Charger
	case scope.Circuit != "":
		return "circuit " + scope.Depot + "/" + scope.Circuit
	case scope.Depot != "":
		return "depot " + scope.Depot
	case scope.Fleet:
		return "fleet"
	default:
		return "labels " + formatLabels(scope.Labels)
	}
}

func formatSchedule(rule *client.Rule) string {
	var texts []string
	if rule.Daily != nil {
		daily := rule.Daily.Normalize()
		texts = append(texts, "daily "+daily.Start+"-"+daily.End)
		if len(daily.Weekdays) > 0 {
			texts = append(texts, "on "+strings.Join(daily.Weekdays, ","))
		}
	}
	if rule.StartTime != nil {
		texts = append(texts, "from "+rule.StartTime.UTC().Format(time.RFC3339Nano))
	}
	if rule.EndTime != nil {
		texts = append(texts, "until "+rule.EndTime.UTC().Format(time.RFC3339Nano))
	}
	if len(texts) == 0 {
		return "always"
	}
	return strings.Join(texts, " ")
}

// formatRule returns "" for nil.
func formatRule(rule *client.Rule) string {
	if rule == nil {
		return ""
	}
	texts := []string{string(rule.Tier), formatScope(rule.Scope), formatEffects(rule), formatSchedule(rule)}
	if rule.Reason != "" {
		texts = append(texts, fmt.Sprintf("reason %q", rule.Reason))
	}
	return strings.Join(texts, ", ")
}

func (r *report) addRules(entries []client.RuleEntry) {
	r.startTable("RULE", "VERSION", "TIER", "SCOPE", "EFFECTS", "SCHEDULE", "REASON")
	for _, entry := range entries {
		r.addRow(entry.ID, entry.Version, entry.Tier, formatScope(entry.Scope), formatEffects(&entry.Rule), formatSchedule(&entry.Rule), entry.Reason)
	}
}

func (r *report) addPendingDepots(depots []client.PendingDepot) {
	if len(depots) == 0 {
		return
	}
	r.startTable("DEPOT", "STATUS", "EXCESS", "BLOCKING CHARGER", "EXPOSURE", "LEASE LEFT", "FALLBACK", "REASON")
	for _, depot := range depots {
		if len(depot.Blockers) == 0 {
			r.addRow(depot.ID, depot.Status, formatAmps(depot.ExcessAmps), "", "", "", "", "")
		}
		for _, blocker := range depot.Blockers {
			r.addRow(depot.ID, depot.Status, formatAmps(depot.ExcessAmps), blocker.Charger, formatAmps(blocker.ExposureAmps),
				time.Duration(blocker.LeaseRemainingMS)*time.Millisecond, formatAmps(blocker.FallbackAmps), blocker.Reason)
		}
	}
	for _, depot := range depots {
		if depot.Outage != nil {
			r.addOutageLine(depot.ID, depot.Outage.Since, depot.Outage.MaxAmps)
		}
	}
}

func (r *report) addRuleWriteResult(result *client.WriteResult) {
	switch {
	case result.DryRun:
		r.addDryRun(result)
	case result.Status != "":
		r.addLine("Saved as version %d: %s.", result.Version, result.Status)
		r.addBaseLoadExcesses(result.BaseLoadExcesses)
		r.addPendingDepots(result.PendingDepots)
	default:
		r.addLine("Saved as version %d.", result.Version)
	}
}
