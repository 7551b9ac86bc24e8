package main

import (
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	// The test cache must be invalidated by every package of the binary.
	_ "github.com/veltra-depots/ampgrant/internal/cli"
)

// forgery alters a record that passes, so that one check must fail.
type forgery struct {
	name, check string
	apply       func(*testing.T, []*event) []*event
}

func TestRecordPassesAndForgeriesFail(t *testing.T) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "ampgrant")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/ampgrant").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, recordLocalCluster(t.Context(), runOptions{
		cluster:   clusterOptions{directory: directory, basePort: 15000, storeCount: 3},
		provision: provisionOptions{binary: binary, seed: 1, depotCount: 4, chargersPerDepot: 8},
		record:    recordOptions{faultDuration: 20 * time.Second, healthyDuration: 3 * time.Second},
	}))
	readEvents := func(t *testing.T) []*event {
		events, err := readRecord(filepath.Join(directory, recordFileName))
		require.NoError(t, err)
		return events
	}

	result := checkRecord(readEvents(t))
	t.Log("\n", result)
	// These two depend on the speed of the machine. "audit run" requires them too.
	delete(result.violations, checkLatency)
	delete(result.violations, checkRefusalTime)
	require.Empty(t, result.violations)

	for _, f := range forgeries {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			result := checkRecord(f.apply(t, readEvents(t)))
			assert.Contains(t, slices.Collect(maps.Keys(result.violations)), f.check)
		})
	}
}

func TestProgramImportsOnlyTheChargerMessages(t *testing.T) {
	const module = "github.com/veltra-depots/ampgrant/"
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	imports := slices.DeleteFunc(strings.Fields(string(output)), func(path string) bool { return !strings.HasPrefix(path, module) })
	assert.ElementsMatch(t, []string{module + "pkg/chargerpb", module + "test/audit"}, imports)
}

var forgeries = []forgery{
	{"each grant is 1 A higher", checkRating, editEvents(func(e *event) {
		if e.Grant != nil {
			e.Grant.LimitAmps++
		}
	})},
	{"acknowledgements are lost to the checker", checkRating, editEvents(func(e *event) {
		if e.Status != nil {
			e.Status.Epoch, e.Status.Sequence = 0, 0
		}
	})},
	{"an enforced cap was 0 A", checkEnforcedCap, editEvents(func(e *event) {
		if e.Request != nil && e.Request.Batch != nil && strings.HasPrefix(e.Request.RuleID, "cap-") {
			e.Request.Batch.Put[0].MaxAmps = new(int32(0))
		}
	})},
	{"no charger drains", checkDraining, removeEvents(func(e *event) bool { return e.Grant != nil && e.Grant.LimitAmps == 0 })},
	{"a spare gets the original's grants", checkSingleDevice, copyEventsToSpare},
	{"a read returns the previous version", checkRead, returnStaleRead},
	{"a list lacks a rule", checkRead, editLastResponse(kindRuleList, func(x *exchange) { x.response.Rules = x.response.Rules[1:] })},
	{"a write gets an old version", checkWriteOrder, editLastResponse(kindTopologyWrite, func(x *exchange) { x.response.Version = 1 })},
	{"If-Match is ignored", checkCondition, editEvents(func(e *event) {
		if e.Request != nil && e.Request.Batch != nil {
			for id := range e.Request.Batch.IfVersions {
				e.Request.Batch.IfVersions[id]++
			}
		}
	})},
	{"a repeat gets a new version", checkAtMostOnce, applyRepeatsAgain},
	{"a write is saved despite a 503", checkAtMostOnce, refuseSavedWrites},
	{"an acknowledged write is lost", checkAuditTrail, editLastResponse(kindRuleWrite, func(x *exchange) { x.response.Version += 1000 })},
	{"a minority answers", checkMinority, extendOutage},
	{"a minority renews leases", checkRenewal, extendOutage},
	{"a refusal takes over 5 s", checkRefusalTime, delayResponsesInOutage},
	{"a heartbeat is late", checkHeartbeat, insertSilence},
	{"leases expire before their renewal", checkExpiry, editEvents(func(e *event) {
		if e.Marker == markerMajorityLost {
			e.Marker = ""
		}
		if e.Grant != nil {
			e.Grant.ExpiresAt = e.Grant.SeenClock + time.Second.Microseconds()
		}
	})},
	{"a safety write gets 429", checkBackpressure, editEvents(func(e *event) {
		if e.Response != nil && e.Response.Code == http.StatusOK {
			e.Response.Code, e.Response.RetryAfter = http.StatusTooManyRequests, "1"
		}
	})},
	{"a 429 lacks Retry-After", checkBackpressure, editLastResponse(kindRuleRead, func(x *exchange) { x.response.Code = http.StatusTooManyRequests })},
	{"rule versions decrease", checkVersionOrder, editEvents(func(e *event) {
		if e.Grant != nil && e.Grant.Sequence%10 == 0 {
			e.Grant.RuleVersion = 0
		}
	})},
	{"no grant arrives in the healthy phase", checkConvergence, dropGrantsWhileHealthy},
	{"changes take seconds", checkLatency, editEvents(func(e *event) {
		if e.Request != nil {
			e.Time -= 2 * maxP99Convergence
		}
	})},
	{"a lease is 1 ms longer", checkLease, editEvents(func(e *event) {
		if e.Grant != nil {
			e.Grant.ExpiresAt += 1000
		}
	})},
	{"a fallback exceeds its limit", checkGrant, editEvents(func(e *event) {
		if e.Grant != nil {
			e.Grant.FallbackAmps = e.Grant.LimitAmps + 1
		}
	})},
	{"a viewer writes", checkTier, editEvents(func(e *event) {
		if e.Request != nil {
			e.Request.Role = "viewer"
		}
	})},
	{"a read gets 500", checkStatusCode, editLastResponse(kindRuleRead, func(x *exchange) { x.response.Code = http.StatusInternalServerError })},
	{"the record is truncated", checkRecovery, removeEvents(func(e *event) bool { return e.Marker == markerEnd })},
}
