package policy

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// WideRules holds a controller's rules with a fleet or label scope, for all its depots.
// It is immutable, and nil is empty. What a depot pays for a change depends on the
// number of distinct scopes that cover it, and not on the number of rules.
type WideRules struct {
	revision  uint64
	rulesByID map[string]*wire.Rule
	groups    map[string]*wideGroup // by formatScope
	// groupsByLabel lists each group under its lowest label, and the fleet's under none.
	groupsByLabel map[label][]*wideGroup
	// updates has the latest message's updates up to revision, and lowestPut the decisive
	// ones among the rules with a cap history that they put.
	updates   []*wire.WideRuleUpdate
	lowestPut decisiveRules
}

type label struct {
	key, value string
}

// wideGroup has the rules of one scope.
type wideGroup struct {
	scope *wire.Scope
	// rules is in id order.
	rules            []*wire.Rule
	utcOffsetSeconds map[string]int32
	// phases has one entry for each UTC offset, or only for 0 if no rule is daily.
	phases map[int32]*widePhases
}

// widePhases divides a group's rules for one local time.
type widePhases struct {
	// firstRuleID orders the groups.
	firstRuleID       string
	active, scheduled []*wire.Rule
	// lasting covers the active rules that are not daily. The others end by each depot's own time zone, so daily has
	// the decisive ones of each schedule, and lowestDaily those of all schedules.
	lasting     []lastingRules
	daily       []*wire.Rule
	lowestDaily decisiveRules
	// upcoming has the decisive ones among the scheduled rules of each schedule.
	upcoming []*wire.Rule
	// safetyVersion is the highest version of a scheduled safety rule.
	safetyVersion uint64
}

// GetRevision returns the revision of the latest update.
func (w *WideRules) GetRevision() uint64 {
	if w == nil {
		return 0
	}
	return w.revision
}

// GetClock returns the reading by which the store has last started and ended wide rules.
func (w *WideRules) GetClock() *wire.ClockReading {
	return w.updates[len(w.updates)-1].Clock
}

// IsReplacement reports whether the latest message has put all rules again, as the first of a session does.
func (w *WideRules) IsReplacement() bool {
	return slices.ContainsFunc(w.updates, (*wire.WideRuleUpdate).GetReplaceRules)
}

// ListLowestPutRules returns a few rules that are exceeded if any of IteratePutRules is.
func (w *WideRules) ListLowestPutRules() []*wire.Rule {
	return w.lowestPut.appendRules(nil)
}

// IteratePutRules yields the versions with a cap history that the latest message has saved or
// started in a depot after revision, even if it has also replaced or deleted them.
func (w *WideRules) IteratePutRules(revision uint64, labels map[string]string, timeZone string) iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		for _, update := range w.updates {
			for _, rule := range update.PutRules {
				isSelected := update.Revision > revision && rule.HasCapHistory() && (rule.Scope.Fleet || (&rules.Scope{Labels: rule.Scope.Labels}).MatchesLabels(labels))
				if isSelected && update.IsRuleActive(rule, update.UtcOffsetSeconds[timeZone]) && !yield(rule) {
					return
				}
			}
		}
	}
}

// GetFirstPutTime returns the date of the first of the latest message's updates after revision that has a rule with a cap history, or 0.
func (w *WideRules) GetFirstPutTime(revision uint64) unit.StoreTime {
	if w == nil {
		return 0
	}
	for _, update := range w.updates {
		if update.Revision > revision && slices.ContainsFunc(update.PutRules, (*wire.Rule).HasCapHistory) {
			return unit.StoreTime(update.Clock.GetUnixMicros())
		}
	}
	return 0
}

// Apply returns the rules after a message with one update.
func (w *WideRules) Apply(update *wire.WideRuleUpdate) *WideRules {
	return w.ApplySession(&wire.SessionUpdate{WideUpdates: []*wire.WideRuleUpdate{update}}, nil)
}

// applyUpdate rebuilds only the scopes that update changes.
func (w *WideRules) applyUpdate(update *wire.WideRuleUpdate) *WideRules {
	next := &WideRules{revision: update.Revision, rulesByID: map[string]*wire.Rule{}, groups: map[string]*wideGroup{}}
	if w != nil && !update.ReplaceRules {
		next.rulesByID, next.groups = maps.Clone(w.rulesByID), maps.Clone(w.groups)
	}
	// candidates has the earlier and the new rules of each changed scope.
	candidates := map[string][]*wire.Rule{}
	markScope := func(rule *wire.Rule) string {
		key := formatScope(rule.Scope)
		if group := next.groups[key]; group != nil {
			candidates[key] = slices.Clone(group.rules)
			delete(next.groups, key)
		}
		return key
	}
	removeRule := func(id string) {
		if removed := next.rulesByID[id]; removed != nil {
			markScope(removed)
			delete(next.rulesByID, id)
		}
	}
	for _, id := range update.DeletedRuleIds {
		removeRule(id)
	}
	for _, rule := range update.PutRules {
		removeRule(rule.Id)
		key := markScope(rule)
		next.rulesByID[rule.Id], candidates[key] = rule, append(candidates[key], rule)
	}
	for key, list := range candidates {
		if list = slices.DeleteFunc(list, func(rule *wire.Rule) bool { return next.rulesByID[rule.Id] != rule }); len(list) > 0 {
			// A rule that is put again may be the same value.
			next.groups[key] = newWideGroup(slices.Compact(wire.SortRules(list)), update)
		}
	}
	next.indexGroups()
	return next
}

func (w *WideRules) indexGroups() {
	w.groupsByLabel = make(map[label][]*wideGroup, len(w.groups))
	for _, group := range w.groups {
		var lowest label
		for key, value := range group.scope.Labels {
			if lowest.key == "" || key < lowest.key {
				lowest = label{key, value}
			}
		}
		w.groupsByLabel[lowest] = append(w.groupsByLabel[lowest], group)
	}
}

func formatScope(scope *wire.Scope) string {
	if len(scope.Labels) == 0 {
		return ""
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(scope.Labels)) {
		text.WriteString(key + strconv.Quote(scope.Labels[key]))
	}
	return text.String()
}

func newWideGroup(list []*wire.Rule, update *wire.WideRuleUpdate) *wideGroup {
	group := &wideGroup{scope: list[0].Scope, rules: list, phases: map[int32]*widePhases{0: newWidePhases(list, update, 0)}}
	if !slices.ContainsFunc(list, func(rule *wire.Rule) bool { return rule.Daily != nil }) {
		return group
	}
	group.utcOffsetSeconds = update.UtcOffsetSeconds
	for _, offsetSeconds := range update.UtcOffsetSeconds {
		if group.phases[offsetSeconds] == nil {
			group.phases[offsetSeconds] = newWidePhases(list, update, offsetSeconds)
		}
	}
	return group
}

func newWidePhases(list []*wire.Rule, update *wire.WideRuleUpdate, utcOffsetSeconds int32) *widePhases {
	phases := &widePhases{firstRuleID: list[0].Id}
	var daily, other, upcoming []*wire.Rule
	for _, rule := range list {
		switch {
		case !update.IsRuleActive(rule, utcOffsetSeconds):
			phases.scheduled = append(phases.scheduled, rule)
		case rule.Daily != nil:
			phases.active, daily = append(phases.active, rule), append(daily, rule)
		default:
			phases.active, other = append(phases.active, rule), append(other, rule)
		}
		// A rule that is active only because clocks disagree keeps its steps for the start by the store's clock (S18).
		if schedule := rule.GetSchedule(); schedule.IsActive(update.Clock.GetUnixMicros(), utcOffsetSeconds) {
			continue
		}
		if upcoming = append(upcoming, rule); rule.IsSafety() {
			phases.safetyVersion = max(phases.safetyVersion, rule.Version)
		}
	}
	phases.upcoming, phases.daily = listDecisiveBySchedule(upcoming), listDecisiveBySchedule(daily)
	for _, rule := range phases.daily {
		phases.lowestDaily.offerRule(rule)
	}
	phases.lasting = listLastingRules(other, time.UnixMicro(update.Clock.GetUnixMicros()).UTC())
	return phases
}

// WideSelection is the part of WideRules that covers one depot. Its zero value is empty.
type WideSelection struct {
	groups []*widePhases
}

// Select returns the rules that cover a depot.
func (w *WideRules) Select(labels map[string]string, timeZone string) (selection WideSelection) {
	if w == nil {
		return selection
	}
	addGroups := func(lowest label) {
		for _, group := range w.groupsByLabel[lowest] {
			if len(group.scope.Labels) <= 1 || (&rules.Scope{Labels: group.scope.Labels}).MatchesLabels(labels) {
				selection.groups = append(selection.groups, group.phases[group.utcOffsetSeconds[timeZone]])
			}
		}
	}
	addGroups(label{})
	for key, value := range labels {
		addGroups(label{key, value})
	}
	slices.SortFunc(selection.groups, func(a, b *widePhases) int { return cmp.Compare(a.firstRuleID, b.firstRuleID) })
	return selection
}

// IsEqual reports whether no update has changed a scope of either selection since the other.
func (s WideSelection) IsEqual(other WideSelection) bool {
	return slices.Equal(s.groups, other.groups)
}

// HasSameScheduledRules may report false for equal rules whose scopes have changed otherwise.
func (s WideSelection) HasSameScheduledRules(other WideSelection) bool {
	listGroups := func(selection WideSelection) []*widePhases {
		return slices.DeleteFunc(slices.Clone(selection.groups), func(group *widePhases) bool { return len(group.scheduled)+len(group.upcoming) == 0 })
	}
	return slices.Equal(listGroups(s), listGroups(other))
}

func (s WideSelection) appendActive(list []*wire.Rule) []*wire.Rule {
	for _, group := range s.groups {
		list = append(list, group.active...)
	}
	return list
}

// ListRules returns all of the selection's rules by phase.
func (s WideSelection) ListRules() (active, scheduled []*wire.Rule) {
	for _, group := range s.groups {
		scheduled = append(scheduled, group.scheduled...)
	}
	return s.appendActive(nil), scheduled
}

// CountUpcoming returns the number of rules that IterateUpcoming yields.
func (s WideSelection) CountUpcoming() (count int) {
	for _, group := range s.groups {
		count += len(group.upcoming)
	}
	return count
}

// CountActiveDaily returns the most daily rules whose ends Policy.CloneAt must check.
func (s WideSelection) CountActiveDaily() (count int) {
	for _, group := range s.groups {
		count += len(group.daily)
	}
	return count
}

// IterateUpcoming yields those of the scheduled rules that have the effect of all.
func (s WideSelection) IterateUpcoming() iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		for _, group := range s.groups {
			for _, rule := range group.upcoming {
				if !yield(rule) {
					return
				}
			}
		}
	}
}

// GetScheduledSafetyVersion returns the highest version of a scheduled safety rule, or 0.
func (s WideSelection) GetScheduledSafetyVersion() (version uint64) {
	for _, group := range s.groups {
		version = max(version, group.safetyVersion)
	}
	return version
}

// GetActiveRule returns nil unless the rule with this id is active.
func (s WideSelection) GetActiveRule(id string) *wire.Rule {
	return s.findRule(id, func(group *widePhases) []*wire.Rule { return group.active })
}

// GetScheduledRule returns nil unless the rule with this id is scheduled.
func (s WideSelection) GetScheduledRule(id string) *wire.Rule {
	return s.findRule(id, func(group *widePhases) []*wire.Rule { return group.scheduled })
}

func (s WideSelection) findRule(id string, getRules func(*widePhases) []*wire.Rule) *wire.Rule {
	for _, group := range s.groups {
		list := getRules(group)
		if index, exists := slices.BinarySearchFunc(list, id, func(rule *wire.Rule, id string) int { return cmp.Compare(rule.Id, id) }); exists {
			return list[index]
		}
	}
	return nil
}

// ApplySession calls handle for each entry of update.Depots, with the wide rules as of
// that entry, so that a batch which mixes scopes takes effect in a depot at once. It
// returns the wide rules after update, which every depot must then be given.
func (w *WideRules) ApplySession(update *wire.SessionUpdate, handle func(*wire.DepotUpdate, *WideRules)) *WideRules {
	return w.applySession(update, nil, decisiveRules{}, handle)
}

// ContinueSession is ApplySession for a caller that has not given w to every depot. update then counts
// as a part of the latest message, so that each depot still learns of every version that was put.
func (w *WideRules) ContinueSession(update *wire.SessionUpdate, handle func(*wire.DepotUpdate, *WideRules)) *WideRules {
	return w.applySession(update, w.updates, w.lowestPut, handle)
}

func (w *WideRules) applySession(update *wire.SessionUpdate, applied []*wire.WideRuleUpdate, lowestPut decisiveRules, handle func(*wire.DepotUpdate, *WideRules)) *WideRules {
	updates, count := append(slices.Clip(applied), update.WideUpdates...), len(applied)
	applyUpTo := func(revision uint64) {
		first := count
		for ; count < len(updates) && updates[count].Revision <= revision; count++ {
			for _, rule := range updates[count].PutRules {
				if rule.HasCapHistory() {
					lowestPut.offerRule(rule)
				}
			}
		}
		if count > first {
			w = w.applyUpdate(mergeWideUpdates(updates[first:count]))
			w.updates, w.lowestPut = updates[:count], lowestPut
		}
	}
	if update.Complete {
		applyUpTo(math.MaxUint64)
	}
	for _, change := range update.Depots {
		applyUpTo(change.Revision)
		handle(change, w)
	}
	applyUpTo(math.MaxUint64)
	return w
}

// mergeWideUpdates lets a burst of single writes rebuild each scope once. The last clock
// is right for all rules, since one whose phase has changed since was put again.
func mergeWideUpdates(updates []*wire.WideRuleUpdate) *wire.WideRuleUpdate {
	last := updates[len(updates)-1]
	if len(updates) == 1 {
		return last
	}
	merged := &wire.WideRuleUpdate{Revision: last.Revision, Clock: last.Clock, LeadMicros: last.LeadMicros, LagMicros: last.LagMicros, UtcOffsetSeconds: last.UtcOffsetSeconds}
	put := map[string]*wire.Rule{}
	for _, update := range updates {
		if update.ReplaceRules {
			merged.ReplaceRules = true
			clear(put)
		}
		merged.DeletedRuleIds = append(merged.DeletedRuleIds, update.DeletedRuleIds...)
		for _, id := range update.DeletedRuleIds {
			delete(put, id)
		}
		for _, rule := range update.PutRules {
			put[rule.Id] = rule
		}
	}
	merged.PutRules = slices.Collect(maps.Values(put))
	return merged
}
