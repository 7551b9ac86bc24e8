package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// parseSiteChange is parseChange in which an id's first letter may give the element a property.
func parseSiteChange(text string) *wire.Write {
	write := parseChange(text)
	for _, depot := range write.GetTopology().PutDepots {
		if depot.Id[0] == 'V' {
			depot.Voltage = 277
		}
		for _, circuit := range depot.Circuits {
			switch circuit.Id[0] {
			case 'B':
				circuit.MaxBaseLoadAmps = 50
			case 'S':
				circuit.RatingAmps = 32
			}
		}
	}
	return write
}

func TestRestructuringLosesNoFuseOrBaseLoadUnlessConfirmed(t *testing.T) {
	// A circuit B has a base load, a circuit S a small rating, and a depot V another voltage.
	for name, test := range map[string]struct{ before, after, refusedField string }{
		"renamed root":                       {"n B1:a", "n B2:a", ""},
		"renamed root without its base load": {"n B1:a", "n r:a", "max_base_load_amps"},
		"every id renamed":                   {"n B1:a", "n r:b", "max_base_load_amps"},
		"renamed fuse":                       {"n r/S1:a,b", "n r/S2:a,b", ""},
		"renamed fuse with a higher rating":  {"n r/S1:a,b", "n r/x:a,b", "rating_amps"},
		"lost row of a fuse":                 {"n r/S1:a,b", "n r:a,b", "rating_amps"},
		"fuse that is split":                 {"n r/S1:a,b", "n r/S2:a r/S3:b", "rating_amps"},
		"removed branch":                     {"n r/S1:a r:b", "n r:b", ""},
		"lost row of a building":             {"n r:a r/B1:", "n r:a", "max_base_load_amps"},
		"renamed building":                   {"n r:a r/B1:", "n r:a r/B2:", ""},
		"two buildings become one":           {"n r:a r/B1: r/B2:", "n r:a r/B3:", "max_base_load_amps"},
		"renamed root and lost building":     {"n B1:a B1/B2:", "n B3:a", "max_base_load_amps"},
		"circuit that leaves its parent":     {"n r/S1/x:a", "n r/S1: r/x:a", "parent"},
		"inserted panel":                     {"n r/x:a", "n r/p/x:a", ""},
		"charger that leaves its fuse":       {"n r/S1:a,b", "n r/S1:a r:b", "circuit"},
		"charger on another fuse":            {"n r/S1:a,b", "n r/S1:a r/x:b", ""},
		"charger on a new fuse below":        {"n r:a,b", "n r:a r/x:b", ""},
		"renamed depot":                      {"V1 r:a r/B1:", "-V1; V2 r:a r/B1:", ""},
		"renamed depot without its building": {"n r:a r/B1:", "-n; m r:a", "max_base_load_amps"},
		"renamed depot without its voltage":  {"V1 r:a", "-V1; m r:a", "voltage"},
		"move to an existing depot":          {"V1 B1:a; m r:b", "V1 B1:; m r:a,b", ""},
		"removed depot":                      {"V1 B1:a B1/B2:", "-V1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireSaved(parseSiteChange(test.before))
			write := parseSiteChange(test.after)
			if test.refusedField != "" {
				h.requireRefused(write, wire.Refusal_CODE_CONFLICT, test.refusedField)
				allowLoosening(write)
			}
			h.requireSaved(write)
		})
	}
}

func TestElementThatIsAddedAgainOmitsNothingUnlessConfirmed(t *testing.T) {
	const north = "n r/x:a r:b"
	for field, test := range map[string]struct {
		setField func(*wire.Depot)
		removal  string
	}{
		"max_base_load_amps": {func(depot *wire.Depot) { depot.Circuits[1].MaxBaseLoadAmps = 50 }, "n r:b"},
		"settle_seconds":     {func(depot *wire.Depot) { depot.Chargers[0].SettleSeconds = 5 }, "n r/x: r:b"},
		"voltage":            {func(depot *wire.Depot) { depot.Voltage = 120 }, "-n"},
		"time_zone":          {func(depot *wire.Depot) { depot.TimeZone = "Europe/Berlin" }, "-n"},
	} {
		for _, removal := range []string{test.removal, "-n"} {
			h := newHarness(t)
			depot := parseDepot(north)
			test.setField(depot)
			h.putDepots(depot)
			h.requireSaved(allowLoosening(parseChange(removal)))
			h.putDepots(depot)
			h.requireSaved(allowLoosening(parseChange(removal)))
			h.state = restoreCopy(t, h.state.TakeSnapshot())

			h.requireRefused(parseChange(north), wire.Refusal_CODE_CONFLICT, field)
			h.requireSaved(allowLoosening(parseChange(north)))
			h.requireSaved(parseChange(removal))
			h.requireSaved(parseChange(north))
		}
	}
}

func TestRemovedDepotThatReturnsWithOtherIDsOmitsNothingUnlessConfirmed(t *testing.T) {
	for after, refusedField := range map[string]string{
		"V1 r:b": "max_base_load_amps", "V2 r:a": "max_base_load_amps", "m B2:a": "voltage", "V2 B2:a": "", "m r:b": "voltage", "m r:b,c": "", "o r:a": "",
	} {
		h := newHarness(t)
		h.requireSaved(parseSiteChange("V1 B1:a; o r:"))
		h.requireSaved(parseChange("-V1"))
		assert.Equal(t, refusedField, h.submitWrite(parseSiteChange(after)).GetRefusal().GetField(), after)
	}
}

func TestFirstVoltageNeedsAConfirmationOnlyIfAChargerGetsMore(t *testing.T) {
	for unit, refusedField := range map[topology.RateUnit]string{topology.UnitAmps: "", topology.UnitWatts: "voltage"} {
		h := newHarness(t)
		depot := parseDepot("n r:a").Decode()
		depot.Chargers[0].Protocol, depot.Chargers[0].OCPP = topology.ProtocolOCPP, &topology.OCPPModel{Unit: unit}
		h.putDepots(wire.EncodeDepot(&depot))
		depot.Voltage = new(int32(277))
		assert.Equal(t, refusedField, h.submitWrite(newTopologyWrite(nil, wire.EncodeDepot(&depot))).GetRefusal().GetField(), unit)
	}
}

func TestRemovedElementsAreBounded(t *testing.T) {
	h := newHarness(t)
	chargerIDs := make([]string, topology.MaxChargersPerDepot)
	for index := range chargerIDs {
		chargerIDs[index] = fmt.Sprint(index)
	}
	depot := newDepot("north", chargerIDs...)
	for _, charger := range depot.Chargers {
		charger.FallbackAmps = 0
	}
	const depotCount = fleet.MaxRemovedSize / topology.MaxChargersPerDepot
	for range depotCount + 1 {
		h.putDepots(depot)
		h.requireSaved(newTopologyWrite([]string{"north"}))
	}
	assert.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).RemovedElements, depotCount-1)
}

func TestRefusalNamesEachKindOfLoosening(t *testing.T) {
	h := newHarness(t)
	const north = "n r:a,b,c,d,e,f,g,h,i,j,k,l"
	slow := parseDepot(north)
	for _, charger := range slow.Chargers {
		charger.SettleSeconds = 5
	}
	h.putDepots(slow)
	h.requireSaved(parseSiteChange("s B1:"))
	h.requireSaved(newRuleWrite("safety", "cap", newRule("safety", fleetScope)))
	refusal := h.requireRefused(parseChange(north+"; s B1:"), wire.Refusal_CODE_CONFLICT, "rule_id")
	assert.Regexp(t, `max_base_load_amps of circuit B1 of depot s changes from 50 to 0.*2 more values of settle_seconds.*cap \(`, refusal.Message)
}

func TestEntryOfAnEarlierReleaseNeedsNoConfirmation(t *testing.T) {
	replica, err := state.Restore(&wire.Snapshot{FormatVersion: state.Version2, Tokens: []*wire.Token{newToken("admin", "admin")}})
	assert.NoError(t, err)
	writes := []*wire.ClientWrite{{Write: parseSiteChange("n B1:a")}, {Write: parseChange("n B1:a")}}
	effects, err := replica.Apply(&wire.Entry{FormatVersion: state.Version2, Writes: writes})
	assert.NoError(t, err)
	assert.Nil(t, effects.Results[1].Refusal)
}
