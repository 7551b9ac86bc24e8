package reconciler

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// leaseHold is how long the owner counts a lease from the receipt of its anchor,
// with a margin for the owner's own clock drift (S1).
const leaseHold = charger.LeaseDuration + charger.DriftMargin

const (
	never      = time.Duration(math.MinInt64)
	noDeadline = time.Duration(math.MaxInt64)
)

// Errors of Attach.
var (
	ErrUnknownCharger = errors.New("the charger id is not in the depot's topology")
	ErrOtherDevice    = errors.New("the charger id is bound to another device; retire that device first")
	ErrRetiredDevice  = errors.New("this device has been retired")
)

// Route identifies one connection at one gateway.
type Route struct {
	StreamID     uint64
	ConnectionID uint64
}

// anchor is the (boot, clock) of a Status and the time of its receipt. The zero
// value is no anchor, because boot ids start at 1.
type anchor struct {
	bootID     uint64
	clock      int64
	receivedAt time.Duration
}

func (a anchor) isBefore(other anchor) bool {
	return a.bootID < other.bootID || a.bootID == other.bootID && a.clock < other.clock
}

// chargerState is the owner's knowledge of one charger.
type chargerState struct {
	// Deadlines, or noDeadline.
	overdueAt time.Duration
	resendAt  time.Duration
	renewAt   time.Duration

	isConnected  bool
	isResponsive bool
	// isFenced is set once a Status has carried this epoch (S8).
	isFenced bool
	// needsGrant is set if a grant is due even though the limit is unchanged.
	needsGrant  bool
	needsResend bool
	route       Route

	// newest is the newest Status. unconfirmed is the oldest one that awaits a
	// confirmation; without it a steady flow would leave none ever confirmed.
	newest, unconfirmed, confirmed anchor
	reported                       report
	outbound
}

// report is the limit in the newest Status.
type report struct {
	limitAmps    int32
	fallbackAmps int32
	ruleVersion  uint64
}

func (r *Reconciler) inheritRecord(now time.Duration, index int, record *wire.ChargerRecord) {
	r.chargers[index] = chargerState{
		overdueAt:    now + r.config.AcknowledgementTimeout,
		resendAt:     noDeadline,
		renewAt:      noDeadline,
		isResponsive: record.Responsive,
	}
	if !record.Responsive {
		r.unresponsiveCount++
	}
	r.demands[index] = decodeDemand(record)
	r.ledger.Reset(index, ledger.Reservation{
		LimitAmps: record.LimitCeilingAmps, FallbackAmps: record.FallbackCeilingAmps, ExpiresAt: now + leaseHold,
	})
	r.writer.inheritRecord(index, record)
	r.dirty.add(index)
}

// Attach admits a device's connection and returns the index by which HandleStatus
// and HandleDetach refer to the charger. The first device is bound to the id (S12).
func (r *Reconciler) Attach(chargerID string, deviceID []byte) (index int, err error) {
	index, exists := r.layout.FindCharger(chargerID)
	if !exists {
		return 0, ErrUnknownCharger
	}
	binding := &r.writer.bindings[index]
	isSameDevice := func(other []byte) bool { return bytes.Equal(other, deviceID) }
	switch {
	case slices.ContainsFunc(binding.retiredDeviceIDs, isSameDevice):
		return 0, ErrRetiredDevice
	case len(binding.deviceID) == 0:
		binding.deviceID = slices.Clone(deviceID)
		r.dirty.add(index)
	case !isSameDevice(binding.deviceID):
		return 0, ErrOtherDevice
	}
	return index, nil
}

// HandleDetach records the end of a connection. It releases nothing (S4).
func (r *Reconciler) HandleDetach(index int, route Route) {
	if c := &r.chargers[index]; c.isConnected && c.route == route {
		c.isConnected = false
		// An unfenced charger counts at its ceiling, so as a fixed load it would cut
		// the others. It has until its fence is overdue to reconnect (S8).
		if c.isFenced {
			r.setResponsive(index, false)
		}
	}
}

// HandleStatus records a Status from an attached connection. now must have been
// read after the Status was received.
func (r *Reconciler) HandleStatus(now time.Duration, index int, route Route, status *chargerpb.Status) {
	c := &r.chargers[index]
	received := anchor{status.BootId, status.Clock, now}
	if received.isBefore(c.newest) || !r.isUsable(c, status) {
		return
	}
	if !c.isConnected || c.route != route {
		c.isConnected, c.route, c.needsGrant = true, route, true
		c.resendCount, c.needsResend = 0, true
		r.dirty.add(index)
	}
	if !c.newest.isBefore(received) {
		return
	}
	hasRebooted := status.BootId != c.newest.bootID
	r.promoteAnchor(c)
	if c.newest = received; c.unconfirmed == (anchor{}) || hasRebooted {
		c.unconfirmed = received
	}
	r.recordDemand(index, status)
	c.reported = r.readReport(index, status)

	previousAmps := r.ledger.GetExposure(index)
	switch {
	case !c.isFenced && status.Epoch == r.epoch:
		r.acceptFence(now, index)
	case c.isFenced && hasRebooted:
		// The charger discards every grant that names an earlier boot (S1).
		r.adoptReport(now, index)
		c.needsGrant = true
	case c.isFenced && status.Epoch == r.epoch:
		r.acceptAcknowledgement(now, index, status.Sequence)
		// Without confirmations the ledger expires nothing. A grant below the
		// expired limit would then pass for a cut, although it is an increase (S5).
		r.ledger.RecordLimit(index, status.Sequence, status.LimitAmps)
	}
	if r.ledger.GetExposure(index) != previousAmps {
		r.handleExposureChange(index)
	}
}

// isUsable rejects a Status that a conforming charger cannot send to this owner,
// and one from a later epoch, which says nothing about this owner's grants.
func (r *Reconciler) isUsable(c *chargerState, status *chargerpb.Status) bool {
	isValid := status.BootId > 0 && status.Clock >= 0 && status.Clock < math.MaxInt64/2 &&
		min(status.LimitAmps, status.FallbackAmps, status.DemandMinAmps, status.DemandMaxAmps) >= 0 &&
		status.SessionEnergyWh >= 0
	return isValid && (status.Epoch < r.epoch || status.Epoch == r.epoch && status.Sequence <= c.sequence)
}

// readReport bounds the reported currents by what the charger can physically
// draw or may have been granted, so that a faulty one cannot starve the depot.
func (r *Reconciler) readReport(index int, status *chargerpb.Status) report {
	boundAmps := max(r.layout.Chargers[index].MaxAmps, r.ledger.GetExposure(index))
	return report{min(status.LimitAmps, boundAmps), min(status.FallbackAmps, boundAmps), status.RuleVersion}
}

func (r *Reconciler) recordDemand(index int, status *chargerpb.Status) {
	demand := allocator.Demand{MinAmps: status.DemandMinAmps, MaxAmps: status.DemandMaxAmps, EnergyWh: status.SessionEnergyWh}
	if !demand.IsEquivalent(r.demands[index]) {
		// The charger resends its demand until a grant echoes it.
		r.needsAllocation, r.chargers[index].needsGrant = true, true
		r.dirty.add(index)
	}
	r.demands[index] = demand
}

// promoteAnchor confirms the anchors received before the latest confirmation
// was started (S6).
func (r *Reconciler) promoteAnchor(c *chargerState) {
	switch {
	case c.unconfirmed == anchor{}:
	case c.newest.receivedAt < r.confirmedAt:
		c.confirmed, c.unconfirmed = c.newest, anchor{}
	case c.unconfirmed.receivedAt < r.confirmedAt:
		c.confirmed, c.unconfirmed = c.unconfirmed, c.newest
	}
}

// acceptFence replaces the inherited ceiling with the charger's report (S8).
func (r *Reconciler) acceptFence(now time.Duration, index int) {
	c := &r.chargers[index]
	isOnTime := now-c.lastSentAt <= r.config.AcknowledgementTimeout
	c.isFenced = true
	r.adoptReport(now, index)
	// A charger that stayed responsive has seconds left of its lease. Spreading
	// those renewals keeps a takeover's grants out of the way of real changes.
	// The spread runs from the takeover, so a charger that reconnects later does not wait.
	c.renewAt = r.startedAt + r.getJitter(firstRenewalSpread)
	c.needsGrant = !isOnTime || !c.isResponsive || now >= c.renewAt
	r.setResponsive(index, isOnTime)
}

// adoptReport makes the newest report the charger's only reservation.
func (r *Reconciler) adoptReport(now time.Duration, index int) {
	c := &r.chargers[index]
	// A report that arrives after its lease was released must not bring it back:
	// that current may have been given away, and renewals need no headroom (S5).
	limitAmps := min(c.reported.limitAmps, max(r.ledger.GetExposure(index), c.reported.fallbackAmps))
	r.ledger.Reset(index, ledger.Reservation{LimitAmps: limitAmps, FallbackAmps: c.reported.fallbackAmps, ExpiresAt: now + leaseHold})
	c.granted = terms{limitAmps: limitAmps, fallbackAmps: c.reported.fallbackAmps}
	c.stopAwaiting()
	r.dirty.add(index)
}

func (r *Reconciler) setResponsive(index int, isResponsive bool) {
	c := &r.chargers[index]
	if c.isResponsive == isResponsive {
		return
	}
	if c.isResponsive = isResponsive; isResponsive {
		r.unresponsiveCount--
	} else {
		r.unresponsiveCount++
	}
	r.needsAllocation = true
	r.dirty.add(index)
}

func (r *Reconciler) handleExposureChange(index int) {
	r.dirty.add(index)
	if !r.chargers[index].isResponsive {
		r.needsAllocation = true
	}
}
