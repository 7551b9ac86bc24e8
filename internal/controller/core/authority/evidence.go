package authority

import (
	"math"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Report is what a charger says that it has in force.
type Report struct {
	LimitAmps    unit.Amps
	FallbackAmps unit.Amps
}

// BoundReport limits a report to what the charger can physically draw or may have
// been granted, so that a faulty one cannot starve the depot.
func (a *Authority) BoundReport(index int, report Report) Report {
	boundAmps := max(a.layout.Chargers[index].MaxAmps, a.ledger.GetExposure(index))
	return Report{min(report.LimitAmps, boundAmps), min(report.FallbackAmps, boundAmps)}
}

// AcceptEpoch reports whether a charger that has (epoch, sequence) in force says
// anything about this owner's grants. One that a successor has fenced does not.
func (a *Authority) AcceptEpoch(index int, epoch unit.Epoch, sequence unit.Sequence) bool {
	c := &a.chargers[index]
	if c.epoch < epoch && epoch < unit.Epoch(a.layoutRevision) {
		// Edits that this owner missed took the charger to another depot and back.
		c.epoch, c.isFenced = unit.Epoch(a.layoutRevision), false
	}
	return epoch < c.epoch || epoch == c.epoch && sequence <= c.sequence
}

// AcceptFence replaces the inherited ceiling with the report of a charger that
// accepts no earlier grant any more (S8). It returns the limit that now counts.
func (a *Authority) AcceptFence(now unit.Instant, index int, report Report) Report {
	a.chargers[index].isFenced = true
	// The report does not list the charger's steps, so their ceilings stay.
	return a.adoptReport(now, index, report, a.ledger.GetLatestSteps(index))
}

// AcceptReboot is AcceptFence for a fenced charger under a new boot id, which
// discards every grant that names an earlier one (S1).
func (a *Authority) AcceptReboot(now unit.Instant, index int, report Report) Report {
	return a.adoptReport(now, index, report, nil)
}

func (a *Authority) adoptReport(now unit.Instant, index int, report Report, steps []ledger.HeldStep) Report {
	previousAmps := a.ledger.GetExposure(index)
	// A report that arrives after its lease was released must not bring it back:
	// that current may have been given away, and renewals need no headroom (S5).
	report.LimitAmps = min(report.LimitAmps, max(previousAmps, report.FallbackAmps))
	heldUntil := now.Add(a.chargers[index].hold)
	if report.LimitAmps > max(a.ledger.GetFallbackExposure(index), report.FallbackAmps) {
		heldUntil = min(heldUntil, a.GetHoldEnd(index))
	}
	jumpSum := a.clock.jumpSum - a.ledger.GetStepDelay(index, a.clock.jumpSum)
	a.ledger.Supersede(index, math.MaxUint64, a.getSettledAt(now, index))
	a.ledger.Reserve(index, ledger.Reservation{
		LimitAmps: report.LimitAmps, FallbackAmps: report.FallbackAmps, HeldUntil: heldUntil, Steps: steps, JumpSum: jumpSum,
		Metering: ledger.Metering{MayBeMetered: a.metering.hasInheritedReadings},
	})
	if a.ledger.GetExposure(index) > previousAmps {
		a.withdrawEnforcement(now, index)
	}
	return report
}

// Acknowledge records that the charger has the grant with this sequence in force,
// and so will never apply an earlier one (S2, S4).
func (a *Authority) Acknowledge(now unit.Instant, index int, sequence unit.Sequence) {
	if c := &a.chargers[index]; sequence > c.sequence {
		a.fail(index, "acknowledged sequence %d is above the latest grant's %d", sequence, c.sequence)
	}
	a.ledger.Supersede(index, sequence, a.getSettledAt(now, index))
}

// RecordLimit takes the limit that the charger reports under the grant with this
// sequence. Without confirmations the ledger expires nothing by itself, and a grant
// below an expired limit would then pass for a cut although it is an increase (S5).
func (a *Authority) RecordLimit(now unit.Instant, index int, sequence unit.Sequence, limitAmps unit.Amps) {
	a.ledger.RecordLimit(index, sequence, limitAmps, a.getSettledAt(now, index))
}

// getSettledAt returns when the vehicle has followed a limit that is in force now.
func (a *Authority) getSettledAt(now unit.Instant, index int) unit.Instant {
	if settle := a.layout.Chargers[index].Settle; settle > 0 {
		return now.Add(settle)
	}
	return unit.DistantPast
}
