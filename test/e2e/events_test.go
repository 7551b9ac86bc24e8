package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// eventReceiver is a webhook that refuses its first request.
type eventReceiver struct {
	t          *testing.T
	mutex      sync.Mutex
	hasRefused bool
	texts      []string
}

func (r *eventReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	assert.NoError(r.t, err)
	signature := hmac.New(sha256.New, []byte("secret"))
	signature.Write(body)
	assert.Equal(r.t, "sha256="+hex.EncodeToString(signature.Sum(nil)), request.Header.Get("Ampgrant-Signature"))
	var event client.Event
	assert.NoError(r.t, json.Unmarshal(body, &event))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasRefused {
		r.hasRefused = true
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.texts = append(r.texts, strings.TrimSpace(fmt.Sprint(event.Type, " ", event.Rule, event.Charger, event.Condition, " ", event.Detail)))
}

func (r *eventReceiver) countEvents(text string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(r.texts), func(other string) bool { return other != text }))
}

func (r *eventReceiver) waitForEvents(texts ...string) {
	r.t.Helper()
	waitUntil(r.t, func() error {
		if index := slices.IndexFunc(texts, func(text string) bool { return r.countEvents(text) == 0 }); index >= 0 {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return fmt.Errorf("%q is not among %q", texts[index], r.texts)
		}
		return nil
	})
}

// startWebhookRelay runs the command events until stop is called.
func (c *testCluster) startWebhookRelay(url, cursorPath string) (stop func()) {
	command := c.newCLICommand("events --depot north --webhook", url, "--cursor-file", cursorPath)
	command.Env = append(command.Env, "AMPGRANT_WEBHOOK_SECRET=secret")
	require.NoError(c.t, command.Start())
	waitUntil(c.t, func() error { _, err := os.Stat(cursorPath); return err })
	return func() {
		require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(c.t, command.Wait())
	}
}

func TestWebhookGetsEachEventThroughRestartsAndATakeover(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "c1", "c2"), newDepot("south", 100, "s1"))
	receiver, cursorPath := &eventReceiver{t: t}, filepath.Join(t.TempDir(), "cursor")
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	stop := c.startWebhookRelay(webhook.URL, cursorPath)
	c.plug("c1", "s1")
	c.putRule("cut", newDepotCap("north", 20))
	receiver.waitForEvents("vehicle.plugged c1", "rule.saved cut", "rule.enforced cut")

	require.NoError(t, c.findNorthOwner().Kill())
	require.NoError(t, c.GetNodes(localcluster.RoleAPI)[0].Restart())
	c.patchCharger("c2", object{"connector_fault": "GroundFailure"})
	receiver.waitForEvents("charger.faulted c2 GroundFailure", "depot.condition faulty")
	// The relay has saved the cursor of every earlier event once this one arrives.
	c.deleteRule("cut")
	receiver.waitForEvents("rule.deleted cut")
	stop()

	c.patchCharger("c1", object{"demand_max_amps": 0})
	c.putRule("later", newDepotCap("north", 30))
	stop = c.startWebhookRelay(webhook.URL, cursorPath)
	receiver.waitForEvents("vehicle.unplugged c1", "rule.saved later", "rule.enforced later")
	stop()
	for text, expected := range map[string]int{"vehicle.plugged c1": 1, "rule.saved cut": 1, "rule.enforced cut": 1, "charger.faulted c2 GroundFailure": 1, "vehicle.plugged s1": 0} {
		assert.Equal(t, expected, receiver.countEvents(text), text)
	}
}

func TestEnforcementOfATotalIsAnEvent(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newFeederDepot("north", "n1"), newFeederDepot("south", "s1"))
	receiver := &eventReceiver{t: t}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	defer c.startWebhookRelay(webhook.URL, filepath.Join(t.TempDir(), "cursor"))()
	c.plug("n1", "s1")
	c.runCLI("rule set feeder --tier utility --labels feeder=f7 --total-max-amps 40")
	receiver.waitForEvents("rule.saved feeder", "rule.enforced feeder")
}

func TestChargersAreListedInPages(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "c1", "c2", "c3"), newDepot("north-2", 100, "a1", "a2"))
	c.plug("c2", "a1")
	c.waitForLimits(limits{"c2": maxAmps, "a1": maxAmps})
	for query, expected := range map[string][]string{"": {"c1", "c2", "c3", "a1", "a2"}, "&state=demanding": {"c2", "a1"}, "&depot=north-2": {"a1", "a2"}} {
		var ids []string
		for after, isFirst := "", true; isFirst || after != ""; isFirst = false {
			var list client.ChargerList
			require.NoError(t, c.call(http.MethodGet, "/v1/chargers?limit=2&after="+after+query, nil, &list))
			for _, charger := range list.Chargers {
				ids = append(ids, charger.ID)
			}
			after = list.NextAfter
		}
		assert.Equal(t, expected, ids, query)
	}
}

// A client that ignores the id of a message without data would resume after events that it has not received.
func TestEventStreamStartsWithACursorThatHasData(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 100, "c1"))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.APIURL+"/v1/events?type=rule", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.bearer)
	waitUntil(t, func() error {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var cursor string
		_, err = fmt.Fscanf(response.Body, "id: %s\nevent: cursor\ndata: {}\n", &cursor)
		return err
	})
}
