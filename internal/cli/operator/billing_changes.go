package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// billingRequestCount is how many chargers are changed at once.
const billingRequestCount = 8

type billingChangeResult struct {
	ChangedCount uint64 `json:"changed_count"`
}

func newBillingRetryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "retry (--charger ID [--sequence N] | --all)", Short: "Send rejected messages to the CSMS again",
		Example: "  ampgrant billing retry --charger north-1\n  ampgrant billing retry --all",
	}
	return bindQueueChange(command, client.BillingRetry, "Messages queued again: %d.", func(queue client.BillingQueue) bool { return queue.RejectedCount > 0 })
}

func newBillingReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "release (--charger ID | --all)", Short: "After a restore, let held messages go to the CSMS",
		Long:    "Let held messages go to the CSMS, which may have received them before the restore. Discard those first.",
		Example: "  ampgrant billing release --all",
	}
	return bindQueueChange(command, client.BillingRelease, "Messages released: %d.", func(queue client.BillingQueue) bool { return queue.Held })
}

// bindQueueChange makes command apply action to one charger, or to all for which isAffected holds.
func bindQueueChange(command *cobra.Command, action client.BillingAction, resultFormat string, isAffected func(client.BillingQueue) bool) *cobra.Command {
	s, change := new(session), client.BillingChange{Action: action}
	var isAll bool
	var sequence uint64
	command.Args = cobra.NoArgs
	command.Flags().StringVar(&change.Charger, "charger", "", "the charger with this `id`")
	command.Flags().BoolVar(&isAll, "all", false, "every charger")
	if action == client.BillingRetry {
		command.Flags().Uint64Var(&sequence, "sequence", 0, "only the charger's message with this `number`")
	}
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		if command.Flags().Changed("sequence") {
			change.Sequences = []uint64{sequence}
		}
		if isAll == (change.Charger != "") || isAll && change.Sequences != nil {
			return newExitError(ExitUsage, "give either --charger or --all, and --sequence only with --charger")
		}
		changes := []client.BillingChange{change}
		if isAll {
			chargerIDs, err := s.listBillingChargers(ctx, isAffected)
			if err != nil {
				return err
			}
			changes = nil
			for _, change.Charger = range chargerIDs {
				changes = append(changes, change)
			}
		}
		return s.applyBillingChanges(ctx, changes, resultFormat)
	})
}

func (s *session) listBillingChargers(ctx context.Context, isAffected func(client.BillingQueue) bool) (chargerIDs []string, err error) {
	filter := client.BillingFilter{Limit: client.MaxBillingPageCount}
	for hasMore := true; hasMore; hasMore = filter.After != "" {
		page, err := s.api.GetBilling(ctx, filter)
		if err != nil {
			return nil, err
		}
		for _, queue := range page.Queues {
			if isAffected(queue) {
				chargerIDs = append(chargerIDs, queue.Charger)
			}
		}
		filter.After = page.NextAfter
	}
	return chargerIDs, nil
}

func (s *session) applyBillingChanges(ctx context.Context, changes []client.BillingChange, resultFormat string) error {
	var changedCount atomic.Uint64
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(billingRequestCount)
	for _, change := range changes {
		requests.Go(func() error {
			count, err := s.api.ChangeBilling(ctx, change)
			changedCount.Add(count)
			return err
		})
	}
	switch err := requests.Wait(); {
	case err != nil && changedCount.Load() > 0:
		return markPartialChange(fmt.Errorf("stopped after at least %d messages; repeat the command for the rest: %w", changedCount.Load(), err))
	case err != nil:
		return err
	}
	return s.printMessage(billingChangeResult{changedCount.Load()}, resultFormat, changedCount.Load())
}

func newBillingDiscardCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use: "discard FILE", Short: "Delete the rejected or held messages that are in an export",
		Long: `Delete the messages in FILE, which 'billing export' has written, so that a copy of each remains.
Remove the lines of those that should stay. A pending message is deleted only if a restore brought
it back and its queue is still held.`,
		Example: "  ampgrant billing discard rejected.jsonl", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, arguments []string) error {
		changes, err := readDiscards(arguments[0])
		if err != nil {
			return err
		}
		return s.applyBillingChanges(ctx, changes, "Messages discarded: %d.")
	})
}

// readDiscards reads the whole export before anything is deleted.
func readDiscards(path string) (changes []client.BillingChange, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	actions := map[client.BillingState]client.BillingAction{client.BillingRejected: client.BillingDiscard, client.BillingPending: client.BillingDiscardHeld}
	decoder := json.NewDecoder(file)
	for number := 1; ; number++ {
		var message client.BillingMessage
		switch err := decoder.Decode(&message); {
		case errors.Is(err, io.EOF):
			return changes, nil
		case err != nil:
			return nil, newExitError(ExitRefused, "%s: message %d: %v", path, number, err)
		case message.Charger == "" || message.Sequence == 0 || actions[message.State] == "":
			return nil, newExitError(ExitRefused, "%s: message %d needs a charger, a sequence, and the state rejected or pending", path, number)
		}
		if last := len(changes) - 1; last < 0 || changes[last].Charger != message.Charger || changes[last].Action != actions[message.State] {
			changes = append(changes, client.BillingChange{Action: actions[message.State], Charger: message.Charger})
		}
		change := &changes[len(changes)-1]
		change.Sequences = append(change.Sequences, message.Sequence)
	}
}
