package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

// Bootstrap creates the data directory of member name of a new cluster. Every
// member needs the same clusterID, members (name to address) and initial state.
// The cluster starts once all members are running.
func Bootstrap(dataDirectory, name, clusterID string, members map[string]string, serializeState func(io.Writer) error) error {
	if err := validateMembers(members); err != nil {
		return err
	}
	if _, exists := members[name]; !exists {
		return fmt.Errorf("name %q is not one of the members", name)
	}
	if clusterID == "" {
		return errors.New("the cluster ID is empty")
	}
	return withDirectory(dataDirectory, func(directory *disk.Directory) error {
		if isEmpty, err := directory.IsEmpty(); err != nil {
			return err
		} else if !isEmpty {
			return fmt.Errorf("data directory %s already holds a store", dataDirectory)
		}
		stored := consensus.NewCluster(name, clusterID, members)
		if _, err := directory.SaveSnapshot(stored.Snapshot, serializeState); err != nil {
			return err
		}
		return directory.Write(&consensus.Write{Identity: stored.Identity, SnapshotIndex: stored.Snapshot.GetLast().GetIndex(), HardState: stored.HardState})
	})
}

var (
	// ErrNoLog reports a data directory that is empty or corrupt.
	ErrNoLog = errors.New("no usable log")
	// ErrEmpty accompanies ErrNoLog for one that is empty.
	ErrEmpty = errors.New("holds no store")
)

// StoppedNode describes a data directory.
type StoppedNode struct {
	// Status is the node's view of the cluster.
	Status
	End LogEnd
	// HasPendingMembers means that a change of Members may have been committed.
	HasPendingMembers bool
	// IsSuperseded means that a later cluster may have acknowledged writes.
	IsSuperseded bool
	// ReportedEnds has, by name, what the members reported since there was last a leader.
	ReportedEnds map[string]LogEnd
}

// Replay loads the newest state in a stopped node's data directory into
// stateMachine, uncommitted entries included. It calls onCommitted, unless that is nil, before
// those. It changes nothing.
func Replay(dataDirectory string, stateMachine StateMachine, onCommitted func()) (stopped StoppedNode, err error) {
	if _, err := os.Stat(dataDirectory); err != nil {
		return stopped, err
	}
	err = withDirectory(dataDirectory, func(directory *disk.Directory) error {
		stored, err := directory.Read()
		switch {
		case errors.Is(err, disk.ErrCorrupt):
			return fmt.Errorf("%w: %w", ErrNoLog, err)
		case err != nil:
			return err
		case stored.Snapshot == nil:
			return fmt.Errorf("%w: data directory %s %w", ErrNoLog, dataDirectory, ErrEmpty)
		}
		last := stored.Snapshot.GetLast()
		committedCount := max(stored.HardState.GetCommit(), last.GetIndex()) - last.GetIndex()
		if err := replayLog(directory, last.GetIndex(), stored.Entries[:committedCount], stateMachine); err != nil {
			return err
		}
		if onCommitted != nil {
			onCommitted()
		}
		if err := applyEntries(stateMachine, stored.Entries[committedCount:]); err != nil {
			return err
		}
		stopped.IsSuperseded = directory.CheckSuperseded() != nil
		stopped.HasPendingMembers = slices.ContainsFunc(stored.Entries[committedCount:], func(entry *raftpb.Entry) bool {
			return entry.GetType() == raftpb.EntryConfChange
		})
		stopped.End = getLogEnd(LogEnd{last.GetTerm(), last.GetIndex()}, stored.Entries)
		config := consensus.Config{Name: stored.Identity.GetName(), Random: newRandom(), Logger: raftLogger{slog.New(slog.DiscardHandler)}}
		core, err := consensus.New(config, stored, nil)
		if err != nil {
			return err
		}
		stopped.Status = core.GetStatus()
		stopped.AppliedIndex = stopped.End.Index
		stopped.ReportedEnds, err = readLogEnds(dataDirectory, stopped.ClusterID)
		return err
	})
	return stopped, err
}

// ReplayIntactPrefix is Replay up to the first damage in dataDirectory. It sets only End, and ClusterID unless that is damaged too.
func ReplayIntactPrefix(dataDirectory string, stateMachine StateMachine) (stopped StoppedNode, err error) {
	if _, err := os.Stat(dataDirectory); err != nil {
		return stopped, err
	}
	err = withDirectory(dataDirectory, func(directory *disk.Directory) error {
		stopped.ClusterID = directory.ReadClusterID()
		snapshotIndex, entries, err := directory.ReadIntactPrefix()
		if err != nil {
			return err
		}
		stopped.End = getLogEnd(LogEnd{Index: snapshotIndex}, entries)
		return replayLog(directory, snapshotIndex, entries, stateMachine)
	})
	return stopped, err
}

// ReplaceCluster is Bootstrap for several data directories (by member name), which may hold
// stopped nodes. It returns the subdirectories that then hold those nodes' logs. It builds
// all new states first, so after a failure or a kill each directory has its old one.
func ReplaceCluster(dataDirectories map[string]string, clusterID string, members map[string]string, serializeState func(io.Writer) error) (archivePaths []string, err error) {
	names := slices.Sorted(maps.Keys(dataDirectories))
	var paths []string
	for _, name := range names {
		paths = append(paths, dataDirectories[name])
	}
	var serializerMutex sync.Mutex
	serializeExclusively := func(output io.Writer) error {
		serializerMutex.Lock()
		defer serializerMutex.Unlock()
		return serializeState(output)
	}
	err = withDirectories(paths, nil, func(directories []*disk.Directory) error {
		// Each directory takes about 15 fsyncs, and the leases run out meanwhile.
		var group errgroup.Group
		for index, directory := range directories {
			group.Go(func() error {
				err := Bootstrap(directory.GetStagingPath(), names[index], clusterID, members, serializeExclusively)
				if err == nil {
					err = directory.StartReplacement()
				}
				if err != nil {
					return fmt.Errorf("create the new state in %s: %w; every directory keeps its previous state", paths[index], err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for index, directory := range directories {
			archivePath, err := directory.CommitReplacement()
			if err != nil {
				return fmt.Errorf("archive the previous state in %s: %w", paths[index], err)
			}
			if archivePath != "" {
				archivePaths = append(archivePaths, archivePath)
			}
		}
		return nil
	})
	return archivePaths, err
}

// withDirectories appends the directories at paths to locked, and aborts the replacements that use leaves open.
func withDirectories(paths []string, locked []*disk.Directory, use func([]*disk.Directory) error) error {
	if len(paths) == 0 {
		return use(locked)
	}
	return withDirectory(paths[0], func(directory *disk.Directory) error {
		return errors.Join(withDirectories(paths[1:], append(locked, directory), use), directory.AbortReplacement())
	})
}

func withDirectory(dataDirectory string, use func(*disk.Directory) error) error {
	owner, err := findOwner(dataDirectory)
	if err != nil {
		return err
	}
	directory, err := disk.Lock(dataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(use(directory), directory.Close(), transferRootFiles(dataDirectory, owner))
}

func replayLog(directory *disk.Directory, snapshotIndex uint64, entries []*raftpb.Entry, stateMachine StateMachine) error {
	if err := directory.RestoreSnapshot(snapshotIndex, stateMachine.Restore); err != nil {
		return err
	}
	return applyEntries(stateMachine, entries)
}

func applyEntries(stateMachine StateMachine, entries []*raftpb.Entry) error {
	proposals := make([][]byte, 0, len(entries))
	for _, entry := range entries {
		if consensus.IsProposal(entry) {
			proposals = append(proposals, entry.GetData())
		}
	}
	if err := stateMachine.Apply(proposals); err != nil {
		return fmt.Errorf("apply the log entries from index %d: %w", entries[0].GetIndex(), err)
	}
	return nil
}
