package controller

import (
	"testing"
	"time"
)

func TestReceiverStepsInlineOnlyWhileMostlyIdle(t *testing.T) {
	var load receiverLoad
	var now time.Duration
	// Each phase is long, so the next one also shows that its balance is bounded.
	for _, phase := range []struct{ waitDuration, workDuration, expectedBudget time.Duration }{
		{900 * time.Microsecond, 100 * time.Microsecond, maxInlineStepDuration},
		{500 * time.Microsecond, 500 * time.Microsecond, 0},
		{900 * time.Microsecond, 100 * time.Microsecond, maxInlineStepDuration},
	} {
		for updateIndex := range 1_000 {
			load.startWaiting(now)
			now += phase.waitDuration
			if budget := load.startWorking(now); updateIndex >= 20 && budget != phase.expectedBudget {
				t.Fatalf("phase %+v, update %d: inlineBudget is %v", phase, updateIndex, budget)
			}
			now += phase.workDuration
		}
	}
}
