package e2e

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/chaos"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

// coresPerVerifiedRun is four times what a run must pass with.
const coresPerVerifiedRun = 8

// TestVerifiedRuns is not parallel: every run is verified, and P4 does not hold on a machine
// that other clusters overload. Its runs overlap only as far as the machine has cores to spare.
func TestVerifiedRuns(t *testing.T) {
	var runs errgroup.Group
	runs.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerVerifiedRun, 1))
	startRun := func(name string, check func(*testing.T)) {
		runs.Go(func() error { t.Run(name, check); return nil })
	}
	// The schedule workload is by far the longest, so it starts first.
	otherNames := slices.DeleteFunc(slices.Clone(workload.Names), func(name string) bool { return name == workload.Schedule })
	for _, name := range append([]string{workload.Schedule}, otherNames...) {
		startRun("bench runs "+name, func(t *testing.T) { checkBenchRunsWorkload(t, name) })
	}
	startRun("bench splits the load of a running cluster", checkBenchSplitsTheLoad)
	startRun("chaos verifies a partition", checkChaosVerifiesAPartition)
	startRun("bench replays a trace and reports it again", checkBenchReplaysATrace)
	require.NoError(t, runs.Wait())
}

// runToCompletion runs a command that must succeed, and returns its stdout.
func runToCompletion(t *testing.T, arguments ...string) []byte {
	t.Helper()
	command := exec.Command(binary, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	return output
}

func runForJSON[T any](t *testing.T, arguments ...string) (result T) {
	t.Helper()
	require.NoError(t, json.Unmarshal(runToCompletion(t, append(arguments, "--json")...), &result))
	return result
}

func checkBenchReplaysATrace(t *testing.T) {
	trace, history := filepath.Join(t.TempDir(), "trace"), t.TempDir()
	runToCompletion(t, "bench", "--scale=0.005", "--seed=3", "--duration=4s", "--warm-up=1s", "--write-trace", trace, "--no-run")
	result := runForJSON[bench.Result](t, "bench", "--trace", trace, "--history-dir", history)
	assert.Equal(t, "peak", result.Workload)
	assert.EqualValues(t, 3, result.Seed)
	assert.Equal(t, 442, result.ChargerCount)
	assert.InEpsilon(t, 25, result.ChangesPerSecond, 0.3)
	assert.Positive(t, result.ConvergenceMs.Count)
	assert.Positive(t, result.Promises["P2"].CheckedCount)
	assert.Positive(t, result.ServerCPUCores)
	assert.Positive(t, result.ServerRSSBytes)
	assert.Equal(t, result, runForJSON[bench.Result](t, "bench", "report", history))
}

func checkBenchSplitsTheLoad(t *testing.T) {
	fleet, history, directory := t.TempDir(), t.TempDir(), newDevDirectory(t)
	workloadFlags := []string{"bench", "--scale=0.005", "--rate=100", "--duration=7s", "--warm-up=0s"}
	runToCompletion(t, append(workloadFlags, "--write-topology", fleet)...)
	dev := directory.start("--topology", filepath.Join(fleet, "topology.json"), "--idle", "--history-dir", history)

	commonFlags := slices.Concat(workloadFlags, []string{
		"--history-dir", history, "--no-verify", "--start-at", strconv.FormatInt(time.Now().Unix()+10, 10),
		"--token-file", writeFile(t, "admin.token", dev.manifest.Tokens[token.RoleAdmin]),
	})
	var generators []*childProcess
	for _, flags := range [][]string{
		{"--shard=0/2", "--api-url", dev.manifest.APIURL},
		{"--shard=1/2", "--api-url", dev.manifest.APIURL},
		{"--sim-url", dev.manifest.SimulatorURLs[0]},
	} {
		generators = append(generators, startProcess(t, exec.Command(binary, slices.Concat(commonFlags, flags)...)))
	}
	for _, generator := range generators {
		<-generator.exited
		require.NoError(t, generator.exitErr)
	}
	result := runForJSON[bench.Result](t, "bench", "report", history)
	assert.InEpsilon(t, 100, result.ChangesPerSecond, 0.15)
	assert.Positive(t, result.PlugToLimitMs.Count)
}

func checkBenchRunsWorkload(t *testing.T, name string) {
	// The default connections allow for answers in 100 ms. With the race detector on a busy machine, the safety
	// writes of flip and schedule would queue for seconds in the generator, and that would count against P4.
	result := runForJSON[bench.Result](t, "bench", "--workload", name, "--scale=0.002", "--rate=100", "--duration=6s", "--warm-up=0s", "--connections=256")
	assert.Equal(t, name != workload.Curtail, result.ConvergenceMs.Count > 0)
	assert.Equal(t, name == workload.Curtail, result.TotalEnforcedMs.Count > 0)
	assert.Zero(t, result.LeaseExpiryCount)
	assert.Equal(t, name == workload.Storm, result.RecoveryChargerCount > 0)
	assert.Equal(t, name == workload.Storm || name == workload.Restart, result.RecoveryMs > 0)
	assert.Equal(t, name == workload.Outage || name == workload.Overload || name == workload.Starve, len(result.Outages) > 0)
	assert.Equal(t, name == workload.Schedule, result.LateMs != nil)
	assert.Positive(t, result.LinkBytesPerChargerDay)
}

func checkChaosVerifiesAPartition(t *testing.T) {
	result := runForJSON[chaos.Result](t, "chaos", "--scenario=partition", "--scale=0.002", "--duration=1s")
	assert.Equal(t, 1, result.FaultCount)
	assert.Equal(t, 1, result.Expectations["no_lease_expiry"].CheckedCount)
	assert.Equal(t, 1, result.Expectations["converges_within_1s"].CheckedCount)
	assert.Positive(t, result.Promises["P1"].CheckedCount)
}

func TestBenchAndChaosRefuseBadFlags(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"bench --workload=calm":                   `workload "calm"`,
		"bench --scale=-1":                        "scale -1",
		"bench --scale=0.01 --no-run":             "--no-run requires --write-trace",
		"bench --scale=0.01 --history-dir=.":      `--history-dir "." is not empty`,
		"bench --scale=0.01 --shard=0/2":          "requires an admin token",
		"bench --scale=0.01 --network=satellite":  "satellite",
		"bench --trace=missing":                   "missing/topology.json",
		"chaos --scenario=flood":                  `scenario "flood"`,
		"chaos --scenario=kill --controllers=1":   "no node to take over",
		"bench mark history measure_start manual": `marker kind "measure_start"`,
	} {
		command := exec.Command(binary, strings.Fields(arguments)...)
		command.Env = append(command.Environ(), "TMPDIR="+t.TempDir())
		output, err := command.CombinedOutput()
		assert.Error(t, err, arguments)
		assert.Contains(t, string(output), expected, arguments)
	}
}
