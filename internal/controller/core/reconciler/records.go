package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
)

const (
	// maxUnresolvedWrites bounds the pipeline to the store.
	maxUnresolvedWrites = 4
	// writeRetryDelay is the time without an answer after which a write is repeated.
	writeRetryDelay = time.Second
	// maxRetriedWrites bounds the unresolved writes, repetitions included.
	maxRetriedWrites = 32
)

// ceilings bounds a charger's exposure before and after its leases end.
type ceilings struct {
	limitAmps    int32
	fallbackAmps int32
}

func (c ceilings) intersect(other ceilings) ceilings {
	return ceilings{min(c.limitAmps, other.limitAmps), min(c.fallbackAmps, other.fallbackAmps)}
}

func (c ceilings) covers(other ceilings) bool {
	return c.intersect(other) == other
}

// record is the part of a wire.ChargerRecord that changes within an epoch.
type record struct {
	ceilings
	targetAmps   int32
	demand       allocator.Demand
	isResponsive bool
	isBound      bool
}

// binding ties a charger id to a device (S12).
type binding struct {
	deviceID         []byte
	retiredDeviceIDs [][]byte
	isStored         bool
}

// writer tracks the chargers' records in the store. Its invariant is S7: usable
// is at most the stored ceilings and those of every write whose outcome is
// unknown, and no grant exceeds usable.
type writer struct {
	usable   []ceilings
	written  []record // As last sent.
	bindings []binding

	// These list the chargers whose record differs from written. The next write
	// has the urgent ones, and from flushAt on the deferred ones too.
	urgent, deferred indexList
	flushAt          time.Duration

	lastNumber uint64
	// unresolved is in number order. Each write repeats the chargers of the one
	// before it, so one success resolves all earlier writes.
	unresolved []write
}

type write struct {
	number  uint64
	sentAt  time.Duration
	entries []writeEntry
}

type writeEntry struct {
	index   int
	isBound bool
	ceilings
}

func newWriter(chargerCount int) writer {
	return writer{
		usable:   make([]ceilings, chargerCount),
		written:  make([]record, chargerCount),
		bindings: make([]binding, chargerCount),
		urgent:   newIndexList(chargerCount),
		deferred: newIndexList(chargerCount),
		flushAt:  noDeadline,
	}
}

func (w *writer) inheritRecord(index int, stored *wire.ChargerRecord) {
	isBound := len(stored.DeviceId) > 0
	w.usable[index] = ceilings{stored.LimitCeilingAmps, stored.FallbackCeilingAmps}
	w.written[index] = record{w.usable[index], stored.TargetAmps, decodeDemand(stored), stored.Responsive, isBound}
	w.bindings[index] = binding{stored.DeviceId, stored.RetiredDeviceIds, isBound}
}

func decodeDemand(stored *wire.ChargerRecord) allocator.Demand {
	return allocator.Demand{MinAmps: stored.DemandMinAmps, MaxAmps: stored.DemandMaxAmps, EnergyWh: stored.SessionEnergyWh}
}

// getRequiredCeilings returns the lowest ceilings that cover the charger's
// exposure and let it reach its target.
func (r *Reconciler) getRequiredCeilings(index int) ceilings {
	targetAmps := r.targets[index]
	return ceilings{
		limitAmps:    max(r.ledger.GetExposure(index), targetAmps),
		fallbackAmps: max(r.ledger.GetFallbackExposure(index), min(r.layout.Chargers[index].FallbackAmps, targetAmps)),
	}
}

func (r *Reconciler) buildRecord(index int) record {
	c, config := &r.chargers[index], &r.layout.Chargers[index]
	result := record{
		ceilings:     r.getRequiredCeilings(index),
		targetAmps:   r.targets[index],
		demand:       r.demands[index],
		isResponsive: c.isResponsive,
		isBound:      len(r.writer.bindings[index].deviceID) > 0,
	}
	// An unfenced charger gets no slack: its exposure is the previous ceiling,
	// which would grow with every takeover.
	if c.isResponsive && c.isFenced && result.targetAmps > 0 {
		result.limitAmps = max(result.limitAmps, min(result.targetAmps+r.config.CeilingSlackAmps, config.MaxAmps))
	}
	return result
}

// reviewRecord schedules a write if the charger's record has changed. The write
// is immediate if an increase or a drain waits for it, or if a successor would
// compute other targets without it.
func (r *Reconciler) reviewRecord(now time.Duration, index int) {
	w := &r.writer
	current, written := r.buildRecord(index), &w.written[index]
	hasSameInputs := current.demand.IsEquivalent(written.demand) &&
		current.isResponsive == written.isResponsive && current.isBound == written.isBound
	switch {
	case hasSameInputs && current.ceilings == written.ceilings && current.targetAmps == written.targetAmps:
	case hasSameInputs && written.covers(r.getRequiredCeilings(index)) && !r.layout.Chargers[index].Draining:
		w.flushAt = min(w.flushAt, now+r.config.WriteBehindDelay)
		w.deferred.add(index)
	default:
		w.urgent.add(index)
	}
}

func (w *writer) isWriteDue(now time.Duration) bool {
	count := len(w.unresolved)
	return (len(w.urgent.indexes) > 0 || now >= w.flushAt) && count < maxUnresolvedWrites ||
		count > 0 && now-w.unresolved[count-1].sentAt >= writeRetryDelay
}

// buildWrite returns the write that is due, if any.
func (r *Reconciler) buildWrite(now time.Duration) *wire.DepotWrite {
	w := &r.writer
	if !w.isWriteDue(now) {
		return nil
	}
	w.repeatUnresolved()
	if now >= w.flushAt {
		for _, index := range w.deferred.indexes {
			w.urgent.add(index)
		}
		w.deferred.clear()
		w.flushAt = noDeadline
	}
	if len(w.unresolved) == maxRetriedWrites {
		// Forgetting the oldest is safe: usable stays within its ceilings, and
		// only the success of a later write raises usable again.
		w.unresolved = slices.Delete(w.unresolved, 0, 1)
	}
	w.lastNumber++
	pending := write{number: w.lastNumber, sentAt: now, entries: make([]writeEntry, len(w.urgent.indexes))}
	message := &wire.DepotWrite{DepotId: r.depotID, Epoch: r.epoch, Number: w.lastNumber}
	message.Records = make([]*wire.ChargerRecord, len(w.urgent.indexes))
	encoded := make([]wire.ChargerRecord, len(w.urgent.indexes))
	for position, index := range w.urgent.indexes {
		current := r.buildRecord(index)
		w.written[index] = current
		w.usable[index] = w.usable[index].intersect(current.ceilings)
		pending.entries[position] = writeEntry{index, current.isBound, current.ceilings}
		message.Records[position] = r.encodeRecord(index, &encoded[position])
	}
	w.urgent.clear()
	w.unresolved = append(w.unresolved, pending)
	return message
}

func (r *Reconciler) encodeRecord(index int, encoded *wire.ChargerRecord) *wire.ChargerRecord {
	written := &r.writer.written[index]
	encoded.Index = uint32(r.layout.Chargers[index].RecordIndex)
	encoded.TargetAmps = written.targetAmps
	encoded.LimitCeilingAmps, encoded.FallbackCeilingAmps = written.limitAmps, written.fallbackAmps
	encoded.DemandMinAmps, encoded.DemandMaxAmps = written.demand.MinAmps, written.demand.MaxAmps
	encoded.SessionEnergyWh = written.demand.EnergyWh
	encoded.Responsive = written.isResponsive
	if binding := &r.writer.bindings[index]; !binding.isStored {
		encoded.DeviceId = binding.deviceID
	}
	return encoded
}

// repeatUnresolved includes the chargers of all unresolved writes in the next one.
func (w *writer) repeatUnresolved() {
	if count := len(w.unresolved); count > 0 {
		for _, entry := range w.unresolved[count-1].entries {
			w.urgent.add(entry.index)
		}
	}
}

// resolveWrite records that the write with this number was committed. The store
// rejects lower numbers from then on, so only later writes can still apply.
func (r *Reconciler) resolveWrite(number uint64) {
	w := &r.writer
	position := slices.IndexFunc(w.unresolved, func(pending write) bool { return pending.number == number })
	if position < 0 {
		return
	}
	for _, entry := range w.unresolved[position].entries {
		if binding := &w.bindings[entry.index]; entry.isBound && !binding.isStored {
			binding.isStored = true
			r.dirty.add(entry.index)
		}
		if !w.usable[entry.index].covers(entry.ceilings) {
			r.dirty.add(entry.index)
		}
		w.usable[entry.index] = entry.ceilings
	}
	w.unresolved = slices.Delete(w.unresolved, 0, position+1)
	for _, later := range w.unresolved {
		for _, entry := range later.entries {
			w.usable[entry.index] = w.usable[entry.index].intersect(entry.ceilings)
		}
	}
}

// HandleStreamReset records that no unresolved write will be answered. They may
// still apply, so their ceilings keep limiting grants until a new write succeeds.
func (r *Reconciler) HandleStreamReset() {
	if w := &r.writer; len(w.unresolved) > 0 {
		w.repeatUnresolved()
		w.unresolved = nil
	}
}
