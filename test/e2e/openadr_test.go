package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// specificationVariable may name the file openadr3.yaml of version 3.1.0. Prism then validates each request and answer against it.
const specificationVariable = "AMPGRANT_TEST_OPENADR_SPECIFICATION"

// utilityServer is a mock with pages of two objects.
type utilityServer struct {
	url   string
	mutex sync.Mutex
	// objects is by path.
	objects   map[string][]object
	isDown    bool
	pollCount int
}

func newUtilityObject(objectType, id string, fields object) object {
	now := time.Now().UTC().Format(time.RFC3339)
	fields["id"], fields["objectType"], fields["createdDateTime"], fields["modificationDateTime"] = id, objectType, now, now
	return fields
}

func startUtilityServer(t *testing.T) *utilityServer {
	s := &utilityServer{objects: map[string][]object{"/programs": {
		newUtilityObject("PROGRAM", "1", object{"programName": "other"}), newUtilityObject("PROGRAM", "2", object{"programName": "another"}),
		newUtilityObject("PROGRAM", "3", object{"programName": "flex"}),
	}}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	if specification := os.Getenv(specificationVariable); specification != "" {
		port := findFreePort(t)
		startInBackground(t, exec.Command("prism", "proxy", specification, server.URL, "--errors", "--port", port)).waitForOutput("Prism is listening")
		s.url = "http://127.0.0.1:" + port
	}
	return s
}

func (s *utilityServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	respond := func(status int, body any) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body) // The client may have left.
	}
	skippedCount, _ := strconv.Atoi(r.FormValue("skip"))
	if r.URL.Path == "/programs" && skippedCount == 0 {
		s.pollCount++
	}
	switch {
	case r.URL.Path == "/auth/server":
		respond(http.StatusOK, object{"tokenURL": s.url + "/auth/token"})
	case r.URL.Path == "/auth/token" && r.PostFormValue("client_secret") == "secret":
		respond(http.StatusOK, object{"access_token": "access", "token_type": "Bearer", "expires_in": 3600})
	case r.Header.Get("Authorization") != "Bearer access":
		respond(http.StatusUnauthorized, object{"status": http.StatusUnauthorized})
	case s.isDown:
		respond(http.StatusInternalServerError, object{"status": http.StatusInternalServerError})
	case r.Method == http.MethodPost:
		var report object
		_ = json.NewDecoder(r.Body).Decode(&report) // The test checks its content.
		report["clientID"] = "veltra"
		s.objects["/reports"] = append(s.objects["/reports"], newUtilityObject("REPORT", fmt.Sprint(len(s.objects["/reports"])), report))
		respond(http.StatusCreated, report)
	default:
		all := s.objects[r.URL.Path]
		respond(http.StatusOK, append([]object{}, all[min(skippedCount, len(all)):min(skippedCount+2, len(all))]...))
	}
}

func (s *utilityServer) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *utilityServer) setEvents(events ...object) {
	s.update(func() { s.objects["/events"] = events })
}

// waitForPolls returns once three more polls have ended.
func (s *utilityServer) waitForPolls(t *testing.T) {
	var start, count int
	s.update(func() { start = s.pollCount })
	waitUntil(t, func() error {
		if s.update(func() { count = s.pollCount - start }); count <= 3 {
			return fmt.Errorf("%d polls have begun", count)
		}
		return nil
	})
}

func newUtilityEvent(id string, start time.Time, duration, payloadType, units string, values ...any) object {
	return newUtilityObject("EVENT", id, object{
		"programID": "3", "intervalPeriod": object{"start": start.Format(time.RFC3339), "duration": duration},
		"payloadDescriptors": []object{{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": payloadType, "units": units, "currency": "EUR"}},
		"intervals":          []object{{"id": 0, "payloads": []object{{"type": payloadType, "values": values}}}},
	})
}

func (c *testCluster) startOpenADR(server *utilityServer, scopeFlags string) *backgroundProgram {
	command := exec.Command(binary, strings.Fields("openadr grid --program flex --client-id veltra --poll-interval 200ms --simple-percents 75,50,0 "+scopeFlags+
		" --server "+server.url+" --client-secret-file "+writeFile(c.t, "secret", "secret\n"))...)
	command.Env = append(os.Environ(), "AMPGRANT_API_URL="+c.APIURL, "AMPGRANT_TOKEN_FILE="+c.GetTokenPath(token.RoleUtility))
	return startInBackground(c.t, command)
}

func TestOpenADREventsBecomeCapsThatNoFailureLifts(t *testing.T) {
	t.Parallel()
	c, server := startUnverifiedCluster(t, newDepot("north", 64, "a", "b")), startUtilityServer(t)
	c.plug("a", "b")
	start := time.Now().Add(-time.Minute)
	limit := newUtilityEvent("limit", start, "PT1H", "IMPORT_CAPACITY_LIMIT", "KW", 13.8)
	server.setEvents(limit)
	follower := c.startOpenADR(server, "--depot north")
	c.waitForLimits(limits{"a": 10, "b": 10})
	c.waitForOutput("rule list", `openadr.grid:\w+-\w+ .*utility`)

	server.update(func() { server.isDown, server.objects["/events"] = true, nil })
	follower.waitForOutput("the saved caps stay")
	server.waitForPolls(t)
	require.NoError(t, c.checkLimits(limits{"a": 10, "b": 10}))

	server.setEvents(newUtilityEvent("limit", start, "PT1H", "IMPORT_CAPACITY_LIMIT", "HORSEPOWER", 99))
	server.update(func() { server.isDown = false })
	follower.waitForOutput(`event limit is not followed.*HORSEPOWER`)
	server.waitForPolls(t)
	require.NoError(t, c.checkLimits(limits{"a": 10, "b": 10}))

	server.setEvents(newUtilityEvent("shed", start, "PT1H", "SIMPLE", "NONE", 2))
	c.waitForLimits(limits{"a": 16, "b": 16})
	server.setEvents()
	c.waitForLimits(limits{"a": 32, "b": 32})
}

func TestOpenADRSavesTotalsAndPricesAndReportsOnce(t *testing.T) {
	t.Parallel()
	north, south := newDepot("north", 64, "a"), newDepot("south", 64, "b")
	north.Labels, south.Labels = map[string]string{"feeder": "f7"}, map[string]string{"feeder": "f7"}
	c, server := startUnverifiedCluster(t, north, south), startUtilityServer(t)
	c.plug("a", "b")
	c.runCLI("tariff set north --currency EUR --price 0.28")
	hour := time.Now().UTC().Truncate(time.Hour)
	past := newUtilityEvent("past", hour.Add(-3*time.Hour), "PT1H", "IMPORT_CAPACITY_LIMIT", "KW", 1)
	past["reportDescriptors"] = []object{{"payloadType": "DEMAND"}, {"payloadType": "USAGE", "aggregate": true}}
	server.setEvents(past, newUtilityEvent("prices", hour.Add(2*time.Hour), "PT2H", "PRICE", "KWH", 0.17, -0.03),
		newUtilityEvent("limit", hour, "PT3H", "IMPORT_CAPACITY_LIMIT", "KW", 13.8))
	follower := c.startOpenADR(server, "--labels feeder=f7")
	follower.waitForOutput("The program is followed")
	c.waitForLimits(limits{"a": 10, "b": 10})
	api := client.New(c.APIURL, c.Tokens[token.RoleAdmin])
	tariff, err := api.GetTariff(t.Context(), "north")
	require.NoError(t, err)
	require.Len(t, tariff.Prices, 2)
	assert.Equal(t, []any{0.28, -0.03, hour.Add(3 * time.Hour)}, []any{*tariff.PricePerKWh, tariff.Prices[1].PricePerKWh, tariff.Prices[1].StartTime.UTC()})

	follower.stop()
	restarted := c.startOpenADR(server, "--labels feeder=f7")
	server.waitForPolls(t)
	assert.NotRegexp(t, "Saved|Sent|Warning", restarted.waitForOutput("(?s).*The program is followed.*")[0])
	var resources []string
	server.update(func() {
		for _, report := range server.objects["/reports"] {
			for _, resource := range report["resources"].([]any) {
				resources = append(resources, resource.(map[string]any)["resourceName"].(string))
			}
		}
	})
	assert.Equal(t, []string{"AGGREGATED_REPORT", "north", "south"}, slices.Sorted(slices.Values(resources)))
}
