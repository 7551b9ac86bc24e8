package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestShardsPartitionTheFleetEvenly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var fleet topology.Fleet
		var expectedIDs, actualIDs []string
		for _, chargerCount := range rapid.SliceOfN(rapid.IntRange(0, 60), 0, 30).Draw(t, "depotSizes") {
			var depot topology.Depot
			for range chargerCount {
				id := fmt.Sprintf("%05d", len(expectedIDs))
				depot.Chargers, expectedIDs = append(depot.Chargers, topology.Charger{ID: id}), append(expectedIDs, id)
			}
			fleet.Depots = append(fleet.Depots, depot)
		}
		shardCount := rapid.IntRange(1, 8).Draw(t, "shardCount")
		for index := range shardCount {
			chargers := Shard{index, shardCount}.SelectChargers(&fleet)
			require.LessOrEqual(t, len(chargers), len(expectedIDs)*105/100/shardCount+1)
			for _, charger := range chargers {
				actualIDs = append(actualIDs, charger.ID)
			}
		}
		slices.Sort(actualIDs)
		require.Equal(t, expectedIDs, actualIDs)
	})
}

func TestLossyProfileHasItsDelayAndLoss(t *testing.T) {
	profile, err := GetNetworkProfile("lossy")
	require.NoError(t, err)
	const messageCount = 100_000
	path, random, now := link{profile: profile}, newRandom(1, ""), time.Now()
	var delays []time.Duration
	for range messageCount {
		now = now.Add(time.Minute)
		path.send(now, contentConnection, []byte{1}, random)
		if len(path.inFlight) > 0 {
			delays = append(delays, path.inFlight[0].arrival.Sub(now))
			path.receive(now.Add(time.Minute))
		}
	}
	slices.Sort(delays)
	require.InEpsilon(t, messageCount/100, messageCount-len(delays), 0.1)
	require.InEpsilon(t, 35, delays[len(delays)/2].Seconds()*1000, 0.02)
	require.InEpsilon(t, 120, delays[len(delays)*99/100].Seconds()*1000, 0.03)
}

func TestOnlyJitterReordersMessages(t *testing.T) {
	profile, err := GetNetworkProfile("cellular")
	require.NoError(t, err)
	for _, jitter := range []time.Duration{0, 50 * time.Millisecond} {
		path, random, now := link{profile: profile, impairment: impairment{jitter: jitter}}, newRandom(1, ""), time.Now()
		for number := range byte(100) {
			path.send(now.Add(time.Duration(number)*time.Millisecond), contentConnection, []byte{number}, random)
		}
		_, early := path.receive(now)
		require.Nil(t, early)
		var numbers []byte
		for range 100 {
			_, content := path.receive(now.Add(time.Minute))
			numbers = append(numbers, content[0])
		}
		require.Equal(t, jitter == 0, slices.IsSorted(numbers))
	}
}

func TestClockTimeInvertsReading(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		clock := driftingClock{baseTime: time.Now(), baseReading: 1, driftPPM: rapid.Int32Range(-100_000, 100_000).Draw(t, "driftPPM")}
		reading := rapid.Int64Range(1, (10_000*time.Hour).Microseconds()).Draw(t, "reading")
		at := clock.getTime(reading)
		require.GreaterOrEqual(t, clock.getReading(at), reading)
		require.Less(t, clock.getReading(at.Add(-3*time.Microsecond)), reading)
	})
}

func TestChurnOccupiesChargersAndMetersEnergy(t *testing.T) {
	const stepCount = 100_000
	vehicles, random, now := newChurn(topology.Charger{MaxAmps: 32}), newRandom(1, ""), time.Now()
	var occupiedCount, fullCount int
	for range stepCount {
		demand := vehicles.step(now, 32, random)
		now = vehicles.deadline
		if vehicles.isOccupied {
			occupiedCount++
		}
		if demand.MaxAmps == 0 && demand.SessionEnergyWh >= minBatteryWh {
			fullCount++
		}
	}
	require.InDelta(t, occupancy, float64(occupiedCount)/stepCount, 0.02)
	require.Positive(t, fullCount)
}
