package operator

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

// runAgainstAPI runs a command against a server with one response for each route. A
// response with a "detail" has the status 409.
func runAgainstAPI(t *testing.T, responses map[string]string, commandLine, input string) (exitCode int, output string) {
	return runAgainstHandler(t, commandLine, input, func(w http.ResponseWriter, request *http.Request) {
		response, exists := responses[request.Method+" "+request.URL.Path]
		assert.True(t, exists, "%s %s", request.Method, request.URL)
		if strings.Contains(response, `"detail"`) {
			w.WriteHeader(http.StatusConflict)
		} else if response == "" {
			w.WriteHeader(http.StatusNoContent)
		}
		fmt.Fprint(w, response)
	})
}

func runAgainstHandler(t *testing.T, commandLine, input string, handle http.HandlerFunc) (exitCode int, output string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("ETag", `"7"`)
		handle(w, request)
	}))
	defer server.Close()
	t.Setenv("AMPGRANT_API_URL", server.URL)
	t.Setenv("AMPGRANT_TOKEN", "admin.secret")
	var buffer bytes.Buffer
	root := &cobra.Command{SilenceUsage: true}
	root.AddCommand(NewCommands()...)
	root.SetArgs(strings.Fields(commandLine))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	if err := root.Execute(); err != nil {
		exitCode = GetExitCode(err)
	}
	return exitCode, buffer.String()
}

func TestWaitCoversTheDepotsWhereAnEnforcedRuleStartsWithinADay(t *testing.T) {
	// The window of a weekday that is three days ahead starts in over 25 h.
	distantWeekday := time.Now().UTC().AddDate(0, 0, 3).Weekday().String()
	for weekdays, expected := range map[string]int{"mon-sun": ExitNotEnforced, distantWeekday: 0} {
		timeout := map[int]string{ExitNotEnforced: "500ms", 0: "1m"}[expected]
		exitCode, output := runAgainstAPI(t, map[string]string{
			"GET /v1/rules/peak":        fmt.Sprintf(`{"id": "peak", "daily": {"start": "17:00", "end": "20:00", "weekdays": [%q]}}`, weekdays),
			"GET /v1/rules/peak/status": `{"id": "peak", "status": "enforced", "secured": false, "unsecured_depots": [{"id": "west"}]}`,
			"GET /v1/topology":          `{"depots": [{"id": "west"}]}`,
		}, "rule status peak --wait --wait-timeout "+timeout, "")
		assert.Equal(t, expected, exitCode, output)
	}
}

func TestStatementOfTheDefaultVoltageIsAChange(t *testing.T) {
	const fleet = `{"depots": [{"id": "north", %s"circuits": [{"id": "main", "rating_amps": 63}]}]}`
	_, output := runAgainstAPI(t, map[string]string{"GET /v1/topology": fmt.Sprintf(fleet, ""), "POST /v1/topology:preview": "{}"}, "topology diff -f -", fmt.Sprintf(fleet, `"voltage": 230, `))
	assert.Contains(t, output, "voltage 230 (default) -> 230")
}

func TestRefusalAfterAPartialChangeIsAFailure(t *testing.T) {
	exitCode, output := runAgainstAPI(t, map[string]string{
		"GET /v1/cluster": "{}", "DELETE /v1/cluster/members/store-2": "", "POST /v1/cluster/members": `{"detail": "refused"}`,
	}, "cluster replace store-2 store-4 127.0.0.1:4", "")
	assert.Equal(t, ExitFailure, exitCode)
	assert.Contains(t, output, "removed store-2")

	var file strings.Builder
	file.WriteString("depot,circuit,rating_amps,charger,max_amps\n")
	for index := range 81_000 {
		fmt.Fprintf(&file, "depot-%d,main,100,charger-%d,32\n", index/9_000, index)
	}
	exitCode, output = runAgainstHandler(t, "topology apply --csv -f -", file.String(), func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case request.Method == http.MethodGet:
			fmt.Fprint(w, `{"depots": []}`)
		case request.Header.Get("If-Match") == `"7"`:
			fmt.Fprint(w, `{"version": 8}`)
		default:
			http.Error(w, `{"detail": "concurrent change"}`, http.StatusPreconditionFailed)
		}
	})
	assert.Equal(t, ExitFailure, exitCode)
	assert.Contains(t, output, "saved 1 of")
}

func TestSkipEndedSkipsOnlyOperatorRulesWithoutATarget(t *testing.T) {
	responses := map[string]string{
		"GET /v1/rules":        `{"rules": []}`,
		"GET /v1/topology":     `{"depots": [{"id": "a", "labels": {"site": "a"}, "circuits": [{"id": "a"}], "chargers": [{"id": "a", "circuit": "a"}]}]}`,
		"POST /v1/rules:batch": `{"version": 8}`,
	}
	for _, scope := range []string{"depot: %s", "depot: a, circuit: %s", "charger: %s", "labels: {site: %s}"} {
		for _, test := range []struct {
			tier, targetID string
			isSkipped      bool
		}{{"operator", "a", false}, {"operator", "removed", true}, {"safety", "removed", false}} {
			file := fmt.Sprintf("rules: [{id: cap, max_amps: 6, tier: %s, scope: {"+scope+"}}]", test.tier, test.targetID)
			_, output := runAgainstAPI(t, responses, "rule apply --skip-ended -f -", file)
			assert.Equal(t, test.isSkipped, strings.Contains(output, "skipped rule cap"), file)
			assert.Equal(t, !test.isSkipped, strings.Contains(output, "version 8"), file)
		}
	}
}
