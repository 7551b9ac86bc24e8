// Package replica replicates a state machine with Raft.
package replica

import (
	"context"
	"errors"

	"google.golang.org/grpc"
)

var (
	// ErrNotLeader reports that this node does not lead. A proposal refused
	// with it was not appended.
	ErrNotLeader = errors.New("this store node is not the leader")
	// ErrOverloaded reports too many uncommitted bytes. The proposal was not appended.
	ErrOverloaded = errors.New("too many uncommitted proposals")
	// ErrInvalidChange reports a membership change that was refused.
	ErrInvalidChange = errors.New("invalid membership change")

	errPending = errors.New("not implemented yet")
)

// Status describes a node and the cluster as that node sees it.
type Status struct {
	Name      string
	ClusterID string
	// State is "leader", "follower", "candidate", "learner", "recovering" or "removed".
	State        string
	Leader       string
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// WaitingFor names the nodes whose return would let recovery finish.
	WaitingFor []string
	Members    []MemberStatus
}

// MemberStatus describes one member.
type MemberStatus struct {
	Name    string
	Address string
	RaftID  uint64
	// State is as in Status, or "unreachable".
	State   string
	Healthy bool
	// LagEntries is how far the member's log is behind the longest known log.
	LagEntries uint64
}

// Replica is one member of the replicated log.
type Replica struct{}

// Bootstrap creates the data directory of member name of a new cluster. Every
// member needs the same clusterID, members (name to address) and initialSnapshot.
func Bootstrap(dataDirectory, name, clusterID string, members map[string]string, initialSnapshot []byte) error {
	return errPending
}

// Replay loads the newest state in a stopped node's data directory into
// stateMachine, uncommitted entries included, and returns the node's view of
// the cluster. It changes nothing.
func Replay(dataDirectory string, stateMachine StateMachine) (Status, error) {
	return Status{}, errPending
}

// Archive moves a stopped node's log into a subdirectory of dataDirectory, so
// that Bootstrap can create a new cluster there, and returns that subdirectory.
func Archive(dataDirectory string) (string, error) { return "", errPending }

// Open loads the data directory. An empty or corrupt one is not an error: the
// node then rejoins through its peers. The state machine is restored by Run.
func Open(config Config) (*Replica, error) { return nil, errPending }

// Register adds the peer service to server, which must accept pki.RoleStore.
func (r *Replica) Register(server *grpc.Server) {}

// Run replicates until ctx ends, then transfers leadership and returns nil.
// Keep the gRPC server running until it returns. It returns an error if the disk fails.
func (r *Replica) Run(ctx context.Context) error { return errPending }

// Propose queues data for the log without blocking and takes ownership of it.
// An accepted proposal is applied, in the order of the calls, unless
// OnLeadership first reports the end of this leadership; then its outcome is unknown.
func (r *Replica) Propose(data []byte) error { return errPending }

// ReadIndex returns once the state machine holds every write committed before
// the call. Concurrent calls share one quorum round. Only the leader answers.
func (r *Replica) ReadIndex(ctx context.Context) error { return errPending }

// WatchLeadership returns the current leadership and a channel that is closed
// when it changes.
func (r *Replica) WatchLeadership() (Leadership, <-chan struct{}) { return Leadership{}, nil }

// CheckReady returns nil if this node is a voter that knows a leader, and otherwise says why not.
func (r *Replica) CheckReady() error { return errPending }

// GetStatus works on any node, with or without a leader.
func (r *Replica) GetStatus() Status { return Status{} }

// AddMember adds a learner, which is promoted once it has caught up. Only the leader accepts it.
func (r *Replica) AddMember(ctx context.Context, name, address string) error { return errPending }

// RemoveMember removes a member. Only the leader accepts it; asked to remove
// itself, it transfers leadership and returns ErrNotLeader, so retry at the new leader.
func (r *Replica) RemoveMember(ctx context.Context, name string) error { return errPending }
