package ruleset

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

const (
	// originMicros is in 2027, and spanMicros is three days.
	originMicros = 1_800_000_000_000_000
	spanMicros   = 3 * rules.MinutesPerDay * microsPerMinute
)

var testOffsets = []int32{0, 3600, 20_700, -34_200}

func newRandomRule(random *rand.Rand) *wire.Rule {
	scopes := []*wire.Scope{
		{Fleet: true}, {Labels: map[string]string{"region": "north"}}, {Depot: fmt.Sprint("d", random.IntN(12))},
		{Depot: "d1", Circuit: "main"}, {Charger: fmt.Sprint("c", random.IntN(12))},
	}
	rule := &wire.Rule{
		Id: fmt.Sprint("rule-", random.IntN(600)), Version: 1 + random.Uint64N(300), Tier: string(Tiers[random.IntN(len(Tiers))]),
		Scope: scopes[random.IntN(len(scopes))], MaxAmps: new(random.Int32N(32)),
	}
	if random.IntN(2) == 0 {
		rule.StartUnixMicros = new(originMicros + random.Int64N(spanMicros/2))
	}
	if random.IntN(2) == 0 {
		rule.EndUnixMicros = new(originMicros + spanMicros/2 + random.Int64N(spanMicros/2))
	}
	if random.IntN(2) == 0 {
		formatTime := func() string { return fmt.Sprintf("%02d:%02d", random.IntN(24), 15*random.IntN(4)) }
		rule.Daily = &wire.DailyWindow{Start: formatTime(), End: formatTime(), Weekdays: [][]string{nil, {"fri", "sun"}}[random.IntN(2)]}
	}
	return rule
}

// newRandomSet returns a set after creations, replacements and deletions, and its rules by id.
func newRandomSet(random *rand.Rand) (*Set, map[string]*wire.Rule) {
	set, saved := &Set{}, map[string]*wire.Rule{}
	for range 20 {
		set.AdvanceEnds(originMicros + random.Int64N(spanMicros))
		var edits []Edit
		for range 100 {
			rule := newRandomRule(random)
			edit := Edit{Old: saved[rule.Id]}
			if delete(saved, rule.Id); edit.Old == nil || random.IntN(3) > 0 {
				edit.New, saved[rule.Id] = rule, rule
				edit.Encoded, _ = Encode(rule)
			}
			edits = append(edits, edit)
		}
		set.ApplyAll(slices.Values(edits))
	}
	return set, saved
}

func listEntries(entries *packed.Map) (list []string) {
	for key, value := range entries.Ascend("") {
		found, _ := entries.Get(string(key))
		list = append(list, fmt.Sprintf("%q=%q,%q", key, value, found))
	}
	return list
}

func TestLoadBuildsTheSameIndexesAsEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edited, saved := newRandomSet(random)
	var encoded [][]byte
	for _, rule := range saved {
		// Earlier releases stored the generated encoding.
		data, err := rule.MarshalVT()
		require.NoError(t, err)
		if random.IntN(2) == 0 {
			reordered, _ := Encode(rule)
			data = []byte(reordered)
			require.Equal(t, rule.GetSchedule(), ReadHeader(data).Schedule)
		}
		encoded = append(encoded, data)
	}
	loaded, err := Load(encoded)
	require.NoError(t, err)
	loaded.AdvanceEnds(edited.boundaries.endedMicros)

	require.Equal(t, len(saved), loaded.GetLength())
	require.Equal(t, edited.GetCounts(), loaded.GetCounts())
	require.Equal(t, edited.GetEndedCounts(), loaded.GetEndedCounts())
	require.Equal(t, edited.wide.Keys(), loaded.wide.Keys())
	require.Equal(t, listEntries(&edited.byID), listEntries(&loaded.byID))
	require.Equal(t, listEntries(&edited.byTarget), listEntries(&loaded.byTarget))
	for table := range tableCount {
		require.Equal(t, listEntries(&edited.boundaries.tables[table]), listEntries(&loaded.boundaries.tables[table]), "table %d", table)
	}
}

func TestEveryRuleThatStartsOrEndsIsListed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	set, saved := newRandomSet(random)
	for range 500 {
		from := originMicros + random.Int64N(spanMicros)
		next := set.FindNextBoundary(from, slices.Values(testOffsets))
		require.Greater(t, next, from)
		require.Empty(t, set.ListCrossedIDs([]Move{{from, next - 1}}, slices.Values(testOffsets), false))
		to := []int64{next, from + random.Int64N(spanMicros/20), from - random.Int64N(spanMicros)}[random.IntN(3)]
		listed := map[string]bool{}
		for _, id := range set.ListCrossedIDs([]Move{{from, to}}, slices.Values(testOffsets), false) {
			listed[string(id)] = true
		}
		require.True(t, to != next || len(listed) > 0, "FindNextBoundary returned %d, which is no boundary", next)
		for rule := range maps.Values(saved) {
			for _, offset := range testOffsets {
				if schedule := rule.GetSchedule(); schedule.IsActive(from, offset) != schedule.IsActive(to, offset) {
					require.True(t, listed[rule.Id], "%v changes between %d and %d at offset %d", rule, from, to, offset)
				}
			}
		}
	}
}

func TestEndedRulesFollowTheClockInBothDirections(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	set, saved := newRandomSet(random)
	for range 50 {
		now := originMicros + random.Int64N(spanMicros)
		set.AdvanceEnds(now)
		var expected TierCounts
		var oldest [len(Tiers)]*wire.Rule
		for _, rule := range saved {
			if first := &oldest[GetTierIndex(rule.Tier)]; rule.EndUnixMicros != nil && *rule.EndUnixMicros <= now {
				if expected.AddRule(rule, 1); *first == nil || *rule.EndUnixMicros < *(*first).EndUnixMicros {
					*first = rule
				}
			}
		}
		require.Equal(t, expected, set.GetEndedCounts())
		for tierIndex, rule := range oldest {
			id, _ := set.FindOldestEnded(tierIndex)
			require.Equal(t, rule.GetId(), id)
		}
	}
}
