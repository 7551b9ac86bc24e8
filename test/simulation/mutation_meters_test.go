package simulation

const (
	meteringFile       = "internal/controller/core/authority/metering.go"
	nativeMeteringFile = "internal/controller/core/delivery/native_metering.go"
	readingsFile       = "internal/controller/core/meter/readings.go"
)

// meterMutations remove the clauses of S17. They run on schedules with meters.
var meterMutations = []mutation{
	{"S17 grant outlasts its reading", []edit{
		{nativeGrantsFile, "\tif terms.IsMetered {\n\t\tn.addMeteredStep(", "\tif false {\n\t\tn.addMeteredStep("},
		removeAssertions,
	}},
	{"S17 lease of firmware without steps outlasts its reading", []edit{
		{nativeMeteringFile, "grant.ExpiresAt = min(grant.ExpiresAt, clock)", ""},
	}},
	{"S17 worst-case share needs no headroom", []edit{
		{meteringFile, "amps = min(amps, allowedAmps); amps", "_ = allowedAmps; amps"},
		removeAssertions,
	}},
	{"S17 inherited limit is taken for a worst-case share", []edit{
		{"internal/controller/core/ledger/worst_case.go", "if e.MayBeMetered {", "if false {"},
	}},
	{"S17 grant outlasts a stale reading by another circuit's", []edit{
		{meteringFile, "if m.staleEnd < m.endsAt &&", "if false &&"},
	}},
	{"S17 reading's end follows the store's wall clock alone", []edit{
		{readingsFile, "return min(r.EndsAt, r.getStoreEnd(clock))", "return r.getStoreEnd(clock)"},
		{readingsFile, "return min(staleAt, r.getStoreEnd(clock).Add(-expiryLead))", "_ = staleAt; return r.getStoreEnd(clock).Add(-expiryLead)"},
	}},
	{"S17 reading's end follows the owner's clock alone", []edit{
		{readingsFile, "if !clock.IsKnown() {", "if true {"},
	}},
	{"S17 cap is enforced although it would not hold without the reading", []edit{
		{"internal/controller/core/reconciler/meters.go", "if !s.policy.HasLowReading() {", "if true {"},
	}},
}
