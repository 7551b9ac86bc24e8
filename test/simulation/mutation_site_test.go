package simulation

import "strings"

const (
	sitesFile         = "internal/store/core/state/sites.go"
	siteWritesFile    = "internal/store/core/totals/sites.go"
	offlineSitesFile  = "internal/store/core/totals/offline_sites.go"
	siteAuthorityFile = "internal/controller/core/authority/site.go"
	siteWriterFile    = "internal/controller/core/authority/site_writer.go"
	siteClockFile     = "internal/controller/core/storeclock/site.go"
	siteFile          = "internal/controller/core/reconciler/site.go"
	siteScheduleFile  = "internal/controller/core/reconciler/site_schedule.go"
	siteClosureFile   = "internal/controller/core/reconciler/site_closure.go"
)

var (
	selectSite         = []string{"-run", "^TestSiteSchedules$"}
	selectSiteOutage   = []string{"-run", "^TestSiteOutageSchedules$"}
	selectOfflineTotal = []string{"-run", "^TestReachableDepotSharesWhatAnOfflineSiteLeaves$"}
	selectNewVehicle   = []string{"-run", "^TestEndOfAnOutageStopsNoNewVehicle$"}
	selectVacancy      = []string{"-run", "^TestDepartureInAnOutageFreesItsShareInOCPP201$"}
)

func selectSiteSequence(name string) []string {
	return []string{"-run", "^TestSiteSequences$/^" + strings.ReplaceAll(name, " ", "_") + "$"}
}

// siteMutations remove the clauses of the rules for site nodes, and what keeps a site's vehicles charging.
var siteMutations = []directedMutation{
	{selectSiteSequence("second site beside one without its uplink"), mutation{"D1 another owner gets a delegated depot", []edit{
		{sitesFile, "if target.Delegation != nil {\n\t\treturn nil\n\t}", ""},
		{sitesFile, "case target.Delegation == nil && target.AllowsSite()", "case target.AllowsSite()"},
	}}},
	{selectSiteSequence("lost delegation of a record with a hold"), mutation{"D2 grant before the delegation is stored", []edit{
		{siteAuthorityFile, "return c.authority.site != nil && !c.config.Draining && !c.IsDelegated()", "return false"},
	}}},
	{selectSiteSequence("edit before a lowered rating holds"), mutation{"S16 lowered rating frees what a site still holds", []edit{
		{totalsDemandFile, "max(baseLoadAmps+d.getRatedAmps(), budget.HeldAmps)", "baseLoadAmps+d.getRatedAmps()"},
	}}},
	{selectSite, mutation{"D2 delegated record has the present limit", []edit{
		{siteWriterFile, "LimitAmps: max(own.ceiling.LimitAmps, c.config.MaxAmps),", "LimitAmps: own.ceiling.LimitAmps,"},
		{siteWriterFile, "min(c.usable.LimitAmps, lowest.limitAmps),", "c.usable.LimitAmps,"},
	}}},
	{selectSiteSequence("closure beside an untrusted clock"), mutation{"D2 delegated record of an OCPP charger has the configured fallback", []edit{
		{siteWriterFile, "FallbackAmps: max(own.ceiling.FallbackAmps, fallbackAmps),", "FallbackAmps: min(c.config.FallbackAmps, fallbackAmps),"},
		{siteWriterFile, "min(c.usable.FallbackAmps, lowest.fallbackAmps)", "c.usable.FallbackAmps"},
	}}},
	{selectSite, mutation{"D3 own anchors before the offline limits are caps", []edit{
		{siteFile, "if s.needsOwnAnchors || !isBinding {", "if true {"},
	}}},
	{selectSiteSequence("lost cuts at the start of an outage"), mutation{"D4 offline lease ignores the lost cuts of others", []edit{
		{siteAuthorityFile, "if a.site == nil || !a.site.isOffline ||", "if true || !a.site.isOffline ||"},
	}}},
	{selectSite, mutation{"D4 offline limits are no caps", []edit{
		{siteFile, "r.authority.HasBindingOfflineLimit()", "false"},
	}}},
	{selectSiteSequence("late confirmation amid an outage"), mutation{"D4 offline limits end before the own anchors are confirmed", []edit{
		{siteFile, " || s.isOffline && r.clock.GetAnchorCutoff() > confirmedAt)", ")"},
	}}},
	{selectSite, mutation{"D4 configured fallback ignores the offline limit", []edit{
		{fallbacksFile, " || c.authority.site != nil && c.authority.layout.OfflineLimits != nil", ""},
	}}},
	{selectSite, mutation{"D6 site releases a lease early", []edit{
		{siteClockFile, "c.localAt = now + 1", "c.localAt = now.Add(2 * time.Second)"},
		{siteClockFile, "c.ownAnchorsUntil = c.localAt", "c.ownAnchorsUntil = c.localAt.Add(-2 * time.Second)"},
	}}},
	{selectSiteSequence("second site beside one without its uplink"), mutation{"D8 process with another lock closes the delegation", []edit{
		{siteClosureFile, "len(open.LockId) == 0 || bytes.Equal", "true || bytes.Equal"},
	}}},
	{selectSite, mutation{"D8 closure ends the leases at once", []edit{
		{"internal/store/core/fleet/sites.go", "if slot.Charger.Ocpp != nil {", "if r.LimitCeilingAmps = r.FallbackCeilingAmps; slot.Charger.Ocpp != nil {"},
	}}},
	{selectSiteSequence("failed writes around a closure"), mutation{"D8 closure forgets that a failed write may have deleted the lease", []edit{
		{"internal/store/core/fleet/sites.go", "deviceState.Handover.MayLackLease = true, true", "deviceState.Handover.MayLackLease = true, false"},
	}}},
	{selectSiteSequence("failed writes around a closure"), mutation{"D8 closure forgets that a failed write may have deleted the guard", []edit{
		{"internal/store/core/fleet/sites.go", "deviceState.Handover.IsGuardUnconfirmed, deviceState.Handover.MayLackLease = true, true", ""},
	}}},
	{selectSiteSequence("cap that returns after an outage"), mutation{"D9 sum ceilings of a site outlast its closure", []edit{
		{"internal/store/core/fleet/sites.go", "d.AreSumCeilingsOutdated = false, true, true, true", "d.AreSumCeilingsOutdated = false, true, true, false"},
	}}},
	{selectSiteSequence("total that is extended in an outage"), mutation{"D9 budget of a silent site takes a changed schedule", []edit{
		{"internal/store/core/totals/totals.go", " && (hasSameSchedule || depot.Delegation == nil)", ""},
	}}},
	{selectOfflineTotal, mutation{"D9 offline site counts as one that can be cut", []edit{
		{totalsDivideFile, "case depot.isOffline:", "case false:"},
	}}},
	{selectOfflineTotal, mutation{"D9 outdated budget of a site never ends", []edit{
		{offlineSitesFile, "report.EndUnixMicros == rulebook.Never ||", "true ||"},
	}}},
	{selectOfflineTotal, mutation{"P8 offline site counts at its rating for ever", []edit{
		{offlineSitesFile, "grantedAmps = bounds.OfflineAmps", ""},
	}}},
	{selectOfflineTotal, mutation{"P8 new end of a total voids the budget of an offline site", []edit{
		{offlineSitesFile, "budget.OutdatedReport = getOutdatedReport(old)", ""},
	}}},
	{[]string{"-run", "^TestScheduledTotalGivesASiteItsOfflineCurrent$"}, mutation{"P8 scheduled total goes by the fallbacks of a site", []edit{
		{"internal/controller/core/layout/offline.go", " && !l.HasSite {", " {"},
	}}},
	{selectSite, mutation{"D10 site starts no cap without the store", []edit{
		{siteScheduleFile, "started = append(started, rule)", ""},
	}}},
	// Either of the two clauses keeps the steps.
	{selectSiteSequence("late confirmation before a secured cap"), mutation{"D10 cap loses its steps when it starts early", []edit{
		{siteScheduleFile, " && !r.hasStartBetween(rule, r.clock.GetPassedTime(), r.getLatestTime()) {", " {"},
		{"internal/controller/core/authority/horizons.go", "> max(a.clock.GetLatestStoreTime(now), a.clock.GetPassedTime()) ||", "> a.clock.GetPassedTime() ||"},
	}}},
	{selectSiteSequence("late update after a local start"), mutation{"D10 cap that is scheduled again waits for its horizon", []edit{
		{siteScheduleFile, "r.schedule.nextPlanAt, r.schedule.nextSharedPlanAt = unit.DistantPast, unit.DistantPast", ""},
	}}},
	{selectSite, mutation{"D10 cap starts without a margin for drift", []edit{
		{siteClockFile, "return c.localAt.Sub(c.confirmedAt) / driftDivisor", "return 0"},
	}}},
	{selectSiteSequence("cap that returns after an outage"), mutation{"D10 cap ends without a margin for drift", []edit{
		{siteClockFile, "elapsed-elapsed/driftDivisor", "elapsed"},
	}}},
	{selectSiteSequence("closure before a secured cap"), mutation{"D10 successor keeps a ceiling whose steps it does not know", []edit{
		{siteAuthorityFile, "if !c.HasIssuedGrant() {\n\t\treturn 0", "if true {\n\t\treturn unit.Unlimited"},
	}}},
	{selectSiteSequence("closure just before a secured cap"), mutation{"D10 successor repeats a limit from before an unknown step", []edit{
		{siteAuthorityFile, "a.unknownSteps.hasStartPassed = true", ""},
	}}},
	{selectSiteSequence("late answers to a successor at a start"), mutation{"D10 successor undoes its own first step", []edit{
		{siteAuthorityFile, "case c.held.followsSite && len(", "case false && len("},
	}}},
	{selectSiteSequence("overdraw beside a reading in an outage"), mutation{"D2 unstored overdraw frees a worst-case share", []edit{
		{siteAuthorityFile, "c.isOverdrawing && !c.isOverdrawStored", "false"},
	}}},
	{selectSiteSequence("restore from before a delegation"), mutation{"D11 restore forgets a delegation", []edit{
		{sitesFile, "if d.Delegation == nil && !d.AllowsSite() {", "if d.Delegation == nil {"},
	}}},
	{selectSiteSequence("rename during an outage"), mutation{"D11 foreign copy of a delegated record expires", []edit{
		{"internal/store/core/fleet/sites.go", "false, max(r.FallbackCeilingAmps, r.LimitCeilingAmps)", "false, r.FallbackCeilingAmps"},
	}}},
	{selectSiteSequence("isolation during an outage"), mutation{"D11 isolation of a delegated charger", []edit{
		{"internal/store/core/state/drain.go", "refusal == nil && target.Depot.Records[index].IsDelegated", "false"},
	}}},
	{selectSiteSequence("overdraw without confirmations under a total"), mutation{"D9 report stands while the site cannot measure", []edit{
		{"internal/controller/core/reconciler/totals.go", "r.withdrawBudgetReport()\n\t\treturn", "return"},
	}}},
	{selectSiteSequence("reboot after a drain before an outage"), mutation{"D2 own anchor for a charger that is not delegated", []edit{
		{siteAuthorityFile, "return c.authority.clock.GetStoreConfirmedAt()\n}", "return c.authority.clock.GetAnchorCutoff()\n}"},
	}}},
	{selectSiteSequence("draw above max_amps under a total"), mutation{"D12 clamped report proves a total", []edit{
		{siteWritesFile, "usage.IsClamped = usage.HeldAmps > maxAmps", ""},
	}}},
	{[]string{"-run", "^TestTotalReservesAnOverdrawAboveTheRating$"}, mutation{"P4 total reserves only the rating of a site", []edit{
		{siteWritesFile, " + d.SumUnlimitedAmps(write.Records)", ""},
	}}},
	{selectSiteOutage, mutation{"P4 site ends no cap without the store", []edit{
		{siteScheduleFile, "scheduleUpdate.ScheduledRules, endedIDs = append(scheduleUpdate.ScheduledRules, rule), append(endedIDs, rule.Id)", ""},
	}}},
	{selectSiteOutage, mutation{"P4 site renews no lease without the store", []edit{
		{siteFile, "r.clock.AllowOwnAnchors()", ""},
	}}},
	{selectSiteOutage, mutation{"P4 rebooted OCPP charger waits for the store", []edit{
		{"internal/controller/core/delivery/ocpp_trust.go", " || o.Authority.IsDelegated() && !o.hasNewFirmware", ""},
	}}},
	{selectSiteOutage, mutation{"P4 guard of an OCPP charger waits for the store", []edit{
		{"internal/gateway/core/ocpp/storage.go", " || g.highest.Ocpp.IsDelegated", ""},
	}}},
	{selectSiteOutage, mutation{"P4 offline site waits for a division", []edit{
		{"internal/controller/core/reconciler/totals_stops.go", " || r.site.isStoreLost", ""},
	}}},
	{selectNewVehicle, mutation{"P8 late reply ends an assumed vehicle", []edit{
		{"internal/gateway/core/ocpp/backlog.go", "now.Add(maxRepetitionDelay)", "now.Add(backlogGap)"},
	}}},
	{selectNewVehicle, mutation{"P8 status from a draining queue ends an assumed vehicle", []edit{
		{"internal/gateway/core/ocpp/observe.go", "s.backlog.hasPassedStatus || s.backlog.isBlocked()", "true"},
	}}},
	{[]string{"-run", "^TestSettlingNeighbourDelaysNoOfflineRenewal$"}, mutation{"P8 offline lease waits until a neighbour has settled", []edit{
		{siteAuthorityFile, "c.account.GetSettledExposureAfter(", "c.account.GetExposureAfter("},
	}}},
	{[]string{"-run", "^TestNewTotalStopsNoVehicleForADelegatedFallback$"}, mutation{"P8 new total stops vehicles for a delegated fallback", []edit{
		{"internal/store/core/totals/demand.go", "if r.IsDelegated && !r.IsOverdrawing &&", "if false &&"},
	}}},
	{[]string{"-run", "^TestAnyOwnerFitsTheFallbacksToAnObservedMaximum$"}, mutation{"P4 site keeps fallbacks that do not fit", []edit{
		{"internal/controller/core/reconciler/step.go", "	r.fitSiteFallbacks(now)\n", ""},
	}}},
	{[]string{"-run", "^TestRestartOfASiteStopsNoOCPPVehicle$"}, mutation{"P8 successor of a site presumes no sum beside OCPP chargers", []edit{
		{"internal/controller/core/authority/enforcement.go", "(c.KeepsLimit() || c.hasUnknownSteps)", "c.KeepsLimit()"},
	}}},
	{[]string{"-run", "^TestRestartOfASiteStopsNoOCPPVehicle$"}, mutation{"P8 stored target of a site proves no limit", []edit{
		{"internal/controller/core/delivery/ocpp_inherited_draw.go", "a.IsFromBackup() && !showsDraw", "a.IsFromBackup()"},
	}}},
	{[]string{"-run", "^TestClosureOfADelegationStopsNoVehicleOfAnotherDepot$"}, mutation{"P8 closure takes current from other depots", []edit{
		{"internal/controller/core/reconciler/totals_demand.go", "r.authority.GetLikelyBound(counter)", "r.ledger.GetBound(counter)"},
	}}},
	{[]string{"-run", "^TestSiteReportsWhatItWouldKeepBesideTheBaseLoad$"}, mutation{"status of a site ignores the base load in kept_amps", []edit{
		{"internal/controller/core/reconciler/site_fallbacks.go", "policy.SubtractBaseLoad(amps, r.policy.WorstBaseLoad.Get(int32(counter)))", "policy.SubtractBaseLoad(amps, 0)"},
	}}},
	{selectVacancy, mutation{"P4 blocked OCPP charger is not asked for its vehicles", []edit{
		{"internal/gateway/core/ocpp/demand.go", "case polled == occupancyVacant:", "case false:"},
	}}},
	{selectVacancy, mutation{"P4 blocked OCPP charger is asked only until it is vacant", []edit{
		{"internal/gateway/core/ocpp/occupancy.go", "case isPolling && !o.isReading", "case isPolling && o.latest != occupancyVacant && !o.isReading"},
	}}},
	{[]string{"-run", "^TestAssumedVehicleDisplacesNoOther$"}, mutation{"P8 assumed vehicle displaces a real one", []edit{
		{"internal/gateway/core/ocpp/demand.go", "IsDemandDoubtful = isAssumed ||", "IsDemandDoubtful = isAssumed && false ||"},
	}}},
	{selectSiteOutage, mutation{"P8 offline limits are safety caps", []edit{
		{siteFile, "rules.TierOperator", "rules.TierSafety"},
	}}},
}
