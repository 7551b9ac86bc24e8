package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
)

// An export is a sequence of wire.RecordFrame: start, records, entries and end. Each is 4 bytes of length,
// the CRC-32C of all frames so far, and an S2 block. It serves both backups and a member's catch-up.
const (
	frameHeaderBytes = 8
	// targetFrameBytes ends a frame, and maxFrameBytes leaves room for one record or entry beyond that.
	targetFrameBytes = 256 << 10
	maxFrameBytes    = 32 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type exportWriter struct {
	output       io.Writer
	checksum     uint32
	pending      *wire.RecordFrame
	pendingBytes int
	buffer       []byte
}

func newExportWriter(output io.Writer) *exportWriter {
	return &exportWriter{output: output, pending: &wire.RecordFrame{}}
}

func (w *exportWriter) writeFrame(frame *wire.RecordFrame) error {
	encoded, err := frame.MarshalVT()
	if err != nil {
		return err
	}
	w.buffer = append(w.buffer[:0], make([]byte, frameHeaderBytes+s2.MaxEncodedLen(len(encoded)))...)
	block := s2.Encode(w.buffer[frameHeaderBytes:], encoded)
	w.checksum = crc32.Update(w.checksum, checksumTable, block)
	binary.BigEndian.PutUint32(w.buffer, uint32(len(block)))
	binary.BigEndian.PutUint32(w.buffer[4:], w.checksum)
	_, err = w.output.Write(w.buffer[:frameHeaderBytes+len(block)])
	return err
}

// flushPending writes the pending frame if it has at least minBytes.
func (w *exportWriter) flushPending(minBytes int) error {
	if w.pendingBytes < minBytes {
		return nil
	}
	frame := w.pending
	w.pending, w.pendingBytes = &wire.RecordFrame{}, 0
	return w.writeFrame(frame)
}

// writeState writes the start and the records of source, which is at position.
func (w *exportWriter) writeState(source kv.Reader, position *wire.RecordPosition) error {
	writeErr := w.writeFrame(&wire.RecordFrame{Start: position})
	readErr := source.Scan(kv.Range{}, func(key, value []byte) bool {
		if writeErr == nil {
			w.pending.Records = append(w.pending.Records, &wire.RecordMutation{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			w.pendingBytes += len(key) + len(value)
			writeErr = w.flushPending(targetFrameBytes)
		}
		return writeErr == nil
	})
	if err := errors.Join(writeErr, readErr); err != nil {
		return err
	}
	return w.flushPending(1)
}

func (w *exportWriter) writeEntry(data []byte) error {
	w.pending.Entries = append(w.pending.Entries, data)
	w.pendingBytes += len(data)
	return w.flushPending(targetFrameBytes)
}

func (w *exportWriter) writeEnd(position *wire.RecordPosition) error {
	if err := w.flushPending(1); err != nil {
		return err
	}
	return w.writeFrame(&wire.RecordFrame{End: position})
}

// exportReader reads no byte beyond the frames that it returns.
type exportReader struct {
	input    io.Reader
	checksum uint32
}

func (r *exportReader) readFrame() (*wire.RecordFrame, error) {
	header := make([]byte, frameHeaderBytes)
	if _, err := io.ReadFull(r.input, header); err != nil {
		return nil, fmt.Errorf("the export of the records is incomplete: %w", err)
	}
	errDamaged := errors.New("the export of the records is corrupt: a frame does not match its checksum")
	blockBytes := binary.BigEndian.Uint32(header)
	if blockBytes > maxFrameBytes {
		return nil, errDamaged
	}
	block := make([]byte, blockBytes)
	if _, err := io.ReadFull(r.input, block); err != nil {
		return nil, fmt.Errorf("the export of the records is incomplete: %w", err)
	}
	r.checksum = crc32.Update(r.checksum, checksumTable, block)
	if sizeBytes, err := s2.DecodedLen(block); err != nil || sizeBytes > maxFrameBytes || r.checksum != binary.BigEndian.Uint32(header[4:]) {
		return nil, errDamaged
	}
	encoded, err := s2.Decode(nil, block)
	if err != nil {
		return nil, errDamaged
	}
	frame := &wire.RecordFrame{}
	return frame, frame.UnmarshalVT(encoded)
}

// loadExport fills an empty database, and returns its position.
func (d *database) loadExport(input io.Reader) (*wire.RecordPosition, error) {
	reader := &exportReader{input: input}
	frame, err := reader.readFrame()
	if err != nil {
		return nil, err
	}
	position := frame.Start
	if err := recordstate.CheckVersion("the export of the records", position.GetFormatVersion()); err != nil {
		return nil, err
	}
	for frame.End == nil {
		if frame, err = reader.readFrame(); err != nil {
			return nil, err
		}
		if err := d.loadRecords(frame.Records); err != nil {
			return nil, err
		}
		for _, data := range frame.Entries {
			applied, err := d.applyEntry(position, data)
			if err != nil {
				return nil, err
			}
			position = applied.position
		}
	}
	if frame.End.EntryCount != position.EntryCount {
		return nil, fmt.Errorf("the export of the records ends at entry %d, expected entry %d", position.EntryCount, frame.End.EntryCount)
	}
	return position, nil
}

func (d *database) loadRecords(records []*wire.RecordMutation) error {
	batch := d.NewBatch()
	defer batch.Close()
	for _, record := range records {
		if err := batch.Set(record.Key, record.Value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
