// Package e2e tests the ampgrant binary: each test starts its own cluster of real
// processes and uses only the public interfaces.
package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	// The test cache must be invalidated by every package of the binary.
	_ "github.com/veltra-depots/ampgrant/internal/cli"
)

// TestMain builds these two. binary has the race detector if the machine can afford it, and normalBinary never.
var binary, normalBinary string

// The tests mostly wait for leases and schedules, so a small machine runs more than one for
// each core. Each cluster preallocates 370 MB of disk, which bounds the count on a large one.
const minParallelCount, maxParallelCount = 4, 16

// coresPerTest leaves a margin beside the two that a starting cluster takes with the race detector.
const coresPerTest = 3

// minCoreCountForRaces is what the nodes of the parallel tests need with the race detector.
// On two cores, its cost alone makes them miss their timeouts.
const minCoreCountForRaces = 8

func TestMain(m *testing.M) {
	// m.Run parses the command line, where -parallel overrides this default.
	if err := flag.Set("test.parallel", strconv.Itoa(min(max(runtime.GOMAXPROCS(0)/coresPerTest, minParallelCount), maxParallelCount))); err != nil {
		panic(err)
	}
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) (exitCode int) {
	directory, err := os.MkdirTemp("", "ampgrant-e2e-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	normalBinary, binary = filepath.Join(directory, "normal", "ampgrant"), filepath.Join(directory, "ampgrant")
	for path, hasRaceDetector := range map[string]bool{normalBinary: false, binary: canUseRaceDetector()} {
		build := exec.Command("go", "build", fmt.Sprintf("-race=%t", hasRaceDetector), "-o", path, "../../cmd/ampgrant")
		if output, err := build.CombinedOutput(); err != nil {
			fmt.Fprintf(os.Stderr, "build %s: %v\n%s", path, err, output)
			return 1
		}
	}
	// By default, every child with the race detector sleeps for 1 s before it exits.
	os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	return m.Run()
}

func isRaceEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	for _, setting := range info.Settings {
		if setting.Key == "-race" {
			return setting.Value == "true"
		}
	}
	return false
}

// checkForDataRaces fails t at its end if any process that it has started since has reported a data race, even one that was killed later.
// It skips t if binary has no race detector.
func checkForDataRaces(t *testing.T) {
	if !canUseRaceDetector() {
		t.Skipf("the nodes have the race detector only with -race and at least %d cores", minCoreCountForRaces)
	}
	directory := t.TempDir()
	t.Setenv("GORACE", os.Getenv("GORACE")+" log_path="+filepath.Join(directory, "race"))
	t.Cleanup(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		for _, entry := range entries {
			report, err := os.ReadFile(filepath.Join(directory, entry.Name()))
			require.NoError(t, err)
			t.Errorf("%s:\n%s", entry.Name(), report)
		}
	})
}

func canUseRaceDetector() bool {
	return isRaceEnabled() && runtime.GOMAXPROCS(0) >= minCoreCountForRaces
}
