package ocpp_test

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestBootIsRepeatedUntilAnOwnerHasItsFirmware(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.lacksOwner = true })
	h.advance(20 * time.Second)
	require.NotContains(t, joinPayloads(h.sent), "Accepted")
	require.Equal(t, h.now, h.charger.ReadClock(h.now))
	h.lacksOwner = false
	h.connect()
	h.advance(time.Second)
	require.Equal(t, "1.0", h.status.Ocpp.FirmwareVersion)
	require.True(t, h.status.Ocpp.HasRebooted)
	h.sendGrant(20, 6)
	require.False(t, h.status.Ocpp.HasRebooted)
}

func TestChargerWithoutASetupIsLimitedAndWrittenOnce(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for quirk, expectedFailure := range map[ocppcharger.Quirk]string{
			ocppcharger.SingleStackLevel:    "only a single profile at stack level 0",
			ocppcharger.LacksMaximumProfile: "only a TxDefaultProfile",
			ocppcharger.MalformedSettings:   "StackLevel: Format",
		} {
			h := newHarness(t, version, withQuirks(quirk))
			h.repeatsSetup = true
			h.sendGrant(20, 6)
			h.requireLimit(20)
			h.sendGrant(6, 6)
			h.advance(2 * time.Minute)
			previousCount := h.countSent("SetChargingProfile")
			h.advance(2 * time.Minute)
			require.NoError(t, h.failure)
			require.LessOrEqual(t, h.countSent("SetChargingProfile")-previousCount, 2)
			require.Contains(t, h.status.Ocpp.SetupFailure, expectedFailure)
			require.False(t, h.status.Ocpp.IsSetUp)
			h.requireLimit(6)

			h.charger.Quirks = nil
			h.advance(time.Minute)
			require.True(t, h.status.Ocpp.IsSetUp, quirk)
			h.requireLimit(6)
		}
	})
}

func TestMissingClockReadingDelaysNoCut(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, quirk := range []ocppcharger.Quirk{ocppcharger.IgnoresScheduleCall, ocppcharger.ShortScheduleError} {
			h := newHarness(t, version, withQuirks(quirk))
			h.advance(500 * time.Millisecond)
			// The cuts fall on every part of the reading period.
			for index := range int32(120) {
				h.sendGrant(index%2*20, 0)
				h.advance(300 * time.Millisecond)
				h.requireLimit(index % 2 * 20)
			}
			require.NoError(t, h.failure)
			require.True(t, h.status.Ocpp.LacksClock)
		}
	})
}

func TestChargerThatAnswersOnlyProfilesGetsOne(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.isStalled = true
	h.connect()
	h.advance(15 * time.Second)
	require.Less(t, h.status.Ocpp.Anchor, h.now.AddDate(-1, 0, 0).Unix(), "a stalled link must not start a lease")
	h.toCharger, h.isStalled = nil, false
	h.sendGrant(20, 6)
	h.advance(500 * time.Millisecond)
	h.requireLimit(6)
	require.InDelta(t, h.now.Unix(), h.status.Ocpp.Anchor, 1)
}

func TestSamplesOfRealMeters(t *testing.T) {
	const current, power = `"measurand":"Current.Import"`, `"measurand":"Power.Active.Import"`
	for _, test := range []struct {
		sample, layout  string
		zoneOffset      time.Duration
		phaseCount      int32
		expectedAmps    int32
		expectedWarning string
	}{
		{sample: current + `,"value":"32"`, expectedAmps: 32},
		{sample: current + `,"value":" 32.0 ","phase":"L1-N"`, expectedAmps: 32},
		{sample: current + `,"value":31.9,"phase":"L2","unit":"Amp"`, expectedAmps: 32},
		{sample: current + `,"value":"-31,9 A","phase":null`, expectedAmps: 32},
		{sample: current + `,"value":"32000","unit":"mA"`, expectedAmps: 32},
		{sample: current + `,"value":320,"unitOfMeasure":{"unit":"A","multiplier":-1}`, expectedAmps: 32},
		{sample: current + `,"value":"32"},{` + current + `,"value":"99","phase":"N"`, expectedAmps: 32},
		{sample: current + `,"value":"32","unit":"A","unit":"A"`, expectedAmps: 32, expectedWarning: "malformed"},
		{sample: power + `,"value":"7.36","unit":"kW"`, expectedAmps: 29},
		{sample: current + `,"value":"32"`, layout: "2006-01-02T15:04:05", expectedAmps: 32},
		{sample: current + `,"value":"32"`, layout: "2006-01-02 15:04:05.000-0700", expectedAmps: 32},
		{sample: current + `,"value":"32"`, layout: "2006-01-02T15:04:05", zoneOffset: 2 * time.Hour, expectedAmps: 32},
		{sample: current + `,"value":"32"`, zoneOffset: -5 * time.Hour, expectedAmps: 32},
		{sample: current + `,"value":"96"`, phaseCount: 3, expectedAmps: 32, expectedWarning: "no phase"},
		{sample: current + `,"value":"32"`, zoneOffset: -time.Minute, expectedWarning: "not the present time"},
		{sample: current + `,"value":"32"`, layout: "0", expectedWarning: `timestamp "0"`},
		{sample: current + `,"value":""`, expectedWarning: `Current.Import has value ""`},
		{sample: current + `,"value":"32000"`, expectedWarning: "unit is wrong"},
		{sample: `"value":"1500"`, expectedWarning: "neither Current.Import"},
	} {
		t.Run(test.sample+test.layout, func(t *testing.T) {
			h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.encoding.PhaseCount = max(test.phaseCount, 1) })
			h.sendGrant(20, 6)
			for range 3 {
				h.advance(30 * time.Second)
				timestamp := h.now.Add(test.zoneOffset).Format(cmp.Or(test.layout, time.RFC3339))
				h.receive(`[2,"a","MeterValues",{"connectorId":"1","meterValue":[{"timestamp":%q,"sampledValue":[{%s}]}]}]`, timestamp, test.sample)
			}
			require.Equal(t, test.expectedAmps, h.status.Ocpp.GetMeasuredAmps())
			if test.expectedAmps != 0 {
				require.WithinDuration(t, h.now, time.UnixMicro(h.status.Ocpp.MeasuredAt), time.Second)
			}
			warning := strings.Join(h.status.Ocpp.Warnings, "")
			require.Contains(t, warning, test.expectedWarning)
			require.Equal(t, test.expectedWarning == "", warning == "", warning)
		})
	}
}

// newChargingHarness returns a session whose charger reports Charging under 20 A, and sends no sample by itself.
func newChargingHarness(t *testing.T) *harness {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 20)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Charging"}]`)
	return h
}

func (h *harness) receivePower(connectorID int, value string) {
	h.receive(`[2,"a","MeterValues",{"connectorId":%d,"meterValue":[{"timestamp":%q,"sampledValue":[{"measurand":"Power.Active.Import","value":%q}]}]}]`,
		connectorID, h.now.Format(time.RFC3339), value)
}

func TestMissingSamplesAreNamed(t *testing.T) {
	for connectorID := range 2 {
		h := newChargingHarness(t)
		// The second round is a meter that stops during the session.
		for range 2 {
			h.advance(2 * time.Minute)
			require.Empty(t, h.status.Ocpp.Warnings)
			h.advance(time.Minute)
			require.Contains(t, strings.Join(h.status.Ocpp.Warnings, ""), "neither Current.Import")
			h.receivePower(connectorID, "4600")
		}
	}
}

func TestSamplesThatShowNoCurrentWhileChargingAreNamed(t *testing.T) {
	for _, test := range []struct {
		values    []string
		limitAmps int32
		isNamed   bool
	}{
		{[]string{"7.36", "7.36", "7.36"}, 20, true},
		{[]string{"0", "0", "0"}, 20, true},
		{[]string{"0", "0", "0"}, 0, false},
		{[]string{"4600", "7", "7", "7"}, 20, false},
		{[]string{"7", "7", "7", "4600"}, 20, false},
	} {
		for connectorID := range 2 {
			h := newChargingHarness(t)
			h.sendGrant(test.limitAmps, test.limitAmps)
			for _, value := range test.values {
				h.advance(10 * time.Second)
				h.receivePower(connectorID, value)
			}
			warning := strings.Join(h.status.Ocpp.Warnings, "")
			require.Equal(t, test.isNamed, strings.Contains(warning, "without the unit kW"), test)
			require.Equal(t, test.isNamed && test.values[0] != "0", h.status.Ocpp.MeasuredAmps == nil, test)
			require.True(t, !test.isNamed || h.status.Ocpp.IsMeasurementLowerBound, test)
		}
	}
}

func TestHiddenClockThatIsWrong(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for offset, expectedAmps := range map[time.Duration]int32{0: 20, -10 * time.Minute: 20, -12 * time.Hour: 20, -48 * time.Hour: 0, time.Hour: 6} {
			h := newHarness(t, version, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock))
			h.charger.StepClock(offset)
			h.sendGrant(20, 6)
			h.plug()
			h.advance(5 * time.Second)
			h.requireDraw(expectedAmps)
			h.charger.SetVehicle(0, ocppcharger.Vehicle{})
			h.exchange()
			if offset == 0 {
				require.Empty(t, h.status.Ocpp.Warnings)
			} else {
				require.Contains(t, strings.Join(h.status.Ocpp.Warnings, ""), fmt.Sprintf("off by %+.0f s", offset.Seconds()))
			}
		}
	})
}

func TestHiddenClockThatIsBehindMissesNoStep(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock))
	h.charger.StepClock(-2 * time.Hour)
	h.sendGrant(20, 6)
	grant := h.newGrant(20, 6)
	grant.Steps = []*chargerpb.Step{{Clock: h.now.Add(10 * time.Second).UnixMicro(), MaxAmps: 6}}
	h.session.HandleGrant(h.now, grant)
	h.advance(11 * time.Second)
	require.LessOrEqual(t, h.charger.GetState().LimitAmps, int32(6))
}

func TestHiddenUnsetClockIsFoundSoonAfterAVehicleStarts(t *testing.T) {
	for _, limitAmps := range []int32{0, 20} {
		h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.LacksTrigger))
		h.connect() // This connection has no status from the simulated charger, whose clock is set.
		h.encoding.ReadingPeriodSeconds = 30
		h.sendGrant(limitAmps, 0)
		h.advance(11 * time.Second)
		for _, seconds := range []int{0, 5} {
			require.False(t, h.status.Ocpp.IsClockStuck)
			h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Charging","timestamp":"1970-01-01T00:00:%02dZ"}]`, seconds)
			h.advance(5 * time.Second)
		}
		h.advance(6 * time.Second)
		require.True(t, h.status.Ocpp.IsClockStuck, limitAmps)
	}
}

func TestChargerThatNeverReplacesAProfileIsNamed(t *testing.T) {
	for acceptedCount := range 3 {
		h := newHarness(t, codec.Version16)
		for range acceptedCount {
			h.sendGrant(20, 6)
		}
		h.config.History = h.session.GetDeviceHistory(h.now)
		h.connect()
		h.charger.Fault = ocppcharger.RejectsProfiles
		h.sendGrant(10, 6)
		require.Equal(t, "SetChargingProfile: Rejected", h.status.Ocpp.Refusal.Description)
		require.Empty(t, h.status.Ocpp.Warnings)
		h.sendGrant(10, 6)
		require.Equal(t, acceptedCount == 1, strings.Contains(strings.Join(h.status.Ocpp.Warnings, ""), "id 2000000001 only once"), acceptedCount)
	}
}

func TestReportThatIsNotJSONKeepsTheConnection(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"meterValue":[{"sampledValue":[,{"value":"1"}]}]}]`)
	require.NoError(t, h.failure)
	require.Equal(t, []string{"has sent a malformed MeterValues"}, h.status.Ocpp.Warnings)
	h.receive("[2,\"b\",\"BootNotification\",{\"chargePointVendor\":\"M\xfcller\",\"firmwareVersion\":2.1}]")
	require.Equal(t, "2.1", h.status.Ocpp.FirmwareVersion)
}

func TestEmptySamplesTakeLittleMemory(t *testing.T) {
	elements := strings.Repeat("{},", codec.MaxMessageBytes/4) + "{}"
	for _, template := range []string{`{"meterValue":[%s]}`, `{"meterValue":[{"sampledValue":[%s]}]}`} {
		h := newHarness(t, codec.Version16)
		message := fmt.Appendf(nil, `[2,"a","MeterValues",`+template+`]`, elements)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		h.session.HandleMessage(h.now, message)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*len(message)))
	}
}

func TestTransactionThatEndsAtZeroIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.EndsAtZero))
		h.sendGrant(0, 0)
		h.plug()
		for _, reconnects := range []bool{false, true} {
			h.sendGrant(0, 0)
			if h.advance(time.Minute); reconnects {
				h.connect()
				h.sendGrant(0, 0)
			}
			require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
			h.sendGrant(20, 0)
			h.advance(3 * time.Second)
			h.requireDraw(20)
		}

		// The lease ends while the charger is cut off.
		h.isStalled = true
		h.advance(time.Minute)
		h.isStalled = false
		h.connect()
		h.sendGrant(20, 0)
		h.advance(4 * time.Second)
		h.requireDraw(20)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)

		h.sendGrant(0, 0)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.exchange()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
		require.Empty(t, h.handover.Interrupted)
	})
}

func TestTransactionThatADriverEndsIsNotResumed(t *testing.T) {
	for _, fields := range []string{`"reason":"Local"`, `"reason":"Local","idTag":"sim"`, `"reason":"Remote"`, `"reason":"EmergencyStop"`} {
		h := newHarness(t, codec.Version16)
		h.plug()
		h.sendGrant(0, 0)
		h.advance(time.Minute)
		h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
		h.receive(`[2,"b","StopTransaction",{"transactionId":1,%s}]`, fields)
		h.sendGrant(20, 6)
		h.advance(20 * time.Second)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand, fields)
		require.Zero(t, h.countSent("RemoteStartTransaction"), fields)
	}
}

func TestSessionsThatDoNotFitAreRefusedOrStopped(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.charger.Fault, h.refusesTransactions = ocppcharger.LacksSmartCharging, true
		h.sendGrant(20, 6)
		h.receive(`[2,"a","Authorize",{}]`)
		h.advance(time.Second)
		require.Regexp(t, "Blocked|NotAtThisTime", joinPayloads(h.sent))
		h.plug()
		for _, expectedAmps := range []int32{0, 32, 0, 32} {
			h.refusesTransactions = expectedAmps == 0
			h.sendGrant(20, 6)
			h.advance(3 * time.Second)
			h.requireDraw(expectedAmps)
			h.connect()
		}
	})
}

func TestCutReachesAChargerThatWasBusyWithACallOfTheCSMS(t *testing.T) {
	for _, answersWithError := range []bool{false, true} {
		h := newProxyHarness(t, codec.Version16)
		h.isStalled = true
		h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","UnlockConnector",{"connectorId":1}]`))
		h.exchange()
		unlockID := h.sent[len(h.sent)-1].ID
		h.sendGrant(0, 0)
		h.advance(500 * time.Millisecond)
		cut := h.sent[len(h.sent)-1]
		if require.Equal(t, "SetChargingProfile", cut.Action); answersWithError {
			h.receive(`[4,%q,"GenericError","busy",{}]`, cut.ID)
		}
		h.advance(4 * time.Second)
		h.toCharger, h.isStalled = nil, false
		h.receive(`[3,%q,{"status":"Unlocked"}]`, unlockID)
		h.advance(500 * time.Millisecond)
		h.requireLimit(0)
	}
}

func TestStandbyCurrentIsNotWithdrawnFromAVehicleThatHasJustArrived(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(6, 6)
	withdrawal := h.newGrant(0, 0)
	withdrawal.RequiresIdle = true
	h.plug()
	h.session.HandleGrant(h.now, withdrawal)
	h.advance(time.Second)
	h.requireDraw(6)
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	h.exchange()
	h.requireLimit(0)
}

func TestMalformedCallWithAnIDAndAnActionIsAnswered(t *testing.T) {
	for _, message := range []string{
		`[2,"1","Heartbeat"]`, `[2,1,"Heartbeat",{}]`, `[2,"1","Heartbeat",[]]`, `[2,"1","Heartbeat",{}] x`, `[2,"1","Heartbeat",{},1,2,3]`,
		`[2,"1","DataTransfer",{"data":` + strings.Repeat("[", 100_000) + `}]`, `[2,"` + strings.Repeat("x", 37) + `","Heartbeat",{}]`,
	} {
		h := newHarness(t, codec.Version16)
		h.session.HandleMessage(h.now, nil)
		h.session.HandleMessage(h.now, []byte(message))
		require.Len(t, h.session.Step(h.now).ToCharger, 1, "%.60s", message)
		h.sendGrant(20, 6)
		require.Regexp(t, "has sent a malformed", h.status.Ocpp.Warnings)
	}
}

func TestChargerThatDisconnectsAtEachReadingGetsALimit(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.isStalled = true
	for range 2 {
		h.connect()
		h.config.History = h.session.GetDeviceHistory(h.now)
	}
	h.isStalled, h.sent = false, nil
	h.connect()
	h.sendGrant(20, 6)
	h.requireLimit(20)
	require.Zero(t, h.countSent("GetCompositeSchedule"))
}

func TestGatewaysOwnCloseIsNotBlamedOnAReading(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.isStalled = true
	for range 2 {
		h.connect()
		h.session.HandleFrame(h.now, &chargerpb.Downlink{Close: &chargerpb.Close{}})
		h.config.History = h.session.GetDeviceHistory(h.now)
	}
	h.isStalled = false
	h.connect()
	require.False(t, h.status.Ocpp.LacksClock)
}

func TestNonstandardStatusKeepsTheDemandOfAPausedVehicle(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.sendGrant(0, 0)
	for _, status := range []string{"Occupied", "Unavailable"} {
		h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":%q}]`, status)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand, status)
	}
	h.receive(`[2,"b","StopTransaction",{"transactionId":1}]`)
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
}

func TestPauseAfterFinishingIsNotTheCauseOfTheEnd(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.sendGrant(20, 6)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
	h.sendGrant(0, 0)
	h.receive(`[2,"b","StopTransaction",{"transactionId":1,"reason":"Local"}]`)
	require.Empty(t, h.handover.Interrupted)
}

func TestTransactionThatBeginsOfflineAtZeroIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.EndsAtZero))
		h.sendGrant(0, 0)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32})
		h.connect()
		h.sendGrant(0, 0)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
	})
}

func TestTransactionThatAFailedWriteEndsIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.EndsAtZero))
		h.sendGrant(20, 6)
		h.plug()
		h.charger.Fault = ocppcharger.FailsWrites
		h.sendGrant(20, 6)
		h.requireDraw(0)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
	})
}

func TestEndThatPrecedesTheAcceptanceOfItsPauseIsResumed(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.sendGrant(20, 6)
	h.isStalled = true
	h.sendGrant(0, 0)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
	h.isStalled = false
	h.exchange()
	require.Len(t, h.handover.Interrupted, 1)
}

func TestTransactionWhoseStatusFollowsItsStartIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.refusesTransactions = true
		h.sendGrant(20, 6)
		h.plug()
		h.sendGrant(0, 0)
		h.advance(3 * time.Second)
		h.refusesTransactions = false
		h.sendGrant(20, 6)
		h.advance(3 * time.Second)
		h.requireDraw(20)
	})
}

func TestRepeatedEndKeepsItsFirstTime(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(20, 6)
	h.advance(20 * time.Second)
	require.Len(t, h.handover.Interrupted, 1)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1,"reason":"Remote"}]`)
	require.Len(t, h.handover.Interrupted, 1)
}

func TestRefusedLeaseIsClearedOnlyAfterItsReplacement(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.SingleStackLevel))
		h.charger.AddForeignProfile(profile.LeaseID, 1, getMaximumPurpose(version), 0)
		h.isStalled = true
		h.sendGrant(20, 6)
		for len(h.toCharger) > 0 {
			require.NoError(t, h.charger.HandleMessage(h.now, h.toCharger[0]))
			h.toCharger = h.toCharger[1:]
			h.exchange()
			require.LessOrEqual(t, h.charger.GetState().LimitAmps, int32(20))
		}
		h.requireLimit(20)
	})
}

func TestHiddenClockIsCorrectedWithinAReadingPeriod(t *testing.T) {
	for _, quirk := range []ocppcharger.Quirk{ocppcharger.IgnoresScheduleCall, ocppcharger.ShortScheduleError} {
		h := newHarness(t, codec.Version16, withQuirks(quirk))
		h.advance(500 * time.Millisecond)
		h.sendGrant(20, 6)
		h.charger.StepClock(time.Hour)
		h.advance(11 * time.Second)
		h.requireLimit(20)
	}
}

func TestStopWithAProvisionalIDIsCorrected(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.AcceptsNoProfile))
	h.plug()
	h.connect()
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":-1}]`)
	h.refusesTransactions, h.charger.Quirks = true, append(h.charger.Quirks, ocppcharger.LacksTrigger)
	h.sendGrant(20, 6)
	h.charger.Quirks = h.quirks
	h.advance(20 * time.Second)
	h.requireDraw(0)
}

func TestLeaseIsNotWrittenUntilALostGuardIs(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		h := newHarness(t, codec.Version16)
		h.sendGrant(20, 6)
		renewal := h.newGrant(20, 6)
		renewal.Ocpp.NeedsGuard = true
		h.session.HandleGrant(h.now, renewal)
		require.NoError(t, h.charger.HandleMessage(h.now, h.session.Step(h.now).ToCharger[0]))
		h.charger.Fault = ocppcharger.FailsWrites
		if h.exchange(); reconnects {
			h.connect()
		}
		h.sendGrant(16, 6)
		h.requireLimit(20)
		require.Equal(t, h.sequence, h.status.Ocpp.Refusal.GetSequence())

		h.charger.Fault = ocppcharger.NoFault
		h.sendGrant(16, 6)
		h.requireLimit(16)
		h.charger.Fault = ocppcharger.FailsWrites
		h.sendGrant(12, 6)
		h.requireLimit(0)
	}
}

func TestOneTimestampOfAnUnsetHiddenClockRequestsAnother(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError))
	h.sendGrant(20, 6)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Charging"}]`)
	h.receive(`[2,"b","StartTransaction",{"connectorId":1,"timestamp":"1970-01-01T00:10:00Z"}]`)
	h.sent = nil
	h.advance(11 * time.Second)
	require.Contains(t, joinPayloads(h.sent), "StatusNotification")
}

func TestStopThatAStalledLinkDelaysIsStillTheSessionsOwn(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.encoding.ReadingPeriodSeconds = 30 })
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(20, 6)
	h.isStalled = true
	h.advance(2 * time.Second)
	h.refusesTransactions = false
	h.sendGrant(20, 6)
	h.advance(16 * time.Second)
	h.isStalled = false
	h.exchange()
	require.Len(t, h.handover.Interrupted, 1)
}

func TestStopThatArrivesAfterItsTimeoutIsStillTheSessionsOwn(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(20, 6)
	h.isStalled = true
	h.advance(2 * time.Second)
	stop := h.toCharger
	h.refusesTransactions, h.isStalled, h.toCharger = false, false, nil
	h.sendGrant(20, 6)
	h.advance(18 * time.Second)
	h.toCharger = stop
	h.exchange()
	require.Len(t, h.handover.Interrupted, 1)
}

func TestClockInTheYearOneGetsNoProfileFromTheYearZero(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"GetCompositeSchedule": `{"status":"Accepted","scheduleStart":"0001-01-01T00:00:05Z"}`}[call.Action]
	}
	h.connect()
	h.sendGrant(20, 6)
	require.NotContains(t, joinPayloads(h.sent), `"0000-`)
	h.requireLimit(6)
}
