package topology_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const validFile = `# Two circuits.
depots:
  - id: 007
    time_zone: Europe/Berlin
    labels: {region: east, floor: 1.50}
    circuits:
      - {id: main, rating_amps: 0100}
      - {id: left, parent: main, rating_amps: 12}
    chargers:
      - {id: a, circuit: left, max_amps: 32, fallback_amps: 6}
      - {id: b, circuit: left, max_amps: 16, fallback_amps: 6, phases: [2]}
`

var validFleet = &topology.Fleet{Depots: []topology.Depot{{
	ID: "007", TimeZone: "Europe/Berlin", Labels: map[string]string{"region": "east", "floor": "1.50"},
	Circuits: []topology.Circuit{{ID: "main", RatingAmps: 100}, {ID: "left", Parent: "main", RatingAmps: 12}},
	Chargers: []topology.Charger{
		{ID: "a", Circuit: "left", MaxAmps: 32, FallbackAmps: 6},
		{ID: "b", Circuit: "left", MaxAmps: 16, FallbackAmps: 6, Phases: []int{2}},
	},
}}}

func TestParseReadsEveryEncoding(t *testing.T) {
	encodeUTF16 := func(order unicode.Endianness) string {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(validFile)
		require.NoError(t, err)
		return encoded
	}
	indentedJSON, err := json.MarshalIndent(validFleet, "", "\t")
	require.NoError(t, err)
	for name, file := range map[string]string{
		"plain":            validFile,
		"BOM and CRLF":     "\uFEFF" + strings.ReplaceAll(validFile, "\n", "\r\n"),
		"UTF-16LE":         encodeUTF16(unicode.LittleEndian),
		"UTF-16BE":         encodeUTF16(unicode.BigEndian),
		"document markers": "---\n" + validFile + "---\n",
		"JSON with BOM":    "\uFEFF" + string(indentedJSON),
		"commented JSON":   "# exported\n" + strings.ReplaceAll(string(indentedJSON), "\t", " "),
		"merge key":        strings.NewReplacer("{id: a,", "&van {id: a,", "b, circuit: left, max_amps: 16, fallback_amps: 6", "b, <<: *van, max_amps: 16").Replace(validFile),
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := topology.Parse([]byte(file))
			require.NoError(t, err)
			assert.Equal(t, validFleet, actual)
		})
	}
}

func TestParseNamesFieldValueAndLine(t *testing.T) {
	for _, test := range []struct {
		name, old, replacement string
		field, value           string
		line                   int
		message                string
	}{
		{"missing rating", ", rating_amps: 0100", "", "circuits[0].rating_amps", "", 7, "is required"},
		{"null rating", "0100", "null", "circuits[0].rating_amps", "null", 7, "needs a value"},
		{"rating with a thousands point", "0100", "2.000", "circuits[0].rating_amps", "2.000", 7, "ambiguous"},
		{"overflowing rating", "0100", "4294967396", "circuits[0].rating_amps", "4294967396", 7, "32-bit"},
		{"negative rating", "0100", "-1", "circuits[0].rating_amps", "-1", 7, "from 0 to 100000"},
		{"oversized charger", "max_amps: 32", "max_amps: 1001", "chargers[0].max_amps", "1001", 10, "from 0 to 1000"},
		{"missing maximum", "max_amps: 32, ", "", "chargers[0].max_amps", "", 10, "is required"},
		{"maximum below minimum", "max_amps: 32", "max_amps: 5", "chargers[0].max_amps", "5", 10, "below min_amps"},
		{"null fallback", "fallback_amps: 6}", "fallback_amps: ~}", "chargers[0].fallback_amps", "~", 10, "omit the key"},
		{"fallback below minimum", "fallback_amps: 6}", "fallback_amps: 5}", "chargers[0].fallback_amps", "5", 10, "min_amps (6)"},
		{"fallback above maximum", "fallback_amps: 6}", "fallback_amps: 33}", "chargers[0].fallback_amps", "33", 10, "max_amps (32)"},
		{"fallbacks above rating", "rating_amps: 12", "rating_amps: 11", "circuits[1].rating_amps", "11", 8, "12 A on phase 2"},
		{"fallbacks above ancestor", "0100", "11", "circuits[0].rating_amps", "11", 7, "12 A on phase 2"},
		{"unknown key", "parent:", "Parent:", "circuits[1].Parent", "main", 8, "unknown field"},
		{"duplicate key", "rating_amps: 12", "rating_amps: 12, rating_amps: 13", "circuits[1].rating_amps", "13", 8, "duplicate key"},
		{"duplicate label", "floor", "region", "labels.region", "1.50", 5, "duplicate key"},
		{"missing parent", "parent: main", "parent: x", "circuits[1].parent", "x", 8, "no such circuit"},
		{"two roots", "parent: main, ", "", "circuits[1].id", "left", 8, "one root"},
		{"cycle", "id: main,", "id: main, parent: left,", "circuits[0].parent", "left", 7, "cycle"},
		{"own parent", "parent: main", "parent: left", "circuits[1].parent", "left", 8, "cycle"},
		{"duplicate circuit", "id: left", "id: main", "circuits[1].id", "main", 8, "duplicate"},
		{"duplicate charger", "id: b", "id: a", "chargers[1].id", "a", 11, "duplicate"},
		{"unknown circuit", "circuit: left", "circuit: x", "chargers[0].circuit", "x", 10, "no such circuit"},
		{"bad id", "id: a", "id: a/b", "chargers[0].id", "a/b", 10, "letters, digits"},
		{"phase out of range", "[2]", "[4]", "chargers[1].phases", "[4]", 11, "from 1 to 3"},
		{"repeated phase", "[2]", "[2, 2]", "chargers[1].phases", "[2 2]", 11, "distinct"},
		{"no phases", "[2]", "[]", "chargers[1].phases", "[]", 11, "at least one"},
		{"unknown time zone", "Berlin", "Atlantis", "time_zone", "Europe/Atlantis", 4, "IANA"},
		{"host time zone", "Europe/Berlin", "Local", "time_zone", "Local", 4, "IANA"},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, err := topology.Parse([]byte(strings.Replace(validFile, test.old, test.replacement, 1)))
			var actual *invalid.Error
			require.ErrorAs(t, err, &actual)
			assert.Equal(t, "depots[0]."+test.field, actual.Field)
			assert.Equal(t, test.value, actual.Value)
			assert.Equal(t, test.line, actual.Line)
			assert.Contains(t, actual.Message, test.message)
		})
	}
}

func TestFallbacksOnDifferentPhasesDoNotAddUp(t *testing.T) {
	file := strings.NewReplacer("rating_amps: 12", "rating_amps: 6", "fallback_amps: 6}", "fallback_amps: 6, phases: [1, 3]}").Replace(validFile)
	_, err := topology.Parse([]byte(file))
	assert.NoError(t, err)
}

func TestValidateRefusesIDsRepeatedAcrossDepots(t *testing.T) {
	fleet := topology.Fleet{Depots: []topology.Depot{validFleet.Depots[0], validFleet.Depots[0]}}
	assert.ErrorContains(t, fleet.Validate(), `depots[1].id "007": duplicate depot id`)
	fleet.Depots[1].ID = "south"
	assert.ErrorContains(t, fleet.Validate(), `depots[1].chargers[0].id "a": duplicate charger id; it is already in depot 007`)
}

func TestValidateLimitsDepthAndSize(t *testing.T) {
	depot := topology.Depot{ID: "deep", Circuits: []topology.Circuit{{ID: "1"}}}
	for level := 2; level <= topology.MaxDepth+1; level++ {
		require.NoError(t, depot.Validate())
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: fmt.Sprint(level), Parent: fmt.Sprint(level - 1)})
	}
	assert.ErrorContains(t, depot.Validate(), "depth limit of 32")
	depot.Chargers = make([]topology.Charger, topology.MaxChargersPerDepot+1)
	assert.ErrorContains(t, depot.Validate(), "has 10001 chargers")
}

func FuzzParse(f *testing.F) {
	encoded, err := json.Marshal(validFleet)
	require.NoError(f, err)
	f.Add(encoded)
	f.Add([]byte(validFile))
	f.Add([]byte("depots: [&a {<<: [*a, *a]}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fleet, err := topology.Parse(data)
		if err != nil {
			require.IsType(t, &invalid.Error{}, err)
			return
		}
		exported, err := json.Marshal(fleet)
		require.NoError(t, err)
		reparsed, err := topology.Parse(exported)
		require.NoError(t, err)
		reexported, err := json.Marshal(reparsed)
		require.NoError(t, err)
		require.Equal(t, exported, reexported)
	})
}

func BenchmarkParse60000Chargers(b *testing.B) {
	var file strings.Builder
	file.WriteString("depots:\n")
	for depot := range 400 {
		fmt.Fprintf(&file, "  - id: d%d\n    circuits: [{id: main, rating_amps: 2000}]\n    chargers:\n", depot)
		for charger := range 150 {
			fmt.Fprintf(&file, "      - {id: d%d-%d, circuit: main, max_amps: 32, fallback_amps: 6}\n", depot, charger)
		}
	}
	fleet, err := topology.Parse([]byte(file.String()))
	require.NoError(b, err)
	encoded, err := json.Marshal(fleet)
	require.NoError(b, err)
	for name, data := range map[string][]byte{"YAML": []byte(file.String()), "JSON": encoded} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := topology.Parse(data)
				require.NoError(b, err)
			}
		})
	}
}

func TestParseListsAllErrorsAndAcceptsEVSEIDs(t *testing.T) {
	file := strings.NewReplacer("id: a", "id: DE*VLT*E1#2", "0100", "100.5", "max_amps: 32", "max_amps: 32.0").Replace(validFile)
	fleet, err := topology.Parse([]byte(file))
	require.NoError(t, err)
	assert.Equal(t, "DE*VLT*E1#2", fleet.Depots[0].Chargers[0].ID)
	assert.Equal(t, []string{`line 7: depots[0].circuits[0].rating_amps "100.5": rounded down to 100`}, fleet.Notices)

	file = strings.NewReplacer("Berlin", "Atlantis", "0100", "many", "parent: main", "parent: x", "id: a", "id: a/b", "[2]", "[0]").Replace(validFile)
	_, err = topology.Parse([]byte(file))
	var first *invalid.Error
	require.ErrorAs(t, err, &first)
	var fields []string
	for _, each := range first.ListAll() {
		fields = append(fields, strings.TrimPrefix(each.Field, "depots[0]."))
	}
	assert.ElementsMatch(t, []string{"time_zone", "circuits[0].rating_amps", "circuits[1].parent", "chargers[0].id", "chargers[1].phases"}, fields)
}
