package history

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func newGrantEvent(sequence uint64) *historypb.Event {
	return &historypb.Event{ChargerId: "north-001", GrantSent: &chargerpb.Grant{Epoch: 1, Sequence: sequence, LimitAmps: 16}}
}

func findOnlyFile(t *testing.T, directory string) string {
	paths, err := ListFiles(directory)
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

// writeEvents returns the path of a closed file with the sequences 0 to count-1.
func writeEvents(t *testing.T, count uint64) string {
	directory := t.TempDir()
	writer, err := Create(directory, "test")
	require.NoError(t, err)
	for sequence := range count {
		writer.Record(newGrantEvent(sequence))
	}
	require.NoError(t, writer.Close())
	return findOnlyFile(t, directory)
}

func readEvents(path string) (events []*historypb.Event, isTruncated bool, err error) {
	reader, err := Open(path)
	if err != nil {
		return nil, false, err
	}
	defer reader.Close()
	for {
		encoded, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return events, reader.IsTruncated, nil
		}
		event := &historypb.Event{}
		if err := errors.Join(err, event.UnmarshalVT(encoded)); err != nil {
			return nil, false, err
		}
		events = append(events, event)
	}
}

func TestConcurrentEventsAreAllReadInEachGoroutinesOrder(t *testing.T) {
	const goroutineCount, eventCount = 4, 30_000
	directory := filepath.Join(t.TempDir(), "new")
	writer, err := Create(directory, "test")
	require.NoError(t, err)
	var group sync.WaitGroup
	for epoch := range uint64(goroutineCount) {
		group.Go(func() {
			event := newGrantEvent(0)
			for sequence := range uint64(eventCount) {
				event.GrantSent.Epoch, event.GrantSent.Sequence = epoch, sequence
				writer.Record(event)
			}
		})
	}
	group.Wait()
	largeBody := make([]byte, 3*reserveBytes)
	writer.Record(&historypb.Event{UnixNanos: 7, Request: &historypb.Request{Body: largeBody}})
	require.NoError(t, writer.Close())

	events, isTruncated, err := readEvents(findOnlyFile(t, directory))
	require.NoError(t, err)
	assert.False(t, isTruncated)
	require.Len(t, events, goroutineCount*eventCount+1)
	var nextSequences [goroutineCount]uint64
	for _, event := range events[:len(events)-1] {
		require.Equal(t, nextSequences[event.GrantSent.Epoch], event.GrantSent.Sequence)
		nextSequences[event.GrantSent.Epoch]++
	}
	assert.Greater(t, events[len(events)-2].UnixNanos, events[0].UnixNanos, "a reused event gets a new timestamp")
	assert.EqualValues(t, 7, events[len(events)-1].UnixNanos)
	assert.Len(t, events[len(events)-1].Request.Body, len(largeBody))
}

// readResidentKiB returns the resident size of this process's mapping of the file at path.
func readResidentKiB(t require.TestingT, path string) int {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?s)` + regexp.QuoteMeta(filepath.Base(path)) + `.*?Rss: *(\d+)`).FindSubmatch(mappings)
	require.NotNil(t, match)
	residentKiB, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return residentKiB
}

func TestResidentMemoryDoesNotGrowWithTheFile(t *testing.T) {
	writer, err := Create(t.TempDir(), "test")
	require.NoError(t, err)
	for event := newGrantEvent(1); writer.committedBytes < 32<<20; {
		writer.Record(event)
	}
	assert.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Less(collect, readResidentKiB(collect, writer.path), 4<<10)
	}, 10*time.Second, 10*time.Millisecond)
	require.NoError(t, writer.Close())
}

func TestVersion1FileOpens(t *testing.T) {
	events, _, err := readEvents("testdata/version1.events")
	require.NoError(t, err)
	require.Len(t, events, 3)
	assert.EqualValues(t, 2, events[2].GrantSent.Sequence)
}

func TestEventsSurviveSIGKILL(t *testing.T) {
	// Most of these events have left the resident set at the kill.
	const directoryVariable, eventCount = "AMPGRANT_TEST_HISTORY_DIRECTORY", 200_000
	if directory := os.Getenv(directoryVariable); directory != "" {
		writer, err := Create(directory, "killed")
		require.NoError(t, err)
		for sequence := range uint64(eventCount) {
			writer.Record(newGrantEvent(sequence))
		}
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	directory := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=^TestEventsSurviveSIGKILL$")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	require.ErrorContains(t, child.Run(), "killed")

	events, isTruncated, err := readEvents(findOnlyFile(t, directory))
	require.NoError(t, err)
	assert.False(t, isTruncated)
	assert.Len(t, events, eventCount)
}

func TestTruncatedFileEndsAtItsLastCompleteEvent(t *testing.T) {
	path := writeEvents(t, 3)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	events, isTruncated, err := readEvents(path)
	require.NoError(t, err)
	assert.True(t, isTruncated)
	assert.Len(t, events, 2)
}

func TestDamageIsAnError(t *testing.T) {
	path := writeEvents(t, 3)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	offsets := []int{0, versionOffset}
	for offset := headerBytes; offset < len(original); offset++ {
		offsets = append(offsets, offset)
	}
	for _, offset := range offsets {
		original[offset] ^= 0x10
		require.NoError(t, os.WriteFile(path, original, 0o600))
		_, _, err := readEvents(path)
		require.Error(t, err, "offset %d", offset)
		original[offset] ^= 0x10
	}
}

func TestExportFileCompressesTheSelectedEvents(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, ExportFile(writeEvents(t, 10), directory, func(event *historypb.Event) bool { return event.GrantSent.Sequence >= 6 }))
	path := findOnlyFile(t, directory)
	assert.Equal(t, ".zst", filepath.Ext(path))
	events, _, err := readEvents(path)
	require.NoError(t, err)
	require.Len(t, events, 4)
	assert.EqualValues(t, 6, events[0].GrantSent.Sequence)
}

func TestNilAndClosedWritersDiscardEvents(t *testing.T) {
	directory := t.TempDir()
	closed, err := Create(directory, "test")
	require.NoError(t, err)
	require.NoError(t, closed.Close())
	for _, writer := range []*Writer{nil, closed} {
		writer.Record(newGrantEvent(1))
		assert.NoError(t, writer.Close())
	}
	events, _, err := readEvents(findOnlyFile(t, directory))
	require.NoError(t, err)
	assert.Empty(t, events)
}

func TestRecordDoesNotAllocate(t *testing.T) {
	writer, err := Create(t.TempDir(), "test")
	require.NoError(t, err)
	event := newGrantEvent(1)
	assert.Zero(t, testing.AllocsPerRun(1000, func() { writer.Record(event) }))
	require.NoError(t, writer.Close())
}

func BenchmarkRecord(b *testing.B) {
	writer, err := Create(b.TempDir(), "benchmark")
	require.NoError(b, err)
	event := newGrantEvent(1)
	for b.Loop() {
		writer.Record(event)
	}
	require.NoError(b, writer.Close())
}
