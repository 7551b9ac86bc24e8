package delivery

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// timerMargin is above the resolution of the reconciler's timers.
const timerMargin = 150 * time.Millisecond

// earlySteps follows the steps of a charger, which takes them before the ledger does, to allow for drift and so that its
// vehicle can settle. Only the vehicle's timers go by it. The zero value has no steps.
type earlySteps struct {
	steps []*chargerpb.Step
	// stepAnchor relates their clocks to the owner's.
	stepAnchor anchor
	// latestTaken is the latest one that TakeEarlySteps has passed, until a grant exceeds it.
	latestTaken *chargerpb.Step
	// isFirstRepeated is set if an answered grant and all since had the first of steps, so that it needs no answer.
	isFirstRepeated bool
	// firstSequence is that of the grant since which all have had the first of steps, or 0.
	firstSequence unit.Sequence
}

// recordEarlySteps follows a grant whose steps were timed from stepAnchor.
func (p *Progress) recordEarlySteps(limitAmps int32, steps []*chargerpb.Step, stepAnchor anchor) {
	p.early.steps, p.early.stepAnchor = steps, stepAnchor
	if limitAmps > p.early.latestTaken.GetMaxAmps() {
		p.early.latestTaken = nil
	}
}

// recordTimedSteps is recordEarlySteps for the latest grant. A step counts as taken once no further grant
// would arrive before it. Otherwise the deletion of its cap could restart a vehicle that has just stopped.
func (n *native) recordTimedSteps(grant *chargerpb.Grant) {
	var steps []*chargerpb.Step
	config, stepAnchor := n.getConfig(), n.lease.stepAnchor
	if hasTimers := config.MinPause > 0 || config.MinIncreaseInterval > 0; hasTimers {
		answerTime := n.usualAnswerTime
		if n.isAnswerTimeUncertain && (n.acknowledgedSequence == 0 || n.answerSpansSilence) { // It may include an outage.
			answerTime = min(answerTime, n.depot.Config.AcknowledgementTimeout)
		}
		stepAnchor.receivedAt = stepAnchor.receivedAt.Add(-timerMargin - answerTime)
		// The step at the end of the readings usually moves with the next reading.
		steps = slices.DeleteFunc(slices.Clone(grant.Steps), func(step *chargerpb.Step) bool {
			return n.lease.terms.IsMetered() && step.Clock == n.lease.readingsClock
		})
	} else if config.Settle > 0 {
		steps = grant.Steps
	}
	previous := n.early
	n.recordEarlySteps(grant.LimitAmps, steps, stepAnchor)
	if previous.firstSequence == 0 || !n.early.hasFirstStepOf(&previous) {
		n.early.firstSequence = n.lease.sequence
	}
	n.confirmFirstStep()
}

// confirmFirstStep follows each grant and acknowledgement. A very slow charger never has all of its grants answered.
func (n *native) confirmFirstStep() {
	e := &n.early
	e.isFirstRepeated = len(e.steps) > 0 && e.firstSequence != 0 && e.firstSequence <= n.acknowledgedSequence && n.getConfig().MinPause > 0
}

// hasFirstStepOf allows for the variation of a step's time with each anchor.
func (e *earlySteps) hasFirstStepOf(other *earlySteps) bool {
	return len(e.steps) > 0 && len(other.steps) > 0 && e.steps[0].MaxAmps == other.steps[0].MaxAmps &&
		(time.Duration(e.steps[0].Clock-other.steps[0].Clock)*time.Microsecond).Abs() <= stepLead
}

// TakeEarlySteps passes those that are due at now, if the charger has answered their grant. It returns when the next is due.
func (p *Progress) TakeEarlySteps(now unit.Instant) (next unit.Instant) {
	for e := &p.early; len(e.steps) > 0 && (!p.IsAwaiting() || p.isProbe || e.isFirstRepeated && p.isAnsweringAsUsual()) && !p.IsRefusing; e.latestTaken, e.steps = e.steps[0], e.steps[1:] {
		if next = e.stepAnchor.receivedAt.Add(time.Duration(e.steps[0].Clock-e.stepAnchor.clock) * time.Microsecond); now < next {
			return next
		}
		e.isFirstRepeated, e.firstSequence = false, 0
	}
	return unit.DistantFuture
}

// isAnsweringAsUsual allows for a slow charger, which is Late with each grant.
func (p *Progress) isAnsweringAsUsual() bool {
	return p.state < Late || p.state == Late && p.IsSlow()
}

// hasStoppedEarly reports whether the charger has taken a step to 0 A by now.
func (p *Progress) hasStoppedEarly(now unit.Instant) bool {
	stepped := *p
	stepped.TakeEarlySteps(now)
	return stepped.ApplyEarlySteps(p.GrantedAmps) == 0
}

// ApplyEarlySteps lowers amps by the steps that TakeEarlySteps has passed.
func (p *Progress) ApplyEarlySteps(amps unit.Amps) unit.Amps {
	if step := p.early.latestTaken; step != nil {
		return min(amps, unit.Amps(step.MaxAmps))
	}
	return amps
}

// DescribeSteps implements Machine.
func (n *native) DescribeSteps(now unit.Instant) (limitAmps, targetAmps unit.Amps) {
	limitAmps, targetAmps = n.Reported.LimitAmps, n.Authority.GetTargetAt(n.getImminentTime(now))
	if len(n.lease.terms.Steps) > 0 && n.lease.sequence == n.acknowledgedSequence && n.frame.GetGrant() != nil {
		// The two clocks may differ by 2%.
		newest := n.anchors.newest
		limitAmps = applyPassedSteps(limitAmps, n.frame.Grant, newest.clock+now.Sub(newest.receivedAt).Microseconds()/100*98)
	}
	return limitAmps, targetAmps
}

// DescribeSteps implements Machine.
func (o *ocpp) DescribeSteps(now unit.Instant) (limitAmps, targetAmps unit.Amps) {
	limitAmps, targetAmps = o.Reported.LimitAmps, o.Authority.GetTargetAt(o.getImminentTime(now))
	if o.frame != nil && o.hasAcceptedLatest() && !o.Authority.KeepsLimit() {
		limitAmps = applyPassedSteps(limitAmps, o.frame.Grant, o.getExpectedClock()+now.Sub(o.heardAt).Microseconds()/100*98)
	}
	return limitAmps, targetAmps
}
