package operator

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// runInZones runs a command against depots in Berlin and Tokyo, and also returns the queries and bodies of its other requests.
func runInZones(t *testing.T, commandLine, input string) (exitCode int, output, requests string) {
	const north = `{"id": "north", "time_zone": "Europe/Berlin", "labels": {"region": "eu"}, "chargers": [{"id": "n1"}]}`
	exitCode, output = runAgainstHandler(t, commandLine, input, func(w http.ResponseWriter, request *http.Request) {
		switch route := request.Method + " " + request.URL.Path; route {
		case "GET /v1/topology":
			fmt.Fprintf(w, `{"depots": [%s, {"id": "east", "time_zone": "Asia/Tokyo"}]}`, north)
		case "GET /v1/depots/north":
			fmt.Fprint(w, north)
		case "GET /v1/depots":
			fmt.Fprint(w, `{"depots": [{"id": "north"}]}`)
		case "GET /v1/rules":
			fmt.Fprint(w, `{"rules": []}`)
		case "GET /v1/rules/cap":
			http.Error(w, `{"status": 404, "detail": "no such rule"}`, http.StatusNotFound)
		default:
			body, _ := io.ReadAll(request.Body)
			requests += request.URL.Query().Get("from") + " " + request.URL.Query().Get("until") + string(body)
			fmt.Fprint(w, `{"version": 8}`)
		}
	})
	return exitCode, output, requests
}

func TestCommandsAndRuleFilesTakeKilowattsAndLocalTimes(t *testing.T) {
	const set, file = "rule set cap --tier utility ", "rules: [{id: cap, tier: utility, %s}]"
	for _, test := range []struct{ commandLine, fields, expected string }{
		{set + "--depot north --max-watts 500kW --end-time 2099-07-01T06:00", "", `"max_watts":500000,"end_time":"2099-07-01T06:00:00\+02:00"`},
		{set + "--labels region=eu --total-max-watts 1,5MW --start-time 2099-01-01T22:00 --end-time 06:00", "", `1500000,.*"end_time":"2099-01-02T06:00:00\+01:00"`},
		{set + "--charger n1 --max-amps 6 --end-time 6pm", "", `T18:00:00\+0[12]:00"`},
		{"rule apply -f -", "scope: {charger: n1}, max_watts: 11 kW, end_time: 2099-01-01 06:00", `"max_watts":11000,"end_time":"2099-01-01T06:00:00\+01:00"`},
		{"rule apply -f -", "scope: {depot: east}, max_amps: 6, start_time: 1.2.2099 06:00", `"2099-02-01T06:00:00\+09:00"`},
		{"energy north --json --from 2020-07-01 --until 2020-07-01T06:00", "", `2020-0(7-01T00:00:00\+02:00|6-30T22:00:00Z) 2020-07-01T0[46]`},
		{"rule history --depot north --json --from 22:00 --until 2020-01-02T06:00", "", `^2020-01-01T2[12]:00`},
	} {
		exitCode, output, requests := runInZones(t, test.commandLine, fmt.Sprintf(file, test.fields))
		assert.Zero(t, exitCode, output)
		assert.Regexp(t, test.expected, requests)
	}
	for _, test := range []struct{ commandLine, fields, expected string }{
		{set + "--fleet --max-amps 6 --end-time 06:00", "", "depots in 2 time zones"},
		{set + "--depot north --max-amps 500kW", "", "needs --max-watts"},
		{set + "--depot north --max-watts 1.500kW", "", "is ambiguous"},
		{set + "--depot north --max-watts 5000MW", "", "must be from 0 to"},
		{set + "--depot north --max-amps 6 --end-time 2h", "", "such as +2h"},
		{set + "--depot north --max-amps 6 --end-time 2030-10-27T02:30", "", "occurs twice"},
		{"rule apply -f -", "scope: {fleet: true}, max_amps: 6, end_time: 2099-01-01 06:00", "line 1: rules[0].end_time"},
		{"rule apply -f -", "scope: {depot: north}, max_amps: 6, end_time: 06:00", "or a date and time in the depot's zone"},
		{"rule apply -f -", "scope: {depot: north}, max_amps: 6, start_time: 2030-03-31 02:30", "does not exist"},
		{"rule apply -f -", "scope: {depot: north}, max_amps: 500kW", "such as max_watts"},
	} {
		exitCode, output, requests := runInZones(t, test.commandLine, fmt.Sprintf(file, test.fields))
		assert.NotZero(t, exitCode, output)
		assert.Contains(t, output, test.expected)
		assert.Empty(t, strings.TrimSpace(requests))
	}
}
