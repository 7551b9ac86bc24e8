package night_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

func TestOfflineLimitAndDeparturesEachDeliverMoreInAnOutage(t *testing.T) {
	t.Parallel()
	runOutage := func(start string, offlinePercent int32, omitsDepartures bool) (missingKWh float64) {
		n := readNight(t, "buses-tight")
		// Steady currents need spare capacity.
		for index := range n.Sessions {
			session := &n.Sessions[index]
			session.EnergyWh, session.Declared.EnergyWh = session.EnergyWh*2/3, session.Declared.EnergyWh*2/3
		}
		if offlinePercent > 0 {
			require.NoError(t, n.SetOfflinePercent(offlinePercent))
		}
		outageMinute, err := n.PrepareOutage(start)
		require.NoError(t, err)
		controller := &night.ReconcilerController{OmitsDepartures: omitsDepartures, OutageMinute: outageMinute}
		missingKWh = runController(t, n, controller).MissingKWh
		assert.LessOrEqual(t, controller.CountFallbackWrites().MaxRaiseCount, 50)
		return missingKWh
	}
	equalKWh := runOutage("23:00", 100, true)
	assert.Less(t, equalKWh, 0.75*runOutage("23:00", 0, true))
	assert.Less(t, runOutage("23:00", 100, false), 0.9*equalKWh)
	assert.Zero(t, runOutage("01:00", 100, false))
}

func TestOutageNeedsATimeOfDay(t *testing.T) {
	_, err := readNight(t, "buses-tight").PrepareOutage("9pm")
	assert.EqualError(t, err, `the time is "9pm", expected HH:MM within the night`)
}
