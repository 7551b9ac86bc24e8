package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func allowLoosening(write *wire.Write) *wire.Write {
	write.GetTopology().AllowLoosening = true
	return write
}

func TestTopologyChangeLoosensNoRuleUnlessConfirmed(t *testing.T) {
	const north = "n r/x:a,b r/y:c"
	depot, circuit, charger := &wire.Scope{Depot: "n"}, &wire.Scope{Depot: "n", Circuit: "x"}, &wire.Scope{Charger: "a"}
	labels := &wire.Scope{Labels: map[string]string{"site": "n"}}
	newCap := func(scope *wire.Scope) *wire.Rule { return newRule("", scope) }
	newPercentage := func(scope *wire.Scope) *wire.Rule { return &wire.Rule{Scope: scope, MaxPercent: new(int32(50))} }
	boundedPercentage, daily, ended := newPercentage(depot), newCap(fleetScope), newCap(depot)
	boundedPercentage.MaxAmps = new(int32(100))
	daily.Daily = &wire.DailyWindow{Start: "22:00", End: "06:00"}
	ended.EndUnixMicros = new(int64(1_700_000_000_000_000))
	inWatts := &wire.Rule{Scope: depot, MaxWatts: new(int32(50_000))}
	editNorth := func(edit func(*wire.Depot)) *wire.Write {
		write := parseChange(north)
		edit(write.GetTopology().PutDepots[0])
		return write
	}
	raiseRoot := editNorth(func(depot *wire.Depot) { depot.Circuits[0].RatingAmps = 400 })
	raiseCircuit := editNorth(func(depot *wire.Depot) { depot.Circuits[1].RatingAmps = 400 })

	for name, test := range map[string]struct {
		rule   *wire.Rule
		change *wire.Write
		// reason is empty if the change loosens no rule.
		reason string
	}{
		"removed charger":           {newCap(charger), parseChange("n r/x:b r/y:c"), "charger a is removed"},
		"removed circuit":           {newCap(circuit), parseChange("n r/w:a,b r/y:c"), "circuit x of depot n is removed"},
		"removed depot":             {newCap(depot), parseChange("-n"), "depot n is removed"},
		"label typo":                {newCap(labels), editNorth(func(depot *wire.Depot) { depot.Labels["site"] = "m" }), "labels"},
		"renamed depot":             {newCap(labels), parseChange("-n; m r/x:a,b"), "charger a leaves"},
		"move out of a circuit":     {newCap(circuit), parseChange("n r/x:b r/y:a,c"), "charger a leaves"},
		"swapped circuits":          {newCap(circuit), parseChange("n r/y:a,b r/x:c"), "charger a leaves"},
		"move out of a depot":       {newCap(depot), parseChange("n r/x:a,b; s r:d,c"), "charger c leaves"},
		"split depot":               {newCap(fleetScope), parseChange("n r/x:a,b; m r:c"), "split"},
		"higher root rating":        {newPercentage(labels), raiseRoot, "rating of circuit r"},
		"higher circuit rating":     {newPercentage(circuit), raiseCircuit, "rating of circuit x"},
		"higher max_amps":           {newPercentage(charger), editNorth(func(depot *wire.Depot) { depot.Chargers[0].MaxAmps = 63 }), "max_amps"},
		"other time zone":           {daily, editNorth(func(depot *wire.Depot) { depot.TimeZone = "Asia/Kolkata" }), "time_zone"},
		"lower voltage":             {inWatts, editNorth(func(depot *wire.Depot) { depot.Voltage = 120 }), "voltage"},
		"total at a lower voltage":  {&wire.Rule{Scope: fleetScope, TotalMaxWatts: new(int32(50_000))}, editNorth(func(depot *wire.Depot) { depot.Voltage = 120 }), "voltage"},
		"split under a total":       {&wire.Rule{Scope: fleetScope, TotalMaxAmps: new(int32(50))}, parseChange("n r/x:a,b; m r:c"), ""},
		"higher voltage":            {inWatts, editNorth(func(depot *wire.Depot) { depot.Voltage = 240 }), ""},
		"voltage under amperes":     {newCap(depot), editNorth(func(depot *wire.Depot) { depot.Voltage = 120 }), ""},
		"same time zone":            {daily, editNorth(func(depot *wire.Depot) { depot.TimeZone = "UTC" }), ""},
		"rating under a fixed cap":  {newCap(depot), raiseRoot, ""},
		"rating of another circuit": {newPercentage(depot), raiseCircuit, ""},
		"percentage above max_amps": {boundedPercentage, raiseRoot, ""},
		"lower rating":              {newPercentage(depot), editNorth(func(depot *wire.Depot) { depot.Circuits[0].RatingAmps = 100 }), ""},
		"move within the scope":     {newCap(circuit), parseChange("n r/x:b r/x/z:a r/y:c"), ""},
		"move into the scope":       {newCap(circuit), parseChange("n r/x:a,b,c"), ""},
		"move of a capped charger":  {newCap(charger), parseChange("n r/x:b r/y:c; s r:d,a"), ""},
		"rename under a fleet rule": {newCap(fleetScope), parseChange("-n; m r/x:a,b r/y:c"), ""},
		"ended rule":                {ended, parseChange("-n"), ""},
	} {
		for _, tier := range []string{"safety", "utility", "operator"} {
			t.Run(name+"/"+tier, func(t *testing.T) {
				h := newHarness(t)
				h.requireSaved(parseChange(north + "; s r:d"))
				rule := test.rule.CloneVT()
				rule.Tier = tier
				h.requireSaved(newBatch("admin", &wire.RuleOperation{Id: "first", Rule: rule}, &wire.RuleOperation{Id: "second", Rule: rule.CloneVT()}))
				if test.reason == "" || tier == "operator" {
					// A higher rating needs a confirmation even without a rule.
					refusal := h.submitWrite(test.change).Refusal
					assert.Equal(t, test.change == raiseRoot || test.change == raiseCircuit, refusal != nil, refusal)
					assert.Empty(t, refusal.GetRuleIds())
					return
				}
				refusal := h.requireRefused(test.change, wire.Refusal_CODE_CONFLICT, "rule_id")
				assert.Equal(t, []string{"first", "second"}, refusal.RuleIds)
				assert.Contains(t, refusal.Message, test.reason)
				h.requireSaved(allowLoosening(test.change.CloneVT()))
			})
		}
	}
}

func TestRuleWhoseTargetReturnsAppliesAgain(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("admin", "cap", newRule("safety", &wire.Scope{Charger: "n1"})))
	h.requireSaved(allowLoosening(newTopologyWrite(nil, newDepot("north", "n2"))))
	assert.Empty(t, h.getDepot("north").listRuleIDs())
	h.putDepots(newDepot("north", "n1", "n2"))
	assert.Equal(t, []string{"cap"}, h.getDepot("north").listRuleIDs())
}
