package sim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// The state file is a 32-byte line with the format version, a 32-byte secret,
// and one record for each charger: a 16-byte hash of its id, then its boot id,
// fallback and generation in little-endian order.
const (
	stateFileName    = "chargers.state"
	stateFileMagic   = "ampgrant simulator state, v0001\n"
	stateHeaderBytes = len(stateFileMagic) + 32
	stateRecordBytes = 32
)

type idHash [16]byte

// stateRecord is the nonvolatile memory of one charger.
type stateRecord struct {
	charger.Persistent
	// generation counts the replacements of the device.
	generation uint32
	idHash     idHash
	offset     int64
}

// stateFile stores the records. A write survives the end of the process, which
// stands for a power loss at the chargers, and is not synced to the disk.
type stateFile struct {
	file   *os.File
	secret []byte
	// records is guarded by the fleet's mutex, and each record by its device's.
	records map[idHash]*stateRecord
	// sizeBytes includes records that are allocated and not yet written.
	sizeBytes int64
}

func openStateFile(directory string) (*stateFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(directory, stateFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &stateFile{file: file, records: map[idHash]*stateRecord{}}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load %s: %w", file.Name(), err), file.Close())
	}
	return s, nil
}

func (s *stateFile) load() error {
	if err := unix.Flock(int(s.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock against other simulators: %w", err)
	}
	content, err := io.ReadAll(s.file)
	if err != nil {
		return err
	}
	if len(content) == 0 {
		content = make([]byte, stateHeaderBytes)
		rand.Read(content[copy(content, stateFileMagic):])
		if _, err := s.file.Write(content); err != nil {
			return err
		}
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	if !bytes.HasPrefix(content, []byte(stateFileMagic)) || len(content) < stateHeaderBytes || len(content)%stateRecordBytes != 0 {
		return fmt.Errorf("%d bytes are not in the format %q", len(content), stateFileMagic)
	}
	s.secret = bytes.Clone(content[len(stateFileMagic):stateHeaderBytes])
	s.sizeBytes = int64(stateHeaderBytes)
	for encoded := range slices.Chunk(content[stateHeaderBytes:], stateRecordBytes) {
		record := s.allocateRecord(idHash(encoded))
		record.BootID = binary.LittleEndian.Uint64(encoded[16:])
		record.FallbackAmps = int32(binary.LittleEndian.Uint32(encoded[24:]))
		record.generation = binary.LittleEndian.Uint32(encoded[28:])
	}
	return nil
}

// getRecord returns the stored record of a charger, or that of a new device.
func (s *stateFile) getRecord(chargerID string) *stateRecord {
	hash := sha256.Sum256([]byte(chargerID))
	if record := s.records[idHash(hash[:])]; record != nil {
		return record
	}
	return s.allocateRecord(idHash(hash[:]))
}

func (s *stateFile) allocateRecord(hash idHash) *stateRecord {
	record := &stateRecord{idHash: hash, offset: s.sizeBytes}
	s.records[hash] = record
	s.sizeBytes += stateRecordBytes
	return record
}

// writeRecord is safe for concurrent use with different records.
func (s *stateFile) writeRecord(record *stateRecord) error {
	var encoded [stateRecordBytes]byte
	copy(encoded[:], record.idHash[:])
	binary.LittleEndian.PutUint64(encoded[16:], record.BootID)
	binary.LittleEndian.PutUint32(encoded[24:], uint32(record.FallbackAmps))
	binary.LittleEndian.PutUint32(encoded[28:], record.generation)
	_, err := s.file.WriteAt(encoded[:], record.offset)
	return err
}

// deriveKey returns the device key (S12) of one generation of a charger.
func (s *stateFile) deriveKey(chargerID string, generation uint32) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, s.secret)
	fmt.Fprintf(mac, "%d/%s", generation, chargerID)
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

func (s *stateFile) close() error {
	return errors.Join(s.file.Sync(), s.file.Close())
}
