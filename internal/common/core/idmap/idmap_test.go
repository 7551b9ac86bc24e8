package idmap

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMapEqualsThatOfTheRuntime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual Map[int]
		expected := map[uint64]*int{}
		for index, id := range rapid.SliceOfN(rapid.Uint64Range(0, 200), 200, 200).Draw(t, "ids") {
			require.Equal(t, expected[id], actual.Get(id))
			if actual.Prefetch(id); rapid.IntRange(0, 2).Draw(t, "operation") == 0 {
				actual.Delete(id)
				delete(expected, id)
			} else {
				actual.Put(id, &index)
				expected[id] = &index
			}
			require.Equal(t, expected[id], actual.Get(id))
			require.Equal(t, len(expected), actual.Len())
		}
		require.Equal(t, expected, maps.Collect(actual.All()))
		require.Len(t, actual.ListValues(), len(expected))
	})
}
