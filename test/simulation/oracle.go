package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxLease is the lease of P5. It is not the product's constant, so that a change
// of that constant fails here. The excess covers the rounding of clocks.
const maxLease = 30*time.Second + 10*time.Microsecond

// Property names what a schedule has violated.
type Property string

// The promises, and the invariants from which they follow.
const (
	PropertyCaps        Property = "P1"
	PropertyOrder       Property = "P3"
	PropertyConvergence Property = "P4"
	PropertyLease       Property = "P5"
	PropertyOneFailure  Property = "P7"
	PropertyNoStop      Property = "P8"
	// PropertyHistory is that the cap history has every excess or a gap, and invents none.
	PropertyHistory Property = "history"
	// PropertyStatus is that an owner withdraws no report, and distrusts no charger, without a reason.
	PropertyStatus Property = "status"
	// PropertyCeilings is that the store counts each device where it is wired,
	// at no less than its exposure (S7, S12, S13).
	PropertyCeilings Property = "ceilings"
	// PropertyAdmission is that an owner raises no sum above a cap that it
	// has applied, even before that cap is enforced (S5).
	PropertyAdmission Property = "admission"
	// PropertyNoPanic is that no code panics, and that no assertion of a reconciler fails.
	PropertyNoPanic Property = "panic"
)

// Violation is the first failed check of a schedule.
type Violation struct {
	Seed     uint64
	Time     time.Duration
	Property Property
	Message  string
	Features Features
	// Steps is empty, or lists what an edit schedule had done.
	Steps string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d violates %s at %.6f s: %s", v.Seed, v.Property, v.Time.Seconds(), v.Message)
}

// oracle checks a schedule by what the devices command, store and are sent. Only
// checkAdmission takes an exposure from a reconciler.
type oracle struct {
	// hasSavedSchedule is set once any rule has had a schedule.
	hasSavedSchedule bool
	*world
	caps            []*capacity
	totals          []*total
	lastConfirmedAt time.Duration
	// restoreRevision is that of the latest restore.
	restoreRevision uint64
	// keepsEnforcement is set while no owner has a reason to take an enforced cap for pending.
	keepsEnforcement bool
	restoreTimes     []time.Duration
	versions         timeline[siteVersion]
	// pendingAt is the latest time at which a cap on each fuse was not known to hold, and
	// safetyPendingAt the same for ratings and safety caps.
	pendingAt, safetyPendingAt circuitTimes
	// mayWithdrawUntil is the time of the latest event for which an owner may withdraw an earlier report of secured.
	mayWithdrawUntil time.Duration
	// readingRisenAt is when each site last saved a reading that was above its meter's previous one on any phase.
	readingRisenAt [maxDepotCount]time.Duration
	// reportsOutdatedAt is the time of the latest event that raised what a depot holds without a grant.
	// Every owner has had time to report since reportsRenewedAt.
	reportsOutdatedAt, reportsRenewedAt time.Duration
	excesses                            []*excess
	historySample                       historySample
	offlineVersions                     []offlineVersion
	violation                           *Violation
	// budgetAmps has each depot's budgets, up to the commit of budgetCommitCount.
	budgetAmps        [maxDepotCount]timeline[[]int32]
	budgetCommitCount int
}

// observation is the oracle's knowledge of one device.
type observation struct {
	// placement is where the device is wired. It follows the slot's only at 0 A.
	placement    placement
	exposureAmps int32
	// grants holds every grant that was sent and that the device might still put
	// in force, whether or not the network has lost it.
	grants        []*chargerpb.Grant
	latestGrant   *chargerpb.Grant
	latestGrantAt time.Duration
	// overdrawShownAt is 0, or when an owner last received a measurement of an overdraw.
	overdrawShownAt time.Duration
	// acceptedOn is the connection on which an OCPP charger last accepted a grant. needlessWithdrawal is
	// nil, or a grant with requires_idle that would stop its vehicle for no reason.
	acceptedOn         *connection
	needlessWithdrawal *chargerpb.Grant
	// repeatedAt is 0, or when a latestFrame was first repeated since an owner last received a Status.
	// stallEndedAt is the latest receipt that a gateway had delayed by more than maxGatewayDelay.
	latestFrame              *chargerpb.Downlink
	repeatedAt, stallEndedAt time.Duration
	// heardAt is when an owner last received a Status, and returnedAt when that was the first after an outage.
	heardAt, returnedAt time.Duration
	grantReceivedAt     time.Duration
	// reportedEpoch and reportedSequence are from the boot's newest Status.
	reportedEpoch, reportedSequence uint64
	// lastStatusAt is when the latest Status that was not lost was sent.
	lastStatusAt time.Duration
	ruleVersion  uint64
	// These bound the grants of a restored store until its confirmation.
	restoreLimitAmps, restoreFallbackAmps int32
	// mustKeepCharging and mustKeepLease are set while a story leaves no reason for a stop or an expiry.
	mustKeepCharging, mustKeepLease bool
	states                          timeline[deviceState]
	// limit is the one in force, and loweredClock the device's clock when that last fell from loweredFromAmps.
	loweredFromAmps int32
	loweredClock    int64
	limit           charger.Limit
	// longestAnswerTime covers earlier boots, which the owner's estimate may still include.
	longestAnswerTime time.Duration
	// pauseCheckedAt is the latest time at which the device was not paused, or was for a reason.
	pauseCheckedAt time.Duration
	// isStoppedOnArrival is set from a stop that no owner could avoid until the next restart.
	isStoppedOnArrival bool
	// overdrawAmps is the device's maximum while the store knows that it ignores its limits.
	overdrawAmps int32
	// hasUnstoredOverdraw is set from an overdraw until the store knows of it. Its owner may notice it at any time between.
	hasUnstoredOverdraw bool
	fallbackObservation
	siteObservation
}

func (o *oracle) reportViolation(property Property, format string, arguments ...any) {
	// The other properties assume that each charger follows its limit and matches its description.
	if !o.HasQuirks && (!o.HasEdits || property == PropertyCaps) || property == PropertyNoPanic || property == PropertyOrder {
		o.recordViolation(property, format, arguments...)
	}
}

func (o *oracle) isChecked(property Property) bool {
	return o.options.Properties == "" || slices.Contains(strings.Split(o.options.Properties, ","), string(property))
}

func (o *oracle) recordViolation(property Property, format string, arguments ...any) {
	if o.violation == nil && o.isChecked(property) {
		o.violation = &Violation{o.options.Seed, o.now, property, fmt.Sprintf(format, arguments...), o.Features, strings.Join(o.steps, ", ")}
		if o.isTracing() && property != PropertyNoPanic {
			o.logReports()
		}
		o.logf(label("oracle"), "%s is violated", property)
		o.trace = nil
	}
}

func (o *oracle) observeGrant(owner *controller, d *device, grant *chargerpb.Grant) {
	o.statistics.GrantCount++
	seen := &d.observation
	if o.options.HasOfflineLimits {
		o.observeFallback(d, grant)
	}
	o.observeGrantor(owner, d, grant.Epoch)
	isRenewal := seen.isRenewal(grant)
	if seen.latestGrant != grant {
		seen.latestGrant, seen.latestGrantAt = grant, o.now
	}
	if d.logic == nil {
		o.checkStationGrant(d, grant)
		seen.grants = append(seen.grants, grant)
	} else {
		o.updateExposure(d)
		previousAmps := seen.exposureAmps
		seen.grants = append(seen.grants, grant)
		if o.updateExposure(d); seen.exposureAmps > previousAmps && !isRenewal {
			o.checkRaise(d, grant, owner.getKnownTime(d.slot.depotID))
		}
	}
	// Its owner may not have learnt of the restore. And from a released depot it may move to a held one.
	if grant.Epoch < o.restoreRevision || !o.store.forbidsIncreases(d.slot.depotID) {
		seen.allowAfterRestore(grant.LimitAmps, grant.FallbackAmps)
	} else if grant.LimitAmps > seen.restoreLimitAmps || grant.FallbackAmps > seen.restoreFallbackAmps {
		o.reportViolation(PropertyCaps, "%v is granted %d/%d A before the restore is confirmed, but had at most %d/%d A",
			d, grant.LimitAmps, grant.FallbackAmps, seen.restoreLimitAmps, seen.restoreFallbackAmps)
	}
}

func (o *observation) allowAfterRestore(limitAmps, fallbackAmps int32) {
	o.restoreLimitAmps, o.restoreFallbackAmps = max(o.restoreLimitAmps, limitAmps), max(o.restoreFallbackAmps, fallbackAmps)
}

func (o *oracle) observeStatus(d *device, status *chargerpb.Status, willArrive bool) {
	d.observation.reportedEpoch, d.observation.reportedSequence = status.Epoch, status.Sequence
	if willArrive {
		d.observation.lastStatusAt = o.now
	}
}

func (o *oracle) observeBoot(d *device, previousAmps int32) {
	d.observation.reportedEpoch, d.observation.reportedSequence = 0, 0
	d.observation.longestAnswerTime = max(d.observation.longestAnswerTime, d.getAnswerTime())
	o.longestResponse = max(o.longestResponse, o.getSlowestResponse())
	if d.commandAmps > previousAmps {
		o.reportViolation(PropertyLease, "a reboot raised %v from %d A to %d A", d, previousAmps, d.commandAmps)
	}
}

// observeLimit checks P3, across reboots too.
func (o *oracle) observeLimit(d *device, limit charger.Limit) {
	if limit.RuleVersion != 0 && limit.RuleVersion < d.observation.ruleVersion {
		o.reportViolation(PropertyOrder, "%v applied rule version %d after %d", d, limit.RuleVersion, d.observation.ruleVersion)
	}
	d.observation.ruleVersion = max(d.observation.ruleVersion, limit.RuleVersion)
	if previous := d.observation.limit; limit.ActiveAmps < previous.ActiveAmps {
		d.observation.loweredClock, d.observation.loweredFromAmps = d.readClock(), previous.ActiveAmps
		if previous.ExpiresAt != 0 && limit.ExpiresAt == 0 {
			o.checkExpiry(d)
		}
	}
	d.observation.limit = limit
}

func (o *oracle) observeConfirmation() {
	o.lastConfirmedAt = o.now
}

func (o *oracle) recordStationState(s *station) {
	state := s.charger.GetState()
	o.recordState(s.device, state.LimitAmps, state.FallbackAmps, s.charger.Fault == ocppcharger.NoFault)
}

// checkSafety runs after every event.
func (o *oracle) checkSafety() {
	if o.HasEdits {
		o.checkTrueLoad()
		return
	}
	if o.HasQuirks {
		o.checkQuirkDraw()
	}
	o.followSchedules()
	if o.HasTotals && o.options.HasDepartures {
		o.observeBudgets()
	}
	for _, d := range o.devices {
		o.updateExposure(d)
		o.recordState(d, d.commandAmps, d.getFallbackAmps(), true)
		o.checkLease(d)
		o.checkLeaseVersion(d)
		o.checkCeilings(d)
	}
	for _, s := range o.stations {
		o.checkStation(s)
		o.recordStationState(s)
	}
	var sums circuitAmps
	for _, d := range o.listAllDevices() {
		if sums.add(d.observation.placement, o.observeOverdraw(d)); d.slot.isDraining {
			// It may count on any fuse (S13).
			o.allowWithdrawal(o.now)
			for depotIndex := range o.site.depots {
				o.markSitePending(depotIndex)
			}
		}
		// A site does not store its steps, so its successor must learn them from the chargers (D10).
		if d.slot.record.GetStepDelayMs() > 0 || o.store.isUnconfirmed || d.slot.record.GetHasUnknownSteps() && !o.forbidsSiteWithdrawals {
			o.allowWithdrawal(o.now)
		}
		if state := d.observation.getState(); d.observation.mustKeepCharging && state.isPaused() {
			o.reportViolation(PropertyNoStop, "%v is stopped at %d A, although the story leaves room for its vehicle:%s", d, state.limitAmps, o.formatExposures())
		}
		o.checkPause(d)
	}
	if o.checkPromises(&sums); o.options.HasOfflineLimits {
		o.checkOfflineLimits()
	}
	if o.options.HasSites {
		o.checkSiteLimits()
	}
}

// checkPromises compares the exposures on each fuse with all ratings, caps and totals.
func (o *oracle) checkPromises(sums *circuitAmps) {
	baseLoad := o.computePresentBaseLoad()
	for _, c := range o.caps {
		o.checkCap(c, sums, baseLoad)
	}
	for _, t := range o.totals {
		o.checkTotal(t, sums, baseLoad)
	}
}

// updateExposure computes the most that the device can draw now or later if no
// further grant is sent: its present draw, its stored fallback, or a grant.
func (o *oracle) updateExposure(d *device) {
	seen := &d.observation
	seen.exposureAmps = max(d.getDrawAmps(), d.stored.FallbackAmps)
	if len(seen.grants) > 0 {
		clock := d.readClock()
		seen.grants = slices.DeleteFunc(seen.grants, func(g *chargerpb.Grant) bool {
			isSuperseded := g.Epoch < seen.reportedEpoch || g.Epoch == seen.reportedEpoch && g.Sequence <= seen.reportedSequence
			return isSuperseded || g.BootId != d.stored.BootID || g.ExpiresAt <= clock
		})
		for _, grant := range seen.grants {
			seen.exposureAmps = max(seen.exposureAmps, getSteppedAmps(grant, clock))
		}
	}
	if d.fault != nil {
		seen.exposureAmps = max(seen.exposureAmps, d.fault.drawAmps)
	}
	o.followPlacement(d)
}

// followPlacement moves a device to its slot's wires once it draws nothing.
func (o *oracle) followPlacement(d *device) {
	if seen := &d.observation; seen.exposureAmps == 0 || seen.placement == (placement{}) || o.site.differsOnlyInOmittedFuses(seen.placement, d.slot.placement) {
		seen.placement = d.slot.placement
	}
}

// checkLease checks P5 for a cut-off charger and for a store without a majority.
func (o *oracle) checkLease(d *device) {
	lastContactAt := min(d.observation.lastStatusAt, max(o.lastConfirmedAt, d.observation.siteGrantAt))
	if o.now-lastContactAt > maxLease+d.slot.settle && d.getDrawAmps() > d.getFallbackAmps() && !d.isSettlingFromFallback() {
		o.reportViolation(PropertyLease, "%v draws %d A, above its fallback of %d A; its last Status left at %v and the last confirmation at %v",
			d, d.getDrawAmps(), d.getFallbackAmps(), d.observation.lastStatusAt, o.lastConfirmedAt)
	}
}

func (o *oracle) checkCeilings(d *device) {
	exposureAmps, record := d.observation.exposureAmps, d.slot.record
	switch {
	case exposureAmps == 0:
	case d.observation.placement != d.slot.placement:
		o.reportViolation(PropertyCeilings, "%v has an exposure of %d A at %+v, but the store counts it at %+v",
			d, exposureAmps, d.observation.placement, d.slot.placement)
	case d.slot.boundKey != d.key && d.slot.boundKey != "":
		o.reportViolation(PropertyCeilings, "%v has an exposure of %d A, but the id is bound to %q", d, exposureAmps, d.slot.boundKey)
	case exposureAmps > record.GetLimitCeilingAmps() || d.getFallbackAmps() > record.GetFallbackCeilingAmps():
		o.reportViolation(PropertyCeilings, "%v has an exposure of %d/%d A, above its stored ceilings of %d/%d A",
			d, exposureAmps, d.getFallbackAmps(), record.GetLimitCeilingAmps(), record.GetFallbackCeilingAmps())
	}
}

// checkAdmission runs after every step of a reconciler. It skips a deposed owner,
// whose sum rises when a rebooted charger reports a fallback from the successor.
func (o *oracle) checkAdmission(owner *controller, depot *ownedDepot) {
	// Under readings, GetRootLoad moves between phases. An overdraw raises it without a grant.
	if o.HasMeters || o.HasOverdraw {
		return
	}
	capAmps, exposureAmps := depot.reconciler.GetRootLoad()
	if exposureAmps > max(capAmps, depot.rootExposureAmps) && o.isCurrent(depot) {
		o.reportViolation(PropertyAdmission, "%v raised the exposure of %s from %d A to %d A, above the cap of %d A",
			owner, depot.claim.DepotId, depot.rootExposureAmps, exposureAmps, capAmps)
	}
	depot.rootExposureAmps = exposureAmps
}

func (o *oracle) isCurrent(depot *ownedDepot) bool {
	return slices.ContainsFunc(o.store.directory.Depots, func(entry *wire.DepotEntry) bool {
		return entry.Id == depot.claim.DepotId && entry.Epoch == uint64(depot.reconciler.GetEpoch())
	})
}

func (o *oracle) getSlotExposure(s *slot) (amps int32) {
	for _, d := range o.listAllDevices() {
		if d.slot == s {
			amps += max(d.observation.exposureAmps, d.observation.overdrawAmps)
		}
	}
	return amps
}

func (o *oracle) formatExposures() (text string) {
	for _, d := range o.listAllDevices() {
		text += fmt.Sprintf(" [%v draws %d A, exposure %d A]", d, d.getDrawAmps(), d.observation.exposureAmps)
	}
	return text
}
