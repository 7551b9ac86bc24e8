package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// fakeSource has one log, whose entry at each index is that index. Its state is its last index, as the revision.
type fakeSource struct {
	mutex                   sync.Mutex
	clusterID               string
	originUnixMicros        int64
	droppedIndex, lastIndex uint64
	failsReads, failsBases  bool
	lacksRecords            bool
	byteInterval            time.Duration
	// duringDownload runs between the snapshot and its transfer.
	duringDownload func()
}

func (s *fakeSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeSource) DownloadLog(ctx context.Context, cursor client.LogCursor, output io.Writer) error {
	encoded, err := s.encodeLog(cursor)
	for _, next := range encoded {
		if s.byteInterval > 0 && wait.Sleep(ctx, s.byteInterval) != nil {
			return ctx.Err()
		}
		_, err = output.Write([]byte{next})
	}
	return err
}

func (s *fakeSource) encodeLog(cursor client.LogCursor) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failsReads {
		return nil, errors.New("no leader")
	}
	logRange := &wire.LogRange{AfterIndex: s.lastIndex}
	if cursor.ClusterID == s.clusterID && cursor.Indexes[0] >= s.droppedIndex {
		logRange.AfterIndex = cursor.Indexes[0]
	}
	const maxEntryCount = 10
	end := min(logRange.AfterIndex+maxEntryCount, s.lastIndex)
	for index := logRange.AfterIndex + 1; index <= end; index++ {
		logRange.Entries = append(logRange.Entries, &wire.ArchivedEntry{Term: 1, Proposal: fmt.Append(nil, index)})
	}
	return (&wire.LogBatch{
		ClusterId: s.clusterID, OriginUnixMicros: s.originUnixMicros, Ranges: []*wire.LogRange{logRange}, IsTruncated: end < s.lastIndex, LacksRecords: s.lacksRecords,
	}).MarshalVT()
}

func (s *fakeSource) DownloadBackup(_ context.Context, output io.Writer) error {
	s.mutex.Lock()
	index, failsBases, duringDownload := s.lastIndex, s.failsBases, s.duringDownload
	manifest := &wire.BackupManifest{ClusterId: s.clusterID, OriginUnixMicros: s.originUnixMicros, Positions: []*wire.LogPosition{{Term: 1, Index: index}}}
	s.mutex.Unlock()
	if failsBases {
		return errors.New("no leader")
	}
	if duringDownload != nil {
		duringDownload()
	}
	file := NewBackupWriter(output, wire.Version)
	state, err := (&wire.Snapshot{Revision: index}).MarshalVT()
	_, _ = file.Write(state)
	return errors.Join(err, file.Finish(manifest))
}

type fixture struct {
	*fakeSource
	t        *testing.T
	config   Config
	registry *prometheus.Registry
}

func newFixture(t *testing.T) *fixture {
	source := &fakeSource{clusterID: "first", originUnixMicros: 1, lastIndex: 100}
	return &fixture{fakeSource: source, t: t, config: Config{Directory: t.TempDir(), Source: source, Logger: slog.New(slog.DiscardHandler), PollInterval: time.Millisecond}}
}

// startArchiver returns a function that stops it and returns its result.
func (f *fixture) startArchiver() (stop func() error) {
	ctx, cancel := context.WithCancel(f.t.Context())
	result, config := make(chan error, 1), f.config
	f.registry = prometheus.NewRegistry()
	config.Registry = f.registry
	go func() { result <- Run(ctx, config) }()
	stop = sync.OnceValue(func() error { cancel(); return <-result })
	f.t.Cleanup(func() { _ = stop() })
	return stop
}

func (f *fixture) waitUntil(condition func() bool, description string) {
	f.t.Helper()
	require.Eventually(f.t, condition, 30*time.Second, time.Millisecond, description)
}

// restoreIndex returns the index that a restore reaches, or 0. It checks that each entry is applied once, in order.
func (f *fixture) restoreIndex() (index uint64, warnings []string) {
	reader, err := Open(f.config.Directory)
	if err != nil {
		return 0, nil
	}
	defer reader.Close()
	encoded, err := reader.ReadState()
	var state wire.Snapshot
	assert.NoError(f.t, errors.Join(err, state.UnmarshalVT(encoded)))
	index = state.Revision
	end, err := reader.Replay(0, func(proposals [][]byte) error {
		for _, proposal := range proposals {
			index++
			assert.Equal(f.t, strconv.FormatUint(index, 10), string(proposal))
		}
		return nil
	})
	if err != nil { // The archiver has pruned a segment meanwhile.
		return 0, nil
	}
	assert.Equal(f.t, index, end.Index)
	return index, reader.Warnings
}

// commitUntil extends the log, and waits for the archive.
func (f *fixture) commitUntil(lastIndex uint64) {
	f.t.Helper()
	f.update(func() { f.lastIndex = lastIndex })
	f.waitUntil(func() bool { index, _ := f.restoreIndex(); return index == lastIndex }, fmt.Sprint("index ", lastIndex))
}

func (f *fixture) listFiles(extension string) []string {
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*"+extension))
	require.NoError(f.t, err)
	return paths
}

func (f *fixture) readMetric(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "ampgrant_archive_"+name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	return -1
}

func (f *fixture) editFile(path string, edit func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(path, edit(content), 0o600))
}

func TestArchiverResumesAfterEveryTornTailWithoutANewBase(t *testing.T) {
	f := newFixture(t)
	stop := f.startArchiver()
	f.commitUntil(100)
	for round, tear := range []func([]byte) []byte{
		func(content []byte) []byte { return content[:len(content)-1] },
		func(content []byte) []byte { return content[:len(segmentHeader)+3] },
		func(content []byte) []byte { return content[:3] },
		func(content []byte) []byte { return append(content, make([]byte, 100)...) },
		func(content []byte) []byte { return append(content, bytes.Repeat([]byte{0xff}, 100)...) },
	} {
		f.commitUntil(uint64(200 + 100*round))
		require.NoError(t, stop())
		segments := f.listFiles(segmentExtension)
		f.editFile(segments[len(segments)-1], tear)
		_, warnings := f.restoreIndex()
		assert.Len(t, warnings, 1)
		stop = f.startArchiver()
	}

	f.commitUntil(1000)

	_, warnings := f.restoreIndex()
	assert.Empty(t, warnings)
	assert.Len(t, f.listFiles(baseExtension), 1)
}

func TestReplayEndsAtCorruptionAndTheArchiverTakesANewBase(t *testing.T) {
	f := newFixture(t)
	stop := f.startArchiver()
	f.commitUntil(100)
	f.commitUntil(200)
	require.NoError(t, stop())
	f.editFile(f.listFiles(segmentExtension)[0], func(content []byte) []byte { return bytes.Replace(content, []byte("155"), []byte("551"), 1) })

	index, warnings := f.restoreIndex()

	assert.EqualValues(t, 150, index)
	assert.Contains(t, strings.Join(warnings, ""), "frame 5 of")
	f.droppedIndex = 200
	f.startArchiver()
	f.commitUntil(210)
	assert.EqualValues(t, 1, f.readMetric("gaps_total"))
}

func TestCorruptBaseIsReplacedByTheOneBeforeAndItsLog(t *testing.T) {
	f := newFixture(t)
	f.config.BaseLogBytes = 1000
	stop := f.startArchiver()
	f.commitUntil(100)
	f.commitUntil(200)
	f.waitUntil(func() bool { return len(f.listFiles(baseExtension)) == 2 }, "a second base")
	f.commitUntil(220)
	require.NoError(t, stop())
	f.editFile(f.listFiles(baseExtension)[1], func(content []byte) []byte { return content[:len(content)-1] })

	index, warnings := f.restoreIndex()

	assert.EqualValues(t, 220, index)
	assert.Contains(t, strings.Join(warnings, ""), "checksum")
}

func TestLogIsFollowedWhileABaseIsDownloaded(t *testing.T) {
	f := newFixture(t)
	f.duringDownload = func() {
		f.update(func() { f.lastIndex = 110 })
		assert.Eventually(t, func() bool { return len(f.listFiles(segmentExtension)) > 0 }, 30*time.Second, time.Millisecond)
		f.update(func() { f.droppedIndex = 110 })
	}
	f.startArchiver()

	f.waitUntil(func() bool { index, _ := f.restoreIndex(); return index == 110 }, "the entries during the download")

	assert.Len(t, f.listFiles(baseExtension), 1)
}

func TestLagGrowsUntilARestoreWouldReachTheEndOfTheLog(t *testing.T) {
	f := newFixture(t)
	f.failsBases = true
	f.startArchiver()
	f.waitUntil(func() bool { return f.readMetric("lag_seconds") > 1e9 }, "a lag without a base")
	for name, fail := range map[string]func(){
		"no leader":          func() { f.failsReads = true },
		"gap without a base": func() { f.failsBases, f.lastIndex, f.droppedIndex = true, f.lastIndex+10, f.lastIndex+10 },
	} {
		f.update(func() { f.failsReads, f.failsBases = false, false })
		f.waitUntil(func() bool { return f.readMetric("lag_seconds") < 0.1 }, "no lag before: "+name)
		f.update(fail)
		failedAt := time.Now()
		time.Sleep(200 * time.Millisecond)
		assert.LessOrEqual(t, time.Since(failedAt).Seconds(), f.readMetric("lag_seconds"), name)
	}
}

func TestArchiveStaysBoundedWithAndWithoutNewBases(t *testing.T) {
	f := newFixture(t)
	f.config.BaseLogBytes, f.config.KeptBaseCount = 1000, 2
	f.startArchiver()
	for lastIndex := uint64(100); lastIndex <= 3000; lastIndex += 100 {
		f.commitUntil(lastIndex)
	}
	f.update(func() { f.failsBases, f.lastIndex = true, 100_000 })
	time.Sleep(200 * time.Millisecond)

	assert.Len(t, f.listFiles(baseExtension), 2)
	sizeBytes := 0
	for _, path := range f.listFiles(segmentExtension) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		sizeBytes += len(content)
	}
	assert.Less(t, sizeBytes, 3*(maxLogFactor+1)*1000)
	f.update(func() { f.failsBases, f.droppedIndex = false, 100_000 })
	f.commitUntil(100_000)
	f.commitUntil(100_010)
}

func TestArchiverFollowsARestoredClusterAndRefusesAnother(t *testing.T) {
	f := newFixture(t)
	stop := f.startArchiver()
	f.commitUntil(100)
	assert.ErrorContains(t, Run(t.Context(), f.config), "only one archiver")

	f.update(func() { f.clusterID, f.lastIndex = "restored", 5 })
	f.commitUntil(5)
	f.commitUntil(20)
	require.NoError(t, stop())

	f.originUnixMicros, f.lastIndex = 2, 50
	assert.ErrorContains(t, Run(t.Context(), f.config), "use another directory")
	index, _ := f.restoreIndex()
	assert.EqualValues(t, 20, index)
}

func TestBackupKeepsTheStateAndTheRecordsApart(t *testing.T) {
	var file, copied bytes.Buffer
	state, err := (&wire.Snapshot{Revision: 7, WatchedRuleIds: []uint64{1}, TicketSeed: make([]byte, 2*bufferBytes)}).MarshalVT()
	require.NoError(t, err)
	records, writer := bytes.Repeat([]byte("record"), bufferBytes), NewBackupWriter(&file, wire.Version)
	_, _ = writer.Write(state)
	require.NoError(t, writer.WriteRecords(func(output io.Writer) error { _, err := output.Write(records); return err }))
	require.NoError(t, writer.Finish(&wire.BackupManifest{ClusterId: "first"}))

	backup, err := OpenBackup(bytes.NewReader(file.Bytes()), int64(file.Len()))

	require.NoError(t, err)
	actualState, err := backup.ReadState()
	require.NoError(t, errors.Join(err, backup.CopyRecords(&copied)))
	assert.True(t, bytes.Equal(state, actualState) && bytes.Equal(records, copied.Bytes()))
	var decoded wire.Snapshot
	require.NoError(t, decoded.UnmarshalVT(file.Bytes()[backupHeaderBytes:file.Len()-32]))
	assert.Equal(t, "first", decoded.Manifest.GetClusterId())
	assert.NotEmpty(t, decoded.RecordChunks)
}

func TestLagCountsFromTheLastBatchThatHadAllRecords(t *testing.T) {
	f := newFixture(t)
	stop := f.startArchiver()
	f.commitUntil(105)
	f.update(func() { f.lacksRecords = true })
	lackingSince := time.Now()
	requireLag := func() {
		elapsed := time.Since(lackingSince)
		require.GreaterOrEqual(t, f.readMetric("lag_seconds"), elapsed.Seconds())
	}
	time.Sleep(20 * time.Millisecond) // A file's time is coarser than the clock.
	f.commitUntil(110)
	f.commitUntil(115)
	requireLag()
	require.NoError(t, stop())
	f.startArchiver()
	f.commitUntil(120)
	requireLag()

	f.update(func() { f.lacksRecords = false })
	recoveredAt := time.Now()
	f.waitUntil(func() bool {
		elapsed := time.Since(recoveredAt)
		return f.readMetric("lag_seconds") < elapsed.Seconds()
	}, "a complete batch")
}

func TestOnlyAPauseEndsASlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{clusterID: "first", originUnixMicros: 1, byteInterval: readTimeout - time.Second}
		a := &archiver{Config: Config{Source: source}}
		_, _, err := a.readBatch(t.Context())
		require.NoError(t, err)
		source.byteInterval = readTimeout + time.Second
		_, _, err = a.readBatch(t.Context())
		require.EqualError(t, err, "nothing has arrived for 6s")
	})
}
