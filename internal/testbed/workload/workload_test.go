package workload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

func generateWorkload(t *testing.T, config Config) (*Workload, []Event) {
	t.Helper()
	workload, err := Generate(config)
	require.NoError(t, err)
	return workload, collectEvents(t, workload)
}

func collectEvents(t *testing.T, workload *Workload) []Event {
	t.Helper()
	var events []Event
	for event, err := range workload.Events {
		require.NoError(t, err)
		events = append(events, event)
	}
	return events
}

func TestFleetAtScaleOne(t *testing.T) {
	workload, err := Generate(Config{Name: Peak, Seed: 1, Scale: 1, Duration: time.Second})
	require.NoError(t, err)
	require.NoError(t, workload.Fleet.Validate())
	assert.Len(t, workload.Fleet.Depots, 400)
	assert.Equal(t, 60000, workload.CountChargers())
	assert.Len(t, workload.Fleet.Depots[0].Chargers, 300)
	assert.Len(t, workload.Fleet.Depots[0].Circuits, 1+10+30)

	largeCount, busChargerCount, pluggedCount := 0, 0, 0
	for _, depot := range workload.Fleet.Depots {
		if size := len(depot.Chargers); size == 300 {
			largeCount++
		} else {
			assert.True(t, size >= 20 && size <= 265, "depot %s has %d chargers", depot.ID, size)
		}
		for _, charger := range depot.Chargers {
			if charger.MaxAmps == 80 {
				busChargerCount++
			}
		}
	}
	for _, event := range workload.Setup {
		if *event.Charger.DemandMaxAmps > 0 {
			pluggedCount++
		}
	}
	assert.Equal(t, 20, largeCount)
	assert.InEpsilon(t, 12000, busChargerCount, 0.03)
	assert.InEpsilon(t, 51000, pluggedCount, 0.01)
}

func TestPeakRatesAndMix(t *testing.T) {
	workload, events := generateWorkload(t, Config{Name: Peak, Seed: 2, Scale: 1, Duration: 12 * time.Second})
	counts := make(map[string]int)
	for _, event := range events {
		if event.Charger != nil {
			counts["plug"]++
			continue
		}
		kind, _, _ := strings.Cut(event.Put.ID, ".")
		counts[kind]++
		if event.Depot == workload.HottestDepot {
			counts["hottest"]++
		}
		if kind == "utility" && event.Depot == workload.HottestDepot {
			require.InDelta(t, 1600, *event.Put.MaxAmps, 400)
		}
	}
	const harmonicNumber400 = 6.57
	assert.Equal(t, 400*4, counts["plug"])
	assert.InEpsilon(t, 6000, counts["safety"], 0.05)
	assert.InEpsilon(t, 12000, counts["utility"], 0.05)
	assert.InEpsilon(t, 21000, counts["priority"], 0.05)
	assert.InEpsilon(t, 21000, counts["cap"], 0.05)
	assert.InEpsilon(t, 60000/harmonicNumber400, counts["hottest"], 0.05)
}

func TestHubChurnsBesideSlowChargers(t *testing.T) {
	workload, events := generateWorkload(t, Config{Name: Hub, Seed: 3, Scale: 0.01, Duration: time.Minute})
	assert.NotEqual(t, workload.HottestDepot, workload.HubDepot)
	var slowIDs []string
	for _, event := range workload.Setup {
		if event.Charger.ApplyDelayMs != nil {
			assert.Equal(t, workload.HubDepot, event.Depot)
			slowIDs = append(slowIDs, event.Charger.ID)
		}
	}
	assert.Len(t, slowIDs, 3)
	plugCount := 0
	for _, event := range events {
		if event.Charger != nil && event.Depot == workload.HubDepot {
			require.NotContains(t, slowIDs, event.Charger.ID)
			plugCount++
		}
	}
	assert.InEpsilon(t, 3000, plugCount, 0.1)
}

func TestFaultSchedules(t *testing.T) {
	for name, expected := range map[string][]Fault{
		Peak:     nil,
		Storm:    {FaultStorm},
		Failover: {FaultKillStoreLeader, FaultKillController, FaultPauseStoreLeader, FaultPauseController, FaultKillStoreLeader},
	} {
		_, events := generateWorkload(t, Config{Name: name, Scale: 0.01, Duration: 50 * time.Second})
		var actual []Fault
		for _, event := range events {
			if event.Fault != "" {
				actual = append(actual, event.Fault)
			}
		}
		assert.Equal(t, expected, actual, name)
	}
}

func TestEachFlipSwapsTheHalvesOfEveryDepot(t *testing.T) {
	workload, events := generateWorkload(t, Config{Name: Flip, Seed: 4, Scale: 0.02, Duration: 35 * time.Second})
	priorities := make(map[string]int32)
	applyEvent := func(event Event) {
		batch := RuleBatch{}
		if event.Batch != nil {
			batch = *event.Batch
		} else if event.Put != nil && event.Put.Tier == rules.TierOperator {
			batch.Put = []RulePut{*event.Put}
		}
		for _, put := range batch.Put {
			priorities[put.ID] = *put.Priority
		}
		for _, id := range batch.Delete {
			require.Contains(t, priorities, id)
			delete(priorities, id)
		}
	}
	getPriority := func(depotID, chargerID string) int32 {
		for _, id := range []string{chargerID, depotID} {
			if priority, exists := priorities[flipRulePrefix+id]; exists {
				return priority
			}
		}
		return priorities[flipRulePrefix+"fleet"]
	}
	for _, event := range workload.Setup {
		applyEvent(event)
	}
	for second := range 35 {
		for ; len(events) > 0 && events[0].GetOffset() < time.Duration(second+1)*time.Second; events = events[1:] {
			applyEvent(events[0])
		}
		expectedOddIsHigher := (second+4)/5%2 == 1
		for _, depot := range workload.Fleet.Depots {
			for index := 1; index < len(depot.Chargers); index += 2 {
				odd, even := getPriority(depot.ID, depot.Chargers[index].ID), getPriority(depot.ID, depot.Chargers[index-1].ID)
				require.NotEqual(t, odd, even)
				require.Equal(t, expectedOddIsHigher, odd > even, "second %d, charger %s", second, depot.Chargers[index].ID)
			}
		}
	}
}

func TestShortLivedRulesAreDeletedAndNeverReused(t *testing.T) {
	_, events := generateWorkload(t, Config{Name: Peak, Scale: 0.01, Duration: 5 * time.Minute, ShortLivedRules: true})
	isLive, liveCount := make(map[string]bool), 0
	for _, event := range events {
		if event.Put != nil && event.Put.ChargerMaxAmps != nil {
			require.NotContains(t, isLive, event.Put.ID)
			isLive[event.Put.ID] = true
			liveCount++
		} else if event.Delete != nil {
			require.True(t, isLive[event.Delete.ID])
			isLive[event.Delete.ID] = false
			liveCount--
		}
		require.Less(t, liveCount, 200)
	}
	assert.Greater(t, len(isLive), 2000)
}

func TestSeedDeterminesEventsAndTraceReplaysThem(t *testing.T) {
	for _, name := range Names {
		config := Config{Name: name, Seed: 5, Scale: 0.005, WarmUp: time.Second, Duration: 15 * time.Second}
		workload, expected := generateWorkload(t, config)
		assert.True(t, slices.IsSortedFunc(expected, func(a, b Event) int { return int(a.OffsetMicros - b.OffsetMicros) }), name)
		_, repeated := generateWorkload(t, config)
		assert.Equal(t, expected, repeated, name)
		config.Seed++
		_, other := generateWorkload(t, config)
		assert.NotEqual(t, expected, other, name)

		directory := t.TempDir()
		require.NoError(t, workload.WriteTrace(directory))
		replayed, err := ReadTrace(directory)
		require.NoError(t, err)
		assert.Equal(t, workload.Header, replayed.Header)
		assert.Equal(t, workload.Fleet, replayed.Fleet)
		assert.Equal(t, workload.Setup, replayed.Setup)
		assert.Equal(t, expected, collectEvents(t, replayed), name)
		assert.ErrorIs(t, replayed.WriteTrace(directory), os.ErrExist)
	}
}

func TestReadTraceNamesTheBadLine(t *testing.T) {
	const header = `{"format_version":1,"workload":"custom","duration_us":1000}` + "\n"
	const event = `{"at_us":5,"delete":{"id":"a","tier":"safety"}}` + "\n"
	workload, _ := generateWorkload(t, Config{Name: Peak, Scale: 0.001, Duration: time.Second})
	for content, expected := range map[string]string{
		"":                                     "line 1: format_version is 0",
		`{"format_version":2}`:                 "line 1: format_version is 2",
		header + `{"at_us":1}`:                 "line 2: an event has 0 of",
		header + "\n" + `{"at":1}`:             `line 3: json: unknown field "at"`,
		header + `{"fault":"flood"}`:           `line 2: fault "flood"`,
		header + `{"put":{"id":"a/b"}}`:        "line 2: put.id",
		header + event + `{"fault":"storm"}`:   "line 3: at_us 0 must be at least 5",
		header + `{"at_us":1000,"batch":{}}`:   "line 2: at_us 1000",
		header + event + event + `{"at_us":6,`: "line 4: unexpected EOF",
	} {
		directory := t.TempDir()
		require.NoError(t, workload.WriteTopology(directory))
		require.NoError(t, os.WriteFile(filepath.Join(directory, eventFileName), []byte(content), 0o600))
		_, err := ReadTrace(directory)
		assert.ErrorContains(t, err, expected)
	}
}

func TestGenerateRefusesBadConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		`workload "calm"`: {Name: "calm", Scale: 1, Duration: 1},
		"scale 0":         {Name: Peak, Duration: 1},
		"rate -1":         {Name: Peak, Scale: 1, ChangesPerSecond: -1, Duration: 1},
		"duration 0s":     {Name: Peak, Scale: 1},
	} {
		_, err := Generate(config)
		assert.ErrorContains(t, err, expected)
	}
}
