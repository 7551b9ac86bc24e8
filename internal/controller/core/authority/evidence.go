package authority

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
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
func (c *Charger) BoundReport(report Report) Report {
	boundAmps := max(c.config.MaxAmps, c.account.GetExposure())
	return Report{min(report.LimitAmps, boundAmps), min(report.FallbackAmps, boundAmps)}
}

// AcceptEpoch reports whether a charger that has (epoch, sequence) in force says
// anything about this owner's grants. One that a successor has fenced does not.
func (c *Charger) AcceptEpoch(epoch unit.Epoch, sequence unit.Sequence) bool {
	if latest := unit.Epoch(c.authority.layoutRevision); c.epoch < epoch && epoch < latest {
		// Edits that this owner missed took the charger to another depot and back.
		c.epoch, c.isFenced = latest, false
	}
	return epoch < c.epoch || epoch == c.epoch && sequence <= c.sequence
}

// AcceptFence replaces the inherited ceiling with the report of a charger that
// accepts no earlier grant any more (S8). It returns the limit that now counts.
func (c *Charger) AcceptFence(now unit.Instant, report Report) Report {
	c.isFenced = true
	if report.LimitAmps <= report.FallbackAmps {
		c.recordKnownShare()
	}
	// The report does not list the charger's steps, so their ceilings stay.
	return c.adoptReport(now, report, c.account.GetLatestSteps())
}

// AcceptReboot is AcceptFence for a fenced charger under a new boot id, which
// discards every grant that names an earlier one (S1).
func (c *Charger) AcceptReboot(now unit.Instant, report Report) Report {
	c.recordKnownShare()
	return c.adoptReport(now, report, nil)
}

func (c *Charger) adoptReport(now unit.Instant, report Report, steps []ledger.Step) Report {
	previousAmps, fallbackAmps, stepDelay := c.account.GetExposure(), c.account.GetFallbackExposure(), c.account.GetStepDelay()
	c.hasInheritedEnd = false
	// A report that arrives after its lease was released must not bring it back:
	// that current may have been given away, and renewals need no headroom (S5).
	report.LimitAmps = min(report.LimitAmps, max(previousAmps, report.FallbackAmps))
	adopted := ledger.Profile{LimitAmps: report.LimitAmps, FallbackAmps: report.FallbackAmps, HeldUntil: now.Add(c.hold), Steps: steps}
	if report.FallbackAmps > previousAmps {
		adopted = ledger.NewConstantProfile(report.FallbackAmps)
		defer c.voidBounds()
	} else if report.LimitAmps > max(fallbackAmps, report.FallbackAmps) {
		adopted.HeldUntil = min(adopted.HeldUntil, c.account.GetHoldEnd(fallbackAmps))
	}
	c.adoptFallback(report.FallbackAmps)
	// Only a later grant supersedes the report. Faulty firmware may still name an earlier one after a reboot.
	c.authority.ledger.Replace(now, c.index, ledger.Reservation{Profile: adopted}, c.sequence, stepDelay)
	return report
}

// Acknowledge records that the charger has the grant with this sequence in force,
// and so will never apply an earlier one (S2, S4).
func (c *Charger) Acknowledge(now unit.Instant, sequence unit.Sequence) {
	if sequence > c.sequence {
		c.fail("acknowledged sequence %d is above the latest grant's %d", sequence, c.sequence)
	}
	c.recordKnownShare()
	c.fallback.isInherited = false
	c.authority.ledger.Supersede(now, c.index, sequence)
}

// RecordLimit takes the limit that the charger reports under the grant with this
// sequence. Without confirmations the ledger expires nothing by itself, and a grant
// below an expired limit would then pass for a cut although it is an increase (S5).
func (c *Charger) RecordLimit(now unit.Instant, sequence unit.Sequence, limitAmps unit.Amps) {
	c.authority.ledger.RecordLimit(now, c.index, sequence, limitAmps)
}

// RecordOverdraw counts a charger that ignores its limits at its hardware maximum, or at the highest drawAmps if
// that is more. This lasts until an admin resets it, because a charger without a vehicle looks obedient.
func (c *Charger) RecordOverdraw(now unit.Instant, drawAmps unit.Amps) {
	amps := max(c.config.MaxAmps, c.config.HardwareMaxAmps)
	// Only an OCPP charger has an attested hardware maximum. max_amps may be a derating, which this charger ignores too.
	if c.config.OCPP == nil {
		amps = max(amps, drawAmps)
	}
	if c.isOverdrawing && amps <= c.account.GetFloor() {
		return
	}
	c.isOverdrawing = true
	c.authority.ledger.SetFloor(now, c.index, amps, false)
	c.voidBounds()
}

const (
	// maxPilotAmps is the highest current that the pilot signal of an AC charger can offer (IEC 61851-1).
	maxPilotAmps = 80
	// minExcessDuration is how long a charger must show a current before more than its exposure counts.
	minExcessDuration = 3 * time.Second
)

// ExcessWindow covers consecutive samples that each prove an overdraw. The zero value has none.
type ExcessWindow struct {
	since      unit.Instant
	lowestAmps unit.Amps
}

// RecordExcess is RecordOverdraw for a measurement or a reported limit of amps, which it adds to window. Above the
// exposure, only a current that lasts for minExcessDuration counts, so that one wrong sample cannot stop the depot.
func (c *Charger) RecordExcess(now, sampledAt unit.Instant, amps unit.Amps, window *ExcessWindow) {
	if window.lowestAmps == 0 {
		*window = ExcessWindow{sampledAt, amps}
	}
	drawAmps := min(amps, c.account.GetExposure())
	if window.lowestAmps = min(window.lowestAmps, amps); sampledAt.Sub(window.since) >= minExcessDuration {
		if c.isPlausibleDraw(window.lowestAmps) {
			drawAmps = max(drawAmps, window.lowestAmps)
		}
		*window = ExcessWindow{sampledAt, amps}
	}
	c.RecordOverdraw(now, drawAmps)
}

// RecordSuspectedDraw takes a current that a native charger shows and that no limit explains, or 0 if a sample has refuted that. Until
// RecordExcess has proved it, it cuts no neighbour, but no cap that it would exceed is reported as enforced. The charger's record keeps it.
func (c *Charger) RecordSuspectedDraw(now unit.Instant, amps unit.Amps) {
	if amps != c.account.GetSuspectedDraw() && c.isPlausibleDraw(amps) {
		c.setSuspectedDraw(now, amps)
		c.Review(now)
	}
}

func (c *Charger) setSuspectedDraw(now unit.Instant, amps unit.Amps) {
	a, previousAmps := c.authority, c.account.GetSuspectedDraw()
	if amps > previousAmps {
		a.caps.raised = append(a.caps.raised, c.config.AllCounters...)
	}
	if amps != previousAmps {
		a.ledger.SetSuspectedDraw(now, c.index, amps)
	}
}

// isPlausibleDraw is false for a current that neither the charger nor its fuses could carry, as one in milliamperes.
func (c *Charger) isPlausibleDraw(amps unit.Amps) bool {
	isOverloaded := func(circuit int) bool { return amps > c.authority.layout.Circuits[circuit].RatingAmps }
	return amps <= maxPilotAmps || amps <= topology.MaxChargerAmps && !slices.ContainsFunc(c.config.Path, isOverloaded)
}

// RecordDraw follows each measurement of a native charger, and each Status of an OCPP charger.
func (c *Charger) RecordDraw(now unit.Instant, showsDraw bool) {
	if c.showsDraw != showsDraw {
		c.showsDraw = showsDraw
		c.Review(now)
	}
}

// RecordContradictedStop says whether an OCPP charger may go on drawing under the 0 A that it has accepted.
// Unlike RecordDraw, that prolongs its drain while it is disconnected too.
func (c *Charger) RecordContradictedStop(now unit.Instant, contradictsStop bool) {
	if c.contradictsStop != contradictsStop {
		c.contradictsStop = contradictsStop
		c.Review(now)
	}
}

// IsOverdrawing reports whether the charger has been measured above its exposure.
func (c *Charger) IsOverdrawing() bool {
	return c.isOverdrawing
}
