package topologycsv_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
)

// fullSheet has each column's name, and its cells in the rows of a root circuit and of a charger on a panel.
var fullSheet = [][3]string{
	{"depot", "north", "north"}, {"circuit", "main", "panel"}, {"charger", "", "bus"},
	{"time_zone", "Europe/Berlin"}, {"labels", "region=east"}, {"reserve_standby", "yes"}, {"voltage", "277 V"},
	{"parent", "", "main"}, {"rating_amps", "400", "250"}, {"max_base_load_amps", "150", "20"}, {"max_overload_percent", "", "13 %"},
	{"max_amps", "", "80"}, {"min_amps", "", "12"}, {"fallback_amps", "", "12"}, {"phases", "", "L1 L2"}, {"protocol", "", "OCPP"}, {"planned", "", "yes"},
	{"settle_seconds", "", "20"}, {"min_pause_seconds", "", "90"}, {"min_increase_interval_seconds", "", "45"}, {"hardware_max_amps", "", "100"},
	{"ocpp_trust", "", "Leased"}, {"ocpp_lease_seconds", "", "1 200 s"}, {"ocpp_reply_timeout_seconds", "", "90"}, {"ocpp_unit", "", "W"},
	{"ocpp_output", "", "DC"}, {"ocpp_efficiency_percent", "", "85%"}, {"ocpp_connectors", "", "2"}, {"ocpp_limit_mode", "", "station"}, {"ocpp_firmware_version", "", "1.10"},
	{"offline_percent", "80 %"}, {"site_node", "yes"}, {"offline_amps", "", "200 A"},
	{"max_overload_seconds", "", "1220 s"}, {"max_export_amps", "", "40 A"}, {"meter_period_seconds", "", "15 s"},
	{"resume_id_tag", "DEPOT"}, {"ocpp_resume_id_tag", "", "BUS"}, {"ocpp_keeps_transaction_at_zero", "", "yes"},
}

func formatSheet(columns [][3]string) []byte {
	var rows [3]string
	for _, column := range columns {
		for index, cell := range column {
			rows[index] += cell + ","
		}
	}
	return []byte(strings.Join(rows[:], "\n"))
}

func parseFullSheet(t *testing.T) []topology.Depot {
	fleet, err := topologycsv.Parse(formatSheet(fullSheet))
	require.NoError(t, err)
	return fleet.Depots
}

func TestEachFieldHasAColumn(t *testing.T) {
	depot := parseFullSheet(t)[0]
	for _, element := range []any{depot, depot.Circuits[1], depot.Chargers[0], *depot.Chargers[0].OCPP} {
		for field, value := range reflect.ValueOf(element).Fields() {
			assert.False(t, field.IsExported() && value.IsZero(), field.Name)
		}
	}
}

func TestSheetKeepsTheValuesOfTheColumnsThatItLacks(t *testing.T) {
	const idColumnCount = 3
	sheets := [][][3]string{fullSheet[:idColumnCount-1], fullSheet[:idColumnCount]}
	for index := idColumnCount; index < len(fullSheet); index++ {
		sheets = append(sheets, slices.Delete(slices.Clone(fullSheet), index, index+1))
	}
	for _, sheet := range sheets {
		fleet, err := topologycsv.ParseUpdate(formatSheet(sheet), parseFullSheet(t))
		require.NoError(t, err, sheet)
		assert.Equal(t, parseFullSheet(t), fleet.Depots, sheet)
	}
}

func TestSheetChangesTheColumnsThatItHas(t *testing.T) {
	stored := parseFullSheet(t)
	stored[0].Chargers[0].HardwareMaxAmps = 0
	parseDepot := func(sheet string) topology.Depot {
		fleet, err := topologycsv.ParseUpdate([]byte(sheet), stored)
		require.NoError(t, err)
		return fleet.Depots[0]
	}
	assert.Zero(t, parseDepot("depot,circuit,max_base_load_amps\nnorth,main,\nnorth,panel,5").Circuits[0].MaxBaseLoadAmps)

	moved := parseDepot("depot,circuit,rating_amps,charger,max_amps\nsouth,main,100,bus,40\nsouth,main,100,van,16")
	assert.Nil(t, moved.Voltage)
	assert.Equal(t, []topology.Circuit{{ID: "main", RatingAmps: 100}}, moved.Circuits)
	assert.EqualValues(t, 80, moved.Chargers[0].HardwareMaxAmps)
	assert.Equal(t, topology.Charger{ID: "van", Circuit: "main", MaxAmps: 16}, moved.Chargers[1])

	stored = parseFullSheet(t)
	native := parseDepot("depot,circuit,charger,protocol\nnorth,main,bus,native").Chargers[0]
	assert.Nil(t, native.OCPP)
	assert.Zero(t, native.HardwareMaxAmps)
}
