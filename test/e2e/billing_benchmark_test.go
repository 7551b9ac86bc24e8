package e2e

import (
	"encoding/json"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench/billing"
)

// These tests are not parallel, because the outbox drains only if the nodes have more CPU than the load takes.

func runBillingBenchmark(t *testing.T, program string, flags ...string) (result billing.Result) {
	command := exec.Command(program, slices.Concat([]string{"bench", "billing", "--phase-duration", "600ms", "--json"}, flags)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	require.NoError(t, json.Unmarshal(output, &result))
	return result
}

func TestBillingBenchmarkLosesNothing(t *testing.T) {
	result := runBillingBenchmark(t, normalBinary, "--backlog", "1000", "--chargers", "50", "--rate", "100")
	assert.Greater(t, result.MessageCount, 1000)
	assert.Zero(t, result.LostCount)
	assert.Positive(t, result.DuplicateCount)
	assert.True(t, slices.ContainsFunc(result.Phases, func(phase billing.PhaseResult) bool { return phase.PendingCount > 1000 }))
}

// With the race detector, Pebble records a stack for each read of a table, and the full load would outrun the outbox.
func TestBillingBenchmarkHasNoDataRace(t *testing.T) {
	checkForDataRaces(t)
	result := runBillingBenchmark(t, binary, "--backlog", "100", "--chargers", "10", "--rate", "10")
	assert.Greater(t, result.MessageCount, 100)
	assert.Zero(t, result.LostCount)
	assert.True(t, slices.ContainsFunc(result.Phases, func(phase billing.PhaseResult) bool { return phase.PendingCount > 100 }))
}
