package simulation

const (
	fallbacksFile        = "internal/controller/core/authority/fallbacks.go"
	restoreWorstCaseFile = "internal/store/core/fleet/worstcase.go"
)

var (
	selectOffline     = []string{"-run", "^TestOfflineSchedules$"}
	selectOfflineOCPP = []string{"-run", "^TestOfflineOCPPSchedules$"}
)

// offlineMutations remove the clauses of S19.
var offlineMutations = []directedMutation{
	{selectOffline, mutation{"S19 fallback rises without headroom", []edit{
		{fallbacksFile, "amps = min(amps, capAmps-(a.ledger.GetOfflineSum(counter)-c.account.GetOfflineExposure()))", "_ = capAmps"},
	}}},
	{selectOffline, mutation{"S19 lower fallback frees current before it is acknowledged", []edit{
		{"internal/controller/core/ledger/offline.go", "amps = max(amps, a.entries[index].getOfflineAmps())", "amps = max(a.floorAmps, a.entries[index].getOfflineAmps())"},
	}}},
	{selectOffline, mutation{"S19 offline limit ignores the base load", []edit{
		{fallbacksFile, "a.policy.WorstBaseLoad.Get(counter))", "0)"},
		{"internal/controller/core/reconciler/offline.go", "r.policy.WorstBaseLoad.Get(int32(counter)))", "0)"},
	}}},
	{[]string{"-run", "^TestFallbackThatAStepHasReleasedReturnsOnlyIntoHeadroom$"}, mutation{"S19 fallback from before a released step is repeated without headroom", []edit{
		{fallbacksFile, "amps < c.fallback.keptAmps {\n\t\tc.adoptFallback(amps)", "false {\n\t\tc.adoptFallback(amps)"},
	}}},
	{selectOfflineOCPP, mutation{"S19 successor repeats the stored fallback of an OCPP charger", []edit{
		{fallbacksFile, "if s.keptAmps = 0; isKnown {", "if s.keptAmps = s.shareAmps; isKnown {"},
		{fallbacksFile, "s.keptAmps > c.getOfflineHeadroom() {\n\t\ts.keptAmps = 0", "false {\n\t\ts.keptAmps = 0"},
	}}},
	{selectOfflineOCPP, mutation{"S19 grant of the same limit hides an earlier fallback", []edit{
		{"internal/controller/core/ledger/ledger.go", " && added.getOfflineAmps() >= e.getOfflineAmps()", ""},
	}}},
	{selectSequence("restore that loses a higher fallback"), mutation{"S19 restore assumes the configured fallback", []edit{
		{restoreWorstCaseFile, "max(r.FallbackCeilingAmps, config.GetHighestFallbackAmps())", "max(r.FallbackCeilingAmps, config.FallbackAmps)"},
	}}},
	{selectSequence("restore that loses an offline limit"), mutation{"S19 repeated edit adds an offline limit without lost fallbacks", []edit{
		{restoreWorstCaseFile, "config.GetHighestFallbackAmps() > previous.GetHighestFallbackAmps()", "config.FallbackAmps > previous.GetFallbackAmps()"},
		{restoreWorstCaseFile, "return isSilent && !config.EqualVT(previous)", "return isSilent && !config.EqualVT(previous) && !config.HasDynamicFallback"},
	}}},
}
