package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (c *testCluster) takeBackup() (path string) {
	path = filepath.Join(c.t.TempDir(), "backup")
	c.runCLI("cluster backup", path)
	return path
}

// restoreWithoutLogs loses every store's disk, and returns the path of the recovery token.
func (c *testCluster) restoreWithoutLogs(source string, afterStop ...func()) (tokenFile string) {
	c.t.Helper()
	stores := c.GetNodes(localcluster.RoleStore)
	tokenFile = c.recoverStores("cluster restore", source, stores, append(afterStop, func() {
		for _, member := range stores {
			require.NoError(c.t, os.RemoveAll(member.DataDirectory))
		}
	})...)
	c.waitForOutput("cluster status --token-file "+tokenFile, "was restored")
	return tokenFile
}

// confirmWithRunningNodes waits until the confirmation would keep the keys of all nodes but stoppedCount.
func (c *testCluster) confirmWithRunningNodes(tokenFile string, stoppedCount int) (output string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		review, _ := c.newCLICommand("cluster confirm --token-file", tokenFile).Output()
		if count := strings.Count(string(review), "revokes it"); count != stoppedCount || !strings.Contains(string(review), "keeps it") {
			return fmt.Errorf("expected %d unused keys in: %s", stoppedCount, review)
		}
		return nil
	})
	return c.runCLI("cluster confirm --confirm-current --token-file", tokenFile)
}

// waitForArchive waits until a restore of directory would reach revision.
func (c *testCluster) waitForArchive(directory string, revision uint64) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		output, _ := exec.Command(binary, "cluster", "restore", directory, "--json", "--ignore-old-logs", "--member", "store-1=127.0.0.1:1=unused").Output()
		var result struct{ Plan store.RestorePlan }
		if err := json.Unmarshal(output, &result); err != nil || result.Plan.SourceRevision == 0 || result.Plan.SourceRevision < revision {
			return fmt.Errorf("expected revision %d, actual plan: %s", revision, output)
		}
		return nil
	})
}

func TestArchiveOutlastsALeaderAndItsOwnCrashAndRestoresTheLastWrite(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	directory := filepath.Join(t.TempDir(), "archive")
	startArchiver := func() (kill func()) {
		archiver := c.newCLICommand("cluster backup --follow", directory)
		require.NoError(t, archiver.Start())
		kill = func() { _ = archiver.Process.Kill(); _ = archiver.Wait() }
		t.Cleanup(kill)
		return kill
	}
	kill := startArchiver()
	c.waitForArchive(directory, 0)
	leaked := client.New(c.APIURL, strings.TrimSpace(c.runCLI("token create leaked --role admin")))
	leader, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	c.waitForArchive(directory, c.putRule("first", newChargerCap("a", 20)))
	kill()
	require.NoError(t, leader.Start())
	c.runCLI("token revoke leaked")
	startArchiver()
	c.waitForArchive(directory, c.putRule("last", newChargerCap("b", 10)))
	expected := c.listRuleVersions()

	tokenFile := c.restoreWithoutLogs(directory)

	assert.Contains(t, c.runRefusedCLI("rule list"), "token enable")
	c.runCLI("token enable --all --token-file", tokenFile)
	_, err = leaked.ListTokens(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusUnauthorized), "actual error: %v", err)
	assert.Equal(t, expected, c.listRuleVersions())
	c.confirmWithRunningNodes(tokenFile, 0)
	c.waitForOutput("cluster attest", "No depot is held")
	c.deleteRule("first")
	c.waitForLimits(limits{"a": 32, "b": 10})
	c.waitForArchive(directory, c.putRule("restored", newChargerCap("b", 12)))
}

func TestRestoreWithoutLogsRaisesNoLimitAndRevivesNoCredential(t *testing.T) {
	t.Parallel()
	metered := newDepot("north", 100, "a", "b")
	metered.Circuits[0].MaxBaseLoadAmps = 20
	c := startUnverifiedCluster(t, metered, newDepot("south", 64, "c"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32, "c": fallbackAmps})
	leakedFile := writeFile(t, "leaked.token", c.runCLI("token create leaked --role admin"))
	backupFile := c.takeBackup()
	c.runCLI("token revoke leaked")
	c.runCLI("meter report north main 80 80 80")
	c.waitForLimits(limits{"a": 10, "b": 10})
	load := circuitLoad{20, []string{"a", "b"}}
	stopped := c.GetNodes(localcluster.RoleController)[0]

	tokenFile := c.restoreWithoutLogs(backupFile, func() { require.NoError(t, stopped.Kill()) })

	c.plug("c")
	c.runRefusedCLI("rule set stop --tier safety --depot north --max-amps 0 --token-file", leakedFile)
	output := c.confirmWithRunningNodes(tokenFile, 1)
	assert.Regexp(t, stopped.Name+` +\w+ +revokes it(?s:.*)north +\S+ +main`, output)
	assert.Len(t, strings.Fields(c.runCLI("key list --json --token-file", tokenFile)), 6, "one revoked key")
	c.runRefusedCLI("status --token-file", leakedFile)
	c.runCLI("token enable admin --token-file", tokenFile)
	c.waitWithinRating(limits{"c": 32}, load)
	c.watchRating(load)
	c.waitForOutput("status", `north +restored`)
	c.runCLIExpecting(operator.ExitNotEnforced, "rule set loose --tier safety --depot north --max-amps 99 --wait --wait-timeout 1s")

	c.runCLI("meter report north main 10 10 10")
	c.waitForLimits(limits{"a": 32, "b": 32})
	c.waitForOutput("cluster attest", "No depot is held")
}

func TestRestoreWithoutLogsKeepsALostScheduledCapAndSetsUpOCPPAgain(t *testing.T) {
	t.Parallel()
	stations := newDepot("south", 64, "ocpp")
	useOCPP(stations, 0, topology.OCPPModel{Trust: topology.TrustAcknowledged})
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"), stations)
	c.plug("a", "b", "ocpp")
	c.waitForLimits(limits{"a": 32, "b": 32, "ocpp": 32})
	backupFile, start := c.takeBackup(), time.Now().Add(8*time.Second)
	c.runCLI("rule set works --tier safety --depot north --max-amps 20 --wait --start-time", start.Format(time.RFC3339))

	tokenFile := c.restoreWithoutLogs(backupFile)

	time.Sleep(time.Until(start))
	c.watchRating(circuitLoad{20, []string{"a", "b"}})
	c.confirmWithRunningNodes(tokenFile, 0)
	c.runCLI("cluster attest --all --token-file", tokenFile)
	c.runCLI("rule set hot --tier safety --depot south --max-amps 20 --wait --wait-timeout 1m --token-file", tokenFile)
	c.waitForLimits(limits{"a": 32, "b": 32, "ocpp": 20})
}

func TestRestoreReplaysTheLogsOfTheDirectoriesThatItReplaces(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "a"))
	leaked, keyID := client.New(c.APIURL, strings.TrimSpace(c.runCLI("token create leaked --role admin"))), strings.Repeat("ab", 32)
	backupFile := c.takeBackup()
	version := c.putRule("later", newChargerCap("a", 20))
	c.runCLI("token revoke leaked")
	c.runCLI("key revoke", keyID)
	reinstatedID := strings.Repeat("cd", 32)
	c.runCLI("key revoke", reinstatedID)
	c.runCLI("key reinstate", reinstatedID)
	// A paused store cannot save the commit index of that write.
	for _, member := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, member.Pause())
	}

	c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore))
	c.waitForOutput("cluster status", "was restored")

	_, err := leaked.ListTokens(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusUnauthorized), "actual error: %v", err)
	assert.Equal(t, map[string]uint64{"later": version}, c.listRuleVersions())
	assert.Contains(t, c.runCLI("key list"), keyID)
	assert.NotContains(t, c.runCLI("key list"), reinstatedID)
	assert.Contains(t, c.runCLI("cluster attest --json"), `"held_depots": []`)
}
