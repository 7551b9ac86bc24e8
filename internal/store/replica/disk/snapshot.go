package disk

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A snapshot file is a length-prefixed SnapshotHeader, the state, and a CRC-32C of both.

const (
	bufferBytes = 256 << 10
	// syncIntervalBytes limits the snapshot data that a WAL fsync on the same
	// file system may have to wait for.
	syncIntervalBytes = 512 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeSnapshot(file io.Writer, header *replicapb.SnapshotHeader, serialize func(io.Writer) error) error {
	checksum := crc32.New(checksumTable)
	writer := bufio.NewWriterSize(io.MultiWriter(file, checksum), bufferBytes)
	if _, err := protodelim.MarshalTo(writer, header); err != nil {
		return err
	}
	if err := serialize(writer); err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return binary.Write(file, binary.BigEndian, checksum.Sum32())
}

// decodeSnapshot passes the content of file to consume, and then checks its checksum.
func decodeSnapshot(file *os.File, consume func(*replicapb.SnapshotHeader, io.Reader) error) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	checksum := crc32.New(checksumTable)
	reader := bufio.NewReaderSize(io.TeeReader(io.LimitReader(file, info.Size()-crc32.Size), checksum), bufferBytes)
	header := &replicapb.SnapshotHeader{}
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return fmt.Errorf("read the header of %s: %w", file.Name(), err)
	}
	if err := consume(header, reader); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return err
	}
	var expected uint32
	if err := binary.Read(file, binary.BigEndian, &expected); err != nil {
		return err
	}
	if checksum.Sum32() != expected {
		return fmt.Errorf("%s has checksum %08x, expected %08x", file.Name(), checksum.Sum32(), expected)
	}
	return nil
}

// verifySnapshot returns the header of the snapshot at path if its checksum matches.
func verifySnapshot(path string) (header *replicapb.SnapshotHeader, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = decodeSnapshot(file, func(decoded *replicapb.SnapshotHeader, _ io.Reader) error {
		header = decoded
		return nil
	})
	return header, err
}

// syncingWriter syncs its file after every syncIntervalBytes.
type syncingWriter struct {
	file         *os.File
	writtenBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		remainingBytes := syncIntervalBytes - w.writtenBytes%syncIntervalBytes
		count, err := w.file.Write(data[offset:min(len(data), offset+remainingBytes)])
		offset += count
		w.writtenBytes += count
		if err == nil && count == remainingBytes {
			err = fileutil.Fdatasync(w.file)
		}
		if err != nil {
			return offset, err
		}
	}
	return len(data), nil
}
