package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDashboardKeepsAListOfAllWeekdays(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	for id, end := range map[string]string{"daytime": "22:00", "whole-days": "06:00"} {
		daily := object{"start": "06:00", "end": end, "weekdays": []string{"mon-sun"}}
		c.putRule(id, object{"tier": "safety", "scope": object{"depot": "north"}, "max_amps": 30, "daily": daily})
	}
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	for _, id := range []string{"daytime", "whole-days"} {
		expected := c.readRule(id).Daily
		b.click(getButtonSelector("Edit rule " + id))
		b.typeText("value", "20\r")
		b.waitForText("#review", "This replaces the safety rule")
		assert.NotContains(t, b.getText("#review"), "may weaken", id)
		b.click("#confirm")
		b.waitForText("#notices", "Rule "+id+" was saved")
		assert.Equal(t, expected, c.readRule(id).Daily, id)
	}
}
