package site

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const lockFileName = "site.lock"

// Lock is the exclusive lock of a site's machine. A process that holds it proves that
// no earlier one with the same id still runs, not even a paused one (D8).
type Lock struct {
	file *os.File
	id   []byte
}

// AcquireLock fails at once if another process holds the lock in directory. The file
// has a random value, so that the id outlasts a reboot and differs between machines.
func AcquireLock(directory string) (*Lock, error) {
	return acquireLock(directory, os.DirFS("/sys/class/net"))
}

func acquireLock(directory string, devices fs.FS) (*Lock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("another site process holds %s", file.Name())
	}
	lock := &Lock{file: file}
	if err == nil {
		err = renewClonedLock(file, devices)
	}
	if err == nil {
		lock.id, err = readLockID(file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return lock, nil
}

// readLockID includes the inode, because a copy of the file is another lock.
func readLockID(file *os.File) ([]byte, error) {
	content, err := io.ReadAll(file)
	if err == nil && len(content) == 0 {
		content = []byte(rand.Text() + "\n")
		err = writeDurably(file, content)
	}
	var info unix.Stat_t
	if err := errors.Join(err, unix.Fstat(int(file.Fd()), &info)); err != nil {
		return nil, err
	}
	id := sha256.Sum256(fmt.Appendf(content, "%d", info.Ino))
	return id[:], nil
}

func writeDurably(file *os.File, content []byte) error {
	directory, err := os.Open(filepath.Dir(file.Name()))
	if err != nil {
		return err
	}
	defer directory.Close()
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), directory.Sync())
}

// Release must follow the last frame to any charger.
func (l *Lock) Release() {
	l.file.Close()
}
