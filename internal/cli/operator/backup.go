package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

type backupResult struct {
	Path string `json:"path"`
}

// followFlags configure backup --follow.
type followFlags struct {
	isSet          bool
	metricsAddress string
	archive        archive.Config
}

func newClusterBackupCommand() *cobra.Command {
	s, follow := new(session), new(followFlags)
	command := &cobra.Command{
		Use:   "backup FILE | backup --follow DIR",
		Short: "Save all acknowledged writes to a file, or archive them continuously",
		Long: `Save all acknowledged writes to FILE, with mode 0600. FILE is replaced only by a complete backup.

With --follow, keep an archive in DIR until the command is stopped: backups, and the log after each.
It resumes where it has ended. 'ampgrant cluster restore DIR' then loses only its lag.`,
		Example: "  ampgrant cluster backup ampgrant.backup\n  ampgrant cluster backup --follow /var/lib/ampgrant-archive --metrics-listen 127.0.0.1:7441",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.BoolVar(&follow.isSet, "follow", false, "archive the log continuously")
	flags.StringVar(&follow.metricsAddress, "metrics-listen", "", "with --follow: `address` of /metrics (plain HTTP)")
	flags.IntVar(&follow.archive.KeptBaseCount, "keep-bases", archive.DefaultKeptBaseCount, "with --follow: `number` of backups to keep, with the log after them")
	flags.DurationVar(&follow.archive.BaseInterval, "base-interval", archive.DefaultBaseInterval, "with --follow: longest `duration` between two backups")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if follow.isSet {
			return s.followLog(ctx, arguments[0], follow)
		}
		for _, name := range []string{"metrics-listen", "keep-bases", "base-interval"} {
			if flags.Changed(name) {
				return newExitError(ExitUsage, "--%s needs --follow", name)
			}
		}
		return s.saveBackup(ctx, arguments[0])
	})
}

func (s *session) saveBackup(ctx context.Context, path string) error {
	if err := replacePrivateFile(path, func(file io.Writer) error { return s.newBackupSource().DownloadBackup(ctx, file) }); err != nil {
		return err
	}
	return s.printMessage(backupResult{Path: path}, "Saved the backup as %s.", path)
}

// replacePrivateFile durably replaces path by the complete output of write, with mode 0600.
func replacePrivateFile(path string, write func(io.Writer) error) error {
	targetPath, err := resolveBackupPath(path)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(targetPath, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(targetPath)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes an incomplete file.
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return archive.SyncDirectory(filepath.Dir(targetPath))
}

func (s *session) followLog(ctx context.Context, directory string, flags *followFlags) error {
	config := flags.archive
	if config.KeptBaseCount < 1 || config.BaseInterval < time.Second {
		return newExitError(ExitUsage, "--keep-bases %d must be at least 1, and --base-interval %v at least 1s", config.KeptBaseCount, config.BaseInterval)
	}
	process, err := node.Start(node.Options{Name: "archiver", MetricsAddress: flags.metricsAddress})
	if err != nil {
		return err
	}
	defer process.Close()
	config.Directory, config.Source, config.Logger, config.Registry = directory, s.newBackupSource(), process.Logger, process.Registry
	return archive.Run(ctx, config)
}

// backupSource applies the request timeout to each pause of a download, because a whole backup may take minutes.
type backupSource struct {
	*client.Client
	idleTimeout time.Duration
}

// newBackupSource takes over s.api.
func (s *session) newBackupSource() backupSource {
	s.api.HTTPClient.Timeout = 0
	return backupSource{s.api, s.connection.requestTimeout}
}

func (s backupSource) DownloadBackup(ctx context.Context, output io.Writer) error {
	if s.idleTimeout <= 0 {
		return s.Client.DownloadBackup(ctx, output)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.idleTimeout, func() {
		cancel(newExitError(ExitUnavailable, "no part of the backup has arrived for --request-timeout %v", s.idleTimeout))
	})
	defer timer.Stop()
	err := s.Client.DownloadBackup(ctx, progressWriter{output, func() { timer.Reset(s.idleTimeout) }})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

type progressWriter struct {
	output     io.Writer
	afterWrite func()
}

func (w progressWriter) Write(data []byte) (int, error) {
	defer w.afterWrite()
	return w.output.Write(data)
}

// resolveBackupPath returns the file that a backup replaces. A rename would replace a link or a pipe itself.
func resolveBackupPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		// filepath.Dir would clean LINK/.. to another directory than the kernel resolves.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		return filepath.Join(directory, name), err
	}
	info, err := os.Stat(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	if err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("FILE %q exists, and is neither a regular file nor a symbolic link to one", path)
	}
	return filepath.EvalSymlinks(path)
}
