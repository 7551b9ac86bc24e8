// Package recordstate applies the record store's log entries to its collections, its billing outbox, its energy records and its events.
package recordstate

import (
	"errors"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
)

// The format versions of the entries, the keys and the exports. A database has the highest version of its entries.
const (
	// FirstFormatVersion is that of cluster version 5. Later format versions equal the cluster version.
	FirstFormatVersion uint32 = 1
	// FormatVersion is the highest that this build supports.
	FormatVersion = wire.Version
)

// SelectFormatVersion returns the version for the next entry of a database with storedVersion. It never falls.
func SelectFormatVersion(storedVersion, clusterVersion uint32) uint32 {
	if clusterVersion <= migrate.Version5 {
		return storedVersion
	}
	return max(storedVersion, clusterVersion)
}

// CheckVersion refuses data of a later release.
func CheckVersion(subject string, formatVersion uint32) error {
	if formatVersion == 0 || formatVersion > FormatVersion {
		return fmt.Errorf("%s has format_version %d; this program reads up to version %d", subject, formatVersion, FormatVersion)
	}
	return nil
}

// Validate must accept a command before it is proposed.
func Validate(command *wire.RecordCommand) error {
	switch {
	case command.GetBatch() != nil:
		return collection.Validate(command.GetBatch())
	case command.GetBilling() != nil:
		return outbox.Validate(command.GetBilling())
	case command.GetEnergy() != nil:
		return energy.Validate(command.GetEnergy())
	case command.GetEvents() != nil:
		return eventlog.Validate(command.GetEvents())
	}
	return errors.New("the command is of a kind that this build does not know")
}

// AddsData reports whether command should be refused while the disk is nearly full.
func AddsData(command *wire.RecordCommand) bool {
	if batch := command.GetBatch(); batch != nil {
		return collection.AddsData(batch)
	}
	return command.GetBilling().GetAppendMessage() != nil || command.GetBilling().GetImportMessages() != nil || command.IsOwnerReport()
}

// Effects is the output of one entry.
type Effects struct {
	// Results has one element for each command.
	Results []*wire.RecordResult
	// Billing is for outbox.Index.Update.
	Billing []outbox.Effects
}

// Apply applies entry. After an error, store may hold a part of it.
func Apply(store kv.Writer, entry *wire.RecordEntry) (Effects, error) {
	effects := Effects{Results: make([]*wire.RecordResult, len(entry.Commands))}
	if err := CheckVersion("the record entry", entry.FormatVersion); err != nil {
		return effects, err
	}
	environment := outbox.Environment{FormatVersion: entry.FormatVersion, UnixMicros: entry.UnixMicros, QuotaBytes: entry.BillingQuotaBytes}
	eventRetention := eventlog.DefaultRetention
	eventRetention.MaxUnixMicros = entry.RetentionUnixMicros
	for index, command := range entry.Commands {
		var err error
		if batch := command.GetBatch(); batch != nil {
			effects.Results[index], err = applyBatch(store, batch)
		} else if billing := command.GetBilling(); billing != nil {
			var billingEffects outbox.Effects
			billingEffects, err = outbox.Apply(store, environment, billing)
			effects.Results[index], effects.Billing = billingEffects.Result, append(effects.Billing, billingEffects)
		} else if report := command.GetEnergy(); report != nil {
			effects.Results[index], err = &wire.RecordResult{}, energy.Apply(store, entry.FormatVersion, energy.DefaultRetention, report)
		} else if report := command.GetEvents(); report != nil {
			effects.Results[index], err = &wire.RecordResult{}, eventlog.Apply(store, entry.FormatVersion, eventRetention, report)
		} else if removals := command.GetRemovals(); removals != nil {
			effects.Results[index], err = &wire.RecordResult{}, applyRemovals(store, entry.FormatVersion, removals)
		} else if ends := command.GetRuleEnds(); ends != nil {
			effects.Results[index], err = &wire.RecordResult{}, eventlog.ApplyRuleEnds(store, eventRetention, entry.UnixMicros, ends)
		} else if states := command.GetTotalStates(); states != nil {
			effects.Results[index], err = &wire.RecordResult{}, eventlog.ApplyTotalStates(store, entry.FormatVersion, eventRetention, entry.UnixMicros, states)
		} else if auditNumber := command.GetAuditNumber(); auditNumber > 0 {
			effects.Results[index], err = &wire.RecordResult{}, eventlog.ApplyAuditNumber(store, auditNumber)
		} else {
			err = Validate(command)
		}
		if err != nil {
			return effects, fmt.Errorf("commands[%d] of record entry %d: %w", index, entry.Number, err)
		}
	}
	return effects, nil
}

func applyRemovals(store kv.Writer, formatVersion uint32, removals *wire.Removals) error {
	if err := energy.ApplyRemovals(store, formatVersion, removals.Connectors); err != nil {
		return err
	}
	return eventlog.ApplyRemovals(store, formatVersion, removals)
}

func applyBatch(store kv.Writer, batch *wire.RecordBatch) (*wire.RecordResult, error) {
	if isApplied, err := collection.Apply(store, batch); !isApplied {
		return &wire.RecordResult{Code: wire.RecordResult_CODE_CONDITION_FAILED, Message: "collection " + batch.Collection}, err
	}
	return &wire.RecordResult{}, nil
}
