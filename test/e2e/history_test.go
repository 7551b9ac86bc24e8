package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (c *testCluster) exportHistory(arguments ...string) []client.CapInterval {
	c.t.Helper()
	var history client.CapHistory
	require.NoError(c.t, json.Unmarshal([]byte(c.runCLI("rule history --json", arguments...)), &history))
	return history.Intervals
}

// waitForLastInterval waits until the rule's history ends in a state that has lasted for minDuration.
func (c *testCluster) waitForLastInterval(ruleID string, state client.CapState, minDuration time.Duration) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var history client.CapHistory
		if err := c.Request(c.t.Context(), http.MethodGet, c.APIURL+"/v1/rules/"+ruleID+"/history", nil, &history); err != nil || len(history.Intervals) == 0 {
			return fmt.Errorf("no intervals: %w", err)
		}
		if last := history.Intervals[len(history.Intervals)-1]; last.State != state || last.End.Sub(last.Start) < minDuration {
			return fmt.Errorf("expected %s, actual %+v", state, history.Intervals)
		}
		return nil
	})
}

func killNodes(t *testing.T, nodes []*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Kill())
	}
}

func TestHistoryKeepsACurtailmentThatWasExceededDuringAnOutage(t *testing.T) {
	t.Parallel()
	chargerIDs := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	north := newDepot("north", 240, chargerIDs...)
	north.TimeZone = "Asia/Tokyo"
	for index := range north.Chargers {
		north.Chargers[index].FallbackAmps = 30
	}
	c := startUnverifiedCluster(t, north, newDepot("south", 64, "s"))
	c.plug(chargerIDs...)
	waitUntil(t, func() error {
		for _, id := range chargerIDs {
			if charger := c.getCharger(id); charger.ActiveAmps != 30 || charger.FallbackAmps != 30 {
				return fmt.Errorf("expected 30 A, actual %+v", charger)
			}
		}
		return nil
	})

	// The chargers are cut off before the rule is saved, so they get no steps.
	for _, id := range chargerIDs {
		c.setLinkLoss(id, 1)
	}
	startTime := time.Now().Add(4 * time.Second).Truncate(time.Second).UTC()
	const reason = `=HYPERLINK("http://example.invalid");@x`
	c.runCLI("rule set curtail --tier utility --fleet --max-amps 100 --start-time", startTime.Format(time.RFC3339), "--reason", reason)
	waitUntil(t, func() error {
		if intervals := c.exportHistory("curtail", "--depot", "north"); !slices.ContainsFunc(intervals, func(i client.CapInterval) bool { return i.Excess != nil && len(i.Excess.Chargers) > 0 }) {
			return fmt.Errorf("no excess with chargers in %+v", intervals)
		}
		return nil
	})

	// All servers but the gateways and the api node fail, and the excess goes on.
	servers := c.GetNodes(localcluster.RoleStore, localcluster.RoleController)
	killNodes(t, servers)
	killedAt := time.Now()
	time.Sleep(2 * time.Second)
	restartedAt := time.Now()
	c.startNodes(servers)
	for _, id := range chargerIDs {
		c.setLinkLoss(id, 0)
	}
	c.waitForOutput("rule history curtail --depot north", `enforced.*\n$`)
	c.runCLI("rule delete curtail")

	intervals := c.exportHistory("curtail", "--depot", "north")
	t.Log(c.runCLI("rule history curtail"))
	assert.Equal(t, startTime, intervals[0].Start)
	for index, interval := range intervals {
		if interval.Start.Before(restartedAt) {
			assert.NotEqual(t, client.CapEnforced, interval.State, "interval %d", index)
		}
		if index > 0 {
			assert.Equal(t, intervals[index-1].End, interval.Start)
		}
	}
	exceeded := intervals[slices.IndexFunc(intervals, func(i client.CapInterval) bool { return i.Excess != nil && len(i.Excess.Chargers) > 0 })]
	assert.Equal(t, []any{"main", int32(100), int32(140), 8}, []any{exceeded.Excess.Circuit, exceeded.Excess.CapAmps, exceeded.Excess.Amps, len(exceeded.Excess.Chargers)})
	assert.True(t, slices.ContainsFunc(intervals, func(i client.CapInterval) bool {
		return i.State == client.CapGap && i.Start.Before(killedAt) && i.End.After(restartedAt)
	}), "the outage is a gap")

	assert.Regexp(t, `\+09:00 .* curtail +north +100 A in each depot +exceeded +Up to 240 A against 100 A on circuit main\. Not cut: `, c.runCLI("rule history --depot north --from -1h"))
	rows, err := csv.NewReader(strings.NewReader(c.runCLI("rule history curtail --csv"))).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, `'=HYPERLINK("http://example.invalid");'@x`, rows[1][slices.Index(rows[0], "reason")])
	assert.Empty(t, c.exportHistory("curtail", "--until", startTime.Format(time.RFC3339)))
	assert.Contains(t, c.runRefusedCLI("rule history unknown"), "no such rule")

	bearer := c.runCLI("token create south-viewer --role viewer --depots south")
	connection := []string{"--api-url", c.APIURL, "--token-file", writeFile(t, "token", bearer)}
	limited := c.runCLI("rule history curtail --json", connection...)
	assert.Contains(t, limited, "south")
	assert.NotContains(t, limited, "north")
	c.runRefusedCLI("rule history --depot north", connection...)
	c.runRefusedCLI("shortfalls --depot north", connection...)
}

func TestHistoryShowsALostStoreMajorityAsAGap(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.runCLI("rule set hot --tier safety --depot north --max-amps 20")
	c.waitForLastInterval("hot", client.CapEnforced, time.Millisecond)
	stores := c.GetNodes(localcluster.RoleStore)[:2]
	killNodes(t, stores)
	outageAt := time.Now().Add(time.Second)
	time.Sleep(2 * time.Second)
	c.startNodes(stores)
	c.waitForOutput("rule history hot", `(?s)enforced.*gap.*enforced`)
	assert.True(t, slices.ContainsFunc(c.exportHistory("hot"), func(i client.CapInterval) bool {
		return i.State == client.CapGap && i.Start.Before(outageAt) && i.End.After(outageAt)
	}))
}

// getZoneAtHour returns a time zone in which the hour of the day is now hour.
func getZoneAtHour(hour int) string {
	offsetHours := (hour-time.Now().UTC().Hour()+36)%24 - 12
	return fmt.Sprintf("Etc/GMT%+d", -offsetHours)
}

func TestShortfallsFollowEachDepotsNightAndSurviveAFailover(t *testing.T) {
	t.Parallel()
	night, day := newDepot("night", 64, "paused", "limited", "full", "empty"), newDepot("day", 64, "daytime")
	night.TimeZone, day.TimeZone = getZoneAtHour(21), getZoneAtHour(12)
	c := startUnverifiedCluster(t, night, day)
	c.runCLI("rule set stop --tier operator --charger paused --max-amps 0")
	c.runCLI("rule set slow --tier operator --charger limited --max-amps 10")
	c.runCLI("rule set curtail --tier utility --depot day --max-amps 10")
	c.plug("paused", "limited", "full", "daytime")
	waitForSeconds := func(minSeconds uint32) (totals map[string]client.Shortfall) {
		waitUntil(t, func() error {
			var list client.ShortfallList
			if err := c.Request(t.Context(), http.MethodGet, c.APIURL+"/v1/shortfalls", nil, &list); err != nil {
				return err
			}
			totals = map[string]client.Shortfall{}
			for _, shortfall := range list.Shortfalls {
				totals[shortfall.Charger] = shortfall
			}
			if totals["paused"].PausedSeconds < minSeconds || totals["limited"].LimitedSeconds < minSeconds {
				return fmt.Errorf("expected %d s, actual %+v", minSeconds, totals)
			}
			return nil
		})
		return totals
	}
	before := waitForSeconds(6)
	assert.NotContains(t, before, "empty")
	assert.NotContains(t, before, "daytime")
	assert.Less(t, before["full"].LimitedSeconds, before["limited"].LimitedSeconds)

	// The next owner never sees this vehicle paused.
	c.runCLI("rule delete stop")
	controllers := c.GetNodes(localcluster.RoleController)
	killNodes(t, controllers)
	c.startNodes(controllers)
	waitUntil(t, func() error {
		if after := waitForSeconds(6); after["limited"].LimitedSeconds <= before["limited"].LimitedSeconds+2 {
			return fmt.Errorf("the next owner has added nothing: %+v", after)
		}
		return nil
	})
	assert.Regexp(t, `BELOW DEMAND\npaused +night +\d{4}-\d\d-\d\d +\d+s`, c.runCLI("shortfalls --paused"))

	b := startBrowser(t)
	b.openDashboard(c, c.APIURL)
	b.evaluate(`location.hash = "#/history?rule=curtail"`)
	b.waitForText("#intervals", "curtail day 10 A enforced")
	b.waitForText(getRowSelector("shortfalls", "paused"), "paused night")
	b.setValue("night", "2020-01-01")
	b.click("#show-history")
	b.waitForText("#shortfalls", "below its demand in the night of 2020-01-01.")
	b.captureDownloads()
	b.click("#download-history")
	b.waitForCondition(`window.download?.startsWith("curtail-history.csv\nstart_utc,") && window.download.includes(",enforced,curtail,")`)
	b.typeText("rule", "unknown\r")
	b.waitForText("#intervals", "No such rule")
}

func TestHistoryOfATotalNamesTheDepotAndChargerThatExceededIt(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"), newDepot("south", 64, "s"))
	c.plug("a", "b", "s")
	c.waitForLimits(limits{"a": 32, "b": 32, "s": 32})
	c.setLinkLoss("a", 1)
	c.setLinkLoss("b", 1)
	c.runCLI("rule set feeder --tier utility --fleet --total-max-watts 27600")
	const exceeded = `north +27600 W in total +exceeded +Up to \d+ W against 27600 W in all depots together\. Above budget: north \(\d+ of \d+ A\).* Not cut: [ab] \(32 A, unreachable\)`
	c.waitForOutput("rule history --depot north", exceeded)
	c.setLinkLoss("a", 0)
	c.setLinkLoss("b", 0)
	c.waitForLastInterval("feeder", client.CapEnforced, time.Millisecond)

	// Budgets move between the depots while the total holds.
	c.patchCharger("s", object{"demand_max_amps": 0})
	unpluggedAt := time.Now()
	c.waitForLastInterval("feeder", client.CapEnforced, 3*time.Second)
	c.runCLI("rule delete feeder")
	t.Log(c.runCLI("rule history feeder"))
	assert.Regexp(t, exceeded, c.runCLI("rule history feeder"))
	for _, interval := range c.exportHistory("feeder", "--from", unpluggedAt.Format(time.RFC3339Nano)) {
		assert.NotEqual(t, client.CapExceeded, interval.State)
	}
	bearer := c.runCLI("token create south-viewer --role viewer --depots south")
	limited := c.runCLI("rule history feeder --json --api-url", c.APIURL, "--token-file", writeFile(t, "token", bearer))
	assert.Contains(t, limited, "exceeded")
	assert.NotContains(t, limited, "north")
}
