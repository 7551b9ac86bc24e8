package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newRenameDepot has a panel whose chargers all share a smaller circuit, a panel with two circuits, and two circuits without chargers.
func newRenameDepot() *wire.Depot {
	depot := parseDepot("n r/p/x:a,b r/q/y:c r/q/z:d r/q/spare: r/building:")
	for index, circuit := range depot.Circuits {
		circuit.RatingAmps, circuit.MaxBaseLoadAmps = []int32{400, 200, 63, 200, 32, 63, 32, 100}[index], 2
		circuit.OfflineAmps, circuit.MaxOverloadPercent = new([]int32{60, 50, 20, 50, 20, 30, 20, 30}[index]), new(int32(10))
	}
	return depot
}

// renameCircuits gives a prefix to the circuits with ids, or to all if there are none.
func renameCircuits(depot *wire.Depot, ids ...string) {
	rename := func(id *string) {
		if *id != "" && (len(ids) == 0 || slices.Contains(ids, *id)) {
			*id = "new-" + *id
		}
	}
	for _, circuit := range depot.Circuits {
		rename(&circuit.Id)
		rename(&circuit.Parent)
	}
	for _, charger := range depot.Chargers {
		rename(&charger.Circuit)
	}
}

func renameChargers(depot *wire.Depot) {
	for _, charger := range depot.Chargers {
		charger.Id = "new-" + charger.Id
	}
}

// newRenameWrite removes the depot n if depot has another id.
func newRenameWrite(depot *wire.Depot) *wire.Write {
	if depot.Id == "n" {
		return newTopologyWrite(nil, depot)
	}
	return newTopologyWrite([]string{"n"}, depot)
}

var circuitLoosenings = []struct {
	field  string
	modify func(*wire.Circuit)
}{
	{"", func(*wire.Circuit) {}},
	{"", func(c *wire.Circuit) { c.RatingAmps, c.OfflineAmps = c.RatingAmps-1, new(*c.OfflineAmps-1) }},
	{"rating_amps", func(c *wire.Circuit) { c.RatingAmps++ }},
	{"max_base_load_amps", func(c *wire.Circuit) { c.MaxBaseLoadAmps-- }},
	{"max_overload_percent", func(c *wire.Circuit) { c.MaxOverloadPercent = nil }},
	{"max_overload_seconds", func(c *wire.Circuit) { c.MaxOverloadSeconds = 60 }},
	{"max_export_amps", func(c *wire.Circuit) { c.MaxExportAmps = 10 }},
	{"meter_period_seconds", func(c *wire.Circuit) { c.MeterPeriodSeconds = 30 }},
	{"offline_amps", func(c *wire.Circuit) { c.OfflineAmps = new(*c.OfflineAmps + 1) }},
	{"offline_amps", func(c *wire.Circuit) { c.OfflineAmps = nil }},
}

func TestEachChangeOfACircuitNeedsTheSameConfirmationUnderEachRename(t *testing.T) {
	for name, rename := range map[string]func(depot *wire.Depot, changedID string){
		"none":                       func(*wire.Depot, string) {},
		"the circuit":                func(depot *wire.Depot, changedID string) { renameCircuits(depot, changedID) },
		"all circuits":               func(depot *wire.Depot, _ string) { renameCircuits(depot) },
		"the depot":                  func(depot *wire.Depot, _ string) { depot.Id = "m" },
		"the depot and the circuit":  func(depot *wire.Depot, changedID string) { depot.Id = "m"; renameCircuits(depot, changedID) },
		"the depot and all circuits": func(depot *wire.Depot, _ string) { depot.Id = "m"; renameCircuits(depot) },
		"all circuits and chargers":  func(depot *wire.Depot, _ string) { renameCircuits(depot); renameChargers(depot) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireSaved(allowLoosening(newTopologyWrite(nil, newRenameDepot())))
			h.omitsRewiringConfirmation = true
			for index, circuit := range newRenameDepot().Circuits {
				for _, loosening := range circuitLoosenings {
					depot := newRenameDepot()
					loosening.modify(depot.Circuits[index])
					rename(depot, circuit.Id)
					write := newRenameWrite(depot)
					write.DryRun = true
					refusal := h.submitWrite(write).Refusal
					assert.Equal(t, loosening.field, refusal.GetField(), "circuit %s: %v", circuit.Id, refusal)
				}
			}
		})
	}
}

func TestDepotThatReturnsUnderOtherIDsOmitsNothingUnlessConfirmed(t *testing.T) {
	newFullDepot := func() *wire.Depot {
		depot := newRenameDepot()
		depot.Voltage, depot.Chargers[2].SettleSeconds = 120, 5
		return depot
	}
	for field, omit := range map[string]func(*wire.Depot){
		"":                     func(*wire.Depot) {},
		"voltage":              func(depot *wire.Depot) { depot.Voltage = 0 },
		"max_base_load_amps":   func(depot *wire.Depot) { depot.Circuits[1].MaxBaseLoadAmps = 0 },
		"max_overload_percent": func(depot *wire.Depot) { depot.Circuits[4].MaxOverloadPercent = nil },
		"settle_seconds":       func(depot *wire.Depot) { depot.Chargers[2].SettleSeconds = 0 },
	} {
		for kind := range 4 {
			isOneWrite, keepsChargerIDs := kind&1 != 0, kind&2 != 0
			t.Run(fmt.Sprintf("%s, in one write: %t, same chargers: %t", field, isOneWrite, keepsChargerIDs), func(t *testing.T) {
				h := newHarness(t)
				h.requireSaved(allowLoosening(newTopologyWrite(nil, newFullDepot())))
				depot := newFullDepot()
				omit(depot)
				if depot.Id = "m"; !keepsChargerIDs {
					renameChargers(depot)
				}
				renameCircuits(depot)
				write := newRenameWrite(depot)
				if !isOneWrite {
					h.requireSaved(newTopologyWrite([]string{"n"}))
					write = newTopologyWrite(nil, depot)
				}
				require.Equal(t, field, h.submitWrite(write).Refusal.GetField())
			})
		}
	}
}

// Nothing tells this edit from a rename, so the new circuit must bound the charger as the old one did.
func TestOnlyChargerOfARemovedCircuitKeepsItsBounds(t *testing.T) {
	h := newHarness(t)
	h.requireSaved(parseSiteChange("n r/S1/S2:a"))
	h.requireRefused(parseSiteChange("n r/x/S3:a"), wire.Refusal_CODE_CONFLICT, "rating_amps")
	h.requireSaved(parseSiteChange("n r/S4/S3:a"))
}

// drawTreeDepot returns a depot with some of six circuit ids and of chargerIDs.
func drawTreeDepot(t *rapid.T, id string, chargerIDs []string) *wire.Depot {
	depot := &wire.Depot{Id: id}
	for _, circuitID := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"r", "p", "q", "x", "y", "z"}), 1, 6, rapid.ID).Draw(t, "circuits") {
		circuit := &wire.Circuit{Id: circuitID, RatingAmps: rapid.SampledFrom([]int32{100, 200}).Draw(t, "rating"), MaxBaseLoadAmps: rapid.Int32Range(0, 1).Draw(t, "base load")}
		if len(depot.Circuits) > 0 {
			circuit.Parent = rapid.SampledFrom(depot.Circuits).Draw(t, "parent").Id
		}
		if rapid.Bool().Draw(t, "has an offline limit") {
			circuit.OfflineAmps = new(rapid.Int32Range(50, 51).Draw(t, "offline limit"))
		}
		depot.Circuits = append(depot.Circuits, circuit)
	}
	for _, chargerID := range chargerIDs {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: chargerID, Circuit: rapid.SampledFrom(depot.Circuits).Draw(t, "circuit").Id, MaxAmps: 32, MinAmps: 6, PhaseMask: 7})
	}
	return depot
}

func TestPlainRenameAfterAnyEditsNeedsNoConfirmation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t)
		var depot *wire.Depot
		for range 4 {
			chargerIDs := rapid.SliceOfDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d"}), rapid.ID).Draw(t, "chargers")
			next, deletedIDs := drawTreeDepot(t, rapid.SampledFrom([]string{"n", "m"}).Draw(t, "depot"), chargerIDs), []string(nil)
			if depot != nil && rapid.Bool().Draw(t, "is removed first") {
				h.requireSaved(allowLoosening(newTopologyWrite([]string{depot.Id})))
			} else if depot != nil && depot.Id != next.Id {
				deletedIDs = []string{depot.Id}
			}
			if depot = next; h.submitWrite(newTopologyWrite(deletedIDs, depot)).Refusal != nil {
				h.requireSaved(allowLoosening(newTopologyWrite(deletedIDs, depot)))
			}
		}
		renameCircuits(depot)
		h.omitsRewiringConfirmation = true
		h.requireSaved(newTopologyWrite(nil, depot))
	})
}

func TestRenameInTheLogOfAnEarlierReleaseIsReplayed(t *testing.T) {
	h := newHarness(t)
	h.requireSaved(parseSiteChange("n r/S1/S2:a"))
	h.downgradeToVersion5()
	h.requireSaved(parseSiteChange("n r/x/S3:a"))
}

func TestBaseLoadLeavesNoPanelUnlessConfirmed(t *testing.T) {
	for after, refusedField := range map[string]string{
		"n r/p:a r/p/g/B2:": "", "n r/p:a r/p/B1:": "", "n r/p:a r/f/B1:": "parent", "n r/p:a r/g/B1:": "parent", "n r/q:a r/g/B2:": "parent", "n r/p:a r/B2:": "parent",
	} {
		h := newHarness(t)
		h.requireSaved(parseSiteChange("n r/p:a r/p/f/B1:"))
		assert.Equal(t, refusedField, h.submitWrite(parseSiteChange(after)).Refusal.GetField(), after)
	}

	h := newHarness(t)
	h.requireSaved(parseSiteChange("n r/p:a r/p/B1:"))
	write := parseSiteChange("n r/p:a r/B2:")
	write.GetTopology().PutDepots[0].Circuits[2].MaxBaseLoadAmps++
	h.requireRefused(write, wire.Refusal_CODE_CONFLICT, "max_base_load_amps")
}

func TestResponsiveChargerDrainsFromARenamedCircuitOnlyInTheLogOfAnEarlierRelease(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		h := newHarness(t)
		h.connectController("a", 1)
		h.requireSaved(parseChange("n r/x:a"))
		h.writeRecord("n", "a", &wire.ChargerRecord{LimitCeilingAmps: 32, DeviceId: []byte("device"), Responsive: true})
		if isEarlierRelease {
			h.downgradeToVersion5()
		}
		h.requireSaved(parseChange("n r/y:a"))
		assert.Equal(t, isEarlierRelease, len(h.getDepot("n").listDrainingIDs()) > 0)
	}
}

func TestEveryChargerDrainsFromACircuitThatIsRenamedDuringItsSitesOutage(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		h := newSiteTotalHarness(t)
		h.setOutage(isOffline)
		north := newRatedSiteDepot()
		formerID := north.Chargers[0].Circuit
		north.Circuits[slices.IndexFunc(north.Circuits, func(circuit *wire.Circuit) bool { return circuit.Id == formerID })].Id = "renamed"
		for _, charger := range north.Chargers {
			charger.Circuit = "renamed"
		}
		h.requireSaved(newTopologyWrite(nil, north))
		assert.Equal(t, isOffline, len(h.getStoredNorth().Draining) > 0, "isOffline=%t", isOffline)
	}
}
