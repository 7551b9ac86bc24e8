package simulation

const (
	epochFile         = "internal/controller/core/authority/authority.go"
	sharesFile        = "internal/controller/core/authority/readings.go"
	accountFile       = "internal/controller/core/ledger/account.go"
	nativeStepsFile   = "internal/controller/core/delivery/native_steps.go"
	scheduledCapsFile = "internal/controller/core/schedule/caps.go"
	chargersFile      = "internal/controller/core/reconciler/chargers.go"
	plannerFile       = "internal/controller/core/allocation/planner.go"
	historyFile       = "internal/controller/core/report/excess.go"
	measurementFile   = "internal/controller/core/report/measurement.go"
	sumCeilingsFile   = "internal/store/core/fleet/sumceilings.go"
	chargerFile       = "pkg/charger/charger.go"
	protocolFile      = "pkg/charger/protocol.go"
	ledgerFile        = "internal/controller/core/ledger/ledger.go"
	authorityFile     = "internal/controller/core/authority/charger.go"
	bindingFile       = "internal/controller/core/authority/binding.go"
	clockFile         = "internal/controller/core/storeclock/clock.go"
	grantFile         = "internal/controller/core/authority/grant.go"
	enforcementFile   = "internal/controller/core/authority/enforcement.go"
	evidenceFile      = "internal/controller/core/authority/evidence.go"
	horizonsFile      = "internal/controller/core/authority/horizons.go"
	recordFile        = "internal/controller/core/authority/record.go"
	termsFile         = "pkg/charger/terms.go"
	layoutFile        = "internal/controller/core/layout/layout.go"
	deliveryFile      = "internal/controller/core/delivery/delivery.go"
	targetsFile       = "internal/controller/core/reconciler/targets.go"
	writerFile        = "internal/controller/core/authority/writer.go"
	anchorsFile       = "internal/controller/core/delivery/anchors.go"
	nativeFile        = "internal/controller/core/delivery/native.go"
	nativeGrantsFile  = "internal/controller/core/delivery/native_grants.go"
	progressFile      = "internal/controller/core/delivery/progress.go"
	serveFile         = "internal/controller/core/reconciler/grants.go"
	controllersFile   = "internal/store/core/state/controllers.go"
	depotFile         = "internal/store/core/state/depot.go"
	drainFile         = "internal/store/core/state/drain.go"
	displacementFile  = "internal/store/core/fleet/displacement.go"
	foreignFile       = "internal/store/core/fleet/foreign.go"
	effectsFile       = "internal/store/core/state/effects.go"
	worstCaseFile     = "internal/store/core/fleet/worstcase.go"
	totalsFile        = "internal/store/core/totals/totals.go"
	totalsDivideFile  = "internal/store/core/totals/divide.go"
	totalsReadFile    = "internal/store/core/totals/read.go"
	budgetReportFile  = "internal/controller/core/reconciler/totals.go"
	generationFile    = "internal/store/core/state/generation.go"
)

// removeAssertions lets a mutation reach the chargers, which the authority would otherwise prevent.
var removeAssertions = edit{authorityFile, "panic(fmt.Sprintf(", "_ = (fmt.Sprintf("}

// mutations are named after the rule that they remove and what happens instead.
var mutations = []mutation{
	{"S1 lease runs from receipt", []edit{
		{chargerFile, " && inForceAt < grant.ExpiresAt", ""},
		{chargerFile, " grant.ExpiresAt,", " now + GrantDuration.Microseconds(),"},
	}},
	{"S1 grant of another boot is accepted", []edit{
		{chargerFile, "isLive := grant.BootId == c.persistent.BootID && ", "isLive := "},
	}},
	{"S1 no margin for the charger's drift", []edit{
		{protocolFile, "LeaseDuration - DriftMargin", "LeaseDuration"},
	}},
	{"S1 no margin for the owner's drift", []edit{
		{nativeGrantsFile, "charger.LeaseDuration + charger.DriftMargin", "charger.LeaseDuration"},
	}},
	{"S2 late grant is applied", []edit{
		{chargerFile, "isNewer := ", "isNewer := true || "},
	}},
	{"S2 limit is reported before it is in force", []edit{
		{chargerFile, "c.persistent.BootID, c.inForce)", "c.persistent.BootID, c.predictTerms(now+c.applyDelayMicros))"},
	}},
	{"S3 fallback exceeds the limit", []edit{
		{grantFile, "c.getHighestFallback(), limitAmps, c.usable.FallbackAmps, ", "c.getHighestFallback(), "},
		{chargerFile, " && grant.FallbackAmps <= grant.LimitAmps", ""},
		removeAssertions,
	}},
	{"S3 lowered fallback is not persisted", []edit{
		{chargerFile, "c.persistent.FallbackAmps != bootAmps", "c.persistent.FallbackAmps < bootAmps"},
	}},
	{"S4 cut is counted when it is sent", []edit{
		{grantFile, "\treturn c.epoch, c.sequence\n", "\tc.authority.ledger.Supersede(now, c.index, c.sequence); return c.epoch, c.sequence\n"},
	}},
	{"S4 disconnect releases the reservations", []edit{
		{progressFile, "p.IsConnected = false", "p.IsConnected = false; p.Authority.AcceptReboot(p.heardAt, authority.Report{})"},
	}},
	{"S4 expiry releases the fallback", []edit{
		{ledgerFile, "e.IsEstimate = e.FallbackAmps, false", "e.IsEstimate = 0, false; e.FallbackAmps = 0"},
	}},
	{"S4 current is released before the vehicle has settled", []edit{
		{ledgerFile, "return now.Add(settle)", "return now"},
	}},
	{"S4 settle time has no margin for the owner's drift", []edit{
		{layoutFile, " * 101 / 100", ""},
	}},
	{"S4 expiry does not wait for the vehicle to settle", []edit{
		{deliveryFile, "nativeHold + config.Settle", "nativeHold"},
	}},
	{"S5 increase needs no headroom", []edit{
		{serveFile, "min(targetAmps, r.ledger.GetAccount(index).GetExposure()+headroomAmps)", "targetAmps"},
		{grantFile, "exposureAmps+a.RequestHeadroom(counter, amps-exposureAmps)", "max(amps, a.RequestHeadroom(counter, amps-exposureAmps))"},
		removeAssertions,
	}},
	{"S5 only the innermost circuit is checked", []edit{
		{serveFile, "headroomAmps = min(headroomAmps, freeAmps)", "headroomAmps = freeAmps; break"},
		{grantFile, "amps-exposureAmps))", "amps-exposureAmps)); break"},
		removeAssertions,
	}},
	{"admission of a grant that undoes an unacknowledged cut above a cap", []edit{
		{grantFile, "keptAmps = min(keptAmps, grantedAmps)", ""},
		{nativeGrantsFile, "applyPassedSteps(unit.Amps(grant.LimitAmps),", "applyPassedSteps(max(unit.Amps(grant.LimitAmps), n.Reported.LimitAmps),"},
	}},
	{"S6 unconfirmed anchor is used", []edit{
		{anchorsFile, "case s.newest.receivedAt < confirmedAt:", "case true:"},
		removeAssertions,
	}},
	{"S6 expiry is judged by the current time", []edit{
		{ledgerFile, "return l.clock.GetConfirmedAt() >= l.nextRelease", "return true"},
		{ledgerFile, "\tconfirmedAt := l.clock.GetConfirmedAt()", "\tconfirmedAt := now"},
	}},
	{"S7 grant exceeds the stored ceiling", []edit{
		{grantFile, "return c.usable.LimitAmps", "return unit.Unlimited"},
		removeAssertions,
	}},
	{"S7 store accepts a lower write number", []edit{
		{"internal/store/core/fleet/depot.go", " || write.Number <= d.WriteNumber", ""},
	}},
	{"S7 lease outlasts the stored hold", []edit{
		{grantFile, "return (heldUntil <=", "return (true || heldUntil <="},
	}},
	{"S7 stored hold ends early", []edit{
		{recordFile, "now.Add(time.Duration(stored.HoldMs) * time.Millisecond)", "now.Add(time.Duration(stored.HoldMs) * time.Millisecond / 2)"},
	}},
	{"S7 store accepts a write for an earlier layout", []edit{
		{"internal/store/core/fleet/depot.go", "max(write.LayoutRevision, write.Epoch) != d.GetLayoutRevision()", "false"},
	}},
	{"S7 sum rises above its stored ceiling", []edit{
		{grantFile, "return min(capAmps, w.usableSums[counter]) -", "return capAmps -"},
		removeAssertions,
	}},
	{"S7 restore trusts the sum ceilings of the backup", []edit{
		{generationFile, "depot.AreSumCeilingsOutdated = true", ""},
	}},
	{"S7 sum ceiling outlasts a rewiring", []edit{
		{sumCeilingsFile, "if r.IsDrained() ||", "if true ||"},
	}},
	{"S7 sum ceiling falls to a pending cap", []edit{
		{writerFile, "max(a.ledger.GetBound(counter), a.policy.Caps[counter])", "a.policy.Caps[counter]"},
	}},
	{"S7 sum ceiling outlasts the distrust of a charger", []edit{
		{enforcementFile, "\t\ta.raiseBound(counter, unit.Unlimited)\n", ""},
	}},
	{"S8 ceilings are not inherited", []edit{
		{authorityFile, "Reservation{Profile: r.ceiling,", "Reservation{Profile: ledger.Profile{Steps: r.ceiling.Steps},"},
	}},
	{"S8 report from before the fence is accepted", []edit{
		{nativeFile, "case !isFenced && hasOwnEpoch:", "case !isFenced && status != nil:"},
	}},
	{"S9 new owner starts from an older revision", []edit{
		{depotFile, "owner, s.revision, s.revision, 0", "owner, s.revision, max(depot.Epoch, 1), 0"},
	}},
	{"S9 former owner sees later rule changes", []edit{
		{"internal/store/core/fleet/depot.go", "type Depot struct {", "type Depot struct { FormerOwner *Controller; FormerEpoch uint64"},
		{depotFile, "\t\ts.revokeDepot(depot)", "depot.FormerOwner, depot.FormerEpoch = depot.Owner, depot.Epoch"},
		{effectsFile, "depot.LatestRuleUpdate = s.slabs.newUpdate(depot)", `depot.LatestRuleUpdate = s.slabs.newUpdate(depot)
			s.effects.addDepotUpdate(depot.FormerOwner, &wire.DepotUpdate{DepotId: depot.ID, Epoch: depot.FormerEpoch, Revision: s.revision})`},
	}},
	{"S10 restore reuses epochs", []edit{
		{generationFile, "s.revision = uint64(unixMicros)", "s.revision++"},
	}},
	{"S11 fence is answered before accepted grants are in force", []edit{
		{chargerFile, "c.pending[len(c.pending)-1] = newest", `c.pending[len(c.pending)-1] = newest
			c.inForce.Epoch, c.inForce.Sequence, c.reporter.isDue = newest.Epoch, newest.Sequence, true`},
	}},
	{"S11 fallback is commanded only at expiry", []edit{
		{chargerFile, "newest.advance(now + c.applyDelayMicros).ActiveAmps}", `newest.advance(now + c.applyDelayMicros).ActiveAmps}
			if len(c.pending) == 0 { actions.CommandAmps = c.inForce.ActiveAmps }`},
	}},
	{"S12 any device may use a charger id", []edit{
		{bindingFile, "case len(b.deviceID) > 0 && !isSameDevice(b.deviceID):", "case false:"},
	}},
	{"S13 charger moves without a drain", []edit{
		{drainFile, "if !s.fleet.CanReleaseSlot(&slot, &record) {", "if false {"},
	}},
	{"S13 draining charger does not count in a renamed depot", []edit{
		{foreignFile, "finder.addForeignSlot(edit, chargerID)", ""},
	}},
	{"S13 drain ends before it is acknowledged", []edit{
		{"internal/store/core/fleet/depot.go", "r.LimitCeilingAmps == 0 && r.FallbackCeilingAmps == 0", "r.TargetAmps == 0"},
	}},
	{"S14 charger ignores steps", []edit{
		{chargerFile, "copySteps(grant.Steps)", "nil"},
	}},
	{"S14 charger boots above its lowest step", []edit{
		{termsFile, "amps = min(amps, s.maxAmps)", "_ = s"},
	}},
	{"S14 no margin for the charger's drift", []edit{
		{nativeStepsFile, "return delay - delay/100 - min(delay/100, charger.DriftMargin)", "return delay"},
	}},
	{"S14 step is released without a margin for drift", []edit{
		{nativeStepsFile, "return delay + delay/99*2 + time.Microsecond", "return delay"},
	}},
	{"S14 step does not allow for the settle time", []edit{
		{nativeStepsFile, "at.Nominal) - n.getConfig().Settle)", "at.Nominal))"},
	}},
	{"S14 lease without steps outlasts the start", []edit{
		{nativeStepsFile, "grant.ExpiresAt = min(grant.ExpiresAt, clock)", "if step.From.IsAfterReadings { grant.ExpiresAt = min(grant.ExpiresAt, clock) }"},
	}},
	{"S14 step ceiling needs no headroom", []edit{
		{horizonsFile, "return max(keptAmps, c.getFreeAmps(h))", "if h.Caps != nil { return unit.Unlimited }; return max(keptAmps, c.getFreeAmps(h))"},
		removeAssertions,
	}},
	{"S14 step ceiling falls before the charger has the step", []edit{
		{horizonsFile, "amps = max(amps, min(h.Targets[c.index], allowedAmps))", "amps = min(h.Targets[c.index], allowedAmps)"},
	}},
	{"S14 earlier cap replaces the step ceilings of a secured one", []edit{
		{horizonsFile, "append(buffer[:0], written.Steps...)", "buffer[:0]"},
		{horizonsFile, "range horizons {", "range horizons[:min(len(horizons), 1)] {"},
	}},
	{"S14 grant exceeds the step ceilings", []edit{
		{grantFile, "append(buffer[:0], c.usable.Steps...)", "buffer[:0]"},
		removeAssertions,
	}},
	{"S14 step ceilings are not inherited", []edit{
		{recordFile, "range stored.StepCeilings {", "range stored.StepCeilings[:0] {"},
	}},
	{"S14 step is released by the store's clock", []edit{
		{ledgerFile, "e.TakeSteps(Breakpoint{}, confirmedAt)", "e.TakeSteps(Breakpoint{Nominal: l.clock.GetPassedTime()}, confirmedAt)"},
	}},
	{"S14 step passes although the store's clock has jumped", []edit{
		{clockFile, "return time.Duration(c.jumpSumMicros-c.firstJumpSumMicros) * time.Microsecond", "return 0"},
	}},
	{"S15 limit rises before a restore is confirmed", []edit{
		{grantFile, "amps <= keptAmps || a.isUnconfirmed", "amps <= keptAmps"},
		removeAssertions,
	}},
	{"S15 fallback rises before a restore is confirmed", []edit{
		{grantFile, "min(fallbackAmps, standingAmps)", "fallbackAmps + 0*standingAmps"},
	}},
	{"P4 charger that an edit adds gets the depot's epoch", []edit{
		{epochFile, "epoch: unit.Epoch(a.layoutRevision),", "epoch: a.epoch,"},
		{evidenceFile, "c.epoch < epoch && epoch < latest {", "false {"},
	}},
	{"P4 hold is not stored", []edit{
		{recordFile, "r.ceiling.HeldUntil = holdEnd", ""},
	}},
	{"P4 slow charger counts as silent", []edit{
		{chargersFile, "case progress.GetState() == delivery.Silent ||", "case progress.GetState() == delivery.Silent || progress.IsSlow() ||"},
	}},
	{"P8 inherited ceiling is a fixed load", []edit{
		{targetsFile, "if r.ledger.GetReserved(counter) > allowed.Caps[counter] {", "if false {"},
	}},
	{"P8 vehicle stops to cover for a lagging charger", []edit{
		{plannerFile, "amps = max(amps, p.GetLowerAmps(index))", ""},
	}},
	{"history ends an excess at an earlier confirmation", []edit{
		{historyFile, "case e.changedAt < confirmedAt && (", "case ("},
	}},
	{"history turns a gap into enforced time after a late report", []edit{
		{"internal/store/core/caplog/depots.go", "\tr.recordLateness(stored, report)\n", ""},
	}},
	{"history omits what ended before the rule arrived", []edit{
		{historyFile, "d.measureRule(rule, newHistoryPeriod(u.since)), u.storeTime, true", "d.measureRule(rule, PresentPeriod), u.storeTime, true"},
	}},
	{"P8 withdrawal of standby current stops an arriving vehicle", []edit{
		{chargerFile, "grant.RequiresIdle &&", "false &&"},
	}},
	{"S16 budget rises without free current", []edit{
		{totalsDivideFile, "addedAmps := max(min(amps-budget.HeldAmps, headroomAmps), 0)", "addedAmps := max(amps-budget.HeldAmps, 0)"},
	}},
	{"S16 decrease frees current before it is reported", []edit{
		{totalsDivideFile, "entry.Budget.Amps = min(entry.Budget.Amps, entry.GoalAmps)",
			"entry.Budget.Amps = min(entry.Budget.Amps, entry.GoalAmps); entry.Budget.HeldAmps = entry.Budget.Amps"},
	}},
	{"S16 owner reports a budget that it has only applied", []edit{
		{budgetReportFile, "usage.HeldAmps = max(usage.HeldAmps, int32(r.getDepot().GetHighestLoad(counter, p)))", "if p.From != 0 { usage.HeldAmps = max(usage.HeldAmps, int32(r.getDepot().GetHighestLoad(counter, p))) }"},
	}},
	{"S16 scheduled budget is free before its steps are confirmed", []edit{
		{budgetReportFile, "usage.HeldAmps = max(usage.HeldAmps, int32(r.getDepot().GetHighestLoad(counter, p)))", "if p.From == 0 { usage.HeldAmps = max(usage.HeldAmps, int32(r.getDepot().GetHighestLoad(counter, p))) }"},
	}},
	{"S16 total is enforced before every owner has reported", []edit{
		{totalsReadFile, "if !budget.HasCurrentReport() {", "if false {"},
	}},
	{"S16 total is enforced by a jump past its start", []edit{
		{totalsReadFile, "budget.HasCurrentReport()", "budget.IsReported()"},
	}},
}
