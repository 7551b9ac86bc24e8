package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

// ErrCorrupt marks an event file that no Writer can have left behind.
var ErrCorrupt = errors.New("corrupt event file")

// ListFiles returns the paths of the event files in and below directory, in
// lexical order.
func ListFiles(directory string) ([]string, error) {
	var paths []string
	err := filepath.WalkDir(directory+string(filepath.Separator), func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, FileExtension) || strings.HasSuffix(path, CompressedFileExtension) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// Reader reads the events of one file, plain or compressed. The file's Writer
// may still be open; the Reader ends at the last event recorded before Open.
type Reader struct {
	// Host names the machine whose clock gave the timestamps.
	Host string
	// IsTruncated is set once Next has found the file shorter than its header says.
	IsTruncated bool
	// HasWriter is set if a Writer had the file open when the Reader opened it.
	HasWriter bool
	// IsUnclosed is set once Next has found bytes after the last record: the
	// Writer was killed, or was still open when the file was read or copied.
	IsUnclosed bool

	file           *os.File
	decoder        *zstd.Decoder // nil for a plain file
	input          *bufio.Reader
	offset         uint64
	committedBytes uint64
	buffer         []byte
}

// Open opens the event file at path and reads its header.
func Open(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	reader := &Reader{file: file, offset: headerBytes}
	reader.HasWriter = errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	if err := reader.readHeader(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), reader.Close())
	}
	return reader, nil
}

func (r *Reader) readHeader() (err error) {
	var source io.Reader = r.file
	if strings.HasSuffix(r.file.Name(), CompressedFileExtension) {
		if r.decoder, err = zstd.NewReader(r.file); err != nil {
			return err
		}
		source = r.decoder
	}
	// The header is read by itself, so that no record is buffered before it is committed.
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(source, header); err != nil {
		return fmt.Errorf("%w: read header: %w", ErrCorrupt, err)
	}
	if string(header[:len(magic)]) != magic {
		return fmt.Errorf("%w: starts with %q, expected %q", ErrCorrupt, header[:len(magic)], magic)
	}
	if version := binary.LittleEndian.Uint32(header[versionOffset:]); version < 1 || version > formatVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d", version, formatVersion)
	}
	r.committedBytes = binary.LittleEndian.Uint64(header[committedOffset:])
	r.Host = string(bytes.TrimRight(header[hostOffset:], "\x00"))
	r.input = bufio.NewReaderSize(source, 256<<10)
	return nil
}

// Next returns the next encoded historypb.Event, which is valid until the next
// call, or io.EOF after the last complete one.
func (r *Reader) Next() ([]byte, error) {
	if r.offset == r.committedBytes {
		_, err := r.input.Peek(1)
		r.IsUnclosed = err == nil
		return nil, io.EOF
	}
	header, err := r.readBytes(recordHeaderBytes)
	if err != nil {
		return nil, err
	}
	eventBytes, checksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	end := r.offset + recordHeaderBytes + uint64(eventBytes)
	if eventBytes == 0 || eventBytes > maxEventBytes || end > r.committedBytes {
		return nil, fmt.Errorf("%s: %w: invalid record length %d at offset %d", r.file.Name(), ErrCorrupt, eventBytes, r.offset)
	}
	event, err := r.readBytes(int(eventBytes))
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(event, checksumTable) != checksum {
		return nil, fmt.Errorf("%s: %w: checksum mismatch at offset %d", r.file.Name(), ErrCorrupt, r.offset)
	}
	r.offset = end
	return event, nil
}

func (r *Reader) readBytes(count int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], count)[:count]
	_, err := io.ReadFull(r.input, r.buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.IsTruncated = true
		return nil, io.EOF
	}
	if err != nil {
		return nil, fmt.Errorf("%s: read at offset %d: %w", r.file.Name(), r.offset, err)
	}
	return r.buffer, nil
}

// Close closes the file.
func (r *Reader) Close() error {
	if r.decoder != nil {
		r.decoder.Close()
	}
	return r.file.Close()
}
