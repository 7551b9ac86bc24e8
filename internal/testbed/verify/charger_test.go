package verify

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestOrder(t *testing.T) {
	runPromiseCases(t, []promiseCase{
		{name: "late grant is applied", record: func(s *scenario) {
			late := s.sendGrant("a", 20)
			s.setLimit("a", 10)
			s.applyGrant("a", late)
		}, expectedChecks: []string{"grant_order"}, expectedMessage: "charger a went from (epoch 1, sequence 6) in boot 1 back to (epoch 1, sequence 5)"},
		{name: "new owner has an older version", record: func(s *scenario) {
			s.cutNorth(40, 0)
			s.epoch, s.version = 2, 1
			s.setLimit("a", 20)
		}, expectedChecks: []string{"rule_version_order"}, expectedMessage: "rule_version 1 after 2"},
		{name: "older version after a reboot", record: func(s *scenario) {
			s.cutNorth(40, 0)
			s.rebootCharger("a")
			s.version = 1
			s.setLimit("a", 20)
		}, expectedChecks: []string{"rule_version_order"}},
		{name: "same version after a reboot", record: func(s *scenario) {
			s.cutNorth(40, 0)
			s.rebootCharger("a")
			s.setLimit("a", 20)
		}},
		{name: "grant claims a version before its write", record: func(s *scenario) {
			s.version++
			s.setLimit("a", 20)
			s.version--
			s.putRule("cap", formatCap(40))
		}, expectedChecks: []string{"rule_version_exists"}},
	})
}

func TestLease(t *testing.T) {
	// cutOffCharger renews all leases but that of c, under a fault marker.
	cutOffCharger := func(s *scenario, duration time.Duration) {
		s.recordMarker(history.MarkerFaultStart)
		s.renewLeases(duration, "a", "b", "d")
	}
	runPromiseCases(t, []promiseCase{
		{name: "lease expires in time", record: func(s *scenario) {
			cutOffCharger(s, testGrantDuration)
			s.expireLease("c")
			s.advance(5 * time.Second)
		}},
		{name: "lease expires late", record: func(s *scenario) {
			cutOffCharger(s, 30*time.Second)
			s.expireLease("c")
		}, expectedChecks: []string{"lease_expiry"}, expectedMessage: "charger c held 32 A, above its fallback of 6 A"},
		{name: "lease never expires", record: func(s *scenario) { cutOffCharger(s, 40*time.Second) },
			expectedChecks: []string{"lease_expiry"}},
		{name: "delayed grant starts a new lease", record: func(s *scenario) {
			delayed := s.sendGrant("c", 32)
			cutOffCharger(s, 20*time.Second)
			s.applyGrant("c", delayed)
			s.advance(15 * time.Second)
			s.expireLease("c")
		}, expectedChecks: []string{"lease_expiry"}},
		{name: "fence extends the lease", record: func(s *scenario) {
			cutOffCharger(s, 20*time.Second)
			s.updateState("c", func(state *historypb.ChargerState) { state.Epoch, state.Sequence = 2, 0 })
			s.advance(15 * time.Second)
		}, expectedChecks: []string{"lease_expiry"}},
		{name: "boot at the configured instead of the granted fallback", record: func(s *scenario) {
			s.setLimit("c", 0)
			s.states["c"].FallbackAmps = 6
			s.rebootCharger("c")
		}, expectedChecks: []string{"boot_limit"}, expectedMessage: "at 6 A, above its last fallback of 0 A"},
		{name: "limit that nobody granted", record: func(s *scenario) {
			s.setLimit("c", 10)
			s.updateState("c", func(state *historypb.ChargerState) { state.ActiveAmps = 12 })
		}, expectedChecks: []string{"granted_limit"}, expectedMessage: "charger c holds 12 A"},
		{name: "grant comes into force together with a later fence", record: func(s *scenario) {
			g := s.sendGrant("c", 10)
			g.Epoch, g.Sequence = g.Epoch+1, 0
			s.applyGrant("c", g)
		}},
		{name: "fence comes with a limit that nobody granted", record: func(s *scenario) {
			g := s.sendGrant("c", 10)
			g.Epoch, g.Sequence, g.LimitAmps = g.Epoch+1, 0, 12
			s.applyGrant("c", g)
		}, expectedChecks: []string{"granted_limit"}},
		{name: "grant comes into force after a later fence", record: func(s *scenario) {
			g := s.sendGrant("c", 10)
			g.Epoch, g.Sequence = g.Epoch+1, 0
			s.updateState("c", func(state *historypb.ChargerState) { state.Epoch, state.Sequence = g.Epoch, 0 })
			s.applyGrant("c", g)
		}, expectedChecks: []string{"granted_limit"}},
		{name: "forbidden increase keeps the limit", record: func(s *scenario) { applyForbiddenIncrease(s, 10) }},
		{name: "forbidden increase leaves a limit that nobody granted", record: func(s *scenario) { applyForbiddenIncrease(s, 8) },
			expectedChecks: []string{"granted_limit"}},
		{name: "fallback that nobody granted", record: func(s *scenario) {
			s.updateState("c", func(state *historypb.ChargerState) { state.FallbackAmps = 8 })
		}, expectedChecks: []string{"granted_limit"}},
		{name: "grant that nobody sent", record: func(s *scenario) {
			s.updateState("c", func(state *historypb.ChargerState) { state.Sequence += 100 })
		}, expectedChecks: []string{"granted_limit"}},
		{name: "simulator is down for longer than a lease", record: func(s *scenario) {
			s.recordMarker(history.MarkerFaultStart)
			s.advance(time.Minute)
			s.simulator = s.startProcess("host")
			for id := range s.states {
				s.rebootCharger(id)
			}
		}},
	})
}

// applyForbiddenIncrease lets charger c hold heldAmps under a grant of 16 A that must not raise its 10 A.
func applyForbiddenIncrease(s *scenario, heldAmps int32) {
	s.setLimit("c", 10)
	g := s.sendGrant("c", 16, func(g *chargerpb.Grant) { g.ForbidsIncrease = true })
	g.LimitAmps = heldAmps
	s.applyGrant("c", g)
}
