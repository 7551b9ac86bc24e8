package main

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/test/releases"
)

var (
	// volatileFields are sentences, or depend on when the data is opened.
	volatileFields = []string{"detail", "revision", "missing_seconds", "ongoing"}
	// storedStatusFields are those of a depot's status that its owner takes from the store.
	storedStatusFields = []string{
		"chargers", "circuits", "id", "circuit", "rating_amps", "max_amps", "draining", "demand_min_amps", "demand_max_amps",
		"session_energy_wh", "protocol", "charger_count", "draining_count", "faulty_count",
	}
)

// exchangeRecorder collects the responses of the released binary. No request changes the state.
type exchangeRecorder struct {
	*recorder
	apiURL    string
	exchanges []releases.Exchange
}

// recordExchanges opens a copy of the directory.
func (r *recorder) recordExchanges(isRestored bool) []releases.Exchange {
	directory := requireValue(os.MkdirTemp("", "ampgrant-release-"))
	defer os.RemoveAll(directory)
	requireSuccess(releases.CopyPrivately(directory, os.DirFS(r.directory)))
	var firstRequest releases.Request
	if isRestored {
		firstRequest = requireValue(releases.Restore(r.binary, directory, releases.BackupFile))
	}
	nodes := requireValue(releases.StartNodes(r.binary, directory, os.Stderr))
	defer func() { requireSuccess(nodes.Kill()) }()

	if firstRequest.Bearer != "" {
		requireStatus(http.StatusOK, nodes.APIURL, firstRequest)
	}
	// The cause of the last gap in a history is known once the new owner has reported.
	time.Sleep(3 * settleDuration)
	e := &exchangeRecorder{recorder: r, apiURL: nodes.APIURL}
	e.recordConfiguration(isRestored)
	if r.version >= 2 {
		e.recordHistories()
	}
	if r.version >= 5 {
		e.recordVersion5Records(isRestored)
	}
	for _, request := range r.keyedWrites {
		e.recordResponse(request, isVolatile)
	}
	reused := r.keyedWrites[0]
	reused.Route = "DELETE /v1/rules/other"
	e.recordResponse(reused, isVolatile)
	for _, id := range listDepotIDs() {
		request := releases.Request{Route: "GET /v1/depots/" + id + "/status", Bearer: r.bearers["viewer"]}
		e.recordResponse(request, func(key string) bool { return !slices.Contains(storedStatusFields, key) })
	}
	return e.exchanges
}

func listDepotIDs() (ids []string) {
	for _, region := range []string{snapshotRegion, logRegion} {
		ids = append(ids, region+"-north", region+"-south", region+"-closing")
	}
	return ids
}

func isVolatile(key string) bool {
	return slices.Contains(volatileFields, key)
}

func (e *exchangeRecorder) recordResponse(request releases.Request, isOmitted func(key string) bool) {
	response := sendRequest(e.apiURL, request)
	deleteFields(response.Body, isOmitted)
	e.exchanges = append(e.exchanges, releases.Exchange{Request: request, Response: response})
}

func deleteFields(value any, isOmitted func(key string) bool) {
	switch value := value.(type) {
	case object:
		maps.DeleteFunc(value, func(key string, child any) bool {
			deleteFields(child, isOmitted)
			return isOmitted(key)
		})
	case []any:
		for _, child := range value {
			deleteFields(child, isOmitted)
		}
	}
}

func (e *exchangeRecorder) recordRead(tokenID, path string) {
	e.recordResponse(releases.Request{Route: "GET " + path, Bearer: e.bearers[tokenID]}, isVolatile)
}

// recordConfiguration leaves out the token and the audit entries that a restore adds.
func (e *exchangeRecorder) recordConfiguration(isRestored bool) {
	auditPath := "/v1/audit?limit=10000"
	if isRestored {
		entries := requireStatus(http.StatusOK, e.apiURL, releases.Request{Route: "GET /v1/audit", Bearer: e.bearers["admin"]})["entries"].([]any)
		restore := entries[slices.IndexFunc(entries, func(entry any) bool { return entry.(object)["action"] == "restore" })]
		auditPath += fmt.Sprint("&before=", restore.(object)["number"])
	} else {
		e.recordRead("admin", "/v1/tokens")
	}
	for _, tokenID := range slices.Sorted(maps.Keys(e.bearers)) {
		e.recordRead(tokenID, "/v1/identity")
	}
	for _, tokenID := range []string{"admin", snapshotRegion + "-by-depot", logRegion + "-by-label"} {
		for _, path := range []string{"/v1/topology", "/v1/rules", auditPath} {
			e.recordRead(tokenID, path)
		}
	}
	for _, region := range []string{snapshotRegion, logRegion} {
		e.recordRead("viewer", "/v1/rules?depot="+region+"-north")
		e.recordRead("viewer", "/v1/rules?charger="+region+"-van")
		e.recordRead("viewer", "/v1/rules/"+region+"-panel")
	}
	if e.version >= 2 {
		e.recordRead("admin", "/v1/devices")
		e.recordRead("admin", "/v1/revoked-keys")
	}
}

func (e *exchangeRecorder) recordHistories() {
	for _, id := range listDepotIDs() {
		e.recordHistory("/v1/depots/" + id)
		if region, isNorth := strings.CutSuffix(id, "-north"); isNorth {
			e.recordHistory("/v1/rules/" + region + "-total")
			for dayOffset := -1; dayOffset <= 0; dayOffset++ {
				e.recordRead("viewer", "/v1/shortfalls?depot="+id+"&night="+e.endTime.UTC().AddDate(0, 0, dayOffset).Format(time.DateOnly))
			}
		}
	}
}

// recordHistory omits the size of an excess that has not ended, since a later owner may report a higher peak.
func (e *exchangeRecorder) recordHistory(path string) {
	until := e.endTime.UTC().Truncate(time.Second)
	e.recordRead("viewer", fmt.Sprintf("%s/history?from=%s&until=%s", path, e.startTime.UTC().Format(time.RFC3339), until.Format(time.RFC3339)))
	for _, interval := range e.exchanges[len(e.exchanges)-1].Response.Body.(object)["intervals"].([]any) {
		if fields := interval.(object); requireValue(time.Parse(time.RFC3339, fields["end"].(string))).Equal(until) {
			delete(fields, "excess")
		}
	}
}
