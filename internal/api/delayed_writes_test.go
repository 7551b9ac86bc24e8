package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// hedgeAroundFrozenNode returns an admin client whose first node takes one request and does not
// answer. resumeNode delivers that request to the fixture's node, and returns the status code.
func (f *fixture) hedgeAroundFrozenNode() (hedging *client.Client, resumeNode func() int) {
	delayed, isReceived := make(chan *http.Request, 1), make(chan struct{})
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(f.t, err)
		copied, err := http.NewRequestWithContext(f.t.Context(), request.Method, f.admin.BaseURL+request.RequestURI, bytes.NewReader(body))
		assert.NoError(f.t, err)
		copied.Header = request.Header.Clone()
		delayed <- copied
		close(isReceived)
		<-request.Context().Done()
	}))
	f.t.Cleanup(frozen.Close)
	hedging = client.New(frozen.URL, f.admin.Token, f.admin.BaseURL)
	hedging.HedgeDelay = time.Nanosecond
	hedging.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		request.Header.Del(client.DeadlineHeader) // The key alone must stop the copy of a reading.
		if request.URL.Host == f.address {
			<-isReceived
		}
		return f.admin.HTTPClient.Transport.RoundTrip(request)
	})}
	return hedging, func() int {
		response, err := f.admin.HTTPClient.Do(<-delayed)
		require.NoError(f.t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// writeFunc makes one call of a client.
type writeFunc func(context.Context, *client.Client) (*client.WriteResult, error)

func TestDelayedCopyOfAHedgedWriteDoesNotUndoTheNextWrite(t *testing.T) {
	t.Parallel()
	var options client.WriteOptions
	report := func(amps float64) writeFunc {
		return func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
			return c.PutBaseLoad(ctx, "north", "main", client.Reading{Amps: []float64{amps, amps, amps}}, options)
		}
	}
	putCap := func(amps int32) writeFunc {
		return func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
			return c.PutRule(ctx, "cap", client.Rule{Tier: client.TierSafety, Scope: northCap.Scope, MaxAmps: &amps}, options)
		}
	}
	deleteCap := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.DeleteRule(ctx, "cap", options)
	}
	deleteCapInBatch := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.ApplyRuleBatch(ctx, client.RuleBatch{Delete: []string{"cap"}}, options)
	}
	newFleet := func(ratingAmps int32) *client.Fleet {
		fleet := parseTestTopology(t)
		fleet.Depots[0].Circuits[0].RatingAmps = ratingAmps
		return fleet
	}
	putTopology := func(ratingAmps int32) writeFunc {
		return func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
			return c.PutTopology(ctx, newFleet(ratingAmps), options)
		}
	}
	patchTopology := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.PatchTopology(ctx, &client.TopologyPatch{Depots: newFleet(90).Depots}, options)
	}
	putUnchangedDepot := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.PutDepot(ctx, &newFleet(100).Depots[0], options)
	}
	deleteDepot := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.DeleteDepot(ctx, "south", options)
	}
	const keyID = "00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff"
	revokeKey := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.RevokeKey(ctx, keyID, false, options)
	}
	reinstateKey := func(ctx context.Context, c *client.Client) (*client.WriteResult, error) {
		return c.ReinstateKey(ctx, keyID, options)
	}
	for name, test := range map[string]struct {
		hedged, next writeFunc
		isRefused    bool
	}{
		"reading":               {hedged: report(2), next: report(30)},
		"higher reading":        {hedged: report(30), next: report(2)},
		"rule":                  {hedged: putCap(80), next: putCap(10)},
		"refused deletion":      {hedged: deleteCap, next: putCap(10), isRefused: true},
		"refused batch":         {hedged: deleteCapInBatch, next: putCap(10), isRefused: true},
		"topology":              {hedged: putTopology(90), next: putTopology(60)},
		"unchanged topology":    {hedged: putTopology(100), next: putTopology(60)},
		"patch":                 {hedged: patchTopology, next: putTopology(60)},
		"unchanged depot":       {hedged: putUnchangedDepot, next: putTopology(60)},
		"removal of a depot":    {hedged: deleteDepot, next: putTopology(60)},
		"revocation":            {hedged: revokeKey, next: reinstateKey},
		"refused reinstatement": {hedged: reinstateKey, next: revokeKey, isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			hedging, resumeNode := f.hedgeAroundFrozenNode()
			_, err := test.hedged(t.Context(), hedging)
			require.Equal(t, test.isRefused, err != nil, err)
			_, err = test.next(t.Context(), f.admin)
			require.NoError(t, err)

			revision := f.store.getRevision()
			assert.Equal(t, map[bool]int{false: http.StatusOK, true: http.StatusConflict}[test.isRefused], resumeNode())
			assert.Equal(t, revision, f.store.getRevision())
		})
	}
}

func TestEachTransmissionOfARefusedCallGetsTheReason(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	hedging, resumeNode := f.hedgeAroundFrozenNode()
	options := client.WriteOptions{IdempotencyKey: "key"}
	_, err := hedging.DeleteRule(t.Context(), "cap", options)
	requireStatus(t, http.StatusNotFound, err)
	assert.Equal(t, http.StatusNotFound, resumeNode())

	f.putRule("cap", northCap)
	_, err = f.admin.DeleteRule(t.Context(), "cap", options)
	assert.NoError(t, err, "a later call may use the key")
}

func TestRefusalDoesNotBlockItsKeyForAHostWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	deleteCap := func(callTime string) int {
		return f.send("admin", "DELETE /v1/rules/cap", "", "Idempotency-Key: key", "Ampgrant-Call-Time: "+callTime).status
	}
	require.Equal(t, http.StatusNotFound, deleteCap("200"))
	require.Equal(t, http.StatusNotFound, deleteCap("300"))
	f.putRule("cap", northCap)
	assert.Equal(t, http.StatusConflict, deleteCap("200"))
	assert.Equal(t, http.StatusConflict, deleteCap("300"))
	assert.Equal(t, http.StatusOK, deleteCap("100"))
}
