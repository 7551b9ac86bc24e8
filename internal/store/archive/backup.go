package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// A backup file is a header line, a wire.Snapshot, and the SHA-256 of both.
	backupMagic       = "ampgrant-backup "
	backupHeaderBytes = len(backupMagic + "1\n")
	bufferBytes       = 256 << 10

	// The fields of wire.Snapshot that are no part of the control state.
	manifestField    = 143
	recordChunkField = 144
)

func formatBackupHeader(version uint32) string {
	return backupMagic + strconv.Itoa(int(version)) + "\n"
}

// BackupWriter writes a backup file as a stream. Its Write takes the encoded control state.
type BackupWriter struct {
	file     *bufio.Writer
	checksum hash.Hash
}

// NewBackupWriter starts a file for a state with clusterVersion. It is incomplete until Finish has succeeded.
func NewBackupWriter(output io.Writer, clusterVersion uint32) *BackupWriter {
	w := &BackupWriter{bufio.NewWriterSize(output, bufferBytes), sha256.New()}
	_, _ = io.WriteString(w, formatBackupHeader(max(clusterVersion, wire.MinPeerVersion))) // Finish returns the first error of any write.
	return w
}

func (w *BackupWriter) Write(data []byte) (int, error) {
	w.checksum.Write(data)
	return w.file.Write(data)
}

func (w *BackupWriter) writeField(field protowire.Number, content []byte) (int, error) {
	_, _ = w.Write(protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(len(content))))
	return w.Write(content)
}

type recordWriter struct {
	*BackupWriter
}

func (w recordWriter) Write(data []byte) (int, error) {
	return w.writeField(recordChunkField, data)
}

// WriteRecords adds what export writes. It follows the control state.
func (w *BackupWriter) WriteRecords(export func(io.Writer) error) error {
	chunks := bufio.NewWriterSize(recordWriter{w}, bufferBytes)
	if err := export(chunks); err != nil {
		return err
	}
	return chunks.Flush()
}

// Finish completes the file.
func (w *BackupWriter) Finish(manifest *wire.BackupManifest) error {
	encoded, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	_, _ = w.writeField(manifestField, encoded)
	_, _ = w.file.Write(w.checksum.Sum(nil))
	return w.file.Flush()
}

// Backup is a backup file whose checksum matches.
type Backup struct {
	// Manifest is empty in a backup from before format version 5.
	Manifest *wire.BackupManifest
	content  *io.SectionReader
}

// OpenBackup verifies a file of any release. The result reads from file.
func OpenBackup(file io.ReaderAt, sizeBytes int64) (*Backup, error) {
	header := make([]byte, backupHeaderBytes)
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, fmt.Errorf("read the header of the backup: %w", err)
	}
	if err := checkBackupHeader(string(header)); err != nil {
		return nil, err
	}
	end, checksum := max(sizeBytes-sha256.Size, int64(backupHeaderBytes)), sha256.New()
	if _, err := io.Copy(checksum, io.NewSectionReader(file, 0, end)); err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	stored, err := io.ReadAll(io.NewSectionReader(file, end, sizeBytes-end))
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	if !bytes.Equal(checksum.Sum(nil), stored) {
		return nil, errors.New("the backup is truncated or corrupt: its checksum does not match")
	}
	backup := &Backup{&wire.BackupManifest{}, io.NewSectionReader(file, int64(backupHeaderBytes), end-int64(backupHeaderBytes))}
	return backup, backup.visitFields(func(field protowire.Number, _, value []byte) error {
		if field != manifestField {
			return nil
		}
		return backup.Manifest.UnmarshalVT(value)
	})
}

func checkBackupHeader(header string) error {
	if header[:len(backupMagic)] != backupMagic {
		return errors.New("the file is not an ampgrant backup")
	}
	for version := range wire.Version {
		if header == formatBackupHeader(version+1) {
			return nil
		}
	}
	return fmt.Errorf("the backup has the header %q; this build reads versions 1 to %d", header, wire.Version)
}

// ReadState returns the encoded control state.
func (b *Backup) ReadState() (state []byte, err error) {
	err = b.visitFields(func(field protowire.Number, prefix, value []byte) error {
		if field != manifestField && field != recordChunkField {
			state = append(append(state, prefix...), value...)
		}
		return nil
	})
	return state, err
}

// CopyRecords writes what BackupWriter.WriteRecords has added.
func (b *Backup) CopyRecords(output io.Writer) error {
	return b.visitFields(func(field protowire.Number, _, value []byte) (err error) {
		if field == recordChunkField {
			_, err = output.Write(value)
		}
		return err
	})
}

// visitFields holds one top-level field in memory at a time. prefix and value together are its encoding, and are valid during the call.
func (b *Backup) visitFields(visit func(field protowire.Number, prefix, value []byte) error) error {
	input := bufio.NewReaderSize(io.NewSectionReader(b.content, 0, b.content.Size()), bufferBytes)
	var prefix []byte
	var value bytes.Buffer
	for {
		start, err := input.Peek(2 * binary.MaxVarintLen64)
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read the backup: %w", err)
		}
		if len(start) == 0 {
			return nil
		}
		field, prefixBytes, valueBytes := parseFieldPrefix(start)
		if prefixBytes < 0 {
			return fmt.Errorf("decode the backup: %w", protowire.ParseError(prefixBytes))
		}
		prefix = append(prefix[:0], start[:prefixBytes]...)
		_, _ = input.Discard(prefixBytes) // They are in the buffer.
		value.Reset()
		if _, err := io.CopyN(&value, input, int64(valueBytes)); err != nil {
			return fmt.Errorf("read field %d of the backup: %w", field, err)
		}
		if err := visit(field, prefix, value.Bytes()); err != nil {
			return err
		}
	}
}

// parseFieldPrefix counts a scalar value as part of the prefix. A negative prefixBytes is an error code of protowire.
func parseFieldPrefix(data []byte) (field protowire.Number, prefixBytes int, valueBytes uint64) {
	field, kind, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, tagBytes, 0
	}
	var restBytes int
	if kind == protowire.BytesType {
		valueBytes, restBytes = protowire.ConsumeVarint(data[tagBytes:])
	} else {
		restBytes = protowire.ConsumeFieldValue(field, kind, data[tagBytes:])
	}
	if restBytes < 0 {
		return 0, restBytes, 0
	}
	return field, tagBytes + restBytes, valueBytes
}
