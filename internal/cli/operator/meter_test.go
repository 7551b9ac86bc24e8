package operator

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

// runMeterReport returns the body of the request, which is empty if the command sent none.
func runMeterReport(t *testing.T, arguments string) (body, output string) {
	_, output = runAgainstHandler(t, "meter report "+arguments, "", func(w http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "/v1/depots/north/circuits/main/base-load", request.URL.Path)
		content, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		body = string(content)
		fmt.Fprint(w, `{"version": 1}`)
	})
	return body, output
}

func TestMeterReportTakesNegativeValuesAndFlagsInAnyOrder(t *testing.T) {
	for _, arguments := range []string{
		"north main -9.5 -.5 3 --sequence 7",
		"--sequence 7 north main -9.5 -.5 3",
		"north main --json -9.5 --sequence=7 -.5 3",
		"north main --sequence 7 -- -9.5 -.5 3",
		"--sequence 7 -- north main -9.5 -.5 3",
	} {
		body, output := runMeterReport(t, arguments)
		assert.JSONEq(t, `{"amps": [-9.5, -0.5, 3], "sequence": 7}`, body, "%s: %s", arguments, output)
	}
}

func TestMeterReportTakesWatts(t *testing.T) {
	for arguments, expected := range map[string]string{
		"2.5kW -1,5kW 300W": `{"watts": [2500, -1500, 300]}`,
		"1.234 -20 1kW --watts --power-factor-percent 95": `{"watts": [1.234, -20, 1000], "power_factor_percent": 95}`,
	} {
		body, output := runMeterReport(t, "north main "+arguments)
		assert.JSONEq(t, expected, body, "%s: %s", arguments, output)
	}
}

func TestMeterReportSendsNothingForWrongArgumentsOrHelp(t *testing.T) {
	for arguments, expected := range map[string]string{
		"north main -1 -2":             "accepts 5 arg(s), received 4",
		"north main -1 -2 -3 --dryrun": "unknown flag: --dryrun",
		"north main 1 2 3 --sequence":  "flag needs an argument",
		"north main -1 -2 -3 --help":   "Usage:",
		"north main 2kW 2kW 2000":      "mixes amperes and watts",
		"north main 2.000W 0W 0W":      "is ambiguous",
		"north main -1 -2 -3x":         `L3 "-3x" must be a number`,
	} {
		body, output := runMeterReport(t, arguments)
		assert.Empty(t, body, arguments)
		assert.Contains(t, output, expected, arguments)
	}
}
