package ruleset

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// Load returns the set of the given encoded rules, which have distinct ids. It copies them. No rule counts as ended before AdvanceEnds.
//
// A store serves nothing until this has returned, so it decodes no result of Encode, and builds each index in key order.
func Load(encoded [][]byte) (Set, error) {
	for index, data := range encoded {
		if startsWithIdentity(data) {
			continue
		}
		rule := &wire.Rule{}
		if err := rule.UnmarshalVT(data); err != nil {
			return Set{}, fmt.Errorf("decode rule %d of %d: %w", index+1, len(encoded), err)
		}
		reordered, _ := Encode(rule)
		encoded[index] = []byte(reordered)
	}
	compareIDs := func(a, b []byte) int { return bytes.Compare(readID(a), readID(b)) }
	if !slices.IsSortedFunc(encoded, compareIDs) {
		slices.SortFunc(encoded, compareIDs)
	}
	s := Set{boundaries: boundaryIndex{endedMicros: math.MinInt64}}
	var workers sync.WaitGroup
	workers.Go(func() {
		var byID packed.Builder
		for _, data := range encoded {
			byID.Append(readID(data), data)
		}
		s.byID = byID.GetMap()
	})
	var shards [shardCount]shard
	var readers sync.WaitGroup
	for index := range shards {
		readers.Go(func() {
			shards[index].readRules(encoded[index*len(encoded)/shardCount : (index+1)*len(encoded)/shardCount])
		})
	}
	readers.Wait()
	var targets [][]targetEntry
	var tables [tableCount][]groups
	for index := range shards {
		part := &shards[index]
		for tierIndex, count := range part.counts {
			s.counts[tierIndex] = Count{All: s.counts[tierIndex].All + count.All, Wide: s.counts[tierIndex].Wide + count.Wide}
		}
		for _, rule := range part.wideRules {
			s.wide.Set(rule.Id, rule)
		}
		targets = append(targets, part.targets)
		for table := range tables {
			tables[table] = append(tables[table], part.tables[table])
		}
	}
	workers.Go(func() { s.byTarget = mergeTargets(targets) })
	for table := range tables {
		workers.Go(func() { s.boundaries.tables[table] = buildBoundaryTable(tables[table]) })
	}
	workers.Wait()
	return s, nil
}

// shardCount goroutines each read a range of the rules.
const shardCount = 4

// shard has the index entries of a range of rules.
type shard struct {
	counts    TierCounts
	wideRules []*wire.Rule
	// targets is sorted.
	targets []targetEntry
	tables  [tableCount]groups
}

func (s *shard) readRules(encoded [][]byte) {
	var key []byte
	var keys Arena
	s.targets = make([]targetEntry, 0, len(encoded))
	var boundaries []boundary
	for _, data := range encoded {
		header := ReadHeader(data)
		s.counts[header.tierIndex].add(header.IsWide(), 1)
		if header.IsWide() {
			s.wideRules = append(s.wideRules, Decode(data))
		} else {
			key = append(header.appendTarget(key[:0]), header.ID...)
			s.targets = append(s.targets, targetEntry{keys.Copy(key), getTierClass(header.tierIndex)})
		}
		boundaries = appendBoundaries(boundaries[:0], header.Schedule, header.tierIndex)
		for _, b := range boundaries {
			group := s.tables[b.table].byKey[b.position]
			if group == nil {
				group = s.tables[b.table].addGroup(b.position)
			}
			group.addEntry(header.ID, b.getValue(header.IsWide()))
		}
	}
	slices.SortFunc(s.targets, func(a, b targetEntry) int { return bytes.Compare(a.key, b.key) })
}

// targetEntry is an entry of Set.byTarget.
type targetEntry struct {
	key   []byte
	class Class
}

// mergeTargets consumes sorted lists.
func mergeTargets(lists [][]targetEntry) packed.Map {
	var builder packed.Builder
	for {
		var first *[]targetEntry
		for index, list := range lists {
			if len(list) > 0 && (first == nil || bytes.Compare(list[0].key, (*first)[0].key) < 0) {
				first = &lists[index]
			}
		}
		if first == nil {
			return builder.GetMap()
		}
		builder.Append((*first)[0].key, []byte{byte((*first)[0].class)})
		*first = (*first)[1:]
	}
}

// startsWithIdentity tells a result of Encode from one of the generated encoder, in which the version follows the id.
func startsWithIdentity(data []byte) bool {
	number, _, idBytes := protowire.ConsumeField(data)
	return number == idField && idBytes > 0 && idBytes < len(data) && data[idBytes] != versionTag
}

// readID relies on the id being the first field.
func readID(data []byte) []byte {
	_, _, id := consumeField(&data)
	return id
}

// appendTarget is GetTarget without an allocation.
func (h *Header) appendTarget(target []byte) []byte {
	if len(h.ChargerID) > 0 {
		return append(append(append(target, 'c'), h.ChargerID...), '/')
	}
	return append(append(append(target, 'd'), h.DepotID...), '/')
}

// groups sorts the entries of a boundary table. They arrive in id order, so only their positions need sorting.
type groups struct {
	byKey map[int64]*group
}

// group has each entry's id and value, each after a byte with its length.
type group []byte

func (g *groups) addGroup(position int64) *group {
	if g.byKey == nil {
		g.byKey = map[int64]*group{}
	}
	g.byKey[position] = new(group)
	return g.byKey[position]
}

func (g *group) addEntry(id []byte, value string) {
	*g = append(append(append(append(*g, byte(len(id))), id...), byte(len(value))), value...)
}

func (g *group) takeString() (content []byte) {
	length := int((*g)[0])
	content, *g = (*g)[1:1+length], (*g)[1+length:]
	return content
}

// buildBoundaryTable takes the groups of consecutive ranges of ids.
func buildBoundaryTable(shards []groups) packed.Map {
	var positions []int64
	for _, part := range shards {
		positions = slices.AppendSeq(positions, maps.Keys(part.byKey))
	}
	slices.Sort(positions)
	var builder packed.Builder
	var key []byte
	for _, position := range slices.Compact(positions) {
		key = appendPosition(key[:0], position)
		for _, part := range shards {
			for entries := part.byKey[position]; entries != nil && len(*entries) > 0; {
				key = append(key[:positionBytes], entries.takeString()...)
				builder.Append(key, entries.takeString())
			}
		}
	}
	return builder.GetMap()
}
