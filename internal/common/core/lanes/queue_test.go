package lanes_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	routine = wire.Lane_LANE_ROUTINE
	cut     = wire.Lane_LANE_CUT
	safety  = wire.Lane_LANE_SAFETY
)

type entry struct {
	key   int
	lane  wire.Lane
	value int
}

func popAll(queue *lanes.Queue[int, int]) (entries []entry) {
	for {
		key, lane, value, found := queue.Pop()
		if !found {
			return entries
		}
		entries = append(entries, entry{key, lane, value})
	}
}

func TestHigherLanesAreServedFirst(t *testing.T) {
	var queue lanes.Queue[int, int]
	queue.Put(1, routine, 10)
	queue.Put(2, cut, 20)
	queue.Put(3, safety, 30)
	queue.Put(4, cut, 40)
	require.Equal(t, []entry{{3, safety, 30}, {2, cut, 20}, {4, cut, 40}, {1, routine, 10}}, popAll(&queue))
}

func TestMergedItemKeepsLatestValueAndHighestLane(t *testing.T) {
	var queue lanes.Queue[int, int]
	require.False(t, queue.Put(1, routine, 10))
	require.False(t, queue.Put(2, safety, 20))
	require.True(t, queue.Put(1, safety, 11))
	require.True(t, queue.Put(2, routine, 21))
	require.Equal(t, []entry{{2, safety, 21}, {1, safety, 11}}, popAll(&queue))
}

func TestUnknownLaneIsClamped(t *testing.T) {
	var queue lanes.Queue[int, int]
	queue.Put(1, -1, 10)
	queue.Put(2, 99, 20)
	require.Equal(t, []entry{{2, safety, 20}, {1, routine, 10}}, popAll(&queue))
}

func TestNoLaneStarves(t *testing.T) {
	// Up to two turns of the routine lane fall between two turns of the cut lane.
	const maxInterval = lanes.MaxBypassCount + 3
	var queue lanes.Queue[wire.Lane, int]
	lastServedIndex := map[wire.Lane]int{}
	for index := range 1000 {
		for _, lane := range []wire.Lane{routine, cut, safety} {
			queue.Put(lane, lane, 0)
			require.LessOrEqual(t, index-lastServedIndex[lane], maxInterval, "lane %v", lane)
		}
		_, lane, _, _ := queue.Pop()
		lastServedIndex[lane] = index
	}
}

// The model is a slice in arrival order. Pop must return the oldest entry of some lane.
func TestQueueMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue lanes.Queue[int, int]
		var model []entry
		drawKey := func() (key, index int) {
			key = rapid.IntRange(0, 9).Draw(t, "key")
			return key, slices.IndexFunc(model, func(e entry) bool { return e.key == key })
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, index := drawKey()
				added := entry{key, wire.Lane(rapid.Int32Range(0, 2).Draw(t, "lane")), rapid.Int().Draw(t, "value")}
				require.Equal(t, index >= 0, queue.Put(key, added.lane, added.value))
				switch {
				case index < 0:
					model = append(model, added)
				case added.lane > model[index].lane:
					model = append(slices.Delete(model, index, index+1), added)
				default:
					model[index].value = added.value
				}
			},
			"remove": func(*rapid.T) {
				key, index := drawKey()
				queue.Remove(key)
				if index >= 0 {
					model = slices.Delete(model, index, index+1)
				}
			},
			"pop": func(t *rapid.T) {
				key, lane, value, found := queue.Pop()
				require.Equal(t, len(model) > 0, found)
				if found {
					index := slices.IndexFunc(model, func(e entry) bool { return e.lane == lane })
					require.Equal(t, model[index], entry{key, lane, value})
					model = slices.Delete(model, index, index+1)
				}
			},
			"": func(t *rapid.T) { require.Equal(t, len(model), queue.Len()) },
		})
	})
}
