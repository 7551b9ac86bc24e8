package operator

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxPageSize is the API's limit.
const maxPageSize = 10_000

func newRuleCommand() *cobra.Command {
	return newGroupCommand("rule", "List, set, apply and delete rules",
		newRuleListCommand(), newRuleGetCommand(), newRuleSetCommand(), newRuleApplyCommand(),
		newRuleDeleteCommand(), newRuleStatusCommand(), newRuleAuditCommand(), newRuleHistoryCommand(), newRuleExportCommand())
}

func addTierFlag(command *cobra.Command, tier *client.Tier, usage string) {
	command.Flags().StringVar((*string)(tier), "tier", "", usage)
	setFlagCompletion(command, "tier", completeChoices(string(client.TierSafety), string(client.TierUtility), string(client.TierOperator)))
}

// bindRuleQuery makes command pass the rules that its flags select to printRules.
func (s *session) bindRuleQuery(command *cobra.Command, printRules func(rules.File) error) *cobra.Command {
	filter := client.RuleFilter{Limit: maxPageSize}
	addTierFlag(command, &filter.Tier, "only rules of this `tier`")
	command.Flags().StringVar(&filter.Depot, "depot", "", "only rules that apply in the depot with this `id`")
	command.Flags().StringVar(&filter.Charger, "charger", "", "only rules that apply to the charger with this `id`")
	command.Flags().StringVar(&filter.IDPrefix, "prefix", "", "only rules whose id has this `prefix`")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	setFlagCompletion(command, "charger", s.completeIDs(listChargerIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		entries, err := s.api.ListAllRules(ctx, filter)
		if err != nil {
			return err
		}
		return printRules(rules.File{Rules: entries})
	})
}

func newRuleListCommand() *cobra.Command {
	s := new(session)
	return s.bindRuleQuery(&cobra.Command{
		Use:     "list",
		Short:   "List rules",
		Example: "  ampgrant rule list --depot north\n  ampgrant rule list --tier safety --json",
		Args:    cobra.NoArgs,
	}, func(file rules.File) error {
		return s.printResult(file, func(r *report) { r.addRules(file.Rules) })
	})
}

func newRuleExportCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	return s.bindRuleQuery(&cobra.Command{
		Use:     "export",
		Short:   "Print rules as a file for 'rule apply'",
		Example: "  ampgrant rule export > rules.yaml",
		Args:    cobra.NoArgs,
	}, func(file rules.File) error {
		for index := range file.Rules {
			file.Rules[index].Version = 0
		}
		const chunkLength = 100
		return printDocument(&s.printer, file.Rules, chunkLength, func(entries []rules.Entry) any { return rules.File{Rules: entries} })
	})
}

func newRuleGetCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:               "get RULE",
		Short:             "Show one rule",
		Example:           "  ampgrant rule get hot-panel",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}, func(ctx context.Context, arguments []string) error {
		entry, err := s.api.GetRule(ctx, arguments[0])
		if err != nil {
			return err
		}
		return s.printResult(entry, func(r *report) { r.addRules([]client.RuleEntry{*entry}) })
	})
}

func newRuleStatusCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use:               "status RULE",
		Short:             "Show whether a rule is enforced, or which chargers block it",
		Example:           "  ampgrant rule status hot-panel\n  ampgrant rule status hot-panel --wait --wait-timeout 40s",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	s.addWaitFlags(command)
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		startTime := time.Now()
		status, err := s.api.GetRuleStatus(ctx, arguments[0], s.getWaitTimeout())
		if err != nil {
			return err
		}
		if status, err = s.continueWait(ctx, status, startTime); err != nil {
			return err
		}
		err = s.printResult(status, func(r *report) {
			r.startTable("RULE", "VERSION", "STATUS", "ACTIVE DEPOTS", "PENDING DEPOTS")
			r.addRow(status.ID, status.Version, status.Status, status.DepotCount, len(status.PendingDepots))
			r.addCapScope(status)
			r.addBaseLoadExcesses(status.BaseLoadExcesses)
			r.addPendingDepots(status.PendingDepots)
			r.addSecured(status)
		})
		return cmp.Or(err, s.checkWaitResult(status))
	})
}

func (r *report) addSecured(status *client.RuleStatus) {
	switch {
	case status.Secured == nil:
	case *status.Secured && len(status.BaseLoadExcesses) > 0:
		r.addLine("The next start is secured for the chargers only: no cut of theirs lowers a base load.")
	case *status.Secured:
		r.addLine("The next start is secured: the caps will hold from its first instant, even through an outage.")
	default:
		r.addLine("The next start is not secured.")
		if slices.ContainsFunc(status.UnsecuredDepots, isUninformed) {
			r.addLine("Chargers are told of a cap from 25 h before its start.")
		}
		r.startTable("DEPOT", "UNCONFIRMED CHARGERS")
		for _, depot := range status.UnsecuredDepots {
			r.addRow(depot.ID, cmp.Or(strings.Join(depot.UnconfirmedChargers, ", "), "-"))
		}
	}
}
