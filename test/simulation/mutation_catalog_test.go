package simulation

const (
	chargerFile      = "pkg/charger/charger.go"
	protocolFile     = "pkg/charger/protocol.go"
	ledgerFile       = "internal/controller/core/ledger/ledger.go"
	reservationFile  = "internal/controller/core/ledger/reservation.go"
	authorityFile    = "internal/controller/core/authority/authority.go"
	bindingFile      = "internal/controller/core/authority/binding.go"
	clockFile        = "internal/controller/core/authority/clock.go"
	grantFile        = "internal/controller/core/authority/grant.go"
	enforcementFile  = "internal/controller/core/authority/enforcement.go"
	evidenceFile     = "internal/controller/core/authority/evidence.go"
	horizonsFile     = "internal/controller/core/authority/horizons.go"
	recordFile       = "internal/controller/core/authority/record.go"
	termsFile        = "pkg/charger/terms.go"
	layoutFile       = "internal/controller/core/layout/layout.go"
	deliveryFile     = "internal/controller/core/delivery/delivery.go"
	targetsFile      = "internal/controller/core/reconciler/targets.go"
	writerFile       = "internal/controller/core/authority/writer.go"
	anchorsFile      = "internal/controller/core/delivery/anchors.go"
	nativeFile       = "internal/controller/core/delivery/native.go"
	nativeGrantsFile = "internal/controller/core/delivery/native_grants.go"
	progressFile     = "internal/controller/core/delivery/progress.go"
	serveFile        = "internal/controller/core/reconciler/grants.go"
	controllersFile  = "internal/store/core/state/controllers.go"
	depotFile        = "internal/store/core/state/depot.go"
	drainFile        = "internal/store/core/state/drain.go"
	displacementFile = "internal/store/core/state/displacement.go"
	foreignFile      = "internal/store/core/state/foreign.go"
	effectsFile      = "internal/store/core/state/effects.go"
	recoveryFile     = "internal/store/core/state/recovery.go"
	totalsFile       = "internal/store/core/state/totals.go"
	totalsDivideFile = "internal/store/core/state/totals_divide.go"
	totalsReadFile   = "internal/store/core/state/totals_read.go"
	budgetReportFile = "internal/controller/core/reconciler/totals.go"
	generationFile   = "internal/store/core/state/generation.go"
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
		{chargerFile, "c.persistent.BootID, c.inForce.Limit)", "c.persistent.BootID, c.predictTerms(now+c.applyDelayMicros).Limit)"},
	}},
	{"S3 fallback exceeds the limit", []edit{
		{grantFile, "(index), limitAmps, usable.fallbackAmps)", "(index))"},
		{chargerFile, " && grant.FallbackAmps <= grant.LimitAmps", ""},
		removeAssertions,
	}},
	{"S3 lowered fallback is not persisted", []edit{
		{chargerFile, "c.persistent.FallbackAmps != bootAmps", "c.persistent.FallbackAmps < bootAmps"},
	}},
	{"S4 cut is counted when it is sent", []edit{
		{grantFile, "a.ledger.Reserve(index, grant)", "a.ledger.Supersede(index, c.sequence, unit.DistantPast); a.ledger.Reserve(index, grant)"},
	}},
	{"S4 disconnect releases the reservations", []edit{
		{progressFile, "p.IsConnected = false", "p.IsConnected = false; p.depot.Authority.AcceptReboot(p.heardAt, p.Index, authority.Report{})"},
	}},
	{"S4 expiry releases the fallback", []edit{
		{reservationFile, "r.LimitAmps = r.FallbackAmps\n", "*r = Reservation{}\n"},
	}},
	{"S4 current is released before the vehicle has settled", []edit{
		{evidenceFile, "return now.Add(settle)", "return now"},
	}},
	{"S4 settle time has no margin for the owner's drift", []edit{
		{layoutFile, " * 101 / 100", ""},
	}},
	{"S4 expiry does not wait for the vehicle to settle", []edit{
		{deliveryFile, "nativeHold + config.Settle", "nativeHold"},
	}},
	{"S5 increase needs no headroom", []edit{
		{serveFile, "min(targetAmps, r.authority.GetExposure(index)+headroomAmps)", "targetAmps"},
		{grantFile, "range a.layout.Chargers[index].Counters {\n\t\theadroomAmps", "range []int32{} {\n\t\theadroomAmps"},
		removeAssertions,
	}},
	{"S5 only the innermost circuit is checked", []edit{
		{serveFile, "headroomAmps = min(headroomAmps, freeAmps)", "headroomAmps = freeAmps; break"},
		{grantFile, "-a.ledger.Sums[counter])", "-a.ledger.Sums[counter]); break"},
		removeAssertions,
	}},
	{"S6 unconfirmed anchor is used", []edit{
		{anchorsFile, "case s.newest.receivedAt < confirmedAt:", "case true:"},
		removeAssertions,
	}},
	{"S6 expiry is judged by the current time", []edit{
		{clockFile, "ExpireLeases() (lowered", "ExpireLeases(now unit.Instant) (lowered"},
		{clockFile, "a.ledger.Expire(a.clock.ConfirmedAt)", "a.ledger.Expire(now)"},
		{"internal/controller/core/reconciler/reconciler.go", "ExpireLeases()", "ExpireLeases(now)"},
	}},
	{"S7 grant exceeds the stored ceiling", []edit{
		{grantFile, "return usable.limitAmps", "return unit.Unlimited"},
		removeAssertions,
	}},
	{"S7 write with an unknown outcome is disregarded", []edit{
		{writerFile, "r.usable = r.usable.intersect(written)", ""},
	}},
	{"S7 store accepts a lower write number", []edit{
		{depotFile, " || write.Number <= d.writeNumber", ""},
	}},
	{"S7 restore trusts the ceilings of the backup", []edit{
		{recoveryFile, "max(r.limitCeilingAmps, config.MaxAmps)", "r.limitCeilingAmps"},
	}},
	{"S7 lease outlasts the stored hold", []edit{
		{grantFile, "return heldUntil <= usable.heldUntil ||", "return true || heldUntil <= usable.heldUntil ||"},
	}},
	{"S7 stored hold ends early", []edit{
		{recordFile, "now.Add(time.Duration(stored.HoldMs) * time.Millisecond)", "now.Add(time.Duration(stored.HoldMs) * time.Millisecond / 2)"},
	}},
	{"S7 store accepts a write for an earlier layout", []edit{
		{depotFile, "max(write.LayoutRevision, write.Epoch) != d.getLayoutRevision()", "false"},
	}},
	{"S8 successor takes rules after the enforced revision for enforced", []edit{
		{enforcementFile, "rule.Version > assignment.EnforcedRevision || ", ""},
	}},
	{"S8 successor takes a rule that started after the enforced revision for enforced", []edit{
		{enforcementFile, "assignment.ActivationRevision > assignment.EnforcedRevision", "false"},
	}},
	{"S8 enforced revision outlasts an edit", []edit{
		{enforcementFile, "max(assignment.EditRevision, 1)", "1"},
	}},
	{"S8 enforced revision passes a pending cap", []edit{
		{enforcementFile, "revision = min(revision, p.heldRevision)", "_ = p"},
	}},
	{"S8 ceilings are not inherited", []edit{
		{authorityFile, "LimitAmps: inherited.limitAmps, FallbackAmps: inherited.fallbackAmps, ", ""},
	}},
	{"S8 report from before the fence is accepted", []edit{
		{nativeFile, "case !isFenced && hasOwnEpoch:", "case !isFenced && status != nil:"},
	}},
	{"S9 new owner starts from an older revision", []edit{
		{depotFile, "owner, s.revision, s.revision, 0", "owner, s.revision, max(depot.epoch, 1), 0"},
	}},
	{"S9 former owner sees later rule changes", []edit{
		{depotFile, "type depot struct {", "type depot struct { formerOwner *controller; formerEpoch uint64"},
		{depotFile, "\t\ts.revokeDepot(depot)", "depot.formerOwner, depot.formerEpoch = depot.owner, depot.epoch"},
		{effectsFile, "depot.latestRuleUpdate = depot.newUpdate()", `depot.latestRuleUpdate = depot.newUpdate()
			s.effects.addDepotUpdate(depot.formerOwner, &wire.DepotUpdate{DepotId: depot.id, Epoch: depot.formerEpoch, Revision: s.revision})`},
	}},
	{"S10 restarted controller keeps its epochs", []edit{
		{controllersFile, "case isRegistration && registered == nil:", `case isRegistration && registered == nil && s.controllers[id.Name] != nil:
			s.controllers[id.Name].id = id
		case isRegistration && registered == nil:`},
	}},
	{"S10 restore reuses epochs", []edit{
		{generationFile, "s.revision = uint64(unixMicros)", "s.revision++"},
	}},
	{"S11 fence is answered before accepted grants are in force", []edit{
		{chargerFile, "c.pending[len(c.pending)-1] = newest", `c.pending[len(c.pending)-1] = newest
			c.inForce.Epoch, c.inForce.Sequence, c.reporter.isDue = newest.Epoch, newest.Sequence, true`},
	}},
	{"S11 fallback is commanded only at expiry", []edit{
		{chargerFile, "c.predictTerms(now + c.applyDelayMicros).ActiveAmps}", `c.predictTerms(now + c.applyDelayMicros).ActiveAmps}
			if len(c.pending) == 0 { actions.CommandAmps = c.inForce.ActiveAmps }`},
	}},
	{"S12 any device may use a charger id", []edit{
		{bindingFile, "case len(b.deviceID) > 0 && !isSameDevice(b.deviceID):", "case false:"},
	}},
	{"S13 charger moves without a drain", []edit{
		{drainFile, "if !record.isDrained() {", "if false {"},
	}},
	{"S13 draining charger counts only on ids that still exist", []edit{
		{displacementFile, "edit.layout.addAncestors(circuits, open.unidentifiedCircuitIDs...)", ""},
	}},
	{"S13 draining charger loses its possible circuits at the next edit", []edit{
		{displacementFile, "edit.layout.addAncestors(circuits, slot.displacement.GetCircuitIds()...)", ""},
	}},
	{"S13 draining charger does not count in a renamed depot", []edit{
		{foreignFile, "finder.addForeignSlot(edit, chargerID)", ""},
	}},
	{"S13 drain ends before it is acknowledged", []edit{
		{depotFile, "r.limitCeilingAmps == 0 && r.fallbackCeilingAmps == 0", "r.targetAmps == 0"},
	}},
	{"S14 charger ignores steps", []edit{
		{chargerFile, "copySteps(grant.Steps)", "nil"},
	}},
	{"S14 charger boots above its lowest step", []edit{
		{termsFile, "amps = min(amps, s.maxAmps)", "_ = s"},
	}},
	{"S14 no margin for the charger's drift", []edit{
		{nativeGrantsFile, "return delay - delay/100 - min(delay/100, charger.DriftMargin)", "return delay"},
	}},
	{"S14 step is released without a margin for drift", []edit{
		{nativeGrantsFile, "return delay + delay/99*2 + time.Microsecond", "return delay"},
	}},
	{"S14 step does not allow for the settle time", []edit{
		{nativeGrantsFile, "step.StartsAt) - settle)", "step.StartsAt))"},
	}},
	{"S14 lease without steps outlasts the start", []edit{
		{nativeGrantsFile, "grant.ExpiresAt = min(grant.ExpiresAt, clock)", ""},
	}},
	{"S14 step ceiling needs no headroom", []edit{
		{horizonsFile, "if hasStep || !keepsFallback {", "if false && hasStep {"},
	}},
	{"S14 step ceiling of a charger without steps needs no headroom", []edit{
		{horizonsFile, "if hasStep || !keepsFallback {", "if _ = hasStep; !keepsFallback {"},
	}},
	{"S14 step ceiling falls before the charger has the step", []edit{
		{horizonsFile, "max(amps, a.GetExposureAt(index, h.StartsAt))", "amps"},
	}},
	{"S14 earlier cap replaces the step ceilings of a secured one", []edit{
		{horizonsFile, "if isBetween && ", "if false && isBetween && "},
	}},
	{"S14 grant exceeds the step ceilings", []edit{
		{grantFile, "bounds := slices.Clone(a.writer.records[index].usable.steps)", "var bounds []ledger.Step"},
		removeAssertions,
	}},
	{"S14 step ceilings are not inherited", []edit{
		{recordFile, "range stored.StepCeilings {", "range stored.StepCeilings[:0] {"},
	}},
	{"S14 step is released by the store's clock", []edit{
		{clockFile, "	return a.ledger.Expire(a.clock.ConfirmedAt)", `for index := range a.chargers {
			for position, step := range a.ledger.GetLatestSteps(index) {
				if step.StartsAt <= a.clock.passedTime {
					a.ledger.GetLatestSteps(index)[position].HeldUntil = a.clock.ConfirmedAt
					a.ledger.CopyAccount(index, a.ledger, index)
				}
			}
		}
		return a.ledger.Expire(a.clock.ConfirmedAt)`},
	}},
	{"S14 step passes although the store's clock has jumped", []edit{
		{clockFile, "a.clock.jumpSum + jump,", "a.clock.jumpSum + 0*jump,"},
	}},
	{"S15 limit rises before a restore is confirmed", []edit{
		{grantFile, "headroomAmps < 0 || a.isUnconfirmed", "headroomAmps < 0"},
		removeAssertions,
	}},
	{"S15 fallback rises before a restore is confirmed", []edit{
		{grantFile, "min(fallbackAmps, a.ledger.GetStandingFallback(index))", "fallbackAmps + 0"},
	}},
	{"P4 charger that an edit adds gets the depot's epoch", []edit{
		{authorityFile, " unit.Epoch(a.layoutRevision),\n", " a.epoch,\n"},
		{evidenceFile, "if c.epoch < epoch && epoch < unit.Epoch(a.layoutRevision) {", "if false {"},
	}},
	{"P4 hold is not stored", []edit{
		{recordFile, "result.heldUntil = holdEnd", ""},
	}},
	{"P4 slow charger counts as silent", []edit{
		{"internal/controller/core/reconciler/chargers.go", "case progress.State == delivery.Silent ||", "case progress.State == delivery.Silent || progress.IsSlow() ||"},
	}},
	{"P8 inherited ceiling is a fixed load", []edit{
		{targetsFile, "!a.IsFenced(index) && !l.isUnderPendingCap", "false"},
	}},
	{"P8 vehicle stops to cover for a lagging charger", []edit{
		{targetsFile, "amps = max(amps, p.getLowerAmps(index, demands))", ""},
	}},
	{"S16 budget rises without free current", []edit{
		{totalsDivideFile, "addedAmps := max(min(amps-budget.HeldAmps, headroomAmps), 0)", "addedAmps := max(amps-budget.HeldAmps, 0)"},
	}},
	{"S16 decrease frees current before it is reported", []edit{
		{totalsDivideFile, "entry.budget.Amps = min(entry.budget.Amps, entry.goalAmps)",
			"entry.budget.Amps = min(entry.budget.Amps, entry.goalAmps); entry.budget.HeldAmps = entry.budget.Amps"},
	}},
	{"S16 late report frees current", []edit{
		{totalsFile, "usage.Version < budget.RaisedVersion || ", ""},
	}},
	{"S16 owner reports a budget that it has only applied", []edit{
		{budgetReportFile, "max(unit.Amps(*budget.MaxAmps), r.getRootAmps(baseLoad, bounds), r.getWorstCaseHold())", "unit.Amps(*budget.MaxAmps) + 0*bounds[0]"},
	}},
	{"S16 scheduled budget is free before its steps are confirmed", []edit{
		{budgetReportFile, "max(usage.HeldAmps, int32(boundAmps))", "usage.HeldAmps + 0*int32(boundAmps)"},
	}},
	{"S16 total is enforced before every owner has reported", []edit{
		{totalsReadFile, "if !budget.IsReported() {", "if false {"},
	}},
}
