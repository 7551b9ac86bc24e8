package energy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// A site node's spool arrives after the report of the controller that has taken over.
func TestUnidentifiedSessionOfAnEarlierOwnerCountsAfterALaterOne(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(2, newUnidentifiedReading(1, 0), newUnidentifiedReading(2, 300))
	delayed := f.buildReport(9, markEnded(newUnidentifiedReading(8, 2500)))
	delayed.BaseLoads = []*wire.BaseLoadSum{{IntervalStart: getMicros(0), WattSeconds: 6000, DurationSeconds: 6}}
	f.template.Epoch++
	f.sendReadings(20, newUnidentifiedReading(20, 400))
	f.applyReport(delayed)
	f.applyReport(delayed)
	f.sendReadings(25, newUnidentifiedReading(25, 900))

	require.Equal(t, []int64{2500, 900}, f.listSessionWh())
	assert.EqualValues(t, 3400, f.sumIntervalWh())
	sessions := f.listSessions()
	assert.Equal(t, []any{getMicros(1), getMicros(8), true, false}, []any{sessions[0].Start, sessions[0].LastUnixMicros, sessions[0].HasEnded, sessions[0].LacksFinalReading})
	assert.Greater(t, sessions[1].Start, getMicros(18))
	assert.False(t, sessions[1].HasEnded)
	assert.EqualValues(t, 6, f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north"}).Intervals[0].BaseLoadSeconds)
}

func TestUnidentifiedSessionCountsAfterManyOwnerChanges(t *testing.T) {
	countEnergyWh := func(changeCount int) int64 {
		f := newFixture(t)
		f.sendReadings(2, newUnidentifiedReading(1, 0), newUnidentifiedReading(2, 300))
		delayed := f.buildReport(9, markEnded(newUnidentifiedReading(8, 2500)))
		for index := range changeCount {
			f.template.Epoch++
			f.sendReadings(20+index, newUnidentifiedReading(20+index, 100))
		}
		f.applyReport(delayed)
		return f.sumIntervalWh()
	}
	const expectedWh = 2600
	require.EqualValues(t, expectedWh, countEnergyWh(maxHandoverCount))
	var failure error
	if actualWh := countEnergyWh(maxHandoverCount + 1); actualWh != expectedWh {
		failure = fmt.Errorf("expected %d Wh, got %d Wh", expectedWh, actualWh)
	}
	knownbug.ExpectFailure(t, t.Name(), "got 400 Wh", failure)
}

func TestLateReadingsOfTheSuccessorsSessionAddNothing(t *testing.T) {
	for name, reading := range map[string]*wire.SessionReading{
		"before the successor's first": newUnidentifiedReading(9, 2900),
		"dated too early":              newUnidentifiedReading(9, 3010),
		"after the successor's first":  markEnded(newUnidentifiedReading(12, 3500)),
	} {
		f := newFixture(t)
		f.sendReadings(1, newUnidentifiedReading(1, 0))
		delayed := f.buildReport(12, reading)
		f.template.Epoch++
		f.sendReadings(13, newUnidentifiedReading(10, 3000), markEnded(newUnidentifiedReading(13, 3500)))
		f.applyReport(delayed)

		assert.Equal(t, []int64{3500}, f.listSessionWh(), name)
		assert.EqualValues(t, 3500, f.sumIntervalWh(), name)
	}
}

// Each owner's reports keep their order. All but the last owner may send their last ones at any later time, and repeat them.
func TestLateReportsOfUnidentifiedSessionsLoseAndDoubleNoEnergy(t *testing.T) {
	checkLateReports(t, true)
}

func TestOwnersWithOnlyLateReportsLoseAndDoubleNoEnergy(t *testing.T) {
	checkLateReports(t, false)
}

func checkLateReports(t *testing.T, requiresPromptReport bool) {
	for seed := range uint64(1000) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var readings []*wire.SessionReading
		var expectedWh []int64
		var expectedSumWh int64
		for range 6 {
			energyWh := int64(0)
			for range 1 + random.IntN(3) {
				readings = append(readings, newUnidentifiedReading(len(readings), energyWh))
				energyWh += 50 * (1 + random.Int64N(6))
			}
			readings = append(readings, markEnded(newUnidentifiedReading(len(readings), energyWh)))
			expectedWh, expectedSumWh = append(expectedWh, energyWh), expectedSumWh+energyWh
		}
		var spools [][]*wire.EnergyReport
		var spool []*wire.EnergyReport
		for minute, reading := range readings {
			if report := f.buildReport(minute, reading); len(spool) > 0 || random.IntN(4) == 0 {
				spool = append(spool, report)
			} else {
				f.applyReport(report)
			}
			if len(spools) < maxHandoverCount-1 && (f.template.Number > uint64(len(spool)) || !requiresPromptReport) && random.IntN(5) == 0 {
				spools, spool, f.template.Epoch, f.template.Number = append(spools, spool), nil, f.template.Epoch+1, 0
			}
		}
		spools = append(spools, spool)
		for _, index := range random.Perm(len(spools)) {
			for _, report := range slices.Concat(spools[index], spools[index]) {
				f.applyReport(report)
			}
		}

		require.Equal(t, expectedWh, f.listSessionWh(), "seed %d", seed)
		require.Equal(t, expectedSumWh, f.sumIntervalWh(), "seed %d", seed)
	}
}

// The site has returned its depot, another owner has served one vehicle, and the site has then started in an outage.
func TestObservedSessionsFollowThoseOfALaterOwner(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(10, markEnded(newUnidentifiedReading(10, 1800)))
	f.template.Epoch++
	f.sendReadings(30, markEnded(newUnidentifiedReading(11, 1800)), newUnidentifiedReading(20, 0), markEnded(newUnidentifiedReading(30, 1200)))
	delayed := f.buildReport(75, newUnidentifiedReading(75, 100))

	f.template.Epoch, f.template.IsObserved = f.template.Epoch-1, true
	f.sendReadings(60, markEnded(newUnidentifiedReading(40, 1200)), newUnidentifiedReading(50, 0), markEnded(newUnidentifiedReading(60, 3700)))
	f.sendReadings(80, newUnidentifiedReading(70, 0), newUnidentifiedReading(80, 500))
	f.applyReport(delayed)

	f.template.Epoch, f.template.IsObserved = f.template.Epoch+2, false
	f.sendReadings(90, markEnded(newUnidentifiedReading(90, 2400)))
	assert.Equal(t, []int64{1800, 1200, 3700, 2400}, f.listSessionWh())
	assert.EqualValues(t, 9100, f.sumIntervalWh())
}
