package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A machine that resumes from a snapshot of its memory has forgotten its later votes and acknowledgements, and its mark
// has too. Only a gap in time shows that, so a node with one rejoins as after a reboot. See journal/state-proof.md.
const (
	// maxUncountedTimeouts bounds, in election timeouts, the time that the monotonic clock may miss. It misses none on a busy machine.
	maxUncountedTimeouts = 4
	// maxStallTimeouts bounds the time between two inputs. A machine may resume with its clocks
	// set forward, and that looks like a stall of the process.
	maxStallTimeouts = 40
)

// checkHostClocks compares new readings with the previous ones.
func (n *Node) checkHostClocks(previous, next HostClocks) {
	elapsed := time.Duration(next.BootMicros-previous.BootMicros) * time.Microsecond
	suspended := elapsed - time.Duration(next.MonotonicMicros-previous.MonotonicMicros)*time.Microsecond
	switch {
	case suspended > maxUncountedTimeouts*n.config.ElectionTimeout:
		n.rejoinAfterGap("this machine was suspended for %v", suspended)
	case elapsed > maxStallTimeouts*n.config.ElectionTimeout:
		n.rejoinAfterGap("this member has not run for %v", elapsed)
	}
}

// CheckPeerClock takes the steady clock at which a peer has sent the next messages. It must precede their Step.
func (n *Node) CheckPeerClock(origin uint64, steadyMicros int64) {
	if lag := n.clock.steady.MeasureLag(n.clock.host.BootMicros, origin, steadyMicros); lag > maxUncountedTimeouts*n.config.ElectionTimeout {
		n.clock.steady.Discard()
		n.rejoinAfterGap("this machine's clocks have missed %v that a peer's have counted", lag)
	}
}

// rejoinAfterGap leaves Raft, and keeps the log and the state machine.
func (n *Node) rejoinAfterGap(format string, gap time.Duration) {
	n.config.Logger.Warningf(format+", so it may have resumed from a snapshot; waiting for a leader or for all voters", gap.Round(time.Millisecond))
	n.clock.gapCount++
	n.raft, n.role, n.leaderID, n.outbox = nil, raft.StateFollower, raft.None, n.outbox[:0]
	n.proposals, n.election = proposalState{}, electionState{isDraining: n.election.isDraining}
	n.failReads()
	n.publishLeadership()
	n.recovery = recoveryState{incarnation: n.drawID(), challenge: n.drawID(), hasLostData: n.recovery.hasLostData || n.log.snapshot == nil, isAfterGap: true}
	n.applier.catchUpIndex = 0
	n.writer.isDirty, n.writer.mark = true, nil
	n.peers.nextPeerStatusTime = n.now
}

// hasWorkOfEndedRaft reports whether the disk or the state machine may still answer the Raft that a gap has ended.
func (n *Node) hasWorkOfEndedRaft() bool {
	return n.recovery.isAfterGap && n.raft == nil && (!n.isWriterIdle() || n.applier.appliedIndex < n.applier.queued.GetIndex())
}
