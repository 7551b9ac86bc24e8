package simulation

import "strings"

const (
	chargerEditsFile = "internal/store/core/fleet/chargeredits.go"
	highReadingsFile = "internal/store/core/fleet/highreadings.go"
	restoreHoldsFile = "internal/store/core/state/restore_holds.go"
	totalsDemandFile = "internal/store/core/totals/demand.go"
	replacementFile  = "internal/controller/core/authority/replacement.go"
	ruleStatusFile   = "internal/controller/core/report/enforcement.go"
)

// directedMutation removes a clause that only an edit schedule or a sequence needs.
type directedMutation struct {
	testFlags []string
	mutation
}

// selectEdits selects all kinds if kind is empty.
func selectEdits(kind string) []string {
	return []string{"-run", "^TestEditSchedules$", "-edit-kind=" + kind}
}

func selectSequence(name string) []string {
	return []string{"-run", "^TestSequences$/^" + strings.ReplaceAll(name, " ", "_") + "$"}
}

var directedMutations = []directedMutation{
	{[]string{"-run", "^TestReportedExpiryIsNotUndoneUnderAPendingCap$"}, mutation{"admission of a grant that undoes a reported expiry or step above a cap", []edit{
		{nativeGrantsFile, "amps > knownAmps {", "false {"},
	}}},
	{selectEdits("correct voltage"), mutation{"S13 AC charger gets the watts of all its phases", []edit{
		{"internal/common/core/topology/ocpp.go", "if m.Output != OutputDC {\n\t\tphaseCount = 1", "if false {\n\t\tphaseCount = 1"},
	}}},
	{selectEdits("correct voltage"), mutation{"S13 edit does not convert a held grant", []edit{
		{chargerEditsFile, "if !e.isOfOCPP() || amps == 0 {", "if true {"},
	}}},
	{selectEdits("distrust the clock"), mutation{"S13 edit of the trust or the lease keeps an expiry", []edit{
		{chargerEditsFile, "\tif e.voidsExpiry() {\n", "\tif false {\n"},
	}}},
	{selectEdits(""), mutation{"S13 draining charger keeps its former config", []edit{
		{chargerEditsFile, "if !edited.IsDraining {", "if true {"},
	}}},
	{selectEdits("distrust the profiles"), mutation{"S13 edit keeps the sum ceilings unless a ceiling rises", []edit{
		{chargerEditsFile, "layout.MarkRaised(slot.Charger.Id)", ""},
	}}},
	{selectSequence("correction after an unstored cut"), mutation{"S13 edit keeps the lower reservations of a draining charger", []edit{
		{ocppAuthorityFile, " || old.account.HasReservationBelow(&c.usable)", ""},
	}}},
	{selectEdits("overdraw"), mutation{"S13 overdraw of a draining charger counts only at home", []edit{
		{depotFile, "s.raiseForeignRecords(target, raisedIndexes)", ""},
	}}},
	{selectSequence("move at the start of an overdraw"), mutation{"S13 drain ends despite a measured current", []edit{
		{recordFile, "c.showsDraw && c.goal.IsResponsive ||", "false ||"},
	}}},
	{selectSequence("return of a retired device after a restore"), mutation{"S15 retired device frees the current of a lost replacement", []edit{
		{replacementFile, "if c.config.MayBeReplaced &&", "if false &&"},
	}}},
	{selectSequence("addition to a depot held for another"), mutation{"S15 earlier evidence covers an added charger", []edit{
		{restoreHoldsFile, "if home == nil && s.getHold(edit.ID).GetIsVerified() &&", "if false &&"},
	}}},
	{selectSequence("restore that loses an increase"), mutation{"S7 restore trusts the ceilings of the backup", []edit{
		{worstCaseFile, "max(r.LimitCeilingAmps, config.MaxAmps)", "r.LimitCeilingAmps"},
	}}},
	{selectSequence("restore that loses a higher maximum"), mutation{"S15 repeated edit assumes no lost grants", []edit{
		{worstCaseFile, "\tcase moved.MayRepeatLostDrain:\n", "\tcase true:\n\t\treturn false\n\tcase moved.MayRepeatLostDrain:\n"},
	}}},
	{selectSequence("restore from before a derating"), mutation{"S15 worst-case share rises before the confirmation", []edit{
		{horizonsFile, "h.From == ledger.ReadingsEnd && c.authority.isUnconfirmed", "false"},
	}}},
	{selectEdits("rephase"), mutation{"S15 profile is encoded by the backup's topology", []edit{
		{ocppMachineFile, "\to.keepAcceptedEncoding()\n", ""},
	}}},
	{selectEdits("rename beside a high reading"), mutation{"S15 depot is released before its meter has reported", []edit{
		{restoreHoldsFile, "+len(missing.UnreportedCircuitIds) == 0", " == 0"},
	}}},
	{selectEdits(""), mutation{"S15 depot is released before its chargers have answered", []edit{
		{"internal/store/core/fleet/worstcase.go", "return r.IsResponsive && !r.IsEstimate", "return true"},
	}}},
	{selectEdits("move to another depot"), mutation{"S15 depot is released before a charger that may have moved there has answered", []edit{
		{restoreHoldsFile, "range hold.ArrivingChargerIds {", "range hold.ArrivingChargerIds[:0] {"},
		// The destination's foreign slot for that charger holds it too.
		{"internal/store/core/fleet/worstcase.go", "!d.Loads.Slots[index].isUncontrolled", "!d.Loads.Slots[index].isUncontrolled && !d.Loads.Slots[index].IsForeign"},
	}}},
	{selectSequence("restore that loses a secured cap"), mutation{"S15 lease is renewed past the start of a lost cap", []edit{
		{restoreHoldsFile, "LostCaps = s.getLostCaps(depotID)", "LostCaps = nil"},
	}}},
	{selectSequence("restore before a secured cap"), mutation{"S15 raised ceiling is a claim at a scheduled start", []edit{
		{worstCaseFile, "r.hasUnknownSteps = true", ""},
	}}},
	{selectSequence("restore that loses a secured cap"), mutation{"S15 witness omits a lost cap", []edit{
		{"internal/controller/core/reconciler/witness.go", "if !rule.HasCap() ||", "if true ||"},
	}}},
	{selectSequence("restore with an outdated witness"), mutation{"S15 outdated witness stands for its successor", []edit{
		{"internal/controller/core/authority/lost_caps.go", "a.generationRevision != 0 && epoch > a.witnessedEpoch", "false"},
	}}},
	{selectSequence("restore with an outdated witness"), mutation{"S15 edit forgets that a witness is outdated", []edit{
		{"internal/controller/core/authority/edit.go", "next.ObserveLostEpoch(a.lostEpoch)", ""},
	}}},
	{selectSequence("restore that loses a removed charger"), mutation{"S15 depot is released without a charger that its witness has counted", []edit{
		{restoreWitnessesFile, "case home == nil || len(", "case home == nil:\n\t\tcase len("},
	}}},
	{selectSequence("second replacement after a restore"), mutation{"S15 another device stands for the one that a witness has counted", []edit{
		{restoreWitnessesFile, " || len(device.DeviceId) > 0 && !bytes.Equal(stored.DeviceID, device.DeviceId):", ":"},
	}}},
	{selectSequence("second replacement after a restore"), mutation{"S15 attestation of all depots covers a missing device", []edit{
		{restoreHoldsFile, "selection.All && len(hold.MissingDevices) == 0", "selection.All"},
	}}},
	{selectSequence("move from a held depot to a released one"), mutation{"S15 released depot ignores a silent charger that moves there", []edit{
		{restoreHoldsFile, "edit.OldChargers[charger.Id] == nil && s.isUnverified(home.ID)", "s.getHold(edit.ID) != nil && s.isUnverified(home.ID)"},
	}}},
	{selectSequence("restore that loses a secured cap"), mutation{"S15 cut extends a lease past the start of a lost cap", []edit{
		{"internal/controller/core/authority/lost_caps.go", "if !c.MayOutlastLostCap() || c.KeepsLimit() {", "if true {"},
	}}},
	{selectSequence("renamed depot under a total"), mutation{"S16 renamed depot counts without its high reading", []edit{
		{totalsDemandFile, "if d.getWorstCaseBaseLoad != nil {", "if false {"},
	}}},
	{selectEdits("rename beside a high reading"), mutation{"S17 rename drops a high reading", []edit{
		{highReadingsFile, "\t\tif high.successor == nil {\n\t\t\tcontinue\n", "\t\tif true {\n\t\t\tcontinue\n"},
	}}},
	{selectEdits("correct the settle time"), mutation{"S17 successor ignores an added settle time", []edit{
		{chargerEditsFile, "step.IsAfterReadings && e.getAddedDelay() > 0", "false"},
	}}},
	{selectSequence("cap after a missed jump"), mutation{"S14 cap without a schedule relies on a passed step", []edit{
		{ruleStatusFile, "excessAmps == 0 && !HasStart(rule) {", "false {"},
	}}},
	{selectSequence("total across a missed jump"), mutation{"S16 total without a schedule relies on a passed step", []edit{
		{budgetReportFile, "if !r.fitsOnlyBySteps(budget) {", "if true {"},
	}}},
	{selectSequence("start behind a frozen clock"), mutation{"S17 readings outlast a start of the store's clock that is behind", []edit{keepReadingsAfterStart}}},
	{selectSequence("takeover after a stall of the store's clock"), mutation{"S17 reading's end follows the store's clock alone", []edit{
		{readingsFile, "return min(r.EndsAt, r.getStoreEnd(clock))", "return r.getStoreEnd(clock)"},
	}}},
	{selectSequence("earlier start of a total"), mutation{"S16 late report frees current", []edit{
		{totalsFile, "if usage.Version < budget.RaisedVersion {", "if false {"},
	}}},
	{selectSequence("restore of a backup without readings"), mutation{"S17 inherited limit is taken for a worst-case share", []edit{
		{authorityFile, "c.share = shareUnknown", ""},
	}}},
	{selectSequence("lost cut beside a stale reading"), mutation{"S17 grant outlasts a stale reading by another circuit's", []edit{
		{sharesFile, "end = s.staleEnd", ""},
	}}},
	{selectSequence("outage after a corrected clock"), mutation{"O4 the CSMS sets the clock", []edit{
		{sessionBootFile, "reply.Payload = codec.StampTime(now, isBoot, reply.Payload)", "if s.config.Proxy == nil {\nreply.Payload = codec.StampTime(now, isBoot, reply.Payload)\n}"},
	}}},
	{selectSequence("planned stations that have connected"), mutation{"S20 a connection does not end the planning", []edit{
		{"internal/store/core/fleet/binding.go", " && len(b.DeviceID) == 0", ""},
		{"internal/controller/core/authority/planned.go", " && len(c.binding.deviceID) == 0 && len(c.binding.retiredDeviceIDs) == 0", ""},
	}}},
	{selectSequence("failed write after a setup"), mutation{"O6 no guard", []edit{
		{sessionSetupFile, "s.writeGuard(true, clearLevels)", "clearLevels(now)"},
	}}},
	{selectSequence("failed writes around a restore"), mutation{"O6 no temporary guard after a restore", []edit{
		{sessionGrantFile, "s.grants.mayLackLease && grant.Ocpp.RequiresGuard", "false"},
	}}},
	{selectSequence("dead connections at a restore"), mutation{"O6 a connection from before a restore ends the doubt about the profiles", []edit{
		{"internal/controller/core/delivery/ocpp_trust.go", "knownEpoch < stored.ProfileDoubtEpoch", "knownEpoch < 0"},
	}}},
	{[]string{"-run", "^TestTemporaryGuardStrandsNoVehicle$"}, mutation{"P4 only a setup removes the temporary guard", []edit{
		{"internal/gateway/core/ocpp/session.go", "s.stepTemporaryGuard(now)", ""},
	}}},
	{selectRegression("lower rating before a secured cap"), mutation{"S14 pending rating replaces a secured cap", []edit{
		{scheduledCapsFile, "\tcase coverage.Circuit != layout.NoCircuit:\n", "\tcase coverage.Circuit != layout.NoCircuit:\n\t\tif unit.Amps(rule.GetMaxAmps()) >= b.layout.Circuits[coverage.Circuit].RatingAmps { return false }\n"},
	}}},
	{selectRegression("scheduled cap after late steps"), mutation{"S18 cap is secured by ceilings that are below the exposure", []edit{
		{accountFile, "max(a.ceiling.GetAmpsAt(at, unit.DistantPast), a.computeExposure(at, earliest, true))", "a.ceiling.GetAmpsAt(at, min(earliest, unit.DistantPast))"},
	}}},
	{selectRegression("removal below a renamed circuit"), mutation{"S13 draining charger counts only on ids that still exist", []edit{
		{displacementFile, "ExtendCircuits(nil, slices.Collect(maps.Keys(changed))...)", "ExtendCircuits(nil)"},
	}}},
	{selectRegression("removal below a renamed circuit"), mutation{"S13 draining charger loses its possible circuits at the next edit", []edit{
		{displacementFile, "slices.Concat(slot.CircuitPath, slot.Displacement.GetCircuitIds())", "slices.Clone(slot.CircuitPath)"},
	}}},
	{selectSequence("scheduled cap across a jump and restarts"), mutation{"S10 restarted controller keeps its epochs", []edit{
		{controllersFile, "case isRegistration && registered == nil:", `case isRegistration && registered == nil && s.fleet.Controllers[id.Name] != nil:
			s.fleet.Controllers[id.Name].ID = id
		case isRegistration && registered == nil:`},
	}}},
	{selectRegression("arrival during an unanswered write"), mutation{"S7 write with an unknown outcome is disregarded", []edit{
		{writerFile, "c.usable = c.usable.Intersection(written)", ""},
	}}},
}

var keepReadingsAfterStart = edit{"internal/store/core/state/schedule.go", "s.endAllReadings()", ""}

const restoreWitnessesFile = "internal/store/core/state/restore_witnesses.go"
