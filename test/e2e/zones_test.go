package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/chaos"
)

// runInZones returns the result of a command whatever its exit code, since that also depends on latencies, and so on the machine.
func runInZones[T any](t *testing.T, program string, arguments ...string) (result T) {
	t.Helper()
	if exec.Command("unshare", "--net", "ip", "tuntap", "add", "mode", "tun").Run() != nil {
		t.Skip("zones need root, iproute2 and /dev/net/tun")
	}
	command := exec.Command(program, append(arguments, "--json")...)
	command.Stderr, command.Env = t.Output(), append(os.Environ(), "TMPDIR="+t.TempDir())
	output, _ := command.Output()
	require.NoError(t, json.Unmarshal(output, &result))
	return result
}

// The links carry about 100 kB/s, too little for this load. Without the leader's admission, nothing is refused and the log's queue grows.
// Package store tests the delays of safety writes, on a simulated link.
// The tests with zones are not parallel, because nodes that lack CPU lose their leader as they would on a broken link.
func TestCongestedZonesRefuseOperatorWritesAndNoSafetyWrite(t *testing.T) {
	result := runInZones[bench.Result](t, normalBinary, "bench", "--scale=0.005", "--rate=2500", "--duration=5s", "--zone-round-trip=120ms", "--zone-loss=2")
	assert.Positive(t, result.Load.RejectedWriteCounts[rules.TierOperator])
	assert.Zero(t, result.Load.RejectedWriteCounts[rules.TierSafety])
	assert.Positive(t, result.Load.SavedChangeCount)
	assert.Zero(t, result.LeaseExpiryCount)
}

// A higher loss congests the links at a load that the race detector sustains.
func TestCongestedZonesHaveNoDataRace(t *testing.T) {
	checkForDataRaces(t)
	result := runInZones[bench.Result](t, binary, "bench", "--scale=0.002", "--rate=1200", "--duration=5s", "--zone-round-trip=120ms", "--zone-loss=4")
	assert.Zero(t, result.Load.RejectedWriteCounts[rules.TierSafety])
	assert.Positive(t, result.Load.SavedChangeCount)
	assert.Zero(t, result.LeaseExpiryCount)
}

func TestLossOfTheLeadersZoneExpiresNoOtherController(t *testing.T) {
	result := runInZones[chaos.Result](t, binary, "chaos", "--scenario=zone-loss", "--seed=1", "--scale=0.005", "--duration=1s", "--zone-round-trip=70ms")
	require.Len(t, result.Faults, 1)
	assert.Contains(t, result.Faults[0].Steps[1], result.Faults[0].Steps[0][:len("store-1")], "the leader's zone is lost")
	for _, name := range []string{"no_healthy_controller_expires", "no_failed_write", "no_lease_expiry", "recovers_by_itself"} {
		assert.EqualValues(t, 1, result.Expectations[name].CheckedCount, name)
		assert.Zero(t, result.Expectations[name].ViolationCount, name)
	}
}

func TestZonesWithoutRootFailWithTheReason(t *testing.T) {
	t.Parallel()
	var stderr bytes.Buffer
	command := exec.Command(binary, "bench", "--zone-round-trip=20ms")
	command.Stderr = &stderr
	if os.Geteuid() == 0 {
		// A user namespace without mappings has no capabilities after an exec.
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER}
	}
	if err := command.Start(); err != nil {
		t.Skipf("cannot drop the privileges: %v", err)
	}
	require.Error(t, command.Wait())
	assert.Contains(t, stderr.String(), "zones need root")
}
