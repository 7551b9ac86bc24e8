package reconciler_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// runWithPlans computes each plan at once.
func (f *fixture) runWithPlans(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		if f.run(time.Second); f.planInput != nil {
			f.finishPlan()
		}
	}
}

// newSlowMeteredFixture has chargers that must settle, below a constant reading of 20 A.
func newSlowMeteredFixture(t *testing.T, ratingAmps int32, chargerCount int, settleSeconds int32) *fixture {
	f := newEmptyFixture(t, reconciler.DefaultConfig, ratingAmps)
	f.depot.Circuits[0].MaxBaseLoadAmps = 40
	for index := range chargerCount {
		config := f.addCharger(fmt.Sprintf("c%02d", index))
		config.FallbackAmps, config.SettleSeconds = 0, settleSeconds
	}
	f.takeOver()
	f.saveReading("main", 20, 20, 20)
	return f
}

func TestVehicleThatDrawsNothingYieldsItsMinimum(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 10)
	f.addCharger("a").FallbackAmps, f.addCharger("b").FallbackAmps = 0, 0
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.MeasuredAmps = new(int32(0)) }
	f.takeOver()
	f.setDemand("a", 16)
	f.setDemand("b", 16)
	f.run(30 * time.Second)
	f.requireLimits(10, 0)
	f.run(time.Minute)
	f.requireLimits(0, 10)
	f.clearLogs()
	f.run(5 * time.Minute)
	assert.NotContains(t, f.devices["b"].limits, int32(0))

	f.setDemand("b", 0)
	f.run(2 * time.Second)
	assert.Positive(t, f.devices["a"].GetLimit().ActiveAmps)
}

func TestArrivalsBelowAMeterWaitOnlyForOneSettleTime(t *testing.T) {
	const chargerCount, settleSeconds, spacing = 40, 15, 2500 * time.Millisecond
	f := newSlowMeteredFixture(t, 520, chargerCount, settleSeconds)
	// Arrivals come in descending order of their ids.
	ids, arrivedAt := f.listIDs(), map[string]time.Duration{}
	for _, id := range ids[:20] {
		f.setDemand(id, 32)
	}
	f.run(40 * time.Second)
	for step := range 40 {
		if id := ids[max(chargerCount-1-step, 0)]; step < 20 {
			f.setDemand(id, 32)
			arrivedAt[id] = time.Duration(f.now)
		}
		if step >= 14 && step%2 == 0 {
			f.setDemand(ids[(step-14)/2], 0)
		}
		f.run(spacing)
		for id, at := range arrivedAt {
			if waited := time.Duration(f.now) - at; f.devices[id].GetLimit().ActiveAmps == 0 && waited > settleSeconds*time.Second+3*spacing {
				t.Fatalf("%s has waited for %v", id, waited)
			}
		}
	}
}

// A total would take that budget from other depots until the vehicle has started, and then take it back.
func TestVehicleThatThePlanPausesAsksNoBudgetForASlowNeighbour(t *testing.T) {
	f := newSlowMeteredFixture(t, 200, 2, 2)
	f.putRule(&wire.Rule{Id: "total", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(70))})
	for index, id := range f.listIDs() {
		f.putDeparture(id, time.Duration(4+5*index)*time.Hour)
		f.setDemand(id, 32)
	}
	f.runWithPlans(30 * time.Second)
	f.putDeparture("c01", 10*time.Hour) // The demand is computed anew after a change only.
	f.runWithPlans(5 * time.Second)
	f.requireLimits(30, 0)
	assert.Zero(t, f.budgetReport.Demand.LaggingMinimumAmps)
}
