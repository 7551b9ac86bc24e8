package store

import (
	"bytes"
	"errors"

	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// ReplayToBackup returns the state in a stopped member's data directory as a backup file.
func ReplayToBackup(dataDirectory string) ([]byte, error) {
	replayed := newMachine()
	if _, err := replica.Replay(dataDirectory, replayed, nil); err != nil {
		return nil, err
	}
	return encodeBackup(replayed)
}

// RewriteBackup loads a backup file and saves the state again.
func RewriteBackup(file []byte) ([]byte, error) {
	backup, err := archive.OpenBackup(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return nil, err
	}
	loaded, err := new(RestorePlan).loadBackup(backup)
	if err != nil {
		return nil, err
	}
	return encodeBackup(loaded)
}

func encodeBackup(encoded *machine) ([]byte, error) {
	var file bytes.Buffer
	writer := archive.NewBackupWriter(&file)
	err := errors.Join(capturedState{snapshot: encoded.takeSnapshot()}.encodeWithoutSecrets(writer), writer.Finish(nil))
	return file.Bytes(), err
}
