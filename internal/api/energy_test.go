package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// fakeEnergyStore is written only before the server starts.
type fakeEnergyStore struct {
	records kv.Memory
	// failsLaterPages makes each query with a cursor fail.
	failsLaterPages bool
}

func (s *fakeEnergyStore) QueryEnergy(_ context.Context, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	if err := energy.ValidateQuery(query); err != nil {
		return nil, fmt.Errorf("%w: %w", recordclient.ErrInvalid, err)
	}
	if s.failsLaterPages && len(query.After) > 0 {
		return nil, recordclient.ErrUnavailable
	}
	return energy.ReadPage(&s.records, query)
}

var energyStart = time.Date(2026, time.July, 1, 20, 0, 0, 0, time.UTC)

// newEnergyFixture has sessions of 1 kWh at 0.25 EUR in the depot "removed", which is not in the topology.
func newEnergyFixture(t *testing.T, sessionCount int, failsLaterPages bool) *fixture {
	f, start, end := newUnstartedFixture(t), energyStart.UnixMicro(), energyStart.Add(10*time.Minute).UnixMicro()
	report := &wire.EnergyReport{
		DepotId: "removed", Epoch: 1, Number: 1, UnixMicros: end, Context: &wire.DepotContext{TimeZone: "Europe/Berlin", Labels: map[string]string{"region": "far"}},
		Currency: "EUR", Prices: []*wire.EnergyPrice{{Start: start, End: end, PricePerKwh: 0.25}},
		BaseLoads: []*wire.BaseLoadSum{{IntervalStart: start, WattSeconds: 5000, DurationSeconds: 10}},
	}
	for index := range sessionCount {
		report.Connectors = append(report.Connectors, &wire.ConnectorReadings{
			ChargerId: fmt.Sprintf("c%04d", index), ConnectorId: 1, MaxWatts: 11_000,
			Readings: []*wire.SessionReading{{SessionId: 1, Start: start, UnixMicros: end, EnergyWh: 1000, HasEnded: true, VehicleId: "+van"}},
		})
	}
	require.NoError(t, energy.Apply(&f.store.records, wire.Version, energy.DefaultRetention, report))
	f.store.failsLaterPages = failsLaterPages
	f.start()
	return f
}

func TestEnergyOfARemovedDepotIsServed(t *testing.T) {
	f, period := newEnergyFixture(t, 2, false), client.Period{From: energyStart}
	viewer := f.createClient(client.TokenSpec{ID: "far", Role: token.RoleViewer, Labels: map[string]string{"region": "far"}})
	depot, err := viewer.GetEnergy(t.Context(), "removed", period)
	require.NoError(t, err)
	assert.Equal(t, client.EnergySummary{EnergyWh: 2000, Costs: []client.Cost{{Amount: 0.5, Currency: "EUR"}}, PeakWatts: 8500, PeakStart: energyStart}, depot.Summary)

	var intervals, sessions bytes.Buffer
	require.NoError(t, viewer.DownloadEnergyCSV(t.Context(), "removed", period, &intervals))
	assert.Contains(t, intervals.String(), "\r\nremoved,2026-07-01T20:00:00.000Z,2026-07-01 22:00:00 +02:00,8000,500,8500,2000,0,0.5000,EUR,0,false\r\n")
	require.NoError(t, viewer.DownloadSessionsCSV(t.Context(), client.SessionFilter{Period: period, Charger: "c0001"}, &sessions))
	assert.Contains(t, sessions.String(), "\r\nc0001/1/1,removed,c0001,1,'+van,finished,2026-07-01T20:00:00.000Z,2026-07-01T20:10:00.000Z,"+
		"2026-07-01 22:00:00 +02:00,2026-07-01 22:10:00 +02:00,1000,0,0.2500,EUR,0,false\r\n")

	stranger := f.createClient(client.TokenSpec{ID: "near", Role: token.RoleViewer, Labels: map[string]string{"region": "near"}})
	_, err = stranger.GetEnergy(t.Context(), "removed", period)
	require.Error(t, err)
	list, err := stranger.ListSessions(t.Context(), client.SessionFilter{Period: period})
	require.NoError(t, err)
	assert.Empty(t, list.Sessions)
}

func TestSessionExportHasAllPagesOrFails(t *testing.T) {
	for _, failsLaterPages := range []bool{false, true} {
		var output bytes.Buffer
		viewer := newEnergyFixture(t, exportPageCount+1, failsLaterPages).createClient(client.TokenSpec{ID: "export", Role: token.RoleViewer})
		err := viewer.DownloadSessionsCSV(t.Context(), client.SessionFilter{Period: client.Period{From: energyStart}}, &output)
		if assert.Equal(t, failsLaterPages, err != nil, err); !failsLaterPages {
			assert.Equal(t, exportPageCount+2, bytes.Count(output.Bytes(), []byte("\r\n")))
		}
	}
}

func TestInvalidEnergyQueriesAreRefused(t *testing.T) {
	f := newEnergyFixture(t, 1, false)
	for route, expected := range map[string]int{
		"GET /v1/depots/unknown/energy":                    http.StatusNotFound,
		"GET /v1/sessions?depot=unknown":                   http.StatusNotFound,
		"GET /v1/sessions?depot=a%00b":                     http.StatusUnprocessableEntity,
		"GET /v1/energy/depots?label=region":               http.StatusUnprocessableEntity,
		"GET /v1/sessions?after=*":                         http.StatusUnprocessableEntity,
		"GET /v1/sessions?limit=10001":                     http.StatusUnprocessableEntity,
		"GET /v1/sessions?from=yesterday":                  http.StatusUnprocessableEntity,
		"GET /v1/sessions?until=1960-01-01T00:00:00Z":      http.StatusUnprocessableEntity,
		"GET /v1/sessions?from=0001-01-01T00:00:00Z":       http.StatusOK,
		"GET /v1/sessions?until=9999-12-31T23:59:59-12:00": http.StatusOK,
	} {
		assert.Equal(t, expected, f.send(token.RoleViewer, route, "").status, route)
	}
}

func TestEnergyWithoutAnyPriceIsUnpriced(t *testing.T) {
	var output bytes.Buffer
	session := convertSession(&wire.ChargingSession{Amount: &wire.EnergyAmount{EnergyWh: 9000}})
	assert.EqualValues(t, 9000, session.UnpricedWh)
	require.NoError(t, client.NewSessionCSVWriter(&output).WriteSessions([]client.ChargingSession{session}))
	assert.Contains(t, output.String(), ",9000,0,,,9000,false\r\n")
}

func TestAbortedExportOverHTTP10IsAnError(t *testing.T) {
	for _, failsLaterPages := range []bool{false, true} {
		f := newEnergyFixture(t, exportPageCount+1, failsLaterPages)
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.address)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "GET /v1/sessions.csv?from=2026-07-01T00:00:00Z HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", f.admin.Token)
		require.NoError(t, err)
		response, err := io.ReadAll(connection)
		if assert.Equal(t, failsLaterPages, err != nil, err); !failsLaterPages {
			assert.Equal(t, exportPageCount+1, bytes.Count(response, []byte(",finished,")))
		}
		require.NoError(t, connection.Close())
	}
}

func TestRemovedDepotIsListedForItsTimeAndLabels(t *testing.T) {
	f, period := newEnergyFixture(t, 1, false), client.Period{From: energyStart.Add(-time.Hour), Until: energyStart.Add(time.Hour)}
	list, err := f.admin.ListRecordedDepots(t.Context(), map[string]string{"region": "far"}, period)
	require.NoError(t, err)
	assert.Equal(t, []client.RecordedDepot{{ID: "removed", Periods: []client.RecordedPeriod{{From: period.From, Until: energyStart.Add(15 * time.Minute)}}}}, list.Depots)

	list, err = f.admin.ListRecordedDepots(t.Context(), map[string]string{"region": "near"}, period)
	require.NoError(t, err)
	assert.Empty(t, list.Depots)
	list, err = f.createClient(client.TokenSpec{ID: "near", Role: token.RoleViewer, Depots: []string{"other"}}).ListRecordedDepots(t.Context(), nil, period)
	require.NoError(t, err)
	assert.Empty(t, list.Depots)
}
