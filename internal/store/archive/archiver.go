package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The defaults of a Config.
const (
	DefaultKeptBaseCount = 4
	DefaultBaseInterval  = 6 * time.Hour

	defaultBaseLogBytes = 256 << 20
	defaultPollInterval = 100 * time.Millisecond
)

// readTimeout bounds each pause of a response, since a slow link needs any time for all of it. It is above the 4.5 s for which an api node waits for a store leader.
const readTimeout = 6 * time.Second

// Source is the part of client.Client that an archiver uses.
type Source interface {
	DownloadLog(context.Context, client.LogCursor, io.Writer) error
	DownloadBackup(context.Context, io.Writer) error
}

// Config configures an archiver. The numbers have defaults.
type Config struct {
	Directory string
	Source    Source
	Logger    *slog.Logger
	Registry  prometheus.Registerer
	// KeptBaseCount is the number of bases that are kept, with the segments after them.
	KeptBaseCount int
	// A base is due after BaseInterval, or once the log since the last one has both BaseLogBytes and twice its size.
	BaseInterval time.Duration
	BaseLogBytes int64
	PollInterval time.Duration
}

// archiver belongs to the goroutine of Run.
type archiver struct {
	Config
	metrics *metrics
	// originUnixMicros is that of the archive's cluster, or 0 before the first base.
	originUnixMicros int64
	// cursor is the end of the written segments.
	cursor client.LogCursor
	// isRestorable is set if the segments lead from a base to cursor.
	isRestorable bool
	// segmentNumber belongs to segment, or to the next one while that is nil.
	segmentNumber int
	segment       *os.File
	bases         baseSchedule
	// lastProblem keeps an outage from logging one line for each request.
	lastProblem string
}

// Run keeps the archive current until ctx ends. It outlasts every failure of the cluster,
// and returns an error if the directory fails, is in use, or belongs to another cluster.
func Run(ctx context.Context, config Config) error {
	config.KeptBaseCount, config.BaseInterval = cmp.Or(config.KeptBaseCount, DefaultKeptBaseCount), cmp.Or(config.BaseInterval, DefaultBaseInterval)
	config.BaseLogBytes, config.PollInterval = cmp.Or(config.BaseLogBytes, defaultBaseLogBytes), cmp.Or(config.PollInterval, defaultPollInterval)
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(config.Directory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("lock archive %s, which only one archiver may write: %w", config.Directory, err)
	}
	defer lock.Close()
	a := &archiver{Config: config, metrics: newMetrics(config.Registry)}
	defer a.closeSegment()
	defer a.abortDownload()
	if err := a.resume(); err != nil {
		return err
	}
	for ctx.Err() == nil {
		hasMore, err := a.copyBatch(ctx)
		if err = cmp.Or(err, a.updateBases(ctx)); err != nil {
			return err
		}
		if !hasMore {
			_ = wait.Sleep(ctx, a.PollInterval) // The loop ends with ctx.
		}
	}
	return nil
}

// resume continues from the last entry that a restore would reach.
func (a *archiver) resume() error {
	for _, extension := range []string{baseExtension, segmentExtension} {
		numbers, err := listNumbers(a.Directory, extension)
		if err != nil {
			return err
		}
		a.segmentNumber = max(a.segmentNumber, slices.Max(append(numbers, 0))+1)
	}
	reader, err := Open(a.Directory)
	if errors.Is(err, ErrNoBase) {
		return nil
	} else if err != nil {
		return err
	}
	defer reader.Close()
	a.originUnixMicros, a.cursor.ClusterID, a.isRestorable = reader.Manifest.OriginUnixMicros, reader.Manifest.ClusterId, true
	a.bases.sizeBytes, a.bases.savedAt = reader.info.Size(), reader.info.ModTime()
	newest := reader.info
	for _, path := range reader.segmentPaths {
		if newest, err = os.Stat(path); err != nil {
			return err
		}
		a.bases.logBytes += newest.Size()
	}
	for logIndex := range reader.Manifest.Positions {
		end, err := reader.Replay(logIndex, func([][]byte) error { return nil })
		if err != nil {
			return err
		}
		a.cursor.Indexes = append(a.cursor.Indexes, end.Index)
	}
	for _, warning := range reader.Warnings {
		a.Logger.Warn("the archive is damaged; continuing from its last intact entry", "problem", warning)
	}
	if len(reader.Warnings) > 0 || reader.LacksRecords {
		newest = reader.info
	}
	a.metrics.setCompleteTime(newest.ModTime())
	return nil
}

// copyBatch appends the entries after the cursor. hasMore is set if the store has further ones.
func (a *archiver) copyBatch(ctx context.Context) (hasMore bool, err error) {
	if a.bases.isLogFull(a.BaseLogBytes) {
		a.reportProblem(errors.New("the log has reached its size limit, and waits for a base"))
		return false, nil
	}
	requestedAt := time.Now()
	encoded, batch, problem := a.readBatch(ctx)
	if ctx.Err() == nil {
		a.reportProblem(problem)
	}
	if batch == nil {
		return false, nil
	}
	// Retention would otherwise delete a lost cluster's archive in favor of an empty cluster's.
	if a.originUnixMicros != 0 && batch.OriginUnixMicros != a.originUnixMicros {
		return false, fmt.Errorf("archive %s is of another cluster than %s, and that was not restored from it; use another directory", a.Directory, batch.ClusterId)
	}
	start, end := client.LogCursor{ClusterID: batch.ClusterId}, client.LogCursor{ClusterID: batch.ClusterId}
	for _, logRange := range batch.Ranges {
		start.Indexes, end.Indexes = append(start.Indexes, logRange.AfterIndex), append(end.Indexes, logRange.AfterIndex+uint64(len(logRange.Entries)))
	}
	if start.ClusterID != a.cursor.ClusterID || !slices.Equal(start.Indexes, a.cursor.Indexes) {
		if a.isRestorable {
			a.Logger.Warn("the store no longer has the entries that follow the archive; taking a new base", "cluster_id", start.ClusterID)
			a.metrics.gaps.Inc()
		}
		a.isRestorable, a.bases.earliest = false, start
	}
	if !slices.Equal(start.Indexes, end.Indexes) {
		if err := a.appendBatch(encoded); err != nil {
			return false, fmt.Errorf("write to archive %s: %w", a.Directory, err)
		}
	}
	if a.cursor = end; a.isRestorable && !batch.IsTruncated && !batch.LacksRecords {
		a.metrics.setCompleteTime(requestedAt)
	}
	return batch.IsTruncated, nil
}

func (a *archiver) readBatch(ctx context.Context) (encoded []byte, batch *wire.LogBatch, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response := &watchedBuffer{watchdog: time.AfterFunc(readTimeout, func() { cancel(fmt.Errorf("nothing has arrived for %v", readTimeout)) })}
	defer response.watchdog.Stop()
	if err := a.Source.DownloadLog(ctx, a.cursor, response); err != nil {
		return nil, nil, cmp.Or(context.Cause(ctx), err)
	}
	encoded, batch = response.data, &wire.LogBatch{}
	if err := batch.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode the log: %w", err)
	}
	if batch.OriginUnixMicros == 0 {
		return nil, nil, errors.New("the cluster has saved nothing yet, or has not reached version 5")
	}
	return encoded, batch, nil
}

// watchedBuffer restarts its watchdog with each write.
type watchedBuffer struct {
	data     []byte
	watchdog *time.Timer
}

func (b *watchedBuffer) Write(data []byte) (int, error) {
	b.watchdog.Reset(readTimeout)
	b.data = append(b.data, data...)
	return len(data), nil
}

// reportProblem takes nil after a successful read.
func (a *archiver) reportProblem(problem error) {
	switch {
	case problem != nil && problem.Error() != a.lastProblem:
		a.lastProblem = problem.Error()
		a.Logger.Warn("cannot follow the log", "error", problem)
	case problem == nil && a.lastProblem != "":
		a.lastProblem = ""
		a.Logger.Info("following the log again")
	}
}

func (a *archiver) appendBatch(encoded []byte) (err error) {
	var data []byte
	isNew := a.segment == nil
	if isNew {
		data = []byte(segmentHeader)
		if a.segment, err = os.OpenFile(getFilePath(a.Directory, a.segmentNumber, segmentExtension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
	}
	data = appendFrame(data, encoded)
	a.bases.logBytes += int64(len(data))
	a.metrics.logBytes.Add(float64(len(data)))
	if _, err = a.segment.Write(data); err == nil {
		err = a.segment.Sync()
	}
	switch {
	case !isNew:
		return err
	case err != nil: // On a full disk, each restart would otherwise leave a file.
		return errors.Join(err, os.Remove(a.segment.Name()))
	}
	return SyncDirectory(a.Directory)
}

// closeSegment makes the next batch start a segment.
func (a *archiver) closeSegment() {
	if a.segment != nil {
		a.segment.Close() // Each write has been synced.
	}
	a.segment = nil
	a.segmentNumber++
}
