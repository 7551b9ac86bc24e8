package e2e

import (
	"encoding/csv"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
