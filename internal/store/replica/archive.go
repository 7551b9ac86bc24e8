package replica

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

// appliedEnd is the last entry that the state machine has. runTasks holds mutex during each task.
type appliedEnd struct {
	mutex sync.Mutex
	end   LogEnd
}

func (r *Replica) runTrackedTask(task consensus.Task) error {
	r.applied.mutex.Lock()
	defer r.applied.mutex.Unlock()
	if last := task.Restore.GetLast(); last != nil {
		r.applied.end = LogEnd{last.GetTerm(), last.GetIndex()}
	}
	r.applied.end = getLogEnd(r.applied.end, task.Entries)
	return r.runTask(task)
}

// getLogEnd returns the last of entries, which follow start.
func getLogEnd(start LogEnd, entries []*raftpb.Entry) LogEnd {
	if count := len(entries); count > 0 {
		return LogEnd{entries[count-1].GetTerm(), entries[count-1].GetIndex()}
	}
	return start
}

// CaptureState calls capture between two calls of the state machine, and returns the last entry that this has then.
// No entry is applied meanwhile, so capture must be quick.
func (r *Replica) CaptureState(capture func()) *wire.LogPosition {
	r.applied.mutex.Lock()
	defer r.applied.mutex.Unlock()
	capture()
	return &wire.LogPosition{Term: r.applied.end.Term, Index: r.applied.end.Index}
}

// ReadAppliedEntries returns the entries after afterIndex, of which all but the last fit maxBytes. If they are no longer
// in memory, or afterIndex is 0 or not applied yet, the range is empty and starts at the last applied entry.
// The proposals must not be modified.
func (r *Replica) ReadAppliedEntries(afterIndex uint64, maxBytes int) (logRange *wire.LogRange, isTruncated bool) {
	r.mutex.Lock()
	appliedIndex, entries := r.core.GetStatus().AppliedIndex, []*raftpb.Entry(nil)
	if afterIndex != 0 {
		entries = r.core.GetAppliedEntries(afterIndex)
	}
	r.mutex.Unlock()
	if len(entries) == 0 {
		return &wire.LogRange{AfterIndex: appliedIndex}, false
	}
	logRange = &wire.LogRange{AfterIndex: afterIndex}
	for _, entry := range entries {
		if maxBytes <= 0 {
			return logRange, true
		}
		archived := &wire.ArchivedEntry{Term: entry.GetTerm()}
		if consensus.IsProposal(entry) {
			archived.Proposal = entry.GetData()
		}
		logRange.Entries, maxBytes = append(logRange.Entries, archived), maxBytes-archived.SizeVT()
	}
	return logRange, false
}
