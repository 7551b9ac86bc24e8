package store

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// ReplayToBackup returns the state in a stopped member's data directory as a backup file.
func ReplayToBackup(dataDirectory string) ([]byte, error) {
	replayed := newMachine()
	if _, err := replica.Replay(dataDirectory, replayed); err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err := writeBackup(&file, replayed.takeSnapshot())
	return file.Bytes(), err
}
