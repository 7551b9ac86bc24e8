package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// A site's uplink can take many seconds for all rules of its depot, and no confirmation overtakes the first update of a
// stream (S21). So each member remembers which items the sites' latest updates have named, and a new stream gets only those.

// maxSiteChangeCount changes take about 10 MB.
const maxSiteChangeCount = 100_000

// siteChangeLog is not replicated. It decides only the form of a complete update, which no member hashes.
type siteChangeLog struct {
	// startRevision is the state's before the first entry that this process has applied, if hasStarted.
	startRevision uint64
	hasStarted    bool
	// changes is in the order of their revisions.
	changes []siteChange
	// forgottenRevisions has, by depot id, the highest revision of which changes lacks any.
	forgottenRevisions map[string]uint64
}

// siteChange names a rule or a planning item.
type siteChange struct {
	revision    uint64
	depotID, id string
	isRule      bool
	kind        wire.PlanningKind
}

// start precedes each entry.
func (l *siteChangeLog) start(revision uint64) {
	if !l.hasStarted {
		l.startRevision, l.hasStarted, l.forgottenRevisions = revision, true, map[string]uint64{}
	}
}

// recordUpdate takes an entry's update for a site, after rulebook.DecodeFewRules.
func (l *siteChangeLog) recordUpdate(session *wire.SessionUpdate) {
	for _, update := range session.Depots {
		if update.Assignment != nil || len(update.EncodedRules) > 0 {
			l.forgottenRevisions[update.DepotId] = session.Revision
			continue
		}
		addChange := func(id string, isRule bool, kind wire.PlanningKind) {
			l.changes = append(l.changes, siteChange{session.Revision, update.DepotId, strings.Clone(id), isRule, kind})
		}
		for _, rule := range slices.Concat(update.PutRules, update.ScheduledRules) {
			addChange(rule.Id, true, 0)
		}
		for _, id := range update.DeletedRuleIds {
			addChange(id, true, 0)
		}
		for _, item := range listPlanningIDs(update.Planning) {
			addChange(item.Id, false, item.Kind)
		}
	}
	excess := l.changes[:max(len(l.changes)-maxSiteChangeCount, 0)]
	for _, change := range excess {
		l.forgottenRevisions[change.depotID] = max(l.forgottenRevisions[change.depotID], change.revision)
	}
	clear(excess)
	l.changes = l.changes[len(excess):]
}

// listChanges returns what a site's depot has had after knownRevision. isKnown is false if the log may lack any of it.
func (l *siteChangeLog) listChanges(depot *fleet.Depot, knownRevision uint64) (ruleIDs []string, items []*wire.PlanningItemId, isKnown bool) {
	if !depot.Owner.IsSite() || !l.hasStarted || knownRevision < max(l.startRevision, l.forgottenRevisions[depot.ID], depot.GetLayoutRevision()) {
		return nil, nil, false
	}
	first, _ := slices.BinarySearchFunc(l.changes, knownRevision+1, func(change siteChange, revision uint64) int { return cmp.Compare(change.revision, revision) })
	isChanged := map[string]bool{}
	for _, change := range l.changes[first:] {
		switch {
		case change.depotID != depot.ID:
		case change.isRule:
			isChanged[change.id] = true
		default:
			items = append(items, &wire.PlanningItemId{Kind: change.kind, Id: change.id})
		}
	}
	return slices.Sorted(maps.Keys(isChanged)), items, true
}

// addChangedRules gives update the present phase of each of ids, which are those of rules and budgets.
func (s *State) addChangedRules(update *wire.DepotUpdate, depot *fleet.Depot, ids []string) {
	budgets := &wire.DepotUpdate{DepotId: depot.ID}
	s.addBudgetsToUpdate(budgets, depot)
	for _, id := range ids {
		if _, isBudget := wire.ParseBudgetID(id); isBudget {
			addBudget(update, budgets, id)
			continue
		}
		rule, phase := s.rules.Set.GetRule(id), rulebook.PhaseAbsent
		if slices.Contains(s.rules.AppendInformedDepots(nil, s.rules.ResolveRule(rule)), depot) {
			phase = s.rules.Clock.GetRulePhase(rule, depot)
		}
		s.addRuleToUpdate(update, cmp.Or(rule, &wire.Rule{Id: id}), phase)
	}
}

// addBudget copies the budget with id from all to update, or deletes it there.
func addBudget(update, all *wire.DepotUpdate, id string) {
	selectBudget := func(list []*wire.Rule) []*wire.Rule {
		return slices.DeleteFunc(slices.Clone(list), func(rule *wire.Rule) bool { return rule.Id != id })
	}
	put, scheduled := selectBudget(all.PutRules), selectBudget(all.ScheduledRules)
	update.PutRules, update.ScheduledRules = append(update.PutRules, put...), append(update.ScheduledRules, scheduled...)
	if len(put)+len(scheduled) == 0 {
		update.DeletedRuleIds = append(update.DeletedRuleIds, id)
	}
}
