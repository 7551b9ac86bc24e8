package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCPULossCountsOtherProcessesAndSteal(t *testing.T) {
	previous := cpuTimes{threads: map[int]threadTimes{1: {10, 10}, 2: {5, 0}}, busySeconds: 100, stealSeconds: 100}
	for name, test := range map[string]struct {
		current         cpuTimes
		expectedPercent uint32
	}{
		"idle":              {previous, 0},
		"busy":              {cpuTimes{map[int]threadTimes{1: {11, 10}, 2: {6, 0}}, 102, 100}, 0},
		"other processes":   {cpuTimes{map[int]threadTimes{1: {11, 10}, 2: {5, 1}}, 108, 100}, 50},
		"steal":             {cpuTimes{map[int]threadTimes{1: {11, 10}, 2: {5, 0}}, 101, 101}, 50},
		"both":              {cpuTimes{map[int]threadTimes{1: {11, 11}, 2: {5, 0}}, 101, 101}, 75},
		"a replaced thread": {cpuTimes{map[int]threadTimes{1: {10, 10}, 3: {3, 1}}, 103, 100}, 25},
	} {
		assert.Equal(t, test.expectedPercent, test.current.computeLossPercent(previous, 1), name)
	}
	assert.Zero(t, cpuTimes{map[int]threadTimes{1: {11, 11}}, 101, 100}.computeLossPercent(previous, 0), "waiting beside idle processors")
}

func TestCPUTimesCoverTheThreadsOfThisProcess(t *testing.T) {
	times, err := readCPUTimes()
	require.NoError(t, err)
	assert.Greater(t, len(times.threads), 1)
}
