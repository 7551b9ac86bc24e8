package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A leader that is short of CPU keeps its quorum and serves slowly. Each member measures the share
// of time in which it misses its ticks, which a follower can do as well as a leader, and leadership
// moves to one that misses far fewer. See journal/gray-failures.md.
const (
	// stallWindowCount windows, each of one election timeout or more, must show the stall. One pause, however long, is in one window.
	stallWindowCount = 3
	// starvedStallPercent is the stall from which a leader looks for a successor.
	starvedStallPercent = 50
	// stallRatio is how much lower the successor's stall must be.
	stallRatio = 4
	// leadingStallLifetime is how long a member is known to be too slow for the leader's load.
	leadingStallLifetime = 5 * time.Minute
)

type starvationState struct {
	windowStartMicros int64
	windowTickCount   int
	// stallPercents has the latest windows, the newest first.
	stallPercents [stallWindowCount]uint32
	// leadingPercent is the stall at this node's latest handover. It counts until leadingEndTime, and only
	// if it ended with the leadership. The load was then its cause, and would make the members take turns.
	leadingPercent          uint32
	leadingEndTime          time.Duration
	windowCountSinceLeading int
}

func (n *Node) tickStarvation() {
	s, nowMicros := &n.starvation, n.clock.host.MonotonicMicros
	if n.now == n.config.GetTickInterval() {
		s.windowStartMicros = nowMicros
	}
	elapsed := time.Duration(nowMicros-s.windowStartMicros) * time.Microsecond
	if s.windowTickCount++; elapsed < n.config.ElectionTimeout {
		return
	}
	copy(s.stallPercents[1:], s.stallPercents[:])
	s.stallPercents[0] = uint32(max(0, 100-100*time.Duration(s.windowTickCount)*n.config.GetTickInterval()/elapsed))
	s.windowStartMicros, s.windowTickCount = nowMicros, 0
	if n.role == raft.StateLeader {
		s.windowCountSinceLeading = 0
	} else if s.windowCountSinceLeading++; s.windowCountSinceLeading == stallWindowCount && s.stallPercents[0] >= starvedStallPercent {
		s.leadingPercent = 0
	}
}

// getStallPercent returns the stall that this node expects as a leader.
func (n *Node) getStallPercent() uint32 {
	s := &n.starvation
	if n.now < s.leadingEndTime {
		return max(slices.Max(s.stallPercents[:]), s.leadingPercent)
	}
	return slices.Max(s.stallPercents[:])
}

// transferIfDegraded hands over from a leader that is starved or has a full disk, to a voter without either fault.
func (n *Node) transferIfDegraded() (hasTransferred bool) {
	s := &n.starvation
	stallPercent := slices.Min(s.stallPercents[:])
	isStarved := stallPercent >= starvedStallPercent
	if !isStarved && !n.isDiskFull {
		return false
	}
	successor := n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
		isBetter := isStarved && candidate.GetStallPercent()*stallRatio < stallPercent ||
			n.isDiskFull && n.hasLastingRoom(candidate) && candidate.GetStallPercent()*stallRatio < starvedStallPercent
		return isBetter && n.canServeAsWell(candidate)
	})
	if successor == nil {
		return false
	}
	if isStarved {
		s.leadingPercent, s.leadingEndTime = stallPercent, n.now+leadingStallLifetime
	}
	n.config.Logger.Warningf("this member has stalled for %d%% of the time, and is_disk_full is %t", stallPercent, n.isDiskFull)
	n.transferLeadership(successor)
	return true
}

// canServeAsWell reports whether candidate has applied the log, and has about this node's write latency and clients.
func (n *Node) canServeAsWell(candidate *replicapb.PeerStatus) bool {
	return !candidate.GetIsLagging() && getWriteLatency(candidate) < 2*n.config.GetTickInterval()+n.getWriteLatency() &&
		n.getClientDeficit(candidate.GetStableClientCounts()) <= n.getClientDeficit(n.clients.counts.Stable)
}
