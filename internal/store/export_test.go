package store

import (
	"bytes"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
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
	writer := archive.NewBackupWriter(&file, wire.Version)
	err := errors.Join(capturedState{snapshot: encoded.takeSnapshot()}.encodeWithoutSecrets(writer), writer.Finish(nil))
	return file.Bytes(), err
}

// ApplyOutsideLog changes the state of the running member with this registry, as a defect or bad memory would.
func ApplyOutsideLog(registry *prometheus.Registry, write *wire.Write) error {
	var registered prometheus.AlreadyRegisteredError
	if !errors.As(registry.Register(clockCollector{}), &registered) {
		return errors.New("registry belongs to no running member")
	}
	m := registered.ExistingCollector.(clockCollector).machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err := m.state.Apply(&wire.Entry{FormatVersion: state.FormatVersion, UnixMicros: m.state.GetUnixMicros(), Writes: []*wire.ClientWrite{{Write: write}}})
	return err
}
