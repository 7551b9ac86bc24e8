package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// findOwner returns the owner of path, or of its nearest ancestor that exists.
func findOwner(path string) (*syscall.Stat_t, error) {
	info, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return findOwner(parent)
	}
	if err != nil {
		return nil, err
	}
	return info.Sys().(*syscall.Stat_t), nil
}

// transferRootFiles gives owner what root has created in directory. The store runs as
// the directory's owner, and could not open the files of a recovery that ran under sudo.
func transferRootFiles(directory string, owner *syscall.Stat_t) error {
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	// The owner can replace any entry with a symbolic link, which os.Root does not follow outside.
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		// A file with a second link was not created here.
		if file := info.Sys().(*syscall.Stat_t); file.Uid != 0 || !entry.IsDir() && file.Nlink > 1 {
			return nil
		}
		return root.Lchown(path, int(owner.Uid), int(owner.Gid))
	})
}

// CreateDirectoryLike creates dataDirectory, unless it exists, with the owner of templateDirectory.
func CreateDirectoryLike(dataDirectory, templateDirectory string) error {
	owner, err := findOwner(templateDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(dataDirectory), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(dataDirectory, 0o700); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return transferRootFiles(dataDirectory, owner)
}
