package controller

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

const (
	// solePathDelay is the silence of a gateway after which its chargers are told to look
	// for another. A shorter one is not worth a frame to each of them.
	solePathDelay = time.Second
	// unreachableDelay is the silence after which the OCPP chargers of a gateway count as fixed loads.
	unreachableDelay = 400 * time.Millisecond
	// firstContactTimeout is how long gateways have to connect once a session with the
	// store has started. They know only of controllers that the store lists.
	firstContactTimeout = 3 * time.Second
)

// runMonitor pings the gateways and acts on their silence until ctx ends. It has its own
// goroutine, since a large batch of steps must delay neither.
func (c *Controller) runMonitor(ctx context.Context) {
	ticker := time.NewTicker(paths.CheckPeriod)
	defer ticker.Stop()
	isolation := isolationMonitor{detector: paths.NewSilenceDetector(paths.IsolationTimeout, c.readClock())}
	for checkCount := time.Duration(0); ; checkCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, relays, hasAnyAnswered, unreadCount := c.readClock(), c.listRelays(), false, 0
		for _, r := range relays {
			if checkCount%(paths.PingPeriod/paths.CheckPeriod) == 0 {
				r.outbox.sendPing()
			}
			// A relay that is busy with one message cannot read the next.
			applyingSince := time.Duration(r.applyingSince.Load())
			hasAnswered := r.hasAnswered.Swap(false) || applyingSince != 0 && now-applyingSince > paths.CheckPeriod
			// Nor is a gateway to blame while its messages wait here. Going around it would add to the load that has caused that.
			if !hasAnswered && !r.isSilent.Load() && r.detector.GetSilence() >= 2*paths.PingPeriod && r.outbox.sender.HasUnreadInput() {
				r.detector.SkipCheck(now)
				unreadCount++
				continue
			}
			hasAnyAnswered = hasAnyAnswered || hasAnswered
			r.checkSilence(now, hasAnswered)
		}
		if !hasAnyAnswered && 2*unreadCount > len(relays) {
			isolation.detector.SkipCheck(now)
			continue
		}
		c.session.setIsolated(isolation.check(now, hasAnyAnswered, c.session.getStreamNumber()))
	}
}

// isolationMonitor decides whether the controller reaches no gateway.
type isolationMonitor struct {
	detector *paths.SilenceDetector
	// streamNumber identifies the confirmed stream to the store, and is 0 without one.
	streamNumber uint64
	// firstContactDeadline is 0 once a gateway has answered during that stream.
	firstContactDeadline time.Duration
	isIsolated           bool
}

func (m *isolationMonitor) check(now time.Duration, hasAnswered bool, streamNumber uint64) (isIsolated bool) {
	if streamNumber != m.streamNumber || streamNumber == 0 {
		m.streamNumber, m.firstContactDeadline = streamNumber, now+firstContactTimeout
	} else if hasAnswered {
		m.firstContactDeadline = 0
	}
	switch {
	case m.firstContactDeadline == 0:
		m.isIsolated = m.detector.Check(now, hasAnswered)
	case now >= m.firstContactDeadline:
		m.isIsolated = true
	}
	return m.isIsolated
}

func (r *relay) checkSilence(now time.Duration, hasAnswered bool) {
	previousSilence := r.detector.GetSilence()
	isSilent := r.detector.Check(now, hasAnswered)
	if wasSilent := r.isSilent.Swap(isSilent); isSilent != wasSilent {
		r.controller.config.Node.Logger.Warn("gateway silence changed", "gateway", r.gatewayName, "is_silent", isSilent)
		r.controller.forEachCharger(r, (*Controller).rerouteFrame)
	}
	if previousSilence < solePathDelay && r.detector.GetSilence() >= solePathDelay {
		r.controller.forEachCharger(r, (*Controller).reportSolePath)
	}
	if isUnreachable := r.detector.GetSilence() >= unreachableDelay; isUnreachable != (previousSilence >= unreachableDelay) {
		r.reportReachability(isUnreachable)
	}
}

func (r *relay) reportReachability(isUnreachable bool) {
	depots := r.controller.listDepots()
	for _, d := range depots {
		d.useReconciler(func(current *reconciler.Reconciler) {
			for index := range d.paths {
				if d.paths[index].UsesGateway(r) {
					current.HandleGatewaySilence(reconciler.Handle(index), isUnreachable)
				}
			}
		})
	}
	r.controller.requestSteps(depots, 0)
}

// forEachCharger calls action, under its depot's lock, for each charger with a path through r.
func (c *Controller) forEachCharger(r *relay, action func(*Controller, *chargerPaths)) {
	for _, d := range c.listDepots() {
		d.useReconciler(func(*reconciler.Reconciler) {
			for index := range d.paths {
				if d.paths[index].UsesGateway(r) {
					action(c, &d.paths[index])
				}
			}
		})
	}
	c.flushOutput()
}

func (c *Controller) rerouteFrame(charger *chargerPaths) {
	if transmission, isRerouted := charger.RerouteFrame(); isRerouted {
		c.pathMetrics.reroutedFrames.Inc()
		transmission.Path.Gateway.outbox.putFrame(transmission.Path.ConnectionID, transmission.Lane, queuedFrame{frame: transmission.Frame})
	}
}

// reportSolePath makes a charger replace the path that it has lost. It would
// otherwise learn of a failed standby gateway only from its next periodic Probe.
func (*Controller) reportSolePath(charger *chargerPaths) {
	if path := charger.GetSolePath(); path.Exists() {
		path.Gateway.outbox.putSolePath(path.ConnectionID)
	}
}
