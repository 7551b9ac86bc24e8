package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestVersion1StatesOfOneMicrosecondHaveOneStatusEach(t *testing.T) {
	events := chargerEvents{charger: &charger{}}
	for _, amps := range []int32{8, 7, 6} {
		events.states = append(events.states, newState(origin{}, &historypb.ChargerState{BootId: 1, Clock: 100, ActiveAmps: amps}))
	}
	events.linkEvents()
	for seenClock, expectedAmps := range map[int64]int32{100: 8, 101: 7, 102: 6, 5000: 6} {
		assert.Equal(t, expectedAmps, events.findReportedState(statusID{bootID: 1, clock: seenClock}).activeAmps, seenClock)
	}
}

// A resent Fence reaches charger a in the microsecond of its expiry. The answer to
// the Fence reports 20 A, and the next Status reports 6 A. A grant of 15 A is a cut
// for an owner that has only the first, and a raise above the cap with the second.
func TestStatusWithoutAStateChangeReportsNoExpiryOfTheSameMicrosecond(t *testing.T) {
	for statusIndex, expectedChecks := range [][]string{nil, {"raising_grants"}} {
		s := newScenario(t)
		s.cutOffA()
		s.putRule("cap", formatCap(30))
		arrivalClock := (s.elapsed + time.Millisecond).Microseconds()
		s.states["a"].PreviousStatusClock = arrivalClock
		s.expireLease("a")
		s.applyGrant("a", s.sendGrant("a", 15, func(g *chargerpb.Grant) { g.SeenClock = arrivalClock + int64(statusIndex) }))
		s.setLimit("b", 15)
		assertViolatedChecks(t, s.finish(Options{}), expectedChecks...)
	}
}
