package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// statusBuilders has the kinds of firmware that cannot report all of an outage.
var statusBuilders = map[string]func(*meteredConnector) *chargerpb.Status{
	"register": func(c *meteredConnector) *chargerpb.Status {
		return &chargerpb.Status{Connectors: []*chargerpb.Connector{c.reported.CloneVT()}}
	},
	"no register": func(c *meteredConnector) *chargerpb.Status {
		reported := c.reported.CloneVT()
		reported.RegisterWh = nil
		return &chargerpb.Status{Connectors: []*chargerpb.Connector{reported}}
	},
	"no connectors": func(c *meteredConnector) *chargerpb.Status {
		status := &chargerpb.Status{}
		if count := len(c.sessionWh); count > 0 {
			status.SessionEnergyWh = c.sessionWh[count-1]
		}
		if c.reported.Session != nil {
			status.DemandMaxAmps = 32
		}
		return status
	},
}

// runOutageSchedule has orderly takeovers, and with hasOutages also times of 5 to 90 minutes in which the charger is cut off.
func runOutageSchedule(t *testing.T, seed uint64, buildStatus func(*meteredConnector) *chargerpb.Status, hasOutages bool) (truth *meteredConnector, intervals, sessions *wire.EnergyPage) {
	random := rand.New(rand.NewPCG(seed, 0))
	truth = &meteredConnector{random: random, reported: chargerpb.Connector{Id: 1, RegisterWh: new(int64(70_000))}, stepWh: maxStepWh, intervalWh: map[int64]int64{}}
	store, collector, epoch, offlineUntil := &kv.Memory{}, &accounting.Collector{}, uint64(1), int64(0)
	for step, isLast := int64(1), false; !isLast; step++ {
		clock, now := step*energyStep.Microseconds(), unit.Instant(time.Duration(step)*energyStep)
		truth.advance(clock)
		if step >= offlineUntil {
			status := buildStatus(truth)
			status.Clock = clock
			collector.RecordStatus(now, accounting.Charger{ID: "c1", MaxWatts: 22_000}, status, func([]byte) string { return "" })
			if isLast = step >= energyStepCount; hasOutages && random.IntN(600) == 0 {
				offlineUntil = step + 60 + random.Int64N(1020)
			}
		}
		mode := accounting.Periodic
		if isLast || !hasOutages && random.IntN(100) == 0 {
			mode = accounting.Final
		}
		if report := collector.Collect(accounting.Sample{Now: now, StoreTime: unit.StoreTime(energyOrigin + clock)}, mode); report != nil {
			report.DepotId, report.Epoch, report.Context = "north", epoch, &wire.DepotContext{TimeZone: "UTC"}
			require.NoError(t, energy.Apply(store, wire.Version, energy.DefaultRetention, report))
		}
		if mode == accounting.Final {
			collector, epoch = &accounting.Collector{}, epoch+1
		}
	}
	readPage := func(kind wire.EnergyQuery_Kind) *wire.EnergyPage {
		page, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: kind, DepotId: "north", Until: 2 * energyOrigin, Limit: energy.MaxPageCount})
		require.NoError(t, err)
		return page
	}
	return truth, readPage(wire.EnergyQuery_KIND_INTERVALS), readPage(wire.EnergyQuery_KIND_SESSIONS)
}

func TestRecordsAreExactOrHaveAGap(t *testing.T) {
	isZero := func(energyWh int64) bool { return energyWh == 0 }
	for name, buildStatus := range statusBuilders {
		wrongCount := 0
		for seed := range uint64(100) {
			truth, intervals, sessions := runOutageSchedule(t, seed, buildStatus, true)
			var sessionWh []int64
			for _, session := range sessions.Sessions {
				sessionWh = append(sessionWh, session.Amount.GetEnergyWh())
			}
			if !slices.Equal(slices.DeleteFunc(truth.sessionWh, isZero), slices.DeleteFunc(sessionWh, isZero)) {
				wrongCount++
				require.True(t, slices.ContainsFunc(sessions.Sessions, (*wire.ChargingSession).GetHasGap), "the sessions of %q, seed %d", name, seed)
			}
			missingWh := *truth.reported.RegisterWh - 70_000
			for _, interval := range intervals.Intervals {
				missingWh -= interval.Amount.GetEnergyWh()
			}
			require.True(t, missingWh == 0 || slices.ContainsFunc(intervals.Intervals, (*wire.EnergyInterval).GetHasGap), "the intervals of %q, seed %d", name, seed)
		}
		require.Positive(t, wrongCount, name)
	}
}

func TestTakeoversMakeNoGap(t *testing.T) {
	for name, buildStatus := range statusBuilders {
		gapCount := 0
		for seed := range uint64(100) {
			_, intervals, _ := runOutageSchedule(t, seed, buildStatus, false)
			if slices.ContainsFunc(intervals.Intervals, (*wire.EnergyInterval).GetHasGap) {
				gapCount++
			}
		}
		require.Zero(t, gapCount, name)
	}
}
