package ocpp_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newTemporaryGuardHarness returns a charger that has accepted the temporary guard, the guard and a lease of 0 A.
func newTemporaryGuardHarness(t *testing.T, version codec.Version) *harness {
	h := newHarness(t, version)
	h.holdTemporaryGuard()
	return h
}

func (h *harness) holdTemporaryGuard() {
	h.sendGrant(0, 0)
	h.reconnectAfterRestore("")
	h.advance(3 * time.Second)
}

func TestTemporaryGuardIsClearedWithoutASetup(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for name, interrupt := range map[string]func(*harness){
			"same connection":    func(*harness) {},
			"new connection":     (*harness).connect,
			"handover of backup": func(h *harness) { h.handover = &chargerpb.OcppHandover{}; h.connect() },
		} {
			t.Run(name, func(t *testing.T) {
				h := newTemporaryGuardHarness(t, version)
				interrupt(h)
				earlierClearCount := h.countSent(codec.ActionClearProfile)
				for range 2 {
					h.sendGrant(20, 6)
					h.requireLimit(20)
				}
				require.Equal(t, earlierClearCount+1, h.countSent(codec.ActionClearProfile))
				h.requireGuard()
			})
		}
	})
}

func TestTemporaryGuardStaysUntilALeaseIsAccepted(t *testing.T) {
	h := newTemporaryGuardHarness(t, codec.Version16)
	earlierClearCount := h.countSent(codec.ActionClearProfile)
	h.charger.Fault = ocppcharger.FailsWrites
	h.sendGrant(20, 6)
	h.advance(3 * time.Second)
	require.Equal(t, earlierClearCount, h.countSent(codec.ActionClearProfile))

	h.charger.Fault = ocppcharger.NoFault
	h.sendGrant(20, 6)
	h.requireLimit(20)
}

func TestFailedClearOfTheTemporaryGuardIsRepeated(t *testing.T) {
	h := newTemporaryGuardHarness(t, codec.Version16)
	h.interceptCall = func(call codec.Frame) string {
		if call.Action == codec.ActionClearProfile {
			return `{"status":"Rejected"}`
		}
		return ""
	}
	h.sendGrant(20, 6)
	h.requireLimit(0)

	h.interceptCall = nil
	h.advance(11 * time.Second)
	h.requireLimit(20)
}

func TestConnectionWhoseFirstReadingShowsCurrentSendsNoClear(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	earlierClearCount := h.countSent(codec.ActionClearProfile)
	h.connect()
	h.sendGrant(20, 6)
	require.Equal(t, earlierClearCount, h.countSent(codec.ActionClearProfile))
}

func TestTemporaryGuardIsClearedAfterAChangeOfThePurpose(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, usedTransactionDefault := range []bool{false, true} {
			h := newHarness(t, version, func(h *harness, _ *ocppcharger.Config) { h.encoding.UsesTransactionDefault = usedTransactionDefault })
			h.holdTemporaryGuard()
			h.encoding = h.encoding.CloneVT()
			h.encoding.UsesTransactionDefault = !usedTransactionDefault
			h.connect()
			h.sendSetup(20, true)
			h.advance(3 * time.Second)
			h.requireLimit(20)
		}
	})
}

// newTwoLevelHarness returns a charger without a level for the temporary guard, which holds the guard and a lease of 0 A.
func newTwoLevelHarness(t *testing.T) *harness {
	h := newHarness(t, codec.Version16)
	h.charger.Config.ReportedSettings = map[string]string{"ChargeProfileMaxStackLevel": "1"}
	h.sendGrant(0, 0)
	return h
}

func (h *harness) reconnectAfterRestore(guardFailure string) {
	h.handover = &chargerpb.OcppHandover{IsGuardUnconfirmed: true, MayLackLease: true, GuardFailure: guardFailure, ProfileDoubtEpoch: 1}
	h.connect()
	h.sendGrant(0, 0)
}

func (h *harness) failGuardWrite() {
	h.interceptCall = func(call codec.Frame) string {
		if strings.Contains(string(call.Payload), strconv.Itoa(profile.GuardID)) {
			h.charger.Fault = ocppcharger.FailsWrites
		}
		return ""
	}
	grant := h.newGrant(0, 0)
	grant.Ocpp.NeedsGuard = true
	h.session.HandleGrant(h.now, grant)
	h.exchange()
	require.NotEmpty(h.t, h.handover.GuardFailure)
}

func TestFailedLeaseWritesAroundRestoresLeaveTheGuardAtAModelWithTwoStackLevels(t *testing.T) {
	h := newTwoLevelHarness(t)
	h.charger.Fault = ocppcharger.FailsWrites
	h.sendGrant(0, 0)
	for range 3 {
		h.reconnectAfterRestore("")
		h.requireLimit(0)
	}
	h.charger.Fault = ocppcharger.NoFault
	h.sendGrant(20, 6)
	h.requireLimit(20)
	require.False(t, h.handover.IsGuardUnconfirmed || h.handover.MayLackLease)
	require.EqualValues(t, 1, h.handover.ProfileDoubtEpoch)
	h.requireGuard()
}

func TestGuardFailureInABackupKeepsTheLeaseAtAModelWithTwoStackLevels(t *testing.T) {
	h := newTwoLevelHarness(t)
	h.failGuardWrite()
	h.reconnectAfterRestore(h.handover.GuardFailure)
	h.requireLimit(0)
}

func TestRestoreLeavesAProfileAtAModelWithTwoStackLevelsThatReportsItsProfiles(t *testing.T) {
	for name, failWrite := range map[string]func(h *harness){
		"guard": (*harness).failGuardWrite,
		"lease": func(h *harness) { h.charger.Fault = ocppcharger.FailsWrites; h.sendGrant(0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newProxyHarness(t, codec.Version201)
			h.charger.Config.ReportedSettings = map[string]string{"ProfileStackLevel": "1"}
			h.sendGrant(0, 0)
			failWrite(h)
			for range 3 {
				h.reconnectAfterRestore("")
				h.requireLimit(0)
				require.NotContains(t, h.openUpstream(), "ReportChargingProfiles")
			}
			h.charger.Fault, h.interceptCall = ocppcharger.NoFault, nil
			h.sendGrant(20, 6)
			h.requireLimit(20)
			h.requireGuard()
		})
	}
}
