package verify

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// never is later than every event. All times in this package are Unix
// nanoseconds; a duration can be added to never without overflow.
const never int64 = math.MaxInt64 / 2

// interval includes start and excludes end.
type interval struct{ start, end int64 }

func (i interval) contains(now int64) bool { return i.start <= now && now < i.end }

// getOverlap returns the duration that both intervals cover.
func (i interval) getOverlap(other interval) int64 {
	return max(0, min(i.end, other.end)-max(i.start, other.start))
}

// intervalSet is sorted and has no overlaps.
type intervalSet []interval

func newIntervalSet(intervals []interval) intervalSet {
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	var set intervalSet
	for _, next := range intervals {
		if last := len(set) - 1; last >= 0 && next.start <= set[last].end {
			set[last].end = max(set[last].end, next.end)
		} else if next.start < next.end {
			set = append(set, next)
		}
	}
	return set
}

func (s intervalSet) overlaps(other interval) bool {
	index := sort.Search(len(s), func(i int) bool { return s[i].end > other.start })
	return index < len(s) && s[index].start < other.end
}

func convertToMs(nanos int64) float64 { return float64(nanos) / float64(time.Millisecond) }
