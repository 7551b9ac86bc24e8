package store

import (
	"context"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const (
	passwordPollInterval = 250 * time.Millisecond
	// emptyListRevision is that of a list that has never had a password, since 0 marks an incomplete list. A password's revision follows its charger's.
	emptyListRevision = 1
)

// WatchPasswords sends all passwords after each change, since those are rare and come in bulk. A controller asks for a gateway that is cut off.
func (s *server) WatchPasswords(request *wire.WatchPasswordsRequest, stream rpc.Store_WatchPasswordsServer) error {
	term, err := s.requireLeader(stream.Context(), pki.RoleGateway, pki.RoleSite, pki.RoleController)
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
	getRevision := func(current *state.State) uint64 { return max(current.GetPasswordRevision(), emptyListRevision) }
	for sentRevision := request.Revision; ctx.Err() == nil; _ = wait.Sleep(ctx, passwordPollInterval) {
		if readState(s.machine, getRevision) == sentRevision {
			continue
		}
		// A deposed leader would undo a deletion that the gateway has from its successor.
		if err := term.confirmLeadership(ctx); err != nil {
			return err
		}
		s.machine.mutex.Lock()
		table := s.machine.state.ClonePasswords()
		s.machine.mutex.Unlock()
		lists := table.IterateLists()
		if sentRevision = table.GetRevision(); sentRevision == 0 {
			sentRevision, lists = emptyListRevision, slices.Values([]*wire.PasswordList{{Revision: emptyListRevision}})
		}
		for list := range lists {
			if err := stream.Send(list); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}
