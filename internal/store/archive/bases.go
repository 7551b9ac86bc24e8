package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	partialBaseName = "base.partial"
	// baseRetryPollCount polls follow a failed download, and the pause after any other is as long as that took.
	// So an archiver that cannot keep up leaves the store's leader half of its time.
	baseRetryPollCount = 20
	// maxLogFactor bounds the log, in multiples of the size at which a base is due, while no download succeeds.
	maxLogFactor = 4
)

// baseSchedule says when the next base is due.
type baseSchedule struct {
	// sizeBytes and savedAt describe the newest base, and logBytes the segments after it.
	sizeBytes, logBytes int64
	savedAt             time.Time
	allowedAt           time.Time
	// earliest is the cursor from which the segments of the running download have every entry.
	earliest client.LogCursor
	// download is nil unless one is running.
	download *baseDownload
}

type baseDownload struct {
	number    int
	startedAt time.Time
	// earlierLogBytes is baseSchedule.logBytes at the start.
	earlierLogBytes int64
	cancel          context.CancelFunc
	// The last three fields are valid once done is closed.
	done      chan struct{}
	manifest  *wire.BackupManifest
	sizeBytes int64
	err       error
}

func (s *baseSchedule) getDueLogBytes(minBytes int64) int64 {
	return max(minBytes, 2*s.sizeBytes)
}

func (s *baseSchedule) isLogFull(minBytes int64) bool {
	return s.logBytes > maxLogFactor*s.getDueLogBytes(minBytes)
}

// updateBases starts or finishes a download, and never waits for one.
func (a *archiver) updateBases(ctx context.Context) error {
	s := &a.bases
	if s.download != nil {
		select {
		case <-s.download.done:
			return a.finishDownload()
		default:
			return nil
		}
	}
	isDue := !a.isRestorable || s.logBytes > s.getDueLogBytes(a.BaseLogBytes) || time.Since(s.savedAt) > a.BaseInterval
	// A full log is not read, so its cursor may be of an earlier cluster, or unset.
	if isFollowing := a.lastProblem == "" && a.cursor.ClusterID != ""; isDue && time.Now().After(s.allowedAt) && (isFollowing || s.isLogFull(a.BaseLogBytes)) {
		a.startDownload(ctx)
	}
	return nil
}

func (a *archiver) startDownload(ctx context.Context) {
	a.closeSegment()
	ctx, cancel := context.WithCancel(ctx)
	download := &baseDownload{number: a.segmentNumber, startedAt: time.Now(), earlierLogBytes: a.bases.logBytes, cancel: cancel, done: make(chan struct{})}
	a.bases.download, a.bases.earliest = download, a.cursor
	go func() {
		defer close(download.done)
		download.err = download.saveFile(ctx, a.Source, filepath.Join(a.Directory, partialBaseName))
	}()
}

func (d *baseDownload) saveFile(ctx context.Context, source Source, path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := source.DownloadBackup(ctx, file); err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	backup, err := OpenBackup(file, info.Size())
	if err == nil {
		d.manifest, d.sizeBytes = backup.Manifest, info.Size()
	}
	return err
}

func (a *archiver) finishDownload() error {
	s, download := &a.bases, a.bases.download
	defer a.abortDownload()
	s.allowedAt = time.Now().Add(time.Since(download.startedAt))
	if download.err == nil && s.isLogFull(a.BaseLogBytes) && download.manifest.ClusterId != s.earliest.ClusterID {
		// Only a read of the log can show whether this cluster continues the archive.
		s.logBytes = 0
	}
	if download.err == nil && !isCovered(download.manifest, s.earliest) {
		download.err = errors.New("the archived log does not continue it")
	}
	if download.err != nil {
		a.Logger.Warn("cannot save a base", "error", download.err)
		s.allowedAt = s.allowedAt.Add(baseRetryPollCount * a.PollInterval)
		return nil
	}
	path := getFilePath(a.Directory, download.number, baseExtension)
	if err := errors.Join(os.Rename(filepath.Join(a.Directory, partialBaseName), path), SyncDirectory(a.Directory)); err != nil {
		return fmt.Errorf("save base %s: %w", path, err)
	}
	a.Logger.Info("saved a base", "path", path, "size_bytes", download.sizeBytes)
	a.originUnixMicros, a.isRestorable = download.manifest.OriginUnixMicros, true
	s.sizeBytes, s.savedAt, s.logBytes = download.sizeBytes, time.Now(), s.logBytes-download.earlierLogBytes
	a.metrics.setCompleteTime(download.startedAt)
	return prune(a.Directory, a.KeptBaseCount)
}

// isCovered reports whether segments that start at earliest leave no gap after a base.
func isCovered(base *wire.BackupManifest, earliest client.LogCursor) bool {
	if base.ClusterId != earliest.ClusterID || len(base.Positions) != len(earliest.Indexes) {
		return false
	}
	for logIndex, position := range base.Positions {
		if position.Index < earliest.Indexes[logIndex] {
			return false
		}
	}
	return true
}

// abortDownload does nothing unless a download is running or unfinished.
func (a *archiver) abortDownload() {
	if download := a.bases.download; download != nil {
		download.cancel()
		<-download.done
		_ = os.Remove(filepath.Join(a.Directory, partialBaseName)) // The next download truncates what remains.
		a.bases.download = nil
	}
}
