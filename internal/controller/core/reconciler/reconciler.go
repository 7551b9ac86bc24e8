// Package reconciler moves one depot's chargers to their targets. It computes the
// targets and decides who is served first. Package authority decides what is safe, and
// package delivery when to send it.
//
// A Reconciler does no I/O. The caller passes in events, calls Step after a
// batch of them and at GetDeadline, and carries out the Output. Events only
// record facts, so Step acts on the latest state and never on a backlog.
package reconciler

import (
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/offline"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Config holds the settings, which affect only speed and availability, and what the depots of a process share.
type Config struct {
	Authority authority.Config
	Delivery  delivery.Config
	Offline   offline.Config
	// CountDepots, unless it is nil, returns the number of depots that share the process.
	CountDepots func() int
}

// DefaultConfig is the configuration of a controller without flags.
var DefaultConfig = Config{
	Authority: authority.Config{CeilingSlackAmps: 4, WriteBehindDelay: time.Second},
	Delivery:  delivery.Config{AcknowledgementTimeout: time.Second, ResendDelay: 100 * time.Millisecond},
	Offline:   offline.Config{RaiseDelay: 15 * time.Second},
}

// Output is what the caller must do after a Step.
type Output struct {
	// Deliveries is valid until the next Step. Its grants are already reserved,
	// so any of them may be delayed, dropped or superseded.
	Deliveries []delivery.Delivery
	// Write, if not nil, goes to the store. It includes all unresolved earlier
	// writes, so it supersedes one that has not been sent.
	Write *wire.DepotWrite
	// NeedsConfirmation asks for a confirmation now, ahead of the periodic one.
	NeedsConfirmation bool
	// HasPendingSafetyCap asks for a Step at once after each event. Otherwise the caller may collect events for a few milliseconds.
	HasPendingSafetyCap bool
	// UnfencedPercent is the share of the chargers that should answer the first fence of this epoch and have not.
	UnfencedPercent int
	// ExpiryCount is the number of chargers that have fallen to a lower fallback because a lease ended.
	ExpiryCount int
	// PlanInput, if not nil, is to be planned without the depot's lock. HandlePlan takes the result.
	PlanInput *roster.Input
	// HasNewDirectives is set if IterateDirectives may yield others than before. The first Step of a depot with departures sets it too.
	HasNewDirectives bool
	// Failure is set once, after a failed assertion.
	Failure *Failure
}

// Reconciler owns one depot for one epoch. It must never be rebuilt for the same
// epoch (S10). It is not safe for concurrent use.
type Reconciler struct {
	config    Config
	depotID   string
	epoch     unit.Epoch
	startedAt unit.Instant
	// shared has the layout, the clock and the revision.
	shared delivery.Depot
	clock  *storeclock.Clock
	// handles maps each Handle to a charger index, or to authority.NewCharger once it is invalid.
	handles []int
	claim   *wire.Claim
	wide    *policy.WideRules
	meters  meters

	claimRenewal claimRenewal

	failure           *Failure
	isFailureReported bool
	// epochRequestedAt is when the epoch began, or when stepFailed last asked for another.
	epochRequestedAt unit.Instant
	// scanAt is when the chargers' timers are next checked.
	scanAt   unit.Instant
	probedAt unit.Instant
	// wasCongested is valid while isCongestionKnown is set.
	isCongestionKnown, wasCongested bool
	history                         report.History
	charging                        chargingState
	energy                          accounting.Collector
	chargerListing                  chargerListing
	capWatch                        capWatch
	site                            siteState
	early                           earlyState
	// prepared is set during HandlePreparedUpdate.
	prepared *PreparedUpdate
	// depot is the result of getDepot, kept here so that no Step allocates one.
	depot report.Depot
	layoutState
}

// layoutState is what an edit of the depot rebuilds.
type layoutState struct {
	labels   map[string]string
	layout   *layout.Layout
	policy   *policy.Policy
	ledger   *ledger.View
	readings *meter.Readings
	// outlastingLoads and staleRises are as in report.View.
	outlastingLoads layout.Counters
	staleRises      []meter.Rise
	// selection is the part of Reconciler.wide that covers the depot.
	selection policy.WideSelection
	authority *authority.Authority
	planner   *allocation.Planner
	schedule  scheduleState
	totals    totals
	// offline is nil without an offline limit.
	offline *offlineShares
	// siteFallbacks replaces offline at a site.
	siteFallbacks *offlineShares

	// These are indexed like layout.Chargers.
	chargers  []chargerState
	demands   []allocator.Demand
	isFast    []bool
	targets   []unit.Amps
	deadlines []unit.Instant
	loads     []allocation.Load // Scratch space of allocatePresent.

	needsAllocation  bool
	hasNewSafetyRule bool
	// hasPlannedDevice is set from an Attach of a charger with IsPlanned until the next Step.
	hasPlannedDevice bool
	// The targets depend on the exposure of the lagging chargers, or with isFrozen on that of all.
	dependsOnExposure, isFrozen bool
	// frozenCounters have more reserved than their caps allow, although those are known to hold.
	frozenCounters []int32
	// deadlockedChargers have lacked headroom since deadlockedSince.
	deadlockedChargers []int
	deadlockedSince    unit.Instant
	// passInterval spaces the passes over a large depot, and nextPassAt is when the next may start.
	passInterval time.Duration
	nextPassAt   unit.Instant
	// exceptionCount is the number of chargers whose condition is not prompt.
	exceptionCount int
	dirty          layout.ChargerList // Chargers that the next Step serves.
	waiting        layout.ChargerList // Chargers below their target, longest-waiting first.
	isCounterHeld  []bool             // Scratch space of serveWaiting.
}

// New starts an epoch from an update with an assignment. now must have been read
// after the update was received.
func New(config Config, now unit.Instant, update *wire.DepotUpdate, wide *policy.WideRules) (r *Reconciler) {
	r = &Reconciler{config: config, depotID: update.DepotId, epoch: unit.Epoch(update.Epoch), startedAt: now, epochRequestedAt: now, probedAt: unit.DistantPast}
	r.clock, r.meters.staleHoldEnd, r.early.completeAt = storeclock.New(update.Clock), unit.DistantPast, unit.DistantPast
	r.history.Interrupt(wire.CapGap_CAUSE_NO_OWNER)
	r.shared = delivery.Depot{
		Config: config.Delivery, Clock: r.clock, Revision: unit.Revision(update.Revision), NeedsConfirmation: true, IsCongested: r.isCongested,
		Random: rand.NewPCG(update.Epoch, uint64(crc32.ChecksumIEEE([]byte(update.DepotId)))),
	}
	r.scanAt, r.site.createdAt = now.Add(r.shared.GetJitter(scanPeriod)), now
	defer r.recoverFailure()
	r.applyAssignment(now, update, wide)
	r.applyPlanning(now, update)
	return r
}

// GetEpoch returns the epoch that the reconciler was created for.
func (r *Reconciler) GetEpoch() unit.Epoch {
	return r.epoch
}

// GetConfirmedAt returns an instant by which the reconciler lacks no change that the store had saved (S6).
func (r *Reconciler) GetConfirmedAt() unit.Instant {
	return r.early.completeAt
}

// GetClaim returns what the gateways must know of the depot. After an edit that
// adds, removes or replaces a charger it is another message, with a higher epoch.
func (r *Reconciler) GetClaim() *wire.Claim {
	if r.claim == nil { // New has failed.
		r.claim = &wire.Claim{DepotId: r.depotID, Epoch: uint64(r.epoch)}
	}
	return r.claim
}

// HandleUpdate applies the store's next update for this epoch, with the wide rules as
// of that update. now must have been read after the update was received. An empty update
// applies only the wide rules.
func (r *Reconciler) HandleUpdate(now unit.Instant, update *wire.DepotUpdate, wide *policy.WideRules) {
	if r.failure != nil {
		return
	}
	defer r.recoverFailure()
	r.restoreStoredRules()
	r.checkBeforeUpdate(now, update, wide)
	r.handleClockReading(update.Clock)
	if update.Assignment != nil {
		r.shared.Revision = max(r.shared.Revision, unit.Revision(update.Revision))
		r.applyAssignment(now, update, wide)
		r.applyPlanning(now, update)
		return
	}
	r.applyPlanning(now, update)
	if update.CommittedWriteNumber != 0 {
		r.resolveWrite(now, update.CommittedWriteNumber)
	}
	// An older update would make rule versions go backwards (S9).
	if revision := unit.Revision(update.Revision); revision >= r.shared.Revision {
		r.history.QueueOwnPuts(r.policy, r.shared.Revision, update)
		r.shared.Revision = revision
		r.applyRules(update, wide)
	} else if wide != r.wide {
		r.applyRules(&wire.DepotUpdate{}, wide)
	}
}

func (r *Reconciler) applyRules(update *wire.DepotUpdate, wide *policy.WideRules) {
	haveWideCapsChanged := r.applyWideRules(wide)
	deletedIDs := listDeletedIDs(r.policy, update)
	r.updateSchedule(update, deletedIDs)
	r.capWatch.observeUpdate(update.PutRules, deletedIDs)
	r.needsAllocation = r.totals.addBudgets(update) || r.totals.keepsVehicles || r.needsAllocation
	if !r.applyActiveRules(update, deletedIDs) && !haveWideCapsChanged {
		return
	}
	r.needsAllocation, r.charging.isOutdated = true, true
	for _, rule := range update.PutRules {
		if rule.IsSafety() {
			r.hasNewSafetyRule = true
			r.shared.IsSafetyRuleLocal = rule.Scope.GetDepot() != "" || rule.Scope.GetCharger() != ""
		}
	}
}

// HandleConfirmation records that a confirmation requested at startedAt has succeeded by now,
// with the store's clock and wire.SessionUpdate.PendingMicros. Every update that preceded it in the stream
// must have been applied. Step need not follow unless needsStep is true.
func (r *Reconciler) HandleConfirmation(now, startedAt unit.Instant, reading *wire.ClockReading, pending time.Duration) (needsStep bool) {
	if r.failure != nil || !r.recordCompleteConfirmation(startedAt, unit.StoreTime(reading.GetUnixMicros()).Add(-pending)) {
		return false
	}
	defer r.recoverFailure()
	return r.applyConfirmation(now, startedAt, reading, pending)
}

func (r *Reconciler) applyConfirmation(now, startedAt unit.Instant, reading *wire.ClockReading, pending time.Duration) (needsStep bool) {
	isFirst, origin := !r.clock.IsKnown(), r.clock.GetOrigin()
	r.handleClockReading(reading)
	r.clock.HandleConfirmation(now, startedAt, reading)
	if isFirst {
		r.inheritAllTimers()
	} else if r.schedule.hasHorizons() && r.clock.IsBehind(origin) {
		for index := range r.chargers { // Their steps may be early.
			r.dirty.Add(index)
		}
	}
	r.serveUnanchored()
	wasWithoutStore := r.site.phases != nil || r.site.isOffline
	r.endLocalPhases()
	storeTime := unit.StoreTime(reading.GetUnixMicros())
	isReportDue := r.history.ObserveConfirmation(r.getDepot(), storeTime, pending, r.meters.isAdvanceDue(storeTime) || r.authority.HasRaisedCounters())
	// Waiting increases and caps may need the current that a step or a settled vehicle has freed.
	return isFirst || wasWithoutStore || isReportDue || len(r.dirty.Indexes) > 0 || (len(r.waiting.Indexes) > 0 || r.authority.HasPendingCap()) && r.authority.IsAdvanceDue()
}

// serveUnanchored follows a confirmation.
func (r *Reconciler) serveUnanchored() {
	for _, index := range r.shared.Unanchored.Indexes {
		r.dirty.Add(index)
	}
	r.shared.Unanchored.Clear()
}

// HandleStreamReset records that no write so far will be answered, and that rules may have come and gone unseen.
func (r *Reconciler) HandleStreamReset() {
	if r.failure != nil {
		return
	}
	defer r.recoverFailure()
	r.history.Interrupt(wire.CapGap_CAUSE_NO_STORE)
	r.authority.HandleStreamReset()
}
