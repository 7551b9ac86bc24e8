package simulation

const (
	chargerEditsFile  = "internal/store/core/state/chargeredits.go"
	highReadingsFile  = "internal/store/core/state/highreadings.go"
	lostChargersFile  = "internal/store/core/state/lostchargers.go"
	lostEpochsFile    = "internal/store/core/state/lostepochs.go"
	storeReadingsFile = "internal/store/core/state/readings.go"
	totalsDemandFile  = "internal/store/core/state/totals_demand.go"
	replacementFile   = "internal/controller/core/authority/replacement.go"
	ruleStatusFile    = "internal/controller/core/reconciler/enforcement.go"
)

// directedMutations remove the clauses that only an edit schedule or a sequence needs. The key is the pattern of that test.
var directedMutations = map[string][]mutation{
	"^TestEditSchedules$": {
		{"S13 edit does not convert a held grant", []edit{
			{chargerEditsFile, "if !e.isOfOCPP() || amps == 0 {", "if true {"},
		}},
		{"S13 edit of the trust or the lease keeps an expiry", []edit{
			{chargerEditsFile, "\tif e.voidsExpiry() {\n", "\tif false {\n"},
		}},
		{"S13 draining charger keeps its former config", []edit{
			{chargerEditsFile, "if !edited.isDraining {", "if true {"},
		}},
		{"S13 edit keeps the sum ceilings of a charger at its hardware maximum", []edit{
			{chargerEditsFile, "= edit.convertAmps(1) > 1 ||", "="},
		}},
		{"S13 edit keeps the lower reservations of a draining charger", []edit{
			{ocppAuthorityFile, " || old.account.HasReservationBelow(&c.usable)", ""},
		}},
		{"S13 overdraw of a draining charger counts only at home", []edit{
			{depotFile, "s.raiseForeignRecords(target, raisedIndexes)", ""},
		}},
		{"S13 drain ends despite a measured current", []edit{
			{recordFile, "if c.config.Draining && c.showsDraw && c.goal.IsResponsive {", "if false {"},
		}},
		{"S15 retired device frees the current of a lost replacement", []edit{
			{replacementFile, "if c.config.MayBeReplaced &&", "if false &&"},
		}},
		{"S15 repeated edit assumes no lost grants", []edit{
			{lostGrantsFile, "\tcase moved.mayRepeatLostDrain:\n", "\tcase true:\n\t\treturn false\n\tcase moved.mayRepeatLostDrain:\n"},
		}},
		{"S15 worst-case share rises before the confirmation", []edit{
			{horizonsFile, "h.From == ledger.ReadingsEnd && c.authority.isUnconfirmed", "false"},
		}},
		{"S15 profile is encoded by the backup's topology", []edit{
			{ocppMachineFile, "\to.keepAcceptedEncoding()\n", ""},
		}},
		{"S15 former owner's high reading is dropped", []edit{
			{lostEpochsFile, "if !slices.ContainsFunc(layout.config.Circuits, isExceeded) {", "if true || isExceeded(nil) {"},
		}},
		{"S15 former owner's evidence of an overdraw is dropped", []edit{
			{lostChargersFile, "merged := mergeLostRecord(stored, lost.Record, slot.charger)", "merged := stored"},
		}},
		{"S15 confirmation forgets a lost replacement", []edit{
			{lostChargersFile, "case wasReplaced && m.isFinal:", "case wasReplaced && m.isFinal && !slot.isRetiring:"},
		}},
		{"S16 renamed depot counts without its high reading", []edit{
			{totalsDemandFile, "if d.getWorstCaseBaseLoad != nil {", "if false {"},
		}},
		{"S17 rename drops a high reading", []edit{
			{highReadingsFile, "\t\tif high.successor == nil {\n\t\t\tcontinue\n", "\t\tif true {\n\t\t\tcontinue\n"},
		}},
		{"S17 successor ignores an added settle time", []edit{
			{authorityFile, "meter.Hold + c.config.Settle", "meter.Hold"},
		}},
	},
	"^TestSequences$/^cap_after_a_missed_jump$": {
		{"S14 cap without a schedule relies on a passed step", []edit{
			{ruleStatusFile, "} else if !hasStart(active) {", "} else if false {"},
		}},
	},
	"^TestSequences$/^total_across_a_missed_jump$": {
		{"S16 total without a schedule relies on a passed step", []edit{
			{budgetReportFile, "if !r.fitsOnlyBySteps(budget) {", "if true {"},
		}},
	},
	"^TestSequences$/^clock_step_back_beside_a_stopped_meter$": {
		{"S17 reading frees current while the store's clock stands still", []edit{
			{storeReadingsFile, "\t\tsaved.IsStale = true\n", ""},
		}},
	},
}
