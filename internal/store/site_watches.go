package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// A site's watches have only what its own depot needs (D12), and are silent while that does not change.

func denyOtherDepot(site pki.Peer, depotID string) error {
	return status.Errorf(codes.PermissionDenied, "depot_id %.128q differs from the depot %q in the certificate of %q", depotID, site.DepotID, site.Name)
}

// sendRevokedKeys is WatchDirectory for a site.
func (t *leaderTerm) sendRevokedKeys(ctx context.Context, stream rpc.Store_WatchDirectoryServer) error {
	for sent := (*wire.Directory)(nil); ; {
		t.machine.mutex.RLock()
		current := &wire.Directory{Revision: t.machine.state.GetRevision(), RevokedKeyIds: t.machine.state.ListRevokedKeys()}
		changed := t.machine.directoryChanged
		t.machine.mutex.RUnlock()
		if sent == nil || !slices.EqualFunc(sent.RevokedKeyIds, current.RevokedKeyIds, bytes.Equal) {
			// A deposed leader would undo a revocation that the site has from its successor.
			if err := t.confirmLeadership(ctx); err != nil {
				return err
			}
			if err := stream.Send(&wire.DirectoryUpdate{Directory: current}); err != nil {
				return err
			}
			sent = current
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// sendDepotPasswords is WatchPasswords for a site.
func (t *leaderTerm) sendDepotPasswords(ctx context.Context, depotID string, stream rpc.Store_WatchPasswordsServer) error {
	getRevision := func(current *state.State) uint64 { return max(current.GetDepotPasswordRevision(depotID), 1) }
	for sent := (&wire.PasswordList{}); ctx.Err() == nil; _ = wait.Sleep(ctx, passwordPollInterval) {
		if readState(t.machine, getRevision) == sent.Revision {
			continue
		}
		if err := t.confirmLeadership(ctx); err != nil {
			return err
		}
		list := readState(t.machine, func(current *state.State) *wire.PasswordList {
			return &wire.PasswordList{Revision: getRevision(current), Passwords: current.ListDepotPasswords(depotID)}
		})
		if sent.Revision == 0 || !slices.EqualFunc(sent.Passwords, list.Passwords, (*wire.ChargerPassword).EqualVT) {
			if err := stream.Send(list); err != nil {
				return err
			}
		}
		sent = list
	}
	return context.Cause(ctx)
}

// LocateCharger implements records.Control.
func (c recordControl) LocateCharger(chargerID, depotID string) (isInDepot, isElsewhere bool) {
	c.machine.mutex.RLock()
	defer c.machine.mutex.RUnlock()
	return c.machine.state.LocateCharger(chargerID, depotID)
}

// GetTariffs implements records.Control.
func (c recordControl) GetTariffs(depotID string) (tariffs *planning.Depot, timeZone string) {
	c.machine.mutex.RLock()
	defer c.machine.mutex.RUnlock()
	return c.machine.state.GetTariffs(depotID)
}

// GetPosition implements records.Control.
func (c recordControl) GetPosition() (revision uint64, unixMicros int64) {
	c.machine.mutex.RLock()
	defer c.machine.mutex.RUnlock()
	// The state's clock stands still between entries.
	return c.machine.state.GetRevision(), max(c.machine.state.GetUnixMicros(), time.Now().UnixMicro())
}
