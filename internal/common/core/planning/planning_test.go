package planning

import (
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

func parseTime(t *testing.T, text string) time.Time {
	t.Helper()
	instant, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return instant.UTC()
}

func loadBerlin(t *testing.T) *time.Location {
	t.Helper()
	location, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	return location
}

func TestFindDefaultDeparture(t *testing.T) {
	for _, test := range []struct {
		name, timeOfDay, arrival, expected string
		weekdays                           []string
	}{
		{"next morning", "06:00", "2027-01-11T19:00:00+01:00", "2027-01-12T06:00:00+01:00", nil},
		{"same morning", "06:00", "2027-01-12T01:00:00+01:00", "2027-01-12T06:00:00+01:00", nil},
		{"at the time itself", "06:00", "2027-01-12T06:00:00+01:00", "2027-01-13T06:00:00+01:00", nil},
		{"weekend", "06:00", "2027-01-08T19:00:00+01:00", "2027-01-11T06:00:00+01:00", []string{"mon", "fri"}},
		{"skipped time", "02:30", "2027-03-27T19:00:00+01:00", "2027-03-28T03:00:00+02:00", nil},
		{"repeated time", "02:30", "2027-10-30T19:00:00+02:00", "2027-10-31T02:30:00+02:00", nil},
		{"after the clock change", "06:00", "2027-10-30T19:00:00+02:00", "2027-10-31T06:00:00+01:00", nil},
	} {
		settings := &wire.PlanSettings{DefaultDeparture: &wire.DefaultDeparture{Time: test.timeOfDay, Weekdays: test.weekdays}}
		departure, exists := FindDefaultDeparture(settings, parseTime(t, test.arrival), loadBerlin(t))
		require.True(t, exists, test.name)
		require.Equal(t, parseTime(t, test.expected), departure.UTC(), test.name)
	}
	_, exists := FindDefaultDeparture(nil, time.Unix(0, 0), time.UTC)
	require.False(t, exists)
}

func TestFindBillingPeriodStart(t *testing.T) {
	instant := parseTime(t, "2027-01-10T12:00:00Z")
	require.Equal(t, parseTime(t, "2027-01-01T00:00:00+01:00"), FindBillingPeriodStart(nil, instant, loadBerlin(t)).UTC())
	require.Equal(t, parseTime(t, "2026-12-15T00:00:00+01:00"), FindBillingPeriodStart(&wire.PlanSettings{BillingStartDay: 15}, instant, loadBerlin(t)).UTC())
}

func TestListPrices(t *testing.T) {
	getTime := func(clock string) time.Time { return parseTime(t, "2027-03-"+clock+":00:00Z") }
	tariff := &wire.Tariff{
		Windows: []*wire.PriceWindow{{Daily: &wire.DailyWindow{Start: "22:00", End: "06:00"}, MicrosPerKwh: 160}},
		Prices:  []*wire.DatedPrice{{StartUnixMicros: getTime("27T23").UnixMicro(), EndUnixMicros: getTime("28T00").UnixMicro(), MicrosPerKwh: -5}},
	}
	night := []PriceInterval{{getTime("27T21"), getTime("27T23"), 160}, {getTime("27T23"), getTime("28T00"), -5}, {getTime("28T00"), getTime("28T04"), 160}}
	require.Equal(t, night, ListPrices(tariff, getTime("27T18"), getTime("28T08"), loadBerlin(t)))

	tariff.BaseMicrosPerKwh = new(int64(160))
	expected := []PriceInterval{{getTime("27T18"), getTime("27T23"), 160}, night[1], {getTime("28T00"), getTime("28T08"), 160}}
	require.Equal(t, expected, ListPrices(tariff, getTime("27T18"), getTime("28T08"), loadBerlin(t)))
	require.Empty(t, ListPrices(nil, getTime("27T18"), getTime("28T08"), time.UTC))
}

func TestDepotAppliesUpdatesToACopy(t *testing.T) {
	tagKey := []byte("key")
	van := &wire.Vehicle{Id: "van-1", TagHashes: [][]byte{HashTag(tagKey, charger.HashVehicleID("04A2B3C4"))}}
	early, late := &wire.Departure{Id: "b", DepartureUnixMicros: 1}, &wire.Departure{Id: "a", DepartureUnixMicros: 2}
	first := (*Depot)(nil).Apply(&wire.PlanningUpdate{TagKey: tagKey, PutItems: []*wire.PlanningItem{{Vehicle: van}, {Departure: late}, {Departure: early}}})
	second := first.Apply(&wire.PlanningUpdate{DeletedItems: []*wire.PlanningItemId{{Kind: KindDeparture, Id: "b"}}})
	require.Equal(t, []*wire.Departure{early, late}, first.ListDepartures())
	require.Equal(t, []*wire.Departure{late}, second.ListDepartures())
	require.Same(t, van, second.FindVehicle(charger.HashVehicleID("04a2b3c4")))
	require.Same(t, van, second.FindVehicle(charger.HashVehicleID("van-1")))
	require.Nil(t, second.FindVehicle(charger.HashVehicleID("04A2B3C5")))
	require.Same(t, second, second.Apply(nil))
	require.Nil(t, second.Apply(&wire.PlanningUpdate{ReplacesItems: true}).GetVehicle("van-1"))
}

// A stream of single writes to a large depot would otherwise keep its owner from applying a safety cut.
func TestSmallUpdateCopiesLittleOfALargeDepot(t *testing.T) {
	newUpdate := func(count int) *wire.PlanningUpdate {
		update := &wire.PlanningUpdate{}
		for index := range count {
			id := strconv.Itoa(index)
			update.PutItems = append(update.PutItems, &wire.PlanningItem{Departure: &wire.Departure{Id: id}}, &wire.PlanningItem{Vehicle: &wire.Vehicle{Id: id}})
		}
		return update
	}
	depot, update := (*Depot)(nil).Apply(newUpdate(50_000)), newUpdate(1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	vehicle := depot.Apply(update).FindVehicle(charger.HashVehicleID("0"))
	runtime.ReadMemStats(&after)
	require.Same(t, update.PutItems[1].Vehicle, vehicle)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<10))
}
