package records

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const hourMicros = int64(time.Hour / time.Microsecond)

// repricedControl is at the hour 100. Its price has risen from 1 to 2 at changeHour.
type repricedControl struct {
	Control
	changeHour int64
}

func (repricedControl) LocateCharger(string, string) (isInDepot, isElsewhere bool) {
	return true, false
}

func (repricedControl) GetPosition() (revision uint64, unixMicros int64) { return 1, 100 * hourMicros }

func (c repricedControl) GetTariffs(string) (*planning.Depot, string) {
	former := &wire.FormerTariff{Tariff: &wire.Tariff{Currency: "EUR", BaseMicrosPerKwh: new(int64(1e6))}, EndUnixMicros: c.changeHour * hourMicros}
	return (*planning.Depot)(nil).Apply(&wire.PlanningUpdate{PutItems: []*wire.PlanningItem{
		{Tariff: &wire.Tariff{Currency: "EUR", BaseMicrosPerKwh: new(int64(2e6))}}, {TariffHistory: &wire.TariffHistory{Tariffs: []*wire.FormerTariff{former}}},
	}}), "UTC"
}

// listSitePrices returns those of an offline site's report from the hour 90, as the store proposes it.
func listSitePrices(t *testing.T, changeHour int64) (prices []string) {
	report := &wire.EnergyReport{
		DepotId: "north", Epoch: 1, UnixMicros: 90 * hourMicros, Context: &wire.DepotContext{TimeZone: "UTC"}, Connectors: []*wire.ConnectorReadings{{}},
		Currency: "EUR", Prices: []*wire.EnergyPrice{{Start: 42 * hourMicros, End: 90 * hourMicros, PricePerKwh: 1}},
	}
	require.NoError(t, confineSiteCommand(repricedControl{changeHour: changeHour}, "north", &wire.RecordCommand{Kind: &wire.RecordCommand_Energy{Energy: report}}))
	for _, price := range report.Prices {
		prices = append(prices, fmt.Sprintf("%d-%d: %v", price.Start/hourMicros, price.End/hourMicros, price.PricePerKwh))
	}
	return prices
}

func TestSiteReportGetsTheTariffsOfItsOutage(t *testing.T) {
	require.Equal(t, []string{"42-80: 1", "80-90: 2"}, listSitePrices(t, 80))
	require.Equal(t, []string{"42-45: 1", "45-90: 2"}, listSitePrices(t, 45))
}
