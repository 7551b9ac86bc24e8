package energy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// A site's spool has a session of 2,500 Wh, and arrives after its successor has reported 10 sessions of 100 Wh.
func TestLateSessionWithoutAStartCountsAfterManyLaterOnes(t *testing.T) {
	countEnergyWh := func(hasStart bool) int64 {
		f := newFixture(t)
		reading := markEnded(newReading(1, 1, 8, 2500))
		if !hasStart {
			reading.Start = 0
		}
		delayed := f.buildReport(9, reading)
		f.template.Epoch++
		for number := 2; number <= 11; number++ {
			f.sendReadings(10*number+5, markEnded(newReading(uint64(number), 10*number, 10*number+5, 100)))
		}
		f.applyReport(delayed)
		return f.sumIntervalWh()
	}
	const expectedWh = 3500
	require.EqualValues(t, expectedWh, countEnergyWh(true))
	var failure error
	if actualWh := countEnergyWh(false); actualWh != expectedWh {
		failure = fmt.Errorf("expected %d Wh, got %d Wh", expectedWh, actualWh)
	}
	knownbug.ExpectFailure(t, t.Name(), "got 1000 Wh", failure)
}
