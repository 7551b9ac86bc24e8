package openadr

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// fakeWorld is the API and a utility's server. It has no sockets, so it runs on the clock of package synctest.
type fakeWorld struct {
	t     *testing.T
	mutex sync.Mutex

	rules map[string]client.RuleEntry
	// maxRuleCount is the store's room for rules that have not ended. refusedWatts is a limit that it refuses, unless that is 0.
	maxRuleCount    int
	refusedWatts    int32
	depot           client.DepotSummary
	labelledFrom    time.Time
	quarterWatts    int64
	maxBaseLoadAmps int32

	events, pastEvents []json.RawMessage
	reports            []*report
	areReportsHanging  bool
}

func newFakeWorld(t *testing.T) (*fakeWorld, *Client) {
	w := &fakeWorld{t: t, rules: map[string]client.RuleEntry{}, maxRuleCount: 16}
	w.labelledFrom = time.Now().Add(-horizon)
	w.depot.ID, w.depot.Labels = "north", map[string]string{"feeder": "f7"}
	fakeClient, original := &http.Client{Transport: w, Timeout: requestTimeout}, httpClient
	httpClient = fakeClient
	t.Cleanup(func() { httpClient = original })
	return w, &Client{
		Server: &Server{URL: "https://utility", TokenURL: "https://utility/token"}, API: &client.Client{BaseURL: "http://api", HTTPClient: fakeClient},
		Name: "test", ProgramName: "flex", Scope: client.Scope{Labels: w.depot.Labels}, LogChange: func(string) {},
	}
}

func (w *fakeWorld) update(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
}

func (w *fakeWorld) RoundTrip(request *http.Request) (*http.Response, error) {
	w.mutex.Lock()
	if w.areReportsHanging && strings.HasPrefix(request.URL.Path, "/reports") {
		w.mutex.Unlock()
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	defer w.mutex.Unlock()
	recorder, body := httptest.NewRecorder(), w.answerRequest(request)
	recorder.Header().Set("Content-Type", "application/json")
	recorder.Header().Set("ETag", `"1"`)
	if problem, isProblem := body.(*client.Problem); isProblem {
		recorder.Header().Set("Content-Type", "application/problem+json")
		recorder.WriteHeader(problem.Status)
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

func getPage[T any](request *http.Request, objects []T) []T {
	skippedCount, _ := strconv.Atoi(request.FormValue("skip"))
	return append([]T{}, objects[min(skippedCount, len(objects)):min(skippedCount+pageSize, len(objects))]...)
}

func (w *fakeWorld) answerRequest(request *http.Request) any {
	switch route := request.Method + " " + request.URL.Path; route {
	case "POST /token":
		return map[string]string{"access_token": "access"}
	case "GET /programs":
		return getPage(request, []program{{ID: "p", Name: "flex", PayloadDescriptors: testProgram.PayloadDescriptors}})
	case "GET /events":
		if request.FormValue("active") == "true" {
			return getPage(request, w.events)
		}
		return getPage(request, slices.Concat(w.pastEvents, w.events))
	case "GET /reports":
		return getPage(request, w.reports)
	case "POST /reports", "PUT /reports/0":
		if request.Method == http.MethodPut {
			w.reports = w.reports[1:]
		}
		sent := &report{ID: strconv.Itoa(len(w.reports))}
		assert.NoError(w.t, json.NewDecoder(request.Body).Decode(sent))
		w.reports = append(w.reports, sent)
		return sent
	case "GET /v1/depots":
		return client.DepotList{Depots: []client.DepotSummary{w.depot}}
	case "GET /v1/energy/depots":
		assert.Equal(w.t, "feeder=f7", request.FormValue("label"))
		return client.RecordedDepotList{Depots: []client.RecordedDepot{{ID: "north", Periods: []client.RecordedPeriod{{From: w.labelledFrom, Until: distantFuture}}}}}
	case "GET /v1/depots/north/energy":
		start, err := time.Parse(time.RFC3339, request.FormValue("from"))
		assert.NoError(w.t, err)
		return client.DepotEnergy{Intervals: []client.EnergyInterval{{Start: start, TotalWatts: w.quarterWatts}}}
	case "GET /v1/depots/north":
		return client.Depot{ID: "north", Circuits: []client.Circuit{{ID: "main", MaxBaseLoadAmps: w.maxBaseLoadAmps}}}
	case "GET /v1/rules":
		return client.RulePage{Rules: slices.Collect(maps.Values(w.rules))}
	case "POST /v1/rules:batch":
		var batch client.RuleBatch
		assert.NoError(w.t, json.NewDecoder(request.Body).Decode(&batch))
		return w.applyBatch(batch)
	default:
		w.t.Errorf("unexpected request %s", route)
		return nil
	}
}

func (w *fakeWorld) applyBatch(batch client.RuleBatch) any {
	edited := maps.Clone(w.rules)
	maps.DeleteFunc(edited, func(id string, entry client.RuleEntry) bool {
		return slices.Contains(batch.Delete, id) || !getPeriod(entry).end.After(time.Now())
	})
	for index, entry := range batch.Put {
		if edited[entry.ID] = entry; *entry.TotalMaxWatts == w.refusedWatts || entry.StartTime.Year() < 1970 {
			return &client.Problem{Status: http.StatusUnprocessableEntity, Title: "Refused", Detail: "invalid", Field: fmt.Sprintf("put[%d].start_time", index)}
		}
	}
	if len(edited) > w.maxRuleCount {
		return &client.Problem{Status: http.StatusUnprocessableEntity, Title: "Refused", Detail: "too many totals", Field: "rules"}
	}
	w.rules = edited
	return client.WriteResult{Version: 1}
}

// getSavedKilowatts returns the lowest saved limit at instant, or noLimit.
func (w *fakeWorld) getSavedKilowatts(instant time.Time) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	kilowatts := noLimit
	for _, entry := range w.rules {
		if getPeriod(entry).overlaps(period{instant, instant.Add(1)}) {
			kilowatts = min(kilowatts, int(*entry.TotalMaxWatts/1000))
		}
	}
	return kilowatts
}
