package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// volumeSize is that of a sparse file.
const volumeSize = "8G"

// Requests of ioctl(2), from linux/fs.h.
const (
	ioctlFreeze = 0xC0045877
	ioctlThaw   = 0xC0045878
)

// moveToVolume mounts a new file system on directory and moves its content
// there, so that freezing it stalls nothing else. It needs root.
func moveToVolume(ctx context.Context, directory string) error {
	imagePath, contentDirectory := directory+".img", directory+".content"
	if err := errors.Join(os.Rename(directory, contentDirectory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	for _, arguments := range [][]string{
		{"mkfs.ext4", "-q", "-E", "lazy_journal_init=1", "-d", contentDirectory, imagePath, volumeSize},
		{"mount", "-o", "loop,noinit_itable", imagePath, directory},
	} {
		if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", arguments, err, output)
		}
	}
	return errors.Join(os.RemoveAll(contentDirectory), os.Remove(filepath.Join(directory, "lost+found")))
}

// isMountPoint reports whether directory and its parent are on different devices.
func isMountPoint(directory string) bool {
	var own, parent unix.Stat_t
	return unix.Stat(directory, &own) == nil && unix.Stat(filepath.Dir(directory), &parent) == nil && own.Dev != parent.Dev
}

// unmountVolume does nothing for a directory without a volume. The image remains.
func unmountVolume(directory string) error {
	if !isMountPoint(directory) {
		return nil
	}
	return unix.Unmount(directory, unix.MNT_DETACH)
}

// freezeFileSystem blocks all writes to the volume at directory for duration.
func freezeFileSystem(ctx context.Context, directory string, duration time.Duration) error {
	// On any other directory, the request would freeze the machine's own disk.
	if !isMountPoint(directory) {
		return fmt.Errorf("directory %q is not a mount point", directory)
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.IoctlSetInt(int(file.Fd()), ioctlFreeze, 0); err != nil {
		return fmt.Errorf("freeze %s: %w", directory, err)
	}
	sleepErr := wait.Sleep(ctx, duration)
	return errors.Join(sleepErr, unix.IoctlSetInt(int(file.Fd()), ioctlThaw, 0))
}
