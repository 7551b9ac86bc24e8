package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

const (
	// maxFileBytes is the address space that a Writer maps.
	maxFileBytes = 64 << 30
	// reserveBytes is how far the file extends past the last record.
	reserveBytes = 2 << 20
	growthBytes  = 256 << 10
)

// Writer appends events to a file through a shared memory mapping. An event is
// in the page cache when Record returns, so it survives SIGKILL, but not a
// power loss. A nil Writer discards events.
type Writer struct {
	file       *os.File
	path       string
	growthWake chan struct{}
	grower     sync.WaitGroup

	// growthMutex serializes extensions of the file. It is taken after mutex.
	growthMutex sync.Mutex
	fileBytes   atomic.Int64

	mutex          sync.Mutex
	mapping        []byte // nil once closed
	committedBytes int64
	err            error // the first failure; later events are discarded
}

// Create adds an event file whose name starts with name to directory, which it
// creates if necessary.
func Create(directory, name string) (*Writer, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	return CreateForHost(directory, name, host)
}

// CreateForHost is like Create for events with timestamps from the clock of host.
func CreateForHost(directory, name, host string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	// The file gets its extension once it has a header, so that a process
	// killed in between leaves no invalid event file.
	file, err := os.CreateTemp(directory, name+"-*")
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	writer := &Writer{file: file, path: file.Name() + FileExtension, growthWake: make(chan struct{}, 1), committedBytes: headerBytes}
	if err := writer.initializeFile(host); err != nil {
		return nil, errors.Join(fmt.Errorf("create history file %s: %w", writer.path, err), file.Close())
	}
	mapping := writer.mapping
	writer.grower.Go(func() { writer.runGrower(mapping) })
	return writer, nil
}

func (w *Writer) initializeFile(host string) error {
	// The lock gives Reader.HasWriter. It ends with the process.
	if err := unix.Flock(int(w.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	if err := w.growFile(reserveBytes); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(encodeHeader(host), 0); err != nil {
		return err
	}
	if err := os.Rename(w.file.Name(), w.path); err != nil {
		return err
	}
	var err error
	w.mapping, err = unix.Mmap(int(w.file.Fd()), 0, maxFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func encodeHeader(host string) []byte {
	header := make([]byte, headerBytes)
	copy(header, magic)
	binary.LittleEndian.PutUint32(header[versionOffset:], formatVersion)
	binary.LittleEndian.PutUint64(header[committedOffset:], headerBytes)
	copy(header[hostOffset:], host)
	return header
}

// encodeRecord fills record, whose length is recordHeaderBytes + event.SizeVT().
func encodeRecord(record []byte, event *historypb.Event) error {
	payload := record[recordHeaderBytes:]
	if _, err := event.MarshalToSizedBufferVT(payload); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(record, uint32(len(payload)))
	binary.LittleEndian.PutUint32(record[4:], crc32.Checksum(payload, checksumTable))
	return nil
}

// Record appends event, with the current time if its UnixNanos is 0. It is safe
// for concurrent use, and the caller may reuse event afterwards. Close reports
// a failure to record.
func (w *Writer) Record(event *historypb.Event) {
	if w == nil {
		return
	}
	if event.UnixNanos == 0 {
		event.UnixNanos = time.Now().UnixNano()
		defer func() { event.UnixNanos = 0 }()
	}
	eventBytes := event.SizeVT()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.mapping != nil && w.err == nil {
		w.err = w.appendLocked(event, eventBytes)
	}
}

func (w *Writer) appendLocked(event *historypb.Event, eventBytes int) error {
	end := w.committedBytes + recordHeaderBytes + int64(eventBytes)
	if eventBytes > maxEventBytes || end > maxFileBytes {
		return fmt.Errorf("event of %d bytes at offset %d exceeds the limit of %d bytes per event or %d per file",
			eventBytes, w.committedBytes, maxEventBytes, int64(maxFileBytes))
	}
	if end > w.fileBytes.Load() {
		if err := w.growFile(end); err != nil {
			return err
		}
	}
	if err := encodeRecord(w.mapping[w.committedBytes:end], event); err != nil {
		return err
	}
	w.committedBytes = end
	binary.LittleEndian.PutUint64(w.mapping[committedOffset:], uint64(end))
	if w.fileBytes.Load()-end < reserveBytes {
		wait.Notify(w.growthWake)
	}
	return nil
}

// runGrower extends the file ahead of the records, so that Record normally
// makes no system call. It also removes the complete blocks from the process's
// resident set, except the first, which has the header.
func (w *Writer) runGrower(mapping []byte) {
	releasedBytes := int64(growthBytes)
	for range w.growthWake {
		w.mutex.Lock()
		committedBytes := w.committedBytes
		w.mutex.Unlock()
		// Record retries, and keeps the error, when it reaches the end of the file.
		_ = w.growFile(committedBytes + reserveBytes)
		if end := committedBytes - committedBytes%growthBytes; end > releasedBytes {
			// The pages of a shared mapping stay dirty in the page cache. A failure costs only memory.
			_ = unix.Madvise(mapping[releasedBytes:end], unix.MADV_DONTNEED)
			releasedBytes = end
		}
	}
}

var zeroBlock [growthBytes]byte

// growFile extends the file to at least minBytes. It writes zeros, because a
// hole would turn a full disk into SIGBUS.
func (w *Writer) growFile(minBytes int64) error {
	w.growthMutex.Lock()
	defer w.growthMutex.Unlock()
	for w.fileBytes.Load() < minBytes {
		if _, err := w.file.WriteAt(zeroBlock[:], w.fileBytes.Load()); err != nil {
			return err
		}
		w.fileBytes.Add(growthBytes)
	}
	return nil
}

// Close trims and closes the file. It returns an error if an event was not
// recorded. Later calls of Record and Close do nothing.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	mapping := w.mapping
	w.mapping = nil
	w.mutex.Unlock()
	if mapping == nil {
		return nil
	}
	close(w.growthWake)
	w.grower.Wait()
	if err := errors.Join(w.err, unix.Munmap(mapping), w.file.Truncate(w.committedBytes), w.file.Close()); err != nil {
		return fmt.Errorf("write history file %s: %w", w.path, err)
	}
	return nil
}
