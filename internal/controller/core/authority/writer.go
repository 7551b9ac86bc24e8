package authority

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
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

// writer tracks the depot's writes to the store.
type writer struct {
	// These list the chargers whose record differs from the written one. The next
	// write has the urgent ones, and from flushAt on the deferred ones too.
	urgent, deferred layout.ChargerList
	flushAt          unit.Instant
	// awaitingHeadroom lists the chargers with a step ceiling below their target.
	awaitingHeadroom layout.ChargerList
	// hasFreedHeadroom is set if a sum of a horizon has fallen since the latest CommitLocally.
	hasFreedHeadroom bool
	// awaitingMinimum lists those whose vehicles could not charge under such a ceiling, the longest-waiting first.
	awaitingMinimum []int

	// The store has a ceiling for the sum on each circuit and phase, which tells a successor what caps
	// hold. writtenSums is as last sent, and never modified. No grant raises a sum above usableSums (S7).
	writtenSums, usableSums layout.Counters
	// committedSums is the latest writtenSums that the store is known to have.
	committedSums layout.Counters
	// writtenStepFreeSums was sent with writtenSums, and holds even if an undetected jump of the store's clock has made steps pass.
	writtenStepFreeSums layout.Counters
	// hasNewSums is set if a sum ceiling should change, and hasNewEnforcement if that is because a cap now holds.
	hasNewSums, hasNewEnforcement bool

	lastNumber uint64
	lastSentAt unit.Instant
	// unresolved is in number order. Each write repeats what the one before it has,
	// so one success resolves all earlier writes.
	unresolved []write
	// repeatsSums is set while the outcome of a write with sum ceilings is unknown.
	repeatsSums bool
	// isRequested makes a write due even if no record has changed.
	isRequested bool
}

type write struct {
	number  uint64
	entries []writeEntry
	// sums is nil if the write leaves the sum ceilings as they are.
	sums         layout.Counters
	stepFreeSums layout.Counters
}

type writeEntry struct {
	index int
	recordFlags
	ceiling     ledger.Profile
	isDelegated bool
}

func newWriter(chargerCount int) writer {
	return writer{
		urgent:           layout.NewChargerList(chargerCount),
		deferred:         layout.NewChargerList(chargerCount),
		awaitingHeadroom: layout.NewChargerList(chargerCount),
		flushAt:          unit.DistantFuture,
		lastSentAt:       unit.DistantPast,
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
	if a.site != nil {
		return a.isSiteWriteDue(now)
	}
	// Every write carries the changed sum ceilings, so a busy depot needs none for them alone.
	areSumsDue := w.hasNewEnforcement && idleTime >= a.getEnforcementWriteDelay() || w.hasNewSums && idleTime >= a.config.WriteBehindDelay
	return len(w.urgent.Indexes) > 0 || now >= w.flushAt || w.isRequested || areSumsDue
}

// getEnforcementWriteDelay returns the time from the latest write until one that shows that a cap now holds.
func (a *Authority) getEnforcementWriteDelay() time.Duration {
	return a.config.WriteBehindDelay / 4
}

// scheduleEnforcementWrite follows the end of a pending cap. A charger's own counter has no sum ceiling, so the write needs its record.
func (a *Authority) scheduleEnforcementWrite(counter int32) {
	w := &a.writer
	w.hasNewEnforcement = true
	if index, isCharger := a.layout.FindCounterCharger(counter); isCharger && a.chargers[index].written.ceiling.LimitAmps > a.policy.Chargers[index].CapAmps {
		w.deferWrite(index, w.lastSentAt.Add(a.getEnforcementWriteDelay()))
	}
}

// RequestWrite makes a write due even if no record has changed.
func (a *Authority) RequestWrite() {
	a.writer.isRequested = true
}

// RequestCeilingWrite makes a write due at once if that would lower the stored ceiling of a counter to capAmps or
// below, which includes the base load. It returns the number of the write that does so, or 0 if none is outstanding.
func (a *Authority) RequestCeilingWrite(counter int32, capAmps unit.Amps) (writeNumber uint64) {
	w := &a.writer
	if a.site != nil {
		return 0
	}
	if index, isCharger := a.layout.FindCounterCharger(counter); isCharger {
		switch c := &a.chargers[index]; {
		case c.written.ceiling.LimitAmps > capAmps && c.account.GetExposure() <= capAmps && w.deferred.Contains(index):
			w.urgent.Add(index)
			return w.lastNumber + 1
		case c.written.ceiling.LimitAmps <= capAmps && c.account.GetCeiling().LimitAmps > capAmps:
			return w.lastNumber
		}
		return 0
	}
	switch amps := policy.SubtractBaseLoad(capAmps, a.policy.BaseLoad.Get(counter)); {
	case a.PresumesSums():
	case w.writtenSums[counter] > amps && a.chooseSumCeiling(counter) <= amps:
		w.hasNewSums, w.isRequested = true, true
		return w.lastNumber + 1
	case w.writtenSums[counter] <= amps && w.committedSums[counter] > amps:
		return w.lastNumber
	}
	return 0
}

// AwaitsWrite reports whether the write with this number is still to be sent or answered.
func (a *Authority) AwaitsWrite(number uint64) bool {
	w := &a.writer
	return number > w.lastNumber || len(w.unresolved) > 0 && w.unresolved[0].number <= number
}

// chooseSumCeiling returns the lowest ceiling under which no increase waits for a write.
func (a *Authority) chooseSumCeiling(counter int32) unit.Amps {
	return max(a.ledger.GetBound(counter), a.policy.Caps[counter])
}

// reviewSumCeiling follows a change of a counter's cap or load. A charger's limit ceiling serves as that of its own counter.
func (a *Authority) reviewSumCeiling(now unit.Instant, counter int32) {
	w := &a.writer
	switch index, isCharger := a.layout.FindCounterCharger(counter); {
	case isCharger && a.chargers[index].written.ceiling.LimitAmps > a.policy.Chargers[index].CapAmps:
		w.deferWrite(index, now.Add(a.config.WriteBehindDelay))
	case !isCharger && w.writtenSums[counter] != a.chooseSumCeiling(counter):
		// The stored value is wrong if a charger that is no longer trusted has taken the sum above it.
		w.hasNewSums, w.isRequested = true, w.isRequested || a.ledger.GetBound(counter) > w.writtenSums[counter]
	}
}

// addSumCeilings adds all of them if any has changed.
func (a *Authority) addSumCeilings(pending *write, message *wire.DepotWrite) {
	w := &a.writer
	hasChanged := w.hasNewSums || w.hasNewEnforcement || w.repeatsSums || a.HasPendingCap() || a.hasNewStepFreeSums() || a.hasMetOverloadBound()
	// After a restore, twelve unfenced chargers count as 384 A on a panel of 72 A. If that were stored,
	// the next owner would take the rating for exceeded and pause vehicles.
	if w.hasNewSums, w.hasNewEnforcement = false, false; !hasChanged || a.caps.presumedSums != nil {
		return
	}
	pending.sums, message.SumCeilings = a.layout.NewCounters(), make([]int32, len(w.usableSums))
	for counter := range pending.sums {
		amps := a.chooseSumCeiling(int32(counter))
		pending.sums[counter], message.SumCeilings[counter], w.usableSums[counter] = amps, int32(amps), min(w.usableSums[counter], amps)
	}
	w.writtenSums, w.repeatsSums = pending.sums, true
	pending.stepFreeSums, message.StepFreeSumCeilings = a.layout.NewCounters(), make([]int32, len(pending.sums))
	for counter := range pending.sums {
		amps := a.chooseStepFreeSumCeiling(counter)
		pending.stepFreeSums[counter], message.StepFreeSumCeilings[counter] = amps, int32(amps)
	}
	w.writtenStepFreeSums = pending.stepFreeSums
}

// hasMetOverloadBound reports whether cuts have brought a sum within an overload bound that its stored ceiling exceeds. No cap
// is pending meanwhile, and a successor would pause vehicles for that ceiling beside a silent charger.
func (a *Authority) hasMetOverloadBound() bool {
	if !a.hasReadings() {
		return false
	}
	for counter, amps := range a.writer.writtenSums {
		if amps > a.policy.Caps[counter] && a.policy.IsOverloadBinding(int32(counter)) && a.ledger.GetBound(int32(counter)) <= a.policy.Caps[counter] {
			return true
		}
	}
	return false
}

// chooseStepFreeSumCeiling is at least the written sum ceiling, up to which grants may raise the sum.
func (a *Authority) chooseStepFreeSumCeiling(counter int) unit.Amps {
	return max(a.ledger.GetBoundWithoutSteps(int32(counter)), a.writer.writtenSums[counter])
}

func (a *Authority) hasNewStepFreeSums() bool {
	for counter, amps := range a.writer.writtenStepFreeSums {
		if amps != a.chooseStepFreeSumCeiling(counter) {
			return true
		}
	}
	return false
}

// BuildWrite returns the write that is due, or nil. It includes all unresolved
// earlier writes, so it supersedes one that has not been sent.
func (a *Authority) BuildWrite(now unit.Instant) *wire.DepotWrite {
	w := &a.writer
	if !a.isWriteDue(now) {
		return nil
	}
	a.repeatUnresolved()
	if len(w.unresolved) == maxRetriedWrites {
		// Forgetting the oldest is safe: usable stays within its ceilings, and
		// only the success of a later write raises usable again.
		w.unresolved = slices.Delete(w.unresolved, 0, 1)
	}
	w.lastNumber++
	w.lastSentAt, w.isRequested = now, false
	pending := write{number: w.lastNumber}
	message := &wire.DepotWrite{DepotId: a.depotID, Epoch: uint64(a.epoch), Number: w.lastNumber, LayoutRevision: uint64(a.layoutRevision)}
	if a.site != nil {
		a.addSiteRecords(now, &pending, message)
	} else {
		a.addRecords(now, &pending, message)
	}
	w.unresolved = append(w.unresolved, pending)
	return message
}

// flushDeferred makes the deferred records urgent once they are due.
func (w *writer) flushDeferred(now unit.Instant) {
	if now >= w.flushAt {
		for _, index := range w.deferred.Indexes {
			w.urgent.Add(index)
		}
		w.deferred.Clear()
		w.flushAt = unit.DistantFuture
	}
}

func (a *Authority) addRecords(now unit.Instant, pending *write, message *wire.DepotWrite) {
	w := &a.writer
	w.flushDeferred(now)
	pending.entries, message.Records = make([]writeEntry, len(w.urgent.Indexes)), make([]*wire.ChargerRecord, len(w.urgent.Indexes))
	a.addSumCeilings(pending, message)
	for position, index := range w.urgent.Indexes {
		c := &a.chargers[index]
		c.written, _ = c.buildRecord(now)
		c.checkStepCeilings(&c.written.ceiling)
		c.includeCeiling(now, &c.written.ceiling)
		pending.entries[position] = writeEntry{index, c.written.recordFlags, c.written.ceiling, false}
		message.Records[position] = c.encodeRecord(now, recordPool.Get().(*wire.ChargerRecord))
		c.deferHoldWrite(now)
	}
	w.urgent.Clear()
}

// recordPool has empty records. New ones would be 40% of all that a controller allocates.
var recordPool = sync.Pool{New: func() any { return new(wire.ChargerRecord) }}

// RecycleWrite may follow the last use of a write from BuildWrite.
func RecycleWrite(write *wire.DepotWrite) {
	for _, record := range write.Records {
		record.Reset()
		recordPool.Put(record)
	}
	write.Records = nil
}

// deferHoldWrite has the remaining hold of a silent charger written again and again, or each takeover would start it anew.
func (c *Charger) deferHoldWrite(now unit.Instant) {
	if !c.goal.IsResponsive && c.account.GetExposure() > c.written.ceiling.FallbackAmps {
		c.authority.writer.deferWrite(c.index, now.Add(holdWritePeriod))
	}
}

// holdWritePeriod is the most by which a takeover lengthens a silent charger's hold.
const holdWritePeriod = time.Second

// includeCeiling accounts for a write whose outcome is unknown.
func (c *Charger) includeCeiling(now unit.Instant, written *ledger.Profile) {
	highest := c.account.GetCeiling()
	c.usable = c.usable.Intersection(written)
	c.setHighestCeiling(now, highest.Union(written))
}

// repeatUnresolved includes the chargers of all unresolved writes in the next one.
func (a *Authority) repeatUnresolved() {
	w := &a.writer
	next := &w.urgent
	if a.site != nil {
		next = &a.site.unsent
	}
	if count := len(w.unresolved); count > 0 {
		for _, entry := range w.unresolved[count-1].entries {
			next.Add(entry.index)
		}
	}
}

// ResolveWrite records that the write with this number was committed, and adds the
// chargers that may now get more to unblocked. The store rejects lower numbers from
// then on, so only later writes can still apply.
func (a *Authority) ResolveWrite(now unit.Instant, number uint64, unblocked *layout.ChargerList) {
	w := &a.writer
	position := slices.IndexFunc(w.unresolved, func(pending write) bool { return pending.number == number })
	if position < 0 {
		return
	}
	resolved := w.unresolved[position]
	w.unresolved = slices.Delete(w.unresolved, 0, position+1)
	if a.site != nil {
		a.resolveSiteWrite(now, resolved, unblocked)
		return
	}
	for _, entry := range resolved.entries {
		c := &a.chargers[entry.index]
		if !c.usable.IsEqual(&entry.ceiling) || c.hasUnknownSteps != entry.hasUnknownSteps {
			unblocked.Add(entry.index)
		}
		c.usable, c.hasUnknownSteps = entry.ceiling, entry.hasUnknownSteps
		c.resolveFlags(number, &entry, unblocked)
		c.recordStoredCeiling(now, entry.ceiling)
	}
	if copy(w.usableSums, resolved.sums); resolved.sums != nil {
		w.committedSums = resolved.sums
	}
	w.repeatsSums = w.repeatsSums && resolved.sums == nil
	for _, later := range w.unresolved {
		for _, entry := range later.entries {
			a.chargers[entry.index].includeCeiling(now, &entry.ceiling)
		}
		for counter, amps := range later.sums {
			w.repeatsSums = w.repeatsSums || amps != resolved.sums.Get(int32(counter)) || later.stepFreeSums[counter] != resolved.stepFreeSums.Get(int32(counter))
			w.usableSums[counter] = min(w.usableSums[counter], amps)
		}
	}
	w.releaseAwaitingHeadroom(unblocked)
}

func (w *writer) releaseAwaitingHeadroom(unblocked *layout.ChargerList) {
	for _, index := range w.awaitingHeadroom.Indexes {
		unblocked.Add(index)
	}
	w.awaitingHeadroom.Clear()
}

// resolveFlags follows the commit of all but the ceiling of the charger's record.
func (c *Charger) resolveFlags(number uint64, entry *writeEntry, unblocked *layout.ChargerList) {
	if entry.isBound && !c.binding.isStored {
		unblocked.Add(c.index)
	}
	c.binding.isStored, c.isOverdrawStored = c.binding.isStored || entry.isBound, entry.isOverdrawing
	if c.storedSuspectedAmps = entry.suspectedAmps; c.increaseWriteNumber != 0 && number >= c.increaseWriteNumber {
		c.increaseWriteNumber = 0
		unblocked.Add(c.index)
	}
	if c.fallback.storedRefilledAt != entry.offline.RaisesRefilledAt {
		c.fallback.storedRefilledAt = entry.offline.RaisesRefilledAt
		unblocked.Add(c.index)
	}
	c.resolveSetup(number, unblocked)
}

// recordStoredCeiling follows the commit of the charger's ceiling.
func (c *Charger) recordStoredCeiling(now unit.Instant, ceiling ledger.Profile) {
	if hasShare(&ceiling) {
		c.share = shareStored
	} else if c.share == shareStored {
		c.share = shareReserved
	}
	c.setHighestCeiling(now, ceiling)
}

// HandleStreamReset records that no unresolved write will be answered. They may
// still apply, so their ceilings keep limiting grants until a new write succeeds.
func (a *Authority) HandleStreamReset() {
	if w := &a.writer; len(w.unresolved) > 0 {
		a.repeatUnresolved()
		w.unresolved, w.isRequested = nil, true
	}
}
