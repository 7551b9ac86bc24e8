package openadr

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	noLimit          = 1 << 30
	testPollInterval = 30 * time.Second
)

// newEnvelope has an interval of 30 minutes for each of kilowatts.
func newEnvelope(id string, start time.Time, fields string, kilowatts ...int) json.RawMessage {
	var values []string
	for _, value := range kilowatts {
		values = append(values, strconv.Itoa(value))
	}
	return json.RawMessage(formatEvent(id, formatPeriod(start.Format(time.RFC3339), "PT30M")+fields, values...))
}

func newBadEvent() json.RawMessage {
	return newEnvelope("in-amps", time.Now().Add(day), `, "payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "AMPS"}]`, 100)
}

func runClient(t *testing.T, c *Client) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); c.Run(ctx, testPollInterval) }()
	t.Cleanup(func() { cancel(); <-done })
	synctest.Wait()
}

func waitForPoll() {
	time.Sleep(testPollInterval)
	synctest.Wait()
}

// The programs have revised envelopes, bad events and hanging reports, and other clients leave little room.
func TestOnePollSavesTheProgramsLimitAndABadEventLiftsNone(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w, c := newFakeWorld(t)
			w.maxRuleCount, w.areReportsHanging = 4+random.IntN(13), random.IntN(2) == 0
			w.pastEvents = []json.RawMessage{newEnvelope("past", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE", "frequency": 0}]`, 1)}
			runClient(t, c)
			start := time.Now()
			for range 12 {
				kilowatts, hasBadEvent := make([]int, 8), random.IntN(3) > 0
				for index := range kilowatts {
					kilowatts[index] = 1 + random.IntN(500)
				}
				w.update(func() {
					w.events = []json.RawMessage{newEnvelope("envelope", start, "", kilowatts...)}
					if hasBadEvent {
						w.events = append(w.events, newBadEvent())
					}
				})
				previousKilowatts := w.getSavedKilowatts(time.Now())
				waitForPoll()
				savedKilowatts := w.getSavedKilowatts(time.Now())
				require.LessOrEqual(t, savedKilowatts, kilowatts[0], "seed %d", seed)
				require.LessOrEqual(t, savedKilowatts, previousKilowatts, "seed %d: the first poll has lifted a cap", seed)
				waitForPoll()
				if hasBadEvent {
					require.Equal(t, savedKilowatts, w.getSavedKilowatts(time.Now()), "seed %d", seed)
				} else {
					require.Equal(t, kilowatts[:3], []int{w.getSavedKilowatts(time.Now()), w.getSavedKilowatts(start.Add(time.Hour / 2)), w.getSavedKilowatts(start.Add(time.Hour))}, "seed %d", seed)
				}
			}
		})
	}
}

func TestRefusedRuleBlocksNoOtherAndLiftsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := newFakeWorld(t)
		start := time.Now()
		w.refusedWatts, w.events = 7000, []json.RawMessage{newEnvelope("envelope", start, "", 5, 50)}
		runClient(t, c)
		w.update(func() { w.events = []json.RawMessage{newEnvelope("envelope", start, "", 7, 20)} })
		for range 3 {
			waitForPoll()
			assert.Equal(t, []int{5, 20}, []int{w.getSavedKilowatts(time.Now()), w.getSavedKilowatts(start.Add(time.Hour / 2))})
		}
	})
}

func TestPastEventsBlockNeitherCapsNorReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := newFakeWorld(t)
		for number := range 10_050 {
			w.pastEvents = append(w.pastEvents, json.RawMessage(fmt.Sprintf(`{"id": "%d", "programID": "p"}`, number)))
		}
		w.pastEvents = append(w.pastEvents, newEnvelope("reported", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE"}]`, 1))
		w.events = []json.RawMessage{newEnvelope("curtailment", time.Now(), "", 20)}
		runClient(t, c)
		assert.Equal(t, 20, w.getSavedKilowatts(time.Now()))
		assert.Len(t, w.reports, 1)
	})
}

func TestReportIsMarkedAndCorrectedWhileAChargerIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := newFakeWorld(t)
		w.depot.ChargerCount = 1
		w.pastEvents = []json.RawMessage{newEnvelope("reported", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE"}]`, 1)}
		requirePayloads := func(expected ...payload) {
			t.Helper()
			w.update(func() {
				require.Len(t, w.reports, 1)
				require.Equal(t, expected, w.reports[0].listPayloads())
			})
		}
		missing := payload{typeDataQuality, []any{qualityMissing}}
		runClient(t, c)
		requirePayloads(payload{"USAGE", []any{0.0}}, missing)

		w.update(func() { w.depot.ConnectedCount, w.quarterWatts = 1, 40_000 })
		waitForPoll()
		requirePayloads(payload{"USAGE", []any{10.0}}, missing)
		time.Sleep(reportDelay)
		waitForPoll()
		requirePayloads(payload{"USAGE", []any{10.0}})

		// A later outage does not concern that hour.
		w.update(func() { w.depot.ConnectedCount = 0 })
		waitForPoll()
		requirePayloads(payload{"USAGE", []any{10.0}})
	})
}

func TestReportFollowsLateEnergyButNoOtherDepots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := newFakeWorld(t)
		w.pastEvents = []json.RawMessage{newEnvelope("reported", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE", "aggregate": true}]`, 1)}
		runClient(t, c)
		for _, change := range []func(){func() { w.quarterWatts = 40_000 }, func() { w.depot.Labels = nil }} {
			w.update(change)
			waitForPoll()
			w.update(func() { assert.Equal(t, []payload{{"USAGE", []any{10.0}}}, w.reports[0].listPayloads()) })
		}
	})
}

func TestReportHasTheDepotsWithTheLabelsOfItsTime(t *testing.T) {
	for hasLabelsNow, expectedKWh := range map[bool]float64{false: 10, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			w, c := newFakeWorld(t)
			w.pastEvents = []json.RawMessage{newEnvelope("reported", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE", "aggregate": true}]`, 1)}
			if w.quarterWatts = 40_000; hasLabelsNow {
				w.labelledFrom = time.Now()
			} else {
				w.depot.Labels = nil
			}
			require.NoError(t, c.pollReports(t.Context()))
			assert.Equal(t, []payload{{"USAGE", []any{expectedKWh}}}, w.reports[0].listPayloads())
		})
	}
}

func TestReportKeepsItsMarkAfterARestartAndWithoutAMeter(t *testing.T) {
	for _, maxBaseLoadAmps := range []int32{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			w, c := newFakeWorld(t)
			w.depot.ChargerCount, w.maxBaseLoadAmps = 1, maxBaseLoadAmps
			w.pastEvents = []json.RawMessage{newEnvelope("reported", time.Now().Add(-time.Hour), `, "reportDescriptors": [{"payloadType": "USAGE"}]`, 1)}
			require.NoError(t, c.pollReports(t.Context()))
			w.depot.ConnectedCount, c.reporter = 1, reporter{}
			require.NoError(t, c.pollReports(t.Context()))
			assert.NotEmpty(t, w.reports[0].findIncompleteIntervals())
			time.Sleep(reportDelay)
			require.NoError(t, c.pollReports(t.Context()))
			assert.Equal(t, maxBaseLoadAmps > 0, len(w.reports[0].findIncompleteIntervals()) > 0)
		})
	}
}

// Package client tests that such pings end a dead connection.
func TestConnectionsToTheServerHaveHealthChecks(t *testing.T) {
	transport, isOwn := httpClient.Transport.(*http.Transport)
	require.True(t, isOwn)
	assert.Positive(t, transport.HTTP2.SendPingTimeout)
}
