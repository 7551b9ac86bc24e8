package state_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
)

func countHeapObjects() int {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return int(memory.HeapObjects)
}

// The length of a garbage collection on the leader follows the number of objects.
func TestStateHasNoObjectForEachChargerOrRule(t *testing.T) {
	before := countHeapObjects()
	h, _ := newFullHarness(t)
	assert.Less(t, countHeapObjects()-before, 30_000)
	assert.Equal(t, 60_000, h.state.GetCounts().RuleCount)
	assert.Equal(t, 60_000, h.state.GetCounts().ChargerCount)
}
