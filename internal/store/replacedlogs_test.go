package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
)

func (c *cluster) takeBackup() *bytes.Buffer {
	var backup bytes.Buffer
	c.waitUntil(func() bool { backup.Reset(); return c.api.Backup(c.t.Context(), adminCaller, &backup) == nil }, "a backup")
	return &backup
}

func TestRestoreKeepsARevocationThatPrecedesTheDamageOfALog(t *testing.T) {
	c := newCluster(t, 1)
	_, leaked := token.Generate("leaked", token.RoleSafety)
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: leaked}})
	backup := c.takeBackup()
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "leaked"}})
	c.saveWrite(newCreateWrite("intact", "safety"))
	c.saveWrite(newCreateWrite("last", "safety"))
	targets := c.stopAllMembers()
	paths, err := filepath.Glob(filepath.Join(targets[0].DataDirectory, "raft/*/*/*.wal"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.Replace(content, []byte("intact"), []byte("broken"), 1), 0o600))
	_, err = store.PlanOverride([]string{targets[0].DataDirectory})
	require.ErrorContains(t, err, "corrupt")

	recovery, err := store.RestoreBackup(backup, targets)

	require.NoError(t, err)
	require.NotContains(t, recovery.TokenIDs, "leaked")
}

func TestLogOfAnAbandonedRestoreHidesNoRevokedKey(t *testing.T) {
	c, keyID := newCluster(t, 1), bytes.Repeat([]byte("k"), 32)
	backup := c.takeBackup().Bytes()
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}})
	abandoned := store.RecoveredMember{Name: "store-2", Address: "127.0.0.1:2", DataDirectory: t.TempDir()}
	_, err := store.RestoreBackup(bytes.NewReader(backup), []store.RecoveredMember{abandoned})
	require.NoError(t, err)

	_, err = store.RestoreBackup(bytes.NewReader(backup), append(c.stopAllMembers(), abandoned))

	require.NoError(t, err)
	snapshot, err := os.ReadFile(filepath.Join(abandoned.DataDirectory, "raft/00000000000000000001/snapshot"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(snapshot, keyID), "the restored state lacks the revoked key")
}

func TestNewerLogOfAnotherClusterHidesNoRevokedKey(t *testing.T) {
	c, keyID := newCluster(t, 1), bytes.Repeat([]byte("k"), 32)
	backup := c.takeBackup().Bytes()
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}})
	original := c.stopAllMembers()[0]
	other := original
	original.Name, original.Address, other.DataDirectory = "store-2", "127.0.0.1:2", t.TempDir()
	recovery, err := store.RestoreBackup(bytes.NewReader(backup), []store.RecoveredMember{other})
	require.NoError(t, err)
	c.members["store-1"].dataDirectory = other.DataDirectory
	c.startMember(c.members["store-1"])
	c.saveWrite(&wire.Write{TokenId: "recovery-" + strings.ToLower(recovery.ClusterID[:8]), Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	c.stopAllMembers()

	_, err = store.RestoreBackup(bytes.NewReader(backup), []store.RecoveredMember{original, other})

	require.NoError(t, err)
	snapshot, err := os.ReadFile(filepath.Join(other.DataDirectory, "raft/00000000000000000001/snapshot"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(snapshot, keyID), "the restored state lacks the revoked key")
}
