package store

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const (
	// A backup file is backupHeader, a wire.Snapshot, and the SHA-256 of both.
	backupMagic      = "ampgrant-backup "
	backupHeader     = backupMagic + "5\n"
	backupChunkBytes = 256 << 10
)

// readableBackupHeaders has the header of every release. The layout is the same in all.
var readableBackupHeaders = []string{backupMagic + "1\n", backupMagic + "2\n", backupMagic + "3\n", backupMagic + "4\n", backupHeader}

func (s *server) Backup(request *wire.BackupRequest, stream rpc.Store_BackupServer) error {
	if _, err := s.authorizeCaller(stream.Context(), request.Caller, (*state.State).AuthorizeBackup); err != nil {
		return err
	}
	return writeBackup(backupSender{stream}, s.machine.takeSnapshot())
}

// backupSender sends the file while it is encoded, so that concurrent backups do not
// each hold a copy of the state.
type backupSender struct {
	stream rpc.Store_BackupServer
}

func (s backupSender) Write(data []byte) (int, error) {
	if err := s.stream.Send(&wire.BackupChunk{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func writeBackup(output io.Writer, snapshot *state.Snapshot) error {
	snapshot.RemoveDriverTokens()
	snapshot.RemoveTicketSeed()
	file, checksum := bufio.NewWriterSize(output, backupChunkBytes), sha256.New()
	content := io.MultiWriter(file, checksum)
	// Flush returns the first error of any write.
	_, _ = io.WriteString(content, backupHeader)
	if err := snapshot.Encode(content); err != nil {
		return fmt.Errorf("encode snapshot: %w", err)
	}
	_, _ = file.Write(checksum.Sum(nil))
	return file.Flush()
}

func decodeBackup(input io.Reader) (*state.State, error) {
	header := make([]byte, len(backupHeader))
	if _, err := io.ReadFull(input, header); err != nil {
		return nil, fmt.Errorf("read the header of the backup: %w", err)
	}
	if !bytes.HasPrefix(header, []byte(backupMagic)) {
		return nil, errors.New("the file is not an ampgrant backup")
	}
	if !slices.Contains(readableBackupHeaders, string(header)) {
		return nil, fmt.Errorf("the backup has the header %q; this build reads %q", header, readableBackupHeaders)
	}
	file, err := io.ReadAll(io.MultiReader(bytes.NewReader(header), input))
	if err != nil {
		return nil, fmt.Errorf("read the backup: %w", err)
	}
	end := max(len(backupHeader), len(file)-sha256.Size)
	if checksum := sha256.Sum256(file[:end]); !bytes.Equal(checksum[:], file[end:]) {
		return nil, errors.New("the backup is truncated or corrupt: its checksum does not match")
	}
	restored, _, err := decodeSnapshot(file[len(backupHeader):end])
	return restored, err
}
