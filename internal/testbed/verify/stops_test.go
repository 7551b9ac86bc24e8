package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

func (s *scenario) slowDown(id string, applyDelay time.Duration) {
	s.updateState(id, func(state *historypb.ChargerState) {
		state.Impaired, state.ApplyDelayMs = true, int32(applyDelay.Milliseconds())
	})
}

func TestNeedlessStops(t *testing.T) {
	// The slow a takes 4 s to go to 10 A, and b is stopped meanwhile.
	stopForSlowNeighbour := func(tier string) func(*scenario) {
		return func(s *scenario) {
			s.slowDown("a", 4*time.Second)
			s.advance(6 * time.Second)
			s.putRule("cap", strings.Replace(formatCap(20), "safety", tier, 1))
			cut := s.sendGrant("a", 10)
			s.setLimit("b", 0)
			s.advance(4 * time.Second)
			s.applyGrant("a", cut)
			s.setLimit("b", 10)
		}
	}
	stopOnArrival := func(isOCPP bool, duration time.Duration) func(*scenario) {
		return func(s *scenario) {
			if isOCPP {
				s.useOCPPForA("leased")
			}
			s.updateState("a", func(state *historypb.ChargerState) { state.DemandMaxAmps = 0 })
			s.setLimit("a", 6)
			withdrawal := s.sendGrant("a", 0)
			s.updateState("a", func(state *historypb.ChargerState) { state.DemandMaxAmps = 32 })
			s.applyGrant("a", withdrawal)
			s.advance(duration)
			s.setLimit("a", 20)
			s.advance(6 * time.Second)
		}
	}
	stopInFault := func(capAmps int) func(*scenario) {
		return func(s *scenario) {
			s.cutNorth(14, 0)
			s.renewLeases(45*time.Second, "a", "b", "c", "d")
			s.recordMarker(history.MarkerFaultStart)
			s.putRule("cap", formatCap(capAmps))
			s.renewLeases(45*time.Second, "a", "b", "c", "d")
			s.putRule("cap", formatCap(capAmps-1))
			s.setLimit("b", 0)
			s.advance(4 * time.Second)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "a new cap in a fault has no room for a ceiling", record: stopInFault(30), expectedExemption: "stop_under_new_cap_in_fault"},
		{name: "a new cap in a fault has room for any ceiling", record: stopInFault(39), expectedChecks: []string{"needless_stops"}},
		{name: "a cap leaves room for one vehicle", record: func(s *scenario) {
			s.putRule("cap", formatCap(10))
			s.setLimit("a", 10)
			s.setLimit("b", 0)
			s.advance(4 * time.Second)
		}},
		{
			name: "a successor cuts for a silent charger's ceiling", record: func(s *scenario) {
				s.cutNorth(14, 0)
				s.renewLeases(45*time.Second, "a", "b", "c", "d")
				s.cutOffA()
				s.recordMarker(history.MarkerFaultStart)
				s.epoch++
				s.setLimit("b", 0)
				s.advance(4 * time.Second)
			},
			expectedChecks: []string{"needless_stops"}, expectedMessage: "charger b",
		},
		{name: "a cap leaves room for both, and the neighbour is prompt", record: func(s *scenario) {
			s.advance(6 * time.Second)
			s.putRule("cap", strings.Replace(formatCap(20), "safety", "utility", 1))
			s.setLimit("b", 0)
			s.setLimit("a", 10)
			s.setLimit("b", 10)
			s.advance(4 * time.Second)
		}, expectedChecks: []string{"needless_stops"}},
		{name: "a vehicle arrives while its standby current is withdrawn", record: stopOnArrival(false, 0), expectedChecks: []string{"needless_stops"}},
		{name: "an OCPP charger cannot discard the withdrawal", record: stopOnArrival(true, time.Second), expectedExemption: "stop_on_arrival"},
		{name: "that stop becomes a pause", record: stopOnArrival(true, 12*time.Second), expectedChecks: []string{"needless_stops"}},
		{name: "a slow neighbour and a safety cap", record: stopForSlowNeighbour("safety")},
		{name: "a slow neighbour and a utility cap", record: stopForSlowNeighbour("utility"), expectedChecks: []string{"needless_stops"}},
	})
}

func TestSlowChargers(t *testing.T) {
	raiseAfter := func(delay time.Duration, isLossy bool) func(*scenario) {
		return func(s *scenario) {
			s.slowDown("c", 1100*time.Millisecond)
			s.updateState("c", func(state *historypb.ChargerState) { state.DemandMaxAmps, state.Lossy = 0, isLossy })
			s.setLimit("c", 6)
			s.updateState("c", func(state *historypb.ChargerState) { state.DemandMaxAmps = 32 })
			s.advance(delay)
			s.setLimit("c", 32)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "a slow charger gets its share", record: raiseAfter(3*time.Second, false)},
		{name: "a slow charger is left out", record: raiseAfter(20*time.Second, false), expectedChecks: []string{"slow_chargers"}, expectedMessage: "target of 32 A"},
		{name: "a lossy link has no deadline", record: raiseAfter(20*time.Second, true)},
	})
}
