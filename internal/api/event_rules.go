package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// This file selects the rule changes of an event stream.

const (
	auditEventPageCount = 1000
	// maxRuleLookupCount ends a page early, and maxRuleVersionCount bounds the memory of a stream.
	maxRuleLookupCount  = 32
	maxRuleVersionCount = 4096
)

// ruleChanges is what an eventFeed has yet to take of one page of the audit trail.
type ruleChanges struct {
	// Both are in the order of their numbers.
	entries []*wire.AuditEntry
	gaps    []*wire.AuditGap
	// endNumber is the position after the page.
	endNumber                      uint64
	isTruncated, hasSelectedLabels bool
}

func (c *ruleChanges) needsNextPage() bool {
	return c.isTruncated && len(c.entries) == 0
}

func (f *eventFeed) hasRuleChanges() bool {
	return f.types[client.EventRuleSaved] || f.types[client.EventRuleDeleted]
}

// loadRuleVersions adds each rule that stored names to f.ruleVersions, and shortens stored if they are too many.
func (f *eventFeed) loadRuleVersions(ctx context.Context, stored *wire.EventPage) error {
	if !f.hasRuleChanges() {
		return nil
	}
	if len(f.ruleVersions) >= maxRuleVersionCount {
		clear(f.ruleVersions)
	}
	lookupCount := 0
	for index, event := range stored.Events {
		if _, isKnown := f.ruleVersions[event.RuleId]; isKnown || event.RuleId == "" {
			continue
		}
		if lookupCount++; lookupCount > maxRuleLookupCount {
			stored.Events, stored.LastNumber, stored.HasMore = stored.Events[:index], event.Number-1, true
			break
		}
		parameters := AuditParameters{Rule: event.RuleId, Tier: f.getAuditTier()}
		result, err := f.server.readAudit(ctx, f.caller, parameters, &wire.AuditFilter{BeforeNumber: f.cursor.auditNumber + 1, Limit: 1})
		if err != nil {
			return err
		}
		if f.ruleVersions[event.RuleId] = 0; len(result.AuditEntries) > 0 {
			f.ruleVersions[event.RuleId] = result.AuditEntries[0].Version
		}
	}
	return nil
}

// isOutdated is true for an event of a rule's version whose replacement or deletion the cursor has passed.
func (f *eventFeed) isOutdated(event *wire.DepotEvent) bool {
	return event.RuleId != "" && f.ruleVersions[event.RuleId] > event.Instance
}

// getAuditTier returns "" for all. An entry has the higher tier of its two rules, so only the highest tier can leave out the others.
func (f *eventFeed) getAuditTier() string {
	if f.input.Tier == wire.AuditTiers[0] {
		return f.input.Tier
	}
	return ""
}

func (f *eventFeed) readRuleChanges(ctx context.Context) (*ruleChanges, error) {
	if !f.hasRuleChanges() {
		return &ruleChanges{endNumber: f.cursor.auditNumber}, nil
	}
	filter := &wire.AuditFilter{AfterNumber: new(f.cursor.auditNumber), Limit: auditEventPageCount, LabelsDepotId: f.input.Depot}
	result, err := f.server.readAudit(ctx, f.caller, AuditParameters{Tier: f.getAuditTier()}, filter)
	if err != nil {
		return nil, err
	}
	changes := &ruleChanges{entries: result.AuditEntries, endNumber: result.LatestAuditNumber, isTruncated: result.Truncated, hasSelectedLabels: result.HasSelectedLabels}
	if result.Truncated {
		changes.endNumber = max(result.LastScannedAuditNumber, f.cursor.auditNumber)
	}
	lowestTier := cmp.Or(f.input.Tier, string(rules.TierOperator))
	changes.gaps = slices.DeleteFunc(result.AuditGaps, func(gap *wire.AuditGap) bool {
		return slices.Index(wire.AuditTiers[:], gap.Tier) > slices.Index(wire.AuditTiers[:], lowestTier)
	})
	slices.SortFunc(changes.gaps, func(a, b *wire.AuditGap) int { return cmp.Compare(a.Number, b.Number) })
	return changes, nil
}

// addRuleEvents takes entries from changes for as long as isDue accepts the next.
func (f *eventFeed) addRuleEvents(changes *ruleChanges, isDue func(*wire.AuditEntry) bool) {
	for ; len(changes.entries) > 0; changes.entries = changes.entries[1:] {
		entry := changes.entries[0]
		if !isDue(entry) {
			return
		}
		f.addAuditGaps(changes, entry.Number)
		if f.cursor.auditNumber, f.taken.auditNumber = entry.Number, entry.Number; entry.Rule != nil || entry.PreviousRule != nil {
			// Most changes are of operator rules, which have no enforcement events.
			if _, isKnown := f.ruleVersions[entry.SubjectId]; isKnown || entry.Rule.HasCapHistory() && len(f.ruleVersions) < maxRuleVersionCount {
				f.ruleVersions[entry.SubjectId] = entry.Version
			}
			f.addRuleEvent(entry, changes.hasSelectedLabels)
		}
	}
	f.addAuditGaps(changes, changes.endNumber)
	f.cursor.auditNumber = changes.endNumber
}

// addAuditGaps gives each gap up to endNumber the position of the last entry that it stands for.
func (f *eventFeed) addAuditGaps(changes *ruleChanges, endNumber uint64) {
	for ; len(changes.gaps) > 0 && changes.gaps[0].Number <= endNumber; changes.gaps = changes.gaps[1:] {
		gap := changes.gaps[0]
		f.cursor.auditNumber, f.taken.auditNumber = gap.Number, gap.Number
		f.addGap("", fmt.Sprintf("changes of %s rules up to %s are no longer kept", gap.Tier, time.UnixMicro(gap.UnixMicros).UTC().Format(time.RFC3339)))
	}
}

// addRuleEvent takes a rule that has left the filter, or the token's depots, for deleted.
func (f *eventFeed) addRuleEvent(entry *wire.AuditEntry, hasSelectedLabels bool) {
	eventType, rule, chargerDepotID := client.EventRuleSaved, entry.Rule, entry.RuleDepotId
	if entry.Action != "put_rule" {
		eventType = client.EventRuleDeleted
	}
	if !f.selectsRule(rule, chargerDepotID, hasSelectedLabels) {
		eventType, rule, chargerDepotID = client.EventRuleDeleted, entry.PreviousRule, entry.PreviousRuleDepotId
	}
	if f.selectsRule(rule, chargerDepotID, hasSelectedLabels) {
		f.addEvent(client.Event{
			Type: eventType, Time: time.UnixMicro(entry.UnixMicros).UTC(), Depot: cmp.Or(rule.Scope.GetDepot(), chargerDepotID), Charger: rule.Scope.GetCharger(),
			Rule: rule.Id, Version: entry.Version, Definition: new(rule.Decode()), Token: entry.TokenId,
		})
	}
}

// addRuleEnd takes an event whose depots the store has selected.
func (f *eventFeed) addRuleEnd(end *wire.DepotEvent) {
	if rule := end.Rule; f.selectsRule(rule, end.DepotId, true) {
		f.addEvent(client.Event{
			Type: client.EventRuleDeleted, Time: time.UnixMicro(end.UnixMicros).UTC(), Depot: end.DepotId, Charger: rule.Scope.GetCharger(),
			Rule: rule.Id, Version: rule.Version, Definition: new(rule.Decode()), Detail: "expired",
		})
	}
}

// selectsRule is false if rule is nil.
func (f *eventFeed) selectsRule(rule *wire.Rule, chargerDepotID string, hasSelectedLabels bool) bool {
	switch input, scope := f.input, rule.GetScope(); {
	case rule == nil, input.Tier != "" && rule.Tier != input.Tier, input.Charger != "" && scope.GetCharger() != input.Charger:
		return false
	case input.Depot == "" || scope.GetFleet():
		return true
	case len(scope.GetLabels()) == 0:
		return cmp.Or(scope.GetDepot(), chargerDepotID) == input.Depot
	default: // A store of v0.5.0 ignores AuditFilter.labels_depot_id.
		return hasSelectedLabels || (&rules.Scope{Labels: scope.Labels}).MatchesLabels(f.server.directory.getLatest().depots[input.Depot].GetLabels())
	}
}
