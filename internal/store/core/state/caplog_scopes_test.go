package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func (h *harness) createLimitedViewer(depotID string) {
	limited := newToken(depotID, "viewer")
	limited.DepotIds = []string{depotID}
	h.requireSaved(newTokenWrite(limited))
}

// putDrainedDepots saves depots, and ends the drain of a charger that the edit has moved or removed.
func (h *harness) putDrainedDepots(chargerID string, depots ...*wire.Depot) {
	write := newTopologyWrite(nil, depots...)
	write.GetTopology().AllowLoosening = true
	h.requireSaved(write)
	h.submitWrite(newIsolateWrite(chargerID)) // It is refused if the charger has held nothing.
}

func TestHistoryOfACircuitsRuleEndsWithTheCircuit(t *testing.T) {
	h := newFleetHarness(t)
	withCircuit := newDepot("north", "n1", "n2")
	withCircuit.Circuits = append(withCircuit.Circuits, &wire.Circuit{Id: "spare", Parent: withCircuit.Circuits[0].Id, RatingAmps: 32})
	h.putDepots(withCircuit)
	h.requireSaved(newRuleWrite("safety", "hot", newRule("safety", &wire.Scope{Depot: "north", Circuit: "spare"})))
	h.observeFor(time.Minute, "north")
	h.putDrainedDepots("n1", newDepot("north", "n1", "n2"))
	h.observeFor(time.Minute, "north")
	h.putDepots(withCircuit)
	h.observeFor(time.Minute, "north")
	expected := []string{"Jan 7 12:00:00 1m0s north enforced", "Jan 7 12:02:00 1m0s north enforced"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "hot"}))
}

func TestHistoryOfAChargersRuleFollowsItsMovesAndOutlastsItsRemoval(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("safety", "cable", newRule("safety", &wire.Scope{Charger: "n2"})))
	h.observeFor(time.Minute, "north", "south")
	h.putDrainedDepots("n2", newDepot("north", "n1"), newDepot("south", "s1", "n2"))
	h.observeFor(time.Minute, "north", "south")
	h.reportCaps("south", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("cable", version, 10*time.Second)}, EndedCount: 1})
	h.putDrainedDepots("n2", newDepot("south", "s1"))
	h.observeFor(time.Minute, "north")
	expected := []string{"Jan 7 12:00:00 1m0s north enforced", "Jan 7 12:01:00 50s south enforced", "Jan 7 12:01:50 10s south 140 A over"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "cable"}))
}

func TestStalledCommitsAreAGapExceptForARecordedExcess(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(10*time.Second, "north")
	start := h.now
	h.now = start.Add(12 * time.Second)
	h.applyEntry(&wire.Entry{CommitStall: &wire.CapGap{Start: start.UnixMicro(), End: h.now.UnixMicro()}})
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("curtail", version, 2*time.Second)}, EndedCount: 1})
	expected := []string{"Jan 7 12:00:00 10s north enforced", "Jan 7 12:00:10 10s north NO_STORE", "Jan 7 12:00:20 2s north 140 A over"}
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{RuleId: "curtail"}))
	assert.Equal(t, expected, h.formatTimeline("viewer", &wire.CapHistoryFilter{DepotId: "north"}))
}

func TestOneDepotsGapIsAGapOfTheTotalInAllDepots(t *testing.T) {
	h := newTotalHarness(t)
	h.createLimitedViewer("south")
	h.settleBudgets(30, 30)
	h.observeFor(time.Minute, "north", "south")
	filter := &wire.CapHistoryFilter{RuleId: "feeder", From: h.now.UnixMicro()}
	readStates := func() (states []string) {
		for _, line := range h.formatTimeline("south", filter) {
			states = append(states, line[len("Jan 7 12:00:00 "):])
		}
		return states
	}
	h.observeFor(time.Second, "south")
	assert.Empty(t, readStates(), "north has yet to report")
	h.observeFor(9*time.Second, "south")
	assert.Equal(t, []string{"5s south UNREPORTED"}, readStates())

	h.reportCaps("north", &wire.CapReport{ObservedFrom: h.now.UnixMicro(), GapCause: wire.CapGap_CAUSE_NO_STORE})
	h.observeFor(5*time.Second, "north", "south")
	assert.Equal(t, []string{"10s south NO_STORE", "5s south enforced"}, readStates())
}

func TestGapOfADepotOutsideATotalIsNoGapOfThatTotal(t *testing.T) {
	labels := map[string]string{"feeder": "a"}
	for name, setMembership := range map[string]func(h *harness, isMember bool){
		"by its labels": func(h *harness, isMember bool) {
			north := newDepot("north", "n1", "n2")
			if isMember {
				north.Labels = labels
			}
			h.requireSaved(allowLoosening(newTopologyWrite(nil, north)))
		},
		"by the scope": func(h *harness, isMember bool) {
			total := newTotal(30)
			if !isMember {
				total.Scope = &wire.Scope{Labels: labels}
			}
			h.requireSaved(newRuleWrite("utility", "feeder", total))
		},
	} {
		h, south, total := newFleetHarness(t), newDepot("south", "s1"), newTotal(30)
		south.Labels, total.Scope = labels, &wire.Scope{Labels: labels}
		h.putDepots(south)
		h.requireSaved(newRuleWrite("utility", "feeder", total))
		h.reportEnforced("south", 0)
		for _, isMember := range []bool{false, true, false} {
			if setMembership(h, isMember); isMember {
				h.reportEnforced("north", 0)
			}
			h.reportCaps("south", &wire.CapReport{})
			h.observeFor(10*time.Second, "south")
		}
		h.reportCaps("north", &wire.CapReport{ObservedFrom: h.now.UnixMicro()})

		var gapLines []string
		for _, line := range h.formatTimeline("admin", &wire.CapHistoryFilter{RuleId: "feeder", DepotId: "south"}) {
			if strings.HasSuffix(line, "NO_OWNER") {
				gapLines = append(gapLines, line[len("Jan 7 12:00:00 "):])
			}
		}
		assert.Equal(t, []string{"10s south NO_OWNER"}, gapLines, name)
	}
}

func TestLimitedTokenSeesNoAmountOfATotalOverOtherDepots(t *testing.T) {
	h := newTotalHarness(t)
	h.createLimitedViewer("south")
	h.settleBudgets(60, 0)
	require.EqualValues(t, 4, h.reportLoadRise(&wire.LoadRise{Start: h.now.Add(-time.Millisecond).UnixMicro(), PeakAmps: 34, AddedAmps: 4}))
	excessCount := 0
	for _, data := range h.readHistory("south", &wire.CapHistoryFilter{RuleId: "feeder"}).CapHistory.Records {
		var record wire.CapRecord
		require.NoError(t, record.UnmarshalVT(data))
		if total := record.Excess.GetTotal(); total.GetCap() > 0 {
			excessCount++
			assert.Zero(t, total.Excess)
		}
	}
	assert.Positive(t, excessCount)
}

func TestAuditEntriesStayWithTheDepotOfTheirTime(t *testing.T) {
	h := newFleetHarness(t)
	h.createLimitedViewer("north")
	h.createLimitedViewer("south")
	h.requireSaved(newRuleWrite("safety", "lockout", newRule("safety", &wire.Scope{Charger: "n2"})))
	h.requireSaved(newRuleWrite("safety", "lockout", nil))
	h.putDrainedDepots("n2", newDepot("north", "n1"), newDepot("south", "s1", "n2"))
	h.requireSaved(newRuleWrite("operator", "moved", newRule("operator", northScope)))
	h.requireSaved(newRuleWrite("operator", "moved", newRule("operator", &wire.Scope{Depot: "south"})))
	readEntries := func(tokenID, ruleID string) []*wire.AuditEntry {
		read := &wire.Read{TokenId: tokenID, Query: &wire.Read_Audit{Audit: &wire.AuditFilter{RuleId: ruleID}}}
		return restoreCopy(t, h.state.TakeSnapshot()).Read(read).Decode().AuditEntries
	}
	assert.Len(t, readEntries("north", "lockout"), 2)
	assert.Empty(t, readEntries("south", "lockout"))

	// North learns that its rule was replaced, but not by what.
	entries := readEntries("north", "moved")
	require.Len(t, entries, 2)
	assert.Nil(t, entries[0].Rule)
	assert.Equal(t, "north", entries[0].PreviousRule.GetScope().GetDepot())
}

func TestLastGapOfADrainedDepotIsUnreportedIfItHadAnOwner(t *testing.T) {
	for expected, hasTakeover := range map[string]bool{"1s north UNREPORTED": false, "1s north NO_OWNER": true} {
		h := newTotalHarness(t)
		h.observeFor(time.Minute, "north", "south")
		filter := &wire.CapHistoryFilter{RuleId: "feeder", DepotId: "north", From: h.now.UnixMicro()}
		h.observeFor(time.Second, "north")
		if hasTakeover {
			h.connectController("a", 2)
		}

		h.requireSaved(allowLoosening(parseChange("-south")))
		h.observeFor(time.Minute, "north")

		assert.Contains(t, h.formatTimeline("admin", filter)[0], expected)
	}
}

func TestQueryThatEndsBeforeAGapOfVersion4HasTheTimeThatTheGapCovers(t *testing.T) {
	h := newFleetHarness(t)
	start := h.now
	h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(500*time.Millisecond, "north")
	h.connectController("a", 2)
	observedFrom := h.now.Add(time.Minute).UnixMicro()
	h.now = h.now.Add(2 * time.Minute)
	h.reportCaps("north", &wire.CapReport{ObservedFrom: observedFrom})
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	for _, record := range snapshot.CapRecords {
		record.Gap.HasExactStart = false
	}
	var err error
	h.state, err = state.Restore(snapshot)
	require.NoError(t, err)

	filter := &wire.CapHistoryFilter{RuleId: "curtail", Until: start.Add(300 * time.Millisecond).UnixMicro()}
	result := h.state.TakeView(&wire.Read{TokenId: "viewer", Query: &wire.Read_CapHistory{CapHistory: filter}}).Read(func() bool { return false })
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.Records, h.now.UnixMicro())
	require.NoError(t, err)
	require.Len(t, intervals, 1)
	assert.Equal(t, wire.CapGap_CAUSE_NO_OWNER, intervals[0].Gap.GetCause())
}
