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

// evidenceMutations let status or the cap history claim more than the owner knows.
var evidenceMutations = []directedMutation{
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
