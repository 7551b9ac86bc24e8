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
				due := queue.AppendDue(make([]int, 0, 2), now)
				sorted := slices.DeleteFunc(slices.Sorted(maps.Values(expected)), func(deadline time.Duration) bool { return deadline > now })
				require.Len(t, due, min(len(sorted), 2))
				for position, index := range due {
					require.Contains(t, expected, index)
					require.Equal(t, sorted[position], expected[index])
					delete(expected, index)
				}
			},
		})
	})
}
