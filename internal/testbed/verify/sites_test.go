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
)

// cutUplink gives depot north a site node with an offline limit and no configured fallbacks, and starts an outage of depotID's uplink.
func (s *scenario) cutUplink(depotID, offlinePercent string) {
	topology := strings.Replace(testTopology, `"id": "north",`, `"id": "north", "site_node": true, "offline_percent": `+offlinePercent+`,`, 1)
	topology = strings.ReplaceAll(topology, `"fallback_amps": 6`, `"fallback_amps": 0`)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(topology), 0o600))
	s.recordMarker(history.MarkerFaultStart)
	s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerUplinkCut, Description: depotID}})
}

// holdNorth keeps a and b at these limits for duration.
func (s *scenario) holdNorth(aAmps, bAmps int32, duration time.Duration) {
	s.setLimit("b", bAmps)
	s.setLimit("a", aAmps)
	s.renewLeases(duration, "a", "b", "c", "d")
}

func TestOfflineDraw(t *testing.T) {
	runPromiseCases(t, []promiseCase{
		{name: "cut within a lease", record: func(s *scenario) {
			s.cutUplink("north", "75")
			s.holdNorth(20, 20, 25*time.Second)
			s.holdNorth(15, 15, 20*time.Second)
		}},
		{name: "no cut", record: func(s *scenario) {
			s.cutUplink("north", "75")
			s.holdNorth(20, 20, 40*time.Second)
		}, expectedChecks: []string{"offline_draw"}, expectedMessage: "exposure of 40 A"},
		{name: "no cut in an outage of all sites", record: func(s *scenario) {
			s.cutUplink("", "75")
			s.holdNorth(20, 20, 40*time.Second)
		}, expectedChecks: []string{"offline_draw"}},
		{name: "outage of another depot", record: func(s *scenario) {
			s.cutUplink("south", "75")
			s.holdNorth(20, 20, 40*time.Second)
		}},
		{name: "increase in the outage", record: func(s *scenario) {
			s.cutUplink("north", "75")
			s.holdNorth(15, 15, 40*time.Second)
			s.holdNorth(16, 15, time.Second)
		}, expectedChecks: []string{"offline_draw"}, expectedMessage: "exposure of 31 A"},
		{name: "increase after the repair", record: func(s *scenario) {
			s.cutUplink("north", "75")
			s.holdNorth(15, 15, 40*time.Second)
			s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerUplinkRepair, Description: "north"}})
			s.holdNorth(20, 20, time.Second)
		}},
	})
}

func TestStopUnderOfflineLimit(t *testing.T) {
	stopAfter := func(outageDuration time.Duration, offlinePercent string) func(*scenario) {
		return func(s *scenario) {
			s.cutUplink("north", offlinePercent)
			s.holdNorth(20, 20, outageDuration)
			s.holdNorth(10, 0, 4*time.Second)
		}
	}
	// A limit of 10 A is also below the two fallbacks of 6 A with which every scenario begins.
	runPromiseCases(t, []promiseCase{
		{name: "the limit has room for one vehicle", record: stopAfter(10*time.Second, "25"), expectedChecks: []string{"offline_limits"}},
		{name: "the limit has room for both", record: stopAfter(10*time.Second, "100"), expectedChecks: []string{"needless_stops"}},
		{name: "the site is not offline yet", record: stopAfter(time.Second, "25"), expectedChecks: []string{"offline_limits", "needless_stops"}},
	})
}
