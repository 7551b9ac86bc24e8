package chaos

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

func TestChargerHistoryFailsOnlyWhatTheFaultDoesNotAllow(t *testing.T) {
	var faults []*FaultRecord
	for index, name := range []string{"takeover", "majority-loss", "charger-cutoff", "rolling-restart"} {
		kinds, _, err := selectFaultKinds(name, true)
		require.NoError(t, err)
		faults = append(faults, &FaultRecord{Number: index + 1, Kind: name, Start: time.Unix(int64(10*(index+1)), 0), kind: kinds[0]})
	}
	faults[2].faultyChargers = map[string]bool{"cut-off": true}

	directory := t.TempDir()
	writer, err := history.Create(directory, "sim")
	require.NoError(t, err)
	recordState := func(second int64, chargerID string, amps int32, isExpiry bool) {
		writer.Record(&historypb.Event{
			UnixNanos: second * 1e9, ChargerId: chargerID,
			ChargerState: &historypb.ChargerState{ActiveAmps: amps, LeaseExpired: isExpiry},
		})
	}
	recordState(1, "idle", 16, false)
	recordState(11, "busy", 9, false)
	recordState(12, "idle", 12, false)
	recordState(21, "idle", 6, true)
	recordState(31, "cut-off", 6, true)
	recordState(32, "busy", 6, true)
	recordState(41, "idle", 6, false)
	require.NoError(t, writer.Close())

	log := &expectationLog{counts: make(map[string]verify.Counts)}
	idleDepots := []topology.Depot{{Chargers: []topology.Charger{{ID: "idle"}}}}
	require.NoError(t, checkChargerHistory(directory, idleDepots, faults, log))
	assert.Equal(t, []string{
		"fault 1, takeover: no_limit_change: 1 limits changed in idle depots, for example idle to 12 A at 00:00:12.000",
		"fault 3, charger-cutoff: no_lease_expiry: 1 leases of healthy chargers expired, for example busy to 6 A at 00:00:32.000",
	}, log.failures)
	assert.Equal(t, verify.Counts{CheckedCount: 3, ViolationCount: 1}, log.counts[expectNoLeaseExpiry])
}

func TestLateLimitsFailADiskFaultAndAbuse(t *testing.T) {
	late := verify.Distribution{P99: 1001, Max: 1001, Count: 1}
	for name, expectedCount := range map[string]int{"fill-disk": 1, "abuse": 1, "majority-loss": 0} {
		kinds, _, err := selectFaultKinds(name, false)
		require.NoError(t, err)
		faults, outages := []*FaultRecord{{kind: kinds[0]}}, []verify.Outage{{ConvergenceMs: late, SafetyCutMs: late}}
		log := &expectationLog{counts: make(map[string]verify.Counts)}
		checkSingleFailures(faults, outages, log)
		checkSafetyCuts(faults, outages, log)
		assert.Len(t, log.failures, expectedCount, name)
	}
}

func TestRefusalMustBeAPromptError(t *testing.T) {
	newReply := func(statusCode int, elapsed time.Duration) *load.Reply {
		return &load.Reply{StatusCode: statusCode, Received: time.Time{}.Add(elapsed)}
	}
	assert.NoError(t, checkRefusal(newReply(http.StatusGatewayTimeout, 4*time.Second)))
	assert.Error(t, checkRefusal(newReply(http.StatusServiceUnavailable, 6*time.Second)))
	assert.Error(t, checkRefusal(newReply(http.StatusNotFound, time.Millisecond)))
}

func TestUnknownScenarioListsTheKnownOnes(t *testing.T) {
	_, _, err := selectFaultKinds("flood", true)
	assert.ErrorContains(t, err, `scenario "flood" is not one of`)
	assert.ErrorContains(t, err, "majority-loss")
}
