package verify

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

const (
	// A charger within these bounds is slow, but healthy.
	maxApplyDelayMs = 11_000
	maxAnswerMs     = 15_000
	// maxSlowAnswerCount is the answers that a slow charger's target may wait for: a grant
	// that is in flight, a neighbour's fence and cut, and its own increase.
	maxSlowAnswerCount = 4
)

func getSlowAnswerMs(s *historypb.ChargerState) int16 {
	answerMs := int64(s.ApplyDelayMs) + int64(s.RoundTripMs)
	if s.Lossy || s.ApplyDelayMs > maxApplyDelayMs || answerMs > maxAnswerMs {
		return 0
	}
	return int16(answerMs)
}

// slowTracker checks that slow chargers converge. The figures take them for fixed loads,
// because P4's second cannot apply to them. That alone would accept one that stays at
// 0 A for ever, so this is a second reference in which they get their shares.
// A nil *slowTracker does nothing.
type slowTracker struct {
	*depotChecker
	allocator *allocator
	timeout   int64
	// These are by charger. mismatchStarts has since when a slow charger has
	// had its present target without holding it, or never.
	states         []*state
	targets        []int32
	mismatchStarts []int64
}

func (c *depotChecker) newSlowTracker(rules *ruleSet) *slowTracker {
	var answerMs int16
	var settle int64
	for _, events := range c.chargers {
		settle = max(settle, events.charger.settle)
		for i := range events.states {
			answerMs = max(answerMs, events.states[i].slowAnswerMs)
		}
	}
	// What a slow charger gets beside a reading depends on whether its owner knows it to be slow.
	if answerMs == 0 || c.countExemption(exemptSlowCharger, len(c.readings) > 0) {
		return nil
	}
	count := len(c.chargers)
	return &slowTracker{
		depotChecker: c, allocator: newAllocator(rules),
		timeout: maxSlowAnswerCount*int64(answerMs)*int64(time.Millisecond) + settle + maxFinalMismatch,
		states:  make([]*state, count), targets: make([]int32, count), mismatchStarts: slices.Repeat([]int64{never}, count),
	}
}

func (s *state) isHealthy() bool {
	return s != nil && s.isConnected && (!s.isImpaired || s.slowAnswerMs > 0)
}

func (t *slowTracker) applyState(s *state) {
	if t == nil {
		return
	}
	previous, input := t.states[s.charger], &t.allocator.demands[s.charger]
	t.states[s.charger] = s
	next := demand{minAmps: s.demandMinAmps, maxAmps: s.demandMaxAmps, energyStep: s.energyStep}
	if previous.isHealthy() != s.isHealthy() {
		t.checkMismatches(s.time)
	}
	switch {
	case next != *input || previous.isHealthy() != s.isHealthy():
		*input = next
		t.updateTargets(s.time)
	case t.depot.chargers[s.charger].holdsTarget(s, t.targets[s.charger]) || s.slowAnswerMs == 0:
		t.endMismatch(int(s.charger), s.time)
	case previous == nil || s.activeAmps != previous.activeAmps || previous.slowAnswerMs == 0:
		t.updateTargets(s.time)
	}
}

func (t *slowTracker) updateTargets(now int64) {
	if t == nil {
		return
	}
	t.allocator.computeTargets()
	// The owner may or may not count a charger with a lossy link as a fixed load.
	isDetermined := !slices.ContainsFunc(t.states, func(s *state) bool { return !s.isHealthy() })
	for index, s := range t.states {
		target := t.allocator.targets[index]
		isMismatched := s != nil && s.slowAnswerMs > 0 && !t.depot.chargers[index].holdsTarget(s, target) && !t.countExemption(exemptSlowCharger, !isDetermined)
		if !isMismatched || target != t.targets[index] {
			t.endMismatch(index, now)
		}
		if t.targets[index] = target; isMismatched {
			t.mismatchStarts[index] = min(t.mismatchStarts[index], now)
		}
	}
}

// checkMismatches ends all mismatches.
func (t *slowTracker) checkMismatches(now int64) {
	if t == nil {
		return
	}
	for index := range t.states {
		t.endMismatch(index, now)
	}
}

func (t *slowTracker) endMismatch(index int, now int64) {
	start := t.mismatchStarts[index]
	t.mismatchStarts[index] = never
	if start != never && !t.countExemption(exemptSlowCharger, !t.isCheckable(interval{start, now})) && t.countCheck(checkSlowChargers, now-start > t.timeout) {
		t.addViolation(checkSlowChargers, start, "slow charger %s did not reach its target of %d A for %.3f s, expected at most %.3f s",
			t.depot.chargers[index].id, t.targets[index], convertToMs(now-start)/1000, convertToMs(t.timeout)/1000)
	}
}
