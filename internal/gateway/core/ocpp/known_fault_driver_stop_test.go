package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// Some models report the reason Local for a transaction that a limit of 0 A has ended.
func TestDriversStopAtTheStartOfAPauseIsNotResumed(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	h.advance(8 * time.Second)
	h.sendGrant(0, 0)
	h.advance(3 * time.Second)
	h.reportEnd(1, "", "Local", h.now)
	h.sendGrant(20, 6)
	h.advance(3 * time.Second)
	require.NoError(t, h.failure)
	knownbug.ExpectFailure(t, t.Name(), "remote starts", compareCount("remote starts", 0, strings.Count(h.listRemoteStarts(), `"DEPOT"`)))
}
