package ruleset

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// The tables of a boundaryIndex. The positions of the first two are minutes of the local day, and those of the others Unix microseconds.
const (
	windowStartTable = iota
	windowEndTable
	startTable
	// firstEndTable is followed by one for each further tier.
	firstEndTable
	tableCount = firstEndTable + len(Tiers)
)

const (
	positionBytes   = 8
	microsPerMinute = int64(time.Minute / time.Microsecond)
	// wideValue marks a wide rule in an end table. All other values are empty.
	wideValue = "w"
)

// boundaryIndex finds the rules that may start or end in a span of time.
type boundaryIndex struct {
	// A key is a position and then a rule's id.
	tables [tableCount]packed.Map
	// endedCounts counts the rules whose end_time is at most endedMicros.
	endedMicros int64
	endedCounts TierCounts
}

// boundary is a rule's entry in a table.
type boundary struct {
	table    int
	position int64
}

// appendBoundaries appends at most four.
func appendBoundaries(list []boundary, schedule rules.Schedule, tierIndex int) []boundary {
	startMicros, endMicros := schedule.GetRange()
	if startMicros != math.MinInt64 {
		list = append(list, boundary{startTable, startMicros})
	}
	if endMicros != rules.Never {
		list = append(list, boundary{firstEndTable + tierIndex, endMicros})
	}
	if startMinute, endMinute, exists := schedule.GetWindow(); exists {
		list = append(list, boundary{windowStartTable, int64(startMinute)}, boundary{windowEndTable, int64(endMinute)})
	}
	return list
}

// appendPosition inverts the sign bit, so that keys sort like positions.
func appendPosition(key []byte, position int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(position)^1<<63)
}

func readPosition(key []byte) int64 {
	return int64(binary.BigEndian.Uint64(key) ^ 1<<63)
}

func (b boundary) getValue(isWide bool) string {
	if isWide && b.table >= firstEndTable {
		return wideValue
	}
	return ""
}

// editTables changes the tables from first up to, but not including, end. Calls for disjoint ranges may run concurrently if one has all end tables.
func (x *boundaryIndex) editTables(edit Edit, first, end int) {
	x.changeEntries(edit.Old, -1, first, end)
	x.changeEntries(edit.New, 1, first, end)
}

// changeEntries adds the entries of rule, which may be nil, or deletes them if change is negative.
func (x *boundaryIndex) changeEntries(rule *wire.Rule, change, first, end int) {
	if rule == nil || rule.Daily == nil && (end <= startTable || rule.StartUnixMicros == nil && rule.EndUnixMicros == nil) {
		return
	}
	var keyBuffer [64]byte
	for _, b := range appendBoundaries(make([]boundary, 0, 4), rule.GetSchedule(), GetTierIndex(rule.Tier)) {
		if b.table < first || b.table >= end {
			continue
		}
		if key := append(appendPosition(keyBuffer[:0], b.position), rule.Id...); change < 0 {
			x.tables[b.table].Delete(shareString(key))
		} else {
			x.tables[b.table].Put(shareString(key), b.getValue(rule.IsWide()))
		}
		if b.table >= firstEndTable && b.position <= x.endedMicros {
			x.endedCounts.AddRule(rule, change)
		}
	}
}

// iterateRange yields the keys and values with a position above after, up to and including last.
func (x *boundaryIndex) iterateRange(table int, after, last int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if after >= last || x.tables[table].GetLength() == 0 {
			return
		}
		for key, value := range x.tables[table].Ascend(string(appendPosition(make([]byte, 0, positionBytes), after+1))) {
			if readPosition(key) > last || !yield(key, value) {
				return
			}
		}
	}
}

// findNextPosition returns the first position above after, or rules.Never.
func (x *boundaryIndex) findNextPosition(table int, after int64) int64 {
	for key := range x.iterateRange(table, after, rules.Never) {
		return readPosition(key)
	}
	return rules.Never
}

func (x *boundaryIndex) findNextMinute(after int64) int64 {
	return min(x.findNextPosition(windowStartTable, after), x.findNextPosition(windowEndTable, after))
}

func (x *boundaryIndex) appendIDs(ids [][]byte, table int, after, last int64) [][]byte {
	for key := range x.iterateRange(table, after, last) {
		ids = append(ids, key[positionBytes:])
	}
	return ids
}

// Move is a step of a clock, in either direction.
type Move struct {
	FromMicros, ToMicros int64
}

func (m Move) getBounds() (after, last int64) {
	return min(m.FromMicros, m.ToMicros), max(m.FromMicros, m.ToMicros)
}

// getMinute returns the number of whole minutes since 1970, rounded down.
func getMinute(micros int64) int64 {
	return (micros - (micros%microsPerMinute+microsPerMinute)%microsPerMinute) / microsPerMinute
}

func getMinuteOfDay(minute int64) int64 {
	return (minute%rules.MinutesPerDay + rules.MinutesPerDay) % rules.MinutesPerDay
}

// ListCrossedIDs returns, in order, the ids of the rules whose start_time or end_time one of moves crosses, or whose daily window opens or closes
// within one of them at any of offsetSeconds. With includesAllDaily, that has every rule with a window. It ignores weekdays.
func (s *Set) ListCrossedIDs(moves []Move, offsetSeconds iter.Seq[int32], includesAllDaily bool) (ids [][]byte) {
	x := &s.boundaries
	for _, move := range moves {
		after, last := move.getBounds()
		for table := startTable; table < tableCount; table++ {
			ids = x.appendIDs(ids, table, after, last)
		}
	}
	if includesAllDaily {
		ids = x.appendIDs(ids, windowStartTable, -1, rules.MinutesPerDay)
	} else if x.tables[windowStartTable].GetLength() > 0 {
		for _, minute := range listCrossedMinutes(moves, offsetSeconds) {
			ids = x.appendIDs(x.appendIDs(ids, windowStartTable, minute-1, minute), windowEndTable, minute-1, minute)
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	return slices.CompactFunc(ids, bytes.Equal)
}

// listCrossedMinutes returns distinct minutes of the day.
func listCrossedMinutes(moves []Move, offsetSeconds iter.Seq[int32]) (minutes []int64) {
	for _, move := range moves {
		after, last := move.getBounds()
		// Offsets are whole seconds, so most entries need no pass over the zones.
		if after >= 0 && after/1e6 == last/1e6 {
			continue
		}
		for offset := range offsetSeconds {
			first, end := getMinute(after+int64(offset)*1e6)+1, getMinute(last+int64(offset)*1e6)+1
			for minute := first; minute < min(end, first+rules.MinutesPerDay); minute++ {
				minutes = append(minutes, getMinuteOfDay(minute))
			}
		}
	}
	slices.Sort(minutes)
	return slices.Compact(minutes)
}

// FindNextBoundary returns the first instant after unixMicros that ListCrossedIDs has a rule for, or rules.Never.
func (s *Set) FindNextBoundary(unixMicros int64, offsetSeconds iter.Seq[int32]) int64 {
	x, next := &s.boundaries, rules.Never
	for table := startTable; table < tableCount; table++ {
		next = min(next, x.findNextPosition(table, unixMicros))
	}
	if x.tables[windowStartTable].GetLength() == 0 {
		return next
	}
	for offset := range offsetSeconds {
		minute := getMinute(unixMicros + int64(offset)*1e6)
		minuteOfDay := getMinuteOfDay(minute)
		position := x.findNextMinute(minuteOfDay)
		if position == rules.Never {
			position = x.findNextMinute(-1) + rules.MinutesPerDay
		}
		next = min(next, (minute+position-minuteOfDay)*microsPerMinute-int64(offset)*1e6)
	}
	return next
}

// AdvanceEnds makes the rules with an end_time up to unixMicros count as ended, and no others.
func (s *Set) AdvanceEnds(unixMicros int64) {
	x, change := &s.boundaries, 1
	if unixMicros < x.endedMicros {
		change = -1
	}
	after, last := Move{x.endedMicros, unixMicros}.getBounds()
	for tierIndex := range Tiers {
		for _, value := range x.iterateRange(firstEndTable+tierIndex, after, last) {
			x.endedCounts[tierIndex].add(len(value) > 0, change)
		}
	}
	x.endedMicros = unixMicros
}

// GetEndedCounts is as of the latest AdvanceEnds.
func (s *Set) GetEndedCounts() TierCounts {
	return s.boundaries.endedCounts
}

// FindOldestEnded returns the tier's rule that has ended first, or the lowest id among several. The id is "" if none has ended.
func (s *Set) FindOldestEnded(tierIndex int) (id string, endMicros int64) {
	for key := range s.boundaries.iterateRange(firstEndTable+tierIndex, math.MinInt64, s.boundaries.endedMicros) {
		return string(key[positionBytes:]), readPosition(key)
	}
	return "", 0
}

// ListEnded returns up to maxCount of the tier's ended rules that follow after, in the order of their ends and ids.
func (s *Set) ListEnded(tierIndex int, after *wire.RuleEndPosition, maxCount int) (ended []*wire.RuleEndPosition) {
	x := &s.boundaries
	start := append(appendPosition(nil, after.UnixMicros), after.RuleId+"\x00"...)
	for key := range x.tables[firstEndTable+tierIndex].Ascend(string(start)) {
		if len(ended) == maxCount || readPosition(key) > x.endedMicros {
			break
		}
		ended = append(ended, &wire.RuleEndPosition{UnixMicros: readPosition(key), RuleId: string(key[positionBytes:])})
	}
	return ended
}
