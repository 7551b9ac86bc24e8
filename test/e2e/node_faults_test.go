package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

const (
	depotCount       = 6
	chargersPerDepot = 4
	depotRatingAmps  = 80
	// ruleIDsPerDepot bounds the rules that a writer leaves behind.
	ruleIDsPerDepot = 100
)

// startPluggedCluster starts several depots whose chargers all charge at an equal
// share of the rating.
func startPluggedCluster(t *testing.T) (*testCluster, []topology.Depot) {
	t.Helper()
	var depots []topology.Depot
	for depotIndex := range depotCount {
		var chargerIDs []string
		for chargerIndex := range chargersPerDepot {
			chargerIDs = append(chargerIDs, fmt.Sprintf("charger-%d-%d", depotIndex, chargerIndex))
		}
		depots = append(depots, newDepot(fmt.Sprintf("depot-%d", depotIndex), depotRatingAmps, chargerIDs...))
	}
	c := startCluster(t, depots...)
	expected := newEqualLimits(depots, depotRatingAmps/chargersPerDepot)
	for chargerID := range expected {
		c.plug(chargerID)
	}
	c.waitForLimits(expected)
	return c, depots
}

func newEqualLimits(depots []topology.Depot, amps int32) limits {
	equal := limits{}
	for _, depot := range depots {
		for _, charger := range depot.Chargers {
			equal[charger.ID] = amps
		}
	}
	return equal
}

// writeLoad keeps moving current between the chargers of each depot.
type writeLoad struct {
	cancel  context.CancelFunc
	writers sync.WaitGroup

	mutex                sync.Mutex
	acknowledgedCount    int
	acknowledgedVersions map[string]uint64
}

func startWriteLoad(c *testCluster, depots []topology.Depot) *writeLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	load := &writeLoad{cancel: cancel, acknowledgedVersions: map[string]uint64{}}
	c.t.Cleanup(load.stop)
	for index, depot := range depots {
		load.writers.Go(func() { assert.NoError(c.t, load.write(ctx, c, depot, rand.New(rand.NewPCG(1, uint64(index))))) })
	}
	return load
}

// write alternates between a safety cap, a cap on the first charger, and a rule
// without effect under a rarely reused id, whose loss no later write conceals.
func (l *writeLoad) write(ctx context.Context, c *testCluster, depot topology.Depot, random *rand.Rand) error {
	for round := 0; ctx.Err() == nil; round++ {
		for ruleID, rule := range map[string]object{
			depot.ID + "-cap":     newDepotCap(depot.ID, 40+random.IntN(41)),
			depot.ID + "-charger": newChargerCap(depot.Chargers[0].ID, random.IntN(maxAmps)),
			fmt.Sprintf("%s-%d", depot.ID, round%ruleIDsPerDepot): newDepotCap(depot.ID, depotRatingAmps),
		} {
			version, err := c.tryPutRule(ruleID, rule)
			if err != nil {
				return err
			}
			l.mutex.Lock()
			l.acknowledgedCount++
			l.acknowledgedVersions[ruleID] = version
			l.mutex.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

func (l *writeLoad) getAcknowledgedCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acknowledgedCount
}

func (l *writeLoad) waitForWrites(t *testing.T, count int) {
	t.Helper()
	initialCount := l.getAcknowledgedCount()
	waitUntil(t, func() error {
		if actual := l.getAcknowledgedCount() - initialCount; actual < count {
			return fmt.Errorf("%d of %d writes are acknowledged", actual, count)
		}
		return nil
	})
}

func (l *writeLoad) stop() {
	l.cancel()
	l.writers.Wait()
}

// requireControl shows that every charger follows a cut and an increase.
func (c *testCluster) requireControl(depots []topology.Depot) {
	c.t.Helper()
	for _, amps := range []int{9, 19} {
		for _, depot := range depots {
			c.putRule(depot.ID+"-charger", newChargerCap(depot.Chargers[0].ID, maxAmps))
			c.putRule(depot.ID+"-cap", newDepotCap(depot.ID, amps*chargersPerDepot))
		}
		c.waitForLimits(newEqualLimits(depots, int32(amps)))
	}
}

func TestKilledNodesLoseNoWriteAndOverdrawNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		selectNodes func(*testCluster) []*localcluster.Node
		// isOutage is set if the other nodes cannot carry on alone.
		isOutage bool
	}{
		"store leader": {selectNodes: func(c *testCluster) []*localcluster.Node {
			leader, err := c.FindStoreLeader(newWaitContext(c.t))
			require.NoError(c.t, err)
			return []*localcluster.Node{leader}
		}},
		"controller": {selectNodes: func(c *testCluster) []*localcluster.Node {
			c.waitForDepotCounts(depotCount/2, depotCount/2)
			return c.GetNodes(localcluster.RoleController)[:1]
		}},
		"gateway": {selectNodes: func(c *testCluster) []*localcluster.Node {
			address := c.getCharger("charger-0-0").Gateway
			return slices.DeleteFunc(c.GetNodes(localcluster.RoleGateway), func(node *localcluster.Node) bool { return node.Address != address })
		}},
		"all servers": {isOutage: true, selectNodes: func(c *testCluster) []*localcluster.Node {
			return c.GetNodes(localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, depots := startPluggedCluster(t)
			load := startWriteLoad(c, depots)
			load.waitForWrites(t, 100)

			nodes := test.selectNodes(c)
			require.NotEmpty(t, nodes)
			c.recordMarker(history.MarkerFaultStart)
			for _, node := range nodes {
				require.NoError(t, node.Kill())
			}
			if test.isOutage {
				c.startNodes(nodes)
			}
			load.waitForWrites(t, 200)
			load.stop()
			assert.Equal(t, load.acknowledgedVersions, c.listRuleVersions())
			c.requireControl(depots)

			if !test.isOutage {
				c.startNodes(nodes)
				c.requireControl(depots)
			}
			c.recordMarker(history.MarkerFaultEnd)
		})
	}
}

func (c *testCluster) startNodes(nodes []*localcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.Start())
	}
	require.NoError(c.t, c.WaitUntilReady(newWaitContext(c.t)))
}

// waitForDepotCounts waits until each controller owns the expected number of depots.
func (c *testCluster) waitForDepotCounts(expectedCounts ...int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var list struct{ Depots []struct{ Owner string } }
		require.NoError(c.t, c.call(http.MethodGet, "/v1/depots", nil, &list))
		actualCounts := map[string]int{}
		for _, depot := range list.Depots {
			actualCounts[depot.Owner]++
		}
		for index, controller := range c.GetNodes(localcluster.RoleController) {
			if actualCounts[controller.Name] != expectedCounts[index] {
				return fmt.Errorf("expected depot counts %v, actual %v", expectedCounts, actualCounts)
			}
		}
		return nil
	})
}

func TestNewControllerTakesItsShareWithoutChangingALimit(t *testing.T) {
	t.Parallel()
	c, depots := startPluggedCluster(t)
	c.waitForDepotCounts(3, 3)

	c.recordMarker(history.MarkerMeasureStart)
	_, err := c.AddController(newWaitContext(t))
	require.NoError(t, err)
	c.waitForDepotCounts(2, 2, 2)
	// A grant with this version can only come from a depot's new owner.
	version := c.putRule("no-effect", object{"tier": "operator", "scope": object{"fleet": true}, "max_percent": 100})
	for chargerID := range newEqualLimits(depots, 0) {
		waitUntil(t, func() error {
			if actual := c.getCharger(chargerID); actual.RuleVersion < version {
				return fmt.Errorf("expected rule version %d, actual %+v", version, actual)
			}
			return nil
		})
	}
	c.recordMarker(history.MarkerMeasureEnd)

	report, err := verify.Check(c.historyDirectory, verify.Options{})
	require.NoError(t, err)
	assert.Zero(t, report.LimitChangeCount)
	c.requireControl(depots)
}
