package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// An owner sends grants without a setup only if the store has none pending. So a restore that wrongly passed for complete has lost this one.
func TestKnownFaultOfADefaultProfileFromALostSetup(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.interceptCall = func(call codec.Frame) string {
		if call.Action == codec.ActionSetProfile && !strings.Contains(string(call.Payload), codec.PurposeTransactionDefault) {
			return `{"status":"Rejected"}`
		}
		return ""
	}
	h.sendSetup(0, true)
	h.interceptCall = nil
	h.connect()
	h.sendGrant(20, 6)
	h.advance(time.Second)
	knownbug.ExpectFailure(t, "default profile from a lost setup", "got 0", compareCount("A", 20, int(h.charger.GetState().LimitAmps)))
}
