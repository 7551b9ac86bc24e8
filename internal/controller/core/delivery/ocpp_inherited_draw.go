package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A charger reports no limit on a new connection, so after a restore or a takeover any grant may be an increase (O5).
// A vehicle that still draws the minimum a settle time after that connection has opened proves that at least this much is in force (A1, A2).

const (
	drawRequestInterval = 2 * time.Second
	// maxDrawAge bounds the time in which the proven limit may have ended unseen.
	maxDrawAge = 2 * drawRequestInterval
	// sampleTimeError covers the offset and the resolution of the charger's clock.
	sampleTimeError = 3 * time.Second
	// maxNewConnectionAge covers a reconnect during a takeover, and so bounds the age of its first reading.
	maxNewConnectionAge = 10 * time.Second
)

// inheritedDraw follows the samples that precede a connection's first grant.
type inheritedDraw struct {
	firstRequestAt, requestDueAt unit.Instant
	// validUntil is maxDrawAge after the latest one, if that shows the charger's minimum.
	validUntil unit.Instant
	// isSettled is set if the vehicle had followed every earlier connection's limit by then.
	isSettled bool
	// targetShownUntil is maxDrawAge after the latest Status, if showsStoredTarget was true for that.
	targetShownUntil unit.Instant
}

func newInheritedDraw() inheritedDraw {
	return inheritedDraw{requestDueAt: unit.DistantPast, validUntil: unit.DistantPast, targetShownUntil: unit.DistantPast}
}

// mayProveLimit is false for a limit in watts, because the current of a DC charger is that of its output.
// A charger without trust counts at its hardware maximum in any case, so the proof only spares its vehicle a stop.
func (o *ocpp) mayProveLimit() bool {
	followsLimits := o.Authority.IsTrusted() || o.sharesCurrent()
	return o.status.Sequence == 0 && o.refusal == nil && o.encoding.MilliwattsPerAmp == 0 && followsLimits && !o.Authority.IsUnconfirmed()
}

func (o *ocpp) requestInheritedDraw(now unit.Instant) {
	// Each request makes the charger send messages that the CSMS gets too.
	isTooLate := now.Sub(o.inheritedDraw.firstRequestAt) > o.getConfig().Settle+sampleTimeError+2*maxDrawAge
	if d := &o.inheritedDraw; o.LacksHeadroom && o.mayProveLimit() && now >= d.requestDueAt {
		switch {
		case d.requestDueAt == unit.DistantPast:
			d.firstRequestAt = now
		case isTooLate:
			return
		}
		d.requestDueAt = now.Add(drawRequestInterval)
		o.requestReading()
	}
}

func (o *ocpp) readInheritedDraw(now unit.Instant) {
	d, status, config := &o.inheritedDraw, o.status, o.getConfig()
	if status.Ocpp.Handover != nil || o.frame != nil {
		return // The gateway reports none after the first grant.
	}
	sampledAt := now.Add(-time.Duration(max(status.Clock-status.Ocpp.InheritedDrawAt, 0)) * time.Microsecond)
	d.validUntil, d.targetShownUntil = unit.DistantPast, unit.DistantPast
	// An earlier owner may have given the current to others since an earlier sample.
	showsDraw := unit.Amps(status.Ocpp.InheritedDrawAmps) >= max(config.MinAmps, 1) && sampledAt >= o.connectedAt
	if o.showsStoredTarget(now, showsDraw) {
		d.targetShownUntil = now.Add(maxDrawAge)
	}
	if showsDraw {
		connectionAge := time.Duration(min(status.Ocpp.InheritedDrawAt, status.Clock)-int64(status.BootId)) * time.Microsecond
		d.validUntil, d.isSettled = sampledAt.Add(maxDrawAge), connectionAge >= config.Settle+sampleTimeError
	}
}

// showsStoredTarget reports whether a new connection's reading has exactly the predecessor's stored target. Neither proves a limit
// alone: the predecessor may not have stored a later stop, and a model may compute its reading wrongly or always show its maximum.
// A site's target may be from before an outage, so it also needs showsDraw: the site cannot have given away what the vehicle has drawn since.
func (o *ocpp) showsStoredTarget(now unit.Instant, showsDraw bool) bool {
	a := o.Authority
	if a.HasIssuedGrant() || a.IsFromBackup() && !showsDraw || a.GetAccount().HasRestoreEstimate() {
		return false
	}
	shownAmps, isShown := o.getShownLimit()
	targetAmps := min(o.GrantedAmps, a.GetAccount().GetSteppedExposure())
	isInRange := o.getConfig().MinAmps <= targetAmps && targetAmps < o.getConfig().MaxAmps
	connectionAge := time.Duration(o.status.Clock-int64(o.status.BootId)) * time.Microsecond
	isRecent := connectionAge <= maxNewConnectionAge || o.readingCount > 1 && now.Sub(o.anchors.newest.receivedAt) < maxDrawAge
	return isShown && o.sumConnectors(shownAmps) == targetAmps && isInRange && isRecent
}

// getProvenAmps returns only the minimum, because a meter's error could otherwise raise the limit.
func (o *ocpp) getProvenAmps(now unit.Instant) unit.Amps {
	d := &o.inheritedDraw
	// The reading counts only where the vehicle would otherwise be stopped (P8).
	isProven := d.isSettled && now < d.validUntil || now < d.targetShownUntil && (o.MustStop || o.Authority.IsUnderPendingCap())
	if !isProven || !o.mayProveLimit() {
		return 0
	}
	return min(o.getConfig().MinAmps, o.Authority.GetAccount().GetStandingLimit())
}

// awaitsSettledDraw reports whether a later sample is likely to spare the vehicle a stop.
func (o *ocpp) awaitsSettledDraw(now unit.Instant) bool {
	return !o.inheritedDraw.isSettled && now < o.inheritedDraw.validUntil && o.mayProveLimit()
}
