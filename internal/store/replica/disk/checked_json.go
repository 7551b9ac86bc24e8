package disk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// checksumFieldPrefix starts the last field of a checked JSON object, which has the CRC of all bytes before it. v0.5.0 neither writes nor reads it.
const checksumFieldPrefix = `,"checksum":`

func appendChecksumField(content []byte) []byte {
	return fmt.Appendf(bytes.Clone(content), "%s%d}", checksumFieldPrefix, crc32.Checksum(content, checksumTable))
}

// WriteCheckedJSON atomically replaces the file at path by value, a struct with the field format_version.
func WriteCheckedJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, appendChecksumField(bytes.TrimSuffix(data, []byte("}"))), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// ReadCheckedJSON decodes a file of WriteCheckedJSON with formatVersion into value. The error for a damaged file is ErrCorrupt.
func ReadCheckedJSON(path string, formatVersion int, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	checksumIndex := bytes.LastIndex(data, []byte(checksumFieldPrefix))
	if checksumIndex >= 0 && !bytes.Equal(data, appendChecksumField(data[:checksumIndex])) {
		return fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, path)
	}
	err = json.Unmarshal(data, &header)
	switch {
	case header.FormatVersion == formatVersion:
		err = json.Unmarshal(data, value)
	case err == nil && checksumIndex >= 0:
		return fmt.Errorf("%s has format_version %d; this program reads version %d", path, header.FormatVersion, formatVersion)
	case err == nil:
		err = fmt.Errorf("format_version %d needs a checksum", header.FormatVersion)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	return nil
}
