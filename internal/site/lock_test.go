package site

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func acquireAndRelease(t *testing.T, directory string) (id []byte) {
	t.Helper()
	lock, err := AcquireLock(directory)
	require.NoError(t, err)
	lock.Release()
	return lock.id
}

func TestLockHasOneHolder(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	lock, err := AcquireLock(directory)
	require.NoError(t, err)
	_, err = AcquireLock(directory)
	require.ErrorContains(t, err, "another site process holds")
	lock.Release()
	assert.Equal(t, lock.id, acquireAndRelease(t, directory))
}

func TestOnlyTheSameFileHasTheSameLockID(t *testing.T) {
	directory, copiedDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	lock, err := AcquireLock(directory)
	require.NoError(t, err)
	defer lock.Release()
	assert.NotEqual(t, lock.id, acquireAndRelease(t, t.TempDir()), "another directory")

	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(directory)))
	assert.NotEqual(t, lock.id, acquireAndRelease(t, copiedDirectory), "a copy")

	require.NoError(t, os.Remove(filepath.Join(directory, lockFileName)))
	assert.NotEqual(t, lock.id, acquireAndRelease(t, directory), "a file that has replaced the held one")
}

// A disk image has the same file with the same inode, so one directory stands for both disks.
func TestDiskImageOnAnotherMachineHasAnotherLockID(t *testing.T) {
	directory := t.TempDir()
	acquireOn := func(addresses ...string) []byte {
		devices := fstest.MapFS{
			"lo/address": {Data: []byte("00:00:00:00:00:00\n")}, "lo/addr_assign_type": {Data: []byte("0\n")},
			"usb0/address": {Data: []byte("02:00:00:00:00:01\n")}, "usb0/addr_assign_type": {Data: []byte("1\n")}, "usb0/device": {},
		}
		for index, address := range addresses {
			name := "eth" + strconv.Itoa(index)
			devices[name+"/address"], devices[name+"/addr_assign_type"] = &fstest.MapFile{Data: []byte(address + "\n")}, devices["lo/addr_assign_type"]
			devices[name+"/device"] = &fstest.MapFile{}
		}
		lock, err := acquireLock(directory, devices)
		require.NoError(t, err)
		lock.Release()
		return lock.id
	}
	original := acquireOn()
	assert.Equal(t, original, acquireOn("a", "b"), "a directory of v0.5.0, which names no machine")
	assert.Equal(t, original, acquireOn("b", "c"), "one adapter is replaced")
	assert.Equal(t, original, acquireOn(), "no adapter is visible")

	clone := acquireOn("d")
	assert.NotEqual(t, original, clone)
	assert.Equal(t, clone, acquireOn("d"), "a restart of the clone")
}
