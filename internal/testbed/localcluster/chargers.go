package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/fleetfile"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const (
	// chargerPollInterval is long, since each poll sorts all chargers.
	chargerPollInterval   = 200 * time.Millisecond
	resumedConnectTimeout = 20 * time.Second
)

// GetChargerURL returns the URL of a charger of Config.Fleet in its simulator's
// control API.
func (c *Cluster) GetChargerURL(chargerID string) string {
	return c.SimulatorURLs[c.simulatorIndexes[chargerID]] + "/v1/chargers/" + url.PathEscape(chargerID)
}

// assignSimulators maps each charger id to the index of its simulator.
func assignSimulators(fleet *topology.Fleet, simulatorCount int) map[string]int {
	indexes := map[string]int{}
	for index := range simulatorCount {
		for _, charger := range (sim.Shard{Index: index, Count: simulatorCount}).SelectChargers(fleet) {
			indexes[charger.ID] = index
		}
	}
	return indexes
}

// checkSimulatorsKeepChargers refuses to move a charger of the previous run to
// another simulator. It would have another key there, and be refused (S12).
func (c *Cluster) checkSimulatorsKeepChargers(previous layout) error {
	previousFleet, err := fleetfile.Read(filepath.Join(c.config.Directory, TopologyFileName))
	if !c.isResumed || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for chargerID, previousIndex := range assignSimulators(previousFleet, previous.SimulatorCount) {
		if index, ok := c.simulatorIndexes[chargerID]; ok && index != previousIndex {
			return fmt.Errorf("charger %q would move from sim-%d, which has its key, to sim-%d; "+
				"keep the previous topology and simulator count, or use a new directory", chargerID, previousIndex+1, index+1)
		}
	}
	return nil
}

// waitForChargers does not require all chargers of a resumed cluster, since the
// previous run may have removed or retired some over the API.
func (c *Cluster) waitForChargers(ctx context.Context) error {
	if !c.isResumed {
		return c.WaitUntilConnected(ctx)
	}
	errSomeMissing := errors.New("not all chargers have connected")
	ctx, cancel := context.WithTimeoutCause(ctx, resumedConnectTimeout, errSomeMissing)
	defer cancel()
	if err := c.WaitUntilConnected(ctx); !errors.Is(err, errSomeMissing) {
		return err
	}
	return nil
}

// ListChargers returns the chargers of one simulator.
func (c *Cluster) ListChargers(ctx context.Context, simulator *Node) ([]sim.ChargerView, error) {
	var response sim.ChargerList
	err := c.Request(ctx, http.MethodGet, "http://"+simulator.Address+"/v1/chargers", nil, &response)
	return response.Chargers, err
}

// WaitUntilConnected waits until each simulator has reported all its chargers
// connected.
func (c *Cluster) WaitUntilConnected(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, simulator := range c.GetNodes(RoleSimulator) {
		group.Go(func() error {
			return pollUntilSuccess(ctx, chargerPollInterval, func() error { return c.checkConnected(ctx, simulator) })
		})
	}
	return group.Wait()
}

func (c *Cluster) checkConnected(ctx context.Context, simulator *Node) error {
	if err := simulator.checkRunning(); err != nil {
		return err
	}
	var disconnected sim.ChargerList
	if err := c.Request(ctx, http.MethodGet, "http://"+simulator.Address+"/v1/chargers?disconnected=true&limit=1", nil, &disconnected); err != nil {
		return err
	}
	if len(disconnected.Chargers) > 0 {
		return fmt.Errorf("charger %q of %s is not connected", disconnected.Chargers[0].ID, simulator.Name)
	}
	return nil
}
