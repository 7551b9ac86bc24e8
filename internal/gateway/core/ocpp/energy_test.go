package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

func TestEnergyRegisterProvesOnlyARealOverdrawBesideACurrentWithoutAPhase(t *testing.T) {
	const whPerAmpMinute = 3 * 230 / 60.0
	for name, test := range map[string]struct {
		// The limit is 20 A, but laterLimitAmps from minute 50 on. The vehicle draws phaseAmps, or laterAmps.
		laterLimitAmps                        int32
		phaseAmps, laterAmps, factor, whScale float64
		registerLocation                      string
		expectsOverdraw                       bool
	}{
		"one phase above the limit": {20, 30, 30, 1, 1, "Outlet", true},
		"sum at the limit":          {20, 20, 20, 3, 1, "Outlet", false},
		"sum after a cut":           {8, 20, 8, 3, 1, "Outlet", false},
		"register of the building":  {20, 20, 20, 3, 2, "Inlet", false},
		"register in a wrong unit":  {20, 20, 20, 3, 1000, "Outlet", false},
	} {
		h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
		h.encoding.PhaseCount = 3
		registerWh, showsOverdraw := 0.0, false
		for minute := range 60 {
			limitAmps, amps := int32(20), test.phaseAmps
			if minute >= 50 {
				limitAmps, amps = test.laterLimitAmps, test.laterAmps
			}
			h.sendGrant(limitAmps, limitAmps)
			h.skipTime(time.Minute)
			registerWh += amps * whPerAmpMinute * test.whScale
			h.receive(`[2,"a","MeterValues",{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[{"measurand":"Current.Import","value":"%f"},{"location":%q,"value":"%f"}]}]}]`,
				codec.FormatTime(h.now), amps*test.factor, test.registerLocation, registerWh)
			require.NotNil(t, h.status.Ocpp.MeasuredAmps)
			showsOverdraw = showsOverdraw || h.status.Ocpp.GetMeasuredAmps() > limitAmps+1
		}
		require.Equal(t, test.expectsOverdraw, showsOverdraw, name)
	}
}

func TestEnergyRegisterProvesNoOverdrawByASettlingVehicleOrAWrongSample(t *testing.T) {
	for _, isSettling := range []bool{false, true} {
		h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
		h.encoding.PhaseCount = 3
		h.sendGrant(20, 20)
		registerWh := 20_000.0
		for minute := range 120 {
			amps := 20.0
			if isSettling && minute <= 2 {
				amps = 400
			}
			registerWh += amps * 3 * 230 / 60
			sampledWh := registerWh
			if !isSettling && minute >= 10 && minute < 20 {
				sampledWh = 0
			}
			h.receive(`[2,"a","MeterValues",{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[{"measurand":"Current.Import","value":"%f"},{"value":"%f"}]}]}]`,
				codec.FormatTime(h.now), 3*amps, sampledWh)
			require.EqualValues(t, amps, h.status.Ocpp.GetMeasuredAmps(), "isSettling %t, minute %d", isSettling, minute)
			h.skipTime(time.Minute)
		}
	}
}
