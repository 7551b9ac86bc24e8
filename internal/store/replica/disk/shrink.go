package disk

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const scanBlockBytes = 64 << 10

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
		usedBytes, sizeBytes, err := measureSegment(path)
		if err != nil {
			return err
		}
		// The margin covers the last record's padding, in case the second call never runs.
		if err := os.Truncate(path, min(usedBytes+walHeaderBytes, sizeBytes)); err != nil {
			return err
		}
		return os.Truncate(path, sizeBytes)
	})
}

// measureSegment returns the size of the file at path without and with its trailing zeros.
func measureSegment(path string) (usedBytes, sizeBytes int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	if sizeBytes, err = file.Seek(0, io.SeekEnd); err != nil {
		return 0, 0, err
	}
	buffer, zeros := make([]byte, scanBlockBytes), make([]byte, scanBlockBytes)
	for endOffset := sizeBytes; endOffset > 0; endOffset -= scanBlockBytes {
		offset := max(0, endOffset-scanBlockBytes)
		block := buffer[:endOffset-offset]
		if _, err := file.ReadAt(block, offset); err != nil {
			return 0, 0, err
		}
		if !bytes.HasPrefix(zeros, block) {
			return offset + int64(len(bytes.TrimRight(block, "\x00"))), sizeBytes, nil
		}
	}
	return 0, sizeBytes, nil
}

// DeleteQuarantine deletes the state that Quarantine has moved aside, if any.
func (d *Directory) DeleteQuarantine() error {
	return os.RemoveAll(filepath.Join(d.path, corruptName))
}
