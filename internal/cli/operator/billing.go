package operator

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	defaultBillingRowCount = 20
	billingStateUsage      = "pending, rejected or possibly_duplicated"
)

func newBillingCommand() *cobra.Command {
	return newGroupCommand("billing", "Inspect the billing outbox, and retry, export or discard its messages",
		newBillingStatusCommand(), newBillingListCommand(), newBillingExportCommand(),
		newBillingRetryCommand(), newBillingReleaseCommand(), newBillingDiscardCommand(), newBillingAuditCommand())
}

func addBillingPageFlags(command *cobra.Command, filter *client.BillingFilter) {
	command.Flags().StringVar(&filter.Charger, "charger", "", "only the charger with this `id`")
	command.Flags().IntVar(&filter.Limit, "limit", defaultBillingRowCount, "the most rows, up to 1000")
	command.Flags().StringVar(&filter.After, "after", "", "continue after the page that printed this `cursor`")
}

func (r *report) addNextPageHint(nextAfter string) {
	if nextAfter != "" {
		r.addLine("More follow with --after %q.", nextAfter)
	}
}

func formatOptionalTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Local().Format(time.RFC3339)
}

func newBillingStatusCommand() *cobra.Command {
	s := new(session)
	var filter client.BillingFilter
	command := &cobra.Command{Use: "status", Short: "Show the backlog, and the chargers that have one", Example: "  ampgrant billing status", Args: cobra.NoArgs}
	addBillingPageFlags(command, &filter)
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		status, err := s.api.GetBilling(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(status, func(r *report) { r.addBillingStatus(status) })
	})
}

func (r *report) addBillingStatus(status *client.BillingStatus) {
	r.addLine("Pending: %d, of which held: %d. Rejected: %d. Size: %.1f of %d MiB.",
		status.PendingCount, status.HeldCount, status.RejectedCount, float64(status.SizeBytes)/(1<<20), status.QuotaBytes>>20)
	r.addLine("Delivered from the outbox: %d, of which possibly duplicated: %d. Discarded: %d.",
		status.DeliveredCount, status.PossiblyDuplicatedCount, status.DiscardedCount)
	if !status.OldestPending.IsZero() {
		r.addLine("The oldest pending message was received at %s.", formatOptionalTime(status.OldestPending))
	}
	if status.HeldCount > 0 {
		r.addLine("The CSMS may have the held messages already. Compare them with it, then run 'ampgrant billing discard' or 'release'.")
	}
	if len(status.Queues) > 0 {
		r.startTable("CHARGER", "PENDING", "REJECTED", "HELD", "OLDEST PENDING", "ERROR")
	}
	for _, queue := range status.Queues {
		r.addRow(queue.Charger, queue.PendingCount, queue.RejectedCount, formatBool(queue.Held), formatOptionalTime(queue.OldestPending), queue.Error)
	}
	r.addNextPageHint(status.NextAfter)
}

func newBillingListCommand() *cobra.Command {
	s := new(session)
	var filter client.BillingFilter
	var state string
	command := &cobra.Command{
		Use: "list", Short: "List messages; only --json shows their payloads",
		Example: "  ampgrant billing list\n  ampgrant billing list --state pending --charger north-1 --json", Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&state, "state", string(client.BillingRejected), billingStateUsage)
	addBillingPageFlags(command, &filter)
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		list, err := s.api.ListBillingMessages(ctx, client.BillingState(state), filter)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) {
			r.startTable("CHARGER", "SEQUENCE", "RECEIVED", "ACTION", "MESSAGE ID", "TRANSACTION", "POSSIBLY DUPLICATED", "ERROR")
			for _, message := range list.Messages {
				r.addRow(message.Charger, message.Sequence, formatOptionalTime(message.Received), message.Action, message.MessageID, message.TransactionID,
					formatBool(message.PossiblyDuplicated), strings.TrimSpace(message.ErrorCode+" "+message.ErrorDescription))
			}
			r.addNextPageHint(list.NextAfter)
		})
	})
}

type billingExportResult struct {
	Path         string `json:"path"`
	MessageCount int    `json:"message_count"`
}

func newBillingExportCommand() *cobra.Command {
	s := new(session)
	filter := client.BillingFilter{Limit: client.MaxBillingPageCount}
	var state string
	command := &cobra.Command{
		Use: "export FILE", Short: "Save messages to a file, with one JSON object on each line",
		Long:    "Save messages to FILE, with mode 0600 because they hold drivers' id tags. FILE is replaced only by a complete export.",
		Example: "  ampgrant billing export rejected.jsonl", Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&state, "state", string(client.BillingRejected), billingStateUsage)
	command.Flags().StringVar(&filter.Charger, "charger", "", "only the charger with this `id`")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result := billingExportResult{Path: arguments[0]}
		if err := replacePrivateFile(result.Path, func(file io.Writer) (err error) {
			result.MessageCount, err = s.exportBilling(ctx, file, client.BillingState(state), filter)
			return err
		}); err != nil {
			return err
		}
		return s.printMessage(result, "Saved as %s. Messages: %d.", result.Path, result.MessageCount)
	})
}

func (s *session) exportBilling(ctx context.Context, file io.Writer, state client.BillingState, filter client.BillingFilter) (messageCount int, err error) {
	output := bufio.NewWriter(file)
	for hasMore := true; hasMore; hasMore = filter.After != "" {
		page, err := s.api.ListBillingMessages(ctx, state, filter)
		if err != nil {
			return 0, err
		}
		for _, message := range page.Messages {
			if err := json.NewEncoder(output).Encode(message); err != nil {
				return 0, err
			}
		}
		messageCount, filter.After = messageCount+len(page.Messages), page.NextAfter
	}
	return messageCount, output.Flush()
}

func newBillingAuditCommand() *cobra.Command {
	s := new(session)
	var filter client.BillingFilter
	command := &cobra.Command{Use: "audit", Short: "List who retried, discarded or released messages", Example: "  ampgrant billing audit", Args: cobra.NoArgs}
	addBillingPageFlags(command, &filter)
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		list, err := s.api.ListBillingChanges(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) {
			r.startTable("NUMBER", "TIME", "TOKEN", "ACTION", "CHARGER", "MESSAGES", "FIRST SEQUENCE", "LAST SEQUENCE")
			for _, change := range list.Changes {
				r.addRow(change.Number, formatOptionalTime(change.Time), change.TokenID, change.Action, change.Charger,
					change.MessageCount, change.FirstSequence, change.LastSequence)
			}
			r.addNextPageHint(list.NextAfter)
		})
	})
}
