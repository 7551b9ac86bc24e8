package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

const (
	// waitTimeout exceeds a lease by far, so that no test depends on speed.
	waitTimeout  = 2 * time.Minute
	pollInterval = 25 * time.Millisecond

	maxAmps      = 32
	fallbackAmps = 6
)

// limits maps charger ids to active limits.
type limits map[string]int32

// object is a JSON object.
type object = map[string]any

// testCluster is a cluster whose history is verified when the test ends.
type testCluster struct {
	*localcluster.Cluster
	*apiClient
	t                *testing.T
	historyDirectory string
}

// newDepot returns a depot with the single circuit "main".
func newDepot(id string, ratingAmps int32, chargerIDs ...string) topology.Depot {
	depot := topology.Depot{ID: id, Circuits: []topology.Circuit{{ID: "main", RatingAmps: ratingAmps}}}
	for _, chargerID := range chargerIDs {
		depot.Chargers = append(depot.Chargers, topology.Charger{ID: chargerID, Circuit: "main", MaxAmps: maxAmps, FallbackAmps: fallbackAmps})
	}
	return depot
}

// startCluster starts a cluster with all chargers unplugged.
func startCluster(t *testing.T, depots ...topology.Depot) *testCluster {
	t.Helper()
	c := startClusterWithHistory(t, t.TempDir(), depots)
	var err error
	c.recorder, err = history.Create(c.historyDirectory, "test")
	require.NoError(t, err)
	return c
}

// startUnverifiedCluster is startCluster without a history. A history has one
// topology, and would lack the writes of the CLI.
func startUnverifiedCluster(t *testing.T, depots ...topology.Depot) *testCluster {
	t.Helper()
	return startClusterWithHistory(t, "", depots)
}

func startClusterWithHistory(t *testing.T, historyDirectory string, depots []topology.Depot) *testCluster {
	t.Helper()
	return startClusterWithConfig(t, localcluster.Config{Fleet: &topology.Fleet{Depots: depots}, HistoryDirectory: historyDirectory})
}

// startClusterWithConfig sets Binary, Directory and OnUnexpectedExit of config.
func startClusterWithConfig(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	config.Binary, config.Directory = binary, t.TempDir()
	config.OnUnexpectedExit = func(node *localcluster.Node, err error) { t.Errorf("%s exited: %v", node.Name, err) }
	c := &testCluster{t: t, historyDirectory: config.HistoryDirectory}
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	c.apiClient = &apiClient{t: t, url: c.APIURL, bearer: c.Tokens[token.RoleAdmin]}
	t.Cleanup(c.stopAndVerify)
	return c
}

// stopAndVerify requires a clean shutdown, no data race, and no violation of a
// safety promise at any event. P4 is a latency, which benchmarks check.
func (c *testCluster) stopAndVerify() {
	if c.recorder != nil && !c.t.Failed() {
		c.listRuleVersions()
	}
	assert.NoError(c.t, c.recorder.Close())
	assert.NoError(c.t, c.Stop())
	if c.historyDirectory != "" {
		c.verifyHistory()
	}
	for _, node := range c.GetNodes() {
		log, err := os.ReadFile(node.LogFile)
		assert.NoError(c.t, err)
		assert.NotContains(c.t, string(log), "DATA RACE", node.Name)
		for _, bearer := range c.Tokens {
			_, secret, _ := token.Split(bearer)
			assert.NotContains(c.t, string(log), secret, "%s logged a token", node.Name)
		}
		if c.t.Failed() {
			c.t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(15))
		}
	}
}

func (c *testCluster) verifyHistory() {
	report, err := verify.Check(c.historyDirectory, verify.Options{})
	if assert.NoError(c.t, err) {
		assert.Positive(c.t, report.Promises["P1"].CheckedCount)
		for _, promise := range []string{"P1", "P2", "P3", "P5", "P8"} {
			assert.Zero(c.t, report.Promises[promise].ViolationCount, "%s is violated:\n%s", promise, report.FormatPromises())
		}
	}
}

func (c *testCluster) recordMarker(kind string) {
	c.recorder.Record(&historypb.Event{Marker: &historypb.Marker{Kind: kind}})
}

// newWaitContext returns a context that ends after waitTimeout.
func newWaitContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil calls check on the test's goroutine until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if t.Failed() || time.Now().After(deadline) {
			require.NoError(t, err, "condition still unmet")
		}
		time.Sleep(pollInterval)
	}
}

func (c *testCluster) getCharger(chargerID string) sim.ChargerView {
	c.t.Helper()
	var view sim.ChargerView
	require.NoError(c.t, c.Request(c.t.Context(), http.MethodGet, c.GetChargerURL(chargerID), nil, &view))
	return view
}

func (c *testCluster) patchCharger(chargerID string, patch object) {
	c.t.Helper()
	require.NoError(c.t, c.Request(c.t.Context(), http.MethodPatch, c.GetChargerURL(chargerID), patch, nil))
}

func (c *testCluster) rebootCharger(chargerID string, downtime time.Duration) {
	c.t.Helper()
	body := object{"downtime_ms": downtime.Milliseconds()}
	require.NoError(c.t, c.Request(c.t.Context(), http.MethodPost, c.GetChargerURL(chargerID)+"/reboot", body, nil))
}

func (c *testCluster) plug(chargerIDs ...string) {
	c.t.Helper()
	for _, chargerID := range chargerIDs {
		c.patchCharger(chargerID, object{"demand_max_amps": maxAmps})
	}
}

func (c *testCluster) checkLimits(expected limits) error {
	c.t.Helper()
	for chargerID, expectedAmps := range expected {
		if actual := c.getCharger(chargerID); actual.ActiveAmps != expectedAmps {
			return fmt.Errorf("expected %d A, actual %+v", expectedAmps, actual)
		}
	}
	return nil
}

func (c *testCluster) waitForLimits(expected limits) {
	c.t.Helper()
	start := time.Now()
	waitUntil(c.t, func() error { return c.checkLimits(expected) })
	c.t.Logf("%d limits reached after %s", len(expected), time.Since(start).Round(time.Millisecond))
}
