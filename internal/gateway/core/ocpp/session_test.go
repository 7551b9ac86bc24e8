package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestLeaseEndsAtItsFallback(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.requireLimit(32)
		h.sendGrant(20, 6)
		require.True(t, h.status.Ocpp.IsSetUp)
		require.Equal(t, uint64(1), h.status.Sequence)
		h.advance(26900 * time.Millisecond)
		h.requireLimit(20)
		h.advance(200 * time.Millisecond)
		h.requireLimit(6)
	})
}

func TestStepsBeforeAndAfterTheExpiryBecomePeriods(t *testing.T) {
	h := newHarness(t, codec.Version201)
	grant := h.newGrant(20, 6)
	for index, amps := range []int32{10, 8, 0} {
		grant.Steps = append(grant.Steps, &chargerpb.Step{Clock: h.now.Add(time.Duration(index+1) * 15 * time.Second).UnixMicro(), MaxAmps: amps})
	}
	h.session.HandleGrant(h.now, grant)
	h.exchange()
	require.Equal(t, grant.Steps, h.status.Steps)
	for _, expectedAmps := range []int32{20, 10, 6, 0} {
		h.requireLimit(expectedAmps)
		h.advance(15 * time.Second)
	}
}

func TestSetupRemovesHigherProfilesAndAFailedWriteLeavesTheGuard(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.charger.AddForeignProfile(5, 3, getMaximumPurpose(version), 30)
		h.sendGrant(20, 6)
		h.requireLimit(20)

		h.charger.Fault = ocppcharger.FailsWrites
		h.sendGrant(10, 6)
		h.requireLimit(0)
		require.Equal(t, uint64(1), h.status.Sequence)
		require.Equal(t, "SetChargingProfile: Rejected", h.status.Ocpp.Refusal.GetDescription())
	})
}

func TestUnsupportedChargerIsReported(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.charger.Fault = ocppcharger.LacksSmartCharging
	h.sendGrant(20, 6)
	h.advance(11 * time.Second)
	require.True(t, h.status.Ocpp.Refusal.GetIsUnsupported())
	require.True(t, h.status.Ocpp.LacksClock)
	require.False(t, h.status.Ocpp.IsSetUp)
}

func TestOnlyTheNewestGrantOfThisConnectionIsSent(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	previousCount := h.countSent("SetChargingProfile")
	h.isStalled = true
	h.sendGrant(19, 6)
	late, newest, foreign := h.newGrant(30, 6), h.newGrant(10, 6), h.newGrant(31, 6)
	foreign.BootId++
	for _, grant := range []*chargerpb.Grant{newest, late, foreign} {
		h.session.HandleGrant(h.now, grant)
		h.exchange()
	}
	require.Equal(t, previousCount+1, h.countSent("SetChargingProfile"), "a second call is outstanding")
	h.isStalled = false
	h.exchange()
	require.Equal(t, previousCount+2, h.countSent("SetChargingProfile"))
	h.requireLimit(10)
}

func TestSilentChargerIsDisconnected(t *testing.T) {
	h := newHarness(t, codec.Version201)
	h.isStalled = true
	h.sendGrant(20, 6)
	h.advance(ocpp.ReplyTimeout)
	require.ErrorIs(t, h.failure, ocpp.ErrReplyTimeout)
}

func TestAnchorIsTheEarlierOfBothClocks(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		h := newHarness(t, codec.Version16)
		h.charger.StepClock(offset)
		h.now = h.now.Add(10 * time.Second)
		for _, message := range h.session.Step(h.now).ToCharger {
			require.NoError(t, h.charger.HandleMessage(h.now, message))
		}
		replies, _ := h.charger.Step(h.now)
		h.session.HandleMessage(h.now, replies[0])
		output := h.session.Step(h.now)
		require.Equal(t, h.now.Add(min(offset, 0)).Unix(), output.Status.Ocpp.Anchor)

		h.toCharger = output.ToCharger
		h.exchange()
		require.Equal(t, h.now, h.charger.ReadClock(h.now), "a Heartbeat has not corrected the clock")
		require.Equal(t, h.now.Unix(), h.status.Ocpp.Anchor)
	}
}

func TestLimitsInWattsAndForEachConnector(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, func(h *harness, config *ocppcharger.Config) {
			config.HardwareMaxAmps, config.ConnectorCount, config.LimitsEachConnector = 200, 2, true
			config.WattsPerAmp, config.MeterPeriod = 558.9, time.Second
			h.encoding.MilliwattsPerAmp, h.encoding.Divisor, h.encoding.ConnectorCount = 558_900, 2, 2
		})
		h.sendGrant(100, 0)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 200})
		h.charger.SetVehicle(1, ocppcharger.Vehicle{MaxAmps: 30})
		h.advance(2 * time.Second)
		h.requireLimit(100)
		require.Contains(t, joinPayloads(h.sent), `"limit":27945}`)
		require.Equal(t, int32(80), h.status.Ocpp.GetMeasuredAmps())
	})
}

func joinPayloads(frames []codec.Frame) (text string) {
	for _, frame := range frames {
		text += string(frame.Payload)
	}
	return text
}

func TestTransactionDefaultSetupRemovesTransactionProfiles(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.encoding.UsesTransactionDefault = true })
	h.charger.AddForeignProfile(5, 0, "TxProfile", 30)
	h.sendGrant(20, 6)
	h.requireLimit(20)
	require.NotContains(t, joinPayloads(h.sent), "MaxProfile")
}

func TestDemandAndEnergySurviveAReconnect(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.sendGrant(0, 0)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 5000})
		h.exchange()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
		require.Equal(t, int64(5000), h.status.SessionEnergyWh)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{IsFull: true, SessionEnergyWh: 5000})
		h.exchange()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM, h.status.Ocpp.Demand)

		h.connect()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN, h.status.Ocpp.Demand)
		h.sendGrant(6, 6)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM, h.status.Ocpp.Demand)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 5300})
		h.exchange()
		require.Equal(t, int64(5300), h.status.SessionEnergyWh)
		require.False(t, h.status.Ocpp.IsEnergyPartial)

		h.handover.Running[0].StartWh = nil
		h.connect()
		h.sendGrant(6, 6)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 5600})
		h.exchange()
		require.Equal(t, int64(300), h.status.SessionEnergyWh)
		require.True(t, h.status.Ocpp.IsEnergyPartial)

		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.exchange()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
	})
}

func TestIdleConnectorDoesNotSpeakForASilentOne(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.encoding.ConnectorCount = 2 })
	h.sendGrant(0, 0)
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN, h.status.Ocpp.Demand)
}

func TestBadPeersEndTheirSession(t *testing.T) {
	for _, message := range []string{
		`{}`, `[]`, `[2]`, `[2,"1"`, `[5,1,{}]`, `[2,"","Heartbeat",{}]`, `[3,"1",{"status":"Rejected","status":"Accepted"}]`,
		`[2,"1","DataTransfer",{"data":"` + strings.Repeat("x", codec.MaxMessageBytes) + `"}]`,
	} {
		h := newHarness(t, codec.Version16)
		h.session.HandleMessage(h.now, []byte(message))
		require.ErrorIs(t, h.session.Step(h.now).Failure, codec.ErrMalformed, "%.60s", message)
	}
	h := newHarness(t, codec.Version16)
	for range ocpp.MaxMessagesPerSecond + 1 {
		h.session.HandleMessage(h.now, []byte(`[3,"unknown",{}]`))
	}
	require.ErrorIs(t, h.session.Step(h.now).Failure, ocpp.ErrRateLimit)
}

// FuzzSession gives one message to a proxy from both sides. Whatever it is, the
// session sends only valid frames, and its Status stays valid.
func FuzzSession(f *testing.F) {
	for _, seed := range []string{
		`[2,"1","BootNotification",{"chargingStation":{"firmwareVersion":"1"}}]`, `[3,"7-1",{"status":"Accepted","scheduleStart":"2030-03-01T12:00:00Z"}]`,
		`[2,"1","StatusNotification",{"connectorId":1,"evseId":1,"status":"Charging","connectorStatus":"Occupied"}]`, `[4,"7-1","NotSupported","",{}]`,
		`[2,"1","TransactionEvent",{"evse":{"id":1},"meterValue":[{"timestamp":"2030-03-01T12:00:00Z","sampledValue":[{"value":1e3,"measurand":"Current.Import","phase":"L1"}]}]}]`,
		`[2,"1","SetChargingProfile",{"csChargingProfiles":{"chargingProfileId":1,"chargingProfilePurpose":"TxProfile"}}]`, `[2,"1","ClearChargingProfile",null]`,
	} {
		f.Add([]byte(seed), true)
		f.Add([]byte(seed), false)
	}
	f.Fuzz(func(t *testing.T, message []byte, isVersion16 bool) {
		if frame, err := codec.ParseFrame(message); err == nil {
			again, err := codec.ParseFrame(frame.Encode())
			require.NoError(t, err)
			require.Equal(t, frame, again)
		}
		version := codec.Version201
		if isVersion16 {
			version = codec.Version16
		}
		h := newProxyHarness(t, version)
		h.session.HandleUpstreamMessage(h.now, message)
		h.session.HandleMessage(h.now, message)
		output := h.session.Step(h.now)
		h.appendFrames(nil, append(output.ToCharger, output.ToUpstream...))
		if output.Status != nil {
			require.Equal(t, h.sequence, output.Status.Sequence)
			require.GreaterOrEqual(t, min(output.Status.SessionEnergyWh, int64(output.Status.Ocpp.GetMeasuredAmps())), int64(0))
		}
	})
}

func TestGatewayClockMustAgreeWithAController(t *testing.T) {
	now := time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)
	require.ErrorIs(t, ocpp.Agreement{}.Check(now, 0), ocpp.ErrClockMismatch)
	_, exists := ocpp.FindAgreement(now.Add(2*time.Second), now, 0)
	require.False(t, exists)

	agreement, exists := ocpp.FindAgreement(now.Add(-time.Millisecond), now, time.Hour)
	require.True(t, exists)
	require.NoError(t, agreement.Check(now.Add(5*time.Second), time.Hour+5*time.Second))
	require.ErrorContains(t, agreement.Check(now, time.Hour+5*time.Second), "stepped by -5s")
	require.ErrorIs(t, agreement.Check(now.Add(time.Hour), 2*time.Hour), ocpp.ErrClockMismatch)
}

func TestStatusFromBeforeTheBootIsIgnored(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.session.HandleMessage(h.now, []byte(`[2,"a","StatusNotification",{"connectorId":1,"status":"Charging","timestamp":"2030-03-01T12:00:00Z"}]`))
	h.session.HandleMessage(h.now, []byte(`[2,"b","StatusNotification",{"connectorId":1,"status":"Unavailable","timestamp":"1970-01-01T00:00:00Z"}]`))
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.session.Step(h.now).Status.Ocpp.Demand)
}

func TestFirstCallWaitsForABootNotification(t *testing.T) {
	now := time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)
	session := ocpp.NewSession(ocpp.Config{Version: codec.Version16, ConnectionID: connectionID}, now)
	output := session.Step(now)
	require.Empty(t, output.ToCharger)
	require.Len(t, session.Step(output.Deadline).ToCharger, 1)
}

func TestReplyTimeoutFollowsTheLease(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.encoding.ReadingPeriodSeconds = 30 })
	h.isStalled = true
	h.sendGrant(20, 6)
	h.advance(29 * time.Second)
	require.NoError(t, h.failure)
	h.advance(time.Second)
	require.ErrorIs(t, h.failure, ocpp.ErrReplyTimeout)
}

func TestFirstReadingMayTakeLongerThanTheShortestLeaseAllows(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.isStalled = true
	h.connect()
	h.advance(14 * time.Second)
	h.isStalled = false
	h.exchange()
	require.NoError(t, h.failure)
	require.NotNil(t, h.status)
}

func TestProbeDoesNotPostponeTheReadingForARenewal(t *testing.T) {
	h := newHarness(t, codec.Version16)
	grant := h.newGrant(20, 6)
	h.session.HandleGrant(h.now, grant)
	h.advance(7 * time.Second)
	h.session.HandleGrant(h.now, grant)
	h.exchange()
	require.Equal(t, grant.Ocpp.Anchor+7, h.status.Ocpp.Anchor)
	h.advance(3 * time.Second)
	require.Equal(t, grant.Ocpp.Anchor+10, h.status.Ocpp.Anchor)
}

func TestGrantFromAnOlderAnchorAdvancesTheReading(t *testing.T) {
	h := newHarness(t, codec.Version16)
	constant := h.newGrant(6, 6)
	h.session.HandleGrant(h.now, constant)
	h.advance(15 * time.Second)
	increase := h.newGrant(20, 6)
	h.session.HandleGrant(h.now, constant)
	h.exchange()
	require.Equal(t, increase.Ocpp.Anchor+5, h.status.Ocpp.Anchor)
	h.session.HandleGrant(h.now, increase)
	h.advance(5 * time.Second)
	require.Equal(t, increase.Ocpp.Anchor+10, h.status.Ocpp.Anchor)
}

// The abandoned connection is at a gateway whose clock is ahead, and a stalled link delivers its last message late.
func TestLiveConnectionOvertakesAnAbandonedOneWithAHigherID(t *testing.T) {
	for _, isBooting := range []bool{false, true} {
		abandoned := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) {
			h.config.ConnectionID += uint64(time.Second.Microseconds())
		})
		abandoned.isStalled = true
		abandoned.advance(12 * time.Second)
		abandoned.plug()

		live := newHarness(t, codec.Version16, func(h *harness, _ *ocppcharger.Config) { h.lacksOwner = isBooting })
		require.Less(t, wire.GetBootOrder(live.status), wire.GetBootOrder(abandoned.status))
		live.advance(4 * time.Second)
		require.Greater(t, wire.GetBootOrder(live.status), wire.GetBootOrder(abandoned.status))
	}
}

func TestWithdrawalOnANewConnectionWaitsForTheStateOfTheOutlets(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, test := range []struct {
			quirks       []ocppcharger.Quirk
			hasVehicle   bool
			expectedAmps int32
		}{{nil, true, 6}, {nil, false, 0}, {[]ocppcharger.Quirk{ocppcharger.LacksTrigger}, false, 0}} {
			h := newHarness(t, version, withQuirks(test.quirks...))
			if h.sendGrant(6, 6); test.hasVehicle {
				h.plug()
			}
			h.connect()
			withdrawal := h.newGrant(0, 0)
			withdrawal.RequiresIdle = true
			h.session.HandleGrant(h.now, withdrawal)
			h.exchange()
			h.requireLimit(test.expectedAmps)
		}
	})
}

// The reader of a connection limits its bytes by delays, and passes three such messages in its burst.
func TestThreeMessagesOfTheLargestSizeInOneSecondEndNoSession(t *testing.T) {
	h := newHarness(t, codec.Version16)
	for index := range 3 {
		h.receive(`[2,"%d","DataTransfer",{"vendorId":"a","data":%q}]`, index, strings.Repeat("x", codec.MaxMessageBytes-100))
	}
	require.NoError(t, h.failure)
}
