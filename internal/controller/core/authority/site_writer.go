package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A site keeps each charger's ceilings, holds and step ceilings in memory, where they divide the future caps as any owner's do.
// The store gets a delegated record instead, whose ceilings bound all that the site can ever grant (D2). So no
// increase waits for the store. A binding, a setup and a device's state still count only once the store has them.

// CommitLocally makes the changed ceilings usable, and adds the chargers that may now get more to unblocked.
func (a *Authority) CommitLocally(now unit.Instant, unblocked *layout.ChargerList) {
	w, hasChanged := &a.writer, false
	w.flushDeferred(now)
	for _, index := range w.urgent.Indexes {
		c := &a.chargers[index]
		previous := c.written.ceiling
		c.written, _ = c.buildRecord(now)
		c.checkStepCeilings(&c.written.ceiling)
		if isChanged := !previous.IsEqual(&c.written.ceiling); isChanged || c.increaseWriteNumber != 0 {
			hasChanged = hasChanged || isChanged
			unblocked.Add(index)
		}
		c.increaseWriteNumber, c.hasUnknownSteps = 0, c.written.hasUnknownSteps
		c.useOwnCeiling()
		c.recordOwnCeiling(now, c.account.GetCeiling())
		c.queueSiteRecord()
		c.deferHoldWrite(now)
	}
	// The end of a grant whose steps a jump has delayed frees headroom, and changes no ceiling.
	if w.urgent.Clear(); hasChanged || w.hasFreedHeadroom {
		w.releaseAwaitingHeadroom(unblocked)
	}
	w.hasFreedHeadroom = false
}

// recordOwnCeiling makes the charger's own ceiling the one that the future caps count. Until its delegation is
// stored, a successor may find the ceiling stored instead and keep current under it without headroom (D10).
func (c *Charger) recordOwnCeiling(now unit.Instant, stored ledger.Profile) {
	if c.AwaitsDelegation() {
		c.recordStoredCeiling(now, stored.Union(&c.written.ceiling))
	} else {
		c.recordStoredCeiling(now, c.written.ceiling)
	}
}

// useOwnCeiling limits the charger's own ceiling to the lowest that the store may have (S7).
func (c *Charger) useOwnCeiling() {
	lowest := c.authority.site.delegations[c.index].lowest
	c.usable = c.written.ceiling
	c.usable.LimitAmps, c.usable.FallbackAmps = min(c.usable.LimitAmps, lowest.limitAmps), min(c.usable.FallbackAmps, lowest.fallbackAmps)
}

func (c *Charger) queueSiteRecord() {
	s, entry := c.authority.site, c.buildSiteEntry()
	sent := &s.delegations[c.index].sent
	isAwaited := entry.recordFlags != sent.recordFlags || entry.isDelegated != sent.isDelegated || c.deviceStateWriteNumber != 0 || c.config.Draining
	s.hasUrgentRecord = s.hasUrgentRecord || isAwaited || getStoredCeilings(&entry.ceiling) != getStoredCeilings(&sent.ceiling)
	s.unsent.Add(c.index)
}

// buildSiteEntry returns what the store gets of the charger's record. One that gets no grant above 0 A is not delegated.
func (c *Charger) buildSiteEntry() writeEntry {
	own := &c.written
	entry := writeEntry{index: c.index, recordFlags: own.recordFlags, ceiling: own.ceiling, isDelegated: own.isBound && !c.config.Draining}
	if !entry.isDelegated {
		return entry
	}
	fallbackAmps := c.config.FallbackAmps
	// An OCPP charger may lose its clock at any time, and its limit is then its fallback too (O10).
	if c.config.OCPP != nil && (own.IsResponsive || c.KeepsLimit()) {
		fallbackAmps = c.config.MaxAmps
	}
	entry.ceiling = ledger.Profile{
		LimitAmps: max(own.ceiling.LimitAmps, c.config.MaxAmps), FallbackAmps: max(own.ceiling.FallbackAmps, fallbackAmps), HeldUntil: unit.DistantFuture,
	}
	return entry
}

func (a *Authority) isSiteWriteDue(now unit.Instant) bool {
	s := a.site
	return s.hasUrgentRecord || a.writer.isRequested || len(s.unsent.Indexes) > 0 && now.Sub(a.writer.lastSentAt) >= a.config.WriteBehindDelay
}

// addSiteRecords completes a write with the records as of the latest CommitLocally.
func (a *Authority) addSiteRecords(now unit.Instant, pending *write, message *wire.DepotWrite) {
	s := a.site
	for _, index := range s.unsent.Indexes {
		c := &a.chargers[index]
		entry, encoded := c.buildSiteEntry(), c.encodeRecord(now, &wire.ChargerRecord{})
		if entry.isDelegated {
			encoded.IsDelegated, encoded.StepCeilings, encoded.StepDelayMs, encoded.HoldMs = true, nil, 0, 0
			encoded.LimitCeilingAmps, encoded.FallbackCeilingAmps = int32(entry.ceiling.LimitAmps), int32(entry.ceiling.FallbackAmps)
			if c.config.MinIncreaseInterval > 0 { // An increase may be the site's last grant.
				encoded.PacedUntilUnixMicros = int64(PendingIncrease)
			}
		}
		c.includeSiteEntry(&entry)
		pending.entries, message.Records = append(pending.entries, entry), append(message.Records, encoded)
	}
	s.unsent.Clear()
	// These prove nothing. A successor only presumes them, so that it pauses no vehicle while it waits for the chargers' answers.
	if s.hasUrgentRecord = false; !a.PresumesSums() {
		message.SumCeilings = make([]int32, len(a.policy.Caps))
		for counter := range message.SumCeilings {
			message.SumCeilings[counter] = int32(a.chooseSumCeiling(int32(counter)))
		}
	}
}

// includeSiteEntry accounts for a write whose outcome is unknown.
func (c *Charger) includeSiteEntry(entry *writeEntry) {
	d, ceiling := &c.authority.site.delegations[c.index], &entry.ceiling
	d.isStored, d.sent = d.isStored && entry.isDelegated, *entry
	d.lowest = storedCeilings{min(d.lowest.limitAmps, ceiling.LimitAmps), min(d.lowest.fallbackAmps, ceiling.FallbackAmps)}
	d.highest = storedCeilings{max(d.highest.limitAmps, ceiling.LimitAmps), max(d.highest.fallbackAmps, ceiling.FallbackAmps)}
	c.useOwnCeiling()
}

// resolveSiteWrite follows the commit of a write, which a.writer.unresolved no longer has.
func (a *Authority) resolveSiteWrite(now unit.Instant, resolved write, unblocked *layout.ChargerList) {
	for _, entry := range resolved.entries {
		c, d := &a.chargers[entry.index], &a.site.delegations[entry.index]
		ceilings := getStoredCeilings(&entry.ceiling)
		if d.isStored != entry.isDelegated || d.lowest != ceilings {
			unblocked.Add(entry.index)
		}
		wasAwaited := c.AwaitsDelegation()
		*d = delegation{isStored: entry.isDelegated, lowest: ceilings, highest: ceilings, sent: d.sent}
		if c.useOwnCeiling(); wasAwaited {
			c.recordOwnCeiling(now, entry.ceiling)
			a.writer.releaseAwaitingHeadroom(unblocked)
		}
		c.resolveFlags(resolved.number, &entry, unblocked)
	}
	for _, later := range a.writer.unresolved {
		for entry := range slices.Values(later.entries) {
			c := &a.chargers[entry.index]
			if c.includeSiteEntry(&entry); c.AwaitsDelegation() && !entry.isDelegated {
				highest := c.account.GetCeiling()
				c.recordOwnCeiling(now, highest.Union(&entry.ceiling))
			}
		}
	}
}
