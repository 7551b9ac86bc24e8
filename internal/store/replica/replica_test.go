package replica

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmoke(t *testing.T) {
	c := startCluster(t, 3, func(c *Config) { c.SnapshotLogBytes = 10000 })
	c.write(200)
	leader, followers := c.waitForLeader()
	require.NoError(t, leader.replica.ReadIndex(t.Context()))
	c.kill(leader)
	c.write(200)
	c.start(leader)
	c.waitUntilHealthy()
	c.kill(followers[0])
	require.NoError(t, os.RemoveAll(followers[0].dataDirectory))
	c.start(followers[0])
	c.waitUntilHealthy()
	c.cutPower(c.members...)
	c.start(c.members...)
	c.write(10)
	c.waitUntilHealthy()
}
