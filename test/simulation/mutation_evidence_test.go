package simulation

import "strings"

const (
	uncertaintyFile   = "internal/controller/core/ledger/uncertainty.go"
	nativeSamplesFile = "internal/controller/core/delivery/native_samples.go"
	ownerHistoryFile  = "internal/controller/core/report/history.go"
	ownerChangesFile  = "internal/controller/core/report/changes.go"
	ownerRecordFile   = "internal/controller/core/authority/record.go"
)

func selectEvidence(name string) []string {
	return []string{"-run", "^TestEvidenceSequences$/^" + strings.ReplaceAll(name, " ", "_") + "$"}
}

func selectRegression(name string) []string {
	return []string{"-run", "^TestRegressions$/^" + strings.ReplaceAll(name, " ", "_") + "$"}
}

// evidenceMutations let status or the cap history claim more than the owner knows.
var evidenceMutations = []directedMutation{
	{selectRegression("lost reading of a silent meter"), mutation{"S15 limit moves to other readings beside a silent meter", []edit{
		{"internal/controller/core/authority/readings.go", "a.isUnconfirmed && s.lacksReading", "false"},
	}}},
	{selectRegression("takeover after two meters have stopped"), mutation{"S17 successor dates a stale reading only by the latest one", []edit{
		{readingsFile, "s.awaitsClock = true", ""},
	}}},
	{selectRegression("cuts under an undated reading"), mutation{"S17 cut under an undated reading outlasts the predecessor's step", []edit{
		{"internal/controller/core/delivery/inherited_steps.go", "n.firstStepClock = min(n.firstStepClock, max(step.GetClock(), status.Clock))", "_ = step"},
	}}},
	{[]string{"-run", "^TestFixedCounterexamples$"}, mutation{"admission step counts as ahead by a delayed anchor", []edit{
		{"internal/controller/core/delivery/native_grants.go", "{n.lease.anchor, n.lease.stepAnchor}", "{n.lease.anchor}"},
	}}},
	{selectRegression("grants after a stall before a start"), mutation{"S14 confirmation before a stall dates a later lease", []edit{
		{"internal/controller/core/storeclock/stalls.go", "if p.confirmedAt > since {", "if true {"},
		removeAssertions,
	}}},
	{selectRegression("samples of 0 A during refusals"), mutation{"admission samples of 0 A under an unknown limit count as unusable", []edit{
		{"internal/gateway/core/ocpp/metering/meter.go", "isLimitUnknown && amps == 0", "isLimitUnknown && false"},
		{"internal/gateway/core/ocpp/metering/measurement.go", "isDoubtful && current.dependsOnPowerUnit:", "isDoubtful:"},
	}}},
	{selectEvidence("cut during a slow commit"), mutation{"history judges a change from its arrival", []edit{
		{ownerChangesFile, "date != 0 && age > 0 {", "date != 0 && age > 0 && false {"},
	}}},
	{selectEvidence("cut during a slow commit"), mutation{"history report covers pending changes", []edit{
		{ownerHistoryFile, "storeTime.Add(-pending)", "storeTime"},
	}}},
	{selectEvidence("silence after a first sample"), mutation{"history omits a suspected draw", []edit{
		{measurementFile, "isForHistory: true, countsDoubts: true", "isForHistory: true"},
	}}},
	{[]string{"-run", "^TestSchedules$"}, mutation{"history takes a stored ceiling for a confirmed limit", []edit{
		{uncertaintyFile, "if !hasStoredCeiling && !a.isFloorEstimate {", "if hasStoredCeiling || true {"},
	}}},
	{selectEvidence("silence after a first sample"), mutation{"P1 status takes silence for a refutation", []edit{
		{ownerRecordFile, "\tc.goal = goal\n", "\tif c.goal = goal; !goal.IsResponsive { c.setSuspectedDraw(now, 0) }\n"},
	}}},
	{selectEvidence("silence after a first sample"), mutation{"P1 status loses a suspected draw in a takeover", []edit{
		{ownerRecordFile, ", decodeSuspectedAmps(stored),", ", 0,"},
	}}},
	{selectEvidence("silence after a first sample"), mutation{"P1 status lets any earlier limit explain a sample", []edit{
		{nativeSamplesFile, "const rampDuration = 3 * time.Second", "const rampDuration = time.Hour"},
	}}},
}
