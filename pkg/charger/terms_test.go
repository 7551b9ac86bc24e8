package charger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func newGrantWithSteps(steps ...*chargerpb.Step) *chargerpb.Grant {
	return &chargerpb.Grant{
		Epoch: 1, Sequence: 1, BootId: 1, LimitAmps: 32, FallbackAmps: 8, ExpiresAt: (30 * time.Second).Microseconds(), Steps: steps,
	}
}

func TestStepsLowerTheLimitAndOutlastTheLease(t *testing.T) {
	c := charger.Boot(charger.Persistent{})
	c.SetApplyDelay(2 * time.Second)
	c.HandleGrant(0, newGrantWithSteps(
		&chargerpb.Step{Clock: (10 * time.Second).Microseconds(), MaxAmps: 16},
		&chargerpb.Step{Clock: time.Hour.Microseconds(), MaxAmps: 6}))

	commands := map[time.Duration]int32{}
	var stored charger.Persistent
	for clock, previousAmps := int64(0), int32(0); clock != charger.NoDeadline; {
		actions := c.Advance(clock)
		if actions.Persist != nil {
			stored = *actions.Persist
		}
		if actions.CommandAmps != previousAmps {
			commands[time.Duration(clock)*time.Microsecond] = actions.CommandAmps
		}
		if clock == (2 * time.Second).Microseconds() {
			require.EqualValues(t, 6, stored.FallbackAmps, "a reboot starts at the lowest step")
			require.EqualValues(t, 8, c.GetLimit().FallbackAmps)
		}
		clock, previousAmps = actions.Deadline, actions.CommandAmps
	}
	require.Equal(t, map[time.Duration]int32{0: 32, 8 * time.Second: 16, 28 * time.Second: 8, time.Hour - 2*time.Second: 6}, commands)
}

func TestGrantWithMalformedStepsIsDiscarded(t *testing.T) {
	for name, steps := range map[string][]*chargerpb.Step{
		"negative":     {{Clock: 5, MaxAmps: -1}},
		"out of order": {{Clock: 5, MaxAmps: 10}, {Clock: 4, MaxAmps: 6}},
		"too many":     make([]*chargerpb.Step, charger.MaxStepCount+1),
	} {
		c := charger.Boot(charger.Persistent{})
		c.HandleGrant(0, newGrantWithSteps(steps...))
		require.Zero(t, c.GetLimit().Sequence, name)
	}
}
