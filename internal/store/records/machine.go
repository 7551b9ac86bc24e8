package records

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// applyTimeout is how long one entry may take. Raft hands over only when the log's disk stalls.
const applyTimeout = time.Minute

// machine is the record group's replica.StateMachine. Its state is on disk, so its snapshot is only a
// position that the database has durably reached. The database may be ahead of any snapshot.
type machine struct {
	engine    engineConfig
	groupPath string
	// handleEntry is called after each entry that is not skipped.
	handleEntry func(appliedEntry)
	// deletions counts the goroutines that delete a replaced database.
	deletions sync.WaitGroup
	// applyStartedAt is nil unless an entry is being applied.
	applyStartedAt atomic.Pointer[time.Time]

	// writeMutex orders Apply, the replacement of the database and the changes of spools. It precedes mutex.
	writeMutex sync.Mutex
	spools     map[*spool]struct{}

	// mutex is never held during I/O. A change of its fields needs writeMutex too.
	mutex sync.Mutex
	// database is nil after close.
	database *database
	position *wire.RecordPosition
	index    *outbox.Index
	// advanced is closed and replaced when position changes.
	advanced chan struct{}
}

func openMachine(engine engineConfig, groupPath, groupID string, handleEntry func(appliedEntry)) (*machine, error) {
	m := &machine{
		engine: engine, groupPath: groupPath, handleEntry: handleEntry,
		spools: map[*spool]struct{}{}, position: newPosition(groupID), advanced: make(chan struct{}),
	}
	opened, err := openCurrentDatabase(engine, groupPath)
	if err != nil {
		return nil, err
	}
	return m, m.replaceDatabase(opened)
}

// installStaged replaces the database by the staged one, unless the log has overtaken that. After an error, the machine must be closed.
func (m *machine) installStaged(position *wire.RecordPosition) error {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if position.EntryCount <= m.position.EntryCount {
		return m.engine.fileSystem.RemoveAll(filepath.Join(m.groupPath, stagingName))
	}
	path, err := installDatabase(m.engine, m.groupPath, position)
	if err != nil {
		return err
	}
	next, err := openDatabase(m.engine, path, false)
	if err != nil {
		return err
	}
	return m.replaceDatabase(next)
}

// replaceDatabase takes the reference to next. It needs writeMutex, once the machine is shared.
func (m *machine) replaceDatabase(next *database) error {
	position, err := readPosition(engineReader{source: next}, m.position.GroupId)
	var index *outbox.Index
	if err == nil {
		index, err = outbox.LoadIndex(engineReader{source: next})
	}
	if err != nil {
		next.release()
		return err
	}
	for open := range m.spools {
		open.err = fmt.Errorf("the database was replaced by %s", next.path)
	}
	m.mutex.Lock()
	previous := m.database
	m.database, m.index = next, index
	m.setPositionLocked(position)
	m.mutex.Unlock()
	if previous != nil {
		m.deletions.Go(func() {
			previous.release()
			<-previous.closed
			_ = m.engine.fileSystem.RemoveAll(previous.path) // The next start tries again.
		})
	}
	return nil
}

func (m *machine) setPositionLocked(position *wire.RecordPosition) {
	m.position = position
	close(m.advanced)
	m.advanced = make(chan struct{})
}

// close returns once the last reader has finished.
func (m *machine) close() {
	m.writeMutex.Lock()
	m.mutex.Lock()
	closing := m.database
	m.database = nil
	m.mutex.Unlock()
	m.writeMutex.Unlock()
	closing.release()
	<-closing.closed
	m.deletions.Wait()
}

func (m *machine) getPosition() *wire.RecordPosition {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.position
}

func (m *machine) waitForPosition(ctx context.Context, entryCount uint64) error {
	for {
		m.mutex.Lock()
		position, advanced := m.position, m.advanced
		m.mutex.Unlock()
		if position.EntryCount >= entryCount {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("%w: this member is at record entry %d of %d", recordclient.ErrUnavailable, position.EntryCount, entryCount)
		}
	}
}

// readIndex calls read, which must not block.
func readIndex[T any](m *machine, read func(*outbox.Index) T) T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return read(m.index)
}

func (m *machine) useDatabase(use func(*database) error) error {
	m.mutex.Lock()
	if m.database == nil {
		m.mutex.Unlock()
		return recordclient.ErrUnavailable
	}
	current := m.database.acquire()
	m.mutex.Unlock()
	defer current.release()
	return use(current)
}

// readSnapshot passes a reader whose scans fail once the group stops, so that no export or query delays that.
func (m *machine) readSnapshot(read func(kv.Reader) error) error {
	return m.useDatabase(func(current *database) error {
		snapshot := current.NewSnapshot()
		defer snapshot.Close()
		return read(engineReader{source: snapshot, stopped: m.engine.stopped})
	})
}

func (m *machine) flush() error {
	return m.useDatabase((*database).flush)
}

func (m *machine) Apply(proposals [][]byte) (err error) {
	// A bug here must stop only the record store.
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
		}
	}()
	for _, data := range proposals {
		if err := m.applyEntry(data); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) applyEntry(data []byte) error {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	m.applyStartedAt.Store(new(time.Now()))
	defer m.applyStartedAt.Store(nil)
	applied, err := m.database.applyEntry(m.position, data)
	if err != nil || applied.position == m.position {
		return err
	}
	m.mutex.Lock()
	for _, billing := range applied.Billing {
		m.index.Update(billing)
	}
	m.setPositionLocked(applied.position)
	m.mutex.Unlock()
	for open := range m.spools {
		open.appendEntry(data, applied.position)
	}
	m.handleEntry(applied)
	return nil
}

func (m *machine) checkProgress() error {
	if startedAt := m.applyStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > applyTimeout {
		return fmt.Errorf("the record database has not applied an entry within %v", applyTimeout)
	}
	return nil
}

func (m *machine) Snapshot() func(io.Writer) error {
	position := m.getPosition()
	return func(output io.Writer) error {
		if err := m.flush(); err != nil {
			return err
		}
		return writeSnapshot(output, position)
	}
}

func (m *machine) Restore(input io.Reader) error {
	required, err := readSnapshot(input)
	if position := m.getPosition(); err == nil && position.EntryCount < required.EntryCount {
		return fmt.Errorf("%w: the database ends at entry %d, and the log starts after entry %d", errCorrupt, position.EntryCount, required.EntryCount)
	}
	return err
}

func writeSnapshot(output io.Writer, position *wire.RecordPosition) error {
	encoded, err := position.MarshalVT()
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

func readSnapshot(input io.Reader) (*wire.RecordPosition, error) {
	encoded, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	position := &wire.RecordPosition{}
	return position, position.UnmarshalVT(encoded)
}
