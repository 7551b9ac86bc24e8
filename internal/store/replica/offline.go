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

// Replay loads the newest state in a stopped node's data directory into
// stateMachine, uncommitted entries included, and returns the node's view of
// the cluster. It changes nothing.
func Replay(dataDirectory string, stateMachine StateMachine) (status Status, err error) {
	if _, err := os.Stat(dataDirectory); err != nil {
		return status, err
	}
	err = withDirectory(dataDirectory, func(directory *disk.Directory) error {
		stored, err := directory.Read()
		if err != nil {
			return err
		}
		if stored.Snapshot == nil {
			return fmt.Errorf("data directory %s holds no store", dataDirectory)
		}
		snapshotIndex := stored.Snapshot.GetLast().GetIndex()
		if err := directory.RestoreSnapshot(snapshotIndex, stateMachine.Restore); err != nil {
			return err
		}
		applyEntries(stateMachine, stored.Entries)
		config := consensus.Config{Name: stored.Identity.GetName(), Random: newRandom(), Logger: raftLogger{slog.New(slog.DiscardHandler)}}
		core, err := consensus.New(config, stored, nil)
		if err != nil {
			return err
		}
		status = core.GetStatus()
		status.AppliedIndex = snapshotIndex + uint64(len(stored.Entries))
		return nil
	})
	return status, err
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
	directory, err := disk.Lock(dataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(use(directory), directory.Close())
}

func applyEntries(stateMachine StateMachine, entries []*raftpb.Entry) {
	proposals := make([][]byte, 0, len(entries))
	for _, entry := range entries {
		if consensus.IsProposal(entry) {
			proposals = append(proposals, entry.GetData())
		}
	}
	stateMachine.Apply(proposals)
}
