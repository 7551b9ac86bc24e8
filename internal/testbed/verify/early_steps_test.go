package verify

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

// useOCPPForA gives charger a a step lead of 10.3 s.
func (s *scenario) useOCPPForA(trust string) {
	fields := fmt.Sprintf(`"id": "a", "protocol": "ocpp", "settle_seconds": 0, "min_pause_seconds": 0, "min_increase_interval_seconds": 0,
		"ocpp": {"trust": %q, "reply_timeout_seconds": 7},`, trust)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(strings.Replace(testTopology, `"id": "a",`, fields, 1)), 0o600))
}

func TestOCPPChargerStepsEarly(t *testing.T) {
	recordStep := func(stepTime, endTime time.Duration, amps int32) func(*scenario) {
		return func(s *scenario) {
			s.useOCPPForA("leased")
			s.scheduleCap()
			s.elapsed = stepTime
			s.setLimit("a", amps)
			s.elapsed = endTime
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "to its share, while its neighbour keeps its limit", record: recordStep(10*time.Second, 19*time.Second, 10)},
		{name: "to its fallback", record: recordStep(10*time.Second, 19*time.Second, 6), expectedChecks: []string{"final_limits"}, expectedMessage: "6 A instead of 10 A"},
		{name: "before its lead", record: recordStep(time.Second, 9*time.Second, 10), expectedChecks: []string{"final_limits"}, expectedMessage: "10 A instead of 20 A"},
	})
}

func TestScheduledCapsFollowTheTrustLevel(t *testing.T) {
	missStep := func(trust string) func(*scenario) {
		return func(s *scenario) {
			s.useOCPPForA(trust)
			s.scheduleCap()
			s.advance(8 * time.Second)
			s.cutOffA()
			s.elapsed = capStart - time.Second
			s.setLimit("b", 10)
			s.advance(2 * time.Second)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "leased", record: missStep("leased"), expectedChecks: []string{"scheduled_caps"}},
		{name: "acknowledged", record: missStep("acknowledged")},
	})
}
