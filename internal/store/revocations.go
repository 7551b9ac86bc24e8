package store

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

const (
	// revocationQueryInterval is how often a member without a leader asks the others for their revoked keys, and how long it waits for each.
	revocationQueryInterval = time.Second

	revokedKeysName          = "revoked-keys.json"
	revokedKeysFormatVersion = 1
)

// revokedKeys is the newest list that a member knows. It has a file of its own, because the state
// is as old as the snapshot until the log is applied, and after a reboot that needs the other members.
type revokedKeys struct {
	FormatVersion int      `json:"format_version"`
	ClusterID     string   `json:"cluster_id"`
	Revision      uint64   `json:"revision"`
	KeyIDs        [][]byte `json:"key_ids"`
}

// readRevokedKeys returns an empty list if the file is missing or damaged, since the log has the keys too.
func readRevokedKeys(dataDirectory string) (stored revokedKeys, err error) {
	err = disk.ReadCheckedJSON(filepath.Join(dataDirectory, revokedKeysName), revokedKeysFormatVersion, &stored)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable || errors.Is(err, disk.ErrCorrupt) {
		return revokedKeys{}, nil
	}
	return stored, err
}

// followRevocations applies the replicated list of revoked keys to this member's own
// connections, until ctx ends. The other roles get the list with the directory.
func (s *server) followRevocations(ctx context.Context, dataDirectory string, newest revokedKeys) {
	update := func(revision uint64, keyIDs [][]byte) {
		if revision <= newest.Revision {
			return
		}
		isChanged := !slices.EqualFunc(keyIDs, newest.KeyIDs, bytes.Equal)
		newest = revokedKeys{revokedKeysFormatVersion, s.replica.GetStatus().ClusterID, revision, keyIDs}
		if isChanged {
			s.node.Credentials.SetRevokedKeys(keyIDs)
			s.saveRevokedKeys(dataDirectory, newest)
		}
	}
	hasCaughtUp := false
	for ticks := time.Tick(revocationQueryInterval); ctx.Err() == nil; {
		// From now on the state has all that the file can have, whose revision may be wrong if it has no checksum.
		if !hasCaughtUp && s.replica.CheckReady() == nil {
			hasCaughtUp, newest.Revision = true, 0
		}
		s.machine.mutex.RLock()
		keyIDs, revision, changed := s.machine.state.ListRevokedKeys(), s.machine.state.GetRevision(), s.machine.directoryChanged
		s.machine.mutex.RUnlock()
		update(revision, keyIDs)
		select {
		case <-changed:
		case <-ctx.Done():
		case <-ticks:
			if len(newest.KeyIDs) > 0 {
				peerStatus := s.findLaterPeer(ctx, newest.Revision)
				update(peerStatus.GetGeneration().GetRevision(), peerStatus.GetRevokedKeyIds())
			}
		}
	}
}

func (s *server) saveRevokedKeys(dataDirectory string, keys revokedKeys) {
	if err := disk.WriteCheckedJSON(filepath.Join(dataDirectory, revokedKeysName), keys); err != nil {
		s.node.Logger.Warn("cannot store the list of revoked keys", "error", err)
	}
}

// findLaterPeer returns the status of a member that has passed revision, or nil. It asks only while no
// leader is known, which may be because this member has missed the reinstatement of the leader's key.
func (s *server) findLaterPeer(ctx context.Context, revision uint64) *wire.MemberStatus {
	cluster := s.replica.GetStatus()
	for _, member := range cluster.Members {
		if member.Name == s.node.Name || s.replica.GetStatus().Leader != "" {
			continue
		}
		peerStatus := s.fetchMemberStatus(ctx, member.Address)
		if generation := peerStatus.GetGeneration(); generation.GetClusterId() == cluster.ClusterID && generation.GetRevision() > revision {
			return peerStatus
		}
	}
	return nil
}

// fetchMemberStatus returns nil if the member does not answer.
func (s *server) fetchMemberStatus(ctx context.Context, address string) (memberStatus *wire.MemberStatus) {
	connection, err := s.node.Dial(address, pki.RoleStore)
	if err != nil {
		return nil
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, revocationQueryInterval)
	defer cancel()
	stream, err := rpc.NewStoreClient(connection).WatchMember(ctx, &wire.WatchMemberRequest{})
	for err == nil && memberStatus.GetName() == "" {
		memberStatus, err = stream.Recv()
	}
	return memberStatus
}
