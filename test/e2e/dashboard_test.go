package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// browser is a headless Chromium tab.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(waitTimeout))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &browser{t, ctx}
	require.NoError(t, chromedp.Do(ctx)) // The first call starts the browser, which lives as long as its context.
	return b
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

func (b *browser) evaluate(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return result
}

// waitForText waits until the first element that matches selector contains expected.
func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		text := fmt.Sprintf("document.querySelector(%q)?.textContent", selector)
		if b.evaluate(fmt.Sprintf("%s?.includes(%q)", text, expected)) != "true" {
			return fmt.Errorf("%s lacks %q in %q", selector, expected, b.evaluate("document.body.innerText"))
		}
		return nil
	})
}

func (b *browser) signIn(bearer string) {
	b.t.Helper()
	b.runActions(chromedp.SendKeys(chromedp.CSS("[name=token]"), bearer+"\r"))
}

func TestDashboardShowsFaultsAndChangesRules(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	const markup = "<img src=x>"
	south := newDepot("south", 40, "south-1", "south-2")
	south.Labels = map[string]string{"note": markup}
	south.Chargers[1].FallbackAmps = 0
	c := startCluster(t, newDepot("north", 40, "north-1"), south)
	c.plug("south-1", "south-2")
	c.waitForLimits(limits{"south-1": 20, "south-2": 20})

	b.runActions(chromedp.Navigate(c.APIURL))
	b.signIn("admin.wrong")
	b.waitForText("#error", "token")
	b.signIn(c.Tokens[token.RoleAdmin])
	b.waitForText("#cluster-health", "healthy")
	b.waitForText("#depots", markup)
	require.Equal(t, "0", b.evaluate(`document.querySelectorAll("#depots img").length`))

	b.runActions(chromedp.Click(chromedp.CSS(`a[href="#/depots/south"]`)))
	b.waitForText("#circuits", "main")
	b.runActions(chromedp.Click(chromedp.CSS("#only-no-fallback")))
	b.waitForText("#chargers tbody tr:only-child", "south-2")

	b.runActions(
		chromedp.SendKeys(chromedp.CSS("[name=id]"), "repair"),
		chromedp.SendKeys(chromedp.CSS("[name=tier]"), "safety"),
		chromedp.SendKeys(chromedp.CSS("[name=value]"), "10"),
		chromedp.Click(chromedp.CSS("[value=preview]")))
	b.waitForText("#rule-result", "south-1 20 → 10 A, south-2 20 → 0 A")
	require.Empty(t, c.listRuleVersions())
	b.runActions(chromedp.Click(chromedp.CSS("[value=add]")))
	b.waitForText("#rule-result", "Rule repair is")
	c.waitForLimits(limits{"south-1": 10, "south-2": 0})
	b.waitForText("#chargers", "repair")
	b.runActions(chromedp.Click(chromedp.CSS("[value=add]")))
	b.waitForText("#rule-result", "A rule repair exists")

	b.runActions(chromedp.Click(chromedp.CSS("nav a")))
	b.waitForText("#depots tbody tr:first-child", "southvehicles paused")
	b.runActions(chromedp.Click(chromedp.CSS(`a[href="#/depots/south"]`)))
	b.waitForText("#rules", "repairsafety")
	b.evaluate(`window.confirm = (question) => question.includes("safety rule repair")`)
	b.evaluate(`document.querySelector("#rules button").click()`)
	c.waitForLimits(limits{"south-1": 20, "south-2": 20})
	require.Empty(t, c.listRuleVersions())

	b.runActions(chromedp.Click(chromedp.CSS("#sign-out")))
	b.signIn(c.Tokens[token.RoleViewer])
	b.waitForText("#circuits", "main")
	require.Equal(t, "true", b.evaluate(`document.querySelector("#rule-form").hidden`))

	require.NoError(t, c.GetNodes(localcluster.RoleStore)[0].Kill())
	b.runActions(chromedp.Click(chromedp.CSS(`a[href="#/cluster"]`)))
	b.waitForText("#stores", "unreachable")
	b.waitForText("#cluster-health", "degraded")
}
