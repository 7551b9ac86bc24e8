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

const (
	energyStep      = 5 * time.Second
	energyStepCount = 4 * 720
	// maxStepWh is 21.6 kW.
	maxStepWh = 30
)

var energyOrigin = time.Date(2027, time.January, 7, 22, 0, 0, 0, time.UTC).UnixMicro()

// meteredConnector is a charger with one connector, and the truth about its energy.
type meteredConnector struct {
	random     *rand.Rand
	reported   chargerpb.Connector
	stepWh     int64
	sessionWh  []int64
	intervalWh map[int64]int64
}

// advance runs the step that ends at clock.
func (c *meteredConnector) advance(clock int64) {
	session := c.reported.Session
	if session == nil {
		if c.random.IntN(60) == 0 {
			c.sessionWh = append(c.sessionWh, 0)
			c.reported.Session = &chargerpb.Session{Id: uint64(len(c.sessionWh)), StartedAt: clock, SampledAt: clock}
			c.reported.RegisterSampledAt = clock
		}
		return
	}
	if c.random.IntN(100) == 0 {
		c.stepWh = []int64{0, 10, maxStepWh}[c.random.IntN(3)]
	}
	session.EnergyWh += c.stepWh
	*c.reported.RegisterWh += c.stepWh
	session.SampledAt, c.reported.RegisterSampledAt, c.sessionWh[session.Id-1] = clock, clock, session.EnergyWh
	c.intervalWh[wire.GetEnergyIntervalStart(energyOrigin+clock-1)] += c.stepWh
	if c.random.IntN(300) == 0 {
		session.EndedAt = clock
		c.reported.Session, c.reported.EndedSessions = nil, []*chargerpb.Session{session}
	}
}

// runEnergySchedule has takeovers from firstFaultStep on, if hasFaults is set. The former owner's last reports are lost, or arrive late and repeatedly.
func runEnergySchedule(t *testing.T, seed uint64, hasFaults bool, firstFaultStep int64, endsIdle bool) (truth *meteredConnector, intervals, sessions *wire.EnergyPage) {
	random := rand.New(rand.NewPCG(seed, 0))
	truth = &meteredConnector{random: random, reported: chargerpb.Connector{Id: 1, RegisterWh: new(int64(70_000))}, stepWh: maxStepWh, intervalWh: map[int64]int64{}}
	store, collector, epoch := &kv.Memory{}, &accounting.Collector{}, uint64(1)
	var delayed []*wire.EnergyReport
	applyReport := func(report *wire.EnergyReport) {
		require.NoError(t, energy.Validate(report))
		require.NoError(t, energy.Apply(store, wire.Version, energy.DefaultRetention, report))
	}
	isStoreDown, isOffline := false, false
	for step := int64(1); step <= energyStepCount || (truth.reported.Session == nil) != endsIdle; step++ {
		clock, isLast := step*energyStep.Microseconds(), step >= energyStepCount
		truth.advance(clock)
		isStoreDown = !isLast && isStoreDown != (random.IntN(400) == 0)
		isOffline = hasFaults && step >= firstFaultStep && !isLast && isOffline != (random.IntN(300) == 0)
		now := unit.Instant(time.Duration(step) * energyStep)
		if !isOffline {
			status := &chargerpb.Status{BootId: 1, Clock: clock, Connectors: []*chargerpb.Connector{truth.reported.CloneVT()}}
			collector.RecordStatus(now, accounting.Charger{ID: "c1", MaxWatts: 22_000}, status, func([]byte) string { return "" })
		}
		mode, isTakeover := accounting.Periodic, hasFaults && step >= firstFaultStep && !isLast && random.IntN(100) == 0
		if isTakeover || isLast {
			mode = accounting.Final
		} else if isStoreDown && (!hasFaults || step >= firstFaultStep) {
			mode = accounting.Deferred
		}
		if report := collector.Collect(accounting.Sample{Now: now, StoreTime: unit.StoreTime(energyOrigin + clock)}, mode); report != nil {
			report.DepotId, report.Epoch, report.Context = "north", epoch, &wire.DepotContext{TimeZone: "UTC"}
			if !isTakeover {
				applyReport(report)
			}
			if isTakeover && random.IntN(2) == 0 || !isTakeover && hasFaults && random.IntN(20) == 0 {
				delayed = append(delayed, report)
			}
		}
		if isTakeover {
			collector, epoch = &accounting.Collector{}, epoch+1
		}
		if len(delayed) > 0 && random.IntN(30) == 0 {
			applyReport(delayed[random.IntN(len(delayed))])
		}
	}
	readPage := func(kind wire.EnergyQuery_Kind) *wire.EnergyPage {
		page, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: kind, DepotId: "north", Until: 2 * energyOrigin, Limit: energy.MaxPageCount})
		require.NoError(t, err)
		return page
	}
	return truth, readPage(wire.EnergyQuery_KIND_INTERVALS), readPage(wire.EnergyQuery_KIND_SESSIONS)
}

func TestEnergyRecordsAreExactThroughOutagesOfTheRecordStore(t *testing.T) {
	for seed := range uint64(50) {
		truth, intervals, sessions := runEnergySchedule(t, seed, false, 0, false)
		for _, interval := range intervals.Intervals {
			require.Equal(t, truth.intervalWh[interval.Start], interval.Amount.GetEnergyWh(), "seed %d at %v", seed, time.UnixMicro(interval.Start).UTC())
			delete(truth.intervalWh, interval.Start)
		}
		for _, energyWh := range truth.intervalWh {
			require.Zero(t, energyWh, "seed %d", seed)
		}
		var sessionWh []int64
		for _, session := range sessions.Sessions {
			sessionWh = append(sessionWh, session.Amount.GetEnergyWh())
		}
		require.Equal(t, truth.sessionWh, sessionWh, "seed %d", seed)
	}
}

func TestTakeoversLoseAndDoubleNoEnergy(t *testing.T) {
	checkEnergyThroughFaults(t, 1501, false)
}

// The store has only the connector's first Status before the faults begin.
func TestFaultsOfANewConnectorLoseAndDoubleNoEnergy(t *testing.T) {
	checkEnergyThroughFaults(t, 2, false)
}

func TestEnergyOfAnIdleConnectorIsComplete(t *testing.T) {
	checkEnergyThroughFaults(t, 2, true)
}

func checkEnergyThroughFaults(t *testing.T, firstFaultStep int64, endsIdle bool) {
	for seed := range uint64(300) {
		truth, intervals, sessions := runEnergySchedule(t, seed, true, firstFaultStep, endsIdle)
		var sumWh int64
		for _, interval := range intervals.Intervals {
			sumWh += interval.Amount.GetEnergyWh()
		}
		require.Equal(t, *truth.reported.RegisterWh-70_000, sumWh, "seed %d", seed)
		for _, session := range sessions.Sessions {
			if !session.LacksFinalReading {
				index := slices.Index(truth.sessionWh, session.Amount.GetEnergyWh())
				require.GreaterOrEqual(t, index, 0, "seed %d has no other session with the energy of %v", seed, session)
				truth.sessionWh[index] = -1
			}
		}
	}
}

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
		require.NoError(t, energy.Apply(store, wire.Version, energy.DefaultRetention, report))
	}
	page, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north", Until: 2 * energyOrigin, Limit: energy.MaxPageCount})
	require.NoError(t, err)
	var sumWh int64
	for _, interval := range page.Intervals {
		sumWh += interval.Amount.GetEnergyWh()
	}
	require.EqualValues(t, 10_000, sumWh)
}
