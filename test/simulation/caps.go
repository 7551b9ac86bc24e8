package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
)

// promise is what has been reported of a rating, a cap or a total. A higher value holds as soon
// as it is saved, and a lower one from when it is reported as enforced. A scheduled one
// that has been reported as secured holds from its start.
type promise struct {
	name string
	rule *wire.Rule // nil for a rating

	savedAmps, enforcedAmps int32
	// reportedRevision is that which the latest report is known to include.
	reportedRevision uint64
	// reportedAt is when an owner first reported enforcedAmps. It may have been deposed since confirmedAt, its latest confirmation.
	confirmedAt, reportedAt time.Duration
	capSchedule
}

// capacity is a rating, or the cap of a rule in one depot.
type capacity struct {
	promise
	// The scope is slot if that is not nil, and otherwise a circuit.
	slot                     *slot
	depotIndex, circuitIndex int
	// depotID and circuitID are the ids under which owners report the circuit.
	depotID, circuitID string
	// minEpoch excludes the reports of owners that cannot know savedAmps.
	minEpoch uint64
	// savedAt is when a scheduled rule came to apply to this scope.
	savedAt time.Duration
	excess  *excess
}

func (c *capacity) getDepotIndex() int {
	if c.slot != nil {
		return c.slot.placement.depotIndex
	}
	return c.depotIndex
}

// circuitTimes is indexed by site and fuse.
type circuitTimes [maxDepotCount][circuitCount]time.Duration

func (p *promise) isSafety() bool {
	return p.rule == nil || p.rule.IsSafety()
}

// updateCaps follows a change of the site's topology or rules at revision.
func (o *oracle) updateCaps(revision uint64) {
	o.versions = append(o.versions, timelineEntry[siteVersion]{o.now, siteVersion{o.site.wiring, o.site.rules}})
	previous := o.caps
	o.caps = nil
	for depotIndex, depot := range o.site.depots {
		for circuitIndex, circuit := range depot.Circuits {
			ids := &o.site.ids[depotIndex]
			if ids.isOmitted[circuitIndex] {
				continue
			}
			rating := &capacity{
				promise:    promise{name: "the rating of " + depot.Id + "/" + circuit.Id, savedAmps: circuit.RatingAmps, enforcedAmps: circuit.RatingAmps},
				depotIndex: depotIndex, circuitIndex: circuitIndex, depotID: ids.depot, circuitID: ids.circuits[circuitIndex], minEpoch: revision,
			}
			if len(o.versions) > 1 { // A fuse that the topology omitted may be overdrawn already.
				rating.enforcedAmps = unlimitedAmps
			}
			o.caps = append(o.caps, rating)
		}
	}
	for _, rule := range o.site.rules {
		for _, depotID := range o.site.listScopeDepotIDs(rule.Scope) {
			if c := o.newRuleCap(rule, depotID, revision); c != nil {
				o.caps = append(o.caps, c)
			}
		}
	}
	for _, c := range o.caps {
		if index := slices.IndexFunc(previous, c.isSameAs); index >= 0 {
			old := previous[index]
			if c.isScheduled() && c.rule != old.rule {
				continue
			}
			c.inherit(&old.promise)
			c.savedAt = old.savedAt
			hasSameIDs := c.depotID == old.depotID && c.circuitID == old.circuitID
			if hasSameIDs && (c.rule != nil || c.savedAmps == old.savedAmps) {
				c.minEpoch = old.minEpoch
			}
			if !hasSameIDs || c.savedAmps != old.savedAmps {
				c.revision = 0
			}
		}
	}
	o.updateTotals()
	o.followSchedules()
}

func (p *promise) inherit(old *promise) {
	p.enforcedAmps, p.reportedRevision, p.capSchedule = max(p.savedAmps, old.enforcedAmps), old.reportedRevision, old.capSchedule
	p.confirmedAt, p.reportedAt = old.confirmedAt, old.reportedAt
}

// withdraw forgets all reports.
func (p *promise) withdraw() {
	p.enforcedAmps, p.secured = unlimitedAmps, nil
}

// withdrawReports forgets the reports on the caps above a charger, and ignores those of its depot's former owners.
func (o *oracle) withdrawReports(s *slot) {
	o.reportsOutdatedAt = o.now
	for _, c := range o.caps {
		if c.slot == s || c.slot == nil && c.depotIndex == s.placement.depotIndex && s.placement.circuitMask>>c.circuitIndex&1 != 0 {
			c.withdraw()
			c.minEpoch = max(c.minEpoch, s.epoch)
		}
	}
	for _, t := range o.totals {
		if t.coversSite[s.placement.depotIndex] {
			t.withdraw()
		}
	}
}

// markSitePending follows an event after which no owner knows which of a site's caps hold.
func (o *oracle) markSitePending(depotIndex int) {
	for circuit := range circuitCount {
		o.pendingAt[depotIndex][circuit], o.safetyPendingAt[depotIndex][circuit] = o.now, o.now
	}
}

// checkCap runs after every event. sums has the exposures, and baseLoad the latest readings.
func (o *oracle) checkCap(c *capacity, sums, baseLoad *circuitAmps) {
	if c.revision == 0 && o.store.state.GetUnixMicros() >= c.phaseStartMicros {
		c.revision = o.store.state.GetRevision()
	}
	if c.slot != nil {
		amps := o.getSlotExposure(c.slot)
		if c.excess = o.observeExcess(c.excess, &c.promise, c.slot.depotID, amps); amps > c.enforcedAmps {
			o.reportExcess(&c.promise, amps, 0)
		}
		return
	}
	o.checkOverload(c, sums)
	var loadAmps int32
	for phase, amps := range sums[c.depotIndex][c.circuitIndex] {
		baseLoadAmps := baseLoad[c.depotIndex][c.circuitIndex][phase]
		if loadAmps = max(loadAmps, amps+baseLoadAmps); amps == 0 || amps+baseLoadAmps <= c.enforcedAmps {
			continue
		}
		if baseLoadAmps = o.computeLowestBaseLoad(c.reportedRevision)[c.depotIndex][c.circuitIndex][phase]; amps+baseLoadAmps > c.enforcedAmps && !o.isLeaseOverload(c, phase, amps) {
			o.reportExcess(&c.promise, amps, baseLoadAmps)
		}
	}
	c.excess = o.observeExcess(c.excess, &c.promise, c.depotID, loadAmps)
	o.observeLoad(&c.promise, c.depotIndex, c.circuitIndex, loadAmps)
}

// observeLoad marks the fuse as pending unless its cap holds and has been reported.
func (o *oracle) observeLoad(p *promise, depotIndex, circuitIndex int, loadAmps int32) {
	if p.isActive && max(p.enforcedAmps, loadAmps) > p.savedAmps {
		if o.pendingAt[depotIndex][circuitIndex] = o.now; p.isSafety() {
			o.safetyPendingAt[depotIndex][circuitIndex] = o.now
		}
	}
}

func (o *oracle) reportExcess(p *promise, exposureAmps, baseLoadAmps int32) {
	o.reportViolation(PropertyCaps, "exposure of %d A beside a base load of %d A exceeds %d A, the enforced value of %s:%s",
		exposureAmps, baseLoadAmps, p.enforcedAmps, p.name, o.formatExposures())
}

// isSameAs is false for a rule whose ids have come to denote another circuit.
func (c *capacity) isSameAs(other *capacity) bool {
	return c.name == other.name && c.depotIndex == other.depotIndex && c.circuitIndex == other.circuitIndex
}

// newRuleCap returns nil for a rule without a cap, or with ids that denote nothing.
func (o *oracle) newRuleCap(rule *wire.Rule, depotID string, revision uint64) *capacity {
	if rule.MaxAmps == nil {
		return nil
	}
	c := &capacity{promise: promise{name: "rule " + rule.Id, rule: rule, savedAmps: *rule.MaxAmps, enforcedAmps: unlimitedAmps}, savedAt: o.now}
	if rule.Scope.Charger != "" {
		c.slot = o.site.getSlot(rule.Scope.Charger)
		return c
	}
	if revision != rule.Version { // An earlier owner may have had the rule for another circuit.
		c.minEpoch = revision
	}
	var exists bool
	c.depotID, c.circuitID = depotID, rule.Scope.Circuit
	if c.depotIndex, c.circuitIndex, exists = o.site.findCircuit(c.depotID, c.circuitID); !exists {
		return nil
	}
	if o.site.ids[c.depotIndex] != o.site.listedIDs[c.depotIndex] { // No topology has told the product of a deleted site's new ids.
		return nil
	}
	return c
}

// observeRestore follows a restore, which can bring back the version of a rule
// that an owner from before the restore still has.
func (o *oracle) observeRestore(revision uint64) {
	o.updateCaps(revision)
	for _, c := range o.caps {
		if c.minEpoch, c.revision = revision, 0; c.isScheduled() {
			c.withdraw()
		}
	}
	for _, t := range o.totals { // Its budgets are those of the backup.
		t.withdraw()
	}
	for depotIndex := range o.site.depots {
		o.markSitePending(depotIndex)
	}
	o.restoreRevision, o.restoreTimes = revision, append(o.restoreTimes, o.now)
	for _, s := range o.stations { // One whose clock is unset has 0 A in force, whatever its profile allows.
		s.observation.allowAfterRestore(ocppMaxAmps, max(ocppFallbackAmps, s.getConfig().FallbackAmps, s.observation.highestFallbackAmps))
	}
	for _, d := range o.devices {
		seen := &d.observation
		seen.restoreLimitAmps, seen.restoreFallbackAmps = seen.exposureAmps, d.getFallbackAmps()
		for _, grant := range seen.grants {
			seen.allowAfterRestore(grant.LimitAmps, grant.FallbackAmps)
		}
	}
}

// pollEnforcement accepts the report of every owner, deposed ones included, because an api
// node cannot know that an owner has been deposed.
func (o *oracle) pollEnforcement(owner *controller, depot *ownedDepot) {
	getSnapshot := sync.OnceValue(func() *report.Snapshot { return depot.reconciler.Snapshot(owner.readClock()) })
	if (o.HasOverdraw || o.HasEdits) && depot.confirmedAt < o.reportsOutdatedAt {
		return // It cannot know that a charger now draws more, whatever it is granted.
	}
	if o.store.isHeld(depot.claim.DepotId) {
		return
	}
	isReviewDue := (o.keepsEnforcement || o.now >= depot.nextReviewAt) && o.isCurrent(depot)
	if isReviewDue {
		depot.nextReviewAt = o.now + pollPeriod
	}
	for _, c := range o.caps {
		switch {
		case !o.canReport(c, depot):
		case !c.isActive && c.secured == nil:
			if getSnapshot().GetEnforcement(c.rule).Secured {
				o.recordSecured(&c.promise, owner, owner.revision, depot.confirmedAt)
			}
		case !c.isActive:
			if isReviewDue && depot.isConfirmed {
				o.checkStaysSecured(owner, depot, c, getSnapshot().GetEnforcement(c.rule))
			}
		case c.enforcedAmps != c.savedAmps:
			if o.isEnforcedIn(c, depot, getSnapshot()) {
				o.logf(owner, "reports %s enforced at %d A", c.name, c.savedAmps)
				c.enforcedAmps, c.reportedRevision, c.confirmedAt, c.reportedAt = c.savedAmps, owner.revision, depot.confirmedAt, o.now
				o.statistics.EnforcedCapCount++
			}
		case isReviewDue && o.keepsEnforcement && c.rule != nil:
			if report := getSnapshot().GetEnforcement(c.rule); report.Applied && !report.Enforced && !o.mayLackEvidence(c) {
				o.reportViolation(PropertyStatus, "%v takes %s for pending, although it was enforced", owner, c.name)
			}
		}
	}
}

// canReport is false if the owner's report may be on another value, circuit or window of the cap.
func (o *oracle) canReport(c *capacity, depot *ownedDepot) bool {
	// A removed depot keeps its last circuits, and no topology has the present rating.
	if c.rule == nil && o.site.isDeleted[c.depotIndex] && !o.HasMeters {
		return false
	}
	depotID := c.depotID
	if c.slot != nil {
		depotID = c.slot.depotID
	}
	if depot.layoutRevision < c.minEpoch || depot.claim.DepotId != depotID || o.store.hasUnnoticedJump && c.isScheduled() {
		return false
	}
	return !c.isScheduled() || depot.confirmedAt >= c.phaseStartedAt && o.isStoreInPhase(&c.promise) && (c.isActive || c.nextChangeMicros != rules.Never)
}

func (o *oracle) isEnforcedIn(c *capacity, depot *ownedDepot, snapshot *report.Snapshot) bool {
	if c.rule != nil {
		enforcement := snapshot.GetEnforcement(c.rule)
		o.checkBlockers(depot, enforcement)
		return enforcement.Enforced
	}
	const noChargerID = "-"
	report := snapshot.Report(noChargerID)
	if o.HasMeters { // A circuit's report has only its tightest phase, and only by the present readings.
		return report.Summary.OverCapCount == 0
	}
	return slices.ContainsFunc(report.Circuits, func(circuit *wire.CircuitReport) bool {
		return circuit.Id == c.circuitID && circuit.ExposureAmps <= c.savedAmps
	})
}
