package store

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	billingImportInterval = 100 * time.Millisecond
	// maxParallelImportCount lets the imports of a large fleet share their commits.
	maxParallelImportCount = 256
)

// HasMigratedBilling is as in records.Control.
func (c recordControl) HasMigratedBilling() bool {
	return readState(c.machine, (*state.State).HasMigratedBilling)
}

// importVersion4Billing returns once the outbox has the billing copies of earlier releases, or the term ends.
// A repeated import adds nothing, because no gateway can claim a queue before the last one is committed.
func (s *server) importVersion4Billing(term *leaderTerm) {
	for !readState(s.machine, (*state.State).HasMigratedBilling) && wait.Sleep(term.ctx, billingImportInterval) == nil {
		var isRestored bool
		pending := readState(s.machine, func(current *state.State) (billing []*wire.Version4Billing) {
			billing, isRestored = current.ListVersion4Billing()
			return billing
		})
		group, ctx := errgroup.WithContext(term.ctx)
		group.SetLimit(maxParallelImportCount)
		for _, billing := range pending {
			group.Go(func() error { return s.importChargerBilling(ctx, billing, isRestored) })
		}
		if group.Wait() == nil && len(pending) > 0 && term.commitEntry(term.ctx, &wire.Entry{HasImportedBilling: true}) == nil {
			s.node.Logger.Info("moved the billing copies of an earlier release to the outbox", "charger_count", len(pending))
		}
	}
}

func (s *server) importChargerBilling(ctx context.Context, billing *wire.Version4Billing, isRestored bool) error {
	converted := migrate.ConvertBilling(billing, time.Now())
	// Each message has a command of its own, so that an invalid one costs no other.
	commands := []*wire.ImportBillingMessages{{Aliases: converted.Aliases}}
	for _, message := range converted.Messages {
		commands = append(commands, &wire.ImportBillingMessages{Messages: []*wire.BillingMessage{message}, IsRestored: isRestored})
	}
	for _, command := range commands {
		if err := s.records.ImportBilling(ctx, billing.ChargerId, command); errors.Is(err, recordclient.ErrInvalid) {
			s.node.Logger.Error("the outbox refuses a billing copy of an earlier release", "charger", billing.ChargerId, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
