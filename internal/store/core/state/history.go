package state

import (
	"slices"
	"strings"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// No decision about a rule write or a depot write depends on the audit trail, the cap log or the rules' index by target. So these writes
// only queue a job, and another goroutine runs the jobs of a large group while the next one is applied. Every other use of the three first
// finishes all jobs, in order, so the state does not depend on who ran them. See journal/store-density.md.

const (
	// minBackgroundJobCount jobs take several times as long as waking a thread.
	minBackgroundJobCount = 32
	// historyBatchCount bounds the groups by which the history may lag.
	historyBatchCount = 8
)

// history has the audit trail and the cap log.
type history struct {
	// These two need finishJobs before each use, except by a job and by isCapLogStarted.
	trail  audit.Trail
	capLog caplog.Log

	// batches is a ring. The one at openIndex collects jobs, and is empty between calls of the State's methods.
	batches   [historyBatchCount]historyBatch
	openIndex int
	// finished is closed once all batches but the open one have run. It is nil before the first.
	finished chan struct{}
	// finishMutex is a pointer, since a State is copied.
	finishMutex *sync.Mutex
}

func newHistory(trail audit.Trail, capLog caplog.Log) history {
	return history{trail: trail, capLog: capLog, finishMutex: new(sync.Mutex)}
}

type historyBatch struct {
	jobs []historyJob
	// targetEdits are for rules. Their order among the jobs does not matter.
	targetEdits []ruleset.Edit
	rules       *ruleset.Set
	// arena has the encoded rules of jobs, once the batch is closed.
	arena    ruleset.Arena
	ruleIDs  []string
	finished chan struct{}
}

// historyJob refers to nothing that the State changes later.
type historyJob struct {
	stamp  historyStamp
	depots depotList
	// These three are for a rule edit.
	tokenID string
	edit    rulebook.Edit
	capEdit caplog.Edit
	// These four are for a report, which has no LoadRise.
	report  *wire.CapReport
	depotID string
	epoch   uint64
	isHeld  bool
}

// historyStamp has what a record takes from the state.
type historyStamp struct {
	clusterVersion uint32
	revision       uint64
	unixMicros     int64
}

func (s *State) getHistoryStamp() historyStamp {
	return historyStamp{s.fleet.ClusterVersion, s.revision, s.rules.Clock.UnixMicros}
}

func (h historyStamp) newRecorder(log *caplog.Log, depots caplog.Fleet) caplog.Recorder {
	return caplog.Recorder{Log: log, Fleet: depots, FormatVersion: h.clusterVersion, UnixMicros: h.unixMicros, Revision: h.revision}
}

// depotList is the caplog.Fleet of a job. Its other methods would read what the State changes, and panic.
type depotList struct {
	caplog.Fleet
	// sorted is a fleet.Fleet's SortedDepots.
	sorted []*fleet.Depot
}

func (l *depotList) HasDepot(id string) bool {
	_, exists := slices.BinarySearchFunc(l.sorted, id, func(depot *fleet.Depot, id string) int { return strings.Compare(depot.ID, id) })
	return exists
}

// getTrail is read-only between calls of the State's methods, and so is getCapLog.
func (h *history) getTrail() *audit.Trail {
	h.finishJobs()
	return &h.trail
}

func (h *history) getCapLog() *caplog.Log {
	h.finishJobs()
	return &h.capLog
}

// isCapLogStarted need not wait, because no job starts the log.
func (h *history) isCapLogStarted() bool {
	return h.capLog.IsStarted()
}

func (h *history) hasOpenJobs() bool {
	open := &h.batches[h.openIndex]
	return len(open.jobs)+len(open.targetEdits) > 0
}

// QueueTargetEdit implements ruleset.TargetQueue.
func (h *history) QueueTargetEdit(rules *ruleset.Set, edit ruleset.Edit) {
	open := &h.batches[h.openIndex]
	open.rules, open.targetEdits = rules, append(open.targetEdits, edit)
}

// FinishTargetEdits implements ruleset.TargetQueue.
func (h *history) FinishTargetEdits() {
	h.finishJobs()
}

func (s *State) queueHistoryJob(job *historyJob) {
	job.stamp, job.depots.sorted = s.getHistoryStamp(), s.fleet.SortedDepots
	open := &s.history.batches[s.history.openIndex]
	open.jobs = append(open.jobs, *job)
}

// finishJobs may be called by several goroutines at once, such as the workers of a takeover.
func (h *history) finishJobs() {
	h.finishMutex.Lock()
	defer h.finishMutex.Unlock()
	waitForBatch(h.finished)
	if h.hasOpenJobs() {
		h.runJobs(&h.batches[h.openIndex])
	}
}

func waitForBatch(finished chan struct{}) {
	if finished != nil {
		<-finished
	}
}

// closeBatch runs the open jobs or starts them. It may exchange arena, which they refer to, for an unused one.
func (h *history) closeBatch(arena *ruleset.Arena) {
	closed := &h.batches[h.openIndex]
	if !h.hasOpenJobs() {
		return
	}
	if len(closed.jobs) < minBackgroundJobCount && !h.isRunning() {
		h.runJobs(closed)
		return
	}
	previous, finished := h.finished, make(chan struct{})
	closed.arena, *arena = *arena, closed.arena
	closed.finished, h.finished, h.openIndex = finished, finished, (h.openIndex+1)%historyBatchCount
	go func() {
		defer close(finished)
		waitForBatch(previous)
		h.runJobs(closed)
	}()
	waitForBatch(h.batches[h.openIndex].finished)
}

func (h *history) isRunning() bool {
	select {
	case <-h.finished:
		return false
	default:
		return h.finished != nil
	}
}

func (h *history) runJobs(batch *historyBatch) {
	for index := range batch.jobs[:min(len(batch.jobs), maxPrefetchedCount)] {
		if rule := batch.jobs[index].capEdit.Old.Rule; rule != nil {
			batch.ruleIDs = append(batch.ruleIDs, rule.Id)
		}
	}
	h.capLog.Prefetch(batch.ruleIDs)
	for index := range batch.jobs {
		job := &batch.jobs[index]
		recorder := job.stamp.newRecorder(&h.capLog, &job.depots)
		if job.report != nil {
			recorder.RecordReport(job.depotID, job.epoch, job.report, job.isHeld)
			continue
		}
		if job.edit.HasCapHistory {
			recorder.RecordEdit(job.capEdit)
		}
		job.stamp.recordRuleAudit(&h.trail, job.tokenID, getRuleAction(&job.edit), &job.edit)
	}
	if len(batch.targetEdits) > 0 {
		batch.rules.ApplyTargets(batch.targetEdits)
	}
	clear(batch.jobs)
	clear(batch.ruleIDs)
	clear(batch.targetEdits)
	batch.jobs, batch.ruleIDs, batch.targetEdits = batch.jobs[:0], batch.ruleIDs[:0], batch.targetEdits[:0]
}
