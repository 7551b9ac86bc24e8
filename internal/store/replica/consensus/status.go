package consensus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// Status describes a node and the cluster as that node sees it.
type Status struct {
	// SnapshotProgress rises from 0 at a snapshot to 1 when the next is due.
	SnapshotProgress float64
	Name             string
	ClusterID        string
	// State is "leader", "follower", "candidate", "learner", "recovering" or "removed".
	State        string
	Leader       string
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// Lag is as in MemberStatus. LogLag counts only the entries that have not arrived.
	Lag, LogLag time.Duration
	// IsApplying is set while the state machine works on committed entries that it lacks.
	IsApplying bool
	// Problem is empty if the node is a voter that knows a leader and has caught up,
	// and otherwise says what it lacks.
	Problem string
	// WaitingFor names the nodes whose return would let recovery finish.
	WaitingFor []string
	Members    []MemberStatus
	// ChecksumMismatchCount counts this node's state checksums and effect hashes from which a peer's differed.
	ChecksumMismatchCount int
	// GapCount counts the gaps in time after which the node has left Raft to rejoin.
	GapCount int
	// StallPercent and IsDiskFull are as in replicapb.PeerStatus.
	StallPercent uint32
	IsDiskFull   bool
	// CPULossPercent is as in replicapb.PeerStatus, and 0 while it is unknown.
	CPULossPercent uint32
}

// IsRecovering reports whether the node counts toward no quorum because its disk may be old.
func (s Status) IsRecovering() bool {
	return s.State == formatState(replicapb.PeerStatus_STATE_RECOVERING)
}

// MemberStatus describes one member.
type MemberStatus struct {
	Name    string
	Address string
	// RaftID is the ID that has the member's vote, or 0.
	RaftID uint64
	// State is as in Status, or "unreachable".
	State string
	// Healthy reports that the member is reachable and votes, and that no stalled disk keeps it behind.
	Healthy bool
	// LagEntries is how far the member's log was behind the commit index at its
	// last report.
	LagEntries uint64
	// Lag is the age, at the member's last report, of the oldest entry that another member had applied and this one had not.
	// It is 0 if the member is unreachable.
	Lag time.Duration
	// LimitsWrites is set on a leader whose GetFailoverRoom follows this member.
	LimitsWrites bool
	// Version, LastTerm and LastIndex are 0 if the member is unreachable.
	Version             uint32
	LastTerm, LastIndex uint64
	// HeardBootMicros is this node's boot clock at the member's latest report.
	HeardBootMicros int64
}

// IsReachable reports whether the member runs, with or without a vote. It is false for the zero value.
func (m MemberStatus) IsReachable() bool {
	return m.State != "" && m.State != formatState(replicapb.PeerStatus_STATE_UNSPECIFIED)
}

// GetStatus returns the node's status.
func (n *Node) GetStatus() Status {
	status := Status{
		Name:                  n.config.Name,
		ClusterID:             n.clusterID,
		State:                 formatState(n.getState()),
		Leader:                n.applier.leadership.Name,
		Term:                  n.log.hardState.GetTerm(),
		CommitIndex:           n.log.hardState.GetCommit(),
		AppliedIndex:          n.applier.appliedIndex,
		Lag:                   n.getApplyPosition(n.config.Name).lag,
		LogLag:                n.lags.getLag(n.log.getLast().GetIndex(), n.now),
		IsApplying:            n.isBehindIndex(n.log.hardState.GetCommit()),
		ChecksumMismatchCount: n.checksums.mismatchCount,
		GapCount:              n.clock.gapCount,
		StallPercent:          n.getStallPercent(),
		CPULossPercent:        n.buildPeerStatus().GetCpuLossPercent(),
		IsDiskFull:            n.isDiskFull,
		SnapshotProgress:      n.getSnapshotProgress(),
	}
	for _, member := range getFirst(n.getNewestConfigurations()).GetMembers() {
		status.Members = append(status.Members, n.getMemberStatus(member))
	}
	status.Problem, status.WaitingFor = n.describeProblem(status.Members)
	return status
}

func (n *Node) getMemberStatus(member *replicapb.Member) MemberStatus {
	peerStatus, lastIndex := n.buildPeerStatus(), n.log.getLast().GetIndex()
	heardBootMicros := n.clock.host.BootMicros
	if member.GetName() != n.config.Name {
		peerStatus, lastIndex, heardBootMicros = n.getRecentPeerStatus(member.GetName()), 0, 0
		if p := n.peers.find(member.GetName()); p != nil {
			lastIndex, heardBootMicros = p.peerStatus.GetLast().GetIndex(), p.peerStatusBootMicros
		}
	}
	if n.role == raft.StateLeader {
		lastIndex = max(lastIndex, n.getProgress(getRunningID(peerStatus)).Match)
	}
	isStalled := peerStatus.GetIsLagging() && getWriteLatency(peerStatus) >= n.getStallTimeout()
	commitIndex := n.log.hardState.GetCommit()
	return MemberStatus{
		Name:       member.GetName(),
		Address:    member.GetAddress(),
		RaftID:     member.GetVoterId(),
		State:      formatState(peerStatus.GetState()),
		Healthy:    isLiveVoter(member, peerStatus) && !isStalled,
		LagEntries: commitIndex - min(commitIndex, lastIndex),
		Version:    peerStatus.GetVersion(),
		LastTerm:   peerStatus.GetLast().GetTerm(),
		LastIndex:  peerStatus.GetLast().GetIndex(),

		Lag:             n.getApplyPosition(member.GetName()).lag,
		LimitsWrites:    n.isLimitingMember(member.GetName()),
		HeardBootMicros: heardBootMicros,
	}
}

func (n *Node) describeProblem(members []MemberStatus) (problem string, waitingFor []string) {
	switch {
	case len(members) == 0:
		return "the data directory is empty and no member has made contact; only init creates a cluster",
			slices.Sorted(maps.Keys(n.GetAddresses()))
	case findMember(getFirst(n.getNewestConfigurations()), n.config.Name) == nil:
		return n.config.Name + " is not a member of the cluster", nil
	case n.raft == nil:
		return n.describeRecovery()
	case n.writer.isActive && n.now-n.writer.startTime >= n.getStallTimeout():
		return fmt.Sprintf("the disk has not finished a write within %v", n.getStallTimeout()), nil
	case n.leaderID == raft.None:
		for _, member := range members {
			if !member.Healthy {
				waitingFor = append(waitingFor, member.Name)
			}
		}
		return fmt.Sprintf("no leader is known; members that do not vote: %v", waitingFor), waitingFor
	case !n.isVoter() || n.recovery.floor != nil:
		return "catching up from the leader", nil
	case !n.hasCaughtUp():
		return fmt.Sprintf("catching up: the log has been applied up to index %d", n.applier.appliedIndex), nil
	case n.GetProof() == ProofPending:
		return "catching up: waiting for a majority to confirm the checksum of the state", nil
	case n.GetProof() == ProofDisputed:
		return "its state differs from another member's, and no majority has confirmed it", nil
	default:
		return "", nil
	}
}

func (n *Node) describeRecovery() (problem string, waitingFor []string) {
	switch result := n.compareLogs(); {
	case result.hasLeader:
		return "recovering: waiting for the leader to commit a new Raft ID", result.missing
	case len(result.missing) > 0:
		return "recovering: the disk may be old and there is no leader; waiting for " + strings.Join(result.missing, ", "), result.missing
	case result.isQuorumLost:
		return "recovering: too many members have lost their logs to rule out lost writes; override recovery or restore a backup", nil
	default:
		return "recovering: waiting for the other members to elect a leader", nil
	}
}

func formatState(state replicapb.PeerStatus_State) string {
	if state == replicapb.PeerStatus_STATE_UNSPECIFIED {
		return "unreachable"
	}
	return strings.ToLower(strings.TrimPrefix(state.String(), "STATE_"))
}
