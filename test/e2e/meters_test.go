package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newMeteredDepot has a van on L1 of a 24 A circuit, of which other loads may take 12 A.
func newMeteredDepot() topology.Depot {
	return topology.Depot{
		ID:       "north",
		Circuits: []topology.Circuit{{ID: "transformer", RatingAmps: 24, MaxBaseLoadAmps: 12}},
		Chargers: []topology.Charger{{ID: "van", Circuit: "transformer", MaxAmps: 16, FallbackAmps: fallbackAmps, Phases: []int{1}}},
	}
}

// startShellyFeed runs the loop of docs/meters.md against a mock of the meter, which
// answers with the returned currents.
func (c *testCluster) startShellyFeed() *atomic.Pointer[[3]string] {
	var currents atomic.Pointer[[3]string]
	currents.Store(&[3]string{"null", "null", "null"})
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(c.t, "/rpc/EM.GetStatus?id=0", r.URL.RequestURI())
		amps := currents.Load()
		fmt.Fprintf(w, `{"id":0,"a_current":%s,"a_voltage":231.2,"b_current":%s,"c_current":%s,"n_current":null}`, amps[0], amps[1], amps[2])
	}))
	c.t.Cleanup(mock.Close)

	page, err := os.ReadFile("../../docs/meters.md")
	require.NoError(c.t, err)
	script := regexp.MustCompile(`(?s)while sleep.*?\ndone\n`).Find(page)
	require.NotEmpty(c.t, script)
	feed := exec.Command("sh", "-c", string(script))
	feed.Env = append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"), "METER_URL="+mock.URL,
		"AMPGRANT_API_URL="+c.APIURL, "AMPGRANT_TOKEN_FILE="+c.GetTokenPath(token.RoleMeter))
	feed.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, feed.Start())
	c.t.Cleanup(func() {
		assert.NoError(c.t, syscall.Kill(-feed.Process.Pid, syscall.SIGKILL))
		assert.Error(c.t, feed.Wait())
	})
	return &currents
}

func TestDocumentedMeterFeedMovesAVan(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	c := startUnverifiedCluster(t, newMeteredDepot())
	c.plug("van")
	c.waitForLimits(limits{"van": 12})
	assert.Contains(t, c.runCLI("explain van"), "beside an assumed base load of 12 A")

	currents := c.startShellyFeed()
	currents.Store(&[3]string{"1.734", "20.0", "19.512"})
	c.waitForLimits(limits{"van": 16})
	c.waitForOutput("status north", `transformer +2 A +20 A +20 A +12 A +\d+ s old`)
	c.waitForOutput("explain van", "its share is 12 A if the meter's readings stop")
	c.waitForOutput("meter report north transformer 15 0 0 --dry-run", `north +van +16 A +9 A`)
	c.waitForOutput("rule set curtail --tier utility --depot north --max-amps 15 --dry-run", `north +van +16 A +13 A`)

	currents.Store(&[3]string{"10.001", "0", "0"})
	c.waitForLimits(limits{"van": 13})
	c.waitForOutput("explain van", "beside a measured base load of 11 A")

	currents.Store(&[3]string{"2", "null", "2"})
	c.waitForLimits(limits{"van": 12})
	c.waitForOutput("explain van", "its meter's reading is stale")
}

func TestExportsAndWattsFreeNoMoreThanIsSafe(t *testing.T) {
	t.Parallel()
	depot := removeFallbacks(newDepot("north", 14, "van"))
	// The worst-case share is 0 A, and the overload bound of 16 A does not bind.
	depot.Circuits[0].MaxBaseLoadAmps, depot.Circuits[0].MaxOverloadPercent = 12, new(int32(100))
	depot.Circuits[0].MaxExportAmps = 30
	c := startUnverifiedCluster(t, depot)
	c.plug("van")
	for _, step := range []struct {
		reading      string
		expectedAmps int32
	}{
		{"-9.5 -10.2 3", 11},
		{"1kW -2kW 0W", 7},
		{"1000 -2000 0 --watts --power-factor-percent 100", 9},
		{"-9.5 -10.2 -30", 14},
	} {
		waitUntil(t, func() error {
			c.runCLI("meter report north main " + step.reading)
			return c.checkLimits(limits{"van": step.expectedAmps})
		})
	}
	c.waitForOutput("status north", `main +0 A +0 A +0 A +12 A`)

	assert.Contains(t, c.runRefusedCLI("meter report north main 0 -31 0"), "on L2 is an export above the max_export_amps of circuit main, which is 30 A")
	c.runCLI("meter report north main 1kW 1kW 1.5kW")
	c.waitForOutput("status north", "The base load on main measures 3.5 kW")
}

func TestGrantEndsWithItsReadingWithoutAnyController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newMeteredDepot())
	c.plug("van")
	waitUntil(t, func() error {
		require.NoError(t, c.call(http.MethodPut, "/v1/depots/north/circuits/transformer/base-load", object{"amps": []int{2, 2, 2}}, nil))
		return c.checkLimits(limits{"van": 16})
	})
	c.recordMarker(history.MarkerFaultStart)
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		require.NoError(t, controller.Kill())
	}
	// At the end of its lease the van would go to its fallback instead.
	c.waitForLimits(limits{"van": 12})
}

func TestReadingsAreCheckedAndOrdered(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newMeteredDepot(), newDepot("south", 64, "a"))
	limited := writeFile(t, "meter.token", c.runCLI("token create north-meter --role meter --depots north"))
	report := func(arguments string) string { return "meter report " + arguments + " --token-file " + limited }

	saved := c.runCLI(report("north transformer 12 12 12 --sequence 7"))
	assert.Equal(t, saved, c.runCLI(report("north transformer 12 12 12 --sequence 7")), "a repetition")
	for arguments, expected := range map[string]string{
		"north transformer 2 2 2 --sequence 6":  "is not above 7",
		"north transformer 2 2 2 --sequence 7":  "is not above 7",
		"north transformer 2 2 2 --sequence -1": "must not be negative",
		"north transformer 2 2 1e9":             "amps",
		"north panel 2 2 2":                     "no such circuit",
		"south main 2 2 2":                      "outside the depots",
	} {
		output, err := c.newCLICommand(report(arguments)).CombinedOutput()
		assert.Error(t, err, arguments)
		assert.Contains(t, string(output), expected)
	}
	const path = "/v1/depots/north/circuits/transformer/base-load"
	for _, body := range []object{{}, {"amps": []int{1, 2}}, {"amps": []any{1, nil, 2}}, {"amps": []float64{1, -2e5, 2}}, {"amps": []int{-1, -1, -1}}, {"watts": []int{9, 9, -1}}, {"amps": 3}} {
		assert.ErrorContains(t, c.call(http.MethodPut, path, body, nil), "status 422", body)
	}
	for role, isAllowed := range map[string]bool{token.RoleSafety: true, token.RoleUtility: false, token.RoleOperator: false, token.RoleViewer: false} {
		caller := apiClient{t: t, url: c.APIURL, bearer: c.Tokens[role]}
		assert.Equal(t, isAllowed, caller.call(http.MethodPut, path, client.Reading{Amps: []float64{3, 3, 3}}, nil) == nil, role)
	}
	meter := apiClient{t: t, url: c.APIURL, bearer: c.Tokens[token.RoleMeter]}
	_, err := meter.tryPutRule("cap", newDepotCap("north", 10))
	assert.ErrorContains(t, err, "status 403")
}

func TestFrozenAPINodeDoesNotRestoreAnEarlierReading(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "van")
	depot.Circuits[0].MaxBaseLoadAmps = 32
	c := startClusterWithTwoAPINodes(t, depot)
	c.plug("van")
	c.waitForLimits(limits{"van": 8})
	frozen, healthy := c.GetNodes(localcluster.RoleAPI)[0], c.GetNodes(localcluster.RoleAPI)[1]
	report := func(amps float64, firstURL string, alternateURLs ...string) {
		meter := client.New(firstURL, c.Tokens[token.RoleMeter], alternateURLs...)
		meter.HedgeDelay = 20 * time.Millisecond
		_, err := meter.PutBaseLoad(t.Context(), "north", "main", client.Reading{Amps: []float64{amps, amps, amps}}, client.WriteOptions{})
		require.NoError(t, err)
	}

	require.NoError(t, frozen.Pause())
	// The node drops a request if it happens to notice the client's close first, so it gets several.
	for range 10 {
		report(2, c.GetAPIURL(frozen), c.GetAPIURL(healthy))
	}
	report(30, c.GetAPIURL(healthy))
	c.waitForLimits(limits{"van": 10})
	require.NoError(t, frozen.Resume())
	c.holdLimits(limits{"van": 10}, time.Second)
}

func TestMeterFreesOnlyWhatTheOverloadAndTheObservedMaximumAllow(t *testing.T) {
	t.Parallel()
	depot := removeFallbacks(newDepot("north", 40, "a", "b"))
	depot.Circuits[0].MaxBaseLoadAmps = 22
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b")
	stopMeter := c.startMeter(0)
	c.waitForLimits(limits{"a": 15, "b": 15})
	c.waitForOutput("status north", "max_overload_percent binds on main: its chargers get 30 A")
	c.waitForOutput("explain a", "share 30 A, as more would exceed its max_overload_percent")

	stopMeter()
	for range 2 {
		c.runCLI("meter report north main 28 28 28")
	}
	c.startMeter(0)
	c.waitForLimits(limits{"a": 12, "b": 12})
	c.waitForOutput("status north", "The base load on main has reached 28 A")
	c.runCLI("meter reset north main")
	c.waitForLimits(limits{"a": 15, "b": 15})

	sheet := writeFile(t, "north.csv", "depot,circuit,max_overload_percent\nnorth,main,50 %")
	assert.Contains(t, c.runRefusedCLI("topology apply -f", sheet), "max_overload_percent of circuit main of depot north changes from 30 to 50")
	assert.Contains(t, c.runCLI("topology apply --allow-loosening -f", sheet), "max_overload_percent 30 -> 50")
	c.waitForLimits(limits{"a": 19, "b": 19})
	assert.Contains(t, c.runCLI("topology export"), "max_overload_percent: 50")
}

func TestDashboardShowsTheBaseLoad(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newMeteredDepot())
	b.openDashboard(c, c.APIURL)
	b.waitForText("#depots", "north")
	b.click(getRowSelector("depots", "north") + " a")
	b.waitForText("#circuits", "12 / 12 / 12 assumed")
	c.runCLI("meter report north transformer 2 7.5 20")
	b.waitForText("#circuits", "2 / 8 / 20 counted, 6.8 kW measured")
	c.runCLI("meter report north transformer 2 8 20")
	b.waitForText("#circuits", "2 / 8 / 20 measured")
	b.waitForText("#circuits", "Base load (A)")
	b.waitForText("#circuits", "stale reading")
}

func TestGridMeterFreesWhatTheChargersDoNotDraw(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepotWithBaseLoad("a", "b"))
	for _, id := range []string{"a", "b"} { // With a vehicle id, the firmware reports its power.
		c.patchCharger(id, object{"demand_max_amps": maxAmps, "vehicle_id": id})
	}
	c.waitForLimits(limits{"a": 12, "b": 12})
	measureChargers := func() (sumAmps int32) { // Power alone leaves the voltage unknown.
		for _, id := range []string{"a", "b"} {
			amps := c.getCharger(id).ActiveAmps
			c.patchCharger(id, object{"measured_amps": amps})
			sumAmps += amps
		}
		return sumAmps
	}
	report := func(baseLoadAmps int32, expected limits) {
		waitUntil(t, func() error {
			amps := baseLoadAmps + measureChargers()
			c.runCLI(fmt.Sprintf("meter report north main %[1]d %[1]d %[1]d --includes-chargers", amps))
			time.Sleep(200 * time.Millisecond)
			return c.checkLimits(expected)
		})
	}
	report(10, limits{"a": 27, "b": 27})
	c.waitForOutput("status north", `main +10 A +10 A +10 A +40 A`)
	measureChargers()
	waitUntil(t, func() error { // The chargers' next samples show their new limits.
		c.runCLI("meter report north main 64 64 64 --includes-chargers")
		if output, _ := c.newCLICommand("meter report north main 10 10 10 --includes-chargers --dry-run").CombinedOutput(); !strings.Contains(string(output), "the 54 A that the chargers draw") {
			return fmt.Errorf("a reading below the chargers' draw is answered with %q", output)
		}
		return nil
	})
	assert.Contains(t, c.runRefusedCLI("meter report north panel 70 70 70 --includes-chargers"), "no such circuit")
	report(30, limits{"a": 17, "b": 17})
}

func TestSlowMetersReadingOutlastsTheUsualDuration(t *testing.T) {
	t.Parallel()
	depot := newDepotWithBaseLoad("a", "b")
	depot.Circuits[0].MeterPeriodSeconds = 60
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b")
	c.runCLI("meter report north main 10 10 10")
	c.waitForLimits(limits{"a": 27, "b": 27})
	c.waitForOutput("status north", `40 A +1[2-9] s old`)
	require.NoError(t, c.checkLimits(limits{"a": 27, "b": 27}))
}

func TestOCPPChargersUseAMeterWhereAnOverloadMayLastALease(t *testing.T) {
	t.Parallel()
	depot := newDepotWithBaseLoad("a", "b")
	useOCPP(depot, 0, leased)
	useOCPP(depot, 1, leased)
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b")
	stopMeter := c.startMeter(10)
	c.waitForOutput("status north", `main +10 A`)
	c.waitForLimits(limits{"a": 12, "b": 12})

	formatSheet := func(seconds string) string {
		return writeFile(t, "north.csv", "depot,circuit,max_overload_seconds\nnorth,main,"+seconds)
	}
	assert.Contains(t, c.runRefusedCLI("topology apply --allow-loosening -f", formatSheet("29")), "is below the 30 s of the lease and settle_seconds of charger a")
	assert.Contains(t, c.runRefusedCLI("topology apply -f", formatSheet("30")), "max_overload_seconds of circuit main of depot north changes from 0 to 30")
	c.runCLI("topology apply --allow-loosening -f", formatSheet("30"))
	c.waitForLimits(limits{"a": 27, "b": 27})
	c.waitForOutput("status", `north +ok`)

	c.putRule("cap", newDepotCap("north", 70))
	c.waitForLimits(limits{"a": 15, "b": 15}) // A cap must also hold beside the worst case.
	c.deleteRule("cap")
	c.waitForLimits(limits{"a": 27, "b": 27})
	stopMeter()
	c.waitForLimits(limits{"a": 12, "b": 12})
}
