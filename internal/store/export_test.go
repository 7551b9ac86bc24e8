package store

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// ReplayToBackup returns the state in a stopped member's data directory as a backup file.
func ReplayToBackup(dataDirectory string) ([]byte, error) {
	replayed := newMachine()
	if _, err := replica.Replay(dataDirectory, replayed, nil); err != nil {
		return nil, err
	}
	return encodeBackup(replayed.takeSnapshot())
}

// RewriteBackup loads a backup file and saves the state again.
func RewriteBackup(file []byte) ([]byte, error) {
	loaded, err := decodeBackup(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return encodeBackup(loaded.TakeSnapshot())
}

func encodeBackup(snapshot *state.Snapshot) ([]byte, error) {
	var file bytes.Buffer
	err := writeBackup(&file, snapshot)
	return file.Bytes(), err
}
