package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/store"
)

const recoveryHelp = `

Stop every old member first. Each --member gets a data directory on this host,
whose previous state is archived. Copy it to the member's host, or create one
member and add the others once it runs. Empty the directories of all other old
members before they start again.`

type backupResult struct {
	Path string `json:"path"`
}

func newClusterBackupCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "backup FILE",
		Short:   "Save all acknowledged writes to a file",
		Long:    "Save all acknowledged writes to FILE, with mode 0600. FILE is replaced only by a complete backup.",
		Example: "  ampgrant cluster backup ampgrant.backup",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, arguments []string) error {
		path := arguments[0]
		targetPath, err := resolveBackupPath(path)
		if err != nil {
			return err
		}
		file, err := renameio.NewPendingFile(targetPath, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(targetPath)))
		if err != nil {
			return err
		}
		defer file.Cleanup() //nolint:errcheck // It only removes an incomplete file.
		if err := s.api.DownloadBackup(ctx, file); err != nil {
			return err
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		if err := syncDirectory(filepath.Dir(targetPath)); err != nil {
			return err
		}
		return s.printMessage(backupResult{Path: path}, "Saved the backup as %s.", path)
	})
}

// syncDirectory makes a rename in path durable, unless the user cannot read path or its file system has no such call.
func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err == nil {
		defer directory.Close()
		err = directory.Sync()
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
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

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE --member NAME=ADDRESS=DIR... --confirm-stopped",
		Short: "Create a cluster from a backup, offline",
		Long: `Create a cluster from a backup. Later writes are lost, except for the revocations in each DIR.
No limit rises until 'ampgrant cluster confirm' is run with the token that this command prints.` + recoveryHelp,
		Example: "  ampgrant cluster restore ampgrant.backup --member store-1=10.0.0.1:7410=/var/lib/ampgrant --confirm-stopped",
		Args:    cobra.ExactArgs(1),
	}
	p, flags := new(printer), addRecoveryFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("member"))
	return p.bindOfflineCommand(command, func(_ context.Context, arguments []string) error {
		members, err := parseRecoveredMembers(flags.memberTexts)
		if err := cmp.Or(err, flags.checkConfirmation()); err != nil {
			return err
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		recovery, err := store.RestoreBackup(file, members)
		if err != nil {
			return err
		}
		return p.printResult(recovery, func(r *report) { r.addRecovery(recovery) })
	})
}

// recoveryFlags are common to restore and override.
type recoveryFlags struct {
	memberTexts []string
	isConfirmed bool
}

func addRecoveryFlags(command *cobra.Command) *recoveryFlags {
	flags := new(recoveryFlags)
	command.Flags().StringArrayVar(&flags.memberTexts, "member", nil, "a member of the new cluster as `NAME=ADDRESS=DIR`; repeat for each")
	command.Flags().BoolVar(&flags.isConfirmed, "confirm-stopped", false, "attest that every member of the old cluster is stopped")
	return flags
}

func (f *recoveryFlags) checkConfirmation() error {
	if !f.isConfirmed {
		return newExitError(ExitRefused, "two running clusters can overdraw a circuit; stop every old member, and add --confirm-stopped")
	}
	return nil
}

func (r *report) addRecovery(recovery store.Recovery) {
	r.addLine("Created cluster %s from revision %d. Start all its members.", recovery.ClusterID, recovery.RecoveredRevision)
	r.addLine("No limit rises until you have repeated the later changes of topology, safety rules and tokens, and run 'ampgrant cluster confirm'.")
	r.addLine("Until then these tokens can only read and add safety caps: %s.", strings.Join(recovery.TokenIDs, ", "))
	r.addLine("Use this new admin token, which is shown only once: %s", recovery.Token)
	for _, directory := range recovery.ArchiveDirectories {
		r.addLine("Archived the previous state in %s.", directory)
	}
}

func parseRecoveredMembers(texts []string) ([]store.RecoveredMember, error) {
	var members []store.RecoveredMember
	for _, text := range texts {
		fields := strings.SplitN(text, "=", 3)
		if len(fields) != 3 || fields[2] == "" {
			return nil, newExitError(ExitUsage, "--member %q must have the form NAME=ADDRESS=DIR", text)
		}
		member, err := parseMember(fields[0], fields[1])
		if err != nil {
			return nil, err
		}
		directory, err := filepath.Abs(fields[2])
		if err != nil {
			return nil, err
		}
		members = append(members, store.RecoveredMember{Name: member.Name, Address: member.Address, DataDirectory: directory})
	}
	return members, nil
}
