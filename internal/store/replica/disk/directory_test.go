package disk

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

type testDirectory struct {
	*Directory
	t *testing.T
}

// createDirectory returns a directory with a snapshot at index 1 and entries 2 to 9 of term 1.
func createDirectory(t *testing.T) *testDirectory {
	return createDirectoryAt(t, t.TempDir())
}

func createDirectoryAt(t *testing.T, path string) *testDirectory {
	directory, err := Lock(path)
	require.NoError(t, err)
	d := &testDirectory{directory, t}
	t.Cleanup(func() { assert.NoError(t, d.Close()) })
	d.saveSnapshot(1, "first")
	require.NoError(t, d.Write(&consensus.Write{
		Identity:      &replicapb.Identity{ClusterId: "cluster-1", Name: "store-1", RaftId: 1},
		SnapshotIndex: 1, Entries: buildEntries(1, 2, 9), HardState: buildHardState(1, 1),
	}))
	return d
}

func (d *testDirectory) saveSnapshot(index uint64, state string) {
	header := &replicapb.SnapshotHeader{Last: &replicapb.EntryID{Term: 1, Index: index}}
	_, err := d.SaveSnapshot(header, func(writer io.Writer) error {
		_, err := io.WriteString(writer, state)
		return err
	})
	require.NoError(d.t, err)
}

// reload closes the directory, lets damage change its files, and loads it again.
func (d *testDirectory) reload(damage func()) (consensus.Stored, error) {
	require.NoError(d.t, d.Close())
	damage()
	directory, err := Lock(d.path)
	require.NoError(d.t, err)
	d.Directory = directory
	return d.Load()
}

func (d *testDirectory) editFile(path string, edit func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(d.t, err)
	require.NoError(d.t, os.WriteFile(path, edit(data), 0o600))
}

func buildEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{'a' + byte(index)}, 2000)})
	}
	return entries
}

func buildHardState(term, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Commit: &commit}
}

func TestOverwrittenEntriesDoNotReturnAfterASnapshot(t *testing.T) {
	d := createDirectory(t)
	require.NoError(t, d.Write(&consensus.Write{Entries: buildEntries(2, 4, 5), HardState: buildHardState(2, 5)}))
	d.saveSnapshot(5, "second")
	require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 5, HardState: buildHardState(2, 5)}))
	stored, err := d.reload(func() {})
	require.NoError(t, err)
	assert.EqualValues(t, 5, stored.Snapshot.GetLast().GetIndex())
	assert.Empty(t, stored.Entries)
	assert.NoDirExists(t, d.getPath(formatIndex(1)))
}

func TestPrefilledWALKeepsItsEntries(t *testing.T) {
	d := createDirectory(t)
	d.saveSnapshot(5, "second")
	require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 5, Entries: buildEntries(1, 6, 9), HardState: buildHardState(1, 5)}))
	d.saveSnapshot(5, "second")
	stored, err := d.reload(func() {})
	require.NoError(t, err)
	assert.EqualValues(t, 5, stored.Snapshot.GetLast().GetIndex())
	assert.Len(t, stored.Entries, 4)
}

func TestCheckpointThatNeverBecameActiveIsIgnored(t *testing.T) {
	d := createDirectory(t)
	d.saveSnapshot(5, "second")
	stored, err := d.reload(func() {})
	require.NoError(t, err)
	assert.EqualValues(t, 1, stored.Snapshot.GetLast().GetIndex())
	assert.Len(t, stored.Entries, 8)
	d.saveSnapshot(5, "second")
}

func TestPruneKeepsASnapshotThatIsNotRestoredYet(t *testing.T) {
	d := createDirectory(t)
	d.saveSnapshot(20, "second")
	require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 20, HardState: buildHardState(1, 20)}))
	require.NoError(t, d.Prune(0))
	assert.FileExists(t, d.getSnapshotPath(1))
	require.NoError(t, d.Prune(20))
	assert.NoFileExists(t, d.getSnapshotPath(1))
	assert.FileExists(t, d.getSnapshotPath(20))
}

func TestTornWriteIsCutOff(t *testing.T) {
	d := createDirectory(t)
	torn := buildEntries(1, 10, 10)
	require.NoError(t, d.Write(&consensus.Write{Entries: torn, HardState: buildHardState(1, 10)}))
	stored, err := d.reload(func() {
		d.editFile(d.getFirstSegmentPath(1), func(data []byte) []byte {
			const sectorBytes = 512
			clear(data[(bytes.Index(data, torn[0].GetData())/sectorBytes+1)*sectorBytes:])
			return data
		})
	})
	require.NoError(t, err)
	assert.Len(t, stored.Entries, 8)

	require.NoError(t, d.Write(&consensus.Write{Entries: torn, HardState: buildHardState(1, 10)}))
	stored, err = d.reload(func() {})
	require.NoError(t, err)
	assert.Len(t, stored.Entries, 9)
}

func TestDamageIsReportedAsCorruption(t *testing.T) {
	flipByte := func(offset int) func([]byte) []byte {
		return func(data []byte) []byte { data[offset] ^= 1; return data }
	}
	for name, damage := range map[string]func(*testDirectory){
		"entry":            func(d *testDirectory) { d.editFile(d.getFirstSegmentPath(1), flipByte(1000)) },
		"snapshot":         func(d *testDirectory) { d.editFile(d.getSnapshotPath(1), flipByte(9)) },
		"identity":         func(d *testDirectory) { d.editFile(d.getPath(identityName), flipByte(0)) },
		"missing snapshot": func(d *testDirectory) { require.NoError(t, os.Remove(d.getSnapshotPath(1))) },
		"missing identity": func(d *testDirectory) { require.NoError(t, os.Remove(d.getPath(identityName))) },
	} {
		t.Run(name, func(t *testing.T) {
			d := createDirectory(t)
			_, err := d.reload(func() { damage(d) })
			assert.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestNewerFormatIsRefusedAndNotTakenForCorruption(t *testing.T) {
	d := createDirectory(t)
	_, err := d.reload(func() {
		d.editFile(d.getPath(identityName), func([]byte) []byte { return []byte(`{"format_version": 6}`) })
	})
	assert.ErrorContains(t, err, "format_version 6")
	assert.NotErrorIs(t, err, ErrCorrupt)
}

func TestReceivedSnapshotIsVerified(t *testing.T) {
	sender, receiver := createDirectory(t), createDirectory(t)
	expected := string(bytes.Repeat([]byte("state"), syncIntervalBytes))
	sender.saveSnapshot(20, expected)
	data, err := os.ReadFile(sender.getSnapshotPath(20))
	require.NoError(t, err)
	receive := func(index uint64, data []byte) error {
		return receiver.ReceiveSnapshot(index, func(writer io.Writer) error {
			_, err := writer.Write(data)
			return err
		}, func(io.Reader) error { return nil })
	}
	assert.ErrorContains(t, receive(20, data[:len(data)-1]), "checksum")
	assert.ErrorContains(t, receive(21, data), "expected index 21")
	require.NoError(t, receive(20, data))
	require.NoError(t, receiver.RestoreSnapshot(20, func(reader io.Reader) error {
		actual, err := io.ReadAll(reader)
		assert.True(t, expected == string(actual))
		return err
	}))
}

func TestMarkIsVoidAfterARebootOrDamage(t *testing.T) {
	file, err := OpenMarkFile(filepath.Join(t.TempDir(), "run"), "store-1")
	require.NoError(t, err)
	defer file.Close()
	assert.Nil(t, file.Read())
	require.NoError(t, file.Write(&replicapb.Mark{ClusterId: "a longer mark than the next one", Term: 6}))
	require.NoError(t, file.Write(&replicapb.Mark{Term: 7}))
	assert.EqualValues(t, 7, file.Read().GetTerm())

	file.bootID = "next boot"
	assert.Nil(t, file.Read())
	require.NoError(t, file.Write(&replicapb.Mark{Term: 8}))
	_, err = file.file.WriteAt([]byte("x"), 10)
	require.NoError(t, err)
	assert.Nil(t, file.Read())
}

func TestLockedWALIsNotCorruptAndKeepsTheOlderCheckpoint(t *testing.T) {
	d := createDirectory(t)
	d.saveSnapshot(5, "second")
	require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 5, HardState: buildHardState(1, 5)}))
	_, err := d.reload(func() {
		lock, err := fileutil.TryLockFile(d.getFirstSegmentPath(5), os.O_RDWR, 0o600)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, lock.Close()) })
	})
	require.ErrorIs(t, err, fileutil.ErrLocked)
	assert.NotErrorIs(t, err, ErrCorrupt)
	assert.FileExists(t, d.getSnapshotPath(1), "the newer WAL has not been synced")
}

func TestFailedRepairOfATornWriteIsNotCorruption(t *testing.T) {
	d := createDirectory(t)
	torn := buildEntries(1, 10, 10)
	require.NoError(t, d.Write(&consensus.Write{Entries: torn, HardState: buildHardState(1, 10)}))
	_, err := d.reload(func() {
		d.editFile(d.getFirstSegmentPath(1), func(data []byte) []byte { return data[:bytes.Index(data, torn[0].GetData())+100] })
		// wal.Repair cannot write its copy of the segment, as on a full disk.
		require.NoError(t, os.Mkdir(d.getFirstSegmentPath(1)+".broken", 0o700))
	})
	require.ErrorContains(t, err, "cannot cut off the torn write")
	assert.NotErrorIs(t, err, ErrCorrupt)
}

func TestCopiedEntriesDoNotActivateACheckpoint(t *testing.T) {
	for _, expectedIndex := range []uint64{1, 5} {
		d := createDirectory(t)
		d.saveSnapshot(5, "second")
		require.NoError(t, d.CopyEntries(5, buildEntries(1, 6, 7)))
		if expectedIndex == 5 {
			require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 5, Entries: buildEntries(1, 6, 9), HardState: buildHardState(1, 7)}))
		}
		stored, err := d.reload(func() {})
		require.NoError(t, err)
		assert.Equal(t, expectedIndex, stored.Snapshot.GetLast().GetIndex())
		require.Len(t, stored.Entries, int(9-expectedIndex))
		for offset, expected := range buildEntries(1, expectedIndex+1, 9) {
			assert.Equal(t, expected.GetData(), stored.Entries[offset].GetData())
		}
	}
}

func TestCopiedEntriesCountTowardTheNextPrefill(t *testing.T) {
	var activeBytes []int64
	for _, copiedCount := range []int{0, 2} {
		d, entries := createDirectory(t), buildEntries(1, 6, 9)
		d.saveSnapshot(5, "second")
		require.NoError(t, d.CopyEntries(5, entries[:copiedCount]))
		require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: 5, Entries: entries, HardState: buildHardState(1, 7)}))
		activeBytes = append(activeBytes, d.activeBytes.Load())
	}
	assert.Equal(t, activeBytes[0], activeBytes[1])
}

func TestLogOfLargeCommitsIsNotPrefilled(t *testing.T) {
	d := createDirectory(t)
	assert.Positive(t, d.getPrefillBytes())
	entries := buildEntries(1, 6, 6)
	entries[0].Data = make([]byte, 16*maxPrefilledCommitBytes)
	require.NoError(t, d.Write(&consensus.Write{Entries: entries, HardState: buildHardState(1, 5)}))
	assert.Zero(t, d.getPrefillBytes())
}

func TestNoFlippedBitChangesTheIdentity(t *testing.T) {
	d := createDirectory(t)
	expected, err := d.readIdentity()
	require.NoError(t, err)
	data, err := os.ReadFile(d.getPath(identityName))
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(d.getPath(identityName), damaged, 0o600))
		if actual, err := d.readIdentity(); err == nil {
			actual.Checksum = expected.Checksum
			require.True(t, expected.EqualVT(actual), "%s", damaged)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}
