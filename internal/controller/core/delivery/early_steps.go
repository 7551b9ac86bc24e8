package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// earlySteps follows the steps of a charger that takes them long before the ledger does, so that its
// vehicle can settle. Only the vehicle's timers go by it. The zero value has no steps.
type earlySteps struct {
	steps []*chargerpb.Step
	// stepAnchor relates their clocks to the owner's.
	stepAnchor anchor
	// latestTaken is the latest one that TakeEarlySteps has passed, until a grant exceeds it.
	latestTaken *chargerpb.Step
}

// recordEarlySteps follows a grant whose steps were timed from stepAnchor.
func (p *Progress) recordEarlySteps(grant *chargerpb.Grant, stepAnchor anchor) {
	if config := p.getConfig(); config.Settle > 0 || config.OCPP != nil {
		p.early.steps, p.early.stepAnchor = grant.Steps, stepAnchor
	}
	if grant.LimitAmps > p.early.latestTaken.GetMaxAmps() {
		p.early.latestTaken = nil
	}
}

// TakeEarlySteps passes those that are due at now, if the charger has answered their grant. It returns when the next is due.
func (p *Progress) TakeEarlySteps(now unit.Instant) (next unit.Instant) {
	for e := &p.early; len(e.steps) > 0 && (!p.IsAwaiting() || p.isProbe) && !p.IsRefusing; e.latestTaken, e.steps = e.steps[0], e.steps[1:] {
		if next = e.stepAnchor.receivedAt.Add(time.Duration(e.steps[0].Clock-e.stepAnchor.clock) * time.Microsecond); now < next {
			return next
		}
	}
	return unit.DistantFuture
}

// ApplyEarlySteps lowers amps by the steps that TakeEarlySteps has passed.
func (p *Progress) ApplyEarlySteps(amps unit.Amps) unit.Amps {
	if step := p.early.latestTaken; step != nil {
		return min(amps, unit.Amps(step.MaxAmps))
	}
	return amps
}
