package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func writeBackupFile(t testing.TB, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func (c *cluster) takeBackup() (path string) {
	var backup bytes.Buffer
	c.waitUntil(func() bool { backup.Reset(); return c.api.Backup(c.t.Context(), adminCaller, &backup) == nil }, "a backup")
	return writeBackupFile(c.t, backup.Bytes())
}

// planRestore reads the logs of sources.
func planRestore(t testing.TB, path string, sources ...store.RecoveredMember) *store.RestorePlan {
	var directories []string
	for _, source := range sources {
		directories = append(directories, source.DataDirectory)
	}
	plan, err := store.PlanRestore(path, directories)
	require.NoError(t, err)
	t.Cleanup(plan.Close)
	return plan
}

func restore(t testing.TB, path string, targets ...store.RecoveredMember) store.Recovery {
	recovery, err := planRestore(t, path, targets...).Execute(targets)
	require.NoError(t, err)
	return recovery
}

func getRecoveryTokenID(recovery store.Recovery) string {
	id, _, _ := token.Split(recovery.Token)
	return id
}

func (c *cluster) enableTokens(recovery store.Recovery) {
	c.saveWrite(&wire.Write{TokenId: getRecoveryTokenID(recovery), Change: &wire.Write_EnableTokens{EnableTokens: &wire.IdSelection{All: true}}})
}

// archiveSource is an api node without HTTP.
type archiveSource struct {
	*storeclient.Client
}

func (s archiveSource) DownloadLog(ctx context.Context, cursor client.LogCursor, output io.Writer) error {
	batch, err := s.ReadLog(ctx, adminCaller, &wire.LogCursor{ClusterId: cursor.ClusterID, Indexes: cursor.Indexes})
	if err != nil {
		return err
	}
	encoded, err := batch.MarshalVT()
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

func (s archiveSource) DownloadBackup(ctx context.Context, output io.Writer) error {
	return s.Backup(ctx, adminCaller, output)
}

func (c *cluster) startArchiver() (directory string, stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	config := archive.Config{Directory: c.t.TempDir(), Source: archiveSource{c.api}, Logger: slog.New(slog.DiscardHandler), PollInterval: pollInterval}
	running.Go(func() { assert.NoError(c.t, archive.Run(ctx, config)) })
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	c.waitForArchive(config.Directory, 0)
	return config.Directory, stop
}

func (c *cluster) waitForArchive(directory string, revision uint64) {
	c.waitUntil(func() bool {
		plan, err := store.PlanRestore(directory, nil)
		if err == nil {
			plan.Close()
		}
		return err == nil && plan.SourceRevision >= revision
	}, "the archive")
}

func TestArchiveHasEveryWriteAcrossAChangeOfLeader(t *testing.T) {
	c := newCluster(t, 3)
	directory, stop := c.startArchiver()
	c.saveWrite(newCreateWrite("before", "safety"))
	c.findLeader().stop()
	large := &wire.RuleBatch{}
	for index := range 2000 { // It enters the log in fragments.
		operation := newCreateWrite(fmt.Sprint(strings.Repeat("r", 100), index), "operator").GetRules().Operations[0]
		operation.Rule.Reason, large.Operations = strings.Repeat("x", 100), append(large.Operations, operation)
	}
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: large}})
	c.waitForArchive(directory, c.saveWrite(newCreateWrite("after", "safety")))
	expected := c.readVersions()
	stop()
	targets := c.stopAllMembers()

	plan := planRestore(t, directory)

	assert.NotZero(t, plan.ArchivedEntryCount)
	assert.False(t, plan.IsProvenComplete)
	recovery, err := plan.Execute(targets)
	require.NoError(t, err)
	assert.Equal(t, []string{"admin"}, recovery.DisabledTokenIDs)
	for _, member := range c.members {
		c.startMember(member)
	}
	c.enableTokens(recovery)
	assert.Equal(t, expected, c.readVersions())
}

func TestRestoreAndOverrideKeepTheNewestCopyOfTheRecords(t *testing.T) {
	c := newCluster(t, 1)
	gateway, member := c.newRecordClient(pki.RoleGateway, "gateway-1"), c.members["store-1"]
	c.appendBill(gateway, "in-backup")
	backup := c.takeBackup()
	directory, stop := c.startArchiver()
	c.appendBill(gateway, "in-archive")
	c.waitForArchive(directory, c.saveWrite(newCreateWrite("later", "safety")))
	stop()
	c.appendBill(gateway, "on-disk")
	old := c.stopAllMembers()[0]
	override, err := store.PlanOverride([]string{old.DataDirectory})
	require.NoError(t, err)

	for _, test := range []struct {
		execute  func([]store.RecoveredMember) (store.Recovery, error)
		expected []string
	}{
		{planRestore(t, backup).Execute, []string{"in-backup"}},
		{planRestore(t, directory).Execute, []string{"in-backup", "in-archive"}},
		{planRestore(t, directory, old).Execute, []string{"in-backup", "in-archive", "on-disk"}},
		{override.Execute, []string{"in-backup", "in-archive", "on-disk"}},
	} {
		member.dataDirectory = t.TempDir()
		recovery, err := test.execute([]store.RecoveredMember{{Name: old.Name, Address: old.Address, DataDirectory: member.dataDirectory}})
		require.NoError(t, err)
		assert.Empty(t, recovery.Warnings)
		c.startMember(member)
		c.enableTokens(recovery)

		assert.Equal(t, test.expected, c.listBills())
		member.stop()
	}
}

func TestOnlyTheLogsOfAllVotersProveARestoreComplete(t *testing.T) {
	c := newCluster(t, 3)
	backup := c.takeBackup()
	version := c.saveWrite(newCreateWrite("later", "safety"))
	targets := c.stopAllMembers()

	majority, all := planRestore(t, backup, targets[:2]...), planRestore(t, backup, targets...)

	assert.GreaterOrEqual(t, majority.SourceRevision, version)
	assert.False(t, majority.IsProvenComplete)
	assert.Equal(t, []string{targets[2].Name}, majority.UnreadMembers)
	assert.True(t, all.IsProvenComplete)
	assert.Less(t, planRestore(t, backup).SourceRevision, version)
}

func TestLogThatIsOlderThanTheBackupProvesNothing(t *testing.T) {
	c := newCluster(t, 1)
	old := c.stopAllMembers()[0]
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(old.DataDirectory)))
	old.DataDirectory = copied
	c.startMember(c.members["store-1"])
	version := c.saveWrite(newCreateWrite("later", "safety"))

	plan := planRestore(t, c.takeBackup(), old)

	assert.GreaterOrEqual(t, plan.SourceRevision, version)
	assert.False(t, plan.IsProvenComplete)
	assert.Contains(t, plan.SkippedDirectories[copied], "lacks writes")
}

func TestLogOfAnotherClusterWithTheSameIDIsNotReplayed(t *testing.T) {
	backup := newCluster(t, 1).takeBackup()
	other := newCluster(t, 1)
	other.saveWrite(newCreateWrite("other", "safety"))
	targets := other.stopAllMembers()

	plan := planRestore(t, backup, targets...)

	assert.Equal(t, plan.BackupRevision, plan.SourceRevision)
	assert.False(t, plan.IsProvenComplete)
	assert.Contains(t, plan.SkippedDirectories[targets[0].DataDirectory], "cluster override")
}

func TestRestoreReplaysALogUpToItsDamage(t *testing.T) {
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

	recovery := restore(t, backup, targets...)

	assert.NotContains(t, recovery.TokenIDs, "leaked")
	assert.True(t, recovery.MayLackWrites)
}

func TestLogOfAnAbandonedRestoreHidesNoLaterWrite(t *testing.T) {
	c := newCluster(t, 1)
	backup := c.takeBackup()
	version := c.saveWrite(newCreateWrite("later", "safety"))
	abandoned := store.RecoveredMember{Name: "store-2", Address: "127.0.0.1:2", DataDirectory: t.TempDir()}
	restore(t, backup, abandoned)
	original := c.stopAllMembers()[0]

	for _, sources := range [][]store.RecoveredMember{{original, abandoned}, {abandoned, original}} {
		plan := planRestore(t, backup, sources...)

		assert.Equal(t, original.DataDirectory, plan.LogDirectory)
		assert.GreaterOrEqual(t, plan.SourceRevision, version)
		assert.True(t, plan.IsProvenComplete)
	}
}

func TestLogsThatHaveForkedProveNothing(t *testing.T) {
	c := newCluster(t, 1)
	backup := c.takeBackup()
	c.saveWrite(newCreateWrite("lost", "safety"))
	original := c.stopAllMembers()[0]
	other := original
	other.DataDirectory = t.TempDir()
	recovery := restore(t, backup, other)
	c.members["store-1"].dataDirectory = other.DataDirectory
	c.startMember(c.members["store-1"])
	c.saveWrite(&wire.Write{TokenId: getRecoveryTokenID(recovery), Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	c.stopAllMembers()

	plan := planRestore(t, backup, original, other)

	assert.Equal(t, other.DataDirectory, plan.LogDirectory)
	assert.False(t, plan.IsProvenComplete)
	assert.Contains(t, plan.SkippedDirectories, original.DataDirectory)
	assert.True(t, planRestore(t, backup, other).IsProvenComplete)
}
