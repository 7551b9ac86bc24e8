package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestInvalidReadingsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for body, expected := range map[string]string{
		`{"amps": [1, -100001, 1]}`:                          "must be from -100000 to 100000",
		`{"watts": [1, -2147483647, 1]}`:                     "must be from -100000000 to 100000000",
		`{"watts": [9000]}`:                                  "must have 3 values",
		`{"watts": []}`:                                      "must have 3 values",
		`{"watts": [1, null, 1]}`:                            "watts",
		`{"watts": [1, 1, 1], "amps": [1, 1, 1]}`:            "together with amps",
		`{"watts": [1, 1, 1], "power_factor_percent": 0.95}`: "must be from 1 to 100",
		`{"watts": [1, 1, 1], "power_factor_percent": 101}`:  "must be from 1 to 100",
		`{"amps": [1, 1, 1], "power_factor_percent": 95}`:    "only to a reading in watts",
	} {
		response := f.send("admin", "PUT /v1/depots/north/circuits/main/base-load", body)
		assert.Equal(t, http.StatusUnprocessableEntity, response.status, body)
		assert.Contains(t, response.body, expected, body)
	}
	assert.Equal(t, http.StatusNotFound, f.send("admin", "PUT /v1/depots/west/circuits/main/base-load", `{"watts": [1, 1, 1]}`).status)
}

func TestAbandonedReadingIsRefusedWhenAProxyDeliversIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var holdsRequests bool
	var held *http.Request
	var heldBody []byte
	requestCount, meter := 0, client.New(f.admin.BaseURL, f.admin.Token)
	meter.MaxAttempts = 1
	meter.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if requestCount++; !holdsRequests {
			return f.admin.HTTPClient.Transport.RoundTrip(request)
		}
		held = request.Clone(t.Context())
		heldBody, _ = io.ReadAll(request.Body) // It is in memory.
		<-request.Context().Done()
		return nil, request.Context().Err()
	})}
	putReading := func(ctx context.Context) error {
		_, err := meter.PutBaseLoad(ctx, "north", "main", client.Reading{Amps: []float64{2, 2, 2}}, client.WriteOptions{})
		return err
	}
	require.NoError(t, putReading(t.Context()))
	require.NoError(t, putReading(t.Context()))
	assert.Equal(t, 3, requestCount, "only the first reading asks for the store's time")

	holdsRequests = true
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, putReading(ctx), context.DeadlineExceeded)
	require.NotNil(t, held)
	revision := f.store.getRevision()
	held.Body = io.NopCloser(bytes.NewReader(heldBody))
	response, err := f.admin.HTTPClient.Do(held)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusConflict, response.StatusCode)
	assert.Equal(t, revision, f.store.getRevision())
}

func TestRoundingOfAReadingIsMeasured(t *testing.T) {
	t.Parallel()
	assert.EqualValues(t, 800+500, measureRounding([]byte(`{"amps": [0.2, -9.5, 7], "sequence": 3}`)))
	assert.Zero(t, measureRounding([]byte(`{"watts": [0.2, 1, 1]}`)))
}

func TestKnownFaultOfADelayedReadingWithoutADeadline(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	meter := client.New(f.admin.BaseURL, f.admin.Token)
	meter.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		request.Header.Del(client.DeadlineHeader)
		request.Header.Set("Ampgrant-Call-Time", strconv.FormatInt(time.Now().Add(-30*time.Second).UnixMicro(), 10))
		return f.admin.HTTPClient.Transport.RoundTrip(request)
	})}
	var failure error
	if _, err := meter.PutBaseLoad(t.Context(), "north", "main", client.Reading{Amps: []float64{2, 2, 2}}, client.WriteOptions{}); err == nil {
		failure = errors.New("a reading from 30 s ago is saved")
	}
	knownbug.ExpectFailure(t, "delayed reading without a deadline", "is saved", failure)
}
