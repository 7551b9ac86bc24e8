package store_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/test/releases"
)

// releasedAddresses are those in the configuration of the released cluster.
var releasedAddresses = map[string]string{"store-1": "127.0.0.1:11401", "store-2": "127.0.0.1:11402", "store-3": "127.0.0.1:11403"}

// extractReleasedCluster returns a directory with what a cluster of commit f5d0639
// left when it was killed just after a backup: that backup, and the credentials and
// data directory of each node. Both the snapshots and the log after them hold rules
// of all kinds, tokens, refused writes, and retired and draining chargers.
func extractReleasedCluster(t *testing.T) string {
	archive, err := zip.OpenReader("testdata/release-1.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	keyPaths, err := filepath.Glob(filepath.Join(directory, "*", "credentials", "*.key"))
	require.NoError(t, err)
	for _, path := range keyPaths {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	return directory
}

func decodeBackup(t *testing.T, file []byte) *wire.Snapshot {
	_, content, _ := bytes.Cut(file, []byte("\n"))
	snapshot := &wire.Snapshot{}
	require.NoError(t, snapshot.UnmarshalVT(content[:len(content)-sha256.Size]))
	snapshot.Manifest, snapshot.RecordChunks = nil, nil
	return snapshot
}

func readReleasedBackup(t *testing.T, directory string) []byte {
	file, err := os.ReadFile(filepath.Join(directory, "backup"))
	require.NoError(t, err)
	return file
}

func TestReleasedLogReplaysToTheReleasedState(t *testing.T) {
	directory := extractReleasedCluster(t)
	expected := decodeBackup(t, readReleasedBackup(t, directory))
	require.Len(t, expected.Rules, 15)
	for name := range releasedAddresses {
		replayed, err := store.ReplayToBackup(filepath.Join(directory, name, "data"))
		require.NoError(t, err)
		assert.Equal(t, prototext.Format(expected), prototext.Format(decodeBackup(t, replayed)), name)
	}
}

// The backup is the state that the released binary had reached by the same log. Both sides
// are in this build's encoding; test/e2e checks that loading the backup loses nothing.
func TestReleasedLogsReplayToTheStateInTheirBackups(t *testing.T) {
	for _, commit := range releases.Commits {
		directory := releases.Extract(t, commit)
		expected, err := store.RewriteBackup(readReleasedBackup(t, directory))
		require.NoError(t, err)
		actual, err := store.ReplayToBackup(filepath.Join(directory, releases.StoreDirectory))
		require.NoError(t, err)
		assert.Equal(t, prototext.Format(decodeBackup(t, expected)), prototext.Format(decodeBackup(t, actual)), commit)
	}
}

// These parts of the state are in no response of the REST API.
func TestReleasedCeilingsDrainsReadingsAndBudgetsLoadUnchanged(t *testing.T) {
	formatHiddenState := func(file []byte) string {
		snapshot := decodeBackup(t, file)
		hidden := &wire.Snapshot{Totals: snapshot.Totals, RemovedBindings: snapshot.RemovedBindings, ZoneOffsets: snapshot.ZoneOffsets}
		for _, depot := range snapshot.Depots {
			hidden.Depots = append(hidden.Depots, &wire.StoredDepot{
				Id: depot.Id, Epoch: depot.Epoch, Revision: depot.Revision, Records: depot.Records, Readings: depot.Readings,
				Draining: depot.Draining, RetiringChargerIds: depot.RetiringChargerIds, DepartedChargerIds: depot.DepartedChargerIds,
			})
		}
		return prototext.Format(hidden)
	}
	for _, commit := range releases.Commits {
		released := readReleasedBackup(t, releases.Extract(t, commit))
		rewritten, err := store.RewriteBackup(released)
		require.NoError(t, err)
		assert.Equal(t, formatHiddenState(released), formatHiddenState(rewritten), commit)
	}
}

func TestReleasedBackupRestoresWhole(t *testing.T) {
	backup := readReleasedBackup(t, extractReleasedCluster(t))
	member := store.RecoveredMember{Name: "store-1", Address: "127.0.0.1:1", DataDirectory: t.TempDir()}
	restore(t, writeBackupFile(t, backup), member)
	restored, err := store.ReplayToBackup(member.DataDirectory)
	require.NoError(t, err)
	assertSameConfiguration(t, decodeBackup(t, backup), decodeBackup(t, restored))
}

func assertSameConfiguration(t *testing.T, expected, actual *wire.Snapshot) {
	formatConfiguration := func(snapshot *wire.Snapshot) string {
		configuration := &wire.Snapshot{Rules: snapshot.Rules}
		for _, depot := range snapshot.Depots {
			configuration.Depots = append(configuration.Depots, &wire.StoredDepot{Id: depot.Id, Config: depot.Config, RetiringChargerIds: depot.RetiringChargerIds})
			for _, draining := range depot.Draining {
				configuration.Depots = append(configuration.Depots, &wire.StoredDepot{Id: draining.Charger.Id})
			}
		}
		return prototext.Format(configuration)
	}
	assert.Equal(t, formatConfiguration(expected), formatConfiguration(actual))
	assert.NotEmpty(t, listKeyResults(expected))
	assert.Equal(t, listKeyResults(expected), listKeyResults(actual))
	for _, token := range expected.Tokens {
		assert.Contains(t, prototext.Format(&wire.Snapshot{Tokens: actual.Tokens}), `"`+token.Id+`"`)
	}
}

// listKeyResults returns the key, body hash and version of each idempotency record in a snapshot of any version, sorted.
func listKeyResults(snapshot *wire.Snapshot) [][]byte {
	const resultBytes = 32
	results := slices.Collect(slices.Chunk(snapshot.IdempotencyRecords, resultBytes))
	for _, table := range snapshot.KeyTables {
		for record := range slices.Chunk(table.Records, idempotency.RecordBytes) {
			results = append(results, record[:resultBytes])
		}
	}
	slices.SortFunc(results, bytes.Compare)
	return results
}

// waitForListener waits because another run of this test may hold the address.
func waitForListener(t *testing.T, address string) (listener net.Listener) {
	require.Eventually(t, func() bool {
		listener, _ = net.Listen("tcp", address)
		return listener != nil
	}, testTimeout, pollInterval, "listen on %s", address)
	return listener
}

func TestReleasedClusterResumesAtTheEarliestSupportedVersion(t *testing.T) {
	directory := extractReleasedCluster(t)
	startNode := func(name string) *node.Node {
		started, err := node.Start(node.Options{CredentialsDirectory: filepath.Join(directory, name, "credentials"), LogLevel: "error"})
		require.NoError(t, err)
		t.Cleanup(started.Close)
		return started
	}
	lock := waitForListener(t, "127.0.0.1:11400")
	defer lock.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var members sync.WaitGroup
	defer members.Wait()
	defer cancel()
	for name, address := range releasedAddresses {
		config := store.Config{
			Node: startNode(name), Listener: waitForListener(t, address),
			DataDirectory: filepath.Join(directory, name, "data"), RuntimeDirectory: t.TempDir(),
		}
		members.Go(func() { assert.NoError(t, store.Run(ctx, config)) })
	}
	api, err := storeclient.New(startNode("api-1"), []string{releasedAddresses["store-1"]})
	require.NoError(t, err)
	defer api.Close()

	var backup bytes.Buffer
	require.Eventually(t, func() bool {
		backup.Reset()
		return api.Backup(ctx, adminCaller, &backup) == nil && decodeBackup(t, backup.Bytes()).FormatVersion == wire.MinPeerVersion
	}, testTimeout, pollInterval)
	assertSameConfiguration(t, decodeBackup(t, readReleasedBackup(t, directory)), decodeBackup(t, backup.Bytes()))
	identity, err := os.ReadFile(filepath.Join(directory, "store-1", "data", "raft", "identity.json"))
	require.NoError(t, err)
	assert.Regexp(t, `"format_version": +5`, string(identity), "earlier releases must refuse the directory from now on")
}
