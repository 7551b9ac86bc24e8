// Package pebbleguard keeps a failing disk under a Pebble database from ending the process.
package pebbleguard

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewOptions returns the options of a database without a write-ahead log, so only a flush makes a batch durable.
// reportFailure takes an error after which the database blocks for ever. It must not block.
func NewOptions(fileSystem vfs.FS, logger *slog.Logger, reportFailure func(error)) *pebble.Options {
	guard := engineLogger{logger, reportFailure}
	return &pebble.Options{FS: engineFileSystem{fileSystem, guard}, Logger: guard, DisableWAL: true, FormatMajorVersion: pebble.FormatColumnarBlocks}
}

// IsCorruption takes every error of pebble.Open for corruption except the operating system's,
// since no data must be discarded over a wrong permission or a full disk.
func IsCorruption(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return !isSystemError || errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err)
}

// SyncDirectory makes the names in path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// engineLogger adapts slog to pebble.Logger.
type engineLogger struct {
	logger        *slog.Logger
	reportFailure func(error)
}

func (l engineLogger) Infof(format string, values ...any) {
	l.logger.Debug(fmt.Sprintf(format, values...), "component", "pebble")
}

func (l engineLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...), "component", "pebble")
}

// Fatalf must not return, and must not end the process, which has other work.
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
		return SyncDirectory(f.FS, f.PathDir(path))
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
