package operator

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxPrintedChangeCount keeps a new depot from filling the table.
const maxPrintedChangeCount = 10

func newRuleAuditCommand() *cobra.Command {
	s := new(session)
	var filter client.AuditFilter
	var options client.AuditExportOptions
	var isExport bool
	command := &cobra.Command{
		Use:   "audit [RULE]",
		Short: "Show or export who changed what and when",
		Long: `Show who changed what and when, newest first.

With --export, print every entry as a line of JSON, oldest first. Entries that the
store no longer has are reported by a line {"gap": ...} and on standard error.`,
		Example: `  ampgrant rule audit hot-panel
  ampgrant rule audit --token-id north-ops --limit 500
  ampgrant rule audit --export --follow --after 81234 >> audit.jsonl`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	flags := command.Flags()
	flags.StringVar(&filter.Token, "token-id", "", "only changes by the token with this `id`")
	flags.StringVar(&filter.Tier, "tier", "", "only changes of this `tier`'s rules; admin for topology and tokens")
	flags.Uint32Var(&filter.Limit, "limit", 50, "`count` of entries, at most 10000")
	flags.Uint64Var(&filter.Before, "before", 0, "only entries below this `number`")
	flags.BoolVar(&isExport, "export", false, "print all entries as JSON lines, oldest first")
	flags.Uint64Var(&options.After, "after", 0, "export the entries above this `number`")
	flags.BoolVar(&options.Follow, "follow", false, "export new entries until interrupted")
	for _, exportFlag := range []string{"export", "after", "follow"} {
		command.MarkFlagsMutuallyExclusive(exportFlag, "limit")
		command.MarkFlagsMutuallyExclusive(exportFlag, "before")
	}
	setFlagCompletion(command, "token-id", s.completeIDs(listTokenIDs))
	setFlagCompletion(command, "tier", completeChoices(wire.AuditTiers[:]...))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if len(arguments) > 0 {
			filter.Rule = arguments[0]
		}
		if isExport || options.Follow || flags.Changed("after") {
			filter.Limit = maxPageSize
			return s.exportAudit(ctx, filter, options)
		}
		page, err := s.api.ListAuditEntries(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(page, func(r *report) { r.addAuditPage(page) })
	})
}

func (s *session) exportAudit(ctx context.Context, filter client.AuditFilter, options client.AuditExportOptions) error {
	output := bufio.NewWriter(s.command.OutOrStdout())
	encoder := json.NewEncoder(output)
	options.OnRetry = func(err error) { printNotices(s.command, "retrying after: "+err.Error()) }
	err := s.api.ExportAuditEntries(ctx, filter, options, func(page *client.AuditExportPage) error {
		for _, gap := range page.Gaps {
			printNotices(s.command, describeGap(gap))
			if err := encoder.Encode(map[string]client.AuditGap{"gap": gap}); err != nil {
				return err
			}
		}
		for index := range page.Entries {
			if err := encoder.Encode(&page.Entries[index]); err != nil {
				return err
			}
		}
		return output.Flush()
	})
	// An interrupt is the normal end of --follow.
	if options.Follow && ctx.Err() != nil {
		return output.Flush()
	}
	return err
}

func describeGap(gap client.AuditGap) string {
	if gap.AfterNumber != 0 {
		return fmt.Sprintf("Entries of the %s tier from number %d to %d (%s) are missing.", gap.Tier, gap.AfterNumber+1, gap.ThroughNumber, gap.ThroughTime.Format(time.RFC3339))
	}
	return fmt.Sprintf("Entries of the %s tier up to number %d (%s) are no longer kept.", gap.Tier, gap.ThroughNumber, gap.ThroughTime.Format(time.RFC3339))
}

func (r *report) addAuditPage(page *client.AuditPage) {
	r.startTable("NUMBER", "TIME", "TOKEN", "ACTION", "SUBJECT", "VERSION", "NEW", "PREVIOUS")
	for _, entry := range page.Entries {
		saved := entry.Rule
		if entry.Action != "put_rule" {
			saved = nil
		}
		r.addRow(entry.Number, entry.Time.UTC().Format(time.RFC3339), entry.Token, entry.Action, entry.Subject, entry.Version,
			formatRule(saved), formatRule(entry.PreviousRule))
		printed := entry.Changes[:min(len(entry.Changes), maxPrintedChangeCount)]
		for _, change := range printed {
			r.addRow(" ", " ", " ", " ", change.Field, " ", formatChangedValue(change.New), formatChangedValue(change.Previous))
		}
		if count := len(entry.Changes) - len(printed) + entry.OmittedChangeCount; count > 0 {
			r.addRow(" ", " ", " ", " ", fmt.Sprintf("%d more; see --json", count), " ", " ", " ")
		}
	}
	for _, gap := range page.Gaps {
		r.addLine("%s", describeGap(gap))
	}
	if page.NextBefore != 0 {
		r.addLine("For older entries, add --before %d.", page.NextBefore)
	}
}

func formatChangedValue(value json.RawMessage) string {
	return cmp.Or(string(value), "-")
}
