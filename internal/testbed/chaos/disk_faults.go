package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const corruptByteCount = 16

func (i *injection) wipeDisk(ctx context.Context) error {
	return i.damageDisk(ctx, func(store *node) error {
		i.logStep("wipe the disk of %s", store.Name)
		return clearDirectory(store.DataDirectory)
	})
}

func (i *injection) corruptDisk(ctx context.Context) error {
	return i.damageDisk(ctx, func(store *node) error {
		recordsPath := filepath.Join(store.DataDirectory, "records")
		return errors.Join(i.corruptFile(store, store.DataDirectory, recordsPath), i.corruptFile(store, recordsPath, ""))
	})
}

func (i *injection) damageDisk(ctx context.Context, damage func(store *node) error) error {
	store, err := i.drawStore(ctx)
	if err != nil {
		return err
	}
	if err := i.apply("kill", (*node).Kill, store); err != nil {
		return err
	}
	if err := damage(store); err != nil {
		return err
	}
	return i.startOnDamagedDisk(store)
}

// startOnDamagedDisk also reboots the store's machine half of the time.
func (i *injection) startOnDamagedDisk(store *node) error {
	if i.drawBool() {
		if err := i.clearRuntimeDirectories(store); err != nil {
			return err
		}
	}
	return i.apply("start", (*node).Start, store)
}

// corruptFile truncates a random file in directory and outside skippedPath, or inverts some
// of its bytes, within the part that is not preallocated zeros.
func (i *injection) corruptFile(store *node, directory, skippedPath string) error {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if path == skippedPath {
			return filepath.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, index := range i.random.Perm(len(paths)) {
		data, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		usedLength := len(bytes.TrimRight(data, "\x00"))
		if usedLength == 0 {
			continue
		}
		offset := i.random.IntN(usedLength)
		if i.drawBool() {
			i.logStep("truncate %s of %s from %d to %d bytes", filepath.Base(paths[index]), store.Name, usedLength, offset)
			return os.Truncate(paths[index], int64(offset))
		}
		i.logStep("invert bytes from offset %d of %d in %s of %s", offset, usedLength, filepath.Base(paths[index]), store.Name)
		for position := offset; position < min(offset+corruptByteCount, usedLength); position++ {
			data[position] ^= 0xff
		}
		return os.WriteFile(paths[index], data, 0o600)
	}
	return fmt.Errorf("directory %q has no file with data", directory)
}

func (i *injection) rollBackDisk(ctx context.Context) error {
	store, err := i.drawStore(ctx)
	if err != nil {
		return err
	}
	if err := i.killAndRollBack(ctx, store); err != nil {
		return err
	}
	return i.startOnDamagedDisk(store)
}

// killAndRollBack copies the store's disk, lets the store acknowledge more
// writes, kills it and restores the copy.
func (i *injection) killAndRollBack(ctx context.Context, store *node) (err error) {
	copyDirectory := store.DataDirectory + ".old"
	defer func() { err = errors.Join(err, os.RemoveAll(copyDirectory)) }()
	i.logStep("copy the disk of %s", store.Name)
	if err := store.Pause(); err != nil {
		return err
	}
	if err := errors.Join(os.CopyFS(copyDirectory, os.DirFS(store.DataDirectory)), store.Resume()); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, i.drawDuration(time.Second, maxBriefDuration)); err != nil {
		return err
	}
	if err := i.apply("kill and roll back", (*node).Kill, store); err != nil {
		return err
	}
	if err := clearDirectory(store.DataDirectory); err != nil {
		return err
	}
	return os.CopyFS(store.DataDirectory, os.DirFS(copyDirectory))
}

// clearDirectory keeps the directory itself, which may be a mount point.
func clearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// fillDisk limits the size of the store's files to 0, which needs no privilege.
// Its writes then fail with EFBIG where a full disk gives ENOSPC. The store may
// exit, and is then restarted as a service manager would.
func (i *injection) fillDisk(ctx context.Context) error {
	store, err := i.drawStore(ctx)
	if err != nil {
		return err
	}
	i.toleratedExit.Store(store)
	defer i.toleratedExit.Store(nil)
	i.logStep("fail the disk writes of %s", store.Name)
	pid, original := store.GetPID(), unix.Rlimit{}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &original); err != nil {
		return fmt.Errorf("read the file size limit of %s: %w", store.Name, err)
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil); err != nil {
		return fmt.Errorf("set the file size limit of %s: %w", store.Name, err)
	}
	if err := wait.Sleep(ctx, i.drawDuration(time.Second, maxBriefDuration)); err != nil {
		return err
	}
	if store.IsRunning() {
		i.logStep("let the disk writes of %s succeed", store.Name)
		return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &original, nil)
	}
	return i.apply("start", (*node).Start, store)
}

// slowDisk freezes the store's file system, either once for up to longer than a
// lease, or repeatedly with just enough time in between to make progress.
func (i *injection) slowDisk(ctx context.Context) error {
	store, err := i.drawStore(ctx)
	if err != nil {
		return err
	}
	stallCount, stallDuration := 1, i.drawPartitionDuration()
	if i.drawBool() {
		stallCount, stallDuration = 10, i.drawDuration(20*time.Millisecond, 500*time.Millisecond)
	}
	i.logStep("stall the disk of %s %d times for %v", store.Name, stallCount, stallDuration)
	for range stallCount {
		if err := errors.Join(freezeFileSystem(ctx, store.DataDirectory, stallDuration), wait.Sleep(ctx, 5*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}
