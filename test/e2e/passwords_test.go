package e2e

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func TestPasswordOfTheAPIReachesTheGateways(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 100, "first", "second")
	useOCPP(depot, 0, leased)
	useOCPP(depot, 1, leased)
	c := startUnverifiedCluster(t, newDepot("south", 40, "simulated"))
	c.applyTopology(depot)
	createPasswords := func(commandLine string) map[string]string {
		rows, err := csv.NewReader(strings.NewReader(c.runCLI(commandLine))).ReadAll()
		require.NoError(t, err)
		passwords := map[string]string{}
		for _, row := range rows[1:] {
			passwords[row[0]] = row[1]
		}
		return passwords
	}
	passwords := createPasswords("password create --depot north")
	require.Len(t, passwords, 2)
	assert.Empty(t, createPasswords("password create --depot north"), "a repeated command must keep the passwords")
	_, status := c.dialOCPP("first", passwords["second"])
	assert.Equal(t, http.StatusUnauthorized, status)

	c.restartNodes(0, localcluster.RoleStore, localcluster.RoleGateway)
	socket := c.waitForOCPPConnection("first", passwords["first"])
	defer socket.CloseNow() //nolint:errcheck // The gateway has closed it.

	c.runCLI("password delete first")
	for {
		if _, _, err := socket.Read(t.Context()); err != nil {
			break
		}
	}
	_, status = c.dialOCPP("first", passwords["first"])
	assert.Equal(t, http.StatusUnauthorized, status)
}

func TestDeletedPasswordEndsAtAGatewayThatReachesOnlyControllers(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 100, "first")
	useOCPP(depot, 0, leased)
	c, network := startClusterWithProxies(t, localcluster.Config{StoreCount: 1, GatewayCount: 1, Fleet: &topology.Fleet{Depots: []topology.Depot{newDepot("south", 40, "simulated")}}})
	c.applyTopology(depot)
	_, password, _ := strings.Cut(strings.TrimSpace(c.runCLI("password create first")), "first,")
	socket := c.waitForOCPPConnection("first", password)
	defer socket.CloseNow() //nolint:errcheck // The gateway has closed it.
	gateways, stores := c.GetNodes(localcluster.RoleGateway), c.GetNodes(localcluster.RoleStore)
	defer network.BlockLinks(slices.Concat(localcluster.ListLinks(gateways, stores), localcluster.ListLinks(stores, gateways)))()

	c.runCLI("password delete first")

	waitUntil(t, func() error {
		accepted, status := c.dialOCPP("first", password)
		if accepted != nil {
			defer accepted.CloseNow() //nolint:errcheck // It is not used.
		}
		if status != http.StatusUnauthorized {
			return fmt.Errorf("the deleted password gets status %d, expected 401", status)
		}
		return nil
	})
}
