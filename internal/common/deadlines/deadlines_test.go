package deadlines_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/deadlines"
)

func TestQueueReturnsExactlyTheDueTimers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue deadlines.Queue[int]
		timers, expected := make([]deadlines.Timer[int], 8), map[int]time.Duration{}
		drawIndex := func(t *rapid.T) int { return rapid.IntRange(0, len(timers)-1).Draw(t, "index") }
		drawTime := func(t *rapid.T) time.Duration { return time.Duration(rapid.IntRange(0, 20).Draw(t, "time")) }
		t.Repeat(map[string]func(*rapid.T){
			"schedule": func(t *rapid.T) {
				index, deadline := drawIndex(t), drawTime(t)
				earliest, exists := queue.GetEarliest()
				timers[index].Owner, expected[index] = index, deadline
				require.True(t, queue.Schedule(&timers[index], deadline) || exists && earliest <= deadline)
			},
			"remove": func(t *rapid.T) {
				index := drawIndex(t)
				delete(expected, index)
				queue.Remove(&timers[index])
			},
			"pop": func(t *rapid.T) {
				now := drawTime(t)
				index, isDue := queue.PopDue(now)
				sorted := slices.Sorted(maps.Values(expected))
				require.Equal(t, len(sorted) > 0 && sorted[0] <= now, isDue)
				if isDue {
					require.Contains(t, expected, index)
					require.Equal(t, sorted[0], expected[index])
					delete(expected, index)
				}
			},
		})
	})
}
