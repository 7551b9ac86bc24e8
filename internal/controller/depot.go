package controller

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	samplePeriod   = time.Second
	maxSampleCount = 300
)

// depot is one epoch of one depot. A new epoch is a new depot value.
type depot struct {
	id    string
	epoch uint64
	// claim is replaced under Controller.claimMutex when an edit changes the chargers, or an OCPP device is bound.
	claim *wire.Claim
	// deadline is the reconciler's, as a time.Duration.
	deadline atomic.Int64
	// queuedAt is when the depot last entered a queue of the scheduler, as a time.Duration.
	queuedAt atomic.Int64
	// isUrgent is set from a safety rule or a reading until the next step, and then while a safety cap is pending.
	isUrgent atomic.Bool
	// unfencedPercent is that of the latest step, and 100 before the first.
	unfencedPercent atomic.Int32
	// isStepping is written under mutex.
	isStepping atomic.Bool
	// queueState is guarded by the scheduler's mutex, and isUnconfirmed by Controller.unconfirmedMutex.
	queueState    queueState
	isUnconfirmed bool
	events        eventQueue

	mutex        sync.Mutex
	reconciler   *reconciler.Reconciler // nil once the epoch has ended.
	samples      []sample
	nextSampleAt time.Duration
	paths        []chargerPaths // By reconciler.Handle.
	// recordedDirectives is nil without a Recorder, and without departures.
	recordedDirectives map[string]chargeplan.Directive
}

// getRouteLocked returns what the reconciler knows of a charger's paths. It changes when
// the charger needs a Grant as on a new connection, and names the charger in a Delivery.
func (d *depot) getRouteLocked(charger reconciler.Handle) delivery.Route {
	route := delivery.Route{StreamID: d.paths[charger].GetGeneration(), ConnectionID: uint64(charger)}
	if gateway := d.paths[charger].SelectPath().Gateway; gateway != nil {
		route.GatewayID = gateway.id
	}
	return route
}

// sample is the root circuit's load at one time.
type sample struct {
	takenAt      time.Duration
	capAmps      int32
	exposureAmps int32
}

// useReconciler calls action with the reconciler, unless the epoch has ended.
func (d *depot) useReconciler(action func(*reconciler.Reconciler)) (isLive bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reconciler != nil {
		action(d.reconciler)
	}
	return d.reconciler != nil
}

// depotBatch collects the depots that a batch of events has touched. A depot may be in it several times.
type depotBatch []*depot

func (b *depotBatch) add(d *depot) {
	if count := len(*b); count == 0 || (*b)[count-1] != d { // A depot's acknowledgements arrive together.
		*b = append(*b, d)
	}
}

func (b *depotBatch) reset() {
	*b = slices.Delete(*b, 0, len(*b))
}

// flushOutput sends what the steps have queued, from the calling goroutine. The store comes
// last, since cuts are in force sooner that way and no cut waits for a write.
func (c *Controller) flushOutput() {
	messageCount := 0
	for _, relay := range c.listRelays() {
		if relay.outbox.flush() {
			messageCount++
		}
	}
	if c.session.flush(); messageCount > 0 {
		c.scheduler.recordMessages(c.readClock(), messageCount)
	}
}

// stepDepot does not wait for a depot that is applying queued events, or for a step in progress. Both end with a step of the latest state.
func (c *Controller) stepDepot(d *depot) {
	if !d.events.isBusy.Load() && !d.isStepping.Load() {
		d.useReconciler(func(*reconciler.Reconciler) { c.stepDepotLocked(d) })
	}
}

// stepDepotLocked queues the output under the depot's lock, so that an older
// grant or write cannot supersede a newer one.
func (c *Controller) stepDepotLocked(d *depot) {
	now := c.readClock()
	d.isStepping.Store(true)
	output := d.reconciler.Step(unit.Instant(now))
	d.isStepping.Store(false)
	if failure := output.Failure; failure != nil {
		c.metrics.assertionFailures.Inc()
		c.config.Node.Logger.Error("assertion failed; the depot starts again from the store in a new epoch",
			"depot", d.id, "assertion", failure.Message, "stack", string(failure.Stack))
	}
	isClaimRenewed, claimDeadline := d.reconciler.RenewClaim(unit.Instant(now))
	if isClaimRenewed {
		c.replaceClaim(d, d.reconciler.GetClaim())
	}
	d.deadline.Store(int64(min(d.reconciler.GetDeadline(), claimDeadline)))
	d.isUrgent.Store(output.HasPendingSafetyCap)
	d.unfencedPercent.Store(int32(output.UnfencedPercent))
	if output.HasNewDirectives {
		c.recordOrderLocked(d)
	}
	c.queueDeliveriesLocked(d, output.Deliveries)
	if output.Write != nil {
		c.metrics.writes.Inc()
		c.session.queueWrite(output.Write)
	}
	if output.NeedsConfirmation {
		c.unconfirmedMutex.Lock()
		if !d.isUnconfirmed {
			d.isUnconfirmed, c.unconfirmed = true, append(c.unconfirmed, d)
		}
		c.unconfirmedMutex.Unlock()
		c.session.requestConfirmation()
	}
	if output.PlanInput != nil {
		c.plans.putInput(d, output.PlanInput)
	}
	if output.ExpiryCount > 0 {
		c.metrics.leaseExpiries.Add(float64(output.ExpiryCount))
	}
	d.takeSampleLocked(now)
}

func (c *Controller) queueDeliveriesLocked(d *depot, deliveries []delivery.Delivery) {
	for index := range deliveries {
		prefetch.Object(&d.paths[deliveries[index].Route.ConnectionID])
	}
	for _, sent := range deliveries {
		if grant := sent.Frame.Grant; grant != nil && !sent.IsRepetition {
			c.recordGrant(sent.ChargerID, grant)
		}
		if t := d.paths[sent.Route.ConnectionID].SendFrame(sent.Lane, sent.Frame, sent.IsRepetition); t.Path.Exists() {
			t.Path.Gateway.outbox.putFrame(t.Path.ConnectionID, t.Lane, queuedFrame{t.Frame, t.IsSpare})
		}
	}
}

func (d *depot) takeSampleLocked(now time.Duration) {
	if now < d.nextSampleAt {
		return
	}
	d.nextSampleAt = now + samplePeriod
	capAmps, exposureAmps := d.reconciler.GetRootLoad()
	d.samples = append(d.samples[max(len(d.samples)+1-maxSampleCount, 0):], sample{now, int32(capAmps), int32(exposureAmps)})
}
