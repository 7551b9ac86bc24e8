package site

import (
	"os"
	"path/filepath"
	"testing"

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
