package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func (c *testCluster) waitForMetricSum(role localcluster.Role, name string, expected float64) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if sum := c.sumMetric(role, name); sum != expected {
			return fmt.Errorf("%s sums to %v, expected %v", name, sum, expected)
		}
		return nil
	})
}

func TestFullDisksRefuseRoutineWritesAndKeepSafetyCuts(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("mounting a file system needs root")
	}
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	stores := c.GetNodes(localcluster.RoleStore)
	for _, store := range stores {
		require.NoError(t, store.Terminate())
		path, formerPath := store.DataDirectory, store.DataDirectory+".former"
		require.NoError(t, os.Rename(path, formerPath))
		require.NoError(t, os.Mkdir(path, 0o700))
		if err := unix.Mount("tmpfs", path, "tmpfs", 0, "size=400m,mode=700"); err != nil {
			t.Skipf("cannot mount a file system: %v", err)
		}
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
		require.NoError(t, os.CopyFS(filepath.Join(path, "raft"), os.DirFS(filepath.Join(formerPath, "raft"))))
		require.NoError(t, store.Start())
		require.NoError(t, store.WaitUntilReady(newWaitContext(t)))
	}
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	for _, store := range stores {
		require.ErrorIs(t, os.WriteFile(filepath.Join(store.DataDirectory, "filler"), make([]byte, 300<<20), 0o600), unix.ENOSPC)
	}
	c.waitForMetricSum(localcluster.RoleStore, "ampgrant_store_is_disk_full", 3)
	putCap := func(tier string, amps int) error {
		return c.Request(t.Context(), http.MethodPut, c.APIURL+"/v1/rules/"+tier, object{"tier": tier, "scope": object{"charger": "a"}, "max_amps": amps}, nil)
	}
	waitUntil(t, func() error {
		if err := putCap("operator", 20); err == nil || !strings.Contains(err.Error(), "429") {
			return fmt.Errorf("an operator's write has the error %w, expected status 429", err)
		}
		return nil
	})
	waitUntil(t, func() error { return putCap("safety", 10) })
	c.waitForLimits(limits{"a": 10})

	for _, store := range stores {
		require.NoError(t, os.Remove(filepath.Join(store.DataDirectory, "filler")))
	}
	waitUntil(t, func() error { return putCap("operator", 8) })
	c.waitForLimits(limits{"a": 8})
}

func TestChargersStayConnectedWhileNoControllerRuns(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.waitForLimits(limits{"a": fallbackAmps})
	const receivedFrames = "ampgrant_gateway_received_frames_total"
	handshakeCount := c.sumMetric(localcluster.RoleGateway, "ampgrant_gateway_handshakes_total")
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		require.NoError(t, controller.Kill())
	}
	c.waitForMetricSum(localcluster.RoleGateway, "ampgrant_gateway_streams", 0)
	// An idle charger's frames are at least 1.5 s apart on average, so these take longer than routing.ShedTimeout.
	expectedCount := c.sumMetric(localcluster.RoleGateway, receivedFrames) + 4
	waitUntil(t, func() error {
		if c.sumMetric(localcluster.RoleGateway, receivedFrames) < expectedCount {
			return fmt.Errorf("%s is below %v", receivedFrames, expectedCount)
		}
		return nil
	})
	require.Equal(t, handshakeCount, c.sumMetric(localcluster.RoleGateway, "ampgrant_gateway_handshakes_total"))
}
