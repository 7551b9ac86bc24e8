package verify

import "slices"

// capValue is a value that a rule had while one of its safety cuts was pending.
type capValue struct {
	caps []nodeCap
	// cut is nil if the value is not a safety cut.
	cut *change
}

// cutTracker times the safety cuts of one depot. A cut ends when the active
// limits are within its caps, or within those of a later value of the same rule.
type cutTracker struct {
	depot      *depot
	activeSums phaseSums
	pending    map[*ruleHistory][]capValue
	// cuts has the cuts that did not already hold, and lateCaps the same of the
	// caps that started by their schedules.
	cuts, lateCaps []*change
}

func newCutTracker(d *depot) *cutTracker {
	return &cutTracker{depot: d, activeSums: make(phaseSums, len(d.nodes)), pending: map[*ruleHistory][]capValue{}}
}

func (t *cutTracker) applyStep(step ruleStep) {
	o := step.operation
	isCandidate := step.isWrite && o.isSafetyRule()
	isScheduledStart := !step.isWrite && step.isActive
	if !isCandidate && !isScheduledStart && t.pending[o.history] == nil {
		return
	}
	var value capValue
	if step.isActive {
		value.caps = o.rule.listCaps(t.depot)
	}
	if isCandidate && !t.isWithinCaps(value.caps) {
		value.cut = &change{start: o.write.scheduled, end: never, write: o.write, affectedCount: 1}
		t.cuts = append(t.cuts, value.cut)
	}
	if isScheduledStart && !t.isWithinCaps(value.caps) {
		value.cut = &change{start: step.time, end: never, isScheduled: true, affectedCount: 1}
		t.lateCaps = append(t.lateCaps, value.cut)
	}
	t.pending[o.history] = append(t.pending[o.history], value)
	t.endCuts(o.history, step.time)
}

func (t *cutTracker) addActiveAmps(c *charger, amps int32, now int64) {
	t.activeSums.add(c, amps)
	if amps < 0 {
		for history := range t.pending {
			t.endCuts(history, now)
		}
	}
}

func (t *cutTracker) isWithinCaps(caps []nodeCap) bool {
	return !slices.ContainsFunc(caps, func(limit nodeCap) bool { return t.activeSums.getHighest(limit.node) > limit.amps })
}

// endCuts ends the cuts of a rule up to its latest value that holds.
func (t *cutTracker) endCuts(history *ruleHistory, now int64) {
	values := t.pending[history]
	count := len(values)
	for count > 0 && !t.isWithinCaps(values[count-1].caps) {
		count--
	}
	for _, value := range values[:count] {
		if value.cut != nil {
			value.cut.end = now
		}
	}
	t.pending[history] = values[count:]
	if count == len(values) {
		delete(t.pending, history)
	}
}
