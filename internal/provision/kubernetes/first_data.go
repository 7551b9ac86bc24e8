// Package kubernetes gives a store's volume the data of `ampgrant init`, exactly once.
//
// That data starts a new cluster. If lost volumes got it again, the stores would forget every cap and grant, and
// repeat old epochs. So it is in a secret, which is deleted before any store can run on it. See journal/containers.md.
package kubernetes

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const archiveKey = "data.tar.gz"

// Outcome says what InstallFirstData has done.
type Outcome string

// The outcomes.
const (
	OutcomeKept      Outcome = "The data directory exists, and is kept."
	OutcomeInstalled Outcome = "The first data is installed, and its secret is deleted."
	OutcomeRejoins   Outcome = "There is no first data, so the store will rejoin with an empty directory."
)

// InstallFirstData creates dataDirectory from the named secret, if that exists. It may be interrupted and repeated at any point.
// Once dataDirectory exists it needs no API server, so a store restarts while that is down.
func InstallFirstData(ctx context.Context, api *Client, secretName, dataDirectory string) (Outcome, error) {
	dataDirectory = filepath.Clean(dataDirectory)
	stagingDirectory := dataDirectory + ".first"
	if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
		return OutcomeKept, err
	}
	if _, err := os.Stat(stagingDirectory); errors.Is(err, fs.ErrNotExist) {
		data, err := api.getSecretData(ctx, secretName)
		if errors.Is(err, errNotFound) {
			return OutcomeRejoins, nil
		}
		if err != nil {
			return "", err
		}
		if err := extractArchive(data[archiveKey], stagingDirectory); err != nil {
			return "", fmt.Errorf("extract %s of secret %s: %w", archiveKey, secretName, err)
		}
	}
	if err := api.deleteSecret(ctx, secretName); err != nil && !errors.Is(err, errNotFound) {
		return "", err
	}
	return OutcomeInstalled, renameDurably(stagingDirectory, dataDirectory)
}

// extractArchive creates directory only once all of its files are on the disk.
func extractArchive(archive []byte, directory string) error {
	partialDirectory := directory + ".partial"
	if err := errors.Join(os.RemoveAll(partialDirectory), os.Mkdir(partialDirectory, 0o700)); err != nil {
		return err
	}
	root, err := os.OpenRoot(partialDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	content, err := gzip.NewReader(bytes.NewReader(archive))
	if err != nil {
		return err
	}
	for entries := tar.NewReader(content); ; {
		header, err := entries.Next()
		switch {
		case errors.Is(err, io.EOF):
			return renameDurably(partialDirectory, directory)
		case err == nil && header.Typeflag == tar.TypeReg:
			err = writeFile(root, header.Name, entries)
		}
		if err != nil {
			return err
		}
	}
}

func writeFile(root *os.Root, name string, content io.Reader) error {
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return err
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

// renameDurably syncs the volume before and after the rename.
func renameDurably(oldPath, newPath string) error {
	parent, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	defer parent.Close()
	if err := unix.Syncfs(int(parent.Fd())); err != nil {
		return fmt.Errorf("sync %s: %w", oldPath, err)
	}
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return parent.Sync()
}
