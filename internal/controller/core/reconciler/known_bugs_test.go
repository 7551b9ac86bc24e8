package reconciler_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func (f *fixture) putScheduledCap(amps int32, delay time.Duration) *wire.Rule {
	rule := &wire.Rule{Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps}
	f.scheduleRule(rule, delay)
	return rule
}

// The fixture's owner has no log of jumps, like one whose controller has just started.
func TestScheduledCapIsNotEnforcedByAStepThatAMissedJumpHasPassed(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	rule := f.putScheduledCap(10, 20*time.Second)
	f.run(time.Second)
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.storeClockError = time.Minute
	f.takeOver()
	f.run(2 * time.Second)
	f.requireLimits(32)
	var failure error
	if f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced {
		failure = errors.New("a cap of 10 A reads enforced at 32 A")
	}
	knownbug.ExpectFailure(t, "missed-jump-enforces-scheduled-cap", "reads enforced", failure)
}

func TestScheduledCapIsNotSecuredByAnUntrustedClock(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(time.Minute)
	rule := f.putScheduledCap(20, time.Hour)
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	var failure error
	if f.owner.Snapshot(f.now).GetEnforcement(rule).Secured {
		failure = errors.New("a cap of 20 A reads secured, although only the charger's clock would end its 64 A")
	}
	knownbug.ExpectFailure(t, "untrusted-clock-secures-cap", "reads secured", failure)
}

func TestNoLimitRisesUnderAPendingCapAfterALostIncrease(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a", "b")
	f.setDemand("b", 0)
	f.run(time.Second)
	f.devices["a"].dropsDownlink, f.devices["b"].dropsDownlink = true, true
	f.setDemand("b", 32)
	f.run(50 * time.Millisecond)
	f.requireLimits(32, 6)
	f.putCap("utility", 20)
	f.devices["b"].dropsDownlink = false
	f.run(stepDuration)
	var failure error
	if amps := f.devices["b"].GetLimit().ActiveAmps; amps > 6 {
		failure = fmt.Errorf("b rises from 6 A to %d A beside 32 A, under a cap of 20 A", amps)
	}
	knownbug.ExpectFailure(t, "limit-rises-under-pending-cap", "b rises", failure)
}
