package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLaggingFollowerSlowsOnlyRoutineLanesAndStopsNone(t *testing.T) {
	const duration, sizeBytes = 10 * time.Second, 1000
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 100<<20)
		link.log.failoverRoomBytes = new(0)
		link.runFor(duration, func() {
			for _, l := range []lane{laneOperator, laneUtility, laneControl, laneReading, laneSafety} {
				link.submitProposal(l, sizeBytes)
			}
		})
		for _, l := range []lane{laneSafety, laneControl, laneReading} {
			assert.Empty(t, link.outcomes[l].refusalDelays, "lane %d", l)
			assert.LessOrEqual(t, slices.Max(link.outcomes[l].commitDelays), timerInterval, "lane %d", l)
		}
		for _, l := range []lane{laneOperator, laneUtility} {
			assert.InEpsilon(t, minFailoverBytesPerSecond*duration.Seconds()/sizeBytes, len(link.outcomes[l].commitDelays), 0.1, "lane %d", l)
			assert.NotEmpty(t, link.outcomes[l].refusalDelays, "lane %d", l)
		}
	})
}

func TestLackOfBurstRoomHoldsOnlyLargeRoutineWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 100<<20)
		link.log.burstRoomBytes = new(0)
		link.runFor(2*timerInterval, func() {})
		for _, l := range []lane{laneBulkSafety, laneBulkOperator} {
			link.submitProposal(l, 1<<20)
		}
		link.runFor(time.Second, func() { link.submitProposal(laneOperator, 1000) })
		assert.Len(t, link.outcomes[laneBulkSafety].commitDelays, 1)
		assert.Empty(t, link.outcomes[laneBulkOperator].commitDelays)
		assert.Len(t, link.outcomes[laneOperator].commitDelays, int(time.Second/timerInterval))
		link.log.burstRoomBytes = nil
		link.runFor(time.Second, func() {})
		assert.Len(t, link.outcomes[laneBulkOperator].commitDelays, 1)
	})
}

func TestRecordReplicaLagsFromTenSecondsUntilItHasCaughtUp(t *testing.T) {
	var actual []bool
	isLagging := false
	for _, seconds := range []time.Duration{0, 9, 11, 9, 2, 0, 9} {
		isLagging = isRecordReplicaLagging(isLagging, seconds*time.Second)
		actual = append(actual, isLagging)
	}
	assert.Equal(t, []bool{false, false, true, true, true, false, false}, actual)
}
