package simulation

import (
	"iter"
	"slices"
	"time"
)

const (
	// maxReadingAge is how long a limit may rest on a reading. Like maxLease, it is not the product's constant.
	maxReadingAge = 10 * time.Second
	// minStaleAge is the age from which a prompt owner may take a reading for stale beside a live meter.
	minStaleAge = 7 * time.Second
	// maxCutDelay is how long a lower reading may still explain the limits while later ones are valid.
	maxCutDelay = 11 * time.Second
)

// meterState is a meter's latest reading. One that is not valid counts only where it exceeds max_base_load_amps.
type meterState struct {
	amps    phaseAmps
	isValid bool
}

// readingRun is a series of equal readings without a pause, or what a restore or a reset has left of them.
type readingRun struct {
	meterState
	firstRevision uint64
	lastSavedAt   time.Duration
	observedMax
}

// getEndedState returns the run's state once its last reading has ended.
func (r *readingRun) getEndedState() meterState {
	return meterState{amps: raisePhases(r.amps, r.observedAmps)}
}

// getState returns the run's state while no later one exists.
func (r *readingRun) getState(now time.Duration) meterState {
	if r.isValid && now-r.lastSavedAt < maxReadingAge {
		return r.meterState
	}
	return r.getEndedState()
}

func (m *circuitMeter) getLatestRun() *readingRun {
	return &m.runs[len(m.runs)-1].value
}

// lowerTo makes s give no more base load than other.
func (s *meterState) lowerTo(other meterState) {
	for phase, amps := range other.amps {
		s.amps[phase] = min(s.amps[phase], amps)
	}
	s.isValid = s.isValid || other.isValid
}

// getLowestSinceRevision returns the lowest of the states that an owner at revision or later can know.
func (m *circuitMeter) getLowestSinceRevision(revision uint64, now time.Duration) meterState {
	lowest := m.getLatestRun().getState(now)
	for _, run := range slices.Backward(m.runs) {
		if lowest.lowerTo(run.value.getState(now)); run.value.firstRevision <= revision {
			break
		}
	}
	return lowest
}

// computeBaseLoad returns the other load on each fuse. One without a valid
// reading carries its maximum, or the base load of its children if that is more.
func (w *world) computeBaseLoad(getState func(*circuitMeter) meterState) *circuitAmps {
	if len(w.meters) == 0 {
		return &noBaseLoad
	}
	var states [maxDepotCount][circuitCount]meterState
	for _, m := range w.meters {
		states[m.depotIndex][m.circuitIndex] = getState(m)
	}
	var baseLoad circuitAmps
	for depotIndex, depot := range w.site.depots {
		if w.hasLeftFleet(depotIndex) {
			continue
		}
		for index, circuit := range slices.Backward(depot.Circuits) {
			state, parent := states[depotIndex][index], slices.Index(circuitIDs[:], circuit.Parent)
			for phase, amps := range state.amps {
				if !state.isValid {
					amps = max(amps, circuit.MaxBaseLoadAmps, baseLoad[depotIndex][index][phase])
				}
				if baseLoad[depotIndex][index][phase] = amps; parent >= 0 {
					baseLoad[depotIndex][parent][phase] += amps
				}
			}
		}
	}
	return &baseLoad
}

var noBaseLoad circuitAmps

// hasLeftFleet reports whether a site's depot has been deleted, and its chargers have drained.
func (w *world) hasLeftFleet(depotIndex int) bool {
	return w.site.isDeleted[depotIndex] && !slices.ContainsFunc(w.site.slots, func(s *slot) bool { return s.record != nil && s.depotID == w.site.ids[depotIndex].depot })
}

func (w *world) computePresentBaseLoad() *circuitAmps {
	return w.computeBaseLoad(func(m *circuitMeter) meterState { return m.getLatestRun().getState(w.now) })
}

// computeMaxBaseLoad returns the base load by the topology alone.
func (w *world) computeMaxBaseLoad() *circuitAmps {
	return w.computeBaseLoad(func(*circuitMeter) meterState { return meterState{} })
}

// computeWorstCaseBaseLoad returns the base load if no further reading is saved.
func (w *world) computeWorstCaseBaseLoad() *circuitAmps {
	return w.computeBaseLoad(func(m *circuitMeter) meterState { return m.getLatestRun().getEndedState() })
}

// computeHighestBaseLoad returns the highest worst case since start.
func (w *world) computeHighestBaseLoad(start time.Duration) *circuitAmps {
	return w.computeBaseLoad(func(m *circuitMeter) (highest meterState) {
		for _, run := range m.runs.listSince(start) {
			highest.amps = raisePhases(highest.amps, run.value.getEndedState().amps)
		}
		return highest
	})
}

// computeLowestBaseLoad returns the least base load on which limits may rest now under a cap that was
// reported at revision. A later rise above max_base_load_amps need not reach a charger that is cut off.
func (w *world) computeLowestBaseLoad(revision uint64) *circuitAmps {
	return w.computeBaseLoad(func(m *circuitMeter) meterState {
		lowest := m.getLowestSinceRevision(revision, w.now)
		recent := m.runs.listSince(w.now - maxCutDelay)
		if slices.ContainsFunc(recent, func(run timelineEntry[readingRun]) bool { return run.value.getState(w.now).isValid }) {
			for _, run := range recent {
				if run.value.isValid {
					lowest.lowerTo(run.value.meterState)
				}
			}
		}
		return lowest
	})
}

// listBaseLoadChoices yields the base load for each combination of the meters' states since start.
// With mayBeStale, that includes the end of every reading.
func (w *world) listBaseLoadChoices(start time.Duration, mayBeStale bool) iter.Seq[*circuitAmps] {
	choices := make([][]meterState, len(w.meters))
	for index, m := range w.meters {
		end := w.now
		for _, run := range slices.Backward(m.runs.listSince(start)) {
			if state := run.value.getState(start); state.isValid {
				choices[index] = appendDistinct(choices[index], state)
			}
			if mayBeStale || !run.value.isValid || end-run.value.lastSavedAt >= minStaleAge {
				choices[index] = appendDistinct(choices[index], run.value.getEndedState())
			}
			end = run.since
		}
	}
	return func(yield func(*circuitAmps) bool) {
		for states := range listCombinations(choices) {
			if !yield(w.computeBaseLoad(func(m *circuitMeter) meterState { return states[slices.Index(w.meters, m)] })) {
				return
			}
		}
	}
}

func appendDistinct[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
