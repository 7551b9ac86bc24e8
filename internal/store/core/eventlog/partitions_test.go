package eventlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func (f *fixture) sendRuleEnd(tier, ruleID string) {
	end := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_RULE_END, DepotId: "north", RuleId: ruleID, Rule: &wire.Rule{Id: ruleID, Tier: tier}}
	require.NoError(f, ApplyRuleEnds(&f.store, f.retention, 0, &wire.RuleEnds{Tier: tier, Events: []*wire.DepotEvent{end}, Position: &wire.RuleEndPosition{RuleId: ruleID}}))
}

func (f *fixture) sendEnforcement(tier, ruleID string) {
	f.sendStates(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: ruleID, Tier: tier, State: "enforced", Instance: 1})
}

// listSubjects reads all pages of query from the start, and requires rising numbers.
func (f *fixture) listSubjects(query *wire.EventQuery) (subjects []string) {
	for page := (&wire.EventPage{HasMore: true}); page.HasMore; {
		number := page.LastNumber
		query.AfterNumber = new(number)
		if page = f.readPage(query); page.HasGap {
			subjects = append(subjects, "gap")
		}
		for _, event := range page.Events {
			require.Greater(f, event.Number, number)
			number, subjects = event.Number, append(subjects, event.ChargerId+event.RuleId+event.DepartureId)
			if event.Kind == wire.DepotEvent_KIND_GAP {
				subjects[len(subjects)-1] = "gap"
			}
		}
	}
	return subjects
}

func TestNoTierDisplacesTheEventsOfAnother(t *testing.T) {
	for name, test := range map[string]struct {
		flood    func(f *fixture, id string)
		expected []string
	}{
		"operator's expiries": {func(f *fixture, id string) { f.sendRuleEnd("operator", id) }, []string{"fuse", "fuse-end", "curtail", "c1", "gap"}},
		"operator's risks":    {func(f *fixture, id string) { f.sendStates(newRisk(id)) }, []string{"fuse", "fuse-end", "curtail", "gap"}},
		"utility's expiries":  {func(f *fixture, id string) { f.sendRuleEnd("utility", id) }, []string{"fuse", "fuse-end", "c1", "gap"}},
		"utility's caps":      {func(f *fixture, id string) { f.sendEnforcement("utility", id) }, []string{"fuse", "fuse-end", "c1", "gap"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.retention.SizeBytes, f.retention.TierSizeBytes, f.retention.StepCount = 2000, 2000, 4
			f.sendEnforcement("safety", "fuse")
			f.sendRuleEnd("safety", "fuse-end")
			f.sendEnforcement("utility", "curtail")
			f.sendStates(newPlug("c1", "plugged", 1, ""))
			for index := range 200 {
				test.flood(f, fmt.Sprint("flood-", index))
			}
			subjects := f.listSubjects(&wire.EventQuery{})
			assert.Equal(t, test.expected, subjects[:len(test.expected)])
			assert.Equal(t, "flood-199", subjects[len(subjects)-1])
		})
	}
}

func TestReaderOfOneTierGetsNoGapOfAnother(t *testing.T) {
	f := newFixture(t)
	f.retention.TierSizeBytes = 2000
	f.sendRuleEnd("safety", "fuse")
	for index := range 200 {
		f.sendRuleEnd("operator", fmt.Sprint(index))
	}
	assert.Equal(t, []string{"fuse"}, f.listSubjects(&wire.EventQuery{Tier: "safety"}))
	assert.Empty(t, f.listSubjects(&wire.EventQuery{Kinds: []wire.DepotEvent_Kind{wire.DepotEvent_KIND_PLUG}}))
	assert.Contains(t, f.listSubjects(&wire.EventQuery{Tier: "operator"}), "gap")
}

func TestPagesOfSeveralPartitionsOmitNoEvent(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for index := range 3 * maxPageCount {
		id := fmt.Sprint(index)
		if expected = append(expected, id); index%7 == 0 || index > 2*maxPageCount {
			f.sendStates(newPlug(id, "plugged", 1, ""))
		} else {
			f.sendRuleEnd([]string{"operator", "operator", "safety"}[index%3], id)
		}
	}
	assert.True(t, slices.Equal(expected, f.listSubjects(&wire.EventQuery{})))
}
