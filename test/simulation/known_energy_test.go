package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// A new connector reports its register while idle, and is then cut off for two sessions of 5,000 Wh, of which it keeps the second.
func TestRegisterCountsAnUnreportedFirstSession(t *testing.T) {
	hour := time.Hour.Microseconds()
	store, collector := &kv.Memory{}, &accounting.Collector{}
	for _, connector := range []*chargerpb.Connector{
		{Id: 1, RegisterWh: new(int64(70_000)), RegisterSampledAt: hour},
		{
			Id: 1, RegisterWh: new(int64(80_000)), RegisterSampledAt: 5 * hour, Session: &chargerpb.Session{Id: 3, StartedAt: 5 * hour, SampledAt: 5 * hour},
			EndedSessions: []*chargerpb.Session{{Id: 2, StartedAt: 3 * hour, EndedAt: 4 * hour, EnergyWh: 5000}},
		},
	} {
		clock := connector.RegisterSampledAt
		now, status := unit.Instant(time.Duration(clock)*time.Microsecond), &chargerpb.Status{BootId: 1, Clock: clock, Connectors: []*chargerpb.Connector{connector}}
		collector.RecordStatus(now, accounting.Charger{ID: "c1", MaxWatts: 22_000}, status, func([]byte) string { return "" })
		report := collector.Collect(accounting.Sample{Now: now, StoreTime: unit.StoreTime(energyOrigin + clock)}, accounting.Final)
		report.DepotId, report.Epoch, report.Context = "north", 1, &wire.DepotContext{TimeZone: "UTC"}
		require.NoError(t, energy.Apply(store, energy.DefaultRetention, report))
	}
	page, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north", Until: 2 * energyOrigin, Limit: energy.MaxPageCount})
	require.NoError(t, err)
	var sumWh int64
	for _, interval := range page.Intervals {
		sumWh += interval.Amount.GetEnergyWh()
	}
	var failure error
	if sumWh != 10_000 {
		failure = fmt.Errorf("the depot has %d Wh, expected 10000", sumWh)
	}
	knownbug.ExpectFailure(t, "unreported-first-session", "has 5000 Wh", failure)
}
