package disk

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// createSmallDirectory is createDirectory on a file system of its own. fillDisk takes all its free space.
func createSmallDirectory(t *testing.T) (d *testDirectory, fillDisk func() (freeDisk func())) {
	path := t.TempDir()
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, "size=330m"); err != nil {
		t.Skipf("mounting a file system needs root: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	d = createDirectoryAt(t, filepath.Join(path, "data"))
	d.waitForNextSegment(1)
	return d, func() func() {
		filler, err := createUnnamedFile(path)
		require.NoError(t, err)
		t.Cleanup(func() { filler.Close() })
		for block := make([]byte, 1<<20); err == nil; {
			_, err = filler.Write(block)
		}
		require.True(t, IsOutOfSpace(err), err)
		return func() { require.NoError(t, filler.Truncate(0)) }
	}
}

// waitForNextSegment waits for the space that the WAL at index allocates in the background.
func (d *testDirectory) waitForNextSegment(index uint64) {
	require.Eventually(d.t, func() bool {
		info, err := os.Stat(filepath.Join(d.getWALPath(index), "0.tmp"))
		return err == nil && info.Size() == wal.SegmentSizeBytes
	}, time.Minute, time.Millisecond)
}

func (d *testDirectory) requireFull(expected bool) {
	d.t.Helper()
	isFull, err := d.MaintainReserve(0)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, isFull)
}

func TestReserveLetsTheLogBeCompactedOnAFullDisk(t *testing.T) {
	d, fillDisk := createSmallDirectory(t)
	d.requireFull(false)
	for index := uint64(9); index < 12; index++ {
		freeDisk := fillDisk()
		d.requireFull(true)
		d.saveSnapshot(index, "next")
		d.waitForNextSegment(index)
		require.NoError(t, d.Write(&consensus.Write{SnapshotIndex: index, Entries: buildEntries(1, index+1, index+1), HardState: buildHardState(1, index)}))
		require.NoError(t, d.Prune(index))
		d.requireFull(true)
		freeDisk()
		d.requireFull(false)
	}
}

func TestSnapshotThatDoesNotFitLeavesAWorkingLog(t *testing.T) {
	d, fillDisk := createSmallDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(d.path, "room"), make([]byte, 1<<20), 0o600))
	fillDisk()
	require.NoError(t, os.Remove(filepath.Join(d.path, "room")))
	_, err := d.SaveSnapshot(&replicapb.SnapshotHeader{Last: &replicapb.EntryID{Term: 1, Index: 9}}, func(io.Writer) error { return nil })
	require.True(t, IsOutOfSpace(err), err)
	require.NoDirExists(t, d.getPath(formatIndex(9)))

	require.NoError(t, d.Write(&consensus.Write{Entries: buildEntries(1, 10, 10), HardState: buildHardState(1, 9)}))
	stored, err := d.reload(func() {})
	require.NoError(t, err)
	require.Len(t, stored.Entries, 9)
}

func TestSnapshotKeepsItsSpaceWhileAnotherProcessFillsTheDisk(t *testing.T) {
	d, fillDisk := createSmallDirectory(t)
	d.requireFull(false)
	fillDisk()
	_, err := d.SaveSnapshot(&replicapb.SnapshotHeader{Last: &replicapb.EntryID{Term: 1, Index: 9}}, func(output io.Writer) error {
		fillDisk()
		_, err := io.CopyN(output, rand.Reader, 4<<20)
		return err
	})
	knownbug.ExpectFailure(t, "reserve-is-taken-during-a-snapshot", "no space left on device", err)
}
