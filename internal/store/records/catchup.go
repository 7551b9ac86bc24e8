package records

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// A member that the leader's log no longer reaches is offered a snapshot, which is only a position. It then copies
// the leader's database, with the entries that are applied meanwhile, and accepts the first snapshot that this
// copy covers. So the leader retains no log for it, and a copy ends however long it takes.

const (
	// copyBytesPerSecond, of compressed data, leaves the network and the disks to the control state.
	copyBytesPerSecond = 32 << 20
	// snapshotWaitTimeout is below the sender's stall timeout. The leader then offers a snapshot again.
	snapshotWaitTimeout = 20 * time.Second
	// copyRetryDelay keeps a failing copy from loading the leader.
	copyRetryDelay   = time.Second
	copyStallTimeout = time.Minute
)

// databaseCopy is one run of copyDatabase. err is valid once done is closed.
type databaseCopy struct {
	done chan struct{}
	err  error
}

// prepareSnapshot returns nil once the database durably covers the snapshot in state.
func (g *group) prepareSnapshot(ctx context.Context, sender string, state io.Reader) error {
	required, err := readSnapshot(state)
	if err != nil {
		return err
	}
	if g.machine.getPosition().EntryCount >= required.EntryCount {
		return g.machine.flush()
	}
	running := g.startCopy(sender)
	select {
	case <-running.done:
		if running.err != nil {
			return running.err
		}
	case <-time.After(snapshotWaitTimeout):
	case <-ctx.Done():
	case <-g.ctx.Done():
	}
	if g.machine.getPosition().EntryCount < required.EntryCount {
		return fmt.Errorf("%s is still copying the record database", g.config.Node.Name)
	}
	return g.machine.flush()
}

// startCopy returns the running copy if there is one.
func (g *group) startCopy(sender string) *databaseCopy {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.copy == nil {
		started := &databaseCopy{done: make(chan struct{})}
		g.copy = started
		g.goroutines.Go(func() {
			if started.err = g.copyDatabase(sender); started.err != nil && g.ctx.Err() == nil {
				g.logger.Warn("cannot copy the record database", "from", sender, "error", started.err)
				time.Sleep(copyRetryDelay)
			}
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.copy = nil
			close(started.done)
		})
	}
	return g.copy
}

func (g *group) isCopying() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.copy != nil
}

func (g *group) copyDatabase(sender string) error {
	if err := g.disk.checkSpace(); err != nil {
		return err
	}
	start := time.Now()
	g.logger.Info("copying the record database", "from", sender)
	connection, err := g.config.Node.DialNode(findAddress(g.replica.GetStatus(), sender), pki.RoleStore, sender)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	chunks, err := rpc.NewRecordsClient(connection).Export(ctx, &wire.ExportRecordsRequest{GroupId: g.id})
	if err != nil {
		return err
	}
	position, err := stageDatabase(g.machine.engine, g.machine.groupPath, func(staged *database) (*wire.RecordPosition, error) {
		return staged.loadExport(&chunkReader{chunks: chunks, checkSpace: g.disk.checkSpace, pace: g.yieldToControlLog})
	})
	if err != nil {
		return err
	}
	if err := g.machine.installStaged(position); err != nil {
		g.fail(err)
		return err
	}
	g.logger.Info("copied the record database", "from", sender, "entry_count", g.machine.getPosition().EntryCount, "seconds", time.Since(start).Seconds())
	return nil
}

type chunkReader struct {
	chunks     rpc.Records_ExportClient
	checkSpace func() error
	pace       func(ctx context.Context, sizeBytes int)
	unread     []byte
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk, err := r.chunks.Recv()
		if err := errors.Join(err, r.checkSpace()); err != nil {
			return 0, err
		}
		r.unread = chunk.Data
		r.pace(r.chunks.Context(), len(chunk.Data))
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// serveCopy gives up on a receiver that takes nothing, which would otherwise keep the database open and the spool growing.
func (g *group) serveCopy(chunks rpc.Records_ExportServer) error {
	stream.PaceCalls(chunks.Context())
	writer := &chunkWriter{chunks, rate.NewLimiter(copyBytesPerSecond, maxFrameBytes+frameHeaderBytes), time.NewTimer(copyStallTimeout)}
	// Only the handler's return unblocks a Send.
	result := make(chan error, 1)
	go func() { result <- g.machine.exportWithEntries(writer) }()
	select {
	case err := <-result:
		return err
	case <-writer.stallTimer.C:
		return fmt.Errorf("no part of the record database was sent for %v", copyStallTimeout)
	case <-g.ctx.Done():
		return errStopped
	}
}

type chunkWriter struct {
	chunks     rpc.Records_ExportServer
	limiter    *rate.Limiter
	stallTimer *time.Timer
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	if err := w.limiter.WaitN(w.chunks.Context(), len(data)); err != nil {
		return 0, err
	}
	w.stallTimer.Reset(copyStallTimeout)
	return len(data), w.chunks.Send(&wire.RecordChunk{Data: data})
}

// spool is an unlinked file that collects the entries that are applied during an export, each after 4
// bytes of length. The machine's writeMutex guards its last three fields.
type spool struct {
	file      *os.File
	sizeBytes int64
	position  *wire.RecordPosition
	err       error
}

func (s *spool) appendEntry(data []byte, position *wire.RecordPosition) {
	if s.err == nil {
		count, err := s.file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
		s.sizeBytes, s.position, s.err = s.sizeBytes+int64(count), position, err
	}
}

// exportWithEntries writes an export that ends at the position that the machine has when it returns.
func (m *machine) exportWithEntries(output io.Writer) error {
	file, err := os.CreateTemp(m.groupPath, "spool-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	// The spool precedes the snapshot, and the reader skips the overlap.
	entries := &spool{file: file}
	m.writeMutex.Lock()
	m.spools[entries], entries.position = struct{}{}, m.position
	m.writeMutex.Unlock()
	defer func() {
		m.writeMutex.Lock()
		defer m.writeMutex.Unlock()
		delete(m.spools, entries)
	}()
	writer := newExportWriter(output)
	if _, err := m.writeState(writer); err != nil {
		return err
	}
	for offset := int64(0); ; {
		m.writeMutex.Lock()
		current := *entries
		m.writeMutex.Unlock()
		if current.err != nil {
			return current.err
		}
		if err := copySpooledEntries(writer, io.NewSectionReader(file, offset, current.sizeBytes-offset)); err != nil {
			return err
		}
		if current.sizeBytes-offset < targetFrameBytes {
			return writer.writeEnd(current.position)
		}
		offset = current.sizeBytes
	}
}

func copySpooledEntries(writer *exportWriter, section io.Reader) error {
	reader := bufio.NewReader(section)
	for {
		var sizeBytes uint32
		if err := binary.Read(reader, binary.BigEndian, &sizeBytes); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		data := make([]byte, sizeBytes)
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		if err := writer.writeEntry(data); err != nil {
			return err
		}
	}
}

// writeState writes the start and the records of an export, and returns their position.
func (m *machine) writeState(writer *exportWriter) (position *wire.RecordPosition, err error) {
	err = m.readSnapshot(func(snapshot kv.Reader) error {
		if position, err = readPosition(snapshot, m.getPosition().GroupId); err != nil {
			return err
		}
		return writer.writeState(snapshot, position)
	})
	return position, err
}
