package disk

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
)

// releasePreallocatedSpace frees what the logs in a moved Raft state have reserved and not
// used, which is up to 128 MB for each. The segments keep their content, as sparse files.
func releasePreallocatedSpace(statePath string) error {
	return filepath.WalkDir(statePath, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.Type().IsRegular():
			return err
		case filepath.Ext(path) == ".tmp":
			return os.Remove(path)
		case filepath.Ext(path) != ".wal" && filepath.Ext(path) != ".broken":
			return nil
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		// The margin covers the last record's padding, in case the second call never runs.
		usedBytes := min(len(bytes.TrimRight(data, "\x00"))+walHeaderBytes, len(data))
		if err := os.Truncate(path, int64(usedBytes)); err != nil {
			return err
		}
		return os.Truncate(path, int64(len(data)))
	})
}

// DeleteQuarantine deletes the state that Quarantine has moved aside, if any.
func (d *Directory) DeleteQuarantine() error {
	return os.RemoveAll(filepath.Join(d.path, corruptName))
}
