package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// newProxyHarness returns a charger at 20 A whose calls the CSMS has all answered.
func newProxyHarness(t *testing.T, version codec.Version, quirks ...ocppcharger.Quirk) *harness {
	h := newHarness(t, version, withQuirks(quirks...), func(h *harness, _ *ocppcharger.Config) { h.config.Proxy = &csms.Policy{} })
	h.openUpstream()
	h.sendGrant(20, 6)
	h.answerUpstream()
	return h
}

func (h *harness) openUpstream() []string {
	h.setUpstream(true)
	h.exchange()
	return h.answerUpstream()
}

// answerUpstream plays a CSMS whose clock is years behind, and returns the actions that it has received.
func (h *harness) answerUpstream() (actions []string) {
	for len(h.toUpstream) > 0 {
		request := h.toUpstream[0]
		h.toUpstream, actions = h.toUpstream[1:], append(actions, request.Action)
		reply := codec.NewResult(request.ID, []byte(`{"status":"Accepted","interval":5,"currentTime":"2021-01-01T00:00:00Z"}`))
		h.session.HandleUpstreamMessage(h.now, reply.Encode())
		h.exchange()
	}
	return actions
}

// callFromUpstream returns the status or error code that the CSMS receives.
func (h *harness) callFromUpstream(action, payload string) string {
	h.session.HandleUpstreamMessage(h.now, fmt.Appendf(nil, `[2,"csms",%q,%s]`, action, payload))
	h.exchange()
	require.Len(h.t, h.toUpstream, 1)
	reply := h.toUpstream[0]
	require.Equal(h.t, "csms", reply.ID)
	h.toUpstream = nil
	return reply.GetStatus()
}

func formatProfile(version codec.Version, id any, purpose string, amps int) string {
	schedule := fmt.Sprintf(`{"startSchedule":"2021-01-01T00:00:00Z","chargingRateUnit":"A","chargingSchedulePeriod":[{"startPeriod":0,"limit":%d}]}`, amps)
	if version == codec.Version16 {
		return fmt.Sprintf(`{"connectorId":0,"csChargingProfiles":{"chargingProfileId":%v,"stackLevel":2,"chargingProfilePurpose":%q,"chargingSchedule":%s}}`, id, purpose, schedule)
	}
	return fmt.Sprintf(`{"evseId":0,"chargingProfile":{"id":%v,"stackLevel":2,"chargingProfilePurpose":%q,"chargingSchedule":[%s]}}`, id, purpose, schedule)
}

func TestCSMSCannotLiftALimit(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		maximum := getMaximumPurpose(version)
		for _, test := range [][3]string{
			{"SetChargingProfile", formatProfile(version, 9, "TxDefaultProfile", 32), "Accepted"},
			{"SetChargingProfile", formatProfile(version, 9, maximum, 32), "Rejected"},
			{"SetChargingProfile", formatProfile(version, profile.LeaseID, "TxDefaultProfile", 32), "Rejected"},
			{"SetChargingProfile", formatProfile(version, profile.LeaseID+1<<32, "TxDefaultProfile", 32), "Rejected"},
			{"SetChargingProfile", formatProfile(version, "2.000000001e9", "TxDefaultProfile", 32), "Rejected"},
			{"SetChargingProfile", `{"chargingProfile":{"id":1,"ID":2000000001,"chargingProfilePurpose":"TxProfile"}}`, "Rejected"},
			{"RemoteStartTransaction", `{"idTag":"a","chargingProfile":{"chargingProfileId":2000000000,"chargingProfilePurpose":"TxProfile"}}`, "Rejected"},
			{"ClearChargingProfile", `{}`, "Unknown"},
			{"ClearChargingProfile", `{"id":2000000001}`, "Unknown"},
			{"ClearChargingProfile", `{"chargingProfileId":2000000001}`, "Unknown"},
			{"ClearChargingProfile", `{"chargingProfileCriteria":{"stackLevel":1}}`, "Unknown"},
			{"ClearChargingProfile", fmt.Sprintf(`{"chargingProfilePurpose":%q}`, maximum), "Unknown"},
			{"ChangeConfiguration", `{"key":"AuthorizationKey","value":"x"}`, "Rejected"},
			{"SetVariables", `{"setVariableData":[{"component":{"name":"TxCtrlr"},"Component":{"name":"ClockCtrlr"}}]}`, "SecurityError"},
			{"ChangeConfiguration", `{"key":"TransactionMessageAttempts","value":"3"}`, "Rejected"},
			{"UpdateFirmware", `{}`, "SecurityError"},
			{"DataTransfer", `{"vendorId":"x"}`, "SecurityError"},
			{"Reset", `{"type":"Soft"}`, "NotImplemented"},
		} {
			h := newProxyHarness(t, version)
			require.Equal(t, test[2], h.callFromUpstream(test[0], test[1]), "%s %s", test[0], test[1])
			h.requireLimit(20)
		}
	})
}

func TestCSMSLowersALimitAndClearsItsOwnProfile(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version)
		require.Equal(t, "Accepted", h.callFromUpstream("SetChargingProfile", formatProfile(version, 9, "TxDefaultProfile", 8)))
		h.requireLimit(8)
		require.Equal(t, "Accepted", h.callFromUpstream("ClearChargingProfile", `{}`))
		h.requireLimit(20)
	})
}

func TestCSMSCannotSetTheClock(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.advance(6 * time.Second)
	require.Equal(t, []string{"Heartbeat"}, h.answerUpstream())
	require.Equal(t, h.now, h.charger.ReadClock(h.now))
}

func TestLateReplyToTheCSMSAcknowledgesNoGrant(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.isStalled = true
	h.session.HandleUpstreamMessage(h.now, []byte(`[2,"1.2.0-1","Reset",{"type":"Soft"}]`))
	h.exchange()
	relayed := h.sent[len(h.sent)-1]
	h.sendGrant(10, 6)
	h.advance(time.Second)
	require.Equal(t, "SetChargingProfile", h.sent[len(h.sent)-1].Action, "the cut still waits for the CSMS's call")

	h.session.HandleMessage(h.now, codec.NewResult(relayed.ID, []byte(`{"status":"Accepted"}`)).Encode())
	h.exchange()
	require.Equal(t, uint64(1), h.status.Sequence)
	require.Equal(t, "1.2.0-1", h.toUpstream[0].ID)
}

func TestMalformedMessageOfTheCSMSKeepsTheCharger(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.session.HandleUpstreamMessage(h.now, []byte(`[2,`))
	h.sendGrant(10, 6)
	require.ErrorIs(t, h.upstreamFailure, codec.ErrMalformed)
	h.requireLimit(10)
}

func TestProfileCallOfTheCSMSWaitsForTheFirstGrant(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, hasOwner := range []bool{false, true} {
			h := newScriptedHarness(t, version)
			h.connect()
			h.openUpstream()
			h.session.HandleUpstreamMessage(h.now, fmt.Appendf(nil, `[2,"csms","SetChargingProfile",%s]`, formatProfile(version, 7, "TxDefaultProfile", 16)))
			h.advance(2 * time.Second)
			require.Empty(t, h.toUpstream)
			if !hasOwner {
				h.advance(ocpp.ReplyTimeout)
				require.Equal(t, "InternalError", h.toUpstream[0].ErrorCode)
				continue
			}
			h.sendGrant(20, 6)
			require.True(t, h.toUpstream[0].IsAccepted())
			h.requireLimit(16)
		}
	})
}

// setUpstream opens or ends the connection to the CSMS.
func (h *harness) setUpstream(isOpen bool) {
	if proxy := h.session.GetProxy(); proxy == nil {
		return
	} else if proxy.HandleLinkDown(h.now); isOpen {
		proxy.HandleLinkOpen(h.config.Version)
	} else {
		h.toUpstream = nil
	}
}

// blockBilling makes both the CSMS and the outbox unreachable.
func (h *harness) blockBilling() {
	h.store.SetFault(recordtest.Unreachable)
	h.setUpstream(false)
}

// holdStart sends a StartTransaction that neither of them can take, which the charger does not repeat by itself.
func (h *harness) holdStart(connectorID int, idTag string) {
	h.blockBilling()
	h.receive(`[2,"start","StartTransaction",{"connectorId":%d,"idTag":%q}]`, connectorID, idTag)
	h.advance(4 * time.Second)
}

// relayBilling returns the payload with which a call reaches the CSMS.
func (h *harness) relayBilling(action, payload string) string {
	h.receive(`[2,"billing",%q,%s]`, action, payload)
	return joinPayloads(selectCalls(h.runCSMS(5*time.Second, acceptEveryCall), action))
}

func formatStop(transactionID any) string {
	return fmt.Sprintf(`{"transactionId":%v,"meterStop":5000}`, transactionID)
}
