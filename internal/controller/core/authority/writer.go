package authority

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// maxUnresolvedWrites bounds the pipeline to the store.
	maxUnresolvedWrites = 4
	// writeRetryDelay is the time without an answer after which a write is repeated.
	writeRetryDelay = time.Second
	// maxRetriedWrites bounds the unresolved writes, repetitions included.
	maxRetriedWrites = 32
)

// writer tracks the chargers' records in the store.
type writer struct {
	records []recordState

	// These list the chargers whose record differs from the written one. The next
	// write has the urgent ones, and from flushAt on the deferred ones too.
	urgent, deferred layout.ChargerList
	flushAt          unit.Instant
	// awaitingHeadroom lists the chargers with a step ceiling below their budget.
	awaitingHeadroom layout.ChargerList

	lastNumber       uint64
	lastSentAt       unit.Instant
	enforcedRevision unit.Revision // As last sent.
	// unresolved is in number order. Each write repeats the chargers of the one
	// before it, so one success resolves all earlier writes.
	unresolved []write
	// needsRepetition is set while the outcome of a forgotten write is unknown.
	needsRepetition bool
	// budgetReport goes with every write, and hasNewReport is set until one has had it.
	budgetReport *wire.BudgetReport
	hasNewReport bool
}

// recordState brackets the ceiling that a successor would find: the stored one, or
// that of any write whose outcome is unknown. No grant exceeds usable (S7).
type recordState struct {
	written         record // As last sent.
	usable, highest ceiling
}

type write struct {
	number  uint64
	entries []writeEntry
}

type writeEntry struct {
	index   int
	isBound bool
	ceiling
}

func newWriter(chargerCount int, enforcedRevision unit.Revision) writer {
	return writer{
		records:          make([]recordState, chargerCount),
		urgent:           layout.NewChargerList(chargerCount),
		deferred:         layout.NewChargerList(chargerCount),
		awaitingHeadroom: layout.NewChargerList(chargerCount),
		flushAt:          unit.DistantFuture,
		lastSentAt:       unit.DistantPast,
		enforcedRevision: enforcedRevision,
	}
}

func (w *writer) deferWrite(index int, deadline unit.Instant) {
	w.flushAt = min(w.flushAt, deadline)
	w.deferred.Add(index)
}

func (a *Authority) isWriteDue(now unit.Instant) bool {
	w, idleTime := &a.writer, now.Sub(a.writer.lastSentAt)
	if len(w.unresolved) >= maxUnresolvedWrites {
		return idleTime >= writeRetryDelay
	}
	if len(w.unresolved) > 0 && idleTime >= writeRetryDelay {
		return true
	}
	// Every write carries the enforced revision, so a busy depot needs none for it alone.
	hasNewRevision := a.getEnforcedRevision() != w.enforcedRevision && (a.caps.hasNewEnforcement || idleTime >= a.config.WriteBehindDelay)
	return len(w.urgent.Indexes) > 0 || now >= w.flushAt || w.needsRepetition || w.hasNewReport || hasNewRevision && idleTime >= a.config.WriteBehindDelay/4
}

// BuildWrite returns the write that is due, or nil. It includes all unresolved
// earlier writes, so it supersedes one that has not been sent.
func (a *Authority) BuildWrite(now unit.Instant) *wire.DepotWrite {
	w := &a.writer
	if !a.isWriteDue(now) {
		return nil
	}
	w.repeatUnresolved()
	if now >= w.flushAt {
		for _, index := range w.deferred.Indexes {
			w.urgent.Add(index)
		}
		w.deferred.Clear()
		w.flushAt = unit.DistantFuture
	}
	if len(w.unresolved) == maxRetriedWrites {
		// Forgetting the oldest is safe: usable stays within its ceilings, and
		// only the success of a later write raises usable again.
		w.unresolved = slices.Delete(w.unresolved, 0, 1)
	}
	w.lastNumber++
	w.lastSentAt, w.enforcedRevision, w.needsRepetition, a.caps.hasNewEnforcement = now, a.getEnforcedRevision(), false, false
	pending := write{number: w.lastNumber, entries: make([]writeEntry, len(w.urgent.Indexes))}
	message := &wire.DepotWrite{
		DepotId: a.depotID, Epoch: uint64(a.epoch), Number: w.lastNumber,
		LayoutRevision: uint64(a.layoutRevision), EnforcedRevision: uint64(w.enforcedRevision),
		ExpiredReadingRevision: uint64(a.metering.expiredRevision),
		Records:                make([]*wire.ChargerRecord, len(w.urgent.Indexes)),
	}
	message.BudgetReport, w.hasNewReport = w.budgetReport, false
	encoded := make([]wire.ChargerRecord, len(w.urgent.Indexes))
	for position, index := range w.urgent.Indexes {
		current, _ := a.buildRecord(index)
		w.records[index].written = current
		a.includeCeiling(index, &current.ceiling)
		pending.entries[position] = writeEntry{index, current.isBound, current.ceiling}
		message.Records[position] = a.encodeRecord(now, index, &encoded[position])
		// The remaining hold of a silent charger is written again and again, or each
		// takeover would start it anew.
		if !current.isResponsive && a.ledger.GetExposure(index) > current.fallbackAmps {
			w.deferWrite(index, now.Add(holdWritePeriod))
		}
	}
	w.urgent.Clear()
	w.unresolved = append(w.unresolved, pending)
	return message
}

// SetBudgetReport schedules a write if the report has changed. It is nil for a depot without budgets.
func (a *Authority) SetBudgetReport(report *wire.BudgetReport) {
	if w := &a.writer; !w.budgetReport.EqualVT(report) {
		w.budgetReport, w.hasNewReport = report, report != nil
	}
}

// holdWritePeriod is the most by which a takeover lengthens a silent charger's hold.
const holdWritePeriod = time.Second

// includeCeiling accounts for a write whose outcome is unknown.
func (a *Authority) includeCeiling(index int, written *ceiling) {
	r := &a.writer.records[index]
	r.usable = r.usable.intersect(written)
	a.setHighest(index, r.highest.unite(written))
}

// repeatUnresolved includes the chargers of all unresolved writes in the next one.
func (w *writer) repeatUnresolved() {
	if count := len(w.unresolved); count > 0 {
		for _, entry := range w.unresolved[count-1].entries {
			w.urgent.Add(entry.index)
		}
	}
}

// ResolveWrite records that the write with this number was committed, and adds the
// chargers that may now get more to unblocked. The store rejects lower numbers from
// then on, so only later writes can still apply.
func (a *Authority) ResolveWrite(number uint64, unblocked *layout.ChargerList) {
	w := &a.writer
	position := slices.IndexFunc(w.unresolved, func(pending write) bool { return pending.number == number })
	if position < 0 {
		return
	}
	for _, entry := range w.unresolved[position].entries {
		r, binding := &w.records[entry.index], &a.chargers[entry.index].binding
		if !r.usable.isEqual(&entry.ceiling) || entry.isBound && !binding.isStored {
			unblocked.Add(entry.index)
		}
		binding.isStored = binding.isStored || entry.isBound
		a.resolveSetup(entry.index, number, unblocked)
		r.usable = entry.ceiling
		a.setHighest(entry.index, entry.ceiling)
	}
	w.unresolved = slices.Delete(w.unresolved, 0, position+1)
	for _, later := range w.unresolved {
		for _, entry := range later.entries {
			a.includeCeiling(entry.index, &entry.ceiling)
		}
	}
	for _, index := range w.awaitingHeadroom.Indexes {
		unblocked.Add(index)
	}
	w.awaitingHeadroom.Clear()
}

// HandleStreamReset records that no unresolved write will be answered. They may
// still apply, so their ceilings keep limiting grants until a new write succeeds.
func (a *Authority) HandleStreamReset() {
	if w := &a.writer; len(w.unresolved) > 0 {
		w.repeatUnresolved()
		w.unresolved, w.needsRepetition = nil, true
	}
}
