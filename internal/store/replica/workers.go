package replica

import (
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// snapshotStepBytes take about a millisecond to encode and write.
const snapshotStepBytes = 256 << 10

type snapshotJob struct {
	header    *replicapb.SnapshotHeader
	serialize func(io.Writer) error
}

// waitFor returns false if the replica stops before channel is signalled.
func (r *Replica) waitFor(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	case <-r.lifetime.Done():
		return false
	}
}

// runWrites is the only goroutine that writes the log and the mark.
func (r *Replica) runWrites() error {
	for r.waitFor(r.writeSignal) {
		var write *consensus.Write
		r.update(func() { write = r.core.TakeWrite() })
		if write == nil {
			continue
		}
		if err := r.persist(write); err != nil {
			return r.describeDiskFailure(err)
		}
		r.update(r.core.FinishWrite)
	}
	return nil
}

func (r *Replica) persist(write *consensus.Write) error {
	start := time.Now()
	if err := r.markFile.Write(write.MarkBefore); err != nil {
		return err
	}
	if err := r.directory.Write(write); err != nil {
		return err
	}
	if write.SnapshotIndex != 0 {
		wait.Notify(r.pruneSignal)
	}
	r.metrics.writeSeconds.Observe(time.Since(start).Seconds())
	r.metrics.writtenEntries.Add(float64(len(write.Entries)))
	return r.markFile.Write(write.Mark)
}

// runTasks is the only goroutine that calls the state machine.
func (r *Replica) runTasks() error {
	for r.waitFor(r.taskSignal) {
		var tasks []consensus.Task
		r.update(func() { tasks = r.core.TakeTasks() })
		for _, task := range tasks {
			start := time.Now()
			if err := r.runTrackedTask(task); err != nil {
				return err
			}
			end := time.Now()
			r.update(func() {
				if r.core.FinishTask(task); len(task.Entries) > 0 {
					r.pacer.recordApply(start, end)
				}
			})
			if task.Restore != nil {
				wait.Notify(r.pruneSignal)
			}
		}
	}
	return nil
}

func (r *Replica) runTask(task consensus.Task) error {
	machine := r.config.StateMachine
	switch {
	case task.Restore != nil:
		index := task.Restore.GetLast().GetIndex()
		if err := r.directory.RestoreSnapshot(index, machine.Restore); err != nil {
			return fmt.Errorf("restore the snapshot at index %d: %w", index, err)
		}
	case task.Snapshot != nil:
		r.snapshots <- snapshotJob{header: task.Snapshot, serialize: machine.Snapshot()}
	case task.Leadership != nil:
		r.publishLeadership(*task.Leadership)
	default:
		return applyEntries(machine, task.Entries)
	}
	return nil
}

func (r *Replica) publishLeadership(leadership Leadership) {
	if leadership.Name != "" && (leadership.Name != r.leadership.Name || leadership.Term != r.leadership.Term) {
		r.config.Node.Logger.Info("the "+r.config.Group.Name+" has a leader", "leader", leadership.Name, "term", leadership.Term)
	}
	r.metrics.observeLeadership(leadership)
	if r.config.OnLeadership != nil {
		r.config.OnLeadership(leadership)
	}
	// A group that dates nothing needs a steady clock too, because that shows a member its gaps.
	if host, steady := r.ReadClocks(); leadership.IsLeader && !steady.IsKnown() {
		r.StartSteadyClock(leadership.Term, clocksync.NewSteady(DrawClockOrigin(), leadership.Term, host.BootMicros, 0))
	}
	r.leadership = leadership
}

// runSnapshots stores new snapshots and deletes old ones.
func (r *Replica) runSnapshots() error {
	for {
		var err error
		select {
		case <-r.lifetime.Done():
			return nil
		case job := <-r.snapshots:
			err = r.saveSnapshot(job)
		case <-r.pruneSignal:
			err = r.directory.Prune(r.GetStatus().AppliedIndex)
		}
		if err != nil {
			return r.describeDiskFailure(err)
		}
	}
}

func (r *Replica) saveSnapshot(job snapshotJob) error {
	start := time.Now()
	sizeBytes, err := r.directory.SaveSnapshot(job.header, func(output io.Writer) error {
		return job.serialize(r.config.Node.Batching.ThrottleWriter(output, snapshotStepBytes))
	})
	if disk.IsOutOfSpace(err) {
		r.abandonSnapshot(err)
		return nil
	}
	if err == nil {
		r.hasSnapshotFailed.Store(false)
		err = r.copyEntriesAfter(job.header.GetLast().GetIndex())
	}
	if err != nil {
		return fmt.Errorf("save the snapshot at index %d: %w", job.header.GetLast().GetIndex(), err)
	}
	r.metrics.snapshotSeconds.Observe(time.Since(start).Seconds())
	r.metrics.snapshotBytes.Set(float64(sizeBytes))
	r.update(func() { r.core.FinishSnapshot(job.header, sizeBytes) })
	return nil
}

// copyEntriesAfter gives a new snapshot's log the entries that were committed while
// the snapshot was written, which would otherwise stall one group commit. On a member whose
// state machine lags, that includes its whole backlog. Each pass copies those that were committed during the previous one.
func (r *Replica) copyEntriesAfter(snapshotIndex uint64) error {
	const passCount = 3
	copiedIndex := snapshotIndex
	for range passCount {
		var entries []*raftpb.Entry
		r.update(func() { entries = r.core.GetCommittedEntries(copiedIndex) })
		if err := r.directory.CopyEntries(snapshotIndex, entries); err != nil {
			return err
		}
		copiedIndex += uint64(len(entries))
	}
	return nil
}

// describeDiskFailure explains why the node stops. After a failed fsync, the page
// cache no longer shows what is durable, so a retry could confirm a lost write.
func (r *Replica) describeDiskFailure(err error) error {
	return fmt.Errorf("stopping because a write to data directory %s or runtime directory %s failed: %w",
		r.config.DataDirectory, r.config.RuntimeDirectory, err)
}
