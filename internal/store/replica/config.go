package replica

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

// The default timing suits round trips of up to about 100 ms between members.
const (
	DefaultHeartbeatInterval = 25 * time.Millisecond
	DefaultElectionTimeout   = 250 * time.Millisecond
)

const (
	defaultSnapshotLogBytes = 32 << 20

	minHeartbeatInterval     = time.Millisecond
	minHeartbeatsPerElection = 4
)

// StateMachine is the replicated state. Its methods and the callbacks in Config
// are called one at a time, in log order.
type StateMachine interface {
	// Apply applies committed proposals in order. It may retain them but not modify
	// them. An error stops the replica, which would diverge if it skipped a proposal.
	Apply(proposals [][]byte) error
	// Snapshot captures the current state cheaply. serialize runs on another
	// goroutine, concurrently with later calls of Apply.
	Snapshot() (serialize func(io.Writer) error)
	// Restore replaces the whole state with the output of serialize, or with
	// the initial snapshot given to Bootstrap.
	Restore(io.Reader) error
}

// Config configures a Replica. Durations and sizes have defaults.
type Config struct {
	// Node supplies the member's name, credentials, logger and metrics registry.
	Node          *node.Node
	DataDirectory string
	// RuntimeDirectory holds the high-water mark. It belongs on tmpfs.
	RuntimeDirectory string
	// Peers maps member names to addresses. It is needed only to rejoin with an
	// empty data directory.
	Peers        map[string]string
	StateMachine StateMachine
	// Group defaults to that of the control state.
	Group *Group
	// OnLeadership, if set, is called whenever Leadership changes.
	OnLeadership func(Leadership)
	// ComparesStates is set if the state machine records checksums and effects. The replica is then not ready without a Proof.
	ComparesStates bool
	// These three are as in consensus.Config.
	CollectsEntries, FollowsRemovals, LimitsOnlyLogLag bool
	// ReadClocks defaults to ReadHostClocks.
	ReadClocks func() HostClocks

	// HeartbeatInterval defaults to 25 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout is how long a leader may be silent. It defaults to 250 ms.
	ElectionTimeout time.Duration
	// SnapshotLogBytes is the log volume between snapshots. It defaults to 32 MiB.
	SnapshotLogBytes int
	// These two are as in consensus.Config.
	EarlySnapshotLogBytes, FollowerRetainedBytes int
}

// buildCoreConfig validates c and fills in its defaults.
func (c Config) buildCoreConfig() (consensus.Config, error) {
	core := consensus.Config{
		Name:                  c.Node.Name,
		Version:               wire.Version,
		Peers:                 c.Peers,
		HeartbeatInterval:     cmp.Or(c.HeartbeatInterval, DefaultHeartbeatInterval),
		ElectionTimeout:       cmp.Or(c.ElectionTimeout, DefaultElectionTimeout),
		EarlySnapshotLogBytes: c.EarlySnapshotLogBytes,
		SnapshotLogBytes:      cmp.Or(c.SnapshotLogBytes, defaultSnapshotLogBytes),
		ComparesStates:        c.ComparesStates,
		CollectsEntries:       c.CollectsEntries,
		LimitsOnlyLogLag:      c.LimitsOnlyLogLag,
		FollowsRemovals:       c.FollowsRemovals,
		FollowerRetainedBytes: c.FollowerRetainedBytes,
		Random:                newRandom(),
		Logger:                raftLogger{c.Node.Logger},
	}
	if core.HeartbeatInterval < minHeartbeatInterval {
		return core, fmt.Errorf("heartbeat interval %v must be at least %v", core.HeartbeatInterval, minHeartbeatInterval)
	}
	if core.ElectionTimeout < minHeartbeatsPerElection*core.HeartbeatInterval {
		return core, fmt.Errorf("election timeout %v must be at least %d heartbeat intervals of %v",
			core.ElectionTimeout, minHeartbeatsPerElection, core.HeartbeatInterval)
	}
	return core, errors.Join(validateMembers(c.Peers), c.validateDirectories())
}

func (c Config) validateDirectories() error {
	if c.DataDirectory == "" || c.RuntimeDirectory == "" {
		return fmt.Errorf("data directory %q and runtime directory %q must both be set", c.DataDirectory, c.RuntimeDirectory)
	}
	dataPath, dataErr := filepath.Abs(c.DataDirectory)
	runtimePath, runtimeErr := filepath.Abs(c.RuntimeDirectory)
	if err := errors.Join(dataErr, runtimeErr); err != nil {
		return err
	}
	if relativePath, err := filepath.Rel(dataPath, runtimePath); err == nil && filepath.IsLocal(relativePath) {
		return fmt.Errorf("runtime directory %s must not be inside data directory %s, or a restore would roll both back", runtimePath, dataPath)
	}
	return nil
}

func validateMembers(members map[string]string) error {
	if len(members) > consensus.MaxMemberCount {
		return fmt.Errorf("%d members exceed the limit of %d", len(members), consensus.MaxMemberCount)
	}
	names := map[string]string{}
	for name, address := range members {
		if err := consensus.ValidateMember(name, address); err != nil {
			return err
		}
		if other, exists := names[address]; exists {
			return fmt.Errorf("members %s and %s have the same address %s", min(name, other), max(name, other), address)
		}
		names[address] = name
	}
	return nil
}

func newRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	return rand.New(rand.NewChaCha8(seed))
}
