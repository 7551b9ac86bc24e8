package records

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/test/releases"
)

// listExportedRecords loads export, applies entries, and returns each key but the position's with a hash of its value.
// Labels are encoded in a random order, so the hash is that of the value's sorted bytes.
func listExportedRecords(t *testing.T, export *bytes.Buffer, entries [][]byte) (records []string) {
	engine, _ := newOfflineEngine()
	_, err := stageDatabase(engine, t.TempDir(), func(staged *database) (*wire.RecordPosition, error) {
		position, err := staged.loadExport(export)
		require.NoError(t, err)
		for _, data := range entries {
			applied, err := staged.applyEntry(position, data)
			require.NoError(t, err)
			position = applied.position
		}
		return position, engineReader{source: staged}.Scan(kv.Range{}, func(key, value []byte) bool {
			if !bytes.Equal(key, positionKey) {
				records = append(records, fmt.Sprintf("%q: %x", key, sha256.Sum256(slices.Sorted(slices.Values(value)))))
			}
			return true
		})
	})
	require.NoError(t, err)
	return records
}

// Members of both releases apply one log until an upgrade is finalized, so they must store the same keys and values.
func TestReleasedLogReplaysToTheRecordsInItsBackup(t *testing.T) {
	directory := releases.Extract(t, "b90c7a6e")
	content, err := os.ReadFile(filepath.Join(directory, releases.BackupFile))
	require.NoError(t, err)
	backup, err := archive.OpenBackup(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	var released, replayed bytes.Buffer
	require.NoError(t, backup.CopyRecords(&released))

	encodedState, err := backup.ReadState()
	require.NoError(t, err)
	snapshot := &wire.Snapshot{}
	require.NoError(t, snapshot.UnmarshalVT(encodedState))
	replicas, err := ReadStopped(filepath.Join(directory, releases.StoreDirectory), snapshot.RecordGroup.Id)
	require.NoError(t, err)
	require.Len(t, replicas, 1)
	stopped := replicas[0]
	require.Greater(t, stopped.Log.Position.EntryCount, stopped.Database.EntryCount+100)
	require.NoError(t, stopped.ExportDatabase(&replayed))

	expected := listExportedRecords(t, &released, nil)
	require.Greater(t, len(expected), 100)
	assert.Equal(t, expected, listExportedRecords(t, &replayed, stopped.Log.entries))
}
