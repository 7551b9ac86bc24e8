package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestMergedStepsLeaveTimeToReplaceTheLowest(t *testing.T) {
	newStep := func(delay time.Duration, amps unit.Amps) ledger.Step {
		return ledger.NewStep(ledger.Breakpoint{Nominal: unit.StoreTime(0).Add(delay)}, amps)
	}
	first, far := newStep(time.Minute, 22), newStep(10*time.Hour, 0)
	for name, test := range map[string]struct{ steps, expected []ledger.Step }{
		"two":      {[]ledger.Step{first, newStep(61*time.Second, 0)}, []ledger.Step{first, newStep(61*time.Second, 0)}},
		"a burst":  {[]ledger.Step{first, newStep(61*time.Second, 21), far}, []ledger.Step{newStep(time.Minute, 21), far}},
		"separate": {[]ledger.Step{first, newStep(time.Hour, 21), far}, []ledger.Step{first, newStep(time.Hour, 0)}},
	} {
		assert.Equal(t, test.expected, mergeSteps(test.steps, 15*time.Second), name)
	}
}
