package operator

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func parseRule(t *testing.T, fields string) *client.Rule {
	t.Helper()
	file, err := rules.Parse([]byte("rules: [{id: r, " + fields + "}]"))
	require.NoError(t, err)
	return &file.Rules[0].Rule
}

func TestDescribeLoosening(t *testing.T) {
	const (
		safety = "tier: safety, scope: {depot: a}, "
		capped = safety + "max_amps: 10"
		night  = capped + ", daily: {start: '22:00', end: '06:00'}"
		march  = capped + ", start_time: '2027-03-01T00:00:00Z', end_time: '2027-04-01T00:00:00Z'"
	)
	for _, test := range []struct{ old, requested, expected string }{
		{capped, safety + "max_amps: 9, max_percent: 50", ""},
		{night, capped, ""},
		{night, capped + ", daily: {start: '21:00', end: '07:00'}", ""},
		{march, capped + ", start_time: '2027-03-01T01:00:00+01:00'", ""},
		{"tier: utility, scope: {depot: a}, max_amps: 1", capped, ""},
		{capped, safety + "max_amps: 11", "raises max_amps from 10 to 11"},
		{capped, safety + "max_percent: 0", "removes max_amps"},
		{capped, "tier: operator, scope: {depot: a}, max_amps: 10", "tier"},
		{capped, "tier: safety, scope: {depot: a, circuit: c}, max_amps: 10", "scope"},
		{capped, night, "schedule"},
		{capped, march, "schedule"},
		{night, capped + ", daily: {start: '22:00', end: '05:59'}", "schedule"},
		{march, capped + ", start_time: '2027-03-02T00:00:00Z'", "schedule"},
		{march, capped + ", end_time: '2027-03-31T00:00:00Z'", "schedule"},
	} {
		actual := describeLoosening(parseRule(t, test.old), parseRule(t, test.requested))
		assert.Equal(t, test.expected == "", actual == "", "%+v: %s", test, actual)
		assert.Contains(t, actual, test.expected)
	}
}

func TestRuleBatchRequiresTheComparedVersions(t *testing.T) {
	low, high := *parseRule(t, "tier: safety, scope: {fleet: true}, max_amps: 1"), *parseRule(t, "tier: safety, scope: {fleet: true}, max_amps: 2")
	stored := []client.RuleEntry{{ID: "same", Version: 1, Rule: low}, {ID: "raised", Version: 2, Rule: low}, {ID: "absent", Version: 3, Rule: low}}
	requested := []client.RuleEntry{{ID: "same", Rule: low}, {ID: "raised", Rule: high}, {ID: "new", Rule: high}}

	assert.Empty(t, newRuleBatch(diffRules(stored, requested, false)).Delete)
	changes := diffRules(stored, requested, true)
	expected := client.RuleBatch{Put: requested[1:], Delete: []string{"absent"}, IfVersions: map[string]uint64{"raised": 2, "new": 0, "absent": 3}}
	assert.Equal(t, expected, newRuleBatch(changes))
	assert.ErrorContains(t, checkLoosening(changes, []string{"raised"}), "--loosen-safety-rule absent")
	assert.NoError(t, checkLoosening(changes, []string{"raised", "absent"}))
}

const storedTopology = `depots:
- id: '007'
  labels: {empty: '', number: '1.0', text: 'a, b: #c', word: 'null'}
  circuits: [{id: main, rating_amps: 99}, {id: left, parent: main, rating_amps: 50}, {id: leaf, parent: left, rating_amps: 50}]
  chargers:
  - {id: below, circuit: leaf, max_amps: 32}
  - {id: gone, circuit: main, max_amps: 32}
  - {id: raised, circuit: main, max_amps: 16}
  - {id: rephased, circuit: main, max_amps: 32, phases: [1]}
  - {id: same, circuit: main, max_amps: 32}
`

func TestDiffTopologyFindsWhatDrains(t *testing.T) {
	stored, err := topology.Parse([]byte(storedTopology))
	require.NoError(t, err)
	requested, err := topology.Parse([]byte(storedTopology))
	require.NoError(t, err)
	depot := &requested.Depots[0]
	depot.Circuits[2].Parent = "main"
	depot.Chargers[1].ID = "new"
	depot.Chargers[2].MaxAmps = 32
	depot.Chargers[3].Phases = []int{2}
	depot.Chargers[4].Phases, depot.Chargers[4].MinAmps = []int{3, 2, 1}, new(int32(topology.DefaultMinAmps))

	var actual [][]any
	for _, change := range diffTopology(stored, requested) {
		actual = append(actual, []any{change.ID, change.Action, change.Drains})
	}
	assert.Equal(t, [][]any{
		{"leaf", actionChange, false}, {"below", actionMove, true}, {"gone", actionRemove, true},
		{"new", actionAdd, false}, {"raised", actionChange, false}, {"rephased", actionMove, true},
	}, actual)
}

// 'topology apply' would not save a change of a field that the diff lacks.
func TestDiffTopologyComparesEachField(t *testing.T) {
	stored, err := topology.Parse([]byte(storedTopology))
	require.NoError(t, err)
	compared := []string{"id", "circuits", "chargers"}
	for _, element := range indexElements(&stored.Depots[0]) {
		for _, attribute := range slices.Concat(element.wiring, element.settings) {
			compared = append(compared, attribute.name)
		}
	}
	for _, element := range []any{client.Depot{}, client.Circuit{}, client.Charger{}} {
		for field := range reflect.TypeOf(element).Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() {
				assert.Contains(t, compared, name)
			}
		}
	}
}

func TestDiffTopologyNamesOCPPFieldsAsAFileDoes(t *testing.T) {
	newFleet := func(model *topology.OCPPModel) *client.Fleet {
		return &client.Fleet{Depots: []client.Depot{{Chargers: []client.Charger{{ID: "bus", Protocol: topology.ProtocolOCPP, OCPP: model}}}}}
	}
	changes := diffTopology(newFleet(nil), newFleet(&topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitAmps}))
	require.Len(t, changes, 1)
	assert.Equal(t, `ocpp {} -> {"trust":"leased"}`, changes[0].Detail)
}

func TestExportedTopologyParsesToTheSameFleet(t *testing.T) {
	expected, err := topology.Parse([]byte(storedTopology))
	require.NoError(t, err)
	for _, isJSON := range []bool{false, true} {
		var output bytes.Buffer
		p := printer{command: new(cobra.Command), isJSON: isJSON}
		p.command.SetOut(&output)
		require.NoError(t, printDocument(&p, expected.Depots, 1, func(depots []topology.Depot) any { return topology.Fleet{Depots: depots} }))
		actual, err := topology.Parse(output.Bytes())
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}
