package verify

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

func TestInvalidHistoryIsAnError(t *testing.T) {
	cases := map[string]func(s *scenario){
		"has no events": func(*scenario) {},
		"no such file": func(s *scenario) {
			require.NoError(t, os.Remove(filepath.Join(s.directory, history.TopologyFileName)))
		},
		"corrupt event file": func(s *scenario) {
			s.startChargers()
			require.NoError(t, os.WriteFile(filepath.Join(s.directory, "other.events"), make([]byte, 500), 0o600))
		},
		`charger_id "e" is not in topology.json`: func(s *scenario) {
			s.recordEvent(s.simulator, &historypb.Event{ChargerId: "e", ChargerState: &historypb.ChargerState{BootId: 1}})
		},
		"has no version": func(s *scenario) { s.recordRequest(http.MethodPut, "/v1/rules/r", formatCap(1), http.StatusOK, "{}") },
		"is not in the history's topology": func(s *scenario) {
			s.putRule("r", `{"tier": "safety", "scope": {"depot": "west"}, "max_amps": 1}`)
		},
		"the topology changed": func(s *scenario) {
			s.startChargers()
			s.recordWrite(http.MethodDelete, "/v1/depots/north", "")
		},
	}
	for expectedMessage, record := range cases {
		s := newScenarioOnHosts(t, "host", "host", "host")
		record(s)
		s.stopProcesses()
		_, err := Check(s.directory, Options{})
		assert.ErrorContains(t, err, expectedMessage)
	}
}

func TestInvalidOptionsAreAnError(t *testing.T) {
	s := newScenario(t)
	for _, options := range []Options{{Shard: Shard{2, 2}}, {PlugDepotID: "west"}, {SeriesInterval: 1}, {RecoveryTime: -1}} {
		_, err := Check(s.directory, options)
		assert.Error(t, err, "%+v", options)
	}
}

func TestReportShowsWhatWasNotChecked(t *testing.T) {
	report := newScenario(t).finish(Options{})
	assert.Contains(t, report.Warnings, "no event of the history exercises P2")
	assert.Regexp(t, `enforced_caps +0 +0 +not exercised`, report.FormatPromises())

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var decoded struct {
		Promises map[string]map[string]any `json:"promises"`
	}
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	for _, name := range PromiseNames {
		assert.Contains(t, decoded.Promises[name], "checked_count")
		assert.Contains(t, decoded.Promises[name], "violation_count")
	}
}

func TestExportedShardGivesTheSameReport(t *testing.T) {
	s := newScenario(t)
	s.setLimit("c", 33)
	s.cutNorth(20, 0)
	s.setLimit("a", 11)
	options := Options{Shard: Shard{Index: 0, Count: 2}}
	expected := s.finish(options)
	assertViolatedChecks(t, expected, "raising_grants")

	exported := filepath.Join(t.TempDir(), "exported")
	require.NoError(t, Export(s.directory, exported, options.Shard))
	actual, err := Check(exported, options)
	require.NoError(t, err)
	assert.Less(t, actual.EventCount, expected.EventCount)
	actual.EventCount = expected.EventCount
	assert.Equal(t, expected, actual)
	assert.ErrorIs(t, Export(s.directory, exported, Shard{}), os.ErrExist)
}
