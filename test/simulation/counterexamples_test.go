package simulation

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// readSeeds returns the number at the start of each line of a file.
func readSeeds(t *testing.T, path string) (seeds []uint64) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		seed, err := strconv.ParseUint(strings.Fields(line)[0], 10, 64)
		require.NoError(t, err)
		seeds = append(seeds, seed)
	}
	return seeds
}

// Each of these violations occurred in fewer than one of 10,000 schedules, so the default run would
// miss its return. The seeds lose their meaning when the simulation's random draws change.
func TestFixedCounterexamples(t *testing.T) {
	t.Parallel()
	for _, seed := range readSeeds(t, "testdata/fixed_seeds.txt") {
		_, violation := Run(Options{Seed: seed})
		assert.Nil(t, violation, "seed %d", seed)
	}
}

// These schedules show the untraced faults of docs/known-faults.md. Each line has a seed and its
// violation. A seed moves to fixed_seeds.txt if its cause is fixed, and not only its timing changed.
func TestKnownFailures(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/open_seeds.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		number, symptom, _ := strings.Cut(strings.TrimSpace(line), " ")
		t.Run(number, func(t *testing.T) {
			seed, err := strconv.ParseUint(number, 10, 64)
			require.NoError(t, err)
			var failure error
			if _, violation := Run(Options{Seed: seed}); violation != nil {
				failure = fmt.Errorf("%s: %s", violation.Property, violation.Message)
			}
			knownbug.ExpectFailure(t, "seed-"+number, symptom, failure)
		})
	}
}
