package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A leader that loses a part of its CPU to a hypervisor or to other processes misses few ticks, but every change
// waits for it. So leadership moves to a member that loses much less. See journal/slow-stores.md.
const (
	// CPUWindowTimeouts is the interval of RecordCPULoss, in election timeouts.
	CPUWindowTimeouts = 2
	// recentWindowCount windows must show a leader's loss, and lossWindowCount that a successor has less.
	recentWindowCount = 3
	lossWindowCount   = 20
	// minLossAdvantagePercent is how many points less a successor must lose.
	minLossAdvantagePercent = 30
	// Steal moves between machines within seconds. So for minTenureTimeouts election timeouts, a member that was
	// handed the leadership needs tenurePenaltyPercent points more.
	minTenureTimeouts    = 240
	tenurePenaltyPercent = 15
)

type cpuLossState struct {
	// percents has the latest windows, the newest first.
	percents []uint32
	// leadingWindowCount of them have ended in the present leadership.
	leadingWindowCount int
	// followingPercent is the estimate from before that leadership, or nil.
	followingPercent *uint32
	// loadPercent is the least by which the mean loss has exceeded that since. A leader's load causes it, and would at any successor.
	loadPercent uint32
	// retryTime follows a transfer. Writes wait during one, so it is not repeated at once if it fails.
	retryTime time.Duration
}

// RecordCPULoss takes the share of the latest window in which the process had work and got no processor.
func (n *Node) RecordCPULoss(percent uint32) {
	c := &n.cpuLoss
	// The kernel does not count the time in which it has stopped or throttled the process.
	percent = max(percent, slices.Min(n.starvation.stallPercents[:CPUWindowTimeouts]))
	c.percents = slices.Insert(c.percents[:min(len(c.percents), lossWindowCount-1)], 0, percent)
	if n.role != raft.StateLeader {
		c.leadingWindowCount, c.followingPercent, c.loadPercent = 0, c.estimatePercent(), 100
		return
	}
	if c.leadingWindowCount++; c.followingPercent == nil {
		c.loadPercent = 0
	} else if c.leadingWindowCount > recentWindowCount {
		leadingPercent := computeMean(c.percents[:min(c.leadingWindowCount, len(c.percents))])
		c.loadPercent = min(c.loadPercent, leadingPercent-min(leadingPercent, *c.followingPercent))
	}
}

// estimatePercent rises quickly and falls slowly. It returns nil until there are enough windows.
func (c *cpuLossState) estimatePercent() *uint32 {
	if len(c.percents) < recentWindowCount {
		return nil
	}
	return new(max(computeMean(c.percents[:recentWindowCount]), computeMean(c.percents)))
}

func computeMean(percents []uint32) (mean uint32) {
	for _, percent := range percents {
		mean += percent
	}
	return mean / uint32(len(percents))
}

// losesLessCPU reports whether the peer is known to lose clearly less than percent.
func losesLessCPU(peerStatus *replicapb.PeerStatus, percent uint32) bool {
	return peerStatus != nil && peerStatus.CpuLossPercent != nil && peerStatus.GetCpuLossPercent()+minLossAdvantagePercent <= percent
}

// transferIfSlow hands over from a leader that keeps losing CPU to a voter that would lose clearly less.
func (n *Node) transferIfSlow() (hasTransferred bool) {
	c := &n.cpuLoss
	if c.leadingWindowCount < recentWindowCount || n.now < c.retryTime {
		return false
	}
	percent, discountPercent := slices.Min(c.percents[:recentWindowCount]), c.loadPercent
	if n.wasHandedLeadership(minTenureTimeouts * n.config.ElectionTimeout) {
		discountPercent += tenurePenaltyPercent
	}
	successor := n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
		return losesLessCPU(candidate, percent-min(percent, discountPercent)) && n.canServeAsWell(candidate) && candidate.GetStallPercent() < starvedStallPercent &&
			(n.isDiskFull || !candidate.GetIsDiskFull()) && (n.otherReplica.isLacking || !candidate.GetLacksOtherReplica())
	})
	if successor == nil {
		return false
	}
	c.retryTime = n.now + lossWindowCount*CPUWindowTimeouts*n.config.ElectionTimeout
	n.config.Logger.Warningf("this member loses %d%% of its CPU time, and another %d%%", percent, successor.GetCpuLossPercent())
	n.transferLeadership(successor)
	return true
}

// hasBetterCandidate reports whether another follower would serve sooner after an election, or lose clearly less CPU.
func (n *Node) hasBetterCandidate() bool {
	maxLag, percent := n.config.ElectionTimeout/2, n.cpuLoss.estimatePercent()
	isLagging := n.getApplyPosition(n.config.Name).lag > maxLag
	return slices.ContainsFunc(n.applier.configuration.GetMembers(), func(member *replicapb.Member) bool {
		peerStatus := n.getRecentPeerStatus(member.GetName())
		return (isLagging || percent != nil && losesLessCPU(peerStatus, *percent)) && isLiveVoter(member, peerStatus) &&
			peerStatus.GetState() == replicapb.PeerStatus_STATE_FOLLOWER && !peerStatus.GetIsDraining() && n.getApplyPosition(member.GetName()).lag <= maxLag
	})
}
