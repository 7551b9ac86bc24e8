package offline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/offline"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	raiseDelay = 15 * time.Second
	period     = 2 * time.Second
)

var (
	vehicle = offline.Member{Role: offline.Plugged, MinAmps: 6, MaxAmps: 32}
	idle    = offline.Member{Role: offline.Idle, IsVacant: true, MinAmps: 6, MaxAmps: 32}
)

// fixture has chargers of 32 A on one circuit.
type fixture struct {
	*offline.Divider
	level      *offline.Level
	room       layout.Counters
	elapsed    time.Duration
	raiseTimes [][]time.Duration
}

func newFixture(capacityAmps unit.Amps, members ...offline.Member) *fixture {
	return newPhasedFixture(capacityAmps, slices.Repeat([]uint32{7}, len(members)), members...)
}

func newPhasedFixture(capacityAmps unit.Amps, phaseMasks []uint32, members ...offline.Member) *fixture {
	depot := &wire.Depot{Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100_000}}}
	for index := range members {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprintf("%05d", index), Circuit: "main", MinAmps: 6, MaxAmps: 32, PhaseMask: phaseMasks[index]})
	}
	compiled := layout.New(depot, nil)
	f := &fixture{
		Divider: offline.NewDivider(offline.Config{RaiseDelay: raiseDelay}, compiled), level: offline.NewLevel(compiled),
		room: compiled.NewCounters(), raiseTimes: make([][]time.Duration, len(members)),
	}
	copy(f.Members, members)
	for counter := range f.room {
		f.level.Capacity[counter], f.room[counter] = capacityAmps, 100_000
	}
	return f
}

func (f *fixture) run(duration time.Duration) []unit.Amps {
	for end := f.elapsed + duration; f.elapsed < end; f.elapsed += period {
		now := unit.StoreTime(0).Add(f.elapsed)
		for index, isRaised := range f.Update(unit.Instant(f.elapsed), now, []*offline.Level{f.level}, f.room) {
			if isRaised {
				f.Members[index].Budget, f.raiseTimes[index] = f.Members[index].Budget.SpendRaise(now), append(f.raiseTimes[index], f.elapsed)
			}
		}
	}
	return f.level.Shares
}

func sumAmps(shares []unit.Amps) (sum unit.Amps) {
	for _, amps := range shares {
		sum += amps
	}
	return sum
}

func TestRankedVehiclesGetTheirNeedInOrder(t *testing.T) {
	f := newFixture(45, vehicle, vehicle, vehicle)
	for index, rank := range []int{3, 1, 2} {
		f.Members[index].Rank, f.Members[index].NeededAmps = rank, 20
	}
	assert.Equal(t, []unit.Amps{0, 23, 22}, f.run(time.Minute))
}

func TestRemainderGoesToExpectedArrivalsFirst(t *testing.T) {
	f := newFixture(32+15+6+5, vehicle, idle, idle, idle)
	f.Members[3].ArrivesAt, f.Members[3].NeededAmps = 1, 15
	shares := f.run(time.Minute)
	assert.EqualValues(t, 32, shares[0])
	assert.GreaterOrEqual(t, shares[3], unit.Amps(15))
	assert.GreaterOrEqual(t, shares[1], unit.Amps(6))
	assert.Zero(t, shares[2], "5 A would charge no vehicle")
}

func TestBriefRiseRaisesNothing(t *testing.T) {
	f := newFixture(100, vehicle)
	f.Members[0].MaxAmps = 10
	f.run(time.Minute)
	for range 10 {
		f.Members[0].MaxAmps = 32
		f.run(raiseDelay - period)
		f.Members[0].MaxAmps = 10
		f.run(period)
	}
	assert.Len(t, f.raiseTimes[0], 1)
}

func TestSmallShortfallRaisesNothing(t *testing.T) {
	f := newFixture(1000, slices.Repeat([]offline.Member{vehicle}, 50)...)
	f.run(time.Minute)
	f.level.Capacity[0] = 1015
	require.EqualValues(t, 1000, sumAmps(f.run(time.Minute)))
	f.level.Capacity[0] = 1100
	assert.GreaterOrEqual(t, sumAmps(f.run(time.Minute)), unit.Amps(1100*98/100))
}

func TestSurplusOnOnePhaseHidesNoShortfallOfAThreePhaseVehicle(t *testing.T) {
	f := newPhasedFixture(24, []uint32{1, 2, 7}, vehicle, vehicle, vehicle)
	copy(f.level.Shares, []unit.Amps{12, 14, 10})
	assert.Equal(t, []unit.Amps{12, 12, 12}, f.run(time.Minute))
}

func TestVehiclesDoNotTakeTurnsWithEachEnergyStep(t *testing.T) {
	f := newFixture(6, vehicle, vehicle)
	f.run(time.Minute)
	f.Members[0].EnergyWh = 8000
	require.Equal(t, []unit.Amps{6, 0}, f.run(time.Minute))
	f.Members[0].EnergyWh = 12_000
	assert.Equal(t, []unit.Amps{0, 6}, f.run(time.Minute))
}

func TestStandbyLeavesRoomForAnArrival(t *testing.T) {
	f, standby := newFixture(1000, idle, idle, idle), make([]unit.Amps, 3)
	for roomAmps, expected := range map[unit.Amps][]unit.Amps{200: {20, 20, 20}, 71: {13, 13, 13}, 45: {6, 6, 0}, 32: {0, 0, 0}} {
		f.FitStandby(layout.Counters{roomAmps}, []unit.Amps{20, 20, 20}, standby)
		assert.Equal(t, expected, standby, "%d A", roomAmps)
	}
}

func TestConstantChurnStaysWithinTheLimitAndTheBudget(t *testing.T) {
	f, random := newFixture(60, slices.Repeat([]offline.Member{idle}, 6)...), rand.New(rand.NewPCG(1, 2))
	for f.elapsed < 72*time.Hour {
		m := &f.Members[random.IntN(len(f.Members))]
		budget := m.Budget
		*m = []offline.Member{idle, vehicle}[random.IntN(2)]
		m.Budget, m.Priority = budget, random.Int32N(3)
		require.LessOrEqual(t, sumAmps(f.run(time.Minute)), unit.Amps(60))
	}
	for _, times := range f.raiseTimes {
		require.Greater(t, len(times), offline.MaxDailyRaiseCount)
		for index, raiseTime := range times[offline.MaxDailyRaiseCount:] {
			require.Greater(t, raiseTime-times[index], 24*time.Hour)
		}
	}
}

func TestBudgetRecoversFromAClockThatWasSetBack(t *testing.T) {
	now := unit.StoreTime(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	budget := offline.Budget(0).SpendRaise(now.Add(365 * 24 * time.Hour)).Clamp(now)
	assert.Zero(t, budget.CountRaises(now))
	assert.Equal(t, 1, budget.CountRaises(now.Add(time.Hour)))
}

func BenchmarkUpdate(b *testing.B) {
	for _, count := range []int{150, 10_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			f := newFixture(unit.Amps(count*10), slices.Repeat([]offline.Member{vehicle, idle}, count/2)...)
			for b.Loop() {
				f.run(period)
			}
		})
	}
}
