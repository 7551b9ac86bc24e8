// Package releases holds the data that each released binary wrote, and what that binary
// answered when it opened the data again. The command in record creates the archives.
package releases

import (
	"archive/zip"
	"bytes"
	"embed"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Commits names the releases, oldest first.
var Commits = []string{"f5d0639", "fbd6c88", "cd1c64c", "935a1abd", "b90c7a6e"}

// The entries of an archive, beside those of a directory of "ampgrant dev".
const (
	// BackupFile holds the state at the end of the log in StoreDirectory.
	BackupFile     = "backup"
	StoreDirectory = "nodes/store-1/data"
	// ArchiveDirectory has a base and the log up to BackupFile. Releases before b90c7a6e had no archiver.
	ArchiveDirectory = "archive"
	// Each of these two is a JSON list of Exchange: from the nodes of StartNodes on the
	// directory as it is, and after Restore.
	ResumedFile  = "resumed.json"
	RestoredFile = "restored.json"
)

//go:embed *.zip
var archives embed.FS

// Extract returns a directory with the archive of commit.
func Extract(t *testing.T, commit string) string {
	content, err := archives.ReadFile(commit + ".zip")
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, CopyPrivately(directory, archive))
	return directory
}

// CopyPrivately copies source to directory, and gives each file the mode of a secret.
func CopyPrivately(directory string, source fs.FS) error {
	if err := os.CopyFS(directory, source); err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600)
	})
}
