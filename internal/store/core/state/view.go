package state

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// View is a copy of the state for one query or dry run. It shares all large
// structures with the State, which copies them before it next writes to them.
type View struct {
	read *wire.Read
	// state still points to the State's depots until linkDepots has run.
	state  *State
	depots []fleet.Depot
}

// ReadIfCheap answers a query that takes a few lookups, and returns nil for one that
// needs a View. It is read-only.
func (s *State) ReadIfCheap(read *wire.Read) *wire.ReadResult {
	switch query := read.Query.(type) {
	case *wire.Read_ChargerId, *wire.Read_TagKey:
	case *wire.Read_Planning:
		if query.Planning.GetId() == "" {
			return nil
		}
	case *wire.Read_RuleId:
		if s.rules.Set.GetWideRule(query.RuleId) != nil {
			return nil
		}
	default:
		return nil
	}
	return s.Read(read).Decode()
}

// TakeView copies a header for each depot, token and page. The write of a dry run
// must have passed PrepareWrite before the view is read. TakeView is not read-only.
//
// A field of State that queries or dry runs read, and that Apply changes in place,
// must be copied here.
func (s *State) TakeView(read *wire.Read) *View {
	view := &View{read: read, state: s.copyShallow(), depots: make([]fleet.Depot, len(s.fleet.SortedDepots))}
	copied := view.state
	copied.fleet.Chargers.Entries = s.fleet.Chargers.Entries.Clone()
	copied.fleet.Chargers.Depots = make([]*fleet.Depot, len(s.fleet.Chargers.Depots))
	copied.access.Tokens, copied.fleet.Controllers = maps.Clone(s.access.Tokens), maps.Clone(s.fleet.Controllers)
	// Sharing costs the State a copy of each page or depot that it writes next, so the
	// frequent queries share only what they read.
	// A migration of old records reads the rules.
	isTopologyOrAudit := read.GetTopology() != nil || !s.isReplaying(migrate.HistoryInState) && (read.GetAudit() != nil || read.GetShortfalls() != nil)
	isAboutRules := read.GetRuleId() != "" || read.GetRules() != nil || read.GetCapHistory() != nil || read.GetDryRun().GetRules() != nil
	if copied.rules.Set = (ruleset.Set{}); !isTopologyOrAudit {
		copied.rules.Set = s.rules.Set.Clone()
	}
	if copied.history.capLog = (caplog.Log{}); NeedsRecords(read) {
		copied.history.capLog = s.history.getCapLog().Clone()
	}
	if copied.fleet.RemovedBindings = nil; !isTopologyOrAudit && !isAboutRules {
		copied.fleet.RemovedBindings = maps.Clone(s.fleet.RemovedBindings)
	}
	if copied.planning = (plandata.Table{}); isAboutPlanning(read) {
		copied.planning = s.planning.Clone()
	}
	copied.totals.Table = s.totals.Table.CloneForRead(read)
	readsRecords := !isTopologyOrAudit && !isAboutRules && !isAboutPlanning(read)
	for index, depot := range s.fleet.SortedDepots {
		if view.depots[index] = *depot; !readsRecords {
			view.depots[index].Records = nil
		} else {
			depot.IsRecordsShared = true
		}
	}
	return view
}

// AdvanceClock makes a dry run judge schedules at unixMicros, as the write's entry would.
// The state's clock is that of its latest entry, which may be a minute old.
func (v *View) AdvanceClock(unixMicros int64) {
	v.state.rules.Clock.UnixMicros = max(v.state.rules.Clock.UnixMicros, unixMicros)
}

// Read answers the view's query, or returns nil if isCanceled has reported true. It
// may run concurrently with any method of the State. Call it once.
func (v *View) Read(isCanceled func() bool) *wire.ReadResult {
	v.linkDepots()
	v.state.isCanceled = isCanceled
	var result *wire.ReadResult
	switch query := v.read.Query.(type) {
	case *wire.Read_DryRun:
		query.DryRun.DryRun = true
		result = &wire.ReadResult{DryRunResult: v.state.applyKeyedWrite(&wire.ClientWrite{Write: query.DryRun})}
	case *wire.Read_Budgets:
		result = v.state.previewBudgets(v.read, query.Budgets)
	default:
		result = v.state.Read(v.read).Decode()
	}
	if isCanceled() {
		return nil
	}
	return result
}

// linkDepots points the view's indexes to its own depots.
func (v *View) linkDepots() {
	s := v.state
	s.fleet.Depots, s.fleet.SortedDepots = make(map[string]*fleet.Depot, len(v.depots)), slices.Grow([]*fleet.Depot(nil), len(v.depots))
	for index := range v.depots {
		depot := &v.depots[index]
		s.fleet.Depots[depot.ID], s.fleet.Chargers.Depots[depot.Index] = depot, depot
		s.fleet.SortedDepots = append(s.fleet.SortedDepots, depot)
	}
}

func (s *State) isView() bool {
	return s.isCanceled != nil
}

// isQueryCanceled lets a scan end early. It is false outside a View.
func (s *State) isQueryCanceled() bool {
	return s.isView() && s.isCanceled()
}
