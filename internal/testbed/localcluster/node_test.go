package localcluster

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const waitTimeout = time.Minute

// startShellNode runs script as a node. The channel receives unexpected exits.
func startShellNode(t *testing.T, script string) (*Node, <-chan error) {
	t.Helper()
	exits := make(chan error, 1)
	node := &Node{
		Name:             "shell",
		Command:          []string{"/bin/sh", "-c", script},
		LogFile:          filepath.Join(t.TempDir(), "shell.log"),
		onUnexpectedExit: func(_ *Node, err error) { exits <- err },
	}
	require.NoError(t, node.Start())
	t.Cleanup(func() { assert.NoError(t, node.Kill()) })
	return node, exits
}

func waitForState(t *testing.T, node *Node, expectedState string) {
	t.Helper()
	require.Eventually(t, func() bool {
		process, err := procfs.NewProc(node.GetPID())
		if err != nil {
			return false
		}
		stat, err := process.Stat()
		return err == nil && stat.State == expectedState
	}, waitTimeout, time.Millisecond)
}

func TestNodeLifecycle(t *testing.T) {
	node, exits := startShellNode(t, "exec sleep 600")
	firstPID := node.GetPID()
	assert.ErrorContains(t, node.Start(), "already running")

	require.NoError(t, node.Pause())
	waitForState(t, node, "T")
	assert.True(t, node.IsPaused())
	require.NoError(t, node.Resume())
	waitForState(t, node, "S")

	require.NoError(t, node.Pause())
	require.NoError(t, node.Restart())
	assert.NotEqual(t, firstPID, node.GetPID())
	assert.False(t, node.IsPaused())

	require.NoError(t, node.Kill())
	assert.Zero(t, node.GetPID())
	assert.ErrorContains(t, node.Pause(), "not running")
	assert.Empty(t, exits)
}

func TestNodeIsStoppedWhenPauseReturns(t *testing.T) {
	node, _ := startShellNode(t, "echo started; while :; do :; done")
	require.Eventually(t, func() bool { return node.ReadLogTail(1) == "started" }, waitTimeout, time.Millisecond)
	process, err := procfs.NewProc(node.GetPID())
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, node.Pause())
		stat, err := process.Stat()
		require.NoError(t, err)
		require.Equal(t, "T", stat.State)
		require.NoError(t, node.Resume())
	}
}

func TestTerminateReachesAPausedNodeAndReportsItsFailure(t *testing.T) {
	node, _ := startShellNode(t, "trap 'exit 3' TERM; echo started; while :; do sleep 0.01; done")
	require.Eventually(t, func() bool { return node.ReadLogTail(1) == "started" }, waitTimeout, time.Millisecond)
	require.NoError(t, node.Pause())
	assert.ErrorContains(t, node.Terminate(), "exit status 3")
}

func TestWaitUntilReadyQuotesTheLogOfAnExitedNode(t *testing.T) {
	node, exits := startShellNode(t, "echo bad flag >&2; exit 2")
	assert.EqualError(t, <-exits, "exit status 2")
	err := node.WaitUntilReady(t.Context())
	assert.ErrorIs(t, err, errExited)
	assert.ErrorContains(t, err, "bad flag")
}

func TestUsageIncludesExitedProcesses(t *testing.T) {
	const expectedCPUSeconds = 0.05
	node, _ := startShellNode(t, "while :; do :; done")
	require.Eventually(t, func() bool {
		usage, err := node.GetUsage()
		return err == nil && usage.CPUSeconds > expectedCPUSeconds && usage.RSSBytes > 0 && usage.ContextSwitchCount > 0
	}, waitTimeout, time.Millisecond)

	require.NoError(t, node.Restart())
	require.NoError(t, node.Kill())
	usage, err := node.GetUsage()
	require.NoError(t, err)
	assert.GreaterOrEqual(t, usage.CPUSeconds, expectedCPUSeconds)
	assert.Zero(t, usage.RSSBytes)
}
