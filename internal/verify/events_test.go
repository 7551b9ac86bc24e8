package verify

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSeenStateAmongStatesOfOneMicrosecond(t *testing.T) {
	events := &chargerEvents{states: []state{
		{bootID: 1, clock: 100, activeAmps: 8},
		{bootID: 1, clock: 100, activeAmps: 7},
		{bootID: 1, clock: 100, activeAmps: 6},
	}}
	for seenClock, expectedAmps := range map[int64]int32{100: 8, 101: 7, 102: 6, 5000: 6} {
		assert.Equal(t, expectedAmps, events.findReportedState(statusID{bootID: 1, clock: seenClock}).activeAmps, seenClock)
	}
}
