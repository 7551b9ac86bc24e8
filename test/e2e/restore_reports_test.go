package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestRunningNodesGiveARestoredStoreWhatItsBackupLacks(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	leaked := client.New(c.APIURL, strings.TrimSpace(c.runCLI("token create leaked --role admin")))
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	c.runCLI("token revoke leaked")
	c.runCLI("meter report north main 80 80 80")
	c.waitForLimits(limits{"a": 10, "b": 10})
	time.Sleep(storedStateDelay)

	tokenFile := c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore), func() {
		// Only the running nodes then know of the revocation.
		for _, store := range c.GetNodes(localcluster.RoleStore) {
			require.NoError(t, os.RemoveAll(store.DataDirectory))
		}
	})
	c.waitForOutput("cluster status", "was restored")
	waitUntil(t, func() error {
		if _, err := leaked.ListTokens(t.Context()); !client.HasStatus(err, http.StatusUnauthorized) {
			return fmt.Errorf("expected status 401 for the revoked token, actual error: %w", err)
		}
		return nil
	})
	c.confirmRecovery(tokenFile)

	c.watchRating(circuitLoad{20, []string{"a", "b"}})
	c.waitForOutput("status north", `80 A.*stale`)
}

func TestReviewNamesTheDepotsWhoseControllerEndedBeforeTheRestore(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "a"))
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		require.NoError(t, controller.Kill())
	}

	tokenFile := c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore))
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		require.NoError(t, controller.Start())
	}
	c.waitForOutput("status", `north +restored`)

	output, _ := c.runCLIExpecting(operator.ExitRefused, "cluster confirm --token-file", tokenFile)
	assert.Contains(t, output, "No controller has reported on north")
}

func TestRestoreKeepsTheRevocationsOfTheDirectoriesThatItReplaces(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "a"))
	leaked, keyID := client.New(c.APIURL, strings.TrimSpace(c.runCLI("token create leaked --role admin"))), strings.Repeat("ab", 32)
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	c.runCLI("token revoke leaked")
	c.runCLI("key revoke", keyID)
	reinstatedID := strings.Repeat("cd", 32)
	c.runCLI("key revoke", reinstatedID)
	c.runCLI("key reinstate", reinstatedID)
	// A paused store cannot save the commit index of that write.
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Pause())
	}
	reporters := slices.Concat(c.GetNodes(localcluster.RoleController), c.GetNodes(localcluster.RoleAPI))
	for _, reporter := range reporters {
		require.NoError(t, reporter.Kill())
	}

	c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore))
	for _, reporter := range reporters {
		require.NoError(t, reporter.Start())
	}
	c.waitForOutput("cluster status", "was restored")

	_, err := leaked.ListTokens(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusUnauthorized), "actual error: %v", err)
	assert.Contains(t, c.runCLI("key list"), keyID)
	assert.NotContains(t, c.runCLI("key list"), reinstatedID)
}
