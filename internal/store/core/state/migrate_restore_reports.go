package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
)

// In format version 4, the nodes that outlived a restore reported what its backup lacked, and the state merged
// those reports. The files migrate_restore_*.go only replay such entries. No node sends a report any more.

// migrateUnconfirmedRestore follows the change to Version5. It ends the merging, and holds the depots instead.
func (s *State) migrateUnconfirmedRestore() {
	s.mergeLostEpochs(true)
	s.lostEpochs, s.access.RevokedFingerprints = lostEpochTable{}, nil
	if s.recovery == nil {
		return
	}
	s.recovery = s.recovery.CloneVT()
	s.recovery.MayLackWrites = true
	s.holdAllDepots()
	s.revision++
	for _, depot := range s.fleet.SortedDepots {
		s.startEpoch(depot, depot.Owner)
	}
}

// applyRestoreReports takes the reports of an entry from before Version5.
func (s *State) applyRestoreReports(entry *wire.Entry) {
	if s.recovery != nil && !s.IsVersionAtLeast(Version5) {
		s.applyLostEpochs(entry.LostEpochs)
		s.applyLostRevocations(entry.LostRevocations)
	}
}

// lostEpochTable is empty unless a restore of Version4 awaits its confirmation.
type lostEpochTable struct {
	// cursors is by depot id. Its values are replaced, never modified.
	cursors map[string]*wire.LostEpochCursor
	// pending has the unmerged parts of reports, oldest first. It is replaced, never modified.
	pending []*wire.LostEpoch
}

func (t *lostEpochTable) setCursor(cursor *wire.LostEpochCursor) {
	if t.cursors == nil {
		t.cursors = map[string]*wire.LostEpochCursor{}
	}
	t.cursors[cursor.DepotId] = cursor
}

// copyCursor also accepts a depot that the backup lacks.
func (s *State) copyCursor(depotID string) *wire.LostEpochCursor {
	return cmp.Or(s.lostEpochs.cursors[depotID].CloneVT(), &wire.LostEpochCursor{DepotId: depotID, MinEpoch: s.recovery.RecoveredRevision + 1})
}

func (s *State) applyLostEpochs(reports []*wire.LostEpoch) {
	previousCount := len(s.lostEpochs.pending)
	for _, report := range reports {
		cursor := s.copyCursor(report.Depot.GetId())
		// After a repeated restore, the owners of several epochs report in any order.
		if report.Depot != nil && report.Epoch >= cursor.MinEpoch && !slices.Contains(cursor.ReportedEpochs, report.Epoch) {
			cursor.ReportedEpochs, cursor.HasConfirmedReport = append(cursor.ReportedEpochs, report.Epoch), cursor.HasConfirmedReport || !report.IsUnconfirmed
			s.lostEpochs.setCursor(cursor)
			s.lostEpochs.pending = append(slices.Clip(s.lostEpochs.pending), report)
		}
	}
	if len(s.lostEpochs.pending) > previousCount {
		slices.SortStableFunc(s.lostEpochs.pending, func(a, b *wire.LostEpoch) int { return cmp.Compare(a.Epoch, b.Epoch) })
		s.revision++
		s.effects.DirectoryChanged = true
		s.mergeLostEpochs(false)
	}
}

// lostEpochMerge is one pass over the pending reports.
type lostEpochMerge struct {
	state *State
	// isFinal is set at the confirmation, after which no lost edit is repeated.
	isFinal bool
	// decoded has each depot that the pass has read, and changed those that it has modified.
	decoded, changed *fleet.LayoutSet
	// slotIndexes maps the charger ids of a decoded depot to their slots.
	slotIndexes map[*fleet.Depot]map[string]int
	// raisedIndexes lists the raised slots of each depot that other depots count too.
	raisedIndexes map[*fleet.Depot][]int
	// paths is for getPaths.
	paths map[*wire.Depot]*fleet.Layout
}

// mergeLostEpochs takes further revisions if it changes a depot.
func (s *State) mergeLostEpochs(isFinal bool) {
	if len(s.lostEpochs.pending) == 0 {
		return
	}
	m := &lostEpochMerge{
		state: s, isFinal: isFinal, decoded: fleet.NewLayoutSet(), changed: fleet.NewLayoutSet(),
		slotIndexes: map[*fleet.Depot]map[string]int{}, raisedIndexes: map[*fleet.Depot][]int{}, paths: map[*wire.Depot]*fleet.Layout{},
	}
	var pending []*wire.LostEpoch
	for _, report := range s.lostEpochs.pending {
		rest := &wire.LostEpoch{
			Epoch: report.Epoch, Depot: report.Depot, IsUnconfirmed: report.IsUnconfirmed,
			Chargers: m.mergeChargers(report),
			Readings: slices.DeleteFunc(slices.Clone(report.Readings), func(lost *wire.Reading) bool { return m.mergeReading(report.Depot.Id, lost) }),
		}
		if len(rest.Chargers)+len(rest.Readings) > 0 {
			pending = append(pending, rest)
		}
	}
	if s.lostEpochs.pending = pending; isFinal {
		m.addUnknownChargers(pending)
	}
	m.publishChanges()
}

func (m *lostEpochMerge) getLayout(depot *fleet.Depot) *fleet.Layout {
	m.decoded.IncludeDepot(depot)
	return m.decoded.ByDepot[depot]
}

func (m *lostEpochMerge) markChanged(layout *fleet.Layout) {
	if m.changed.ByDepot[layout.Depot] == nil {
		m.changed.AddLayout(layout)
	}
}

// publishChanges starts new epochs, because an owner that keeps its epoch keeps its own view of each device.
func (m *lostEpochMerge) publishChanges() {
	s, changed := m.state, slices.Clone(m.changed.List)
	if len(changed) == 0 {
		return
	}
	s.revision++
	s.rebuildDepots(m.changed)
	for _, layout := range changed {
		if indexes := m.raisedIndexes[layout.Depot]; len(indexes) > 0 {
			s.raiseForeignRecords(layout.Depot, indexes)
		}
	}
	s.revision++
	for _, layout := range changed {
		if s.fleet.Depots[layout.Depot.ID] != nil {
			s.startEpoch(layout.Depot, layout.Depot.Owner)
		}
	}
}

// mergeReading reports whether lost needs no further pass. It saves a high reading as a stale one, which frees no current.
func (m *lostEpochMerge) mergeReading(depotID string, lost *wire.Reading) (isDone bool) {
	target := m.state.fleet.Depots[depotID]
	if target == nil {
		return false
	}
	// A removed depot may finish its drain before a repeated edit adds it again.
	isConfigured := target.Summary != nil
	isOfCircuit := func(stored *wire.Reading) bool { return stored.CircuitId == lost.CircuitId }
	merged := lost.CloneVT()
	if index := slices.IndexFunc(target.Readings, isOfCircuit); index >= 0 {
		stored := target.Readings[index]
		if len(stored.Amps) > 0 {
			merged.Amps = listHighestAmps(lost, stored)
		}
		if isNewer := stored.UnixMicros > lost.UnixMicros && stored.Revision > lost.Revision; isNewer || slices.Equal(stored.Amps, merged.Amps) {
			return isConfigured
		}
	}
	layout := m.getLayout(target)
	isExceeded := func(circuit *wire.Circuit) bool {
		return circuit.Id == lost.CircuitId && slices.Max(lost.Amps) > circuit.MaxBaseLoadAmps
	}
	if !slices.ContainsFunc(layout.GetLastConfig().GetCircuits(), isExceeded) {
		return false
	}
	merged.Revision, merged.IsStale = m.state.revision+1, true
	target.Readings = append(target.ListReadingsExcept(isOfCircuit), merged)
	if !isConfigured {
		layout.RemovedConfig = target.BuildRemovedConfig(layout.RemovedConfig)
	}
	m.state.totals.Table.ForgetDepotReports(depotID)
	m.markChanged(layout)
	return isConfigured
}

func (t *lostEpochTable) encode() *wire.StoredLostEpochs {
	if len(t.cursors) == 0 {
		return nil
	}
	return &wire.StoredLostEpochs{Cursors: maputil.GetSortedValues(t.cursors), Pending: t.pending}
}

func (t *lostEpochTable) restore(stored *wire.StoredLostEpochs) {
	t.pending = stored.GetPending()
	for _, cursor := range stored.GetCursors() {
		t.setCursor(cursor)
	}
}
