package verify

import (
	"net/http"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestRatings(t *testing.T) {
	ratings := []string{"ratings"}
	runPromiseCases(t, []promiseCase{
		{name: "decrease before increase", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.setLimit("b", 30)
		}},
		{name: "increase sent before the cut is applied", record: func(s *scenario) {
			cut := s.sendGrant("a", 10)
			increase := s.sendGrant("b", 30)
			s.applyGrant("a", cut)
			s.applyGrant("b", increase)
		}, expectedChecks: ratings, expectedMessage: "circuit main in depot north has an exposure of [50 50 50] A"},
		{name: "lost increase still counts", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.sendGrant("b", 30)
			s.setLimit("a", 20)
		}, expectedChecks: ratings},
		{name: "lost increase is overtaken by a later grant", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.sendGrant("b", 30)
			s.setLimit("b", 20)
			s.setLimit("a", 20)
		}},
		{name: "lost increase is fenced", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.sendGrant("b", 30)
			s.epoch++
			s.updateState("b", func(state *historypb.ChargerState) { state.Epoch, state.Sequence = s.epoch, 0 })
			s.setLimit("a", 20)
		}},
		{name: "lost increase names an earlier boot", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.sendGrant("b", 30)
			s.rebootCharger("b")
			s.setLimit("a", 32)
		}},
		{name: "lost increase has expired", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.sendGrant("b", 30, expireAfter(s, 100*time.Millisecond))
			s.advance(100 * time.Millisecond)
			s.setLimit("a", 20)
		}},
		{name: "lost increase has not expired on a slow clock", record: func(s *scenario) {
			s.updateState("b", func(state *historypb.ChargerState) { state.ClockDriftPpm = -500_000 })
			s.setLimit("a", 10)
			s.sendGrant("b", 30, expireAfter(s, 100*time.Millisecond))
			s.advance(100 * time.Millisecond)
			s.setLimit("a", 20)
		}, expectedChecks: ratings},
		{name: "fallback counts", record: func(s *scenario) {
			s.applyGrant("a", s.sendGrant("a", 0, func(g *chargerpb.Grant) { g.FallbackAmps = 10 }))
			s.setLimit("b", 32)
		}, expectedChecks: ratings},
		{name: "grant above max_amps", record: func(s *scenario) { s.setLimit("c", 33) },
			expectedChecks: ratings, expectedMessage: "charger c in depot south"},
	})
}

func expireAfter(s *scenario, duration time.Duration) func(*chargerpb.Grant) {
	return func(g *chargerpb.Grant) { g.ExpiresAt = (s.elapsed + duration).Microseconds() }
}

// withdrawStandbyUnderCap sends the idle charger a 0 A, while north exceeds a new cap.
func (s *scenario) withdrawStandbyUnderCap(tier string) *chargerpb.Grant {
	s.setDemand("a", 0)
	s.putRule("cap", `{"tier": "`+tier+`", "scope": {"depot": "north"}, "max_amps": 30}`)
	return s.sendGrant("a", 0, func(g *chargerpb.Grant) { g.RequiresIdle = true })
}

func repeatStandbyForBriefArrival(tier string) func(*scenario) {
	return func(s *scenario) {
		withdrawal := s.withdrawStandbyUnderCap(tier)
		s.setDemand("a", 32)
		s.sendGrant("a", 20)
		s.setDemand("a", 0)
		s.applyGrant("a", withdrawal)
	}
}

func TestRaisingGrants(t *testing.T) {
	raising := []string{"raising_grants"}
	runPromiseCases(t, []promiseCase{
		{name: "raise above a cap", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.setLimit("a", 11)
		}, expectedChecks: raising, expectedMessage: "circuit main in depot north to 21 A, above the cap of 20 A of rule cap version 2"},
		{name: "raise above a percentage for a label", record: func(s *scenario) {
			s.putRule("r", `{"tier": "utility", "scope": {"labels": {"region": "east"}}, "max_percent": 50}`)
			s.setLimit("a", 6)
			s.setLimit("a", 7)
		}, expectedChecks: raising},
		{name: "raise above a cap on each charger", record: func(s *scenario) {
			s.putRule("r", `{"tier": "operator", "scope": {"fleet": true}, "charger_max_amps": 10}`)
			s.setLimit("c", 10)
			s.setLimit("c", 11)
		}, expectedChecks: raising, expectedMessage: "charger c in depot south to 11 A"},
		{name: "renewal above a cap that is not yet enforced", record: func(s *scenario) {
			s.putRule("cap", formatCap(20))
			s.setLimit("a", 20)
		}},
		{name: "raise under the version before the cap", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.putRule("cap", formatCap(20))
			s.sendGrant("b", 30, func(g *chargerpb.Grant) { g.RuleVersion-- })
		}},
		{name: "raise after the cap was deleted", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.recordWrite(http.MethodDelete, "/v1/rules/cap", "")
			s.setLimit("a", 20)
		}},
		{name: "raise before a higher cap is submitted", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.setLimit("a", 11)
			s.putRule("cap", formatCap(30))
		}, expectedChecks: raising},
		{name: "raise within a cap with unknown outcome", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(22), http.StatusGatewayTimeout, "{}")
			s.setLimit("a", 12)
		}},
		{name: "raise above a cap with unknown outcome", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(22), 0, "")
			s.setLimit("a", 13)
		}, expectedChecks: raising},
		{name: "raise within a refused cap", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(22), http.StatusServiceUnavailable, "{}")
			s.setLimit("a", 12)
		}, expectedChecks: raising},
		{name: "cut is revised before the owner sees its acknowledgement", record: func(s *scenario) {
			seenClock := s.elapsed.Microseconds()
			s.putRule("cap", formatCap(20))
			s.setLimit("a", 6)
			s.sendGrant("a", 10, func(g *chargerpb.Grant) { g.SeenClock = seenClock })
		}, expectedChecks: raising},
		{name: "cut is revised before the charger has applied it", record: func(s *scenario) {
			s.putRule("cap", formatCap(20))
			s.sendGrant("a", 6)
			s.sendGrant("a", 10)
		}, expectedChecks: raising},
		{name: "fallback is granted after a reboot has lost the cut", record: func(s *scenario) {
			s.putRule("cap", formatCap(6))
			s.sendGrant("a", 0)
			s.rebootCharger("a")
			s.setLimit("a", 6)
		}},
		{name: "cut that was applied is undone after a reboot", record: func(s *scenario) {
			s.putRule("cap", formatCap(6))
			s.setLimit("a", 0)
			s.rebootCharger("a")
			s.setLimit("a", 6)
		}, expectedChecks: raising},
		{name: "cut is revised within the cap", record: func(s *scenario) {
			s.putRule("cap", formatCap(30))
			s.sendGrant("a", 6)
			s.sendGrant("a", 10)
		}},
		{name: "standby current is repeated after its withdrawal was discarded", record: func(s *scenario) {
			s.withdrawStandbyUnderCap("utility")
			s.setDemand("a", 32)
			s.setLimit("a", 20)
		}},
		{name: "vehicle comes and leaves under a safety cap", record: repeatStandbyForBriefArrival("safety"), expectedChecks: raising},
		{name: "vehicle comes and leaves under a utility cap", record: repeatStandbyForBriefArrival("utility"), expectedChecks: raising},
		{name: "standby current is repeated without a vehicle", record: func(s *scenario) {
			s.withdrawStandbyUnderCap("utility")
			s.sendGrant("a", 20)
		}, expectedChecks: raising},
		{name: "cut before a discarded withdrawal is undone", record: func(s *scenario) {
			s.sendGrant("a", 6)
			s.withdrawStandbyUnderCap("utility")
			s.setDemand("a", 32)
			s.sendGrant("a", 20)
		}, expectedChecks: raising},
		{name: "renewal crosses an expiry", record: func(s *scenario) {
			seenClock := s.elapsed.Microseconds()
			s.cutOffA()
			s.putRule("cap", formatCap(20))
			s.expireLease("a")
			s.sendGrant("a", 20, func(g *chargerpb.Grant) { g.SeenClock = seenClock })
		}, expectedExemption: "renewal_after_unseen_decrease"},
		{name: "cut is revised after the owner has seen its acknowledgement", record: func(s *scenario) {
			s.putRule("cap", formatCap(20))
			s.setLimit("a", 6)
			s.sendGrant("a", 10)
		}, expectedChecks: raising},
		{name: "raise before the end_time", record: func(s *scenario) {
			s.putRule("cap", formatCap(20, `"end_time": "2026-01-05T20:59:51Z"`))
			s.setLimit("a", 10)
			s.setLimit("a", 11)
		}, expectedChecks: raising},
		{name: "raise after the end_time", record: func(s *scenario) {
			s.putRule("cap", formatCap(20, `"end_time": "2026-01-05T20:59:51Z"`))
			s.setLimit("a", 10)
			s.setLimit("b", 10)
			s.advance(time.Second)
			s.setLimit("a", 20)
		}},
	})
}

func TestEnforcedCaps(t *testing.T) {
	enforced := []string{"enforced_caps"}
	// enforceCap cuts a and b to 10 A and then reports a cap of 20 A as enforced.
	enforceCap := func(s *scenario) {
		s.setLimit("a", 10)
		s.setLimit("b", 10)
		s.putRule("cap?wait=enforced", formatCap(20))
	}
	useOldVersion := func(g *chargerpb.Grant) { g.RuleVersion = 1 }
	runPromiseCases(t, []promiseCase{
		{name: "cap holds", record: enforceCap},
		{name: "reported before the cut is applied", record: func(s *scenario) {
			s.putRule("cap?wait=enforced", formatCap(20))
			s.setLimit("a", 10)
			s.setLimit("b", 10)
		}, expectedChecks: enforced, expectedMessage: "exposure of 40 A, above the cap of 20 A"},
		{name: "202 promises nothing", record: func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/cap?wait=enforced", formatCap(20), http.StatusAccepted, formatVersion(2))
		}},
		{name: "deposed owner raises under an old version", record: func(s *scenario) {
			enforceCap(s)
			s.sendGrant("a", 20, useOldVersion)
		}, expectedChecks: enforced},
		{name: "later write ends the enforcement", record: func(s *scenario) {
			enforceCap(s)
			s.putRule("cap", formatCap(30))
			s.sendGrant("a", 20, useOldVersion)
		}},
	})
}
