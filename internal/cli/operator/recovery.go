package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/store"
)

const recoveryHelp = `

Stop every old member first. Each --member gets a data directory on this host,
whose previous state is archived. Copy it to the member's host, or create one
member and add the others once it runs. Empty the directories of all other old
members before they start again.`

// restoreResult is the JSON output of restore. It has no Recovery after a refusal.
type restoreResult struct {
	*store.Recovery
	Plan *store.RestorePlan `json:"plan"`
}

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE|ARCHIVE --member NAME=ADDRESS=DIR... [--confirm-stopped]",
		Short: "Create a cluster from a backup or an archive, offline",
		Long: `Create a cluster from a backup file, or from the directory of 'cluster backup --follow'. A log in a DIR or
an --old-log that continues it is replayed too. Without --confirm-stopped, nothing is changed:
the command says what it would recover, and what may be lost.
No limit rises until 'ampgrant cluster confirm' is run with the token that this command prints.` + recoveryHelp,
		Example: "  ampgrant cluster restore /var/lib/ampgrant-archive --member store-1=10.0.0.1:7410=/var/lib/ampgrant --confirm-stopped",
		Args:    cobra.ExactArgs(1),
	}
	p, flags := new(printer), addRecoveryFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("member"))
	var oldDirectories []string
	var ignoresOldLogs bool
	command.Flags().StringArrayVar(&oldDirectories, "old-log", nil, "a further old member's data `directory`, or a copy of it; repeat for each")
	command.Flags().BoolVar(&ignoresOldLogs, "ignore-old-logs", false, "replay no data directory, and so undo the writes after the backup")
	return p.bindOfflineCommand(command, func(_ context.Context, arguments []string) error {
		members, err := parseRecoveredMembers(flags.memberTexts)
		if err != nil {
			return err
		}
		logDirectories, err := listLogDirectories(members, oldDirectories, ignoresOldLogs)
		if err != nil {
			return err
		}
		plan, err := store.PlanRestore(arguments[0], logDirectories, listDataDirectories(members)...)
		if err != nil {
			return errors.Join(flags.checkConfirmation(), err)
		}
		defer plan.Close()
		if refusal := flags.checkConfirmation(); refusal != nil {
			return cmp.Or(p.printResult(restoreResult{Plan: plan}, func(r *report) { r.addRestorePlan(plan, plan.RecordWarnings) }), refusal)
		}
		recovery, err := plan.Execute(members)
		if err != nil {
			return err
		}
		return p.printResult(restoreResult{&recovery, plan}, func(r *report) {
			r.addRestorePlan(plan, recovery.Warnings)
			r.addRecovery(recovery)
		})
	})
}

func listLogDirectories(members []store.RecoveredMember, oldDirectories []string, ignoresOldLogs bool) (directories []string, err error) {
	if ignoresOldLogs {
		if len(oldDirectories) > 0 {
			return nil, newExitError(ExitUsage, "--old-log and --ignore-old-logs exclude each other")
		}
		return nil, nil
	}
	for _, directory := range oldDirectories {
		if _, err := os.Stat(directory); err != nil {
			return nil, fmt.Errorf("--old-log: %w", err)
		}
	}
	return append(listDataDirectories(members), oldDirectories...), nil
}

func listDataDirectories(members []store.RecoveredMember) (directories []string) {
	for _, member := range members {
		directories = append(directories, member.DataDirectory)
	}
	return directories
}

func (r *report) addRestorePlan(plan *store.RestorePlan, recordWarnings []string) {
	r.addLine("Backup %s has revision %d. Archived log entries after it: %d.", plan.BackupPath, plan.BackupRevision, plan.ArchivedEntryCount)
	r.addRestoreWarnings(slices.Concat(plan.Warnings, recordWarnings))
	r.addSkippedDirectories(plan.SkippedDirectories)
	if plan.LogDirectory != "" {
		r.addLine("The log in %s continues it to revision %d.", plan.LogDirectory, plan.SourceRevision)
	}
	switch {
	case plan.IsProvenComplete:
		r.addLine("The logs of all members show that no acknowledged write is lost.")
	case plan.MayLackOnlyRecords:
		r.addLostRecords(plan.Verdict)
	default:
		r.addLine("Writes that were acknowledged from %s on may be lost.", plan.SourceTime.Format(time.RFC3339))
	}
	if len(plan.UnreadMembers) > 0 {
		r.addLine("Only the intact logs of %s could rule that out; give each as --old-log.", strings.Join(plan.UnreadMembers, ", "))
	}
}

func (r *report) addLostRecords(verdict store.Verdict) {
	r.addLine("No change of rules, topology or tokens is lost. Billing messages, energy records and history that were acknowledged from %s on may be lost.",
		verdict.SourceTime.Format(time.RFC3339))
}

func (r *report) addRestoreWarnings(warnings []string) {
	for _, warning := range warnings {
		r.addLine("Warning: %s.", warning)
	}
}

func (r *report) addSkippedDirectories(reasons map[string]string) {
	for _, directory := range slices.Sorted(maps.Keys(reasons)) {
		r.addLine("Skipped %s: %s.", directory, reasons[directory])
	}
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
	if recovery.MayLackWrites {
		r.addLine("Nothing proves that this state has every write. Until you have repeated the later changes of topology, rules and keys, " +
			"and run 'ampgrant cluster confirm', no limit rises and no lease is renewed.")
	} else {
		r.addLine("No limit rises until you run 'ampgrant cluster confirm'. Until then, earlier tokens can only read and add safety caps.")
	}
	if len(recovery.DisabledTokenIDs) > 0 {
		r.addLine("These tokens may have been revoked, and are disabled until 'ampgrant token enable' names them: %s.", strings.Join(recovery.DisabledTokenIDs, ", "))
	}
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
