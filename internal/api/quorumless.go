package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const quorumCheckInterval = 500 * time.Millisecond

// quorumlessState keeps GET /v1/cluster reachable while the store has no quorum, which is
// when an operator needs it most.
type quorumlessState struct {
	// isOutageShared means that no node that this one reaches has a store leader. To take
	// this node out of a balancer would then gain nothing, and take all others out too.
	isOutageShared *atomic.Bool
	// authenticator has the directory of the member with the best log, until this node has
	// had a leader's. That log may lack a revocation, so it admits only to the cluster's status.
	authenticator *authenticator
}

// watchQuorum updates s.quorumless until ctx ends.
func (s *server) watchQuorum(ctx context.Context) {
	localDirectory := s.quorumless.authenticator.directory
	defer localDirectory.close()
	for wait.Sleep(ctx, quorumCheckInterval) == nil {
		isShared := !s.store.GetClusterView().HasLeader
		if s.directory.getLatest().entries != nil {
			localDirectory.close()
		} else if isShared {
			s.fetchLocalDirectory(ctx)
		}
		current := s.getStatusAuthenticator(true).directory.getLatest()
		s.quorumless.isOutageShared.Store(isShared && current.entries != nil && s.doControllersShareOutage(ctx, current))
	}
}

func (s *server) fetchLocalDirectory(ctx context.Context) {
	if entries, err := s.store.FetchLocalDirectory(ctx); err == nil {
		s.quorumless.authenticator.directory.update(entries)
	}
}

// doControllersShareOutage is needed because a store on this node's side of a partition
// knows no leader either. A node that reaches nothing at all is cut off itself.
func (s *server) doControllersShareOutage(ctx context.Context, d *directory) bool {
	responses := fetchSummaries(ctx, d)
	return s.checkCutOff(responses) == nil && (len(responses) > 0 || s.store.GetClusterView().ReachableMemberCount > 0)
}

func (s *server) getStatusAuthenticator(isOutageShared bool) *authenticator {
	if isOutageShared && s.directory.getLatest().entries == nil {
		return s.quorumless.authenticator
	}
	return s.authenticator
}

func (s *server) getAuthenticator(op *operation) *authenticator {
	return s.getStatusAuthenticator(op.worksWithoutQuorum && s.quorumless.isOutageShared.Load())
}
