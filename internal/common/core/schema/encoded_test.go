package schema

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEncodedRuleHasALaterFieldIfAMergeHandlesOne(t *testing.T) {
	newRule := func() *wire.Rule {
		return &wire.Rule{
			Id: "cap", Version: 7, Tier: "safety", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(10)),
			Daily: &wire.DailyWindow{Start: "18:00", End: "20:00"},
		}
	}
	setters := map[string]func(*wire.Rule){
		"":                func(*wire.Rule) {},
		"max_watts":       func(r *wire.Rule) { r.MaxWatts = new(int32(0)) },
		"total_max_amps":  func(r *wire.Rule) { r.TotalMaxAmps = new(int32(0)) },
		"total_max_watts": func(r *wire.Rule) { r.TotalMaxWatts = new(int32(1)) },
		"reason":          func(r *wire.Rule) { r.Reason = "works" },
		"daily.weekdays":  func(r *wire.Rule) { r.Daily.Weekdays = []string{"mon"} },
	}
	require.Len(t, setters, len(ruleFields)+1)
	for name, setField := range setters {
		stored, merger := newRule(), Merger{ClientSchema: Schema1}
		setField(stored)
		encoded, err := stored.MarshalVT()
		require.NoError(t, err)
		merger.MergeRule(stored, newRule())
		assert.Equal(t, name != "", len(merger.Omitted) > 0, name)
		assert.Equal(t, name != "", HasLaterRuleField(encoded), name)
	}
}
