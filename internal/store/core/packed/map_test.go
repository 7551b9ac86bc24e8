package packed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// checkedMap applies each change to a Map and to a built-in map.
type checkedMap struct {
	actual   Map
	expected map[string]string
}

func (c *checkedMap) requireSameEntries(t *testing.T, firstKey string) {
	t.Helper()
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(c.expected)) {
		if key >= firstKey {
			expected = append(expected, key, c.expected[key])
		}
	}
	for key, value := range c.actual.Ascend(firstKey) {
		actual = append(actual, string(key), string(value))
	}
	require.Equal(t, expected, actual)
	require.Equal(t, len(c.expected), c.actual.GetLength())
}

func TestMapAndItsClonesMatchBuiltInMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// Keys differ within a bound's prefix, at its end and after it.
	keyStarts := []string{"", "", "\x00", "fifteen bytes..", "more than sixteen bytes"}
	drawKey := func() string {
		return keyStarts[random.IntN(len(keyStarts))] + strings.TrimLeft(fmt.Sprint(random.IntN(500)), "0")
	}
	copies := []*checkedMap{{expected: map[string]string{}}}
	var sharedCursor Cursor
	for round := range 200 {
		changed := copies[random.IntN(len(copies))]
		cursor := [...]*Cursor{nil, &sharedCursor}[random.IntN(2)]
		putShare := [...]float64{0, 0, 0.5, 1}[random.IntN(4)]
		for range random.IntN(6_000) {
			key := drawKey()
			if random.IntN(10) == 0 {
				changed.actual.Prefetch([]string{key, drawKey(), drawKey()})
			}
			expected, isExpected := changed.expected[key]
			value, exists := changed.actual.GetNear(key, cursor)
			require.True(t, exists == isExpected && string(value) == expected, "key %q", key)
			if random.Float64() < putShare {
				changed.expected[key] = strings.Repeat(fmt.Sprint(round), random.IntN(4))
				changed.actual.PutNear(key, changed.expected[key], cursor)
			} else {
				delete(changed.expected, key)
				changed.actual.Delete(key)
			}
		}
		copies = append(copies[max(0, len(copies)-3):], &checkedMap{changed.actual.Clone(), maps.Clone(changed.expected)})
		for _, checked := range copies {
			checked.requireSameEntries(t, "")
			checked.requireSameEntries(t, drawKey())
		}
	}
}

func TestDeletionsReleasePages(t *testing.T) {
	const keyCount, keptInterval = 100_000, 100
	var sparse Map
	for index := range keyCount {
		sparse.Put(fmt.Sprintf("%06d", index), "")
	}
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(keyCount) {
		if index%keptInterval != 0 {
			sparse.Delete(fmt.Sprintf("%06d", index))
		}
	}
	assert.LessOrEqual(t, len(sparse.pages), 1+keyCount/keptInterval/(maxEntryCount/4))
}
