package e2e

import (
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// replaceInitialState puts the log of a stopped store on top of a state that knows none of the cluster's tokens.
func (c *testCluster) replaceInitialState(stopped *localcluster.Node) {
	genesis := store.Genesis{ClusterID: "other", Members: map[string]string{}, Tokens: []*wire.Token{{Id: "stray", Role: "admin", SecretSha256: make([]byte, sha256.Size)}}}
	for _, member := range c.GetNodes(localcluster.RoleStore) {
		genesis.Members[member.Name] = member.Address
	}
	other := c.t.TempDir()
	require.NoError(c.t, store.Bootstrap(other, stopped.Name, genesis))
	const snapshotPath = "raft/00000000000000000001/snapshot"
	snapshot, err := os.ReadFile(filepath.Join(other, snapshotPath))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(stopped.DataDirectory, snapshotPath), snapshot, 0o600))
}

func (c *testCluster) runUntilDiverged(diverged *localcluster.Node) {
	require.NoError(c.t, diverged.Kill())
	c.replaceInitialState(diverged)
	output, err := exec.CommandContext(newWaitContext(c.t), diverged.Command[0], diverged.Command[1:]...).CombinedOutput()
	require.Error(c.t, err)
	require.Contains(c.t, string(output), "has diverged")
}

func TestDivergenceOfTheLeaderHoldsLimitsUntilAnAdminHasComparedTheStates(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	c.runCLI("rule set cap --tier utility --depot north --max-amps 20")
	c.waitForLimits(limits{"a": 20})
	assert.Regexp(t, `controllers +median +0s|controllers +median +-?\d+ms`, c.runCLI("cluster clock status"))

	diverged, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	c.runUntilDiverged(diverged)
	c.waitForOutput("cluster status", "The stores had different states")
	require.NoError(t, diverged.Start())

	c.runCLI("rule set cap --tier utility --depot north --max-amps 10 --wait")
	c.runCLI("rule set cap --tier utility --depot north --max-amps 25 --wait")
	review, _ := c.runCLIExpecting(operator.ExitRefused, "cluster confirm --compare", diverged.DataDirectory)
	assert.Regexp(t, `remove +cap +utility`, review)
	assert.Regexp(t, `add +stray +admin`, review)
	require.NoError(t, c.checkLimits(limits{"a": 10}))

	assert.Contains(t, c.runCLI("cluster confirm --confirm-current"), "Limits rise again")
	c.waitForLimits(limits{"a": 25})
	c.waitForProblems()
}
