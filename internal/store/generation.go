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
	if reporter.Role == pki.RoleGateway || reported.GetClusterId() == s.replica.GetClusterID() {
		return
	}
	if reported.Supersedes(s.getGeneration()) {
		s.replica.MarkSuperseded(fmt.Sprintf("%s has seen cluster %s at revision %d", reporter.Name, reported.ClusterId, reported.Revision))
	}
}

// checkAbandonment stops the leader of an unused recovery for good if the earlier cluster has gone on, so that
// no later outage of that cluster lets it take over. A follower may not have applied the first use yet.
func (s *server) checkAbandonment(reporter pki.Peer, abandonedClusterID string) {
	if abandonedClusterID == "" || reporter.Role == pki.RoleGateway || abandonedClusterID != s.replica.GetClusterID() {
		return
	}
	if term, _ := s.machine.getTerm(); term != nil && readState(s.machine, (*state.State).IsUnusedRecovery) {
		s.replica.MarkSuperseded(reporter.Name + " has seen the earlier cluster lead before this restore or override was used")
	}
}
