package controller

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	samplePeriod   = time.Second
	maxSampleCount = 300
	// parallelStepCount is the number of depots from which a batch is worth
	// spreading over several goroutines.
	parallelStepCount = 64
	// maxInlineStepDuration bounds how long routine steps keep a safety rule unread.
	maxInlineStepDuration = time.Millisecond
	// usualRelayCount sizes a list that stays on the stack.
	usualRelayCount = 32
)

// depot is one epoch of one depot. A new epoch is a new depot value.
type depot struct {
	id    string
	epoch uint64
	// claim is replaced under Controller.mutex when an edit changes the chargers.
	claim *wire.Claim
	// deadline is the reconciler's, as a time.Duration.
	deadline atomic.Int64
	events   eventQueue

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

// depotBatch collects the depots that a batch of events has touched.
type depotBatch struct {
	depots   []*depot
	contains map[*depot]bool
}

func (b *depotBatch) add(d *depot) {
	if count := len(b.depots); count > 0 && b.depots[count-1] == d { // A depot's acknowledgements arrive together.
		return
	}
	if b.contains == nil {
		b.contains = map[*depot]bool{}
	}
	if !b.contains[d] {
		b.contains[d] = true
		b.depots = append(b.depots, d)
	}
}

func (b *depotBatch) reset() {
	for _, d := range b.depots {
		delete(b.contains, d)
	}
	b.depots = slices.Delete(b.depots, 0, len(b.depots))
}

// stepDepotsSoon leaves a large batch, and what exceeds inlineBudget, to runTimers, so that
// the caller can receive its next message, which may hold a safety rule.
func (c *Controller) stepDepotsSoon(depots []*depot, inlineBudget time.Duration) {
	if len(depots) < parallelStepCount && inlineBudget > 0 {
		for deadline := c.readClock() + inlineBudget; len(depots) > 0 && c.readClock() < deadline; depots = depots[1:] {
			c.stepDepot(depots[0])
		}
		c.flushOutput()
	}
	if len(depots) == 0 {
		return
	}
	now := c.readClock()
	for _, d := range depots {
		d.advanceDeadline(now)
	}
	wait.Notify(c.wakeTimers)
}

// advanceDeadline keeps an earlier deadline, since the health check measures the delay from it.
func (d *depot) advanceDeadline(now time.Duration) {
	d.deadline.Store(min(d.deadline.Load(), int64(now)))
}

// stepDepots steps the depots, starting them in order. Their frames share messages,
// since a message costs as much as the steps of several depots.
func (c *Controller) stepDepots(depots []*depot) {
	if len(depots) == 0 {
		return
	}
	defer c.flushOutput()
	if len(depots) < parallelStepCount {
		for _, d := range depots {
			c.stepDepot(d)
		}
		return
	}
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	// The runtime polls the network only while a processor is idle.
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(depots)); index = nextIndex.Add(1) - 1 {
				c.stepDepot(depots[index])
			}
		})
	}
	workers.Wait()
}

// flushOutput sends what the steps have queued, from the calling goroutine. The store comes
// last, since cuts are in force sooner that way and no cut waits for a write.
func (c *Controller) flushOutput() {
	defer c.session.flush()
	// Writing under the lock would delay each epoch of a takeover.
	relays := make([]*relay, 0, usualRelayCount)
	c.mutex.RLock()
	for relay := range c.relays {
		relays = append(relays, relay)
	}
	c.mutex.RUnlock()
	for _, relay := range relays {
		relay.outbox.sender.Flush()
	}
}

// stepDepot does not wait for a depot that is applying queued events.
func (c *Controller) stepDepot(d *depot) {
	if d.events.isBusy.Load() {
		d.advanceDeadline(c.readClock())
		return
	}
	d.useReconciler(func(*reconciler.Reconciler) { c.stepDepotLocked(d) })
}

// stepDepotLocked queues the output under the depot's lock, so that an older
// grant or write cannot supersede a newer one.
func (c *Controller) stepDepotLocked(d *depot) {
	now := c.readClock()
	output := d.reconciler.Step(unit.Instant(now))
	if failure := output.Failure; failure != nil {
		c.metrics.assertionFailures.Inc()
		c.config.Node.Logger.Error("assertion failed; the depot starts again from the store in a new epoch",
			"depot", d.id, "assertion", failure.Message, "stack", string(failure.Stack))
	}
	d.deadline.Store(int64(d.reconciler.GetDeadline()))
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
		c.unconfirmed.add(d)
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
	for _, sent := range deliveries {
		if grant := sent.Frame.Grant; grant != nil && !sent.IsRepetition {
			c.recordGrant(sent.ChargerID, grant)
		}
		if path := d.paths[sent.Route.ConnectionID].SendFrame(sent.Lane, sent.Frame, sent.IsRepetition).Path; path.Exists() {
			path.Gateway.outbox.putFrame(path.ConnectionID, sent.Lane, sent.Frame)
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
