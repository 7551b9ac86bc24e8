package simulation

const (
	stateClockFile = "internal/store/core/state/clock.go"
	supervisorFile = "internal/store/core/clocksync/supervisor.go"
)

var clockMutations = []directedMutation{
	{selectSequence("untrusted clock beside neighbours"), mutation{"S14 neighbours rely on the step of a silent charger with an untrusted clock", []edit{
		{"internal/controller/core/reconciler/schedule.go", "h.IsNear && r.authority.GetCharger(index).KeepsLimit()", "false"},
	}}},
	{[]string{"-run", "^TestOtherDepotMakesRoomForAnUntrustedClock$"}, mutation{"S14 other depots rely on the step of a silent charger with an untrusted clock", []edit{
		{budgetReportFile, "horizon.IsNear && r.raiseToUntrustedLimits(model.Fixed)", "false"},
	}}},
	{selectSequence("scheduled cap across a jump and restarts"), mutation{"S18 store adds no jump to the stored steps", []edit{
		{stateClockFile, "s.delaySteps(jumpMicros)", ""},
	}}},
	{selectSequence("short step back beside a frozen clock"), mutation{"S18 readings outlast a short step back", []edit{
		{stateClockFile, "next.BackSumMicros += max(-update.StepMicros, 0)", ""},
	}}},
	{selectRegression("step back just after a start"), mutation{"S18 grant that undoes a step after a step back is no increase", []edit{
		{"internal/controller/core/ledger/account.go", "max(a.clock.GetPassedTime(), e.passedTime)", "a.clock.GetPassedTime()"},
	}}},
	{selectRegression("missed jump that is undone"), mutation{"S18 owner keeps a bound that rests on steps after a step back", []edit{
		{"internal/controller/core/ledger/ledger.go", "max(previousAmps, l.counters[counter].stepFreeAmps)", "previousAmps"},
	}}},
	{selectRegression("missed jump that is undone"), mutation{"S18 successor inherits a bound that rests on steps after a step back", []edit{
		{"internal/controller/core/authority/enforcement.go", "len(stepFree) > 0 && !a.ledger.HasUnreleasedSteps(int32(counter))", "false"},
	}}},
	{selectSequence("end of a cap in a dispute"), mutation{"S18 stores correct the clock without the controllers", []edit{
		{supervisorFile, " && c.Controllers.IsKnown && !c.Controllers.Subtract(storesMicros).IsBeyondTolerance()", ""},
	}}},
	{selectSequence("end of a cap in a dispute"), mutation{"S18 clock starts from the stores alone", []edit{
		{supervisorFile, "update.StepMicros = roundStep(behindMicros)", ""},
	}}},
	{selectSequence("end of a cap in a dispute"), mutation{"S18 cap ends by the earliest clock", []edit{
		{supervisorFile, "max(update.LagMicros, -deviation)", "0"},
	}}},
	{selectSequence("start of a cap in a dispute"), mutation{"S18 cap starts by the latest clock", []edit{
		{"internal/store/core/rulebook/clock.go", "return c.UnixMicros + c.Replicated.GetLeadMicros()", "return c.UnixMicros"},
	}}},
	{selectSequence("start of a cap in a dispute"), mutation{"S18 store's clock outvotes a source without the other nodes", []edit{
		{supervisorFile, " && agrees(c.Others)", ""},
	}}},
	{selectSequence("dispute before a secured total"), mutation{"S18 dispute divides a secured total anew", []edit{
		{totalsFile, "v.Host.HasChangedLead()", "false"},
	}}},
	{selectSequence("dispute before a secured cap"), mutation{"S18 cap that starts early loses its steps", []edit{
		{"internal/controller/core/policy/wide.go", "schedule.IsActive(update.Clock.GetUnixMicros(), utcOffsetSeconds)", "update.IsRuleActive(rule, utcOffsetSeconds)"},
	}}},
	{selectSequence("wrong clocks of a minority"), mutation{"S18 one clock speaks for its source", []edit{
		{"internal/store/core/clocksync/offset.go", "minimums[len(minimums)-majorityCount], maximums[majorityCount-1]", "minimums[len(minimums)-1], maximums[len(maximums)-1]"},
	}}},
}
