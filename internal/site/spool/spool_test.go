package spool

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// fakeStore keeps the instance of each event, which is 0 for a gap.
type fakeStore struct {
	controller.RecordStore
	isOnline  atomic.Bool
	mutex     sync.Mutex
	instances []uint64
}

func (s *fakeStore) ReportEvents(_ context.Context, report *wire.EventReport) error {
	if !s.isOnline.Load() {
		return recordclient.ErrUnavailable
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range report.Events {
		s.instances = append(s.instances, event.Instance)
	}
	return nil
}

func (s *fakeStore) listInstances() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.instances)
}

func openSpool(fileSystem vfs.FS, directory string, isOnline bool) (*Spool, *fakeStore) {
	store := &fakeStore{}
	store.isOnline.Store(isOnline)
	return Open(Config{FileSystem: fileSystem, Directory: directory, Store: store, Logger: slog.New(slog.DiscardHandler)}), store
}

func reportEvent(t *testing.T, s *Spool, instance uint64) {
	require.NoError(t, s.ReportEvents(t.Context(), &wire.EventReport{Epoch: 1, Number: instance, Events: []*wire.DepotEvent{{Instance: instance}}}))
}

func waitUntil(t *testing.T, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, time.Minute, time.Millisecond)
}

func waitUntilSaved(t *testing.T, s *Spool) {
	t.Helper()
	waitUntil(t, func() bool { return s.getUsage().UnsavedCount == 0 })
}

// stopSpool does not wait for the store.
func stopSpool(s *Spool) {
	s.stop()
	<-s.writerStopped
}

// replaySpool returns what a new process sends.
func replaySpool(fileSystem vfs.FS) []uint64 {
	s, store := openSpool(fileSystem, "spool", true)
	<-s.restored
	for s.getUsage().SizeBytes > 0 {
		time.Sleep(time.Millisecond)
	}
	stopSpool(s)
	return store.listInstances()
}

func TestReportsOfEarlierProcessesGoFirstAndOnce(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewMem()
	for instance := range uint64(2) {
		s, _ := openSpool(fileSystem, "spool", false)
		reportEvent(t, s, instance+1)
		s.Close()
	}
	s, store := openSpool(fileSystem, "spool", true)
	reportEvent(t, s, 3)
	waitUntil(t, func() bool { return len(store.listInstances()) == 3 })
	s.Close()
	assert.Equal(t, []uint64{1, 2, 3}, store.listInstances())
	assert.Empty(t, replaySpool(fileSystem))
}

// The power fails before each write, and keeps a random half of the blocks and names that are not synced.
func TestTornWritesKeepEverySavedReport(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk       *vfs.MemFS
		savedCount uint64
	}
	var crashes []crash
	var mutex sync.Mutex
	var savedCount atomic.Uint64
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	s, _ := openSpool(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if count := savedCount.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), count})
		}
		return nil
	})), "spool", false)
	instances := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	for _, instance := range instances {
		reportEvent(t, s, instance)
		waitUntilSaved(t, s)
		savedCount.Store(instance)
	}
	stopSpool(s)
	require.Greater(t, len(crashes), 2*len(instances))
	for _, crashed := range crashes {
		actual := replaySpool(crashed.disk)
		require.GreaterOrEqual(t, uint64(len(actual)), crashed.savedCount)
		require.True(t, slices.Equal(instances[:len(actual)], actual), actual)
	}
}

func TestFailingDiskDelaysNoReport(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"full", "hung"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			memory, repaired := vfs.NewMem(), make(chan struct{})
			s, store := openSpool(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				switch {
				case !isFailing.Load() || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite:
				case fault == "full":
					return syscall.ENOSPC
				default:
					<-repaired
				}
				return nil
			})), "spool", false)
			<-s.restored
			isFailing.Store(true)
			reportEvent(t, s, 1)
			reportEvent(t, s, 2)
			assert.Equal(t, 2, s.getUsage().UnsavedCount)
			store.isOnline.Store(true)
			waitUntil(t, func() bool { return s.getUsage().SizeBytes == 0 })
			assert.Equal(t, []uint64{1, 2}, store.listInstances())

			store.isOnline.Store(false)
			reportEvent(t, s, 3)
			isFailing.Store(false)
			close(repaired)
			waitUntilSaved(t, s)
			stopSpool(s)
			assert.Equal(t, []uint64{3}, replaySpool(memory))
		})
	}
}

func TestCorruptSpoolBecomesAGap(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "spool")
	s, _ := openSpool(vfs.Default, directory, false)
	reportEvent(t, s, 1)
	waitUntilSaved(t, s)
	stopSpool(s)
	tables, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))

	s, store := openSpool(vfs.Default, directory, true)
	<-s.restored
	reportEvent(t, s, 2)
	waitUntil(t, func() bool { return len(store.listInstances()) > 0 })
	s.Close()
	assert.Equal(t, []uint64{0, 2}, store.listInstances())
	assert.DirExists(t, directory+corruptSuffix)
}

func TestDamagedManifestBecomesAGap(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "spool")
	s, _ := openSpool(vfs.Default, directory, false)
	for instance := range uint64(2) {
		reportEvent(t, s, instance+1)
		waitUntilSaved(t, s)
	}
	stopSpool(s)
	description, err := pebble.Peek(directory, vfs.Default)
	require.NoError(t, err)
	content, err := os.ReadFile(description.ManifestFilename)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(description.ManifestFilename, content, 0o600))

	s, store := openSpool(vfs.Default, directory, true)
	<-s.restored
	reportEvent(t, s, 3)
	waitUntil(t, func() bool { return slices.Contains(store.listInstances(), 3) })
	s.Close()
	assert.Equal(t, []uint64{1, 0, 3}, store.listInstances())
}

func TestReportingStateOutlastsItsReports(t *testing.T) {
	t.Parallel()
	fileSystem, saved := vfs.NewMem(), &wire.ReportingState{DepotId: "north", EventEpoch: 1, UnixMicros: 5}
	s, _ := openSpool(fileSystem, "spool", false)
	s.SaveReportingState(saved)
	require.NoError(t, s.ReportEvents(t.Context(), &wire.EventReport{Epoch: 1, Number: 1, UnixMicros: 9}))
	waitUntilSaved(t, s)
	stopSpool(s)
	for _, expectedUnixMicros := range []int64{9, 5} {
		s, _ = openSpool(fileSystem, "spool", true)
		state, latestUnixMicros := s.WaitForInheritedState(t.Context())
		assert.True(t, saved.EqualVT(state))
		assert.Equal(t, expectedUnixMicros, latestUnixMicros)
		waitUntil(t, func() bool { return s.getUsage().SizeBytes == 0 })
		stopSpool(s)
	}
}

func TestStartOnAFullDiskSendsTheSpool(t *testing.T) {
	t.Parallel()
	for _, savedInstances := range [][]uint64{nil, {1, 2}} {
		memory := vfs.NewMem()
		if savedInstances != nil {
			earlier, _ := openSpool(memory, "spool", false)
			for _, instance := range savedInstances {
				reportEvent(t, earlier, instance)
			}
			waitUntilSaved(t, earlier)
			stopSpool(earlier)
		}
		var isFull atomic.Bool
		isFull.Store(true)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30})
		s, store := openSpool(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})), "spool", true)
		reportEvent(t, s, 3)
		select {
		case <-s.restored:
		case <-time.After(restoreTimeout / 2):
			require.FailNow(t, "the spool has not been read")
		}
		waitUntil(t, func() bool { return s.getUsage().SizeBytes == 0 })
		assert.Equal(t, append(savedInstances, 3), store.listInstances())

		store.isOnline.Store(false)
		reportEvent(t, s, 4)
		isFull.Store(false)
		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30})
		waitUntilSaved(t, s)
		stopSpool(s)
		assert.Equal(t, []uint64{4}, replaySpool(memory))
	}
}
