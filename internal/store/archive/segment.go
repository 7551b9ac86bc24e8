package archive

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// A segment is segmentHeader and a series of frames. A frame is the length and the CRC-32C of a wire.LogBatch, and that batch.
	segmentHeader    = "ampgrant-log 1\n"
	frameHeaderBytes = 8
)

var (
	crcTable = crc32.MakeTable(crc32.Castagnoli)
	// errDamaged ends a segment. It is normal at the tail of one whose writer was killed.
	errDamaged = errors.New("is torn or corrupt")
)

func appendFrame(data, batch []byte) []byte {
	data = binary.BigEndian.AppendUint32(data, uint32(len(batch)))
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(batch, crcTable))
	return append(data, batch...)
}

// readSegment calls visit for each batch before the first damage, which it returns as errDamaged.
func readSegment(path string, visit func(*wire.LogBatch) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReaderSize(file, bufferBytes)
	header, err := readExactly(input, len(segmentHeader))
	switch {
	case err != nil:
		return fmt.Errorf("the header of %s %w", path, err)
	case string(header) != segmentHeader: // One flipped bit can make it that of a later release, whose bases this build would skip too.
		return fmt.Errorf("the header of %s %w, or is of a later release: it is %q, expected %q", path, errDamaged, header, segmentHeader)
	}
	for frameIndex := 0; ; frameIndex++ {
		if _, err := input.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		batch, err := readFrame(input)
		if err != nil {
			return fmt.Errorf("frame %d of %s %w", frameIndex, path, err)
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
}

func readFrame(input io.Reader) (*wire.LogBatch, error) {
	header, err := readExactly(input, frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	data, err := readExactly(input, int(binary.BigEndian.Uint32(header)))
	if err != nil {
		return nil, err
	}
	// A crash can leave zeros, which would be a valid empty frame.
	batch := &wire.LogBatch{}
	if len(data) == 0 || crc32.Checksum(data, crcTable) != binary.BigEndian.Uint32(header[4:]) || batch.UnmarshalVT(data) != nil {
		return nil, errDamaged
	}
	return batch, nil
}

// readExactly allocates only what input has, because sizeBytes may be from a damaged header.
func readExactly(input io.Reader, sizeBytes int) ([]byte, error) {
	var data bytes.Buffer
	switch _, err := io.CopyN(&data, input, int64(sizeBytes)); {
	case errors.Is(err, io.EOF):
		return nil, errDamaged
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errDamaged, err) // A disk reports a bad sector so.
	}
	return data.Bytes(), nil
}
