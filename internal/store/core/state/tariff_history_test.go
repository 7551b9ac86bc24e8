package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
)

// findPriceAt returns what the owner's report at the present time charges for instant.
func (h *harness) findPriceAt(instant time.Time, location *time.Location) string {
	report := &wire.EnergyReport{UnixMicros: h.now.UnixMicro(), Connectors: []*wire.ConnectorReadings{{}}}
	accounting.AddPrices(report, h.getDepot("north").items, location)
	index := slices.IndexFunc(report.Prices, func(price *wire.EnergyPrice) bool {
		return price.Start <= instant.UnixMicro() && instant.UnixMicro() < price.End
	})
	if index < 0 {
		return "none"
	}
	if price := report.Prices[index]; price.Currency != "" {
		return fmt.Sprint(price.PricePerKwh, price.Currency)
	}
	return fmt.Sprint(report.Prices[index].PricePerKwh, report.Currency)
}

func (h *harness) waitMinutes(count int) {
	for range count {
		h.now = h.now.Add(time.Minute)
		h.applyEntry(&wire.Entry{})
	}
}

func TestLateReportHasThePricesOfAPromptOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h, promptPrices := newFleetHarness(t), map[time.Time]string{}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				tariff := &wire.Tariff{DepotId: "north", Currency: rapid.SampledFrom([]string{"EUR", "EUR", "GBP"}).Draw(t, "currency")}
				tariff.BaseMicrosPerKwh = rapid.Ptr(rapid.Int64Range(1, 2), true).Draw(t, "base")
				for start := h.now.Add(time.Duration(rapid.IntRange(-9, 3).Draw(t, "start")) * time.Minute); len(tariff.Prices) < 3; start = start.Add(4 * time.Minute) {
					price := &wire.DatedPrice{StartUnixMicros: start.UnixMicro(), EndUnixMicros: start.Add(3 * time.Minute).UnixMicro()}
					price.MicrosPerKwh, tariff.Prices = rapid.Int64Range(3, 9).Draw(t, "price"), append(tariff.Prices, price)
				}
				require.Nil(t, h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: tariff})).Refusal)
			},
			"delete": func(*rapid.T) {
				write := newPlanningWrite(&wire.PlanningItem{Tariff: &wire.Tariff{DepotId: "north"}})
				write.GetPlanning().Operations[0].Item = nil
				h.submitWrite(write)
			},
			"wait": func(*rapid.T) {
				for range 3 {
					h.waitMinutes(1)
					promptPrices[h.now.Add(-time.Second)] = h.findPriceAt(h.now.Add(-time.Second), time.UTC)
				}
			},
			"": func(t *rapid.T) {
				for instant, expected := range promptPrices {
					require.Equal(t, expected, h.findPriceAt(instant, time.UTC), "%v ago", h.now.Sub(instant))
				}
			},
		})
	})
}

func TestEnergyBeforeTooManyTariffsHasNoPrice(t *testing.T) {
	h := newFleetHarness(t)
	start := h.now
	for index := range int64(100) {
		h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: &wire.Tariff{DepotId: "north", Currency: "EUR", BaseMicrosPerKwh: new(index * 1e6)}}))
		h.waitMinutes(1)
	}
	require.Equal(t, "none", h.findPriceAt(start.Add(time.Second), time.UTC))
	require.Equal(t, "50EUR", h.findPriceAt(start.Add(50*time.Minute+time.Second), time.UTC))
}

func TestWindowsApplyInTheTimeZoneOfTheEnergy(t *testing.T) {
	h := newFleetHarness(t)
	tariff := &wire.Tariff{DepotId: "north", Currency: "EUR", BaseMicrosPerKwh: new(int64(1e6))}
	window := &wire.DailyWindow{Start: h.now.UTC().Format("15:04"), End: h.now.UTC().Add(time.Hour).Format("15:04")}
	tariff.Windows = []*wire.PriceWindow{{Daily: window, MicrosPerKwh: 2e6}}
	require.Nil(t, h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: tariff})).Refusal)
	h.waitMinutes(2)
	drawnAt, depot := h.now.Add(-time.Second), newDepot("north", "n1", "n2")
	require.Equal(t, "2EUR", h.findPriceAt(drawnAt, time.UTC))
	depot.TimeZone = "Asia/Tokyo"
	h.putDepots(depot)
	location, err := time.LoadLocation(depot.TimeZone)
	require.NoError(t, err)
	h.waitMinutes(1)
	afterChange := h.now.Add(-time.Second)
	for range 2 {
		require.Equal(t, []string{"2EUR", "1EUR"}, []string{h.findPriceAt(drawnAt, location), h.findPriceAt(afterChange, location)})
		require.Nil(t, h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: tariff})).Refusal)
	}
}

func TestOnlyADepotWithASiteNodeKeepsOldTariffs(t *testing.T) {
	for hasSite, expected := range map[bool][]float64{true: {1}, false: nil} {
		h, depot := newFleetHarness(t), newDepot("north", "n1", "n2")
		if depot.HasSite = hasSite; hasSite {
			depot.Circuits[0].OfflineAmps = new(int32(20))
			write := newTopologyWrite(nil, depot)
			write.GetTopology().AllowLoosening = true
			h.requireSaved(write)
		}
		report := &wire.EnergyReport{UnixMicros: h.now.Add(time.Minute).UnixMicro()}
		for price := range int64(3) {
			require.Nil(t, h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: &wire.Tariff{DepotId: "north", Currency: "EUR", BaseMicrosPerKwh: new((price + 1) * 1e6)}})).Refusal)
			h.waitMinutes(50 * 60)
		}
		tariffs, _ := h.state.GetTariffs("north")
		tariffs.ReplacePrices(report, time.UTC)
		var prices []float64
		for _, price := range report.Prices {
			prices = append(prices, price.PricePerKwh)
		}
		require.Equal(t, expected, prices, "hasSite %t", hasSite)
	}
}

// uploadPrices counts quarters of an hour from start.
func (h *harness) uploadPrices(start time.Time, firstIndex, count int) *wire.Refusal {
	tariff := &wire.Tariff{DepotId: "north", Currency: "EUR"}
	for index := firstIndex; index < firstIndex+count; index++ {
		from := start.Add(time.Duration(index) * wire.EnergyIntervalDuration)
		tariff.Prices = append(tariff.Prices, &wire.DatedPrice{StartUnixMicros: from.UnixMicro(), EndUnixMicros: from.Add(wire.EnergyIntervalDuration).UnixMicro(), MicrosPerKwh: 1e6})
	}
	return h.submitWrite(newPlanningWrite(&wire.PlanningItem{Tariff: tariff})).Refusal
}

func TestLaterUploadDropsOnlyPricesThatHaveEnded(t *testing.T) {
	for isVersion5, expected := range map[bool]string{false: "1EUR", true: "none"} {
		h := newFleetHarness(t)
		if isVersion5 {
			h.downgradeToVersion5()
		}
		start := h.now.Add(-100 * wire.EnergyIntervalDuration)
		require.Nil(t, h.uploadPrices(start, 0, 1600))
		require.Nil(t, h.uploadPrices(start, 1600, 1450))
		h.waitMinutes(2)
		require.Equal(t, expected, h.findPriceAt(h.now.Add(-time.Second), time.UTC))
		if !isVersion5 {
			require.Equal(t, wire.Refusal_CODE_LIMIT_EXCEEDED, h.uploadPrices(start, 3050, 96).GetCode())
			require.Nil(t, h.uploadPrices(start, 50, 3000), "the stored tariff can be saved back")
		}
	}
}
