package disk

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	bootIDPath        = "/proc/sys/kernel/random/boot_id"
	markFormatVersion = 1
)

// MarkFile holds a node's high-water mark: a CRC-32C and a length-prefixed Mark.
// It is never synced, since it only has to outlive the process.
type MarkFile struct {
	file   *os.File
	bootID string
}

// OpenMarkFile opens the mark of the named node in runtimeDirectory, and creates
// both if needed.
func OpenMarkFile(runtimeDirectory, name string) (*MarkFile, error) {
	if err := os.MkdirAll(runtimeDirectory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(runtimeDirectory, name+".mark"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// The boot ID voids a mark that was not on tmpfs and came back with a disk
	// image. Only Linux has one; elsewhere it stays empty.
	bootID, _ := os.ReadFile(bootIDPath)
	return &MarkFile{file: file, bootID: string(bootID)}, nil
}

// Read returns the mark, or nil if there is no intact one from this boot.
func (m *MarkFile) Read() *replicapb.Mark {
	record, err := io.ReadAll(io.NewSectionReader(m.file, 0, bufferBytes))
	if err != nil || len(record) < crc32.Size {
		return nil
	}
	data, length := protowire.ConsumeBytes(record[crc32.Size:])
	mark := &replicapb.Mark{}
	if length < 0 || crc32.Checksum(data, checksumTable) != binary.BigEndian.Uint32(record) || mark.UnmarshalVT(data) != nil ||
		mark.GetFormatVersion() != markFormatVersion || mark.GetBootId() != m.bootID {
		return nil
	}
	return mark
}

// Write replaces the mark with one system call, which a kill cannot tear. It does
// nothing if mark is nil.
func (m *MarkFile) Write(mark *replicapb.Mark) error {
	if mark == nil {
		return nil
	}
	mark = mark.CloneVT()
	mark.FormatVersion, mark.BootId = markFormatVersion, m.bootID
	data, err := mark.MarshalVT()
	if err != nil {
		return err
	}
	record := binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, checksumTable))
	_, err = m.file.WriteAt(protowire.AppendBytes(record, data), 0)
	return err
}

// Clear removes the mark.
func (m *MarkFile) Clear() error {
	return m.file.Truncate(0)
}

// Close closes the file and keeps the mark.
func (m *MarkFile) Close() error {
	return m.file.Close()
}
