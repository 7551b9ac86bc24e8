package connector

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPhaseCanStartAnotherTransaction(t *testing.T) {
	for phase, row := range transitions {
		require.True(t, Phase(phase) == PhaseRunning || row[eventStart] == PhaseRunning, "phase %d", phase)
	}
}

// Only a transaction that has begun since can be resumed after the CSMS has ended one, or its vehicle has left.
func TestNoEventLeadsFromAFinalPhaseToAResume(t *testing.T) {
	for _, phase := range []Phase{PhaseTerminating, PhaseClosed, PhaseDeparted} {
		for cause, next := range transitions[phase] {
			require.NotContains(t, []Phase{PhaseEnded, PhaseInterrupted, PhaseResumeFailed}, next, "phase %d, event %d", phase, cause)
		}
	}
	for phase := PhaseAssumed; phase < PhaseDeparted; phase++ {
		require.Equal(t, PhaseDeparted, transitions[phase][eventDeparture], "phase %d", phase)
	}
}
