package planningcsv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

var (
	berlin, _ = time.LoadLocation("Europe/Berlin")
	evening   = time.Date(2027, 1, 10, 19, 0, 0, 0, berlin)
	testFleet = Fleet{
		Locations:     map[string]*time.Location{"north": berlin, "south": time.UTC},
		ChargerDepots: map[string]string{"n1": "north", "s1": "south"},
		VehicleDepots: map[string]string{"van-1": "north", "van-2": "north", "van-3": "south"},
	}
)

func resolveRoster(text string, now time.Time) (*ResolvedRoster, error) {
	roster, err := ParseRoster([]byte(text), now)
	if err != nil {
		return nil, err
	}
	return roster.Resolve(DefaultRosterName, testFleet)
}

func listDepartures(t *testing.T, text string, now time.Time) (departures []planning.Departure) {
	t.Helper()
	resolved, err := resolveRoster(text, now)
	require.NoError(t, err, text)
	for _, row := range resolved.Rows {
		departures = append(departures, planning.DecodeDeparture(row.Encode()))
	}
	return departures
}

func TestRosterAsSpreadsheetsSaveItGivesTheSameDepartures(t *testing.T) {
	const clean = "vehicle,charger,arrival,departure,energy_kwh,target_percent\nvan-1,,18:30,06:00,60.5,\n,s1,,06:00,,80\n"
	expected := []planning.Departure{
		{
			ID: "north.van-1.2027-01-11", Depot: "north", Vehicle: "van-1", Roster: DefaultRosterName, EnergyWh: 60_500,
			ArrivalTime: new(time.Date(2027, 1, 10, 17, 30, 0, 0, time.UTC)), DepartureTime: time.Date(2027, 1, 11, 5, 0, 0, 0, time.UTC),
		},
		{ID: "south.s1.2027-01-11", Depot: "south", Charger: "s1", Roster: DefaultRosterName, TargetPercent: 80, DepartureTime: time.Date(2027, 1, 11, 6, 0, 0, 0, time.UTC)},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	for _, text := range []string{
		clean, utf16,
		"sep=;\r\nTouren Januar;;\r\n\r\nVehicle;Charger;Driver;Date;Arrival;Departure Time;Energy (kWh);Target %\r\nvan-1;-;M\xfcller;11.01.2027;18:30;6:00;60,5;\r\n;s1;;;;06:00:00;;0,8\r\nTotal;;;;;;60,5;\r\n",
		"\ufeffvan,charger,expected arrival,leaves,energy [Wh],target_soc,\n" + `VAN-1,,6:30 PM,1/11/2027 6:00 AM,"60,500",,` + "\n,S1,,2027-01-11T06:00Z,,80%,\nvan-2,,,,,,\n",
	} {
		assert.Equal(t, expected, listDepartures(t, text, evening), text)
	}
}

func TestWrongOrAmbiguousRosterIsRefusedWithItsLine(t *testing.T) {
	const header = "vehicle,departure,energy_kwh\n"
	for text, expected := range map[string]string{
		header:                           "line 1: there is no row",
		"vehicle,departure\nvan-1,06:00": "needs the column energy_kwh or target_percent",
		"van-2,07:00,50\n" + header + "van-1,6:00,9": "line 1: this row is above the header",
		header + "van-1,06:00,60,5":                  "line 2: this row has a value in a column without a name",
		header + "van-1,06:00,60000":                 `line 2: energy "60000": is 60000 kWh`,
		header + "van-1,06:00,1.250":                 `line 2: energy "1.250": is ambiguous`,
		header + "van-1,06:00,60 kW":                 "must be an energy",
		header + "van-1,06:00,":                      "line 2: energy_wh: a departure needs an energy",
		header + ",hh:mm,kWh\nvan-1,6:00,60":         "line 2: this row has units",
		header + "van-1,,60":                         "line 2: departure: is empty",
		header + "van-1,0.25,60":                     "count of days",
		header + "van-1,5/6/2027 6:00,60":            "is ambiguous",
		header + "van-9,06:00,60":                    `line 2: vehicle "van-9": no such vehicle`,
		header + "van-1,06:00,60\nvan-1,6:00,50":     "line 3: van-1 has the same departure in line 2",
		header + "van-1,2026-01-11 06:00,60":         "no departure in the future",
		"depot,charger,departure,kwh\nnorth,s1,6,9":  `line 2: charger "s1": no such charger in depot north`,
		"van,bus,departure,kwh\na,b,6,9":             `column "bus": means the same as column "van"`,
	} {
		_, err := resolveRoster(text, evening)
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestRosterNamesTheTimesThatTheClockChangeAffects(t *testing.T) {
	resolved, err := resolveRoster("vehicle,departure,kwh\nvan-1,02:30,60\nvan-2,06:00,60", time.Date(2027, 3, 27, 19, 0, 0, 0, berlin))
	require.NoError(t, err)
	assert.Equal(t, []string{`line 2: departure "02:30": does not exist, because the clocks go forward; read as 03:00 CEST`}, resolved.Notices)
	assert.Equal(t, "2027-03-28T06:00:00+02:00", resolved.Rows[1].DepartureTime.Format(time.RFC3339))
}

func TestCorrectedRosterReplacesOnlyItsOwnDays(t *testing.T) {
	const header = "vehicle,departure,kwh\n"
	stored := listDepartures(t, header+"van-1,06:00,60\nvan-2,23:00,60\nvan-3,06:00,60\nvan-1,2027-01-13 06:00,60", evening)
	stored = append(stored, planning.Departure{ID: "manual", Depot: "north", Vehicle: "van-2", DepartureTime: evening.Add(11 * time.Hour)})
	describe := func(text string, now time.Time, replacesAllDays bool) (changes []string) {
		resolved, err := resolveRoster(header+text, now)
		require.NoError(t, err)
		for _, change := range resolved.Diff(stored, replacesAllDays).Changes {
			switch {
			case change.Old == nil:
				changes = append(changes, "+"+change.New.ID)
			case change.New == nil:
				changes = append(changes, "-"+change.Old.ID)
			default:
				changes = append(changes, "~"+change.New.ID)
			}
		}
		return changes
	}
	assert.Empty(t, describe("van-2,23:00,60\nvan-1,06:00,60", evening, false))
	assert.Equal(t, []string{"~north.van-1.2027-01-11", "-north.van-2.2027-01-10"}, describe("van-1,05:30,60", evening, false))
	assert.Equal(t, []string{"+north.van-1.2027-01-12"}, describe("van-1,2027-01-12 06:00,60", evening, false))
	assert.Equal(t, []string{"-north.van-1.2027-01-11", "-north.van-2.2027-01-10"}, describe("van-1,2027-01-13 06:00,60", evening, true))
	// The vehicle is late, and its new time replaces the one that has passed.
	assert.Equal(t, []string{"~north.van-1.2027-01-11"}, describe("van-1,07:00,60", evening.Add(11*time.Hour+10*time.Minute), false))
}

func TestPassedShiftKeepsItsID(t *testing.T) {
	const header, id = "vehicle,departure,kwh\n", "north.van-1.2027-01-11"
	afterFirstShift := evening.Add(11*time.Hour + 10*time.Minute)
	for _, c := range []struct{ stored, applied, expectedID string }{
		{"van-1,06:00,60\nvan-1,14:00,60", "van-1,06:00,60\nvan-1,14:00,61", id + ".2"},
		{"van-1,06:00,60\nvan-1,14:00,60", "van-1,09:00,61", id + ".2"},
		{"van-1,06:00,60", "van-1,06:00,60\nvan-1,14:00,61", id + ".2"},
		{"van-1,06:00,60\nvan-1,14:00,60", "van-1,07:00,61\nvan-1,14:00,60", id},
		{"van-1,06:00,60\nvan-1,14:00,60", "van-1,2027-01-11 14:00,61", id + ".2"},
	} {
		resolved, err := resolveRoster(header+c.applied, afterFirstShift)
		require.NoError(t, err)
		var ids []string
		for _, change := range resolved.Diff(listDepartures(t, header+c.stored, evening), false).Changes {
			if change.New != nil && change.New.EnergyWh == 61_000 {
				ids = append(ids, change.New.ID)
			}
		}
		assert.Equal(t, []string{c.expectedID}, ids, c)
	}
}

func TestCellHasSeveralTagsWithSpacedBytes(t *testing.T) {
	for _, separator := range []string{", ", ";", " | ", "  "} {
		vehicles, err := ParseVehicles([]byte("vehicle,tags\nvan-1,\"04 A2 B3 C4" + separator + "11 22 33 44\""))
		require.NoError(t, err)
		assert.Equal(t, []string{"04A2B3C4", "11223344"}, vehicles.Rows[0].Tags, separator)
	}
}

func TestVehicleSheetKeepsTheStoredValuesOfAbsentColumns(t *testing.T) {
	vehicles, err := ParseVehicles([]byte("Vehicle;Tag 1;RFID 2;Battery (kWh)\n007;04 A2 B3 C4;\"a, b\";75,5\nvan-2;;;\n"))
	require.NoError(t, err)
	require.NoError(t, vehicles.Complete(map[string]planning.Vehicle{"007": {Depot: "south", MaxAmps: 16}, "van-2": {Depot: "north", BatteryWh: 9000}}, ""))
	assert.Equal(t, []VehicleRow{
		{planning.Vehicle{ID: "007", Depot: "south", Tags: []string{"04A2B3C4", "a", "b"}, BatteryWh: 75_500, MaxAmps: 16}, 2},
		{planning.Vehicle{ID: "van-2", Depot: "north", Tags: []string{}}, 3},
	}, vehicles.Rows)

	_, err = ParseVehicles([]byte("vehicle,tag\nvan-1,1.23E+11\nvan-1,x"))
	assert.ErrorContains(t, err, "line 2: tags: is a number whose digits the spreadsheet has dropped")
	assert.ErrorContains(t, err, `line 3: vehicle "van-1": is in line 2 too`)
}

func TestPricesPassThroughTheRepeatedHour(t *testing.T) {
	expected := "23:00-00:00=0.0912 00:00-01:00=-0.0050 01:00-02:00=0.0800 02:00-03:00=0.0700 "
	for _, text := range []string{
		"start,price (EUR/MWh)\n2027-10-31 01:00,91.2\n2027-10-31 02:00,-5\n2027-10-31 02:00,80\n2027-10-31 03:00,70",
		"Date;From;To;ct/kWh\n31.10.2027;01:00;02:00;9,12\n;02:00;02:00;-0,5\n;02:00;03:00;8\n;03:00;04:00;7",
		"start_time,price_per_kwh\n2027-10-30T23:00Z,€0.0912\n2027-10-31T00:00Z,-0.005\n2027-10-31T01:00Z,0.080\n2027-10-31T02:00Z,0.07",
	} {
		prices, err := ParsePrices([]byte(text), evening, berlin)
		require.NoError(t, err, text)
		actual := ""
		for _, price := range prices.Prices {
			actual += fmt.Sprintf("%s-%s=%.4f ", price.StartTime.UTC().Format("15:04"), price.EndTime.UTC().Format("15:04"), price.PricePerKWh)
		}
		assert.Equal(t, expected, actual, text)
		assert.Equal(t, strings.Contains(text, "EUR"), prices.Currency != "", prices.Currency)
	}
	for text, expected := range map[string]string{
		"start,price\n2027-01-11 00:00,0.2":                               "needs its unit",
		"start,price_per_kwh\n00:00,0.2":                                  "needs a date",
		"start,price_per_kwh\n2027-01-11 00:00,0.2":                       "needs the column end",
		"start,price_per_kwh\n2027-01-11 01:00,0.2\n2027-01-11 00:00,0.2": "line 3: start",
	} {
		_, err := ParsePrices([]byte(text), evening, berlin)
		assert.ErrorContains(t, err, expected, text)
	}
}
