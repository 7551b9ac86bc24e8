package planningcsv

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

// sampleSheet is read without a notice. describe returns all that a user learns of a sheet: its result, notices or error.
type sampleSheet struct {
	text     string
	describe func(text string) string
}

var sampleSheets = []sampleSheet{
	{"depot,vehicle,charger,connector,date,arrival,departure,energy,target,battery,max_amps\nnorth,van-1,n1,1,2027-01-12,6:30,7:00,40,80,90,16\nnorth,van-2,n1,2,2027-01-13,5:30,8:00,30,70,95,20", describeRoster},
	{"date,,vehicle,departure,energy\n2027-01-12,,van-1,2027-01-12 07:00,40\n2027-01-12,,van-2,2027-01-12 08:00,30", describeRoster},
	{"depot,vehicle,tags,battery,max_amps\nnorth,van-1,A1,80,16\nsouth,van-2,B2,90,20", describeVehicles},
	{"date,start,end,price_per_kwh\n2027-01-12,1:00,2:00,0.28\n2027-01-12,2:00,3:00,0.16", describePrices},
	{"date,start,price (EUR/MWh)\n2027-01-12,2027-01-12 01:00,91.2\n2027-01-12,2027-01-12 02:00,84", describePrices},
}

func formatOutcome(result any, notices []string, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	encoded, err := json.Marshal(result)
	return fmt.Sprintf("%s %q %v", encoded, notices, err)
}

func describeRoster(text string) string {
	roster, err := ParseRoster([]byte(text), evening)
	if err != nil {
		return formatOutcome(nil, nil, err)
	}
	resolved, err := roster.Resolve(DefaultRosterName, testFleet)
	if err != nil {
		return formatOutcome(nil, nil, err)
	}
	var departures []planning.Departure
	for _, row := range resolved.Rows {
		departures = append(departures, row.Departure)
	}
	return formatOutcome(departures, slices.Concat(roster.Notices, resolved.Notices), nil)
}

func describeVehicles(text string) string {
	vehicles, err := ParseVehicles([]byte(text))
	if err != nil {
		return formatOutcome(nil, nil, err)
	}
	return formatOutcome(vehicles.Rows, vehicles.Notices, nil)
}

// describePrices reads a sheet for a tariff in EUR.
func describePrices(text string) string {
	prices, err := ParsePrices([]byte(text), evening, berlin)
	if err != nil {
		return formatOutcome(nil, nil, err)
	}
	if prices.Currency != "" && prices.Currency != "EUR" {
		return formatOutcome(nil, nil, errors.New("the currency is "+prices.Currency))
	}
	return formatOutcome(prices.Prices, prices.Notices, prices.CheckCurrency("EUR"))
}

func TestEachSuffixCellAndRowIsUsedNotedOrRefused(t *testing.T) {
	// None of these repeats what a sample says already.
	texts := []string{"UTC", "UTC-5", "EST", "Asia/Tokyo", "MWh", "kW", "pence", "Rp.", "1000", "£", "$", "USD", "2027-01-14", "45"}
	random := rand.New(rand.NewPCG(1, 1))
	for range 6 {
		texts = append(texts, strconv.FormatUint(random.Uint64N(1<<24), 36))
	}
	for _, text := range texts {
		for _, sample := range sampleSheets {
			original := sample.describe(sample.text)
			require.True(t, strings.HasSuffix(original, "[] <nil>"), original)
			lines := strings.Split(sample.text, "\n")
			for lineIndex, line := range lines {
				cells := strings.Split(line, ",")
				editedLines := []string{text + "\n" + line, line + "\nTotal," + text}
				for index, cell := range cells {
					editedCells := []string{text, text + cell, cell + " " + text}
					if lineIndex == 0 {
						editedCells = []string{cell + " (" + text + ")", strings.NewReplacer("_per", " "+text+" per", "(", "("+text+" ").Replace(cell)}
					}
					for _, edited := range editedCells {
						if edited != cell {
							editedLines = append(editedLines, strings.Join(slices.Concat(cells[:index], []string{edited}, cells[index+1:]), ","))
						}
					}
				}
				for _, edited := range editedLines {
					editedText := strings.Join(slices.Concat(lines[:lineIndex], []string{edited}, lines[lineIndex+1:]), "\n")
					require.NotEqual(t, original, sample.describe(editedText), editedText)
				}
			}
		}
	}
}

func TestTimeSuffixIsApplied(t *testing.T) {
	for columns, expected := range map[string]string{
		"Departure (UTC)\n2027-01-12 11:00":                      "2027-01-12T12:00:00+01:00",
		"Departure [GMT]\n2027-01-11 23:30":                      "2027-01-12T00:30:00+01:00",
		"Departure (UTC-5)\n11:00":                               "2027-01-11T17:00:00+01:00",
		"Departure (hh:mm UTC+05:30)\n11:00":                     "2027-01-11T06:30:00+01:00",
		"Departure (America/New_York)\n11:00":                    "2027-01-11T17:00:00+01:00",
		"Departure (UTC)\n2027-01-12T11:00+01:00":                "2027-01-12T11:00:00+01:00",
		"Date (UTC),Departure\n2027-01-12,11:00":                 "2027-01-12T12:00:00+01:00",
		"Departure (CET/CEST)\n11:00":                            "2027-01-11T11:00:00+01:00",
		"Departure (CET)\n2027-07-01 11:00":                      "2027-07-01T11:00:00+02:00",
		"Departure (local time)\n11:00":                          "2027-01-11T11:00:00+01:00",
		"Departure (planned) [HH:MM]\n11:00":                     "2027-01-11T11:00:00+01:00",
		"Departure (Date/Time)\n11:00":                           "2027-01-11T11:00:00+01:00",
		"Departure (Europe/Berln)\n11:00":                        "has the unknown suffix",
		"Departure (24h)\n11:00":                                 "2027-01-11T11:00:00+01:00",
		"Departure (h:mm AM/PM)\n2:00 PM":                        "2027-01-11T14:00:00+01:00",
		"Departure (PM)\n2:00":                                   "2027-01-11T14:00:00+01:00",
		"Date (MM/DD/YYYY),Departure\n11/01/2027,6:00":           "2027-11-01T06:00:00+01:00",
		"Date (YY-MM-DD),Departure\n27-01-12,6:00":               "2027-01-12T06:00:00+01:00",
		"Date (YYYY-MM-DD),Departure\n12.01.27,6:00":             "2027-01-12T06:00:00+01:00",
		"Date (TT.MM.JJJJ),Departure\n2027-01-12,6:00":           "2027-01-12T06:00:00+01:00",
		"Departure (DD/MM/YYYY hh:mm)\nMon 01/11/2027 06:00":     "2027-11-01T06:00:00+01:00",
		"Departure (YYYY-MM-DDThh:mm)\n2027-01-12T06:00":         "2027-01-12T06:00:00+01:00",
		"Departure\n11 Sept 2027 06:00":                          "2027-09-11T06:00:00+02:00",
		"Departure (Pacific)\n11:00":                             `line 1: column "Departure (Pacific)": has the unknown suffix`,
		"Departure (EST)\n11:00":                                 "line 2: departure \"11:00\": the header's EST is not a time zone of the depot",
		"Arrival (local),Departure (UTC)\n10:00,11:00":           "names another time zone",
		"Date (DD/MM/YYYY),Departure (MM/DD/YYYY)\n1/2/27,11:00": "names another date format",
	} {
		resolved, err := resolveRoster("vehicle,kwh,"+strings.Replace(columns, "\n", "\nvan-1,40,", 1), evening)
		if !strings.HasPrefix(expected, "2027") {
			assert.ErrorContains(t, err, expected, columns)
		} else if assert.NoError(t, err, columns) {
			assert.Equal(t, expected, resolved.Rows[0].DepartureTime.Format("2006-01-02T15:04:05Z07:00"), columns)
			assert.Equal(t, "north.van-1."+expected[:len("2027-01-11")], resolved.Rows[0].ID, columns)
		}
	}
	assert.Contains(t, describeRoster("vehicle,kwh,arrival,departure (UTC)\nvan-1,40,20:00,05:00"), `"arrival_time":"2027-01-10T21:00:00+01:00"`)
	assert.Contains(t, describeRoster("vehicle,kwh,departure (CET)\nvan-1,40,2027-07-01 05:00"), "read as local time, which is CEST")
	assert.Contains(t, describePrices("Start (UTC),price_per_kwh\n2027-01-12 11:00,1\n2027-01-12 12:00,1"), `[{"start_time":"2027-01-12T11:00:00Z"`)
}

func TestTargetIsAPercentageOnlyUnderSuchAHeader(t *testing.T) {
	for _, header := range []string{"Target (kWh)", "target_kwh", "Target (km)"} {
		assert.Contains(t, describeRoster("vehicle,departure,"+header+"\nvan-1,06:00,45"), `error: line 2: target "45": must be a percentage`, header)
	}
	for _, header := range []string{"Target", "Target %", "target_percent", "Target (SoC)", "Target (% SoC)", "Target (in %)", "Target (0-100)", "Target (optional)"} {
		assert.Regexp(t, `"target_percent":45.* \[\] <nil>`, describeRoster("vehicle,departure,"+header+"\nvan-1,06:00,45"), header)
	}
}

func TestPriceHasTheUnitOfItsHeaderAndCell(t *testing.T) {
	const refused = 0
	for _, test := range []struct {
		header, cell, currency string
		expected               float64
	}{
		{"Price (pence per kWh)", "28", "GBP", 0.28},
		{"Price (pence/kWh)", "28p", "GBP", 0.28},
		{"Price (GBp/kWh)", "28", "GBP", 0.28},
		{"Price (ct) per kWh", "28", "EUR", 0.28},
		{"Price in cents (per kWh)", "28", "USD", 0.28},
		{"Price (c / kWh)", "28", "EUR", 0.28},
		{"Price (EUR cent/kWh)", "28", "EUR", 0.28},
		{"Price (öre per kWh)", "28", "SEK", 0.28},
		{"Price (euro per kWh)", "0.28 €", "EUR", 0.28},
		{"Price (incl. VAT) per kWh", "$0.28", "CAD", 0.28},
		{"Zone C price ($/MWh)", "-$280", "USD", -0.28},
		{"Price C (EUR/MWh)", "280 EUR", "EUR", 0.28},
		{"Deutschland/Luxemburg [€/MWh]", "280", "EUR", 0.28},
		{"Night rate per kWh", "£0.28", "GBP", 0.28},
		{"price_eur_per_mwh", "280", "EUR", 0.28},
		{"Price (Rp./kWh)", "28", "CHF", refused},
		{"Price (mil/kWh)", "28", "MIL", refused},
		{"Price (0.01 EUR/kWh)", "28", "EUR", refused},
		{"Price (p/kWh)", "28", "EUR", refused},
		{"Price ($/MWh)", "280", "EUR", refused},
		{"Price (EUR/kWh)", "£0.28", "EUR", refused},
		{"Price (ct/kWh)", "€0.28", "EUR", refused},
		{"price_per_kwh", "€0.28", "USD", refused},
		{"price_per_kwh", "1€20", "EUR", refused},
	} {
		prices, err := ParsePrices([]byte("start,end,"+test.header+"\n2027-01-12 00:00,01:00,"+test.cell), evening, berlin)
		if err == nil {
			err = prices.CheckCurrency(test.currency)
		}
		if test.expected == refused {
			assert.Error(t, err, test)
		} else if assert.NoError(t, err, test) {
			assert.InDelta(t, test.expected, prices.Prices[0].PricePerKWh, 1e-9, test)
			assert.Contains(t, []string{"", test.currency}, prices.Currency, test)
		}
	}
}

func TestOnlyARowOfTotalsIsSkipped(t *testing.T) {
	const roster, vehicles = "Customer,Charger,Departure,kWh\nDairy,s1,06:00,30\n", "vehicle,depot,battery\nvan-1,north,80\n"
	const notice = "line 3: skipped, because it is a row of totals"
	assert.Contains(t, describeRoster(roster+"Total,n1,06:00,40"), `"charger":"n1"`)
	assert.Contains(t, describeRoster(roster+"Total,n1,6h61,40"), "error: line 3: departure")
	assert.Contains(t, describeVehicles(vehicles+"SUM,north,80"), `"id":"SUM"`)
	for _, row := range []string{"Total,,,30", "Sum:,1,,30", ",Total,12 tours,30"} {
		assert.Contains(t, describeRoster(roster+row), notice, row)
	}
	assert.Contains(t, describeVehicles(vehicles+"Total,,80"), notice)
	assert.Contains(t, describePrices("start,price_per_kwh\nTotal,5"), "error: line 1: there is no row")
}

func TestVehicleSheetTakesTheStoredLetterCase(t *testing.T) {
	stored := map[string]planning.Vehicle{"van-1": {Depot: "south", MaxAmps: 16}, "bus": {Depot: "north"}, "BUS": {Depot: "north"}}
	completeSheet := func(rows string) (*VehicleSheet, error) {
		vehicles, err := ParseVehicles([]byte("vehicle,depot\n" + rows))
		require.NoError(t, err)
		vehicles.CorrectDepotIDs(testFleet)
		return vehicles, vehicles.Complete(stored, "")
	}
	vehicles, err := completeSheet("VAN-1,North\nbus,north\nBUS,north")
	require.NoError(t, err)
	assert.Equal(t, planning.Vehicle{ID: "van-1", Depot: "north", MaxAmps: 16}, vehicles.Rows[0].Vehicle)
	for _, rows := range []string{"van-1,north\nVAN-1,north", "van-2,north\nVAN-2,north", "van-1,north\nBus,north"} {
		_, err := completeSheet(rows)
		assert.ErrorContains(t, err, "line 3: vehicle", rows)
	}
}

func TestRangeAfterADateIsNoOffset(t *testing.T) {
	prices, err := ParsePrices([]byte("Period,EUR/kWh\n2027-03-01 22:00-23:00,1\n2027-03-01 23:00-00:00,2"), evening, berlin)
	require.NoError(t, err)
	require.Len(t, prices.Prices, 2)
	assert.Equal(t, "22:00 00:00", prices.Prices[0].StartTime.In(berlin).Format("15:04 ")+prices.Prices[1].EndTime.In(berlin).Format("15:04"))
	assert.Contains(t, describePrices("Start,EUR/kWh\n2027-03-01 00:00-01:00,1\n2027-03-01 01:00-02:00,2"), "may be a range")
	assert.Contains(t, describeRoster("charger,energy_kwh,departure\nc1,60,2027-03-01 06:00-07:00"), "may be a range")
	for _, instant := range []string{"2027-03-01T06:00-07:00", "2027-03-01 06:00:00-07:00", "2027-03-01 06:00+01:00"} {
		_, err := ParseRoster([]byte("charger,energy_kwh,departure\nc1,60,"+instant), evening)
		assert.NoError(t, err, instant)
	}
}

func TestPriceIntervalsPassThroughAClockChange(t *testing.T) {
	const autumn = "23:00-00:00=1 00:00-01:00=2 01:00-02:00=3 02:00-03:00=4 "
	for text, expected := range map[string]string{
		"Date,From,To,EUR/kWh\n31.10.2027,01:00,02:00,1\n,02:00,03:00,2\n,02:00,03:00,3\n,03:00,04:00,4":       autumn,
		"Date,Period,EUR/kWh\n31.10.2027,01:00-02:00,1\n,02:00-03:00,2\n,02:00 – 03:00,3\n,03:00-04:00,4":      autumn,
		"Date,Period,From,To,EUR/kWh\n31.10.2027,1,02:45,03:00,1\n,2,02:00,02:15,2":                            "00:45-01:00=1 01:00-01:15=2 ",
		"Date,From,To,EUR/kWh\n28.03.2027,01:00,02:00,1\n,02:00,03:00,\n,03:00,04:00,2":                        "00:00-01:00=1 01:00-02:00=2 ",
		"Period,1 day,EUR/kWh\nFrom,To,Price (EUR/kWh)\n31.10.2027 01:00,02:00,1":                              "23:00-00:00=1 ",
		"MTU (CET/CEST),EUR/kWh\n31.10.2027 02:00 - 31.10.2027 03:00,1\n31.10.2027 02:00 - 31.10.2027 03:00,2": "00:00-01:00=1 01:00-02:00=2 ",
	} {
		prices, err := ParsePrices([]byte(text), evening, berlin)
		require.NoError(t, err, text)
		actual := ""
		for _, price := range prices.Prices {
			actual += fmt.Sprintf("%s-%s=%g ", price.StartTime.UTC().Format("15:04"), price.EndTime.UTC().Format("15:04"), price.PricePerKWh)
		}
		assert.Equal(t, expected, actual, text)
	}
	assert.Contains(t, describePrices("Date,From,To,EUR/kWh\n30.10.2027,02:00,03:00,1\n,02:00,03:00,2"), "error: line 3: start")
	assert.Contains(t, describePrices("Date,From,To,EUR/kWh\n31.10.2027,02:00,04:00,1\n,02:00,03:00,2"), "error: line 3: start")
	assert.NotContains(t, describePrices("Slot,EUR/kWh\n1,2"), "UTF-8")
}
