package ocpp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// Each vehicle draws 16 A on the phases that its samples name.
func TestCurrentsOfConnectorsAreAddedByThePhasesOfTheSupply(t *testing.T) {
	for _, test := range []struct {
		// rotations has those of connectors 1 and 2, and phases the loaded ones in their samples.
		rotations, phases        [2]string
		phaseCount, expectedAmps int32
	}{
		{[2]string{"RST", "STR"}, [2]string{"1", "1"}, 3, 16},
		{[2]string{"STR", "TRS"}, [2]string{"1", "1"}, 3, 16},
		{[2]string{"RST", "TRS"}, [2]string{"12", "1"}, 3, 16},
		{[2]string{"RST", "STR"}, [2]string{"12", "1"}, 3, 32},
		{[2]string{"RST", "STR"}, [2]string{"123", "123"}, 3, 32},
		{[2]string{"STR", "SRT"}, [2]string{"1", "1"}, 3, 32},
		{[2]string{"RST", "RST"}, [2]string{"1", "1"}, 3, 32},
		{[2]string{"Unknown", "STR"}, [2]string{"1", "1"}, 3, 32},
		{[2]string{"RST", "SSS"}, [2]string{"1", "1"}, 3, 32},
		{[2]string{"RST", "STR"}, [2]string{"1", "1"}, 1, 32},
		// These samples name the phases of the supply.
		{[2]string{"RST", "SRT"}, [2]string{"1", "2"}, 3, 16},
		{[2]string{"RST", "STR"}, [2]string{"12", "2"}, 3, 32},
	} {
		forEachVersion(t, func(t *testing.T, version codec.Version) {
			h := newScriptedHarness(t, version)
			h.encoding.ConnectorCount, h.encoding.PhaseCount = 2, test.phaseCount
			h.charger.Config.ReportedSettings = map[string]string{"ConnectorPhaseRotation": fmt.Sprintf("0.RST, 1.%s, 2.%s, 99.RST", test.rotations[0], test.rotations[1])}
			h.interceptCall = func(call codec.Frame) string {
				for index, rotation := range test.rotations {
					if payload := string(call.Payload); strings.Contains(payload, `"PhaseRotation"`) && strings.Contains(payload, fmt.Sprintf(`"evse":{"id":%d}`, index+1)) {
						return fmt.Sprintf(`{"getVariableResult":[{"attributeStatus":"Accepted","attributeValue":%q}]}`, rotation)
					}
				}
				return ""
			}
			h.sendGrant(20, 20)
			for index, phases := range test.phases {
				var samples []string
				for _, phase := range phases {
					samples = append(samples, fmt.Sprintf(`{"measurand":"Current.Import","phase":"L%c","value":"16"}`, phase))
				}
				h.receiveSamples(index+1, strings.Join(samples, ","))
			}
			require.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps(), test)
		})
	}
}

func TestSamplesThatPrecedeTheRotationsShowNoOverdraw(t *testing.T) {
	for rotations, expectedAmps := range map[string]int32{"1.RST,2.STR": 16, "1.RST,2.RST": 32, "": 32} {
		h := newScriptedHarness(t, codec.Version16)
		h.encoding.ConnectorCount, h.encoding.PhaseCount = 2, 3
		h.charger.Config.ReportedSettings = map[string]string{"ConnectorPhaseRotation": rotations}
		h.connect()
		h.receiveSamples(1, `{"measurand":"Current.Import","phase":"L1","value":"16"}`)
		h.isStalled = true
		h.sendGrant(20, 20)
		h.receiveSamples(2, `{"measurand":"Current.Import","phase":"L1","value":"16"}`)
		require.Nil(t, h.status.Ocpp.MeasuredAmps, rotations)
		h.isStalled = false
		h.advance(time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.GetMeasuredAmps(), rotations)
	}
}

func TestUnansweredReadOfTheRotationsHidesAnOverdrawOnlyForSeconds(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.encoding.ConnectorCount, h.encoding.PhaseCount, h.isStalled = 2, 3, true
	h.exchange()
	h.receiveSamples(1, `{"measurand":"Current.Import","phase":"L1","value":"32"}`)
	h.advance(7 * time.Second)
	require.EqualValues(t, 32, h.status.Ocpp.GetMeasuredAmps())
}

// A station may divide its limit among its vehicles whatever their phases, so the highest phase does not show that the rest is unused.
func TestDrawOnDifferentPhasesIsALowerBoundOfTheUsedLimit(t *testing.T) {
	for _, test := range []struct {
		rotations, secondPhase string
		isLowerBound           bool
	}{{"1.RST,2.STR", "L1", true}, {"", "L2", true}, {"1.RST,2.RST", "L1", false}} {
		h := newSharedLimitHarness(t)
		h.encoding.PhaseCount = 3
		h.charger.Config.ReportedSettings = map[string]string{"ConnectorPhaseRotation": test.rotations}
		h.sendGrant(32, 32)
		h.receiveSamples(1, `{"measurand":"Current.Import","phase":"L1","value":"8"}`)
		h.receiveSamples(2, fmt.Sprintf(`{"measurand":"Current.Import","phase":%q,"value":"8"}`, test.secondPhase))
		require.Equal(t, test.isLowerBound, h.status.Ocpp.IsMeasurementLowerBound, test)
	}
}
