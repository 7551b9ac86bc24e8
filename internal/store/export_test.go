package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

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
	m := findServer(registry).machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err := m.state.Apply(&wire.Entry{FormatVersion: state.FormatVersion, UnixMicros: m.state.GetUnixMicros(), Writes: []*wire.ClientWrite{{Write: write}}})
	return err
}

// findServer returns the member with this registry, and waits until that has started.
func findServer(registry *prometheus.Registry) *server {
	for {
		families, _ := registry.Gather()
		for _, family := range families {
			var registered prometheus.AlreadyRegisteredError
			// That gauge is the last one to be registered.
			if family.GetName() == metricPrefix+"history_queue_fill_ratio" && errors.As(registry.Register(clockCollector{}), &registered) {
				return registered.ExistingCollector.(clockCollector).server
			}
		}
		time.Sleep(recordPollInterval)
	}
}

// GetRecordStatus returns that of the running member with this registry.
func GetRecordStatus(registry *prometheus.Registry) *wire.RecordMemberStatus {
	return findServer(registry).records.GetStatus()
}

// HandOverRecords makes the member transfer its leadership of the record group, as a request for its own removal does.
func HandOverRecords(ctx context.Context, registry *prometheus.Registry) {
	s := findServer(registry)
	_ = s.records.GetReplica().RemoveMember(ctx, s.node.Name)
}

// IsRecordMember reports whether the member with this registry knows name as one of the record group.
func IsRecordMember(registry *prometheus.Registry, name string) bool {
	return slices.ContainsFunc(findServer(registry).records.GetReplica().GetStatus().Members, func(member replica.MemberStatus) bool { return member.Name == name })
}
