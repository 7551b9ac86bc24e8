package ocpp_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPhaseCurrentCountsUnderALimitInWattsUnlessItIsTheOutputOfADCCharger(t *testing.T) {
	for name, test := range map[string]struct {
		watts        int
		amps         [3]int
		expectedAmps int32
	}{
		"van on L1":                   {7360, [3]int{32, 0, 0}, 32},
		"van on L3":                   {7360, [3]int{0, 0, 32}, 32},
		"vehicle on two phases":       {9200, [3]int{20, 20, 0}, 20},
		"vehicle on three phases":     {8970, [3]int{13, 13, 13}, 16},
		"DC output without its power": {0, [3]int{22, 0, 0}, 0},
		"DC output of 400 V, with L1": {8940, [3]int{22, 0, 0}, 16},
	} {
		h := newChargingHarness(t)
		h.encoding.PhaseCount, h.encoding.Voltage, h.encoding.MilliwattsPerAmp = 3, 230, 558_900
		samples := formatSample("Power.Active.Import", "Outlet", test.watts)
		for index, amps := range test.amps {
			samples += fmt.Sprintf(`,{"measurand":"Current.Import","phase":"L%d","value":"%d"}`, index+1, amps)
		}
		h.receiveSamples(1, samples)
		assert.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps(), name)
	}
}
