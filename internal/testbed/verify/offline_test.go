package verify

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// addOfflineLimit gives depot north one of 30 A.
func (s *scenario) addOfflineLimit() {
	topology := strings.Replace(testTopology, `"id": "north",`, `"id": "north", "offline_percent": 75,`, 1)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(topology), 0o600))
}

func (s *scenario) setFallback(id string, fallbackAmps int32) {
	s.applyGrant(id, s.sendGrant(id, 20, func(g *chargerpb.Grant) { g.FallbackAmps = fallbackAmps }))
}

func TestOfflineLimits(t *testing.T) {
	raiseRepeatedly := func(s *scenario, count int) {
		s.addOfflineLimit()
		for range count {
			s.setFallback("a", 20)
			s.setFallback("a", 6)
		}
	}
	// unplugWithStandby leaves b an idle charger with 8 A, and a the vehicleAmps.
	unplugWithStandby := func(s *scenario, vehicleAmps int32) {
		s.updateState("b", func(state *historypb.ChargerState) { state.DemandMaxAmps = 0 })
		s.setLimit("b", 8)
		s.setLimit("a", vehicleAmps)
		s.advance(6 * time.Second)
	}
	runPromiseCases(t, []promiseCase{
		{name: "fallbacks fill the limit", record: func(s *scenario) {
			s.addOfflineLimit()
			s.setFallback("a", 20)
			s.setFallback("b", 10)
		}},
		{name: "fallback rises before another has fallen", record: func(s *scenario) {
			s.addOfflineLimit()
			s.setFallback("a", 20)
			s.setFallback("b", 15)
			s.setFallback("a", 15)
		}, expectedChecks: []string{"offline_limits"}, expectedMessage: "circuit main in depot north to 35 A"},
		{name: "50 raises", record: func(s *scenario) { raiseRepeatedly(s, 49) }},
		{name: "51 raises", record: func(s *scenario) { raiseRepeatedly(s, 50) }, expectedChecks: []string{"fallback_raises"}},
		{name: "standby share", record: func(s *scenario) {
			s.addOfflineLimit()
			unplugWithStandby(s, 32)
		}},
		{name: "standby share without an offline limit", record: func(s *scenario) { unplugWithStandby(s, 32) }, expectedChecks: []string{"final_limits"}},
		{name: "vehicle gets less beside a standby share", record: func(s *scenario) {
			s.addOfflineLimit()
			unplugWithStandby(s, 31)
		}, expectedChecks: []string{"final_limits"}},
	})
}
