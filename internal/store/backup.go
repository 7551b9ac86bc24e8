package store

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// The indexes of the logs in the positions of a wire.BackupManifest.
	controlLogIndex, recordLogIndex, logCount = 0, 1, 2

	// maxLogRangeBytes is about a second of the log at the peak load.
	maxLogRangeBytes = 4 << 20
	// currentRecordLogTimeout bounds how long the record store delays a read of the control log.
	currentRecordLogTimeout = 500 * time.Millisecond
	// ticketSeedField is that of wire.Entry.
	ticketSeedField = 26
)

func (s *server) Backup(request *wire.BackupRequest, stream rpc.Store_BackupServer) error {
	ctx, err := s.authorizeCaller(stream.Context(), request.Caller, (*state.State).AuthorizeBackup)
	if err != nil {
		return err
	}
	var captured capturedState
	position := s.replica.CaptureState(func() { captured = s.machine.captureState() })
	manifest := &wire.BackupManifest{
		ClusterId: s.replica.GetStatus().ClusterID, OriginUnixMicros: readState(s.machine, (*state.State).GetOriginUnixMicros),
		Positions: []*wire.LogPosition{position},
	}
	file := archive.NewBackupWriter(backupSender{ctx, stream}, readState(s.machine, (*state.State).GetClusterVersion))
	if err := captured.encodeWithoutSecrets(file); err != nil {
		return err
	}
	// The records are exported after the state, so that they have every fact that it has passed on.
	if err := file.WriteRecords(func(output io.Writer) error { return s.exportRecords(ctx, output, manifest) }); err != nil {
		return status.Errorf(codes.FailedPrecondition, "export the records: %v", err)
	}
	return file.Finish(manifest)
}

func (s *server) exportRecords(ctx context.Context, output io.Writer, manifest *wire.BackupManifest) (err error) {
	if err := s.records.Synchronize(ctx); err != nil {
		return err
	}
	recordLog := s.records.GetReplica()
	if recordLog == nil {
		return recordclient.ErrUnavailable
	}
	// Each entry has its own number, so it does no harm that the export may be later than this position.
	manifest.Positions = append(manifest.Positions, recordLog.CaptureState(func() {}))
	manifest.RecordPosition, err = s.records.Export(ctx, output)
	return err
}

// backupSender sends the file while it is encoded, so that concurrent backups do not
// each hold a copy of the state. ctx ends with the caller's authorization.
type backupSender struct {
	ctx    context.Context
	stream rpc.Store_BackupServer
}

func (s backupSender) Write(data []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if err := s.stream.Send(&wire.BackupChunk{Data: data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c capturedState) encodeWithoutSecrets(output io.Writer) error {
	c.snapshot.RemoveTicketSeed()
	if err := c.encode(output); err != nil {
		return fmt.Errorf("encode snapshot: %w", err)
	}
	return nil
}

// ReadLog copies from the entries that the leader keeps in memory for its followers. It holds no lock
// while it encodes or sends them, and keeps nothing for a slow archiver, which gets a gap instead.
func (s *server) ReadLog(ctx context.Context, request *wire.ReadLogRequest) (*wire.LogBatch, error) {
	if _, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeBackup); err != nil {
		return nil, err
	}
	batch := &wire.LogBatch{ClusterId: s.replica.GetStatus().ClusterID, OriginUnixMicros: readState(s.machine, (*state.State).GetOriginUnixMicros)}
	var afterIndexes [logCount]uint64
	if request.Cursor.GetClusterId() == batch.ClusterId {
		copy(afterIndexes[:], request.Cursor.GetIndexes())
	}
	control, isTruncated := s.replica.ReadAppliedEntries(afterIndexes[controlLogIndex], maxLogRangeBytes)
	for _, entry := range control.Entries {
		entry.Proposal = removeTicketSeed(entry.Proposal)
	}
	batch.Ranges, batch.IsTruncated = []*wire.LogRange{control}, isTruncated
	s.addRecordRange(ctx, batch, afterIndexes[recordLogIndex])
	if node.ReserveResponse(ctx, batch.SizeVT()) != nil {
		return nil, errTooManyQueries
	}
	return batch, nil
}

// addRecordRange completes batch from the local replica of the record store, which may be stopped or behind the archive.
func (s *server) addRecordRange(ctx context.Context, batch *wire.LogBatch, afterIndex uint64) {
	// An archiver that is behind in the control log does not wait for the record store.
	isCurrent := !batch.IsTruncated && s.records.IsCurrent(ctx, currentRecordLogTimeout)
	logRange, isTruncated, endIndex := &wire.LogRange{AfterIndex: afterIndex}, false, uint64(0)
	recordLog := s.records.GetReplica()
	if recordLog != nil {
		if isCurrent { // It waits for the applier, which may hang in any other replica.
			endIndex = recordLog.CaptureState(func() {}).Index
		}
		if read, isReadTruncated := recordLog.ReadAppliedEntries(afterIndex, maxLogRangeBytes); read.AfterIndex >= afterIndex {
			logRange, isTruncated = read, isReadTruncated
		}
	}
	batch.Ranges, batch.IsTruncated = append(batch.Ranges, logRange), batch.IsTruncated || isTruncated
	batch.LacksRecords = !isCurrent || recordLog == nil || logRange.AfterIndex+uint64(len(logRange.Entries)) < endIndex
}

// removeTicketSeed returns proposal itself, unless it has that secret. A restored cluster draws another.
func removeTicketSeed(proposal []byte) []byte {
	for offset := proposalIDBytes; offset < len(proposal); {
		field, _, fieldBytes := protowire.ConsumeField(proposal[offset:])
		if fieldBytes < 0 {
			break
		}
		if field == ticketSeedField {
			return slices.Concat(proposal[:offset], proposal[offset+fieldBytes:])
		}
		offset += fieldBytes
	}
	return proposal
}
