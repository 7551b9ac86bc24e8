package store_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestMemberThatMissedTheReinstatementOfItsLeaderRejoins(t *testing.T) {
	c := newCluster(t, 5)
	c.findLeader()
	reinstated, absent := c.members["store-2"], c.members["store-3"]
	keyID := reinstated.credentials.GetKeyID()
	waitForRevision := func(revision uint64) {
		c.waitUntil(func() bool { return absent.getMetric(t, "revision") >= float64(revision) }, "the revision of the absent member")
	}
	revocationVersion := c.saveWrite(&wire.Write{TokenId: "admin", AllowKeyInUse: true, Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID[:]}})
	// A commit index reaches the disk with the next entry.
	waitForRevision(c.saveWrite(newCreateWrite("next", "operator")))
	absent.stop()
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: keyID[:]}})
	for _, name := range []string{"store-4", "store-5"} {
		c.waitUntil(func() bool {
			return c.api.RemoveMember(t.Context(), adminCaller, name) == nil
		}, "the removal")
		c.members[name].stop()
	}
	c.handOverToSecondMember()

	resume := absent.pauseProxy()
	c.startMember(absent)
	waitForRevision(revocationVersion)
	resume()
	c.findLeader()
}

func TestRebootedMemberRefusesARevokedKeyBeforeItsLogIsApplied(t *testing.T) {
	c := newCluster(t, 3)
	rebooted, leaked := c.findLeader(), pki.Peer{DeviceID: bytes.Repeat([]byte{1}, sha256.Size)}
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: leaked.DeviceID}})
	isRefused := func() bool { return rebooted.credentials.CheckPeer(leaked) != nil }
	c.waitUntil(isRefused, "the revocation")
	c.stopAllMembers()

	rebooted.runtimeDirectory = t.TempDir()
	c.startMember(rebooted)
	c.waitUntil(isRefused, "the revocation after the reboot")
}

func TestOnlyGatewaysGetATicketSaltAfterARevocation(t *testing.T) {
	c := newCluster(t, 3)
	watchDirectory := func(role pki.Role, name string) func() *wire.Directory {
		var latest atomic.Pointer[wire.Directory]
		go c.newClient(role, name).WatchDirectory(t.Context(), latest.Store)
		return latest.Load
	}
	getFirst, getSecond := watchDirectory(pki.RoleGateway, "first"), watchDirectory(pki.RoleGateway, "second")
	c.waitUntil(func() bool { return getFirst() != nil }, "the first directory")
	require.Empty(t, getFirst().TicketSalt)

	start, err := c.api.ReadLog(t.Context(), adminCaller, nil)
	require.NoError(t, err)
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: bytes.Repeat([]byte{1}, sha256.Size)}})

	c.waitUntil(func() bool { return len(getFirst().GetTicketSalt()) > 0 && len(getSecond().GetTicketSalt()) > 0 }, "the salt")
	salt := getFirst().TicketSalt
	require.Equal(t, salt, getSecond().TicketSalt)
	for _, role := range []pki.Role{pki.RoleAPI, pki.RoleController} {
		getLatest := watchDirectory(role, fmt.Sprint("other-", role))
		c.waitUntil(func() bool { return getLatest() != nil }, "the directory of another role")
		require.Empty(t, getLatest().TicketSalt)
	}

	var backup bytes.Buffer
	require.NoError(t, c.api.Backup(t.Context(), adminCaller, &backup))
	_, content, _ := bytes.Cut(backup.Bytes(), []byte("\n"))
	var snapshot wire.Snapshot
	require.NoError(t, snapshot.UnmarshalVT(content[:len(content)-sha256.Size]))
	require.Len(t, snapshot.RevokedKeyIds, 1)
	require.Empty(t, snapshot.TicketSeed)
	batch, err := c.api.ReadLog(t.Context(), adminCaller, &wire.LogCursor{ClusterId: start.ClusterId, Indexes: []uint64{start.Ranges[0].AfterIndex}})
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(batch.Ranges[0].Entries), 2, "the revocation and the seed")
	for _, archived := range batch.Ranges[0].Entries {
		var entry wire.Entry
		require.NoError(t, entry.UnmarshalVT(archived.Proposal[min(len(archived.Proposal), 8):]))
		require.Empty(t, entry.TicketSeed)
	}
}

// An earlier release wrote the file without a checksum.
func TestMemberWithAWrongRevisionInItsFileFollowsLaterRevocations(t *testing.T) {
	c := newCluster(t, 1)
	restarted, leaked := c.findLeader(), pki.Peer{DeviceID: bytes.Repeat([]byte{1}, sha256.Size)}
	restarted.stop()
	content := `{"format_version":1,"cluster_id":"test","revision":902,"key_ids":[]}`
	require.NoError(t, os.WriteFile(filepath.Join(restarted.dataDirectory, "revoked-keys.json"), []byte(content), 0o600))
	c.startMember(restarted)

	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: leaked.DeviceID}})

	c.waitUntil(func() bool { return restarted.credentials.CheckPeer(leaked) != nil }, "the revocation")
}
