package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// connectToNewOwner reconnects with the handover of an owner that knows only what the store has.
func (h *harness) connectToNewOwner() {
	h.handover.PauseStart, h.handover.MayBePaused = 0, true
	h.connect()
}

// receiveEnd ends the transaction for a reason that a limit of 0 A may also have.
func (h *harness) receiveEnd() {
	if h.config.Version == codec.Version16 {
		h.receive(`[2,"end","StopTransaction",{"transactionId":1,"reason":"Other"}]`)
	} else {
		h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","evse":{"id":1},"transactionInfo":{"stoppedReason":"StoppedByEV"}}]`)
	}
}

func TestTakeoverAssumesNoPauseForAChargerThatRejectsProfiles(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, endsBeforeGrant := range []bool{false, true} {
			h := newHarness(t, version, withQuirks(ocppcharger.AcceptsNoProfile, ocppcharger.ShortScheduleError))
			h.repeatsSetup = true
			h.sendGrant(20, 0)
			h.plug()
			h.connectToNewOwner()
			if endsBeforeGrant {
				h.receiveEnd()
				h.isStalled = true // The simulated charger would report its transaction as running.
			}
			h.sendGrant(20, 0)
			h.receiveEnd()
			require.Empty(t, h.handover.Running)
			require.Empty(t, h.handover.Interrupted)
		}
	})
}

func TestTakeoverAssumesNoPauseIfTheReadingShowsCurrent(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.sendGrant(20, 0)
		h.plug()
		h.connectToNewOwner()
		h.sendGrant(20, 0)
		h.receiveEnd()
		require.Empty(t, h.handover.Running)
		require.Empty(t, h.handover.Interrupted)
	})
}

func TestVehicleThatArrivesOfflineDuringATakeoverCharges(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, quirks := range [][]ocppcharger.Quirk{{ocppcharger.EndsAtZero}, {ocppcharger.EndsAtZero, ocppcharger.ShortScheduleError}} {
			h := newHarness(t, version, withQuirks(quirks...))
			h.sendGrant(0, 0)
			h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32})
			h.connectToNewOwner()
			h.advance(8 * time.Second)
			h.sendGrant(0, 0)
			require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
			h.sendGrant(20, 0)
			h.advance(3 * time.Second)
			h.requireDraw(20)
		}
	})
}

func TestPauseAfterFinishingIsNotTheCauseOfAnEndOnTheNextConnection(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.plug()
	h.sendGrant(20, 6)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
	h.sendGrant(0, 0)
	for range 2 {
		h.connect()
		h.sendGrant(0, 0)
	}
	h.receive(`[2,"b","StopTransaction",{"transactionId":1,"reason":"Local","idTag":"sim"}]`)
	require.Empty(t, h.handover.Interrupted)
}

func TestPauseIsNotTheCauseOfAnEndThatNoOwnerHasSeen(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.plug()
	h.sendGrant(20, 0)
	h.connectToNewOwner()
	h.sendGrant(20, 0)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
	h.sendGrant(0, 0)
	require.Empty(t, h.handover.Interrupted)
}

func TestEndIsBlamedOnAPauseWhoseAcceptanceWasDelayed(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	h.sendGrant(20, 6)
	h.isStalled = true
	h.sendGrant(0, 0)
	timestamp := codec.FormatTime(h.now)
	h.advance(6 * time.Second)
	h.isStalled = false
	h.exchange()
	h.receive(`[2,"a","StopTransaction",{"transactionId":1,"reason":"Other","timestamp":%q}]`, timestamp)
	require.Len(t, h.handover.Interrupted, 1)
}

func TestVehicleChargesAgainAfterFailedWrites(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, arrivalIndex := range []int{0, 2} {
			h := newHarness(t, version, withQuirks(ocppcharger.EndsAtZero))
			h.sendGrant(20, 6)
			h.charger.Fault = ocppcharger.FailsWrites
			for index := range 4 {
				if index == arrivalIndex {
					h.plug()
				}
				h.sendGrant(20, 6)
				h.advance(4 * time.Second)
			}
			h.charger.Fault = ocppcharger.NoFault
			h.sendGrant(20, 6)
			h.advance(3 * time.Second)
			h.requireDraw(20)
			require.Equal(t, 1, h.countSent("RemoteStartTransaction")+h.countSent("RequestStartTransaction"))
		}
	})
}

// The store has the handover from before the second vehicle, which a gateway has stopped since.
func TestClosedTransactionOfADepartedVehicleDoesNotApplyToTheNext(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.plug()
	h.sendGrant(20, 6)
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	h.exchange()
	h.sendGrant(0, 0)
	require.NotEmpty(t, h.handover.ClosedOutletIds)
	h.handover.MayHaveStopped = true
	h.connectToNewOwner()
	h.sendGrant(0, 0)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Finishing"}]`)
	require.Len(t, h.handover.Interrupted, 1)
}

func TestStopThatNeverReachedTheStoreIsResumed(t *testing.T) {
	for name, changesGateway := range map[string]bool{"same gateway": false, "end reported to another gateway": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, codec.Version16)
			h.sendGrant(20, 20)
			stored := h.handover
			h.plug()
			h.advance(10 * time.Second)
			h.refusesTransactions, h.isStalled = true, changesGateway
			if h.sendGrant(20, 20); changesGateway {
				h.deliverMessages()
				h.charger.Disconnect()
				h.charger.Step(h.now)
			} else {
				h.advance(time.Second)
				h.config.History = h.session.GetDeviceHistory(h.now)
			}
			h.requireDraw(0)
			h.refusesTransactions, h.isStalled, h.handover = false, false, stored
			h.connect()
			h.sendGrant(20, 20)
			h.advance(3 * time.Second)
			h.requireDraw(20)
		})
	}
}

func TestTransactionThatEndedAtZeroIsResumedAfterAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.sendGrant(0, 0)
	h.reportEnd(1, "", "Other", h.now)
	h.reconnectProxy(0)
	h.reportStatus("", "Occupied")
	h.sendGrant(20, 6)
	h.advance(3 * time.Second)
	require.Equal(t, 1, h.countSent("RequestStartTransaction"))
}

func TestLateReportOfAnEndIsResumedAfterAnEarlierReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.reconnectProxy(20)
	h.reportStatus("", "Occupied")
	h.advance(10 * time.Second)
	h.sendGrant(0, 0)
	endedAt := h.now
	h.advance(20 * time.Second)
	h.reportEnd(1, "", "Other", endedAt)
	h.sendGrant(20, 20)
	h.advance(10 * time.Second)
	require.Equal(t, 1, min(h.countSent("RequestStartTransaction"), 1))
}

// The store and the owner have failed before the transaction began, so the handover has only the departure of the vehicle before it.
func TestStopThatOnlyTheGatewayRemembersIsResumed(t *testing.T) {
	for name, test := range map[string]struct {
		offlineDuration time.Duration
		hasLaterSession bool
		expectedCount   int
	}{"soon": {time.Minute, false, 1}, "too late": {6 * time.Minute, false, 0}, "after a session at another gateway": {time.Minute, true, 0}} {
		h := newHarness(t, codec.Version201)
		runSession := func() {
			h.plug()
			h.advance(5 * time.Second)
			h.charger.SetVehicle(0, ocppcharger.Vehicle{})
			h.advance(5 * time.Second)
		}
		h.sendGrant(20, 20)
		runSession()
		stored := h.handover
		h.refusesTransactions = true
		h.sendGrant(20, 20)
		h.plug()
		h.advance(5 * time.Second)
		h.requireDraw(0)
		history := h.session.GetDeviceHistory(h.now)
		h.refusesTransactions, h.handover = false, stored
		if test.hasLaterSession {
			h.connect()
			h.sendGrant(20, 20)
			h.charger.SetVehicle(0, ocppcharger.Vehicle{})
			runSession()
		}
		h.now, h.config.History, h.sent = h.now.Add(test.offlineDuration), history, nil
		h.connect()
		h.sendGrant(20, 20)
		h.reportStatus("", "Occupied")
		h.advance(3 * time.Second)
		require.Equal(t, test.expectedCount, h.countSent("RequestStartTransaction"), name)
	}
}

func TestEndFromAPauseOfAnEarlierConnectionIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		// Each pause lasts 10 s. The first begins at 0 s, and the second at 20 s.
		for endSeconds, expectedCount := range map[time.Duration]int{1: 1, 15: 0, 21: 1, 35: 0} {
			h := newScriptedHarness(t, version)
			h.reportStart(1, "DRIVER-A")
			h.advance(10 * time.Second)
			pausedAt := h.now
			for _, limitAmps := range []int32{0, 20, 0, 20} {
				h.sendGrant(limitAmps, limitAmps)
				h.advance(10 * time.Second)
			}
			h.reconnectProxy(20)
			h.reconnectProxy(20)
			h.reportEnd(1, "DRIVER-A", "Other", pausedAt.Add(endSeconds*time.Second))
			h.reportStatus("Finishing", "Occupied")
			h.advance(3 * time.Second)
			require.Equal(t, expectedCount, h.countSent(version.Choose("RemoteStartTransaction", "RequestStartTransaction")), "end after %d s", endSeconds)
			require.Empty(t, h.handover.EndedPauses)
		}
	})
}
