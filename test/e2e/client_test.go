package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// apiClient calls the REST API and records each call in the history.
type apiClient struct {
	t           *testing.T
	url, bearer string
	// recorder may be nil.
	recorder *history.Writer
}

// call repeats a request under one Idempotency-Key until it succeeds, is refused
// as invalid or times out. It is safe for concurrent use.
func (c *apiClient) call(method, path string, body, result any) error {
	now := time.Now()
	request := &historypb.Request{ScheduledUnixNanos: now.UnixNano(), SentUnixNanos: now.UnixNano(), Method: method, Path: path}
	var err error
	if body != nil {
		if request.Body, err = json.Marshal(body); err != nil {
			return err
		}
	}
	idempotencyKey := rand.Text()
	for {
		err = c.send(request, idempotencyKey)
		if err == nil && request.StatusCode != http.StatusTooManyRequests && request.StatusCode < http.StatusInternalServerError {
			break
		}
		if time.Since(now) > waitTimeout {
			return fmt.Errorf("%s %s timed out; last status %d, body %q, error %w", method, path, request.StatusCode, request.ResponseBody, err)
		}
		time.Sleep(pollInterval)
	}
	c.recorder.Record(&historypb.Event{Request: request})
	if request.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: status %d: %s", method, path, request.StatusCode, request.ResponseBody)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(request.ResponseBody, result)
}

// send makes one attempt, and stores the response in request.
func (c *apiClient) send(request *historypb.Request, idempotencyKey string) error {
	httpRequest, err := http.NewRequest(request.Method, c.url+request.Path, bytes.NewReader(request.Body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.bearer)
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.Header.Set("Idempotency-Key", idempotencyKey)
	response, err := (&http.Client{Timeout: waitTimeout}).Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	request.StatusCode = int32(response.StatusCode)
	request.ResponseBody, err = io.ReadAll(response.Body)
	return err
}

func (c *apiClient) tryPutRule(ruleID string, rule object) (version uint64, err error) {
	var result struct{ Version uint64 }
	err = c.call(http.MethodPut, "/v1/rules/"+ruleID, rule, &result)
	return result.Version, err
}

func (c *apiClient) putRule(ruleID string, rule object) (version uint64) {
	c.t.Helper()
	version, err := c.tryPutRule(ruleID, rule)
	require.NoError(c.t, err)
	return version
}

func (c *apiClient) deleteRule(ruleID string) {
	c.t.Helper()
	require.NoError(c.t, c.call(http.MethodDelete, "/v1/rules/"+ruleID, nil, nil))
}

// listRuleVersions returns the version of every rule by its id.
func (c *apiClient) listRuleVersions() map[string]uint64 {
	c.t.Helper()
	var page struct {
		Rules []struct {
			ID      string
			Version uint64
		}
	}
	require.NoError(c.t, c.call(http.MethodGet, "/v1/rules?limit=1000", nil, &page))
	require.Less(c.t, len(page.Rules), 1000, "the rules do not fit in one page")
	versions := map[string]uint64{}
	for _, rule := range page.Rules {
		versions[rule.ID] = rule.Version
	}
	return versions
}

func newDepotCap(depotID string, amps int) object {
	return object{"tier": "safety", "scope": object{"depot": depotID}, "max_amps": amps}
}

func newChargerCap(chargerID string, amps int) object {
	return object{"tier": "operator", "scope": object{"charger": chargerID}, "max_amps": amps}
}
