package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// startAddedStore starts a store with an empty disk, and waits until it votes.
func (c *testCluster) startAddedStore(name, address string) {
	c.t.Helper()
	c.waitForOutput("cluster status", name+` +\S+ +learner +no`)
	nodesDirectory := filepath.Join(filepath.Dir(c.GetManifestPath()), "nodes")
	c.runCLI("init node store", name, "--output-dir", nodesDirectory)
	runtimeDirectory := filepath.Join(filepath.Dir(c.GetNodes(localcluster.RoleStore)[0].RuntimeDirectory), name)
	startProcess(c.t, exec.Command(binary, "store", "--listen", address, "--metrics-listen", "127.0.0.1:0",
		"--credentials", filepath.Join(nodesDirectory, name, "credentials"), "--data-dir", c.t.TempDir(), "--runtime-dir", runtimeDirectory))
	c.waitForOutput("cluster status", name+` +\S+ +(voter|leader) +yes`)
}

func TestStoreMembersAreAddedRemovedAndReplaced(t *testing.T) {
	t.Parallel()
	basePort, reservation, err := localcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	fourthAddress, fifthAddress := fmt.Sprintf("127.0.0.1:%d", basePort), fmt.Sprintf("127.0.0.1:%d", basePort+1)
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	stores := c.GetNodes(localcluster.RoleStore)
	c.plug("a")
	firstVersion := c.putRule("first", newChargerCap("a", 20))

	c.runCLI("cluster add store-4", fourthAddress)
	c.startAddedStore("store-4", fourthAddress)
	c.runCLI("cluster remove store-1")
	require.NoError(t, stores[0].Kill())

	require.NoError(t, stores[1].Kill())
	c.putRule("first", newChargerCap("a", 20))
	assert.Contains(t, c.runRefusedCLI("cluster replace store-2 store-5", fourthAddress), "already")
	c.runCLI("cluster replace store-2 store-5", fifthAddress)
	c.startAddedStore("store-5", fifthAddress)
	assert.NotRegexp(t, "store-[12]", c.runCLI("cluster list"))

	// Only members that no node was configured with remain.
	require.NoError(t, stores[2].Kill())
	assert.Greater(t, c.putRule("second", newChargerCap("a", 10)), firstVersion)
	c.waitForLimits(limits{"a": 10})
	assert.Len(t, c.listRuleVersions(), 2)
}

// recoverStores stops all stores, runs a recovery command for members, and starts those.
// It returns the path of a file with the token that can confirm the recovery.
func (c *testCluster) recoverStores(commandLine, source string, members []*localcluster.Node, afterStop ...func()) (tokenFile string) {
	c.t.Helper()
	arguments := []string{source}
	for _, member := range members {
		arguments = append(arguments, "--member", member.Name+"="+member.Address+"="+member.DataDirectory)
	}
	c.runCLIExpecting(operator.ExitFailure, commandLine+" --confirm-stopped", arguments...)
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(c.t, store.Kill())
	}
	for _, action := range afterStop {
		action()
	}
	c.runRefusedCLI(commandLine, arguments...)
	output := c.runCLI(commandLine+" --confirm-stopped", arguments...)
	for _, member := range members {
		require.NoError(c.t, member.Start())
	}
	return writeRecoveryToken(c.t, output)
}

func writeRecoveryToken(t *testing.T, commandOutput string) (path string) {
	t.Helper()
	return writeFile(t, "recovery.token", regexp.MustCompile(`recovery-\w+\.\w+`).FindString(commandOutput))
}

func (c *testCluster) confirmRecovery(tokenFile string) {
	c.t.Helper()
	c.waitForOutput("cluster status --token-file "+tokenFile, "was restored")
	c.runCLI("token enable --all --token-file", tokenFile)
	assert.Contains(c.t, c.runCLI("cluster confirm --confirm-current --token-file", tokenFile), "Confirmed")
}

func TestRestoreOverdrawsNothingAndLocksNoChargerOut(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a", "b"))
	load := circuitLoad{40, []string{"a", "b"}}
	c.plug("a", "b")
	c.putRule("slow-b", newChargerCap("b", 8))
	c.waitForLimits(limits{"a": 32, "b": 8})
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	info, err := os.Stat(backupFile)
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode())

	// The backup knows neither the later epoch nor that b holds 32 A.
	c.applyTopology(newDepot("north", 40, "a", "b"), newDepot("south", 10))
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		require.NoError(t, controller.Terminate())
		require.NoError(t, controller.Start())
		require.NoError(t, controller.WaitUntilReady(newWaitContext(t)))
	}
	c.putRule("slow-a", newChargerCap("a", 8))
	c.deleteRule("slow-b")
	c.waitForLimits(limits{"a": 8, "b": 32})
	oldEpoch := c.getCharger("a").Epoch
	c.setLinkLoss("b", 1)

	tokenFile := c.restoreWithoutLogs(backupFile)
	c.runCLI("token enable admin --token-file", tokenFile)
	c.confirmWithRunningNodes(tokenFile, 0)
	c.runCLI("cluster attest north")
	waitUntil(t, func() error {
		if epoch := c.getCharger("a").Epoch; epoch <= oldEpoch {
			return fmt.Errorf("expected an epoch above %d, actual %d", oldEpoch, epoch)
		}
		return nil
	})
	c.watchRating(load)
	c.setLinkLoss("b", 0)
	c.waitWithinRating(limits{"a": 32, "b": 8}, load)
	assert.Equal(t, []string{"slow-b"}, slices.Collect(maps.Keys(c.listRuleVersions())))
	c.waitForOutput("status", `^DEPOT.*\nnorth +ok.*\n$`)
}

func TestOverrideResumesFromOneMember(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	leader, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	version := c.putRule("before", newChargerCap("a", 20))

	c.confirmRecovery(c.recoverStores("cluster override", leader.DataDirectory, []*localcluster.Node{leader}))
	c.putRule("after", newChargerCap("a", 10))
	c.waitForLimits(limits{"a": 10})
	assert.Equal(t, version, c.listRuleVersions()["before"])
}

func TestRestoreRaisesNothingAndTrustsNoTokenUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	leakedFile := writeFile(t, "leaked.token", c.runCLI("token create leaked --role admin"))
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	derated := writeTopology(t, newDepot("north", 32, "a", "b"))
	c.runCLI("topology apply -f", derated)
	c.waitForLimits(limits{"a": 16, "b": 16})

	tokenFile := c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore))
	c.waitForOutput("status", `north +restored(?s:.*)cluster confirm`)
	load := circuitLoad{32, []string{"a", "b"}}
	c.watchRating(load)
	for _, commandLine := range []string{
		"cluster confirm --confirm-current", "token create other --role admin", "cluster remove store-1", "rule set slow --tier operator --charger a --max-amps 8",
	} {
		assert.Contains(t, c.runRefusedCLI(commandLine+" --token-file", leakedFile), "from before a restore", commandLine)
	}
	c.runCLI("rule set hot --tier safety --charger a --max-amps 10")
	c.runRefusedCLI("rule delete hot --loosen-safety")
	c.waitForLimits(limits{"a": 10})

	c.runCLI("topology apply -f", derated, "--token-file", tokenFile)
	c.runCLI("token revoke leaked --token-file", tokenFile)
	output, _ := c.runCLIExpecting(operator.ExitRefused, "cluster confirm --token-file", tokenFile)
	assert.Regexp(t, `(?s)north +32 A.*hot +.*viewer`, output)
	c.confirmRecovery(tokenFile)
	c.waitWithinRating(limits{"a": 10, "b": 22}, load)
	c.runCLI("rule delete hot --loosen-safety")
	c.runRefusedCLI("status --token-file", leakedFile)
}

// The backup has the ceiling of an idle charger, whose limit outlasts any lease at this trust level.
func TestRestoreCountsAnAcknowledgedOCPPChargerAtItsMaximum(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "ocpp")
	useOCPP(depot, 0, topology.OCPPModel{Trust: topology.TrustAcknowledged})
	c := startUnverifiedCluster(t, depot)
	c.waitForLimits(limits{"ocpp": fallbackAmps})
	time.Sleep(storedStateDelay)
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	c.plug("ocpp")
	c.waitForLimits(limits{"ocpp": 32})

	c.runCLI("token enable admin --token-file", c.restoreWithoutLogs(backupFile))
	c.waitForOutput("status", `north +restored`)
	c.runCLI("rule set hot --tier safety --depot north --max-amps 20")
	c.waitForLimits(limits{"ocpp": 20})
}
