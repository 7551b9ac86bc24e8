package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	stagingName    = "raft.staging"
	replacedName   = "raft.replaced"
	supersededName = "superseded"
)

// ErrSuperseded marks the state of a cluster that a restore or override has replaced, or of an abandoned one.
var ErrSuperseded = errors.New("another cluster has replaced this member's cluster")

// GetStagingPath returns where to create the data directory that StartReplacement takes.
func (d *Directory) GetStagingPath() string {
	return filepath.Join(d.path, stagingName)
}

// StartReplacement puts the staged Raft state in place. Until CommitReplacement,
// AbortReplacement or the next Lock undoes that.
func (d *Directory) StartReplacement() error {
	if err := os.Rename(d.getPath(), filepath.Join(d.path, replacedName)); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(d.GetStagingPath(), raftName), d.getPath()); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(d.GetStagingPath()), syncDirectory(d.path))
}

// CommitReplacement returns the new path of the replaced state, or "" if there was none.
// That state is marked as superseded, because its successor may acknowledge writes.
func (d *Directory) CommitReplacement() (archivePath string, err error) {
	replacedPath := filepath.Join(d.path, replacedName)
	if isEmpty := os.Remove(replacedPath) == nil; !isEmpty {
		archivePath = filepath.Join(d.path, "archive-"+time.Now().UTC().Format("20060102T150405.000"))
		if err = os.Rename(replacedPath, archivePath); err == nil {
			_ = releasePreallocatedSpace(archivePath) // The replacement is valid without it.
			err = writeSupersededFile(archivePath, "a restore or override has archived this state")
		}
	}
	return archivePath, errors.Join(err, syncDirectory(d.path))
}

// AbortReplacement does nothing unless a replacement is staged or started.
func (d *Directory) AbortReplacement() error {
	if err := os.RemoveAll(d.GetStagingPath()); err != nil {
		return err
	}
	replacedPath := filepath.Join(d.path, replacedName)
	if _, err := os.Stat(replacedPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.RemoveAll(d.getPath()); err != nil {
		return err
	}
	return errors.Join(os.Rename(replacedPath, d.getPath()), syncDirectory(d.path))
}

// MarkSuperseded makes Load fail from now on, and returns that error. Read still works.
func (d *Directory) MarkSuperseded(evidence string) error {
	if err := writeSupersededFile(d.getPath(), evidence); err != nil {
		return fmt.Errorf("%w (%s); record that: %w", ErrSuperseded, evidence, err)
	}
	return d.CheckSuperseded()
}

func writeSupersededFile(raftPath, evidence string) error {
	return errors.Join(renameio.WriteFile(filepath.Join(raftPath, supersededName), []byte(evidence), 0o600, renameio.WithTempDir(raftPath)), syncDirectory(raftPath))
}

// CheckSuperseded returns ErrSuperseded after MarkSuperseded.
func (d *Directory) CheckSuperseded() error {
	evidence, err := os.ReadFile(d.getPath(supersededName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("%w (%s); to rejoin, delete %s and run 'ampgrant cluster add'; to return to this data, run 'ampgrant cluster override' on it",
		ErrSuperseded, evidence, d.getPath())
}
