// Package reconciler moves one depot's chargers to their targets without ever
// overdrawing a circuit. It implements the owner's side of safety rules S1 to
// S13 in docs/protocol.md.
//
// A Reconciler does no I/O. The caller passes in events, calls Step after a
// batch of them and at GetDeadline, and carries out the Output. Events only
// record facts, so Step acts on the latest state and never on a backlog. All
// times are readings of one monotonic clock, which may stall but must not run
// more than 1% fast.
package reconciler

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Config holds the settings that affect speed and availability, never safety.
type Config struct {
	// AcknowledgementTimeout is the time after which a charger is unresponsive.
	AcknowledgementTimeout time.Duration
	// ResendDelay is the shortest interval at which a message is resent.
	ResendDelay time.Duration
	// CeilingSlackAmps is added to a responsive charger's stored ceiling, so
	// that an increase within it waits for no write. A charger that is silent
	// after a takeover withholds that much more. See journal/ceilings.md.
	CeilingSlackAmps int32
	// WriteBehindDelay is how long a changed record may stay unwritten if no
	// increase waits for it.
	WriteBehindDelay time.Duration
}

// DefaultConfig is the configuration of a controller without flags.
var DefaultConfig = Config{
	AcknowledgementTimeout: time.Second,
	ResendDelay:            100 * time.Millisecond,
	CeilingSlackAmps:       4,
	WriteBehindDelay:       time.Second,
}

// Output is what the caller must do after a Step.
type Output struct {
	// Deliveries is valid until the next Step. Its grants are already reserved,
	// so any of them may be delayed, dropped or superseded.
	Deliveries []Delivery
	// Write, if not nil, goes to the store. It includes all unresolved earlier
	// writes, so it supersedes one that has not been sent.
	Write *wire.DepotWrite
	// NeedsConfirmation asks for a confirmation now, ahead of the periodic one.
	NeedsConfirmation bool
	// ExpiryCount is the number of chargers whose exposure fell because a lease ended.
	ExpiryCount int
}

// Delivery is a Grant or a Fence for one connection.
type Delivery struct {
	Route     Route
	ChargerID string
	Lane      wire.Lane
	Frame     *chargerpb.Downlink
}

// Reconciler owns one depot for one epoch. It must never be rebuilt for the same
// epoch (S10). It is not safe for concurrent use.
type Reconciler struct {
	config   Config
	depotID  string
	labels   map[string]string
	epoch    uint64
	revision uint64

	layout    *layout.Layout
	policy    *policy.Policy
	allocator *allocator.Allocator
	ledger    *ledger.Ledger
	writer    writer
	random    *rand.PCG

	// These are indexed like layout.Chargers.
	chargers []chargerState
	demands  []allocator.Demand
	shares   []int32 // The targets if all chargers were responsive.
	targets  []int32
	scratch  struct{ fixedAmps, targets []int32 }

	startedAt time.Duration
	// initialCaps is policy.Caps at the start of the epoch.
	initialCaps layout.Counters
	// confirmedAt is when the latest successful confirmation was started (S6).
	confirmedAt time.Duration
	// scanAt is when the chargers' timers are next checked.
	scanAt time.Duration
	// roundTrip is a moving average of the time from a grant to its acknowledgement.
	roundTrip time.Duration
	// isSafetyRuleLocal is set if this epoch's latest new safety rule covers no other depot.
	isSafetyRuleLocal bool

	needsAllocation   bool
	hasNewSafetyRule  bool
	dirty             indexList // Chargers that the next Step serves.
	waiting           indexList // Chargers below their target, longest-waiting first.
	unanchored        indexList // Chargers to serve after the next confirmation.
	isCounterHeld     []bool    // Scratch space of serveWaiting.
	output            Output
	unresponsiveCount int
}

// New starts an epoch from an update with an assignment. now must have been read
// after the update was received. Every charger counts at its stored ceiling
// until it answers the fence or one lease has passed (S8).
func New(config Config, now time.Duration, update *wire.DepotUpdate) *Reconciler {
	assignment := update.Assignment
	depot := layout.New(assignment.Depot, assignment.Draining)
	count := len(depot.Chargers)
	r := &Reconciler{
		config:          config,
		depotID:         update.DepotId,
		labels:          assignment.Depot.Labels,
		epoch:           update.Epoch,
		revision:        update.Revision,
		layout:          depot,
		policy:          policy.New(depot, update.PutRules),
		allocator:       allocator.New(depot),
		ledger:          ledger.New(depot),
		writer:          newWriter(count),
		random:          rand.NewPCG(update.Epoch, uint64(crc32.ChecksumIEEE([]byte(update.DepotId)))),
		chargers:        make([]chargerState, count),
		demands:         make([]allocator.Demand, count),
		shares:          make([]int32, count),
		targets:         make([]int32, count),
		startedAt:       now,
		confirmedAt:     never,
		roundTrip:       initialRoundTrip,
		needsAllocation: true,
		dirty:           newIndexList(count),
		waiting:         newIndexList(count),
		unanchored:      newIndexList(count),
		isCounterHeld:   make([]bool, len(depot.NewCounters())),
	}
	r.scratch.fixedAmps, r.scratch.targets = make([]int32, count), make([]int32, count)
	r.initialCaps = slices.Clone(r.policy.Caps)
	r.scanAt = now + r.getJitter(scanPeriod)
	for index := range depot.Chargers {
		r.inheritRecord(now, index, assignment.Records[depot.Chargers[index].RecordIndex])
	}
	return r
}

// GetEpoch returns the epoch that the reconciler was created for.
func (r *Reconciler) GetEpoch() uint64 {
	return r.epoch
}

// ListChargerIDs returns the ids of all chargers, draining ones included.
func (r *Reconciler) ListChargerIDs() []string {
	ids := make([]string, len(r.layout.Chargers))
	for index := range ids {
		ids[index] = r.layout.Chargers[index].ID
	}
	return ids
}

// HandleUpdate applies the store's next update for this epoch.
func (r *Reconciler) HandleUpdate(update *wire.DepotUpdate) {
	if update.CommittedWriteNumber != 0 {
		r.resolveWrite(update.CommittedWriteNumber)
	}
	if update.Revision < r.revision { // S9
		return
	}
	r.revision = update.Revision
	if update.ReplaceRules {
		r.policy = policy.New(r.layout, update.PutRules)
		r.needsAllocation, r.hasNewSafetyRule = true, true
		return
	}
	for _, id := range update.DeletedRuleIds {
		if r.policy.Delete(id) {
			r.needsAllocation = true
		}
	}
	for _, rule := range update.PutRules {
		if r.policy.Put(rule) {
			r.needsAllocation = true
			if rule.IsSafety() {
				r.hasNewSafetyRule = true
				r.isSafetyRuleLocal = rule.Scope.GetDepot() != "" || rule.Scope.GetCharger() != ""
			}
		}
	}
}

// HandleConfirmation records that a confirmation started at startedAt has
// succeeded. Every update that preceded it in the stream must have been applied.
// Step need not follow unless needsStep is true.
func (r *Reconciler) HandleConfirmation(startedAt time.Duration) (needsStep bool) {
	r.confirmedAt = max(r.confirmedAt, startedAt)
	for _, index := range r.unanchored.indexes {
		r.dirty.add(index)
	}
	r.unanchored.clear()
	return len(r.dirty.indexes) > 0
}

// GetDeadline returns when Step is due if no event arrives.
func (r *Reconciler) GetDeadline() time.Duration {
	return r.scanAt
}

// Step acts on the events since the last call, and on the timers.
func (r *Reconciler) Step(now time.Duration) Output {
	clear(r.output.Deliveries)
	r.output = Output{Deliveries: r.output.Deliveries[:0]}
	if now >= r.scanAt {
		r.scanTimers(now)
	}
	r.expireLeases()
	if r.needsAllocation {
		r.reallocate()
		r.shortenFenceTimeouts(now)
	}
	for _, index := range r.dirty.indexes {
		r.reviewRecord(now, index)
		if r.targets[index] > r.ledger.GetExposure(index) {
			r.waiting.add(index)
		} else {
			r.serveCharger(now, index, 0)
		}
	}
	r.dirty.clear()
	r.serveWaiting(now)
	r.output.Write = r.buildWrite(now)
	return r.output
}
