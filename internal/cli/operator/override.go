package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/store"
)

// overrideResult is the JSON output of override. It has no Recovery after a refusal.
type overrideResult struct {
	*store.Recovery
	Plan *store.OverridePlan `json:"plan"`
}

func newClusterOverrideCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "override SOURCE_DIR... [--member NAME=ADDRESS=DIR]... [--confirm-stopped]",
		Short: "Create a cluster from the best remaining log, offline, when the other members will not return",
		Long: `Create a cluster from the best log, when recovery waits for members that will not return.

Give the data directories that are on this host. Without --confirm-stopped, nothing is
changed: the command says where the best log is, also if that is on another host, and what
may be lost. Without --member, the members of these directories form the new cluster.` + recoveryHelp,
		Example: "  ampgrant cluster override /var/lib/ampgrant\n  ampgrant cluster override /var/lib/ampgrant --confirm-stopped",
		Args:    cobra.MinimumNArgs(1),
	}
	p, flags := new(printer), addRecoveryFlags(command)
	var ignoresBetterLog bool
	command.Flags().BoolVar(&ignoresBetterLog, "ignore-better-log", false, "go on although another member reported a better log, because its disk is lost")
	return p.bindOfflineCommand(command, func(_ context.Context, directories []string) error {
		members, err := parseRecoveredMembers(flags.memberTexts)
		if err != nil {
			return err
		}
		plan, err := store.PlanOverride(directories)
		if err != nil {
			return err
		}
		refusal := flags.checkConfirmation()
		if plan.BetterMember != "" && !ignoresBetterLog {
			refusal = newExitError(ExitRefused, "%s has a better log; run this command on its host, or add --ignore-better-log if its disk is lost", plan.BetterMember)
		}
		if refusal != nil {
			return cmp.Or(p.printResult(overrideResult{Plan: plan}, func(r *report) { r.addOverridePlan(plan, plan.RecordWarnings) }), refusal)
		}
		if len(members) == 0 {
			members = plan.DefaultMembers
		}
		recovery, err := plan.Execute(members)
		if err != nil {
			return err
		}
		return p.printResult(overrideResult{&recovery, plan}, func(r *report) {
			r.addOverridePlan(plan, recovery.Warnings)
			r.addRecovery(recovery)
			for _, log := range plan.Logs {
				if !slices.ContainsFunc(members, func(member store.RecoveredMember) bool { return member.Name == log.Name }) {
					r.addLine("%s is no longer a member. To bring it back, empty its data directory and run 'ampgrant cluster add %[1]s ADDRESS'.", log.Name)
				}
			}
		})
	})
}

func (r *report) addOverridePlan(plan *store.OverridePlan, recordWarnings []string) {
	r.startTable("MEMBER", "LOG ENDS AT", "KNOWN FROM")
	for _, log := range plan.Logs {
		if log.End == nil {
			r.addRow(log.Name, "unknown", "")
		} else {
			r.addRow(log.Name, fmt.Sprintf("term %d, index %d", log.End.Term, log.End.Index), cmp.Or(log.DataDirectory, "its last report"))
		}
	}
	r.addSkippedDirectories(plan.SkippedDirectories)
	r.addRestoreWarnings(recordWarnings)
	r.addLine("The best log on this host is that of %s. It ends at revision %d.", plan.Source.Name, plan.SourceRevision)
	switch {
	case plan.IsProvenComplete:
		r.addLine("It holds every acknowledged write.")
	case plan.IsComplete:
		r.addLine("It holds every acknowledged write, unless one of the disks above was rolled back or a member was rejoining.")
	case plan.MayLackOnlyRecords:
		r.addLostRecords(plan.Verdict)
	default:
		r.addLine("Writes that were acknowledged from %s on may be lost: rules, topology changes, token revocations and billing messages.", plan.SourceTime.Format(time.RFC3339))
	}
}
