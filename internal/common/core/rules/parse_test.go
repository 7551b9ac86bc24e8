package rules_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

const validFile = `rules:
  - id: 2200
    tier: utility
    scope: {labels: {region: east}}
    max_amps: 0
    daily:
      start: 22:00
      end: 06:00
  - {id: van, tier: operator, scope: {charger: a}, priority: -100, end_time: 2027-03-01T22:00:00Z}
`

func TestParseKeepsZeroAndUnquotedTimes(t *testing.T) {
	actual, err := rules.Parse([]byte(validFile))
	require.NoError(t, err)
	assert.Equal(t, []rules.Entry{
		{ID: "2200", Rule: rules.Rule{
			Tier: rules.TierUtility, Scope: rules.Scope{Labels: map[string]string{"region": "east"}},
			MaxAmps: new(int32(0)), Daily: &rules.DailyWindow{Start: "22:00", End: "06:00"},
		}},
		{ID: "van", Rule: rules.Rule{
			Tier: rules.TierOperator, Scope: rules.Scope{Charger: "a"},
			Priority: new(int32(-100)), EndTime: new(time.Date(2027, 3, 1, 22, 0, 0, 0, time.UTC)),
		}},
	}, actual.Rules)
}

func TestParseNamesFieldValueAndLine(t *testing.T) {
	const safety = "id: r, tier: safety, "
	const fleetCap = safety + "scope: {fleet: true}, max_amps: 1, "
	for _, test := range []struct{ rule, field, value string }{
		{"id: r, tier: urgent, scope: {fleet: true}, max_amps: 1", "tier", "urgent"},
		{"id: van, tier: safety, scope: {fleet: true}, max_amps: 1", "id", "van"},
		{"id: .., tier: safety, scope: {fleet: true}, max_amps: 1", "id", ".."},
		{safety + "max_amps: 1", "scope", ""},
		{safety + "scope: {fleet: false}, max_amps: 1", "scope", ""},
		{safety + "scope: {labels: {}}, max_amps: 1", "scope", ""},
		{safety + "scope: {depot: d, charger: c}, max_amps: 1", "scope", ""},
		{safety + "scope: {circuit: c}, max_amps: 1", "scope.circuit", "c"},
		{safety + "scope: {depot: d, circuit: ''}, max_amps: 1", "scope.circuit", ""},
		{safety + "scope: {depot: d, circuit: null}, max_amps: 1", "scope.circuit", "null"},
		{safety + "scope: {panel: p}, max_amps: 1", "scope.panel", "p"},
		{safety + "scope: {depot: d}", "max_amps", ""},
		{safety + "scope: {depot: d}, max_amps: -1", "max_amps", "-1"},
		{safety + "scope: {depot: d}, max_amps: 100001", "max_amps", "100001"},
		{fleetCap + "max_percent: 101", "max_percent", "101"},
		{fleetCap + "charger_max_amps: null", "charger_max_amps", "null"},
		{fleetCap + "priority: 1", "priority", "1"},
		{fleetCap + "floor_amps: 6", "floor_amps", "6"},
		{"id: r, tier: operator, scope: {fleet: true}, priority: 101", "priority", "101"},
		{fleetCap + "start_time: 2027-03-01", "start_time", "2027-03-01"},
		{fleetCap + "start_time: 2027-03-01T01:00:00+01:00, end_time: 2027-03-01T00:00:00Z", "end_time", "2027-03-01T00:00:00Z"},
		{fleetCap + "end_time: 0001-01-01T00:00:00Z", "end_time", "0001-01-01T00:00:00Z"},
		{fleetCap + "daily: {start: 24:00, end: 06:00}", "daily.start", "24:00"},
		{fleetCap + "daily: {start: 06:00, end: 6:00}", "daily.end", "6:00"},
		{fleetCap + "daily: {start: 1320, end: 06:00}", "daily.start", "1320"},
		{fleetCap + "daily: {start: 22:00, end: 06:00, weekdays: []}", "daily.weekdays", ""},
		{fleetCap + "daily: {start: 22:00, end: 06:00, weekdays: [mon, t]}", "daily.weekdays[1]", "t"},
	} {
		t.Run(test.rule, func(t *testing.T) {
			_, err := rules.Parse([]byte(validFile + "  - {" + test.rule + "}\n"))
			var actual *invalid.Error
			require.ErrorAs(t, err, &actual)
			assert.Equal(t, "rules[2]."+test.field, actual.Field)
			assert.Equal(t, test.value, actual.Value)
			assert.Equal(t, 10, actual.Line)
		})
	}
}

func TestMatchesLabelsNeedsEveryLabel(t *testing.T) {
	scope := rules.Scope{Labels: map[string]string{"region": "east", "solar": ""}}
	assert.True(t, scope.MatchesLabels(map[string]string{"region": "east", "solar": "", "size": "large"}))
	assert.False(t, scope.MatchesLabels(map[string]string{"region": "east"}))
	assert.False(t, scope.MatchesLabels(map[string]string{"region": "west", "solar": ""}))
	assert.False(t, (&rules.Scope{Depot: "north"}).MatchesLabels(scope.Labels))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validFile))
	f.Add([]byte(`{"rules":[{"id":"r","tier":"safety","scope":{"depot":"d","circuit":"c"},"max_percent":5}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := rules.Parse(data)
		if err != nil {
			require.IsType(t, &invalid.Error{}, err)
			return
		}
		exported, err := json.Marshal(file)
		require.NoError(t, err)
		reparsed, err := rules.Parse(exported)
		require.NoError(t, err)
		reexported, err := json.Marshal(reparsed)
		require.NoError(t, err)
		require.Equal(t, exported, reexported)
	})
}

func TestParseAcceptsASpaceBetweenDateAndTime(t *testing.T) {
	file, err := rules.Parse([]byte("rules: [{id: r, tier: utility, scope: {fleet: true}, max_amps: 1, end_time: 2027-03-01 22:00:00+01:00}]"))
	require.NoError(t, err)
	assert.Equal(t, "2027-03-01 21:00:00 +0000 UTC", file.Rules[0].EndTime.UTC().String())
}
