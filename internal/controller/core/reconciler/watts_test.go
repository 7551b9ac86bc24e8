package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestLimitInWattsAtAnACChargerHoldsOnOnePhaseAndChargesOnThree(t *testing.T) {
	const lowestVoltage, voltage = 207, 230
	for _, output := range []topology.Output{topology.OutputAC, ""} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: output}, "a")
		for capAmps := int32(26); capAmps >= 20; capAmps-- {
			f.putCap("utility", capAmps)
			f.runStations(2 * time.Minute)
			grant := f.getLatestGrant("a")
			watts := int32(int64(grant.LimitAmps) * grant.Ocpp.Encoding.MilliwattsPerAmp / 1000)
			require.LessOrEqual(t, watts, capAmps*lowestVoltage)
			if capAmps >= 23 {
				require.GreaterOrEqual(t, watts, int32(3*voltage*topology.DefaultMinAmps))
			} else {
				require.Zero(t, watts, "a limit that no three-phase vehicle can use would only hold its neighbours' current")
			}
		}
		warning := f.reportDepot().Chargers[0].Warning
		assert.Equal(t, output == "", len(warning) > 0, warning)
	}
}

func TestCorrectedPhasesRaiseTheStepOfACutOffChargerInWatts(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC}, "a")
	f.runStations(2 * time.Minute)
	rule := f.putScheduledCap(20, 100*time.Second)
	f.runStations(5 * time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	require.EqualValues(t, 20, f.getRecord(0).StepCeilings[0].Amps)

	// The watts of the step to 20 A on three phases allow 30 A on two. The limit is at the hardware maximum, so its ceiling cannot rise.
	f.depot.Chargers[0].PhaseMask = 3
	f.putTopology()
	f.run(time.Second)
	require.False(t, f.getEnforcement(rule).Secured)
}
