package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

const (
	desktopWidth, tabletWidth, phoneWidth = 1360, 1024, 390
	viewportHeight                        = 844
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
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(waitTimeout),
		// A zone that is neither UTC nor a depot's exposes a conversion with the wrong one.
		chromedp.Env("TZ=Asia/Tokyo"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &browser{t, ctx}
	require.NoError(t, chromedp.Do(ctx)) // The first call starts the browser, which lives as long as its context.
	b.runActions(chromedp.EmulateViewport(desktopWidth, viewportHeight))
	return b
}

// openDashboard signs in as admin at address. An uncaught exception fails the test.
func (b *browser) openDashboard(c *testCluster, address string) {
	b.t.Helper()
	b.runActions(chromedp.Navigate(address))
	b.evaluate(`addEventListener("error", (event) => window.failure = event.message),
		addEventListener("unhandledrejection", (event) => window.failure = event.reason)`)
	b.t.Cleanup(func() { assert.Equal(b.t, "undefined", b.evaluate("window.failure")) })
	b.signIn(c.Tokens[token.RoleAdmin])
	b.waitForText("#freshness .ok", "live")
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

func (b *browser) evaluate(format string, arguments ...any) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String(("+fmt.Sprintf(format, arguments...)+"))"))
	require.NoError(b.t, err)
	return result
}

// getText returns the visible text of the first match of selector, with single spaces.
func (b *browser) getText(selector string) string {
	b.t.Helper()
	return strings.Join(strings.Fields(b.evaluate(`document.querySelector(%q)?.innerText ?? ""`, selector)), " ")
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		if !strings.Contains(b.getText(selector), expected) {
			return fmt.Errorf("%s lacks %q in %q", selector, expected, b.getText("body"))
		}
		return nil
	})
}

func (b *browser) waitForCondition(format string, arguments ...any) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		if b.evaluate(format, arguments...) != "true" {
			return fmt.Errorf("%s is false in %q", fmt.Sprintf(format, arguments...), b.getText("body"))
		}
		return nil
	})
}

// waitForFieldError requires expected beside the control with name, which must have the focus.
func (b *browser) waitForFieldError(name, expected string) {
	b.t.Helper()
	b.waitForText(fmt.Sprintf(".field:has([name=%q][aria-invalid]:focus) #field-error", name), expected)
}

// getCenter scrolls the first match of selector into view, and returns its position.
func (b *browser) getCenter(selector string) (x, y float64) {
	b.t.Helper()
	b.waitForCondition(`document.querySelector(%q)?.checkVisibility()`, selector)
	_, err := fmt.Sscan(b.evaluate(`((element) => {
		element.scrollIntoView({block: "nearest"});
		const box = element.getBoundingClientRect();
		return (box.x + box.width / 2) + " " + (box.y + box.height / 2);
	})(document.querySelector(%q))`, selector), &x, &y)
	require.NoError(b.t, err)
	return x, y
}

// click clicks the first match of selector with the mouse. A live update may move that element after its
// position was read. A click on any other element is therefore hidden from the page, and repeated.
func (b *browser) click(selector string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		b.evaluate(`window.wrongTarget = "", addEventListener("click", window.filterClick = (event) => {
			if (event.target.closest(%q)) return;
			window.wrongTarget = event.target.outerHTML.slice(0, 80);
			event.preventDefault();
			event.stopPropagation();
		}, {capture: true, once: true})`, selector)
		b.runActions(chromedp.MouseClickXY(b.getCenter(selector)))
		if target := b.evaluate(`removeEventListener("click", window.filterClick, true), window.wrongTarget ?? ""`); target != "" {
			return fmt.Errorf("the click for %s reached %s", selector, target)
		}
		return nil
	})
}

// typeText replaces the text of the first input with name.
func (b *browser) typeText(name, text string) {
	b.t.Helper()
	selector := fmt.Sprintf("[name=%q]", name)
	b.getCenter(selector)
	b.evaluate(`document.querySelector(%[1]q).focus(), document.querySelector(%[1]q).select()`, selector)
	b.runActions(chromedp.KeyEvent("\b" + text))
}

// setValue is for selects and dates, whose keystrokes depend on the locale.
func (b *browser) setValue(name, value string) {
	b.t.Helper()
	selector := fmt.Sprintf("[name=%q]", name)
	waitUntil(b.t, func() error {
		if b.evaluate(`document.querySelector(%q) === null`, selector) == "true" {
			return fmt.Errorf("the page has no %s", selector)
		}
		return nil
	})
	b.evaluate(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("input", {bubbles: true}))`, selector, value)
}

// listOverflowingElements returns the markup of what extends beyond a viewport of this width, or beyond its container.
func (b *browser) listOverflowingElements(width int64) string {
	b.t.Helper()
	return b.evaluate(`[...document.querySelectorAll("body *")].filter((element) =>
		element.getBoundingClientRect().right > %d || element.matches("td, dd, dialog, h2") && element.scrollWidth > element.clientWidth
	).map((element) => element.outerHTML.slice(0, 80))`, width)
}

func (b *browser) signIn(bearer string) {
	b.t.Helper()
	b.typeText("token", bearer+"\r")
}

func getRowSelector(table, key string) string {
	return fmt.Sprintf("#%s tr[data-key=%q]", table, key)
}

func getButtonSelector(label string) string {
	return fmt.Sprintf("button[aria-label=%q]", label)
}

// faultyProxy forwards to an api node, except as its fault decides.
type faultyProxy struct {
	*httptest.Server
	fault atomic.Pointer[proxyFault]
}

type proxyFault func(w http.ResponseWriter, r *http.Request, api http.Handler)

func startProxy(t *testing.T, apiURL string) *faultyProxy {
	target, err := url.Parse(apiURL)
	require.NoError(t, err)
	api := httputil.NewSingleHostReverseProxy(target)
	api.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { writeBadGateway(w) }
	proxy := new(faultyProxy)
	proxy.clearFault()
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*proxy.fault.Load())(w, r, api) }))
	t.Cleanup(func() {
		proxy.CloseClientConnections() // Close would wait for the page's event stream.
		proxy.Close()
	})
	return proxy
}

func (p *faultyProxy) setFault(fault proxyFault) {
	p.fault.Store(&fault)
}

func (p *faultyProxy) clearFault() {
	p.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) { api.ServeHTTP(w, r) })
}

func writeBadGateway(w http.ResponseWriter) {
	http.Error(w, "<html>502 Bad Gateway</html>", http.StatusBadGateway)
}
