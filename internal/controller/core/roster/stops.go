package roster

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// minDrawnWh is more than a vehicle takes while it wakes up and stops again.
	minDrawnWh = 100
	// A stopped vehicle cannot show at 0 A that it would charge again. It gets its rank back
	// after firstRetryDelay, and after twice as long each time that it still draws nothing.
	firstRetryDelay = 30 * time.Minute
	maxRetryCount   = 5
	// maxResumeDelay is more than a charger takes to end its suspension after a raise.
	maxResumeDelay = 2 * time.Minute
	// Some vehicles stop under a limit below reliableAmps.
	reliableAmps = 10
	// minChargeDropPercent is more than the noise of a state of charge.
	minChargeDropPercent = 3
)

// sessionTracker follows the stops of a connector's present session, which a single report does not show.
type sessionTracker struct {
	id        uint64
	isStarted bool
	// hasStopped is set from the vehicle's suspension until it charges again. isHidden is set while a limit of 0 A, since hiddenAt, hides that.
	hasStopped, isHidden bool
	hiddenAt             unit.Instant
	retryCount           int
	// resumedWh is the energy at the end of the latest pause, or at the first report. stoppedWh is that at the latest stop.
	resumedWh, stoppedWh int64
	// awaitsSample is set until the energy is from after cutAt, the time of the latest deep cut. An earlier sample lacks what was drawn before that.
	awaitsSample bool
	cutAt        unit.Instant
	// wasSuspended is set if the latest stop was the vehicle's own, and not only the end of its transaction.
	wasSuspended bool
	// isStoppedAtZero is set while the stop may be only the firmware's report of a pause.
	isStoppedAtZero bool
	// isWithheld is set while the charger's only vehicle gets none of a sufficient limit, since withheldAt. It had withheldWh then.
	isWithheld bool
	withheldAt unit.Instant
	withheldWh int64
	// limitAmps is that of the previous report.
	limitAmps unit.Amps
	// chargeDropCount counts the corrections of the state of charge below highestPercent.
	highestPercent  int32
	chargeDropCount uint64
}

func (t *sessionTracker) observeReport(now unit.Instant, report connectors.Report, c *Charger) {
	energyWh := report.Session.GetEnergyWh()
	isFirst := !t.isStarted || t.id != report.Session.GetId() || !report.HasVehicle()
	if isFirst {
		*t = sessionTracker{id: report.Session.GetId(), isStarted: true, resumedWh: energyWh}
	}
	// A stop that follows such a cut does not show that the vehicle is full.
	if c.LimitAmps < min(t.limitAmps, reliableAmps) && !t.hasStopped {
		t.awaitsSample, t.cutAt = true, now
	}
	if t.awaitsSample {
		sampledAt, isKnown := report.ConvertTime(report.Session.GetSampledAt())
		t.resumedWh, t.awaitsSample = energyWh, isKnown && sampledAt < t.cutAt
	}
	t.limitAmps = c.LimitAmps
	isPaused := report.State == chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER || c.DrawsNothing && c.LimitAmps == 0
	isSuspended := report.State == chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE
	// Some firmware reports a pause in that way. A vehicle that is found so may have stopped earlier.
	isPaused = isPaused || isSuspended && c.LimitAmps == 0 && !t.hasStopped && !isFirst
	switch isCharging := report.State == chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING; {
	case t.observeWithholding(now, report, c):
		if !t.hasStopped || t.isStoppedAtZero {
			t.resumedWh, t.wasSuspended, t.isStoppedAtZero = energyWh, false, false
		}
		t.endHiding()
		t.hasStopped, t.stoppedWh = true, energyWh
	case isPaused && t.hasStopped && !t.isStoppedAtZero:
		if !t.isHidden {
			t.isHidden, t.hiddenAt = true, now
		}
	case isPaused:
		t.hasStopped, t.resumedWh = false, energyWh
	case isSuspended || report.State == chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED || isCharging && c.DrawsNothing:
		if !t.hasStopped {
			t.wasSuspended, t.isStoppedAtZero = false, c.LimitAmps == 0
		}
		if t.isStoppedAtZero = t.isStoppedAtZero && c.LimitAmps == 0; t.isStoppedAtZero {
			t.resumedWh = energyWh
		}
		t.wasSuspended = t.wasSuspended || isSuspended
		t.endHiding()
		t.hasStopped, t.stoppedWh = true, energyWh
	case isCharging:
		t.endHiding()
		t.hasStopped = false
	}
	if session := report.Session; session != nil && session.StateOfChargePercent != nil {
		if *session.StateOfChargePercent <= t.highestPercent-minChargeDropPercent {
			t.highestPercent, t.chargeDropCount = 0, t.chargeDropCount+1
		}
		t.highestPercent = max(t.highestPercent, *session.StateOfChargePercent)
	}
}

// observeWithholding reports whether the charger gives the vehicle none of a sufficient limit, as under a profile of the CSMS. That is no pause of the plan.
func (t *sessionTracker) observeWithholding(now unit.Instant, report connectors.Report, c *Charger) bool {
	hasLimit, energyWh := c.LimitAmps >= max(c.Demand.MinAmps, 1), report.Session.GetEnergyWh()
	isSuspended := hasLimit && report.State == chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER
	hasNoPower := hasLimit && report.State == chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING && report.PowerWatts != nil && *report.PowerWatts == 0
	// A station may suspend a vehicle because its part of the limit is too small.
	if isWithheld := (isSuspended || hasNoPower) && len(c.Connectors) == 1; isWithheld != t.isWithheld || energyWh != t.withheldWh {
		t.isWithheld, t.withheldAt, t.withheldWh = isWithheld, now, energyWh
	}
	return isSuspended && c.DrawsNothing || t.isWithheld && now.Sub(t.withheldAt) >= maxResumeDelay
}

func (t *sessionTracker) endHiding() {
	if t.isHidden {
		t.isHidden, t.retryCount = false, min(t.retryCount+1, maxRetryCount)
	}
}

// hasDrawn reports whether this owner has seen the vehicle draw between its latest pause and its stop. Some vehicles sleep through the end of a pause.
func (t *sessionTracker) hasDrawn() bool {
	return t.hasStopped && t.stoppedWh-t.resumedWh >= minDrawnWh
}

func (t *sessionTracker) isRetryDue(now unit.Instant) bool {
	return t.isHidden && now.Sub(t.hiddenAt) >= firstRetryDelay<<t.retryCount
}
