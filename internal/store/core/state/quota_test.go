package state_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func (h *harness) newEndingRule(tier string, scope *wire.Scope, lifetime time.Duration) *wire.Rule {
	rule := newRule(tier, scope)
	rule.EndUnixMicros = new(h.now.Add(lifetime).UnixMicro())
	return rule
}

func TestEndedRulesDoNotCountTowardTheLimit(t *testing.T) {
	h := newFleetHarness(t)
	const limit = rulebook.MaxWideRuleCount + rulebook.SafetyWideRuleReserve
	h.requireSaved(newNumberedBatch("safety", "ending", limit, h.newEndingRule("safety", fleetScope, time.Second)))
	h.requireRefused(newRuleWrite("safety", "cap", newRule("safety", fleetScope)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")

	h.setTime("2027-01-07T12:00:01Z")
	h.requireSaved(newNumberedBatch("safety", "cap", limit, newRule("safety", fleetScope)))
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.requireRefused(newRuleWrite("safety", "ending-000000", newRule("safety", fleetScope)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")
	h.requireSaved(newRuleWrite("safety", "cap-000000", nil))
	h.requireSaved(newRuleWrite("safety", "ending-000000", newRule("safety", fleetScope)))
}

func TestEndedRulesDoNotDisplaceThoseOfAnotherTier(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "curtail", h.newEndingRule("utility", northScope, time.Second)))
	h.requireSaved(newNumberedBatch("operator", "cap", state.MaxEndedRuleCount+1, h.newEndingRule("operator", northScope, time.Minute)))
	h.setTime("2027-01-07T12:01:00Z")
	assert.Equal(t, []string{"curtail"}, h.readRuleIDs("viewer", &wire.RuleFilter{Tier: "utility"}))
	assert.Equal(t, state.MaxEndedRuleCount+1, h.state.GetCounts().RuleCount)
}

func TestManyEndedRulesAreDeletedOverSeveralEntries(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newNumberedBatch("operator", "cap", state.MaxEndedRuleCount+2_500, h.newEndingRule("operator", northScope, time.Second)))
	h.setTime("2027-01-07T12:00:01Z")
	assert.Greater(t, h.state.GetCounts().RuleCount, state.MaxEndedRuleCount)
	for h.state.IsScheduleDue(h.now.UnixMicro()) {
		h.applyEntry(&wire.Entry{})
	}
	assert.Equal(t, state.MaxEndedRuleCount, h.state.GetCounts().RuleCount)
}

func TestEndedRulesWaitForABacklogOfTheRecordStore(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newNumberedBatch("operator", "cap", state.MaxEndedRuleCount+10, h.newEndingRule("operator", northScope, time.Second)))
	h.now = h.now.Add(time.Second)
	h.applyEntry(&wire.Entry{DefersExpiry: true})
	assert.Equal(t, state.MaxEndedRuleCount+10, h.state.GetCounts().RuleCount)
	h.applyDueEntries()
	assert.Equal(t, state.MaxEndedRuleCount, h.state.GetCounts().RuleCount)
}

func (h *harness) applyDueEntries() {
	for h.state.IsScheduleDue(h.now.UnixMicro()) {
		h.applyEntry(&wire.Entry{})
	}
}

func TestClockThatIsAheadDeletesNoRule(t *testing.T) {
	const ruleCount = state.MaxEndedRuleCount + 2_000
	for _, wrongTime := range []string{"2027-01-08T12:00:00Z", "2047-01-07T12:00:00Z"} {
		h := newFleetHarness(t)
		h.requireSaved(newNumberedBatch("utility", "cap", ruleCount, h.newEndingRule("utility", northScope, 8*time.Hour)))

		h.setTime(wrongTime)
		h.state = restoreCopy(t, h.state.TakeSnapshot())
		h.now = h.now.Add(time.Minute)
		h.applyEntry(&wire.Entry{})
		h.applyDueEntries()
		h.setTime("2027-01-07T12:02:00Z")

		assert.Equal(t, ruleCount, h.state.GetCounts().RuleCount, wrongTime)
		assert.Contains(t, h.getDepot("north").listRuleIDs()[:1], "cap-000000")
	}
}

func TestRulesThatEndedInAnOutageAreDeletedAfterTheJumpRetention(t *testing.T) {
	h := newFleetHarness(t)
	h.zones = nil
	h.requireSaved(newNumberedBatch("utility", "cap", state.MaxEndedRuleCount+1, h.newEndingRule("utility", northScope, 30*24*time.Hour)))
	h.setTime("2027-03-07T12:00:00Z")
	advanceMinutes := func(count int) {
		for range count {
			h.now = h.now.Add(time.Minute)
			h.applyEntry(&wire.Entry{})
		}
	}

	advanceMinutes(int(state.ClockJumpRetention/time.Minute) - 1)
	assert.Equal(t, state.MaxEndedRuleCount+1, h.state.GetCounts().RuleCount)
	advanceMinutes(1)
	assert.Equal(t, state.MaxEndedRuleCount, h.state.GetCounts().RuleCount)
}

func TestEndedRulesStayBoundedThroughClockJumps(t *testing.T) {
	h := newFleetHarness(t)
	h.controllers["a"].isConnected = false
	for batchIndex := range 13 {
		h.requireSaved(newNumberedBatch("utility", strconv.Itoa(batchIndex), rulebook.MaxWideRuleCount, h.newEndingRule("utility", fleetScope, time.Hour)))
		h.now = h.now.Add(2 * time.Hour)
		h.applyDueEntries()
	}
	assert.Equal(t, rulebook.MaxWideRuleCount+state.MaxEndedRuleCount, h.state.GetCounts().RuleCount)
}
