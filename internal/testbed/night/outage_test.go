package night_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

func TestOfflineLimitAndSteadyObjectiveEachDeliverMoreInAnOutage(t *testing.T) {
	t.Parallel()
	runOutage := func(offlinePercent int32, objective chargeplan.Objective) (missingKWh float64) {
		n := readNight(t, "buses-tight")
		// The objective needs spare capacity.
		for index := range n.Sessions {
			session := &n.Sessions[index]
			session.EnergyWh, session.Declared.EnergyWh = session.EnergyWh*2/3, session.Declared.EnergyWh*2/3
		}
		if offlinePercent > 0 {
			require.NoError(t, n.SetOfflinePercent(offlinePercent))
		}
		outageMinute, err := n.PrepareOutage("01:00")
		require.NoError(t, err)
		controller := &night.ReconcilerController{Objective: objective, OutageMinute: outageMinute}
		missingKWh = runController(t, n, controller).MissingKWh
		assert.LessOrEqual(t, controller.CountFallbackWrites().MaxRaiseCount, 50)
		return missingKWh
	}
	withLimitKWh := runOutage(100, chargeplan.ObjectiveNone)
	assert.Less(t, withLimitKWh, 0.75*runOutage(0, chargeplan.ObjectiveNone))
	assert.Less(t, runOutage(100, chargeplan.ObjectiveSteady), 0.5*withLimitKWh)
}

func TestOutageNeedsATimeOfDay(t *testing.T) {
	_, err := readNight(t, "buses-tight").PrepareOutage("9pm")
	assert.EqualError(t, err, `the time is "9pm", expected HH:MM within the night`)
}
