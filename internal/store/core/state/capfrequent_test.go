package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestOneMetersBriefExcessesDisplaceNoneOfAnotherDepot(t *testing.T) {
	h := newFleetHarness(t)
	versions, endedCounts := map[string]uint64{}, map[string]uint64{}
	reportRises := func(depotID string, count int) {
		report := &wire.CapReport{}
		for range count {
			h.now = h.now.Add(time.Second)
			excess := h.newExcess(depotID, versions[depotID], 10*time.Millisecond)
			// A long circuit id reaches the limit in bytes with few records.
			excess.StartsWithVersion, excess.BaseLoadAmps, excess.CircuitId = new(false), 50, strings.Repeat("x", 8000)
			report.EndedExcesses = append(report.EndedExcesses, excess)
		}
		endedCounts[depotID] += uint64(count)
		report.EndedCount = endedCounts[depotID]
		h.reportCaps(depotID, report)
	}
	for _, depotID := range []string{"north", "south"} {
		versions[depotID] = h.requireSaved(newRuleWrite("utility", depotID, newRule("utility", &wire.Scope{Depot: depotID})))
	}
	reportRises("north", 1)

	for range 20 {
		reportRises("south", 100)
	}

	reportRises("north", 0)
	north := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "north"})
	assert.Contains(t, north, "Jan 7 12:00:00 10ms north 140 A over")
	assert.NotContains(t, north, "DISPLACED")
	south := h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "south"})
	assert.Contains(t, south, "DISPLACED")
	assert.Contains(t, south, "Jan 7 12:33:20 10ms south 140 A over")
}
