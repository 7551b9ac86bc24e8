package store

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const passwordPollInterval = 250 * time.Millisecond

// WatchPasswords sends all passwords after each change, since those are rare and come in bulk.
func (s *server) WatchPasswords(request *wire.WatchPasswordsRequest, stream rpc.Store_WatchPasswordsServer) error {
	term, err := s.requireLeader(stream.Context(), pki.RoleGateway, pki.RoleSite)
	if err != nil {
		return err
	}
	ctx, cancel := term.bindContext(stream.Context())
	defer cancel(nil)
	recipient, err := node.GetPeer(stream.Context())
	if err != nil {
		return err
	}
	if recipient.Role == pki.RoleSite {
		return term.sendDepotPasswords(ctx, recipient.DepotID, stream)
	}
	for sentRevision := request.Revision; ctx.Err() == nil; _ = wait.Sleep(ctx, passwordPollInterval) {
		if readState(s.machine, (*state.State).GetPasswordRevision) == sentRevision {
			continue
		}
		// A deposed leader would undo a deletion that the gateway has from its successor.
		if err := term.confirmLeadership(ctx); err != nil {
			return err
		}
		s.machine.mutex.Lock()
		table := s.machine.state.ClonePasswords()
		s.machine.mutex.Unlock()
		for list := range table.IterateLists() {
			if err := stream.Send(list); err != nil {
				return err
			}
		}
		sentRevision = table.GetRevision()
	}
	return context.Cause(ctx)
}
