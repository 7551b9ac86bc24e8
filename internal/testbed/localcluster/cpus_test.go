package localcluster

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countCPUs(t *testing.T, node *Node) int {
	var set unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(node.GetPID(), &set))
	return set.Count()
}

func TestServersAndLoadGetSeparateCPUs(t *testing.T) {
	_, _, err := divideCPUs(runtime.NumCPU())
	require.ErrorContains(t, err, "the load needs one")
	if runtime.NumCPU() < 2 {
		t.Skip("the test needs 2 CPUs")
	}
	serverCPUs, loadCPUs, err := divideCPUs(1)
	require.NoError(t, err)
	require.NotContains(t, loadCPUs, serverCPUs[0])

	node, _ := startShellNode(t, "exec sleep 600")
	node.cpus = serverCPUs
	require.NoError(t, node.Restart())
	require.Equal(t, 1, countCPUs(t, node))
}

func TestStarvedNodeGetsAFractionOfACPU(t *testing.T) {
	node, _ := startShellNode(t, "while :; do :; done")
	endStarvation, err := node.Starve()
	require.NoError(t, err)
	before, err := node.GetUsage()
	require.NoError(t, err)
	startTime := time.Now()
	time.Sleep(10 * starvedPeriod)
	after, err := node.GetUsage()
	require.NoError(t, err)
	require.Less(t, after.CPUSeconds-before.CPUSeconds, time.Since(startTime).Seconds()/2)

	require.NoError(t, endStarvation())
	waitForState(t, node, "R")
}
