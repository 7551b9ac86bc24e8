package store

import (
	"context"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// stableContactDuration lets a node that has started, or whose partition has ended, connect
	// to every member before it counts at any.
	stableContactDuration = 2 * time.Second
	clientCountInterval   = 25 * time.Millisecond
)

// clientRoles is in order of importance: without controllers, every lease expires.
var clientRoles = []pki.Role{pki.RoleController, pki.RoleAPI, pki.RoleGateway}

// contactPeriod is a time in which a node and this member received each other's heartbeats.
type contactPeriod struct {
	start, end time.Time
}

// getContactTimeouts returns the silences after which a node's contact is no longer stable,
// and after which it is lost. They differ by more than the interval of its reports.
func (t *presenceTable) getContactTimeouts(role pki.Role) (stable, lost time.Duration) {
	if role != pki.RoleGateway {
		return t.controllerTimeout, t.controllerTimeout * 3 / 2
	}
	return nodeReportTimeout / 2, nodeReportTimeout
}

// updateContactLocked continues the period of the node's previous report, on any stream.
func (t *presenceTable) updateContactLocked(stream *nodePresence, now time.Time) {
	if previous := t.nodes[stream.peer.Name]; previous != nil {
		stream.contact = previous.contact
	}
	if stream.report.IsMemberSilent {
		return
	}
	if timeout, _ := t.getContactTimeouts(stream.peer.Role); now.Sub(stream.contact.end) >= timeout {
		stream.contact.start = now
	}
	stream.contact.end = now
}

// isCutOneWay reports whether the node's reports arrive, and say that nothing returns.
func (t *presenceTable) isCutOneWay(name string, now time.Time) bool {
	presence, hasReported := t.findNode(name)
	return hasReported && presence.report.IsMemberSilent && now.Sub(presence.reportedAt) < t.controllerTimeout
}

func (t *presenceTable) countClients(now time.Time) replica.ClientCounts {
	counts := replica.ClientCounts{Reachable: make([]uint32, len(clientRoles)), Stable: make([]uint32, len(clientRoles))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, presence := range t.nodes {
		role, contact := slices.Index(clientRoles, presence.peer.Role), presence.contact
		stableTimeout, lostTimeout := t.getContactTimeouts(presence.peer.Role)
		if now.Sub(contact.end) < lostTimeout {
			counts.Reachable[role]++
		}
		if now.Sub(contact.end) < stableTimeout && contact.end.Sub(contact.start) >= stableContactDuration {
			counts.Stable[role]++
		}
	}
	return counts
}

// publishClientCounts lets the members find out which of them should lead, until ctx ends.
func (s *server) publishClientCounts(ctx context.Context) {
	for wait.Sleep(ctx, clientCountInterval) == nil {
		s.replica.SetClientCounts(s.presence.countClients(time.Now()))
		if recordReplica := s.records.GetReplica(); recordReplica != nil {
			recordReplica.SetClientCounts(s.presence.countClients(time.Now()))
		}
	}
}
