package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// recoveryState decides when a node may take part in Raft after a start. Raft
// assumes that an ID never forgets a vote or an acknowledgement, and a disk
// cannot show that it is current. There are three ways in:
//
//  1. The mark, which no disk restore rolls back, shows that the disk is current.
//  2. A leader commits a new ID for the node. To Raft, the old ID has crashed
//     for good and the new one has promised nothing.
//  3. There is no leader, and every voter has reported its term and log. While
//     only a minority of disks is old, each term that elected a leader and each
//     committed entry shows in some report. The node keeps its ID, moves past
//     the highest term, and votes as if it held the best log until it does.
//
// Each node decides alone, so any number can recover at once, and a crash midway
// only starts that node's recovery again.
type recoveryState struct {
	incarnation uint64
	// hasLostData rules out the third way.
	hasLostData bool
	// challenge changes whenever a peer restarts. Reports that echo the same
	// challenge come from processes that were all alive at one instant, so none
	// has forgotten something that another learned only after its own report.
	challenge uint64
	// floor is the end of the best reported log, until this node's log reaches it.
	floor *replicapb.EntryID
	// isAfterGap is set if this process has taken part in Raft before; see rejoinAfterGap.
	isAfterGap bool
}

// comparison is the result of comparing the reports of all nodes.
type comparison struct {
	// missing names the voters that have not reported.
	missing []string
	// isQuorumLost is set if all have reported, and too few still hold their logs.
	isQuorumLost bool
	isOwnIDVoter bool
	hasLeader    bool
	highestTerm  uint64
	floor        *replicapb.EntryID
}

func (n *Node) startRecovery(mark *replicapb.Mark) {
	n.recovery.incarnation = n.drawID()
	switch {
	case n.log.snapshot == nil:
		n.recovery.hasLostData = true
	case mark == nil || mark.GetClusterId() != n.clusterID:
		n.config.Logger.Warningf("no high-water mark shows that the data directory is current; waiting for a leader or for all voters")
	case n.isCovering(mark):
		n.writer.mark = n.buildMark()
		n.startRaft()
		return
	default:
		n.config.Logger.Warningf("the data directory is old: its log ends at index %d, and the high-water mark is at %d",
			n.log.getLast().GetIndex(), mark.GetLast().GetIndex())
		n.recovery.hasLostData = true
	}
	n.recovery.challenge = n.drawID()
}

// isCovering reports whether the log and hard state keep every promise in mark.
func (n *Node) isCovering(mark *replicapb.Mark) bool {
	term, vote := n.log.hardState.GetTerm(), n.log.hardState.GetVote()
	hasVote := term > mark.GetTerm() || term == mark.GetTerm() && (mark.GetVote() == raft.None || vote == mark.GetVote())
	hasEntries := n.log.contains(mark.GetLast()) || mark.GetReplacement() != nil && n.log.contains(mark.GetReplacement())
	return n.raftID == mark.GetRaftId() && hasVote && hasEntries
}

func (n *Node) continueRecovery() {
	if n.recovery.challenge == 0 || n.hasWorkOfEndedRaft() || n.raft == nil && n.adoptNewID() {
		return
	}
	result := n.compareLogs()
	if len(result.missing) > 0 || result.isQuorumLost {
		return
	}
	if n.raft != nil {
		// The best log may have been lost since, with entries that no leader committed.
		n.recovery.floor = result.floor
	} else if result.isOwnIDVoter && !result.hasLeader && !n.recovery.hasLostData {
		n.config.Logger.Warningf("all voters have reported; resuming after term %d, with the best log at index %d", result.highestTerm, result.floor.GetIndex())
		// The new term also deposes any leader that remembers acknowledgements
		// which this disk has lost.
		n.log.setHardState(result.highestTerm+1, raft.None, n.log.hardState.GetCommit())
		n.recovery.floor = result.floor
		n.startRaft()
	}
}

// adoptNewID starts Raft under the offered ID once a leader has committed it. The
// node keeps its log: however old, it is a log that a learner could have received.
func (n *Node) adoptNewID() bool {
	for _, p := range n.peers.list {
		if findMember(getFirst(p.peerStatus.GetConfigurations()), n.config.Name).GetLearnerId() != n.recovery.incarnation {
			continue
		}
		n.config.Logger.Warningf("rejoining as a learner under Raft ID %x", n.recovery.incarnation)
		n.clusterID, n.raftID = p.clusterID, n.recovery.incarnation
		n.recovery = recoveryState{incarnation: n.recovery.incarnation}
		n.peers.list = slices.DeleteFunc(n.peers.list, func(other *peer) bool { return other.clusterID != n.clusterID })
		n.writer.isIdentityDirty = true
		n.startRaft()
		return true
	}
	return false
}

// getReport returns the named node's peer status if it answers the current challenge.
func (n *Node) getReport(name string) *replicapb.PeerStatus {
	if name == n.config.Name {
		return n.buildPeerStatus()
	}
	if peerStatus := n.getRecentPeerStatus(name); peerStatus != nil && peerStatus.GetEchoedChallenge() == n.recovery.challenge {
		return peerStatus
	}
	return nil
}

func (n *Node) compareLogs() comparison {
	result := comparison{floor: &replicapb.EntryID{}}
	best := n.buildPeerStatus()
	result.addReport(n.config.Name, best)
	for _, p := range n.peers.list {
		if report := n.getReport(p.name); report != nil {
			result.addReport(p.name, report)
			if isBehind(best.GetLast(), report.GetLast()) || !isBehind(report.GetLast(), best.GetLast()) &&
				getFirst(report.GetConfigurations()).GetIndex() > getFirst(best.GetConfigurations()).GetIndex() {
				best = report
			}
		}
	}
	// The best log holds every committed entry, so it knows who the voters are.
	for _, configuration := range best.GetConfigurations() {
		for _, member := range configuration.GetMembers() {
			if member.GetVoterId() != raft.None && n.getReport(member.GetName()) == nil && !slices.Contains(result.missing, member.GetName()) {
				result.missing = append(result.missing, member.GetName())
			}
		}
		result.isOwnIDVoter = result.isOwnIDVoter || isVoterIn(configuration, n.config.Name, n.raftID)
		result.isQuorumLost = result.isQuorumLost || !hasQuorum(configuration.GetMembers(), n.hasKeptLog)
	}
	result.isQuorumLost = result.isQuorumLost && len(result.missing) == 0
	return result
}

func (c *comparison) addReport(name string, report *replicapb.PeerStatus) {
	c.highestTerm = max(c.highestTerm, report.GetTerm())
	c.hasLeader = c.hasLeader || report.GetState() == replicapb.PeerStatus_STATE_LEADER
	// Only a log that can win an election may set the floor, or no member could.
	canLead := !report.GetHasLostData() && isVoterIn(getFirst(report.GetConfigurations()), name, report.GetRaftId())
	if canLead && isBehind(c.floor, report.GetLast()) {
		c.floor = report.GetLast()
	}
}

func (n *Node) hasKeptLog(member *replicapb.Member) bool {
	report := n.getReport(member.GetName())
	return report.GetRaftId() == member.GetVoterId() && !report.GetHasLostData()
}

// isAtFloor reports whether a log that ends at last may get this node's vote.
func (n *Node) isAtFloor(last *replicapb.EntryID) bool {
	return n.recovery.floor == nil || !isBehind(last, n.recovery.floor)
}

func (n *Node) clearFloorIfReached() {
	if n.recovery.floor != nil && n.isAtFloor(n.log.getLast()) {
		n.recovery = recoveryState{incarnation: n.recovery.incarnation}
		n.writer.isDirty = true
	}
}

func (n *Node) renewChallenge() {
	if n.recovery.challenge != 0 {
		n.recovery.challenge = n.drawID()
		n.peers.nextPeerStatusTime = n.now
	}
}

// drawID returns a random number that is neither 0, an initial Raft ID nor one
// of the highest values, which Raft reserves.
func (n *Node) drawID() uint64 {
	return 1<<62 | n.config.Random.Uint64()>>2
}
