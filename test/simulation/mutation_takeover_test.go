package simulation

import "strings"

const (
	takeoverAuthorityFile = "internal/controller/core/authority/takeover.go"
	takeoverDeliveryFile  = "internal/controller/core/delivery/takeover.go"
	takeoverFile          = "internal/controller/core/reconciler/takeover.go"
	takeoverStateFile     = "internal/store/core/state/takeover.go"
)

var (
	selectTakeover      = []string{"-run", "^TestSiteTakeoverSchedules$"}
	selectTakeoverDeath = []string{"-run", "^TestSiteTakeoverDeathSchedules$"}
)

func selectTakeoverSequence(name string) []string {
	return []string{"-run", "^TestSiteTakeoverSequences$/^" + strings.ReplaceAll(name, " ", "_") + "$"}
}

// takeoverMutations remove the clauses of the rules for a takeover from a site, and what keeps vehicles charging through one.
var takeoverMutations = []directedMutation{
	{selectTakeover, mutation{"D4 offline limits are no caps in a takeover", []edit{
		{takeoverFile, "		r.switchOfflineCaps()\n", ""},
	}}},
	{selectTakeover, mutation{"D5 site grants to a charger that was taken over", []edit{
		{takeoverAuthorityFile, "return c.authority.site != nil && takeoverEpoch >", "return false && takeoverEpoch >"},
	}}},
	{selectTakeover, mutation{"D5 reboot erases the epoch of a takeover", []edit{
		{"pkg/charger/charger.go", ", TakeoverEpoch: stored.TakeoverEpoch}", "}"},
	}}},
	{selectTakeover, mutation{"D6 firmware without the capability is taken over", []edit{
		{"internal/controller/core/delivery/capabilities.go", "slices.Contains(declared, chargerpb.Capability_CAPABILITY_TAKEOVER)", "true"},
		{takeoverAuthorityFile, "return !c.authority.isTakeover || takeoverEpoch >= c.epoch", "return true"},
	}}},
	{[]string{"-run", "^TestSiteTakeoverOCPPSchedules$"}, mutation{"D6 OCPP charger is taken over", []edit{
		{"internal/controller/core/reconciler/chargers.go", "if r.authority.IsTakeover() && !progress.AllowsTakeover() {", "if false {"},
		{"internal/controller/core/authority/grant.go", "case c.authority.isTakeover && c.config.OCPP != nil:", "case false:"},
	}}},
	{selectTakeover, mutation{"D7 delegated ceiling expires", []edit{
		{"internal/controller/core/authority/charger.go", "inherited.Profile = c.holdForSite(r.ceiling.LimitAmps)", "c.holdForSite(r.ceiling.LimitAmps)"},
	}}},
	{selectTakeoverSequence("second takeover"), mutation{"D7 second takeover lacks the flag", []edit{
		{"internal/controller/core/authority/record.go", "encoded.IsDelegated = r.isHeldForSite;", "encoded.IsDelegated = false;"},
	}}},
	{selectTakeoverSequence("lost cuts"), mutation{"D7 lease of a site is renewed without room", []edit{
		{takeoverAuthorityFile, "!slices.ContainsFunc(c.config.Counters, exceedsCap) &&", "(true || slices.ContainsFunc(c.config.Counters, exceedsCap)) &&"},
	}}},
	{selectTakeoverSequence("lost cuts"), mutation{"D7 cut outlasts the lease of a site", []edit{
		{takeoverDeliveryFile, ", {Clock: status.ExpiresAt, MaxAmps: status.FallbackAmps}}", "}"},
	}}},
	{selectTakeoverSequence("lost cuts before a cap"), mutation{"D7 cut replaces the steps of a site", []edit{
		{takeoverDeliveryFile, "steps: inheritedSteps(status.Steps).appendTo(steps),", "steps: steps,"},
	}}},
	{selectTakeoverSequence("lost cuts under a reading"), mutation{"D7 worst-case share of a site is renewed without room", []edit{
		{takeoverAuthorityFile, "return h.isCovered[c.index] &&", "return false && h.isCovered[c.index] &&"},
	}}},
	{selectTakeoverSequence("cap after an outage"), mutation{"D9 sum ceilings of a site outlast its takeover", []edit{
		{takeoverStateFile, "target.AreSumCeilingsOutdated = true", "target.AreSumCeilingsOutdated = false"},
	}}},
	{selectTakeoverDeath, mutation{"P4 dead site is not taken over", []edit{
		{takeoverStateFile, "depot.GainsByTakeover(isStray)", "!depot.GainsByTakeover(isStray)"},
	}}},
	{selectTakeoverDeath, mutation{"P8 takeover waits for no answer", []edit{
		{takeoverDeliveryFile, "takeoverGracePeriod = 3 * time.Second", "takeoverGracePeriod = 0 * time.Second"},
	}}},
	{[]string{"-run", "^TestSiteTakeoverStopsNoVehicleOfAnotherDepot$"}, mutation{"P8 takeover takes current from other depots", []edit{
		{takeoverFile, "if !r.authority.IsTakeover() || r.clock.GetJumpSum() != 0 {", "if true {"},
	}}},
}
