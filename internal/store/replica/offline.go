package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"go.etcd.io/raft/v3/raftpb"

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

// ErrNoLog reports a data directory that is empty or corrupt.
var ErrNoLog = errors.New("no usable log")

// StoppedNode describes a data directory.
type StoppedNode struct {
	// Status is the node's view of the cluster.
	Status
	End LogEnd
	// ReportedEnds has, by name, what the members reported since there was last a leader.
	ReportedEnds map[string]LogEnd
}

// Replay loads the newest state in a stopped node's data directory into
// stateMachine, uncommitted entries included. It changes nothing.
func Replay(dataDirectory string, stateMachine StateMachine) (stopped StoppedNode, err error) {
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
			return fmt.Errorf("%w: data directory %s holds no store", ErrNoLog, dataDirectory)
		}
		last := stored.Snapshot.GetLast()
		if err := replayLog(directory, last.GetIndex(), stored.Entries, stateMachine); err != nil {
			return err
		}
		stopped.End = LogEnd{last.GetTerm(), last.GetIndex()}
		if count := len(stored.Entries); count > 0 {
			stopped.End = LogEnd{stored.Entries[count-1].GetTerm(), stored.Entries[count-1].GetIndex()}
		}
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

// Archive moves a stopped node's log into a subdirectory of dataDirectory, so
// that Bootstrap can create a new cluster there, and returns that subdirectory.
func Archive(dataDirectory string) (path string, err error) {
	err = withDirectory(dataDirectory, func(directory *disk.Directory) error {
		path, err = directory.Archive()
		return err
	})
	return path, err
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
