package simulation

const (
	readingsFile = "internal/controller/core/meter/readings.go"
	gridFile     = "internal/controller/core/meter/grid.go"
)

// meterMutations remove the clauses of S17. They run on schedules with meters.
var meterMutations = []mutation{
	{"S17 grant outlasts its reading", []edit{
		{nativeStepsFile, "\t\ttimed = append(timed, step)\n", "\t\ttimed = append(timed, step); if step.From.IsAfterReadings { continue }\n"},
	}},
	{"S17 lease of firmware without steps outlasts its reading", []edit{
		{nativeStepsFile, "grant.ExpiresAt = min(grant.ExpiresAt, clock)", "if !step.From.IsAfterReadings { grant.ExpiresAt = min(grant.ExpiresAt, clock) }"},
	}},
	{"S17 worst-case share needs no headroom", []edit{
		{horizonsFile, "return max(keptAmps, c.getFreeAmps(h))", "if h.Caps == nil { return unit.Unlimited }; return max(keptAmps, c.getFreeAmps(h))"},
		removeAssertions,
	}},
	{"S17 reading's end follows the owner's clock alone", []edit{
		{readingsFile, "if !clock.IsKnown() {\n\t\treturn unit.DistantFuture", "if true {\n\t\treturn unit.DistantFuture"},
		{readingsFile, "if !clock.IsKnown() {\n\t\treturn staleAt", "if true {\n\t\treturn staleAt"},
	}},
	{"S17 cap is enforced although it would not hold without the reading", []edit{
		{measurementFile, "if isStale || excess.ChargerAmps == 0 &&", "if isStale || false &&"},
	}},
	{"S17 readings free more than max_overload_percent", []edit{
		{"internal/controller/core/policy/policy.go", "boundAmps := p.getOverloadBound(counter)", "boundAmps := unit.Amps(NoCap)"},
	}},
	{"S17 next reading lowers the observed maximum", []edit{
		{"internal/store/core/fleet/readings.go", "if !latest.ResetsObservedMax {", "if false {"},
	}},
	{"S17 slow meter's reading is repeated past its period", []edit{
		{"internal/store/core/state/reading_repeats.go", "repeated.RepeatedMicros += ", "repeated.RepeatedMicros = "},
	}},
	{"S17 slow meter's error code counts as no load", []edit{
		{"internal/store/core/fleet/readings.go", "if phase < 0 {", "if true {"},
	}},
	{"S17 stale reading above the maximum is forgotten", []edit{
		{readingsFile, "&& !s.IsAboveMax(circuit)", ""},
		{readingsFile, "retention = time.Minute", "retention = 0"},
	}},
}

var (
	selectGridMeter            = []string{"-run", "^TestSequences$/^meter_that_includes_the_chargers$"}
	selectSteadyGridMeter      = []string{"-run", "^TestGridMeterSchedules$"}
	selectLeaseOverload        = []string{"-run", "^TestLeaseOverloadSchedules$"}
	selectLeaseOverloadOffline = []string{"-run", "^TestLeaseOverloadOfflineSchedules$"}
)

// leaseOverloadMutations remove the clauses of S17 for a circuit with max_overload_seconds.
var leaseOverloadMutations = []directedMutation{
	{selectLeaseOverload, mutation{"S17 lease overload also applies to caps", []edit{
		{"internal/controller/core/policy/policy.go", "min(p.layout.Circuits[circuit].WorstCaseRatingAmps, combined[sumCap])", "p.layout.Circuits[circuit].WorstCaseRatingAmps"},
	}}},
	{[]string{"-run", "^TestChargersWithoutTrustGetNoLeaseOverload$"}, mutation{"S17 chargers without trust get a lease overload", []edit{
		{"internal/controller/core/delivery/ocpp_admission.go", "if r.Layout.HasLeaseOverload {", "if false {"},
	}}},
	{[]string{"-run", "^TestChargersWithoutTrustGetNoLeaseOverload$"}, mutation{"S17 charger without trust rises into a lease overload", []edit{
		{"internal/controller/core/authority/grant.go", "a.layout.HasLeaseOverload && !c.IsTrusted()", "false"},
	}}},
	{selectLeaseOverloadOffline, mutation{"P4 fallback shares include a lease overload", []edit{
		{"internal/controller/core/reconciler/offline.go", "if !r.layout.HasLeaseOverload {", "if true {"},
	}}},
	{selectLeaseOverloadOffline, mutation{"S17 lease overload outlasts the leases", []edit{
		{"internal/controller/core/authority/lease_overload.go", "if amps <= keptAmps {", "if true {"},
		{"internal/controller/core/reconciler/offline.go", "if !r.layout.HasLeaseOverload {", "if true {"},
	}}},
}

// gridMeterMutations remove the clauses of S17 for a reading that includes the chargers.
var gridMeterMutations = []directedMutation{
	{selectGridMeter, mutation{"S17 overload at a grid meter waits for the window", []edit{
		{gridFile, "+drawAmps <= circuit.CapAmps:", "+drawAmps <= unit.Unlimited:"},
	}}},
	{selectGridMeter, mutation{"S17 unused limits hide the base load at a grid meter", []edit{
		{gridFile, "max(amps-fallAmps, min(w.lowest[phase], circuit.MaxBaseLoad[phase]))", "amps - fallAmps"},
	}}},
	{selectGridMeter, mutation{"S17 sample of one phase is subtracted from all at a grid meter", []edit{
		{"internal/controller/core/reconciler/grid_meter.go", "int64(bits.OnesCount32(phaseMask)-1) * int64(highestAmps)", "int64(bits.OnesCount32(0))"},
	}}},
	{selectSteadyGridMeter, mutation{"S17 samples of other times are subtracted at a grid meter", []edit{
		{gridFile, "max(w.highest[phase], provenBounds[phase])", "max(w.highest[phase], 0*provenBounds[phase])"},
	}}},
	{selectSteadyGridMeter, mutation{"S17 old sample is subtracted at a grid meter", []edit{
		{"internal/controller/core/reconciler/grid_meter.go", "return sampledAt > now.Add(-draw.SampleLag)", "return true"},
	}}},
	{selectSteadyGridMeter, mutation{"S17 cut passes for a load above the maximum at a grid meter", []edit{
		{gridFile, "exposureAmps := e.exposures[phase].get()", "exposureAmps := e.exposures[phase].entries[len(e.exposures[phase].entries)-1].amps"},
	}}},
	{selectSteadyGridMeter, mutation{"S17 high voltage passes for a load above the maximum at a grid meter", []edit{
		{gridFile, "circuit.Voltage, HighestVoltagePercent)", "circuit.Voltage, 100)"},
	}}},
}
