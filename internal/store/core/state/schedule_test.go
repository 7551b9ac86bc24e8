package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// newDailyHarness has north in Berlin, south in UTC, and one daily fleet rule.
func newDailyHarness(t *testing.T, start, end string) *harness {
	h := newFleetHarness(t)
	north := newDepot("north", "n1")
	north.TimeZone = "Europe/Berlin"
	h.putDepots(north)
	rule := newRule("utility", fleetScope)
	rule.Daily = &wire.DailyWindow{Start: start, End: end}
	h.requireSaved(newRuleWrite("utility", "tariff", rule))
	return h
}

func (h *harness) listDepotsWithRules() (ids string) {
	for _, id := range []string{"north", "south"} {
		if len(h.getDepot(id).rules) > 0 {
			ids += id[:1]
		}
	}
	return ids
}

func TestDailyWindow(t *testing.T) {
	for name, test := range map[string]struct {
		start, end string
		// Each step is a time and the initials of the depots with an active rule.
		steps [][2]string
	}{
		"across midnight": {"22:00", "06:00", [][2]string{
			{"2027-01-07T20:59:59.999999Z", ""}, {"2027-01-07T21:00:00Z", "n"}, {"2027-01-07T22:00:00Z", "ns"},
			{"2027-01-08T00:00:00Z", "ns"}, {"2027-01-08T05:00:00Z", "s"}, {"2027-01-08T06:00:00Z", ""},
		}},
		"start in the skipped hour": {"02:30", "04:00", [][2]string{
			{"2027-03-28T00:59:59Z", ""}, {"2027-03-28T01:00:00Z", "n"}, {"2027-03-28T02:00:00Z", ""},
		}},
		"start after the repeated hour": {"03:00", "04:00", [][2]string{
			{"2027-10-31T00:59:59Z", ""}, {"2027-10-31T01:00:00Z", ""}, {"2027-10-31T02:00:00Z", "n"}, {"2027-10-31T03:00:00Z", "s"},
		}},
		"a new leader is slightly behind at 22:00": {"22:00", "06:00", [][2]string{
			{"2027-01-07T21:00:00Z", "n"}, {"2027-01-07T20:59:58Z", "n"}, {"2027-01-07T21:00:01Z", "n"},
		}},
		"a new leader is slightly behind at the offset change": {"03:00", "04:00", [][2]string{
			{"2027-03-28T01:00:00Z", "n"}, {"2027-03-28T00:59:58Z", "n"},
		}},
		"an earlier leader was far ahead": {"22:00", "06:00", [][2]string{
			{"2031-01-07T23:00:00Z", "ns"}, {"2027-01-07T12:01:00Z", ""}, {"2027-01-07T21:00:00Z", "n"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newDailyHarness(t, test.start, test.end)
			for _, step := range test.steps {
				h.setTime(step[0])
				assert.Equal(t, step[1], h.listDepotsWithRules(), step[0])
			}
		})
	}
}

func TestActivationHasItsOwnRevision(t *testing.T) {
	h := newFleetHarness(t)
	start, end := h.now.Add(time.Hour), h.now.Add(2*time.Hour)
	rule := newRule("safety", northScope)
	rule.StartUnixMicros, rule.EndUnixMicros = new(start.UnixMicro()), new(end.UnixMicro())
	version := h.requireSaved(newRuleWrite("safety", "works", rule))
	assert.False(t, h.state.IsScheduleDue(start.UnixMicro()-1))
	assert.True(t, h.state.IsScheduleDue(start.UnixMicro()))

	h.now = start
	assert.Equal(t, version+2, h.requireSaved(newRuleWrite("safety", "other", newRule("safety", southScope))))
	assert.Equal(t, version+1, h.getDepot("north").revision)
	assert.Equal(t, version, h.getDepot("north").rules["works"].Version)

	h.setTime(end.Format(time.RFC3339))
	assert.Empty(t, h.getDepot("north").rules)
	assert.False(t, h.state.IsScheduleDue(end.AddDate(1, 0, 0).UnixMicro()))
}

func TestEndedRulesAreBounded(t *testing.T) {
	h := newFleetHarness(t)
	newEndingRule := func(lifetime time.Duration) *wire.Rule {
		rule := newRule("utility", northScope)
		rule.EndUnixMicros = new(h.now.Add(lifetime).UnixMicro())
		return rule
	}
	h.requireSaved(newRuleWrite("utility", "z-earliest", newEndingRule(time.Second)))
	h.requireSaved(newRuleWrite("utility", "z-live", newEndingRule(time.Hour)))
	h.requireSaved(newNumberedBatch("utility", "cap", state.MaxEndedRuleCount, newEndingRule(2*time.Second)))
	h.controllers["a"].isConnected = false

	h.setTime("2027-01-07T12:00:01Z")
	require.Equal(t, []string{"z-earliest", "z-live"}, h.readRuleIDs("viewer", &wire.RuleFilter{IdPrefix: "z"}))
	h.setTime("2027-01-07T12:00:02Z")
	assert.Equal(t, []string{"z-live"}, h.readRuleIDs("viewer", &wire.RuleFilter{IdPrefix: "z"}))
	assert.Equal(t, state.MaxEndedRuleCount+1, h.state.GetCounts().RuleCount)
}

func TestWeekdaysWithinARangeStartWhenFindNextStartSays(t *testing.T) {
	h := newDailyHarness(t, "22:00", "06:00")
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	// The range starts in one Saturday's window and ends in the next, after the clocks change.
	rule := newRule("utility", northScope)
	rule.Daily = &wire.DailyWindow{Start: "22:00", End: "06:00", Weekdays: []string{"sat"}}
	rule.StartUnixMicros = new(time.Date(2027, 3, 21, 1, 0, 0, 0, berlin).UnixMicro())
	rule.EndUnixMicros = new(time.Date(2027, 3, 28, 4, 0, 0, 0, berlin).UnixMicro())
	h.requireSaved(newRuleWrite("utility", "tariff", rule))

	var changes []string
	wasActive := false
	for now := time.Date(2027, 3, 19, 0, 0, 0, 0, berlin); now.Month() == time.March; now = now.Add(time.Hour) {
		h.setTime(now.Format(time.RFC3339))
		isActive := h.listDepotsWithRules() == "n"
		start, _ := wire.FindNextStart(rule, now.Add(-time.Hour), berlin)
		assert.Equal(t, isActive && !wasActive, start.Equal(now), now)
		if isActive != wasActive {
			changes = append(changes, now.Format("Jan 2 15:04"))
		}
		wasActive = isActive
	}
	assert.Equal(t, []string{"Mar 21 01:00", "Mar 21 06:00", "Mar 27 22:00", "Mar 28 04:00"}, changes)
}
