package verify

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

// addBaseLoads raises the ratings of both depots to 64 A, of which other loads may take 24 A.
func (s *scenario) addBaseLoads() {
	topology := strings.ReplaceAll(testTopology, `"rating_amps": 40`, `"rating_amps": 64, "max_base_load_amps": 24`)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(topology), 0o600))
}

func (s *scenario) putReading(depotID, amps string, statusCode int32) {
	s.addBaseLoads()
	s.recordRequest(http.MethodPut, "/v1/depots/"+depotID+"/circuits/main/base-load", fmt.Sprintf(`{"amps": [%s]}`, amps), statusCode, "{}")
}

// raiseNorthUntil gives a and b all that a reading of 4 A leaves, and takes it back at end.
func (s *scenario) raiseNorthUntil(end time.Duration) {
	s.setLimit("a", 30)
	s.setLimit("b", 30)
	s.advance(end)
	s.setLimit("a", 20)
	s.setLimit("b", 20)
	s.advance(2 * time.Second)
}

// holdNorthBesideReadings ends the history with these limits of a and b, after a reading of each amount.
func (s *scenario) holdNorthBesideReadings(aAmps, bAmps int32, readings ...string) {
	for _, amps := range readings {
		s.putReading("north", amps, http.StatusOK)
	}
	s.setLimit("a", aAmps)
	s.setLimit("b", bAmps)
	s.advance(6 * time.Second)
}

func TestBaseLoads(t *testing.T) {
	runPromiseCases(t, []promiseCase{
		{name: "limits follow a reading and its end", record: func(s *scenario) {
			s.putReading("north", "4, 3.5, 0", http.StatusOK)
			s.raiseNorthUntil(9 * time.Second)
		}},
		{name: "limits stop at the overload bound", record: func(s *scenario) { s.holdNorthBesideReadings(30, 29, "0, 0, 0") }},
		{name: "limits exceed the overload bound", record: func(s *scenario) { s.holdNorthBesideReadings(32, 32, "0, 0, 0") },
			expectedChecks: []string{"changes_converge", "final_limits"}, expectedMessage: "holds 32 A instead of 29 A"},
		{name: "limits forget a single high reading", record: func(s *scenario) { s.holdNorthBesideReadings(30, 29, "0, 0, 0", "41, 0, 0", "0, 0, 0") }},
		{name: "limits follow an observed maximum", record: func(s *scenario) { s.holdNorthBesideReadings(21, 21, "41, 0, 0", "41, 0, 0", "0, 0, 0") }},
		{name: "limits outlast the reading", record: func(s *scenario) {
			s.putReading("north", "4, 4, 4", http.StatusOK)
			s.raiseNorthUntil(10500 * time.Millisecond)
		}, expectedChecks: []string{"base_loads"}, expectedMessage: "20 A above its rating of 64 A"},
		{name: "limits exceed what one phase's reading leaves", record: func(s *scenario) {
			s.putReading("north", "4, 4.1, 4", http.StatusOK)
			s.raiseNorthUntil(time.Second)
		}, expectedChecks: []string{"ratings", "changes_converge"}},
		{name: "limits rest on a refused reading", record: func(s *scenario) {
			s.putReading("north", "4, 4, 4", http.StatusConflict)
			s.raiseNorthUntil(time.Second)
		}, expectedChecks: []string{"ratings"}},
		{name: "a limit returns when a reading above the maximum is stale", record: func(s *scenario) {
			s.putReading("south", "0, 40, 0", http.StatusOK)
			s.setLimit("d", 24)
			s.advance(10 * time.Second)
			s.setLimit("d", 32)
			s.advance(6 * time.Second)
		}, expectedChecks: []string{"final_limits"}, expectedMessage: "holds 32 A instead of 24 A"},
		{name: "a rise is not followed by a cut", record: func(s *scenario) {
			s.putReading("south", "0, 40, 64", http.StatusOK)
			s.advance(4 * time.Second)
		}, expectedChecks: []string{"changes_converge"}, expectedMessage: "a meter's reading never converged for 1 of 1 chargers; charger d holds 32 A instead of 24 A"},
	})
}
