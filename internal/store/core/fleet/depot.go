package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// Depot is a configured depot, or a removed one whose chargers still drain.
type Depot struct {
	ID string
	// Index belongs to ChargerTable.
	Index uint32
	// Summary is nil if the depot was removed and its chargers are still draining.
	Summary *ConfigSummary
	// LastSummary is Summary, or that of a removed depot's last config. Rules, totals, tokens and the cap
	// history select the depot by it. It is nil for a depot that was removed before Version4.
	LastSummary *ConfigSummary
	// HasUncheckedCircuits only spares updateCapScopes the other depots, so members may differ in it.
	HasUncheckedCircuits bool
	Layout               EncodedLayout
	// departedChargerIDs lists the chargers that have left the config while others
	// drain. A depot that gains one of them may be this depot under another id.
	departedChargerIDs []string
	// mayHaveChangedSite is set from an edit that keeps none of the depot's chargers until
	// no charger drains. Their site may get another id at any time until then.
	mayHaveChangedSite bool

	// Records is parallel to the layout's slots, of which the first ActiveCount are
	// not draining. A snapshot may hold it if IsRecordsShared.
	Records         []Record
	ActiveCount     int
	IsRecordsShared bool
	Bindings        BindingLog

	Owner       *Controller
	Epoch       uint64
	Revision    uint64
	WriteNumber uint64
	// Delegation is nil unless one is open. It is replaced, never modified.
	Delegation *wire.Delegation
	// These four are as in a wire.Assignment. The slices are replaced, never modified.
	EditRevision           uint64
	SumCeilings            []int32
	AreSumCeilingsOutdated bool
	StepFreeSumCeilings    []int32
	Loads                  Loads
	// HasBudget is derived from the totals, which the view of a dry run lacks.
	HasBudget bool
	// Demand is nil unless the owner has reported on a budget. It is replaced, never modified.
	Demand *wire.DepotDemand
	// Readings has the latest of each metered circuit, in revision order. It is never modified.
	Readings []*wire.Reading
	// LatestRuleUpdate is for recordRuleChange.
	LatestRuleUpdate *wire.DepotUpdate
}

// Record is a wire.ChargerRecord without its index and message overhead.
type Record struct {
	TargetAmps, LimitCeilingAmps, FallbackCeilingAmps    int32
	DemandMinAmps, DemandMaxAmps                         int32
	IsResponsive, IsConfigured, IsEstimate               bool
	SessionEnergyWh                                      int64
	Binding                                              BindingSpan
	IsDelegated, hasUnknownSteps                         bool
	IsOverdrawing, IsStopped                             bool
	usageAmps, SuspectedAmps                             int32
	pausedUntilUnixMicros, pacedUntilUnixMicros          int64
	raisesRefilledUnixMicros, unreachableSinceUnixMicros int64
	holdMillis, StepDelayMillis                          uint32
	steps                                                stepCeilings
}

// BoundRecord is a record outside a depot.
type BoundRecord struct {
	Record  Record
	Binding Binding
}

// DecodeRecord leaves out the binding.
func DecodeRecord(encoded *wire.ChargerRecord) Record {
	return Record{
		TargetAmps:            encoded.TargetAmps,
		LimitCeilingAmps:      encoded.LimitCeilingAmps,
		FallbackCeilingAmps:   encoded.FallbackCeilingAmps,
		DemandMinAmps:         encoded.DemandMinAmps,
		DemandMaxAmps:         encoded.DemandMaxAmps,
		IsResponsive:          encoded.Responsive,
		IsConfigured:          encoded.IsConfigured,
		IsEstimate:            encoded.IsEstimate,
		SessionEnergyWh:       encoded.SessionEnergyWh,
		holdMillis:            encoded.HoldMs,
		StepDelayMillis:       encoded.StepDelayMs,
		IsOverdrawing:         encoded.IsOverdrawing,
		IsStopped:             encoded.IsStopped,
		IsDelegated:           encoded.IsDelegated,
		hasUnknownSteps:       encoded.HasUnknownSteps,
		usageAmps:             encoded.UsageAmps,
		SuspectedAmps:         encoded.SuspectedAmps,
		pausedUntilUnixMicros: encoded.PausedUntilUnixMicros,
		pacedUntilUnixMicros:  encoded.PacedUntilUnixMicros,
		steps:                 decodeStepCeilings(encoded.StepCeilings),

		raisesRefilledUnixMicros:   encoded.RaisesRefilledUnixMicros,
		unreachableSinceUnixMicros: encoded.UnreachableSinceUnixMicros,
	}
}

// encodeRecord sets all of encoded but the binding.
func (d *Depot) encodeRecord(index int, encoded *wire.ChargerRecord) {
	record := &d.Records[index]
	encoded.Index, encoded.TargetAmps = uint32(index), record.TargetAmps
	encoded.LimitCeilingAmps, encoded.FallbackCeilingAmps = record.LimitCeilingAmps, record.FallbackCeilingAmps
	encoded.DemandMinAmps, encoded.DemandMaxAmps = record.DemandMinAmps, record.DemandMaxAmps
	encoded.Responsive, encoded.SessionEnergyWh = record.IsResponsive, record.SessionEnergyWh
	encoded.IsConfigured, encoded.HoldMs, encoded.StepCeilings = record.IsConfigured, record.holdMillis, record.steps.encode()
	encoded.StepDelayMs, encoded.IsEstimate, encoded.PacedUntilUnixMicros = record.StepDelayMillis, record.IsEstimate, record.pacedUntilUnixMicros
	encoded.IsOverdrawing, encoded.UsageAmps, encoded.PausedUntilUnixMicros = record.IsOverdrawing, record.usageAmps, record.pausedUntilUnixMicros
	encoded.IsDelegated, encoded.HasUnknownSteps = record.IsDelegated, record.hasUnknownSteps
	encoded.IsStopped, encoded.SuspectedAmps = record.IsStopped, record.SuspectedAmps
	encoded.RaisesRefilledUnixMicros, encoded.UnreachableSinceUnixMicros = record.raisesRefilledUnixMicros, record.unreachableSinceUnixMicros
}

func (d *Depot) encodeRecords() []*wire.ChargerRecord {
	encoded := make([]*wire.ChargerRecord, len(d.Records))
	for index := range d.Records {
		encoded[index] = facts.MustDecode(d.Bindings.getFields(d.Records[index].Binding), &wire.ChargerRecord{})
		d.encodeRecord(index, encoded[index])
	}
	return encoded
}

// SetRecords replaces all records and their bindings.
func (d *Depot) SetRecords(records []BoundRecord) {
	d.Records, d.Bindings, d.IsRecordsShared = make([]Record, len(records)), nil, false
	for index, bound := range records {
		d.Records[index] = bound.Record
		d.Records[index].Binding = d.Bindings.AppendBinding(bound.Binding)
	}
}

// GetBinding decodes the binding of the record at index.
func (d *Depot) GetBinding(index int) Binding {
	return d.Bindings.getBinding(d.Records[index].Binding)
}

// IsDrained reports that no grant of any epoch lets the charger draw current.
func (r *Record) IsDrained() bool {
	return r.LimitCeilingAmps == 0 && r.FallbackCeilingAmps == 0
}

// Exceeds reports whether r shows that the charger may draw more than previous allows.
func (r *Record) Exceeds(previous *Record) bool {
	return r.LimitCeilingAmps > previous.LimitCeilingAmps || r.FallbackCeilingAmps > previous.FallbackCeilingAmps ||
		r.IsOverdrawing && !previous.IsOverdrawing || r.SuspectedAmps > previous.SuspectedAmps
}

// GetWritableRecords copies the records if a snapshot or a view shares them.
func (d *Depot) GetWritableRecords() []Record {
	if d.IsRecordsShared {
		d.Records, d.IsRecordsShared = slices.Clone(d.Records), false
	}
	return d.Records
}

// NewUpdate returns an update without changes.
func (d *Depot) NewUpdate() *wire.DepotUpdate {
	return d.InitializeUpdate(&wire.DepotUpdate{})
}

// InitializeUpdate is NewUpdate in the memory of an empty update.
func (d *Depot) InitializeUpdate(update *wire.DepotUpdate) *wire.DepotUpdate {
	update.DepotId, update.Epoch, update.Revision = d.ID, d.Epoch, d.Revision
	return update
}

// AcceptsWrite implements the store's side of S7 and S12. A write is accepted or
// ignored as a whole, because its owner acts on all of it once it is committed.
func (d *Depot) AcceptsWrite(write *wire.DepotWrite) bool {
	if d.Owner == nil || write.Epoch != d.Epoch || write.Number <= d.WriteNumber || d.Owner.IsSite() && !d.isValidSiteWrite(write) {
		return false
	}
	// The records' indexes belong to one layout. A write of cluster version 1 names only its epoch.
	if max(write.LayoutRevision, write.Epoch) != d.GetLayoutRevision() {
		return false
	}
	return !slices.ContainsFunc(write.Records, func(written *wire.ChargerRecord) bool {
		return int(written.Index) >= len(d.Records) || !canStoreStepCeilings(written.StepCeilings) ||
			len(written.DeviceId) > 0 && !d.GetBinding(int(written.Index)).canBind(written.DeviceId)
	})
}

// GetLayoutRevision returns the revision from which the owner's assignment dates.
func (d *Depot) GetLayoutRevision() uint64 {
	return max(d.Epoch, d.EditRevision)
}

// PrefetchRecords loads the records that written replaces into the processor's cache.
func (d *Depot) PrefetchRecords(written []*wire.ChargerRecord) (loadedSum int32) {
	for _, encoded := range written {
		if int(encoded.Index) < len(d.Records) {
			loadedSum += d.Records[encoded.Index].TargetAmps + int32(len(d.Records[encoded.Index].steps))
		}
	}
	return loadedSum
}
