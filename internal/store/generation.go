package store

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// getGeneration returns nil until the member has loaded a snapshot.
func (s *server) getGeneration() *wire.Generation {
	status := s.replica.GetStatus()
	if status.AppliedIndex == 0 {
		return nil
	}
	return &wire.Generation{ClusterId: status.ClusterID, Revision: readState(s.machine, (*state.State).GetRevision)}
}

// checkGeneration stops this member for good if a node has seen a later generation. The
// other roles store nothing, so after a restart they could not tell that this one is old.
// A gateway faces the chargers' network, and is not trusted with that.
func (s *server) checkGeneration(reporter pki.Peer, reported *wire.Generation) {
	// The usual report must not wait for the state's lock.
	if reporter.Role == pki.RoleGateway || reported.GetClusterId() == s.replica.GetStatus().ClusterID {
		return
	}
	if reported.Supersedes(s.getGeneration()) {
		s.replica.MarkSuperseded(fmt.Sprintf("%s has seen cluster %s at revision %d", reporter.Name, reported.ClusterId, reported.Revision))
	}
}

// checkAbandonment stops the leader of an unused recovery for good if the earlier cluster has gone on, so that
// no later outage of that cluster lets it take over. A follower may not have applied the first use yet.
func (s *server) checkAbandonment(reporter pki.Peer, abandonedClusterID string) {
	if abandonedClusterID == "" || reporter.Role == pki.RoleGateway || abandonedClusterID != s.replica.GetStatus().ClusterID {
		return
	}
	if term, _ := s.machine.getTerm(); term != nil && readState(s.machine, (*state.State).IsUnusedRecovery) {
		s.replica.MarkSuperseded(reporter.Name + " has seen the earlier cluster lead before this restore or override was used")
	}
}

// submitLostEpochs proposes what a controller knew before a restore. A reported depot may return to the state.
func (s *session) submitLostEpochs(reports []*wire.LostEpoch) error {
	if len(reports) == 0 {
		return nil
	}
	for _, report := range reports {
		// A zone that this host lacks only leaves a removed depot's daily rules at UTC.
		_ = s.term.proposer.addTimeZone(report.Depot.GetTimeZone())
	}
	return s.submitProposal(&proposal{entry: &wire.Entry{LostEpochs: reports}})
}

// submitLostRevocations proposes what a node knew before a restore. The node repeats it, so a failure needs no handling.
func (s *server) submitLostRevocations(reporter pki.Peer, lost *wire.Revocations) {
	if lost == nil || reporter.Role == pki.RoleGateway {
		return
	}
	if term, _ := s.machine.getTerm(); term != nil && readState(s.machine, func(current *state.State) bool { return current.LacksRevocations(lost) }) {
		_ = term.proposer.submitProposal(&proposal{entry: &wire.Entry{LostRevocations: lost}}, laneControl)
	}
}
