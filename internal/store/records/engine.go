package records

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// engineConfig is what every Pebble database of a member shares.
type engineConfig struct {
	fileSystem vfs.FS
	logger     *slog.Logger
	// reportFailure takes the errors of Pebble's background work. It must not block.
	reportFailure func(error)
	// stopped is closed after a failure. It ends the wait for a flush, which Pebble would retry for ever.
	stopped <-chan struct{}
}

// engineLogger adapts slog to pebble.Logger.
type engineLogger struct {
	engineConfig
}

func (l engineLogger) Infof(format string, values ...any) {
	l.logger.Debug(fmt.Sprintf(format, values...), "component", "pebble")
}

func (l engineLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...), "component", "pebble")
}

// Fatalf must not return, and must not end the process, which also runs the control state.
func (l engineLogger) Fatalf(format string, values ...any) {
	l.reportFailure(fmt.Errorf("the storage engine has stopped until this process restarts: %s", fmt.Sprintf(format, values...)))
	select {}
}

// engineFileSystem covers two weaknesses of Pebble's marker files, which name the current manifest. Pebble creates the manifest
// and the new marker, and removes the old marker, with no directory sync between them. And it panics if the sync after them fails.
type engineFileSystem struct {
	vfs.FS
	logger engineLogger
}

func (f engineFileSystem) syncBeforeMarker(path string) error {
	if strings.HasPrefix(f.PathBase(path), "marker.") {
		return syncDirectory(f.FS, f.PathDir(path))
	}
	return nil
}

func (f engineFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	return f.FS.Create(path, category)
}

func (f engineFileSystem) Remove(path string) error {
	if err := f.syncBeforeMarker(path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f engineFileSystem) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return engineDirectory{directory, f.logger}, nil
}

type engineDirectory struct {
	vfs.File
	logger engineLogger
}

func (d engineDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("%v", err)
	}
	return nil
}
