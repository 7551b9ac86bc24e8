package replica

import (
	"io"
	"time"

	"github.com/veltra-depots/ampgrant/internal/node"
)

// StateMachine is the replicated state. Its methods and the callbacks in Config
// are called one at a time, in log order.
type StateMachine interface {
	// Apply applies a committed proposal. It may retain data but not modify it.
	// Indexes increase, with gaps.
	Apply(index uint64, data []byte)
	// Snapshot captures the current state cheaply. serialize runs on another
	// goroutine, concurrently with later calls of Apply.
	Snapshot() (serialize func(io.Writer) error)
	// Restore replaces the whole state with the output of serialize, or with
	// the initial snapshot given to Bootstrap.
	Restore(io.Reader) error
}

// Leadership is a node's view of who leads.
type Leadership struct {
	// Name and Address are empty while no leader is known.
	Name    string
	Address string
	Term    uint64
	// IsLeader reports that this node leads and has applied every entry of
	// earlier terms.
	IsLeader bool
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
	// OnLeadership, if set, is called whenever Leadership changes.
	OnLeadership func(Leadership)
	// AfterApply, if set, is called after each batch of Apply calls.
	AfterApply func()

	// HeartbeatInterval defaults to 25 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout is how long a leader may be silent. It defaults to 250 ms.
	ElectionTimeout time.Duration
	// SnapshotLogBytes is the log volume between snapshots. It defaults to 32 MiB.
	SnapshotLogBytes int
}
