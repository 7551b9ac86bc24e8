package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Running the mutations compiles this package once for each, which takes minutes,
// so it is off by default. Turn it on after a change of the protocol or of the
// simulation. See journal/simulation.md.
var (
	runsMutations        = flag.Bool("mutations", false, "check that each mutation causes a violation")
	maxMutationSchedules = flag.Int("mutation-schedules", 1_000_000, "number of schedules that a mutation may survive")
)

const moduleRoot = "../.."

// mutation removes one safety rule, or one clause of it, from the source. One that is
// named after a promise instead removes something that only that promise needs.
type mutation struct {
	name  string
	edits []edit
}

// edit replaces the only occurrence of original in the file at path.
type edit struct {
	path, original, replacement string
}

func listDirectedMutations() []directedMutation {
	return slices.Concat(directedMutations, clockMutations, evidenceMutations, offlineMutations, gridMeterMutations, leaseOverloadMutations, planMutations, siteMutations, slowSessionMutations)
}

func listMutations() []mutation {
	all := slices.Concat(mutations, meterMutations, ocppMutations)
	for _, directed := range listDirectedMutations() {
		all = append(all, directed.mutation)
	}
	return all
}

// listTestFlags selects the schedules that exercise the mutated rule.
func (m *mutation) listTestFlags() []string {
	for _, directed := range listDirectedMutations() {
		if directed.name == m.name {
			return directed.testFlags
		}
	}
	return []string{"-run", m.getTestPattern()}
}

func (m *mutation) getTestPattern() string {
	if strings.HasPrefix(m.name, "S16 ") {
		return "^TestTotalSchedules$"
	}
	if strings.HasPrefix(m.name, "S17 slow meter") {
		return "^TestSlowMeterSchedules$"
	}
	if strings.HasPrefix(m.name, "S17 ") {
		return "^TestMeterSchedules$"
	}
	if slices.Contains([]string{"O9", "O10", "O11"}, strings.Fields(m.name)[0]) {
		return "^TestQuirkSchedules$"
	}
	if strings.HasPrefix(m.name, "O") {
		return "^TestOCPPSchedules$"
	}
	return "^TestSchedules$"
}

// getProperties returns those of which the mutation must violate one. For a safety rule, a panic,
// a stall or a failed invariant would not show that the rule is needed.
func (m *mutation) getProperties() string {
	if strings.ContainsAny(m.name[:1], "SOD") {
		return "P1,P3,P5"
	}
	return strings.Fields(m.name)[0]
}

// writeOverlay returns the path of a file for "go test -overlay". The source tree
// is not modified.
func (m *mutation) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	mutatedPaths := map[string]string{}
	for index, edit := range m.edits {
		sourcePath, err := filepath.Abs(filepath.Join(moduleRoot, edit.path))
		require.NoError(t, err)
		inputPath, isMutated := mutatedPaths[sourcePath]
		if !isMutated {
			inputPath = sourcePath
		}
		source, err := os.ReadFile(inputPath)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.original),
			"occurrences of %q in %s; adapt the mutation to the changed code", edit.original, edit.path)
		mutatedPaths[sourcePath] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(mutatedPaths[sourcePath], []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": mutatedPaths})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildTestBinary returns the path of this package's tests with the mutation. Most mutations are caught in
// their first schedules, so inlining would cost more than it saves. Without it, few dependent packages compile again.
func (m *mutation) buildTestBinary(t *testing.T) string {
	binaryPath := filepath.Join(t.TempDir(), "mutated.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-o", binaryPath, "-overlay", m.writeOverlay(t),
		"-gcflags=github.com/veltra-depots/ampgrant/...=-l -dwarf=false", "-ldflags=-s -w").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestMutationsApplyAndCoverEveryRule(t *testing.T) {
	coveredRules := map[string]bool{}
	for _, m := range listMutations() {
		coveredRules[strings.Fields(m.name)[0]] = true
		m.writeOverlay(t)
	}
	for number := 1; number <= 21; number++ {
		require.Contains(t, coveredRules, fmt.Sprintf("S%d", number))
	}
	for number := 1; number <= 11; number++ {
		require.Contains(t, coveredRules, fmt.Sprintf("O%d", number))
	}
	for _, number := range []int{1, 2, 3, 4, 6, 8, 9, 10, 11, 12} {
		require.Contains(t, coveredRules, fmt.Sprintf("D%d", number))
	}
}

// TestMutationsAreCaught requires a violation in a schedule that the unchanged code passes.
func TestMutationsAreCaught(t *testing.T) {
	if !*runsMutations {
		t.Skip("pass -mutations to run it")
	}
	violationPattern := regexp.MustCompile(`seed (\d+) violates .*`)
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel() // Most of the time is spent in the compiler and the linker.
			runTest := func(binaryPath string, flags ...string) (string, error) {
				arguments := slices.Concat(flags, m.listTestFlags(), []string{"-properties", m.getProperties()})
				arguments[slices.Index(arguments, "-run")] = "-test.run"
				output, err := exec.CommandContext(t.Context(), binaryPath, arguments...).CombinedOutput()
				return string(output), err
			}
			output, err := runTest(m.buildTestBinary(t), "-schedules", fmt.Sprint(*maxMutationSchedules))
			require.Error(t, err, "the mutation survived %d schedules", *maxMutationSchedules)
			match := violationPattern.FindStringSubmatch(output)
			require.NotNil(t, match, output)
			output, err = runTest(os.Args[0], "-schedules", "1", "-first-seed", match[1])
			require.NoError(t, err, "seed %s also fails without the mutation:\n%s", match[1], output)
			t.Logf("%.140s", match[0])
		})
	}
}
