package state

import (
	"maps"
	"math"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// Short names of the classes of cap records.
const (
	lastingPeriod  = wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_PERIOD
	deletedPeriod  = wire.CapRecordClass_CAP_RECORD_CLASS_DELETED_PERIOD
	replacedPeriod = wire.CapRecordClass_CAP_RECORD_CLASS_REPLACED_PERIOD
	lastingExcess  = wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_EXCESS
	briefExcess    = wire.CapRecordClass_CAP_RECORD_CLASS_BRIEF_EXCESS
	runExcess      = wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS
	frequentExcess = wire.CapRecordClass_CAP_RECORD_CLASS_FREQUENT_EXCESS
	gapClass       = wire.CapRecordClass_CAP_RECORD_CLASS_GAP
	spanClass      = wire.CapRecordClass_CAP_RECORD_CLASS_SPAN
)

// retainedCapBytes is what each tier keeps of each class. Two curtailments a day in
// each of 400 depots fill half of lastingPeriod and of briefExcess in 90 days.
var retainedCapBytes = [...]int{
	lastingPeriod: 16 << 20, deletedPeriod: 4 << 20, replacedPeriod: 12 << 20,
	lastingExcess: 8 << 20, briefExcess: 12 << 20, runExcess: 2 << 20, frequentExcess: 4 << 20,
	gapClass: 8 << 20, spanClass: 1 << 20,
}

// The fields of wire.Snapshot that are copied without the generated code.
const (
	openCapPeriodsField = 71
	capRecordsField     = 72
)

// capHistory records the safety and utility caps. Package caphistory explains how.
type capHistory struct {
	// isStarted is false before Version2. startedAt is as in a wire.StoredCapHistory.
	isStarted bool
	startedAt int64
	// openPeriods has an encoded wire.OpenCapPeriod for each saved safety and utility rule.
	openPeriods packed.Map
	// depots has values that are replaced, never modified.
	depots map[string]*wire.StoredDepotHistory
	// removedDepots keeps the nights of depots that are gone. Only their spans have an end.
	removedDepots map[string]*wire.StoredDepotHistory
	// riseBuckets is by depot id. Its values are replaced, never modified.
	riseBuckets map[string]*wire.RiseBucket
	// logs is by class, and then 1 for the safety tier and 0 for all else.
	logs [len(retainedCapBytes)][2]auditLog
	// topologyRevision is the one that the spans of depots were last compared with.
	topologyRevision uint64
	// movedRules is for updateCapScopes, and empty between entries.
	movedRules []*wire.Rule
}

func newCapHistory() capHistory {
	history := capHistory{depots: map[string]*wire.StoredDepotHistory{}, removedDepots: map[string]*wire.StoredDepotHistory{}}
	history.riseBuckets = map[string]*wire.RiseBucket{}
	readUnixMicros := func(entry []byte) int64 { return decodeMessage(entry, &wire.CapRecord{}).AppendedAt }
	for class, sizeBytes := range retainedCapBytes {
		log := auditLog{retainedCount: math.MaxInt, retainedBytes: sizeBytes, readUnixMicros: readUnixMicros}
		history.logs[class] = [2]auditLog{log, log}
	}
	return history
}

// clone is not read-only.
func (h *capHistory) clone() capHistory {
	copied := *h
	copied.openPeriods, copied.depots = h.openPeriods.Clone(), maps.Clone(h.depots)
	copied.removedDepots, copied.riseBuckets = maps.Clone(h.removedDepots), maps.Clone(h.riseBuckets)
	return copied
}

func (h *capHistory) getLog(class wire.CapRecordClass, isSafety bool) *auditLog {
	if isSafety {
		return &h.logs[class][1]
	}
	return &h.logs[class][0]
}

func (h *capHistory) addRecord(record *wire.CapRecord) {
	h.getLog(record.Class, record.IsSafety).appendEntry(0, func(data []byte) []byte { return appendMessage(data, record) })
}

func (s *State) appendCapRecord(record *wire.CapRecord) {
	record.AppendedAt = s.clock.unixMicros
	s.capHistory.addRecord(record)
}

// startCapHistory opens the periods of the rules that a cluster had before its upgrade.
func (s *State) startCapHistory() {
	h := &s.capHistory
	if h.isStarted || !s.IsVersionAtLeast(Version2) {
		return
	}
	if h.isStarted = true; len(s.depots) > 0 {
		h.startedAt = s.clock.unixMicros
	}
	for _, data := range s.rules.byID.Ascend("") {
		if rule := decodeRule(data); rule.HasCapHistory() {
			h.saveOpenPeriod(&wire.OpenCapPeriod{RuleId: rule.Id, Current: s.newCapPeriod(s.resolveRule(rule))})
		}
	}
	s.updateDepotSpans()
}

// recordRestoreGap says that rules may have come and gone after the backup.
func (s *State) recordRestoreGap(startMicros int64) {
	if s.capHistory.isStarted {
		gap := &wire.CapGap{Cause: wire.CapGap_CAUSE_RESTORED, Start: startMicros, End: s.clock.unixMicros}
		s.appendCapRecord(&wire.CapRecord{Class: spanClass, Gap: gap})
	}
}

// recordCommitStall accepts nil. Owners have reported on that time without the rules and readings that were dated in it.
func (s *State) recordCommitStall(stall *wire.CapGap) {
	if stall != nil && s.IsVersionAtLeast(Version4) {
		s.appendCapRecord(&wire.CapRecord{Class: gapClass, Gap: &wire.CapGap{Cause: wire.CapGap_CAUSE_NO_STORE, Start: stall.Start, End: stall.End}})
	}
}

// listDisplaced returns a gap for each log that has dropped records.
func (h *capHistory) listDisplaced() (gaps []*wire.CapGap) {
	for index := range h.logs {
		class := wire.CapRecordClass(index)
		for _, isSafety := range []bool{true, false} {
			gap := &wire.CapGap{Cause: wire.CapGap_CAUSE_DISPLACED, DisplacedClass: class, End: h.getLog(class, isSafety).droppedUnixMicros}
			if class != gapClass && class != spanClass {
				gap.Tier = wire.GetCapTier(isSafety)
			}
			if gap.End != 0 {
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

func (e *snapshotEncoder) writeCapHistory(h *capHistory) {
	if !h.isStarted {
		return
	}
	e.writePart(&wire.Snapshot{CapHistory: &wire.StoredCapHistory{StartedAt: h.startedAt, Displaced: h.listDisplaced(), RiseBuckets: getSortedValues(h.riseBuckets)}})
	for _, depot := range append(getSortedValues(h.depots), getSortedValues(h.removedDepots)...) {
		e.writePart(&wire.Snapshot{CapHistory: &wire.StoredCapHistory{Depots: []*wire.StoredDepotHistory{depot}}})
	}
	for _, period := range h.openPeriods.Ascend("") {
		e.writeField(openCapPeriodsField, period)
	}
	for class := range h.logs {
		for _, log := range h.logs[class] {
			for record := range log.all() {
				e.writeField(capRecordsField, record)
			}
		}
	}
}

func (h *capHistory) restore(snapshot *wire.Snapshot) {
	h.isStarted, h.startedAt = snapshot.CapHistory != nil, snapshot.CapHistory.GetStartedAt()
	for _, depot := range snapshot.CapHistory.GetDepots() {
		if depot.Span.End == 0 {
			h.depots[depot.DepotId] = depot
		} else {
			h.removedDepots[depot.DepotId] = depot
		}
	}
	for _, bucket := range snapshot.CapHistory.GetRiseBuckets() {
		h.riseBuckets[bucket.DepotId] = bucket
	}
	for _, period := range snapshot.OpenCapPeriods {
		h.saveOpenPeriod(period)
	}
	for _, record := range snapshot.CapRecords {
		h.addRecord(record)
	}
	for _, gap := range snapshot.CapHistory.GetDisplaced() {
		h.getLog(gap.DisplacedClass, gap.Tier == wire.GetCapTier(true)).droppedUnixMicros = gap.End
	}
}
