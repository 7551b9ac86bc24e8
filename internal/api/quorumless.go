package api

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	quorumCheckInterval = 500 * time.Millisecond
	// signerIDPrefix is followed by the name of a status token's signer. No stored token can have such an id.
	signerIDPrefix = "signed by "
)

// quorumlessState keeps status reachable while the store has no quorum, which is
// when an operator needs it most.
type quorumlessState struct {
	// isOutageShared means that no node that this one reaches has a store leader. To take
	// this node out of a balancer would then gain nothing, and take all others out too.
	isOutageShared *atomic.Bool
	// localDirectory is that of the member with the best log, until this node has had a leader's.
	localDirectory *directoryCache
}

// watchQuorum updates s.quorumless until ctx ends.
func (s *server) watchQuorum(ctx context.Context) {
	localDirectory := s.quorumless.localDirectory
	defer localDirectory.close()
	for wait.Sleep(ctx, quorumCheckInterval) == nil {
		isShared := !s.store.GetClusterView().HasLeader
		if s.directory.getLatest().entries != nil {
			localDirectory.close()
		} else if isShared {
			s.fetchLocalDirectory(ctx)
		}
		current := s.getClusterDirectory()
		s.quorumless.isOutageShared.Store(isShared && current.entries != nil && s.doControllersShareOutage(ctx, current))
	}
}

func (s *server) fetchLocalDirectory(ctx context.Context) {
	if entries, err := s.store.FetchLocalDirectory(ctx); err == nil {
		s.quorumless.localDirectory.update(entries)
	}
}

// doControllersShareOutage is needed because a store on this node's side of a partition
// knows no leader either. A node that reaches nothing at all is cut off itself.
func (s *server) doControllersShareOutage(ctx context.Context, d *directory) bool {
	responses := fetchSummaries(ctx, d)
	return s.checkCutOff(responses) == nil && (len(responses) > 0 || s.store.GetClusterView().ReachableMemberCount > 0)
}

// getClusterDirectory returns a directory that may lack committed changes.
func (s *server) getClusterDirectory() *directory {
	if current := s.directory.getLatest(); current.entries != nil {
		return current
	}
	return s.quorumless.localDirectory.getLatest()
}

// authenticateStatusToken needs no store. The caller is a viewer of all depots.
func (s *server) authenticateStatusToken(bearer string, op *operation) (*wire.Token, *problem) {
	signer, expiryTime, err := s.node.Credentials.VerifyStatusToken(bearer, time.Now())
	switch {
	case err != nil:
		return nil, newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the status token is invalid: %v", err)
	case op.outageAccess == outageAccessNone:
		return nil, newStatusTokenProblem()
	case op.outageAccess == outageAccessAfterLeader && s.directory.getLatest().entries == nil:
		return nil, newProblem(http.StatusServiceUnavailable, "the node has not yet reached a store leader, so it has only the cluster's status")
	}
	return &wire.Token{Id: signerIDPrefix + signer.Name, Role: token.RoleViewer, ExpiresUnixMicros: expiryTime.UnixMicro()}, nil
}

func hasStatusToken(caller *wire.Token) bool {
	return strings.HasPrefix(caller.Id, signerIDPrefix)
}

func newStatusTokenProblem() *problem {
	return newFieldProblem(http.StatusForbidden, "Authorization", "", "a status token reads only the status of the cluster, and of the depots and chargers that a controller has")
}
