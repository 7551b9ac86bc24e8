package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	fileContentType = "application/octet-stream"
	// backupPartBytes is how much of a backup the node holds at a time. The store's stream has a window of up to backupStreamBytes.
	backupPartBytes   = 1 << 20
	backupStreamBytes = 8 << 20
	// backupPartTimeout is how long a client may take to read one part, while the store leader keeps a snapshot for it.
	backupPartTimeout = 30 * time.Second
)

func (s *server) registerBackupOperations(r *router) {
	register(r, operation{
		id: "download-backup", route: "GET /v1/cluster/backup", summary: "Download a backup", access: accessAdmin, fileType: fileContentType,
	}, s.downloadBackup)
	register(r, operation{
		id: "read-log", route: "GET /v1/cluster/log", summary: "Read the committed log entries after a cursor, for an archive",
		access: accessAdmin, fileType: client.LogContentType,
	}, s.readLog)
}

// downloadBackup streams the file, whose records may exceed the node's memory. A failure within the first part
// is an error response. A later one breaks the response off, and the file then lacks its checksum.
func (s *server) downloadBackup(ctx context.Context, caller *wire.Token, _ *struct{}) (*huma.StreamResponse, error) {
	if err := reserveMemory(ctx, backupPartBytes+backupStreamBytes); err != nil {
		return nil, err
	}
	file, fileWriter := io.Pipe()
	context.AfterFunc(ctx, func() { file.Close() })
	go func() { fileWriter.CloseWithError(s.store.Backup(ctx, caller.NewCaller(), fileWriter)) }()
	var part bytes.Buffer
	_, readErr := io.CopyN(&part, file, backupPartBytes)
	if readErr != nil && !errors.Is(readErr, io.EOF) {
		return nil, readErr
	}
	s.node.Logger.Info("sending a backup", "token_id", caller.Id)
	return &huma.StreamResponse{Body: func(response huma.Context) {
		_, writer := humago.Unwrap(response)
		if response.SetHeader("Content-Type", fileContentType); readErr != nil {
			response.SetHeader("Content-Length", strconv.Itoa(part.Len()))
		}
		response.SetStatus(http.StatusOK)
		for part.Len() > 0 {
			_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(backupPartTimeout)) // Otherwise the server's deadline applies.
			_, err := part.WriteTo(response.BodyWriter())
			if err == nil {
				_, err = io.CopyN(&part, file, backupPartBytes)
			}
			if err != nil && !errors.Is(err, io.EOF) {
				panic(http.ErrAbortHandler)
			}
		}
	}}, nil
}

type readLogInput struct {
	ClusterID string   `query:"cluster_id" maxLength:"64" doc:"The cluster id of the previous response"`
	Indexes   []uint64 `query:"indexes" maxItems:"8" doc:"The index of the last entry that the caller has of each log"`
}

type readLogOutput struct {
	ContentType  string `header:"Content-Type"`
	CacheControl string `header:"Cache-Control"`
	Body         []byte
}

func (s *server) readLog(ctx context.Context, caller *wire.Token, input *readLogInput) (*readLogOutput, error) {
	batch, err := s.store.ReadLog(ctx, caller.NewCaller(), &wire.LogCursor{ClusterId: input.ClusterID, Indexes: input.Indexes})
	if err != nil {
		return nil, err
	}
	// The batch and its encoding.
	if err := reserveMemory(ctx, 2*batch.SizeVT()); err != nil {
		return nil, err
	}
	encoded, err := batch.MarshalVT()
	return &readLogOutput{ContentType: client.LogContentType, CacheControl: "no-store", Body: encoded}, err
}
