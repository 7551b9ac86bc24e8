package topologycsv_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
)

const northYAML = `depots:
- id: north
  time_zone: Europe/Berlin
  labels: {region: east}
  circuits:
  - {id: transformer, rating_amps: 2000}
  - {id: panel-1, parent: transformer, rating_amps: 400}
  - {id: circuit-1, parent: panel-1, rating_amps: 32}
  chargers:
  - {id: 007, circuit: panel-1, max_amps: 16, fallback_amps: 6, phases: [2]}
  - {id: north-001, circuit: circuit-1, max_amps: 32, fallback_amps: 6, phases: [1, 2, 3]}
  - {id: north-002, circuit: circuit-1, max_amps: 32}`

func editSample(t *testing.T, replacements ...string) string {
	data, err := os.ReadFile("testdata/north.csv")
	require.NoError(t, err)
	return strings.NewReplacer(replacements...).Replace(string(data))
}

func TestSheetAsExcelSavesItEqualsTheYAMLForm(t *testing.T) {
	expected, err := topology.Parse([]byte(northYAML))
	require.NoError(t, err)
	unicodeText, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(editSample(t, ",", "\t", "\n", "\r\n"))
	require.NoError(t, err)
	german, err := charmap.Windows1252.NewEncoder().String(editSample(t, ",", ";", "32.5", "32,5", "2000", "2.000,0"))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":                 editSample(t),
		"CSV UTF-8":             "\uFEFF" + editSample(t, "\n", "\r\n"),
		"Macintosh":             editSample(t, "\n", "\r"),
		"Unicode text":          unicodeText,
		"German":                "sep=;\n" + german,
		"title and gaps":        "Wiring of \"north\",,\n,,\n" + editSample(t, "\n", ",,\n,,,\n"),
		"typed header":          editSample(t, "max_amps", "Max. Amps (A)", "depot", " Depot ", "time_zone", "Time zone"),
		"units":                 editSample(t, "2000", "2\u00A0000 A", ",16,", ", 16A ,", "L1 L2 L3", `"l1,l2,l3"`),
		"titles with values":    "Depot,north\nRevision,3,,January 2026,,\n" + editSample(t),
		"note of several lines": editSample(t, "by the gate, left", "by the gate,\nleft, low"),
		"merged cells":          editSample(t, "north,,,", ",,,", "panel-1,32.5,north-002", ",,north-002"),
	} {
		t.Run(name, func(t *testing.T) {
			fleet, err := topologycsv.Parse([]byte(text))
			require.NoError(t, err)
			assert.Equal(t, expected.Depots, fleet.Depots)
			require.Len(t, fleet.Notices, 1)
			assert.Contains(t, fleet.Notices[0], "rounded down to 32")
		})
	}
}

func TestAmbiguousOrWrongSheetIsRefusedWithItsLine(t *testing.T) {
	for expected, replacements := range map[string][]string{
		`line 3: phases "3": is ambiguous`:                                                     {",L2,", ",3,"},
		`line 3: phases "L1-L3": is ambiguous`:                                                 {",L2,", ",L1-L3,"},
		`line 3: phases "01-Feb": must list phases`:                                            {",L2,", ",01-Feb,"},
		`line 2: rating_amps "2,000": is ambiguous`:                                            {"2000", `"2,000"`},
		`line 3: charger "1.23E+11": is a number whose`:                                        {"007", "1.23E+11"},
		`line 1: column "phase": is unknown`:                                                   {"phases", "phase"},
		`line 1: column "max_amps": appears twice`:                                             {"fallback_amps", "max_amps"},
		`line 5: rating_amps "63": differs from the value`:                                     {"32.5,north-002", "63,north-002"},
		`line 5: charger "north-002": needs its circuit`:                                       {"circuit-1,panel-1,32.5,north-002", ",,,north-002"},
		`line 3: max_amps "16": belongs to a charger`:                                          {"007", ""},
		`line 4: cell "left": is in a column without a name`:                                   {`"`, ""},
		`line 2: labels "region=s` + "\uFFFD" + `d": is not UTF-8`:                             {"east", "s\xfcd"},
		`line 3: depots[0].circuits[1].parent "trafo": depot north`:                            {"panel-1,transformer", "panel-1,trafo"},
		`line 3: depots[0].chargers[0].max_amps "11 kW": may be a power only for a DC station`: {",16,", ",11 kW,"},
		`line 1: found no header row`:                                                          {"depot", "site"},
	} {
		_, err := topologycsv.Parse([]byte(editSample(t, replacements...)))
		assert.ErrorContains(t, err, expected)
	}
}

func TestRangeOfPhasesIsRefusedInEverySpelling(t *testing.T) {
	for _, cell := range []string{"L1 - L3", "1 - 3", "L1 -L3", "l1- 3", "L1--L3", "L3-L1", "1-L3", "1/3", "3 / 1"} {
		_, err := topologycsv.Parse([]byte(editSample(t, ",L2,", ","+cell+",")))
		assert.ErrorContains(t, err, "is ambiguous", cell)
	}
	for cell, phaseCount := range map[string]int{"L1 L3": 2, "L1/L3": 2, "1+3": 2, "L1 - L2": 2, "L1-L2-L3": 3, "L1-L3-L2": 3, "1/2/3": 3} {
		fleet, err := topologycsv.Parse([]byte(editSample(t, ",L2,", ","+cell+",")))
		require.NoError(t, err, cell)
		assert.Len(t, fleet.Depots[0].Chargers[0].Phases, phaseCount, cell)
	}
}

func TestLabelsWithoutASeparatorAreRefused(t *testing.T) {
	_, err := topologycsv.Parse([]byte(editSample(t, "region=east", "region=east zone=1")))
	assert.ErrorContains(t, err, `line 2: labels "region=east zone=1": is ambiguous`)
}

func TestNoDataRowIsDropped(t *testing.T) {
	const header = "depot,circuit,rating_amps,notes\n"
	for sheet, expected := range map[string]string{
		"airport,main,32,\n" + header + "north,main,32,":                           "line 1: this row is above the header in line 2",
		"Wiring\n,panel,32 A,\n" + header + "north,main,32,":                       "line 2: this row is above the header in line 3",
		"airport,main,32,2\" pipe\n" + header + "north,main,32,":                   "line 1: this row is above the header in line 2",
		"airport,main,\"2,000\",\n" + header + "north,main,32,":                    "line 1: this row is above the header in line 2",
		"airport,main,a-1\ndepot,circuit,charger\nnorth,main,n-1":                  "line 1: this row is above the header in line 2",
		"dpot,circuit,rating_amps\nairport,main,32\n" + header + "north,main,32,":  "line 2: this row is above the header in line 3",
		"depot;circuit;rating_amps\nairport;main;32\n" + header + "north,main,32,": "line 2: this row is above the header in line 3",
		header + "east,main,32,new\nnorth,main,32,\"\nsouth,main,32,\"":            "line 3: a quoted cell",
		header + "north,main,32,\"\nwest,main,32\nsouth,main,32,2\"":               "line 2: a quoted cell",
		"depot;notes;circuit;rating_amps\nnorth;\";main;32\nsouth;\";main;63":      "line 2: a quoted cell",
		"port,Europe/Berlin,,\ndepot,time_zone,circuit,rating_amps\nport,,main,32": "line 1: this row is above the header in line 2",
		"depot,labels,circuit,notes\nyard,,main,\"\nport,region=east,,2\"":         "line 2: a quoted cell",
	} {
		_, err := topologycsv.Parse([]byte(sheet))
		assert.ErrorContains(t, err, expected, sheet)
	}
}

func TestDittoMarksMergeNoCells(t *testing.T) {
	for _, sheet := range []string{
		"depot,circuit,description,notes,rating_amps,max_base_load_amps\nyard,main,\",\",100,30",
		"depot;circuit;description;notes;rating_amps;max_base_load_amps\nyard;main; \" ; \";100;30",
		"depot\tcircuit\tdescription\tparent\tnotes\trating_amps\tmax_base_load_amps\nyard\tmain\t\"\t\t\"\t100\t30",
		"depot,circuit,rating_amps,notes\nyard,main,400,\"\nport,,,\"",
	} {
		_, err := topologycsv.Parse([]byte(sheet))
		assert.ErrorContains(t, err, "line 2: a quoted cell starts and ends with a separator", sheet)
	}
}

func TestTitlesAndNotesAreNotTakenForRows(t *testing.T) {
	fleet, err := topologycsv.Parse([]byte("Revision,3,,,January 2026\ndepot,voltage,circuit,rating_amps,notes\n" +
		"north,,main,32,\"\nchecked\n\"\neast,,main,16,\"red, green,\"\nwest,,main,16,\"\"\"\"\n"))
	require.NoError(t, err)
	assert.Len(t, fleet.Depots, 3)
}

func TestLabelsWithoutSeparatorAreRefused(t *testing.T) {
	for _, labels := range []string{"region= zone=1", "region=east|zone=1"} {
		_, err := topologycsv.Parse([]byte("depot,labels,circuit,rating_amps\nnorth," + labels + ",main,32"))
		assert.ErrorContains(t, err, "separate labels by semicolons", labels)
	}
}

func TestColumnsOfAnOCPPModel(t *testing.T) {
	fleet, err := topologycsv.Parse([]byte("depot,circuit,rating_amps,charger,max_amps,protocol,ocpp.trust\nnorth,main,63,a,32,OCPP,acknowledged\n"))
	require.NoError(t, err)
	assert.Equal(t, topology.Trust("acknowledged"), fleet.Depots[0].Chargers[0].OCPP.Trust)
	assert.Equal(t, []string{"every charger of depot north has a fallback_amps of 0, so no vehicle there charges during an uplink outage"}, fleet.ListWarnings())

	fleet.Depots[0].Chargers[0].FallbackAmps = 6
	assert.Empty(t, fleet.ListWarnings())
}

func TestBooleanMayBeInTheLanguageOfTheSpreadsheet(t *testing.T) {
	for cell, expected := range map[string]bool{"WAHR": true, "FALSCH": false, "VRAI": true, "FAUX": false, "ONWAAR": false, "FAŁSZ": false} {
		fleet, err := topologycsv.Parse([]byte("depot;circuit;rating_amps;charger;max_amps;planned\nnorth;main;63;n1;16;" + cell))
		require.NoError(t, err, cell)
		assert.Equal(t, expected, fleet.Depots[0].Chargers[0].Planned, cell)
	}
}
