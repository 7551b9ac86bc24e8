package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// HostClocks are simultaneous readings of a machine's clocks, in microseconds.
type HostClocks struct {
	// BootMicros counts from the machine's boot, also through a suspend. MonotonicMicros stops in a suspend.
	BootMicros, MonotonicMicros int64
	// UnixMicros is the wall clock.
	UnixMicros int64
}

// MemberClock compares a member's wall clock with this node's boot clock.
type MemberClock struct {
	Name    string
	IsVoter bool
	// Offset is unknown if the member is silent.
	Offset clocksync.Offset
}

type clockState struct {
	host   HostClocks
	steady clocksync.Steady
	// hasHost is set once host has readings.
	hasHost  bool
	gapCount int
}

// SetClocks takes readings from after the caller has received the input of the next call.
func (n *Node) SetClocks(host HostClocks) {
	previous, hasPrevious := n.clock.host, n.clock.hasHost
	if n.clock.host, n.clock.hasHost = host, true; hasPrevious {
		n.checkHostClocks(previous, host)
	}
}

// GetSteadyClock returns this node's copy of the steady clock.
func (n *Node) GetSteadyClock() clocksync.Steady {
	return n.clock.steady
}

// StartSteadyClock replaces the steady clock, if this node leads in term.
func (n *Node) StartSteadyClock(term uint64, steady clocksync.Steady) {
	if n.leadsIn(term) {
		n.clock.steady = steady
	}
}

// SlewSteadyClock sets the rate of the steady clock, if this node leads in term.
func (n *Node) SlewSteadyClock(term uint64, slewPPM int64) {
	if n.leadsIn(term) {
		n.clock.steady.SetSlew(n.clock.host.BootMicros, slewPPM)
	}
}

// ListMemberClocks returns one element for each member, in name order.
func (n *Node) ListMemberClocks() (clocks []MemberClock) {
	for _, member := range n.applier.configuration.GetMembers() {
		clock := MemberClock{Name: member.GetName(), IsVoter: member.GetVoterId() != raft.None}
		if clock.Name == n.config.Name {
			clock.Offset = clocksync.NewExactOffset(n.clock.host.UnixMicros - n.clock.host.BootMicros)
		} else if n.getRecentPeerStatus(clock.Name) != nil {
			clock.Offset = n.peers.find(clock.Name).wallOffset
		}
		clocks = append(clocks, clock)
	}
	return clocks
}

func (n *Node) leadsIn(term uint64) bool {
	return n.role == raft.StateLeader && term == n.log.hardState.GetTerm()
}

// tickClock makes a leader's copy the one that the others follow, and ends the slew of a former leader.
func (n *Node) tickClock() {
	if steady := &n.clock.steady; n.role != raft.StateLeader {
		steady.SetSlew(n.clock.host.BootMicros, 0)
	} else if steady.IsKnown() {
		steady.Term = n.log.hardState.GetTerm()
	}
}

// readSteadyClock returns nil if the clock is unknown.
func (n *Node) readSteadyClock() *replicapb.SteadyReading {
	steady, bootMicros := n.clock.steady, n.clock.host.BootMicros
	if !steady.IsKnown() {
		return nil
	}
	return &replicapb.SteadyReading{Origin: steady.Origin, Term: steady.Term, SteadyMicros: steady.Read(bootMicros), BootMicros: bootMicros}
}

// resumeSteadyClock carries the clock across a restart of the process. A mark does not outlive a boot.
func (n *Node) resumeSteadyClock(mark *replicapb.Mark) {
	if reading := mark.GetSteady(); reading != nil && mark.GetClusterId() == n.clusterID {
		n.clock.steady = clocksync.NewSteady(reading.GetOrigin(), reading.GetTerm(), reading.GetBootMicros(), reading.GetSteadyMicros())
	}
}

// buildClockEcho returns a reading that the peer's boot clock has passed by now. This node's may be 0.2% faster.
func (n *Node) buildClockEcho(p *peer) int64 {
	heldMicros := n.clock.host.BootMicros - p.peerStatusBootMicros
	return p.peerStatus.GetBootMicros() + heldMicros - heldMicros/500
}

// observePeerClocks relies on the peer having read its clocks between the echoed time and now. A delay or a pause only widens the bounds.
func (n *Node) observePeerClocks(p *peer) {
	status, now := p.peerStatus, n.clock.host.BootMicros
	p.peerStatusBootMicros, p.wallOffset = now, clocksync.Offset{}
	if status.GetEchoedIncarnation() != n.recovery.incarnation {
		return
	}
	earliest := min(status.GetEchoedBootMicros(), now)
	p.observeRoundTrip(time.Duration(now-earliest) * time.Microsecond)
	p.wallOffset = clocksync.Offset{MinMicros: status.GetUnixMicros() - now, MaxMicros: status.GetUnixMicros() - earliest, IsKnown: true}

	own, reading := &n.clock.steady, status.GetSteady()
	isFromLeader := status.GetState() == replicapb.PeerStatus_STATE_LEADER && reading.GetTerm() == own.Term
	if reading != nil && p.clusterID == n.clusterID && (reading.GetTerm() > own.Term || isFromLeader) && (n.role != raft.StateLeader || !own.IsKnown()) {
		// The mark must have the origin, so that the clock shows a peer's gap after a restart too.
		n.writer.isDirty = n.writer.isDirty || n.raft != nil && reading.GetOrigin() != own.Origin
		own.Follow(clocksync.Sample{
			Origin: reading.GetOrigin(), Term: reading.GetTerm(), SteadyMicros: reading.GetSteadyMicros(), EarliestBootMicros: earliest, LatestBootMicros: now,
		})
	}
}
