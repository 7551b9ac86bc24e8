package charger

import (
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// terms is what a grant allows now, and how that falls with time.
type terms struct {
	Limit
	// steps are those that are still ahead. The slice is shared and never modified.
	steps []step
}

type step struct {
	clock   int64
	maxAmps int32
}

func areStepsWellFormed(steps []*chargerpb.Step) bool {
	isNegative := func(s *chargerpb.Step) bool { return s.GetMaxAmps() < 0 }
	for index := 1; index < len(steps); index++ {
		if steps[index].GetClock() < steps[index-1].GetClock() {
			return false
		}
	}
	return len(steps) <= MaxStepCount && !slices.ContainsFunc(steps, isNegative)
}

func copySteps(steps []*chargerpb.Step) (copied []step) {
	for _, s := range steps {
		copied = append(copied, step{s.GetClock(), s.GetMaxAmps()})
	}
	return copied
}

// advance returns the terms at clock, after the expiry and the steps up to then (S1, S14).
func (t terms) advance(clock int64) terms {
	if t.ExpiresAt <= clock {
		t.ActiveAmps, t.ExpiresAt = t.FallbackAmps, 0
	}
	for ; len(t.steps) > 0 && t.steps[0].clock <= clock; t.steps = t.steps[1:] {
		t.ActiveAmps = min(t.ActiveAmps, t.steps[0].maxAmps)
		t.FallbackAmps = min(t.FallbackAmps, t.steps[0].maxAmps)
	}
	return t
}

// getBootAmps returns the fallback after the last step. A reboot loses the clock,
// so the charger cannot tell which steps have passed (S14).
func (t terms) getBootAmps() int32 {
	amps := t.FallbackAmps
	for _, s := range t.steps {
		amps = min(amps, s.maxAmps)
	}
	return amps
}
