package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newTemporaryGuardHarness returns a charger that has accepted the temporary guard, the guard and a lease of 0 A.
func newTemporaryGuardHarness(t *testing.T, version codec.Version) *harness {
	h := newHarness(t, version)
	h.sendGrant(0, 0)
	h.handover = &chargerpb.OcppHandover{IsGuardUnconfirmed: true, MayLackLease: true}
	h.connect()
	h.sendGrant(0, 0)
	h.advance(3 * time.Second)
	return h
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
