package totals

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// A site in an outage hears no budget, and its leases do not end. So it is a fixed load (D9): of what it
// holds by the budget that it has, or else of what its config allows. See journal/offline-sites-in-totals.md.

// budgetEndLead is how long before the end of a site's budget the other depots start to make room. It exceeds a native lease.
const budgetEndLead = minNearDuration + divisionLead

// isOffline reports whether the depot, which may be nil, is delegated to a site that is in an outage.
func (v *Divider) isOffline(d *fleet.Depot) bool {
	return d != nil && d.Delegation.GetOutage() != nil && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites)
}

// NoteOutageChange follows the start or the end of an outage of the depot's site.
func (v *Divider) NoteOutageChange(d *fleet.Depot) {
	if d.HasBudget && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
		v.Table.scheduleDivision()
	}
}

// withdrawOfflineReports precedes a division. Only a report on a version from its outage proves a site's budget again.
func (v *Divider) withdrawOfflineReports() {
	for _, total := range v.Table.List {
		for _, budget := range total.Budgets {
			if d := v.Fleet.Depots[budget.DepotId]; v.isOffline(d) && budget.ReportedVersion != 0 && !budget.IsUnproven {
				budget.IsUnproven, budget.Version, budget.RaisedVersion = true, 0, *v.Revision+1
			}
		}
	}
}

// getOutdatedReport returns a copy of what is known of the budget that the depot's site has, or nil.
func getOutdatedReport(budget *wire.Budget) *wire.OutdatedReport {
	if budget.ReportedVersion == 0 {
		return budget.OutdatedReport.CloneVT()
	}
	return &wire.OutdatedReport{HeldAmps: budget.HeldAmps, EndUnixMicros: rulebook.Never}
}

// ForgetEditedReports follows an edit after which the depot may draw up to addedAmps more than it has reported.
func (v *Divider) ForgetEditedReports(d *fleet.Depot, addedAmps int32) {
	for _, total := range v.Table.List {
		budget := total.FindBudget(d.ID)
		if budget == nil {
			continue
		}
		var report *wire.OutdatedReport
		if d.Delegation != nil && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
			report = getOutdatedReport(budget)
		}
		if report != nil {
			report.AddedAmps = min(report.AddedAmps+addedAmps, topology.MaxCircuitAmps)
		}
		forgetClosures(total.Budgets)
		budget.ReportedVersion, budget.OutdatedReport = 0, report
	}
}

// NoteStepBack follows a correction that has set the store's clock back by backMicros. A site
// that misses it ends each budget that much earlier, so only its next report shows that it has not.
func (v *Divider) NoteStepBack(backMicros int64) {
	if v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
		return
	}
	for _, total := range v.Table.List {
		schedule := total.Rule.GetSchedule()
		for _, budget := range total.Budgets {
			d, report := v.Fleet.Depots[budget.DepotId], getOutdatedReport(budget)
			if d.Delegation == nil || report == nil {
				continue
			}
			offsetSeconds := v.Rules.GetUTCOffset(d)
			startMicros := findPhaseStart(schedule, v.Rules.Clock.UnixMicros+backMicros, offsetSeconds, true)
			endMicros := min(report.EndUnixMicros, findPhaseStart(schedule, startMicros, offsetSeconds, false))
			if endMicros == rulebook.Never {
				continue
			}
			report.EndUnixMicros = endMicros - backMicros
			budget.Version, budget.RaisedVersion, budget.ReportedVersion, budget.OutdatedReport = 0, *v.Revision+1, 0, report
			v.Table.isOutdated = true
		}
	}
}

// renewSiteBudget returns the successor of old in a delegated depot, after the schedule or the phase has changed. The site starts and
// ends the budget that it has by oldRule until it hears of the successor, so that budget bounds it only as far as the two windows overlap.
func (v *Divider) renewSiteBudget(d *fleet.Depot, old *wire.Budget, oldRule, rule *wire.Rule, isActive bool) *wire.Budget {
	budget := &wire.Budget{DepotId: d.ID}
	if isActive && !old.IsScheduled { // The other depots count it already, so it is not joining.
		budget = old.CloneVT()
		budget.Version, budget.RaisedVersion, budget.ReportedVersion = 0, *v.Revision+1, 0
	}
	budget.OutdatedReport = getOutdatedReport(old)
	if budget.OutdatedReport == nil {
		return budget
	}
	offsetSeconds, oldSchedule := v.Rules.GetUTCOffset(d), oldRule.GetSchedule()
	startMicros := findPhaseStart(rule.GetSchedule(), v.Rules.Clock.UnixMicros, offsetSeconds, true)
	endMicros := budget.OutdatedReport.EndUnixMicros
	switch isSameSchedule := oldSchedule == rule.GetSchedule(); {
	case isSameSchedule && old.IsScheduled && old.IsReported(): // A step of the clock has started it earlier than the site does.
		endMicros = 0
	case isSameSchedule:
	case oldRule.Daily != nil:
		endMicros = min(endMicros, findPhaseStart(oldSchedule, startMicros, offsetSeconds, false)-windowMargin.Microseconds())
	default:
		endMicros = min(endMicros, findPhaseStart(oldSchedule, startMicros, offsetSeconds, false))
	}
	if budget.OutdatedReport.EndUnixMicros = endMicros; endMicros <= startMicros {
		budget.OutdatedReport = nil
	}
	return budget
}

// boundOfflineLoad returns the most that an offline site draws under a budget on which it has no current report. amps is that by its ceilings.
func (d *depotEstimate) boundOfflineLoad(budget *wire.Budget, amps, baseLoadAmps int32) int32 {
	if bounds := d.GetSiteBounds(); bounds != nil {
		// The offline limit holds once the leases from before the outage have ended (D4).
		grantedAmps := bounds.RatedAmps
		if d.hasPassed(d.Delegation.Outage.SinceUnixMicros + (time.Duration(bounds.HoldSeconds) * time.Second).Microseconds()) {
			grantedAmps = bounds.OfflineAmps
		}
		amps = min(amps, baseLoadAmps+grantedAmps+d.SumUnlimitedAmps(nil))
	}
	report := budget.OutdatedReport
	if report == nil {
		return amps
	}
	if amps = max(amps, report.HeldAmps); report.EndUnixMicros == rulebook.Never || !d.hasPassed(report.EndUnixMicros-budgetEndLead.Microseconds()) {
		amps = min(amps, report.HeldAmps+report.AddedAmps)
	}
	return amps
}

// hasPassed also notes when the answer changes.
func (d *depotEstimate) hasPassed(unixMicros int64) bool {
	if d.nowMicros < unixMicros {
		d.nextMicros = min(d.nextMicros, unixMicros)
	}
	return d.nowMicros >= unixMicros
}

// newOfflineClaim returns a claim for one budget. The site's other budgets may end earlier, so they do not share it.
func (d *depotEstimate) newOfflineClaim(budget *wire.Budget) *division.Claim {
	claim := &division.Claim{PreviousAmps: budget.Amps}
	if claim.StageAmps[division.StageFixed] = budget.HeldAmps; budget.ReportedVersion == 0 || d.Summary == nil {
		claim.StageAmps[division.StageFixed] = budget.FixedAmps
	}
	return claim
}
