package storeclient

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A restore or override replaces the earlier cluster at its first use, because its writes and
// epochs then exist nowhere else. Until then the earlier cluster has precedence.

func getAnyGeneration(status *wire.MemberStatus) *wire.Generation {
	return cmp.Or(status.GetGeneration(), status.GetUnusedGeneration())
}

// updateGenerationLocked takes a status that has just arrived, or nil.
func (t *leaderTracker) updateGenerationLocked(status *wire.MemberStatus) {
	if seen := status.GetGeneration(); seen.GetRevision() > t.generation.GetRevision() {
		t.generation = seen
	}
	isCurrentLeader := status.GetLeaderTerm() != 0 && !t.generation.Supersedes(status.Generation)
	for _, member := range t.members {
		if t.generation.Supersedes(getAnyGeneration(member.status)) {
			member.status = nil
		}
		if unused := member.status.GetUnusedGeneration(); isCurrentLeader && unused.Supersedes(status.Generation) {
			member.abandonedClusterID = unused.ClusterId
		}
	}
}

// canFollowLocked is false for a member of an unused recovery while an earlier cluster may be running.
func (t *leaderTracker) canFollowLocked(candidate *memberWatch) bool {
	unused := candidate.status.GetUnusedGeneration()
	if unused == nil {
		return true
	}
	for _, member := range t.members {
		if unused.Supersedes(getAnyGeneration(member.status)) {
			if member.blockedClusterID != unused.ClusterId {
				member.blockedClusterID = unused.ClusterId
				t.node.Logger.Warn("ignoring a restore or override while a member of the earlier cluster runs; stop one of them",
					"recovered_member", candidate.address, "earlier_member", member.address)
			}
			return false
		}
		if member.abandonedClusterID == unused.ClusterId || time.Since(member.unreachableSince) < silenceTimeout && member.status == nil {
			return false
		}
	}
	return true
}
