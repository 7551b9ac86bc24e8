package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// newChangedVersionHarness returns a session of OCPP 2.0.1 that has the only copy of a StopTransaction.
func newChangedVersionHarness(t *testing.T) *harness {
	old := newScriptedHarness(t, codec.Version16)
	require.NotEmpty(t, old.sendBilling("StopTransaction", formatStop(1), time.Hour, failOnText("transactionId", invalidError)))
	h := newProxyHarness(t, codec.Version201)
	h.now, h.handover = old.now, old.handover
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	return h
}

// runDialingCSMS dials again after each failure, like a gateway. If otherReaction is "", the CSMS refuses OCPP 1.6.
func (h *harness) runDialingCSMS(duration time.Duration, otherReaction string) (callsByVersion map[codec.Version][]codec.Frame, dialCount int) {
	callsByVersion = map[codec.Version][]codec.Frame{}
	version := codec.Version201
	for end := h.now.Add(duration); h.now.Before(end); {
		require.NoError(h.t, h.failure)
		if h.upstreamFailure != nil {
			h.upstreamFailure, h.toUpstream, version = nil, nil, codec.Version201
			h.session.HandleUpstreamState(false)
			if dialCount++; h.session.BeginUpstreamDial() == codec.Version16 {
				version = codec.Version16
			}
			if version == codec.Version16 && otherReaction == "" {
				h.session.HandleVersionMismatch()
				h.upstreamFailure = ocpp.ErrUpstreamUnavailable
				h.advance(time.Second)
				require.Empty(h.t, h.status.Ocpp.Faults)
				continue
			}
			h.session.HandleUpstreamState(true)
		}
		if h.advance(100 * time.Millisecond); len(h.toUpstream) == 0 {
			continue
		}
		call := h.toUpstream[0]
		h.toUpstream, callsByVersion[version] = h.toUpstream[1:], append(callsByVersion[version], call)
		switch {
		case version == codec.Version201 || otherReaction == acceptsCall:
			h.session.HandleUpstreamMessage(h.now, codec.NewResult(call.ID, []byte(acceptsCall)).Encode())
		case otherReaction != ignoresCall:
			h.session.HandleUpstreamMessage(h.now, codec.NewError(call.ID, otherReaction, "").Encode())
		}
	}
	return callsByVersion, dialCount
}

func TestOnlyCopyReachesTheCSMSAfterAChangeOfVersion(t *testing.T) {
	h := newChangedVersionHarness(t)
	calls, dialCount := h.runDialingCSMS(time.Minute, acceptsCall)
	require.JSONEq(t, formatStop(1), joinPayloads(calls[codec.Version16]))
	require.Empty(t, selectCalls(calls[codec.Version201], "StopTransaction"))
	require.Equal(t, 2, dialCount)
	require.Empty(t, h.handover.UnrelayedCalls)
}

func TestCSMSThatTakesNoCopyOfTheOtherVersionIsInterruptedOnlyOnce(t *testing.T) {
	for _, reaction := range []string{"", ignoresCall, "NotImplemented"} {
		h := newChangedVersionHarness(t)
		_, dialCount := h.runDialingCSMS(20*time.Minute, reaction)
		require.Equal(t, 2, dialCount, reaction)
		h.plug()
		calls, _ := h.runDialingCSMS(10*time.Second, reaction)
		require.NotEmpty(t, selectCalls(calls[codec.Version201], "TransactionEvent"), reaction)
		require.Contains(t, h.handover.String(), "StopTransaction", reaction)
	}
}

func TestCallOfTheCSMSInTheOtherVersionDoesNotReachTheCharger(t *testing.T) {
	h := newChangedVersionHarness(t)
	h.runCSMS(5*time.Second, acceptEveryCall)
	require.Equal(t, codec.Version16, h.session.BeginUpstreamDial())
	h.session.HandleUpstreamState(true)
	h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","Reset",{"type":"Hard"}]`))
	h.exchange()
	require.Zero(t, h.countSent("Reset"))
	require.Equal(t, "InternalError", h.toUpstream[0].ErrorCode)
}

func TestOnlyTheTwoDialsOfAVersionSwitchSkipTheBackoff(t *testing.T) {
	h := newChangedVersionHarness(t)
	require.False(t, h.session.IsSwitchingVersion())
	h.runCSMS(5*time.Second, acceptEveryCall)
	for _, expectedVersion := range []codec.Version{codec.Version16, ""} {
		require.True(t, h.session.IsSwitchingVersion())
		require.Equal(t, expectedVersion, h.session.BeginUpstreamDial())
	}
	require.False(t, h.session.IsSwitchingVersion())
}
