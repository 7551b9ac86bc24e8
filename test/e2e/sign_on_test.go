package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// signOnCluster has an api node that starts before its identity provider, which is the npm package oidc-provider.
type signOnCluster struct {
	*testCluster
	provider          *backgroundProgram
	issuer, loginPort string
}

func startSignOnCluster(t *testing.T) *signOnCluster {
	if _, err := os.Stat("../oidc/node_modules"); err != nil {
		t.Skip(`run "npm --prefix test/oidc ci" first`)
	}
	port := findFreePort(t)
	c := &signOnCluster{testCluster: startUnverifiedCluster(t, newDepot("north", 64, "a"), newDepot("south", 64, "b")), issuer: "http://127.0.0.1:" + port, loginPort: findFreePort(t)}
	api := c.GetNodes(localcluster.RoleAPI)[0]
	api.Command = append(api.Command, "--oidc-issuer", c.issuer, "--oidc-client-id", "ampgrant", "--oidc-client-secret-file", writeFile(t, "secret", "secret\n"))
	c.restartNodes(0, localcluster.RoleAPI)
	c.runCLI("token create north-staff --group north --role operator --depots north")
	c.provider = startInBackground(t, exec.Command("node", "../oidc/provider.js", port, c.APIURL+"/", "http://127.0.0.1:"+c.loginPort+"/callback"))
	c.provider.waitForOutput("listening")
	return c
}

// logIn submits the provider's forms as a browser would, and returns the address to which it is sent back.
func (c *signOnCluster) logIn(address, login string) *url.URL {
	jar, err := cookiejar.New(nil)
	require.NoError(c.t, err)
	browser := &http.Client{Jar: jar, CheckRedirect: func(request *http.Request, _ []*http.Request) error {
		if !strings.HasPrefix(request.URL.String(), c.issuer) {
			return http.ErrUseLastResponse
		}
		return nil
	}}
	response, err := browser.Get(address)
	for {
		require.NoError(c.t, err)
		page, _ := io.ReadAll(response.Body)
		require.NoError(c.t, response.Body.Close())
		if location, err := response.Location(); err == nil {
			return location
		}
		form := regexp.MustCompile(`(?s)action="([^"]+)".*name="prompt" value="(\w+)"`).FindStringSubmatch(string(page))
		require.NotNil(c.t, form, string(page))
		response, err = browser.PostForm(form[1], url.Values{"prompt": {form[2]}, "login": {login}, "password": {"any"}})
	}
}

func (c *signOnCluster) startLogin(login string) *backgroundProgram {
	program := startInBackground(c.t, c.newCLICommand("login --api-url "+c.APIURL+" --port "+c.loginPort))
	callback := c.logIn(program.waitForOutput(`  (http\S+)\n`)[1], login)
	for _, address := range []string{"http://127.0.0.1:" + c.loginPort + "/callback?code=forged&state=other", callback.String()} {
		response, err := http.Get(address)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
	}
	return program
}

// fetchIDToken redeems a code without ampgrant.
func (c *signOnCluster) fetchIDToken(clientID, login string) string {
	verifier := strings.Repeat("v", 43)
	query := url.Values{
		"client_id": {clientID}, "response_type": {"code"}, "scope": {"openid email profile"}, "redirect_uri": {c.APIURL + "/"},
		"code_challenge": {oauth2.S256ChallengeFromVerifier(verifier)}, "code_challenge_method": {"S256"},
	}
	response, err := http.PostForm(strings.Replace(c.issuer, "//", "//"+clientID+":secret@", 1)+"/token", url.Values{
		"grant_type": {"authorization_code"}, "code": {c.logIn(c.issuer+"/auth?"+query.Encode(), login).Query().Get("code")},
		"redirect_uri": query["redirect_uri"], "code_verifier": {verifier},
	})
	require.NoError(c.t, err)
	defer response.Body.Close()
	var answer struct {
		IDToken string `json:"id_token"`
	}
	require.NoError(c.t, json.NewDecoder(response.Body).Decode(&answer))
	require.NotEmpty(c.t, answer.IDToken)
	return answer.IDToken
}

func TestPersonSignsOnWithTheCLIAndIsNamedInTheAuditTrail(t *testing.T) {
	t.Parallel()
	c := startSignOnCluster(t)
	c.startLogin("eve+guests").waitForOutput("none of the 1 groups of eve@example.com has a token")
	bearer := c.startLogin("ada+guests+north").waitForOutput(`with the role operator, until .*\n(ada@example.com~\S+)\n`)[1]
	asAda := " --token-file " + writeFile(t, "ada.token", bearer)
	c.runCLI("rule set limit --tier operator --depot north --max-amps 20" + asAda)
	assert.Contains(t, c.runRefusedCLI("rule set other --tier operator --depot south --max-amps 20"+asAda), "outside the depots")
	c.waitForOutput("rule audit limit", `ada@example.com~\w+`)
	c.waitForOutput("token list", `north-staff +operator +north +.*north`)

	anonymous := client.New(c.APIURL, "")
	idToken := c.fetchIDToken("ampgrant", "bob+north")
	for expected, request := range map[string]client.SignOnRequest{
		"expected audience":    {IDToken: c.fetchIDToken("other", "bob+north")},
		"verify signature":     {IDToken: idToken[:len(idToken)-8] + "AAAAAAAA"},
		"with the role safety": {IDToken: idToken, Role: token.RoleSafety},
		"invalid_grant":        {Code: "unknown", CodeVerifier: strings.Repeat("v", 43), RedirectURI: c.APIURL + "/", Nonce: "n"},
		"but not both":         {Code: "alone"},
	} {
		_, err := anonymous.SignOn(t.Context(), request)
		assert.ErrorContains(t, err, expected)
	}
	bob, err := anonymous.SignOn(t.Context(), client.SignOnRequest{IDToken: idToken})
	require.NoError(t, err)
	leaverRequest := client.SignOnRequest{IDToken: c.fetchIDToken("ampgrant", "leaver+north")}
	leaver, err := anonymous.SignOn(t.Context(), leaverRequest)
	require.NoError(t, err)
	c.runCLI("token revoke", leaver.ID)
	_, err = anonymous.SignOn(t.Context(), leaverRequest)
	assert.ErrorContains(t, err, "was issued before a token of leaver@example.com was revoked")

	c.provider.stop()
	_, err = anonymous.SignOn(t.Context(), client.SignOnRequest{Code: "any", CodeVerifier: "any", RedirectURI: "any", Nonce: "any"})
	assert.ErrorContains(t, err, "the identity provider is unavailable")
	c.runCLI("rule set fire --tier safety --depot north --max-amps 0 --wait --token-file " + c.GetTokenPath(token.RoleSafety))
	c.runCLI("status north" + asAda)
	c.runCLI("logout" + asAda)
	assert.Contains(t, c.runRefusedCLI("status north"+asAda), "unknown or revoked")
	c.runCLI("token revoke north-staff")
	_, err = client.New(c.APIURL, bob.Bearer).GetOwnToken(t.Context())
	assert.ErrorContains(t, err, "unknown or revoked")
}

func TestKnownFaultOfAPersonWhoHasLeftTheirGroup(t *testing.T) {
	t.Parallel()
	c := startSignOnCluster(t)
	anonymous := client.New(c.APIURL, "")
	member, err := anonymous.SignOn(t.Context(), client.SignOnRequest{IDToken: c.fetchIDToken("ampgrant", "ada+north")})
	require.NoError(t, err)
	_, err = anonymous.SignOn(t.Context(), client.SignOnRequest{IDToken: c.fetchIDToken("ampgrant", "ada+guests")})
	require.ErrorContains(t, err, "none of the 1 groups of ada@example.com has a token")
	var failure error
	if _, err := client.New(c.APIURL, member.Bearer).GetOwnToken(t.Context()); err == nil {
		failure = errors.New("the token of a former member works")
	}
	knownbug.ExpectFailure(t, "a token outlasts its person's membership", "former member works", failure)
}

func TestPersonSignsOnToTheDashboard(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startSignOnCluster(t)
	b.runActions(chromedp.Navigate(c.APIURL + "/#/depots/north"))
	b.waitForCondition(`document.querySelector("#sign-on")?.hidden === false`)
	b.evaluate(`navigation.addEventListener("navigate", (event) => (window.destination = event.destination.url, event.preventDefault()))`)
	b.click("#sign-on")
	b.waitForCondition("window.destination !== undefined")
	b.runActions(chromedp.Navigate(c.logIn(b.evaluate("window.destination"), "ada+north").String()))
	b.waitForText("#identity", "ada@example.com (operator)")
	b.waitForText("#title", "north")
	assert.Empty(t, b.evaluate("location.search"))

	b.evaluate(`window.workingFetch = fetch, window.fetch = () => Promise.reject(new TypeError("no network")), 0`)
	b.click("#sign-out")
	b.waitForText("#sign-on-problem", "has not ended yet")
	b.evaluate(`window.fetch = window.workingFetch, 0`)
	b.waitForCondition(`document.querySelector("#sign-on-problem").textContent === "" && !document.querySelector("#sign-on").hidden`)
	waitUntil(t, func() error {
		if tokens := c.runCLI("token list"); strings.Contains(tokens, "ada@") {
			return errors.New(tokens)
		}
		return nil
	})
}
