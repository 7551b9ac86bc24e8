package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (b *browser) switchUser(bearer string) {
	b.t.Helper()
	b.click("#sign-out")
	b.signIn(strings.TrimSpace(bearer))
}

func (b *browser) cancelReview() {
	b.t.Helper()
	b.click("#back")
	b.click("#cancel")
}

func TestDashboardSaysWhatSavingDoesNowAndLater(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.runCLI("rule set old --tier safety --depot north --max-amps 50")
	c.runCLI("rule set old --tier safety --depot north --max-amps 50 --end-time 2020-01-01T00:00:00Z --loosen-safety")
	c.runCLI("rule set hot --tier safety --depot north --max-amps 20")
	c.waitForLimits(limits{"a": 10, "b": 10})
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	b.waitForText("#rules tbody tr:last-child", "ended Wed")
	b.click(getButtonSelector("Edit rule old"))
	b.typeText("value", "0\r")
	b.waitForFieldError("end_time", "has passed")
	b.typeText("value", "50\r")
	b.waitForText("#effect-now", "The rule has ended, and has no effect. No vehicle would be paused.")
	b.cancelReview()

	b.click(getButtonSelector("Edit rule hot"))
	b.click("[name=has-dates]")
	b.setValue("start_time", "2099-07-01T00:00")
	b.typeText("value", "0\r")
	b.waitForText("#effect-now .critical", "The rule is active, and saving lifts it at once. No vehicle would be paused. 2 vehicles would charge faster.")
	assert.Regexp(t, "takes effect on .* 1 Jul 2099, 00:00 UTC, until it is lifted. Its effect then is not known.* If it were active now: 2 vehicles would be paused", b.getText("#effect-later"))
	b.cancelReview()

	// The daily window lies outside these dates.
	b.click(getButtonSelector("Cap main"))
	b.click("[name=has-dates]")
	b.setValue("start_time", "2099-07-01T00:00")
	b.setValue("end_time", "2099-07-01T12:00")
	b.click("[name=daily]")
	b.typeText("daily.start", "17:00")
	b.typeText("daily.end", "19:00")
	b.typeText("value", "0\r")
	b.waitForText("#rule-form .message", "The daily window")
	b.click("[name=daily]")
	b.setValue("start_time", "2020-01-01T00:00")
	b.click("#review-rule")
	b.waitForText("#effect-now", "The start has passed, so the rule takes effect at once. 2 vehicles would be paused.")
	b.waitForText("#effect-later", "The rule ends on")

	// The review is left open for two minutes, in which a vehicle leaves.
	c.patchCharger("b", object{"demand_max_amps": 0})
	c.waitForLimits(limits{"a": 20})
	b.evaluate(`Date.now = () => new Date().getTime() + 120_000`)
	b.click("#confirm")
	b.waitForText("#review .message", "The review was out of date")
	b.waitForText("#effect-now", "1 vehicle would be paused.")
	assert.Len(t, c.listRuleVersions(), 2)
	b.click("#confirm")
	c.waitForLimits(limits{"a": 0})
}

func TestDashboardGivesEachStopItsOwnRuleAndAnAdminsCapTheSafetyTier(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	// A dispatcher takes the id between the admin's review and confirmation.
	b.click(getButtonSelector("Cap main"))
	b.typeText("value", "20\r")
	b.waitForText("#review", "Tier safety")
	c.runCLI("rule set cap-north-main --tier operator --depot north --max-amps 35")
	b.click("#confirm")
	b.waitForText("#notices", "Rule cap-north-main-")
	c.waitForLimits(limits{"a": 20})
	assert.Equal(t, client.TierOperator, c.readRule("cap-north-main").Tier)

	b.click("#add-rule")
	b.setValue("effect", "priority")
	assert.Equal(t, "operator", b.evaluate(`document.querySelector("[name=tier]").value`))
	b.click("#add-effect")
	assert.Equal(t, "safety", b.evaluate(`document.querySelector("[name=tier]").value`))
	b.click("#cancel")

	for _, step := range []struct{ role, expected string }{
		{token.RoleOperator, "1 vehicle would be paused."},
		{token.RoleSafety, "Rule stop-a exists already and stays as it is."},
	} {
		b.switchUser(c.Tokens[step.role])
		b.waitForText("#rules", "cap-north-main")
		b.click(getButtonSelector("Stop a"))
		b.click("#review-rule")
		b.waitForText("#review", step.expected)
		b.click("#confirm")
		b.waitForText("#notices", "charger a. enforced")
	}
	b.switchUser(c.Tokens[token.RoleOperator])
	b.waitForText("#chargers", "paused")
	b.click(getButtonSelector("Lift rule stop-a"))
	b.waitForText("#review", "No target would change")
	b.click("#confirm")
	b.waitForText("#notices", "was lifted")
	b.waitForText("#chargers", "rule stop-a-")
	assert.NoError(t, c.checkLimits(limits{"a": 0}))
}

func TestDashboardWarnsOfWhatThePreviewCannotShow(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"), newDepot("south", 40, "s"))
	c.runCLI("rule set heat --tier safety --fleet --max-amps 32")
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	// No vehicle is plugged in, so no target changes.
	b.click(getButtonSelector("Edit rule heat"))
	b.setValue("scope", "depot")
	b.setValue("tier", "operator")
	b.click("[name=has-dates]")
	b.setValue("end_time", "2099-01-01T00:00")
	b.typeText("value", "38\r")
	b.waitForText("#review", "The edit may weaken a limit. It raises the cap from 32 to 38 A. It moves the cap from all depots to the whole depot north. "+
		"It changes the times at which the cap holds. It lowers the tier, so operator tokens can lift the cap.")
	b.cancelReview()
	b.click(getButtonSelector("Edit rule heat"))
	b.typeText("value", "30\r")
	b.waitForText("#review", "This replaces the safety rule")
	assert.NotContains(t, b.getText("#review"), "weaken")
	b.cancelReview()
	b.click(getButtonSelector("Lift rule heat"))
	b.waitForText("#review", "This lifts the rule in all depots, not only in north. Now")
	b.click("#back")

	c.plug("a")
	c.waitForLimits(limits{"a": 32})
	c.rebootCharger("a", time.Minute)
	b.waitForText("#chargers", "disconnected")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.waitForText("#review", "At the moment no rule can cut a (disconnected).")
	b.cancelReview()

	b.switchUser(c.runCLI("token create local --role safety --depots north"))
	b.waitForText("#circuits", "main")
	b.click(getButtonSelector("Lift rule heat"))
	b.waitForText("#review .message", "The rule's scope is outside the depots to which token local is limited")
	b.click("#back")
	b.click("#history-link")
	b.typeText("depot", "south\r")
	b.waitForText("#intervals", "Depot “south” is outside the depots")
}

func TestDashboardPagesLongTablesAndKeepsButtonsOnThePageBesideLongIDs(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	longID := strings.Repeat("W", 128)
	depot := newDepot(longID, 40, longID)
	depot.Circuits[0].ID, depot.Chargers[0].Circuit, depot.Labels = longID, longID, map[string]string{longID: longID}
	c := startUnverifiedCluster(t, depot)
	var rules []object
	for number := range 51 {
		rules = append(rules, object{"id": fmt.Sprint("rule-", number), "tier": "utility", "scope": object{"depot": longID}, "max_amps": 39})
	}
	rules = append(rules, object{"id": longID, "tier": "safety", "scope": object{"depot": longID, "circuit": longID}, "max_amps": 8, "reason": longID})
	c.changeAsOtherUser(http.MethodPost, "rules:batch", object{"put": rules})
	c.plug(longID)
	b.openDashboard(c, c.APIURL)

	for _, step := range []struct{ control, selector, expected string }{
		{"#fleet-link", "#depots", longID},
		{"#depots a", "#rules", "Rows 1 to 50 of 52"},
		{getButtonSelector("Stop " + longID), "dialog", "Applies to"},
		{"#review-rule", "#review", "1 vehicle would be paused"},
		{"#confirm", "#notices", "enforced"},
		{"#rules " + getButtonSelector("Next page"), "#rules", "rule-50 enforced"},
		{"#depot-history", "#intervals", "All intervals"},
	} {
		b.click(step.control)
		b.waitForText(step.selector, step.expected)
		for _, width := range []int64{phoneWidth, tabletWidth, desktopWidth} {
			b.runActions(chromedp.EmulateViewport(width, viewportHeight))
			assert.Empty(t, b.listOverflowingElements(width), "%s at %d px", step.control, width)
		}
	}
}
