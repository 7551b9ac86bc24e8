package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A catch-up over a slow link can outlast many terms, so nothing is sent twice, and nothing that has arrived is discarded. See journal/failover-backlog.md.
const (
	// snapshotSilenceTimeouts is how long, in election timeouts, a transfer without progress keeps others from starting.
	snapshotSilenceTimeouts = 4
	// catchUpSilenceTimeouts is how long a leader waits for a follower that catches up. It covers three retransmission timeouts in a row.
	catchUpSilenceTimeouts = 8
)

type catchUpState struct {
	// receivingEndTime is when the latest incoming snapshot counts as abandoned.
	receivingEndTime time.Duration
	// outdatedSnapshot is a stored snapshot of an earlier term's leader that waits for a current leader.
	outdatedSnapshot *raftpb.Snapshot
}

// ReportSnapshotProgress reports that a part of a peer's snapshot has arrived.
func (n *Node) ReportSnapshotProgress() {
	n.catchUp.receivingEndTime = n.now + snapshotSilenceTimeouts*n.config.ElectionTimeout
}

// ReportSnapshot reports the end of the transfer that a MsgSnap asked for.
func (n *Node) ReportSnapshot(message Message, isDelivered bool) {
	n.peers.getOrAdd(message.To).isSendingSnapshot = false
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	if n.raft != nil && message.Raft.GetTerm() == n.log.hardState.GetTerm() {
		n.raft.ReportSnapshot(message.Raft.GetTo(), status)
	}
}

// startSnapshotTransfer returns false while the peer gets a snapshot from this node or another. Raft then offers its own again later.
func (n *Node) startSnapshotTransfer(p *peer, message *raftpb.Message) bool {
	if p.isSendingSnapshot || n.getRecentPeerStatus(p.name).GetIsReceivingSnapshot() {
		n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
		return false
	}
	p.isSendingSnapshot = true
	return true
}

// installOutdatedSnapshot lets Raft take the snapshot as the current leader's. It has only committed entries, of terms up to
// its sender's, so the log of every later leader contains them, and the acknowledgement of its index is true for that leader.
func (n *Node) installOutdatedSnapshot() {
	snapshot := n.catchUp.outdatedSnapshot
	if snapshot == nil || n.leaderID == raft.None || n.isWriterBacklogged() {
		return
	}
	if n.catchUp.outdatedSnapshot = nil; n.role == raft.StateFollower {
		requireSuccess("install a snapshot", n.raft.Step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(n.leaderID), To: new(n.raftID), Term: new(n.log.hardState.GetTerm()), Snapshot: snapshot,
		}))
		n.advance()
	}
}

// appendID identifies the position of an append.
type appendID struct {
	to, term, index uint64
}

// stripRepeatedProbe removes the entries from an append that Raft repeats after each answer to a heartbeat, which
// can be faster than the link. Raft does not count them as sent, and the answer to an empty append ends the probing too.
func (n *Node) stripRepeatedProbe(p *peer, message *raftpb.Message) {
	if len(message.GetEntries()) == 0 {
		return
	}
	id := appendID{message.GetTo(), message.GetTerm(), message.GetIndex()}
	if id == p.latestAppend && n.getProgress(id.to).State == tracker.StateProbe {
		message.Entries = nil
	}
	p.latestAppend = id
}

// isLogLagging reports whether a leader's follower, at its latest answer, lacked an entry that was older than minLag.
func (n *Node) isLogLagging(member *replicapb.Member, minLag time.Duration) bool {
	p := n.peers.find(member.GetName())
	return p != nil && p.peerStatus != nil && n.lags.getLag(p.peerStatus.GetLast().GetIndex(), min(p.answerTime, p.peerStatusTime)) > minLag
}

// isAnswering allows for the losses that a catch-up causes on its link.
func (n *Node) isAnswering(member *replicapb.Member) bool {
	p := n.peers.find(member.GetName())
	return member.GetName() == n.config.Name ||
		p != nil && isLiveVoter(member, p.peerStatus) && n.now-p.answerTime < catchUpSilenceTimeouts*n.config.ElectionTimeout
}

// needsCatchUp reports whether a leader's answering voters are a majority only with one whose log lags.
func (n *Node) needsCatchUp() bool {
	return !hasQuorum(n.applier.configuration.GetMembers(), func(member *replicapb.Member) bool {
		return n.isAnswering(member) && !n.isLogLagging(member, n.config.ElectionTimeout)
	})
}

// extendQuorumCheck keeps a leader from stepping down over the lost heartbeats of a catch-up that any other leader
// would need too. The answers that it makes up have no context, so they confirm no read, and they acknowledge no entry.
func (n *Node) extendQuorumCheck() {
	for _, member := range n.applier.configuration.GetMembers() {
		if id := member.GetVoterId(); n.isLogLagging(member, n.config.ElectionTimeout) && n.isAnswering(member) && !n.getProgress(id).RecentActive && n.needsCatchUp() {
			requireSuccess("extend the quorum check", n.raft.Step(&raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: new(n.raftID), Term: new(n.log.hardState.GetTerm()),
			}))
		}
	}
}
