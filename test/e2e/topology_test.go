package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// circuitLoad is a set of chargers whose limits may add up to ratingAmps.
type circuitLoad struct {
	ratingAmps int32
	chargerIDs []string
}

// waitWithinRating is waitForLimits that also samples the sum at the chargers.
func (c *testCluster) waitWithinRating(expected limits, load circuitLoad) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		// The reads are not simultaneous, so a handover could count twice. The
		// lower of two reads of each charger cannot.
		lowestAmps := limits{}
		for pass := range 2 {
			for _, chargerID := range load.chargerIDs {
				if amps := c.getCharger(chargerID).ActiveAmps; pass == 0 || amps < lowestAmps[chargerID] {
					lowestAmps[chargerID] = amps
				}
			}
		}
		var sumAmps int32
		for _, amps := range lowestAmps {
			sumAmps += amps
		}
		require.LessOrEqual(c.t, sumAmps, load.ratingAmps, "limits: %v", lowestAmps)
		return c.checkLimits(expected)
	})
}

// watchRating samples the sum at the chargers for 1.5 s, which exceeds the time
// after which a charger counts as unresponsive.
func (c *testCluster) watchRating(load circuitLoad) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; time.Sleep(pollInterval) {
		c.waitWithinRating(nil, load)
	}
}

func (c *testCluster) waitForFallback(chargerID string, expectedAmps int32) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if actual := c.getCharger(chargerID); actual.FallbackAmps != expectedAmps {
			return fmt.Errorf("expected a fallback of %d A, actual %+v", expectedAmps, actual)
		}
		return nil
	})
}

func (c *testCluster) callCharger(method, chargerID, action string) {
	c.t.Helper()
	require.NoError(c.t, c.Request(c.t.Context(), method, c.GetChargerURL(chargerID)+action, nil, nil))
}

func writeTopology(t *testing.T, depots ...topology.Depot) (path string) {
	t.Helper()
	content, err := json.Marshal(topology.Fleet{Depots: depots})
	require.NoError(t, err)
	return writeFile(t, "topology.json", string(content))
}

func (c *testCluster) applyTopology(depots ...topology.Depot) {
	c.t.Helper()
	c.runCLI("topology apply --allow-removal -f", writeTopology(c.t, depots...))
}

func TestTopologyChangesWhileCharging(t *testing.T) {
	t.Parallel()
	south := newDepot("south", 20, "c")
	c := startUnverifiedCluster(t, newDepot("north", 40, "a", "b"), south)
	c.plug("a", "b", "c")
	c.waitForLimits(limits{"a": 20, "b": 20, "c": 20})
	assert.Equal(t, "No changes.\n", c.runCLI("topology diff -f", writeFile(t, "export.yaml", c.runCLI("topology export"))))

	t.Log("add d")
	north := newDepot("north", 40, "a", "b", "d")
	c.applyTopology(north, south)
	c.callCharger(http.MethodPut, "d", "")
	c.plug("d")
	c.waitWithinRating(limits{"a": 14, "b": 13, "d": 13}, circuitLoad{40, []string{"a", "b", "d"}})

	t.Log("move d to a new circuit")
	north.Circuits = append(north.Circuits, topology.Circuit{ID: "panel", Parent: "main", RatingAmps: 8})
	north.Chargers[2].Circuit = "panel"
	assert.Regexp(t, `(?s)move +charger +north +d +yes.*--confirm-rewired d\n`, c.runCLI("topology diff -f", writeTopology(t, north, south)))
	assert.Contains(t, c.runRefusedCLI("topology apply --allow-loosening -f", writeTopology(t, north, south)), "--confirm-rewired d")
	assert.Regexp(t, `move +charger +north +d +yes`, c.runCLI("topology apply --confirm-rewired d -f", writeTopology(t, north, south)))
	c.waitWithinRating(limits{"a": 16, "b": 16, "d": 8}, circuitLoad{40, []string{"a", "b", "d"}})

	t.Log("move b to south")
	north.Chargers, south = slices.Delete(north.Chargers, 1, 2), newDepot("south", 20, "b", "c")
	c.runCLI("topology apply --confirm-rewired b -f", writeTopology(t, north, south))
	c.waitWithinRating(limits{"a": 32, "d": 8, "b": 10, "c": 10}, circuitLoad{60, []string{"a", "b", "c", "d"}})

	t.Log("put b and c on separate phases")
	south.Chargers[0].Phases, south.Chargers[1].Phases = []int{1}, []int{2}
	assert.Regexp(t, "(?s)--confirm-rewired b,c.*--allow-loosening", c.runRefusedCLI("topology apply -f", writeTopology(t, north, south)))
	c.runCLI("topology apply --allow-loosening --confirm-rewired-file", writeFile(t, "rewired.txt", "c\r\nb\r\n"), "-f", writeTopology(t, north, south))
	c.waitForLimits(limits{"b": 20, "c": 20})

	t.Log("lower the rating of north, and raise the fallback of a")
	north.Circuits[0].RatingAmps, north.Chargers[0].FallbackAmps = 20, 10
	c.applyTopology(north, south)
	c.waitForLimits(limits{"a": 12, "d": 8})
	c.waitForFallback("a", 10)

	t.Log("replace the device of c")
	c.runCLI("topology retire c")
	c.waitForLimits(limits{"c": 0})
	c.waitForOutput("explain c", `State +disconnected`)
	c.callCharger(http.MethodPost, "c", "/replace")
	c.plug("c")
	c.waitForLimits(limits{"c": 20})

	t.Log("remove d and south")
	north.Chargers = north.Chargers[:1]
	assert.Contains(t, c.runRefusedCLI("topology apply -f", writeTopology(t, north)), "--allow-removal")
	c.applyTopology(north)
	c.waitWithinRating(limits{"a": 20, "b": 0, "c": 0, "d": 0}, circuitLoad{20, []string{"a", "d"}})
}

func TestCutOffChargerCountsWhereItWasUntilItHasDrained(t *testing.T) {
	t.Parallel()
	rephased := newDepot("north", 40, "a", "b")
	rephased.Chargers[0].Phases, rephased.Chargers[1].Phases = []int{2}, []int{1}
	for name, test := range map[string]struct {
		depots []topology.Depot
		// southAmps is what c may hold while a is cut off: a may be wired to south already.
		southAmps int32
		expected  limits
	}{
		"move":    {[]topology.Depot{newDepot("north", 40, "b"), newDepot("south", 32, "a", "c")}, 12, limits{"a": 16, "b": 32, "c": 16}},
		"remove":  {[]topology.Depot{newDepot("north", 40, "b"), newDepot("south", 32, "c")}, 32, limits{"a": 0, "b": 32, "c": 32}},
		"rephase": {[]topology.Depot{rephased, newDepot("south", 32, "c")}, 32, limits{"a": 32, "b": 32, "c": 32}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startUnverifiedCluster(t, newDepot("north", 40, "a", "b"), newDepot("south", 32, "c"))
			// a is cut off just after its cut from 32 A, so the store has not yet lowered its ceiling.
			c.plug("a", "c")
			c.waitForLimits(limits{"a": 32, "c": 32})
			c.plug("b")
			c.waitForLimits(limits{"a": 20, "b": 20, "c": 32})
			c.setLinkLoss("a", 1)
			flags := map[string]string{"move": "--confirm-rewired a", "remove": "--allow-removal", "rephase": "--confirm-rewired a,b --allow-loosening"}[name]
			c.runCLI("topology apply "+flags+" -f", writeTopology(t, test.depots...))
			c.waitForOutput("status north", `a +main +draining`)
			c.watchRating(circuitLoad{40, []string{"a", "b"}})
			waitUntil(t, func() error {
				// The stored ceiling of a has some slack above its 20 A.
				if amps := c.getCharger("c").ActiveAmps; amps > test.southAmps || amps < test.southAmps-4 {
					return fmt.Errorf("expected about %d A at c, actual %d A", test.southAmps, amps)
				}
				return nil
			})
			if test.southAmps == maxAmps {
				assert.NoError(t, c.checkLimits(limits{"c": maxAmps}))
			}
			c.setLinkLoss("a", 0)
			c.waitForLimits(test.expected)
		})
	}
}

func TestDeadDeviceIsReplacedOnlyAfterItsIsolation(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 20, "b": 20})
	assert.Contains(t, c.runRefusedCLI("topology isolate a --confirm-disconnected"), "not draining")

	c.callCharger(http.MethodPost, "a", "/replace")
	c.plug("a")
	c.runCLI("topology retire a")
	c.watchRating(circuitLoad{0, []string{"a"}})
	c.runCLI("topology isolate a --confirm-disconnected")
	c.waitWithinRating(limits{"a": 20, "b": 20}, circuitLoad{40, []string{"a", "b"}})
}

func TestLoweredRatingAndFallbackReachACutOffChargerWhenItReturns(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	c.setLinkLoss("a", 1)
	north := newDepot("north", 20, "a", "b")
	north.Chargers[0].FallbackAmps = 0
	c.applyTopology(north)
	c.waitForLimits(limits{"a": 32, "b": 0})
	c.waitForOutput("status", `north +over_cap`)

	c.setLinkLoss("a", 0)
	c.waitForLimits(limits{"a": 10, "b": 10})
	c.waitForFallback("a", 0)
}

// newFusedDepot has a 200 A root with a 32 A fuse for the chargers.
func newFusedDepot(id, fuseID string, chargerIDs ...string) topology.Depot {
	depot := newDepot(id, 200, chargerIDs...)
	depot.Circuits = append(depot.Circuits, topology.Circuit{ID: fuseID, Parent: "main", RatingAmps: 32})
	for index := range depot.Chargers {
		depot.Chargers[index].Circuit = fuseID
	}
	return depot
}

func TestEditOfIDsOverdrawsNoFuseOfACutOffCharger(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string][]topology.Depot{
		"renamed circuit":         {newFusedDepot("north", "renamed", "a", "b")},
		"removal, then rename":    {newFusedDepot("north", "fuse", "a"), newFusedDepot("north", "renamed", "a")},
		"depot is renamed, twice": {newFusedDepot("east", "fuse", "a", "b"), newFusedDepot("west", "renamed", "a")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The history keeps the first topology, so the verifier judges by the wires and not by their ids.
			c := startCluster(t, newFusedDepot("north", "fuse", "a", "b"))
			load := circuitLoad{32, []string{"a", "b"}}
			c.plug("b")
			c.waitForLimits(limits{"a": 0, "b": 32})
			c.setLinkLoss("b", 1)
			for _, depot := range edits {
				c.applyTopology(depot)
			}
			c.plug("a")
			c.watchRating(load)
			c.watchRating(load)
			c.setLinkLoss("b", 0)
			if len(edits) == 1 {
				c.waitWithinRating(limits{"a": 16, "b": 16}, load)
			} else {
				c.waitWithinRating(limits{"a": 32, "b": 0}, load)
			}
		})
	}
}

func TestApplyOfOneDepotKeepsTheOthersAndLoosensNoRuleUnasked(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"), newDepot("south", 32, "c"))
	c.plug("a", "c")
	c.runCLI("rule set half --tier safety --depot north --max-percent 50")
	c.waitForLimits(limits{"a": 20, "c": 32})
	path := writeTopology(t, newDepot("north", 60, "a"))

	output := c.runRefusedCLI("topology apply -f", path)
	assert.Contains(t, output, "--partial")
	assert.NotContains(t, output, "--allow-removal")
	assert.Regexp(t, `half \(.*rating.*--allow-loosening`, c.runRefusedCLI("topology apply --partial -f", path))
	c.runCLI("topology apply --depot north --allow-loosening -f", path)
	c.waitForLimits(limits{"a": 30, "c": 32})
}
