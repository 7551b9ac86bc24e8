package verify

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// newLocalScenario is newScenario on the verifier's own host.
func newLocalScenario(t *testing.T) *scenario {
	host, err := os.Hostname()
	require.NoError(t, err)
	s := newScenarioOnHosts(t, host, host, host)
	s.startChargers()
	return s
}

func checkHistory(t *testing.T, directory string, options Options) *Report {
	report, err := Check(directory, options)
	require.NoError(t, err)
	return report
}

// startWrite records the start of a write, and returns its scheduled time.
func (s *scenario) startWrite() time.Duration {
	s.recordMarker(history.MarkerWriteStart)
	return s.elapsed
}

// copyHostFiles copies the topology and the open files of host to directory.
func (s *scenario) copyHostFiles(host, directory string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(directory, history.TopologyFileName), []byte(testTopology), 0o600))
	paths, err := history.ListFiles(s.directory)
	require.NoError(s.t, err)
	for _, path := range paths {
		reader, err := history.Open(path)
		require.NoError(s.t, err)
		require.NoError(s.t, reader.Close())
		if reader.Host == host {
			content, err := os.ReadFile(path)
			require.NoError(s.t, err)
			require.NoError(s.t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o600))
		}
	}
}

func TestEffectsOfAWriteInFlightAreSkipped(t *testing.T) {
	s := newLocalScenario(t)
	s.cutNorth(20, 0)
	s.startWrite()
	s.version++
	s.setLimit("a", 20)
	s.advance(time.Minute)
	s.getRule("cap", s.version, formatCap(40))

	report := checkHistory(t, s.directory, Options{})
	assertViolatedChecks(t, report)
	assert.Equal(t, 4, report.SkippedEventCount)
	assert.True(t, report.IsLoadCutOff)
	assert.Contains(t, report.FormatPromises(), "4 events after")

	report = s.finish(Options{})
	assert.Positive(t, report.Promises["P1"].ViolationCount, "a finished history must explain every grant")
	assert.Positive(t, report.Promises["P2"].ViolationCount)
	assert.Zero(t, report.SkippedEventCount)
}

func TestWriteThatSpansTheCutoffIsKept(t *testing.T) {
	s := newLocalScenario(t)
	s.cutNorth(20, 0)
	sent := s.startWrite()
	s.version++
	s.setLimit("a", 20)
	s.startWrite()
	s.recordRequestSince(sent, newPut("cap", formatCap(40), s.version))
	// This reply can reflect the write in flight.
	s.recordRequestSince(sent, &historypb.Request{Method: http.MethodDelete, Path: "/v1/rules/cap", StatusCode: http.StatusNotFound})

	report := checkHistory(t, s.directory, Options{})
	assertViolatedChecks(t, report)
	assert.Equal(t, 2, report.WriteAckMs.Count)
	assert.Equal(t, 2, report.SkippedEventCount)
}

func TestViolationBeforeTheCutoffIsReported(t *testing.T) {
	s := newLocalScenario(t)
	s.cutNorth(20, 0)
	s.setLimit("a", 11)
	s.startWrite()
	assertViolatedChecks(t, checkHistory(t, s.directory, Options{}), "raising_grants")
}

func TestEventsAfterTheStartOfTheCheckAreSkipped(t *testing.T) {
	s := newLocalScenario(t)
	s.elapsed = time.Since(scenarioStart) + time.Hour
	s.controller = &process{} // Its file was read before this grant.
	s.setLimit("a", 10)
	report := checkHistory(t, s.directory, Options{})
	assert.Zero(t, report.Promises["P5"].Checks["granted_limit"].ViolationCount)
	assert.Equal(t, 1, report.SkippedEventCount)
}

func TestChangeNeedsFiveSecondsBeforeTheCutoffToBeUnconverged(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{4 * time.Second: 0, 6 * time.Second: 1} {
		s := newLocalScenario(t)
		s.putRule("cap", formatCap(20))
		s.advance(age)
		s.setLimit("c", 32)
		s.startWrite()
		report := checkHistory(t, s.directory, Options{})
		assert.Equal(t, expectedCount, report.Promises["P4"].Checks["changes_converge"].ViolationCount, age)
	}
}

func TestFinishedLoadOnARunningClusterIsCheckedAsStrictly(t *testing.T) {
	s := newLocalScenario(t)
	s.putRule("cap", formatCap(20))
	s.advance(2 * time.Second)
	s.recordMarker(history.MarkerMeasureEnd)
	require.NoError(t, s.client.writer.Close())
	assertViolatedChecks(t, checkHistory(t, s.directory, Options{}), "changes_converge", "p99")
}

func TestHostsThatWereCopiedAtDifferentTimes(t *testing.T) {
	for _, hosts := range [][]string{{"clients", "controllers", "simulators"}, {"controllers", "simulators", "clients"}, {"simulators", "clients", "controllers"}} {
		t.Run(strings.Join(hosts, ","), func(t *testing.T) {
			s, copied := newScenarioOnHosts(t, "clients", "controllers", "simulators"), t.TempDir()
			s.controller.offset, s.controller.driftPPM = -10*time.Minute, -50
			s.simulator.offset = -10*time.Minute + time.Second
			s.client.offset = -10 * time.Minute
			alternateCap(s, 0)
			for _, host := range hosts {
				s.cutNorth(20, 0)
				s.copyHostFiles(host, copied)
				s.cutNorth(40, 0)
				s.setLimit("a", 10)
				s.setLimit("b", 30)
				s.setLimit("b", 20)
			}
			exported := filepath.Join(t.TempDir(), "exported")
			require.NoError(t, Export(copied, exported, Shard{}))
			for _, directory := range []string{copied, exported} {
				report := checkHistory(t, directory, Options{IsRunning: true})
				assertViolatedChecks(t, report)
				assert.Positive(t, report.SkippedEventCount)
				assert.Greater(t, report.EventCount, 10*report.SkippedEventCount)

				report = checkHistory(t, directory, Options{})
				assert.Positive(t, report.ViolationCount, "the files of killed processes are complete")
				assert.Zero(t, report.SkippedEventCount)
				assert.Contains(t, report.FormatPromises(), "--running")
			}
		})
	}
}
