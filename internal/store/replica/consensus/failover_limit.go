package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A commit waits only for the fastest followers, but the next leader needs a majority without this one. So while a follower of
// that majority stays behind, its progress earns the credit for routine proposals. See journal/failover-backlog.md.

// defaultMaxUnappliedFollowerBytes applies to a follower that need not become the leader. Its lag costs only the memory of those entries.
const defaultMaxUnappliedFollowerBytes = 1 << 30

// burstMarginBytes lets the room for a burst grow from an idle log.
const burstMarginBytes = 64 << 10

// These count election timeouts.
const (
	// A state machine lags further in a snapshot or a collection than a log does, and gains faster once the leader has failed.
	maxLogLagTimeouts, maxApplyLagTimeouts = 1, 2
	// maxSeparateApplyLagTimeouts replaces the second with Config.LimitsOnlyLogLag. It is above the stalls of a database.
	maxSeparateApplyLagTimeouts = 10
	// lagOnsetTimeouts is how long a lag must last. A lost packet or a burst causes a shorter one.
	lagOnsetTimeouts = 2
	// limitReleaseTimeouts is how long a limit outlasts the lag and any lack of credit.
	limitReleaseTimeouts = 4
	// limitStallTimeouts is how long a limit outlasts its follower's progress. No rate is low enough for a follower that has stalled.
	limitStallTimeouts = 6
)

// For each byte that the follower takes, the leader may propose laggingCreditRatio bytes while the lag exceeds its bound, and otherwise probingCreditRatio.
const (
	laggingCreditRatio = 0.8
	probingCreditRatio = 1.25
)

// failoverLimit bounds one lag. It lasts for one term of leadership.
type failoverLimit struct {
	position logPosition
	// progressTime is when position.index last rose, or lacked nothing, and currentTime when the lag was last within its bound.
	progressTime, currentTime time.Duration
	isActive                  bool
	// neededTime is when the active limit last had a lag or lacked credit.
	neededTime  time.Duration
	creditBytes float64
	// takenBytes is about what the follower has taken in the last election timeout.
	takenBytes float64
}

// GetFailoverRoom returns how many bytes a leader may propose without letting a follower that a failover
// needs fall further behind. It is math.MaxInt unless one lags. Propose does not enforce it.
func (n *Node) GetFailoverRoom() int {
	if n.config.LimitsOnlyLogLag {
		return getLeastRoom(n.proposals.failoverLimits[:1])
	}
	return getLeastRoom(n.proposals.failoverLimits[:])
}

// GetApplyRoom is GetFailoverRoom for the lags of the state machines alone.
func (n *Node) GetApplyRoom() int {
	return getLeastRoom(n.proposals.failoverLimits[1:])
}

func getLeastRoom(limits []failoverLimit) int {
	roomBytes := math.MaxInt
	for _, limit := range limits {
		if limit.isActive {
			roomBytes = min(roomBytes, int(limit.creditBytes))
		}
	}
	return roomBytes
}

// GetBurstRoom is GetFailoverRoom for large writes, which would be in the log before any lag shows. The follower that a failover
// needs may lack only what it has taken in the last election timeout, and a margin. Uncommitted entries are not subtracted.
func (n *Node) GetBurstRoom() int {
	limit := &n.proposals.failoverLimits[0]
	if limit.position.name == "" || n.now-limit.progressTime >= limitStallTimeouts*n.config.ElectionTimeout {
		return math.MaxInt
	}
	return int(limit.takenBytes) + burstMarginBytes - (n.applier.appliedBytes - n.lags.estimateBytes(limit.position.index))
}

func (n *Node) isLimitingMember(name string) bool {
	return slices.ContainsFunc(n.proposals.failoverLimits[:], func(limit failoverLimit) bool { return limit.isActive && limit.position.name == name })
}

func (n *Node) chargeFailoverLimits(sizeBytes int) {
	for index := range n.proposals.failoverLimits {
		n.proposals.failoverLimits[index].creditBytes -= float64(sizeBytes)
	}
}

// updateFailoverLimits runs once in each heartbeat interval. A successor needs its own state machine, and the logs of a majority.
func (n *Node) updateFailoverLimits() {
	if !n.proposals.isServing {
		return
	}
	limits, timeout := &n.proposals.failoverLimits, n.config.ElectionTimeout
	stored, applied := n.listFollowerPositions()
	majorityCount := len(buildConfState(n.applier.configuration).Voters)/2 + 1
	if len(stored) < majorityCount {
		clear(limits[:])
		return
	}
	log, successor, spare := stored[majorityCount-1], applied[0], applied[majorityCount-1]
	n.updateFailoverLimit(&limits[0], log, log.lag > maxLogLagTimeouts*timeout)
	maxApplyLag := maxApplyLagTimeouts * timeout
	if n.config.LimitsOnlyLogLag {
		maxApplyLag = maxSeparateApplyLagTimeouts * timeout
	}
	n.updateFailoverLimit(&limits[1], successor, successor.lag > maxApplyLag)
	n.updateFailoverLimit(&limits[2], spare, n.applier.appliedBytes-n.lags.estimateBytes(spare.index) > cmp.Or(n.config.MaxUnappliedFollowerBytes, defaultMaxUnappliedFollowerBytes))
}

// listFollowerPositions covers the running voters to which a leader streams its entries, the most advanced first.
func (n *Node) listFollowerPositions() (stored, applied []logPosition) {
	for _, member := range n.applier.configuration.GetMembers() {
		p := n.peers.find(member.GetName())
		if p == nil || n.now-p.peerStatusTime > n.config.ElectionTimeout+p.roundTrip || !isLiveVoter(member, p.peerStatus) ||
			p.peerStatus.GetState() != replicapb.PeerStatus_STATE_FOLLOWER {
			continue
		}
		if progress := n.getProgress(member.GetVoterId()); progress.State == tracker.StateReplicate {
			// An entry waits for the write in progress and for its own.
			lag := n.lags.getLag(progress.Match, p.peerStatusTime-p.roundTrip-2*getWriteLatency(p.peerStatus))
			stored, applied = append(stored, logPosition{p.name, progress.Match, lag}), append(applied, n.getApplyPosition(p.name))
		}
	}
	compareProgress := func(a, b logPosition) int { return cmp.Compare(b.index, a.index) }
	slices.SortStableFunc(stored, compareProgress)
	slices.SortStableFunc(applied, compareProgress)
	return stored, applied
}

func (n *Node) updateFailoverLimit(limit *failoverLimit, position logPosition, isLagging bool) {
	previous, timeout := limit.position, n.config.ElectionTimeout
	if previous.name == "" {
		previous, limit.currentTime = position, n.now
	}
	limit.position = position
	hasAdvanced, creditRatio := position.index > previous.index, laggingCreditRatio
	if !isLagging {
		limit.currentTime, creditRatio = n.now, probingCreditRatio
	}
	if hasAdvanced || position.index >= n.applier.appliedIndex {
		limit.progressTime = n.now
	}
	if isLagging || limit.creditBytes <= -1 {
		limit.neededTime = n.now
	}
	if !limit.isActive {
		limit.isActive, limit.creditBytes = hasAdvanced && n.now-limit.currentTime >= lagOnsetTimeouts*timeout, 0
	} else if n.now-limit.progressTime >= limitStallTimeouts*timeout || n.now-limit.neededTime >= limitReleaseTimeouts*timeout {
		limit.isActive = false
	}
	// Unused credit decays, so that no burst follows a pause. So does debt, which other proposals than routine ones can cause.
	limit.creditBytes *= 1 - float64(n.config.HeartbeatInterval)/float64(2*timeout)
	advancedBytes := float64(max(n.lags.estimateBytes(position.index)-n.lags.estimateBytes(previous.index), 0))
	limit.creditBytes += creditRatio * advancedBytes
	limit.takenBytes = limit.takenBytes*(1-float64(n.config.HeartbeatInterval)/float64(timeout)) + advancedBytes
}
