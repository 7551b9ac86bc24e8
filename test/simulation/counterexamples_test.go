package simulation

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// pinnedSchedule is a line of a file in testdata: a seed, optionally "@" and the test that ran it, and optionally its former violation.
type pinnedSchedule struct {
	name    string
	options Options
}

// getTestOptions returns the options of a test, named as by "go test -v".
func getTestOptions(t *testing.T, testName string) Options {
	if name, isSequence := strings.CutPrefix(testName, "TestSequences/"); isSequence {
		name = strings.ReplaceAll(name, "_", " ")
		require.Contains(t, sequences, name)
		return getSequenceOptions(name)
	}
	require.Contains(t, testOptions, testName)
	return testOptions[testName]
}

func readPinnedSchedules(t *testing.T, path string) (schedules []pinnedSchedule) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		var pinned pinnedSchedule
		pinned.name, _, _ = strings.Cut(strings.TrimSpace(line), " ")
		seed, testName, hasTestName := strings.Cut(pinned.name, "@")
		if hasTestName {
			pinned.options = getTestOptions(t, testName)
		}
		pinned.options.Seed, err = strconv.ParseUint(seed, 10, 64)
		require.NoError(t, err)
		schedules = append(schedules, pinned)
	}
	return schedules
}

func checkPinnedSchedulesPass(t *testing.T, path string) {
	t.Parallel()
	for _, pinned := range readPinnedSchedules(t, path) {
		checkPinnedSchedule(t, pinned)
	}
}

// checkPinnedSchedule follows -properties and reports a violation as checkSchedules does, which TestMutationsAreCaught relies on.
func checkPinnedSchedule(t *testing.T, pinned pinnedSchedule) {
	if _, violation := Run(completeOptions(pinned.options, pinned.options.Seed)); violation != nil {
		t.Errorf("%s: %v", pinned.name, violation)
	}
}

// Each of these violations occurred in fewer than one of 10,000 schedules, so the default run would
// miss its return. The seeds lose their meaning when the simulation's random draws change.
func TestFixedCounterexamples(t *testing.T) {
	checkPinnedSchedulesPass(t, "testdata/fixed_seeds.txt")
}

// These schedules had the listed violations, and pass since the product's timing has changed. Their
// causes are not known to be fixed.
func TestCounterexamplesNotKnownToBeFixed(t *testing.T) {
	checkPinnedSchedulesPass(t, "testdata/unfixed_passing_seeds.txt")
}

// These schedules have shown faults of docs/known-faults.md, most of which have a directed test. None may violate safety.
func TestCounterexamplesOfKnownFaultsAreSafe(t *testing.T) {
	t.Parallel()
	for _, pinned := range readPinnedSchedules(t, "testdata/safe_seeds.txt") {
		pinned.options.Properties = safetyProperties
		checkPinnedSchedule(t, pinned)
	}
}
