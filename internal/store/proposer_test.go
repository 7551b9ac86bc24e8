package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// stalledLog accepts proposals and commits none by itself.
type stalledLog struct {
	// failoverRoomBytes is nil unless a follower lags.
	failoverRoomBytes, burstRoomBytes *int
	term                              uint64
	entries                           [][]byte
	err                               error
	urgentCount                       int
	send                              func()
	// backlog is nil for near followers.
	backlog *stream.Backlog
}

func (l *stalledLog) QueueProposal(term uint64, data []byte, urgency replica.Urgency) (send func(), err error) {
	if term != l.term {
		return nil, replica.ErrNotLeader
	}
	if l.err == nil {
		l.entries = append(l.entries, data)
	}
	if urgency == replica.Urgent {
		l.urgentCount++
	}
	return l.send, l.err
}

func (*stalledLog) LacksSpace() bool { return false }

func (l *stalledLog) MeasureRoom(delay time.Duration) int {
	if l.backlog == nil {
		return math.MaxInt
	}
	return l.backlog.GetRoomBytes(delay)
}

func (l *stalledLog) MeasureBurstRoom() int {
	return *cmp.Or(l.burstRoomBytes, new(math.MaxInt))
}

func (l *stalledLog) MeasureFailoverRoom() int {
	if l.failoverRoomBytes == nil {
		return math.MaxInt
	}
	return *l.failoverRoomBytes
}

func (l *stalledLog) ReadIndex(context.Context) error { return l.err }

func (l *stalledLog) ReadClocks() (replica.HostClocks, clocksync.Steady) {
	return replica.HostClocks{BootMicros: time.Now().UnixMicro()}, clocksync.Steady{}
}

func (l *stalledLog) GetProof() replica.Proof { return replica.ProofVerified }

func newTestProposer() (*proposer, *stalledLog) {
	log := &stalledLog{}
	return newProposer(log, log.term, logClock{}, newMetrics(prometheus.NewRegistry(), newMachine())), log
}

// getLogEntries is for tests in which the timer that ends a pause appends to the log.
func getLogEntries(proposer *proposer, log *stalledLog) [][]byte {
	proposer.mutex.Lock()
	defer proposer.mutex.Unlock()
	return log.entries
}

func newSizedProposal(sizeBytes int) *proposal {
	return &proposal{entry: &wire.Entry{Writes: []*wire.ClientWrite{{Write: &wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{}}}, KeyHash: make([]byte, sizeBytes)}}}}
}

func TestSafetyOvertakesRoutineBacklog(t *testing.T) {
	proposer, log := newTestProposer()
	var routine []*proposal
	for {
		next := newSizedProposal(windowBytes / 2)
		if err := proposer.submitProposal(next, laneOperator); err != nil {
			require.ErrorIs(t, err, replica.ErrOverloaded)
			break
		}
		routine = append(routine, next)
	}
	safety, control := newSizedProposal(100), newSizedProposal(100)
	require.NoError(t, proposer.submitProposal(safety, laneSafety))
	require.NoError(t, proposer.submitProposal(control, laneControl))
	assert.Equal(t, 1, log.urgentCount)

	expected := append([]*proposal{routine[0], routine[1], safety, control}, routine[2:]...)
	for index, proposal := range expected {
		require.Same(t, proposal, proposer.takeProposals(binary.BigEndian.Uint64(log.entries[index]))[0], "entry %d", index)
	}
	assert.Zero(t, proposer.lanes.backlogBytes)
	assert.NoError(t, proposer.submitProposal(newSizedProposal(100), laneOperator))
}

func TestSmallEntriesHaveALargerWindowAndKeepTheirOrder(t *testing.T) {
	proposer, log := newTestProposer()
	const smallCount = 3 * windowBytes / 1000
	var submitted []*proposal
	for range smallCount {
		submitted = append(submitted, newSizedProposal(1000))
	}
	submitted = append(submitted, newSizedProposal(maxSmallEntryBytes), newSizedProposal(1000))
	for _, next := range submitted {
		require.NoError(t, proposer.submitProposal(next, laneOperator))
	}
	require.Len(t, log.entries, smallCount)
	for index, expected := range submitted {
		require.Same(t, expected, proposer.takeProposals(binary.BigEndian.Uint64(log.entries[index]))[0], "entry %d", index)
	}
}

func TestWindowOfSmallEntriesShrinksWhileTheStateMachineLags(t *testing.T) {
	proposer, log := newTestProposer()
	for range 20 {
		proposer.recordBacklog(2 * maxApplyDuration)
	}
	for range smallEntryWindowBytes / 1000 {
		require.NoError(t, proposer.submitProposal(newSizedProposal(1000), laneOperator))
	}
	require.InDelta(t, minSmallEntryWindowBytes/1000, len(log.entries), 5)
	for range smallEntryWindowBytes / windowStepBytes {
		proposer.recordBacklog(maxApplyDuration)
	}
	require.InDelta(t, smallEntryWindowBytes/1000, len(log.entries), 30)
}

func TestAFullLaneLeavesTheOthersOpen(t *testing.T) {
	proposer, log := newTestProposer()
	for proposer.submitProposal(newSizedProposal(1000), laneOperator) == nil {
		continue
	}
	for _, other := range []lane{laneUtility, laneSafety, laneBulkOperator} {
		entryCount := len(log.entries)
		require.NoError(t, proposer.submitProposal(newSizedProposal(1000), other))
		assert.Len(t, log.entries, entryCount+1, "lane %d", other)
	}
}

func TestLargeEntriesEnterTheLogSinglyByTierWithPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer, log := newTestProposer()
		submitted := map[lane]*proposal{}
		first := &proposal{entry: &wire.Entry{Writes: []*wire.ClientWrite{{Write: &wire.Write{Change: &wire.Write_RetireChargerId{}}}}}}
		require.NoError(t, proposer.submitProposal(first, laneBulkUtility))
		for _, l := range []lane{laneBulkOperator, laneBulkUtility, laneBulkSafety} {
			submitted[l] = newSizedProposal(windowBytes)
			require.NoError(t, proposer.submitProposal(submitted[l], l))
		}
		for index, expected := range []*proposal{first, submitted[laneBulkSafety], submitted[laneBulkUtility], submitted[laneBulkOperator]} {
			if index >= 2 {
				require.Len(t, getLogEntries(proposer, log), index, "the lower tiers pause")
				time.Sleep(time.Second)
				synctest.Wait()
			}
			require.Same(t, expected, proposer.takeProposals(binary.BigEndian.Uint64(getLogEntries(proposer, log)[index]))[0], "entry %d", index)
			time.Sleep(time.Second)
			synctest.Wait()
			require.Len(t, getLogEntries(proposer, log), index+1, "no entry follows until this one is applied")
			proposer.finishProposal(expected)
		}
		assert.Zero(t, proposer.lanes.backlogBytes)
	})
}

func TestAStreamOfTopologyEditsDoesNotStarveAnOperatorsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer, log := newTestProposer()
		for range 3 {
			edit := &proposal{entry: &wire.Entry{Writes: []*wire.ClientWrite{{Write: &wire.Write{Change: &wire.Write_RetireChargerId{}}}}}}
			require.NoError(t, proposer.submitProposal(edit, laneBulkUtility))
		}
		batch := newSizedProposal(maxSmallEntryBytes)
		require.NoError(t, proposer.submitProposal(batch, laneBulkOperator))
		proposer.finishProposal(proposer.takeProposals(binary.BigEndian.Uint64(getLogEntries(proposer, log)[0]))[0])
		time.Sleep(time.Second)
		assert.Same(t, batch, proposer.takeProposals(binary.BigEndian.Uint64(getLogEntries(proposer, log)[1]))[0])
	})
}

func TestAQueuedProposalLearnsOfItsFailure(t *testing.T) {
	proposer, log := newTestProposer()
	require.NoError(t, proposer.submitProposal(newSizedProposal(smallEntryWindowBytes), laneOperator))
	var failure error
	queued := newSizedProposal(100)
	queued.handleFailure = func(err error) { failure = err }
	require.NoError(t, proposer.submitProposal(queued, laneOperator))

	log.err = replica.ErrNotLeader
	proposer.takeProposals(binary.BigEndian.Uint64(log.entries[0]))

	assert.ErrorIs(t, failure, replica.ErrNotLeader)
	assert.Zero(t, proposer.lanes.backlogBytes)
}

func TestLeaderAppliesWhatFollowersDecode(t *testing.T) {
	proposer, log := newTestProposer()
	require.NoError(t, proposer.addTimeZone("Asia/Kolkata"))
	submitted := newSizedProposal(100)
	require.NoError(t, proposer.submitProposal(submitted, laneSafety))

	decoded := &wire.Entry{}
	require.NoError(t, decoded.UnmarshalVT(log.entries[0][proposalIDBytes:]))
	assert.True(t, decoded.EqualVT(submitted.entry))
	assert.EqualValues(t, 19_800, decoded.ZoneOffsets[0].UtcOffsetSeconds)
}

func TestOffsetsAreDueOnceEachMinute(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	transition := time.Date(2027, 3, 28, 1, 0, 0, 0, time.UTC)
	zones := newZoneOffsets()
	zones.markProposed(transition.Add(-time.Minute))
	zones.addZone("Europe/Berlin", berlin)
	assert.True(t, zones.areDue(transition.Add(-time.Minute)), "a new zone")

	zones.markProposed(transition.Add(-time.Minute))
	assert.False(t, zones.areDue(transition.Add(-time.Microsecond)))
	assert.True(t, zones.areDue(transition))
	assert.EqualValues(t, 7200, zones.getOffsets(transition)[0].UtcOffsetSeconds)
}

func TestOutboxOverflowEndsTheStream(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	outbox := newOutbox[int](ctx, cancel, 10)
	outbox.pushItems(100, 1)
	sent := outbox.takeItems()
	for item := range 3 {
		outbox.pushItems(5, 2+item)
	}
	sent = append(sent, outbox.takeItems()...)
	assert.ErrorIs(t, context.Cause(ctx), errOutboxOverflow)
	assert.Equal(t, []int{1}, sent)
}

func TestCompleteUpdateDoesNotFillTheOutbox(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	s := &session{outbox: newOutbox[*wire.SessionUpdate](ctx, cancel, 10)}
	s.queueUpdate(&wire.SessionUpdate{Complete: true, Depots: []*wire.DepotUpdate{{DeletedRuleIds: make([]string, 100)}}})
	s.queueUpdate(&wire.SessionUpdate{})
	assert.Len(t, s.outbox.takeItems(), 2)
}

func TestAppendsAreSentWithoutTheProposersLock(t *testing.T) {
	for name, release := range map[string]func(*proposer, *stalledLog){
		"commit":   func(p *proposer, log *stalledLog) { p.takeProposals(binary.BigEndian.Uint64(log.entries[0])) },
		"lanes":    func(p *proposer, _ *stalledLog) { p.changeLanes(func() { p.lanes.inLogBytes[laneOperator] = 0 }) },
		"throttle": func(p *proposer, _ *stalledLog) { p.lanes.inLogBytes[laneOperator] = 0; p.releaseThrottled() },
		"links":    func(p *proposer, _ *stalledLog) { p.lanes.inLogBytes[laneOperator] = 0; p.measureLinks() },
	} {
		proposer, log := newTestProposer()
		sendCount := 0
		log.send = func() {
			require.True(t, proposer.mutex.TryLock(), name)
			proposer.mutex.Unlock()
			sendCount++
		}
		for range 2 {
			require.NoError(t, proposer.submitProposal(newSizedProposal(windowBytes), laneOperator))
		}
		require.Equal(t, 1, sendCount, name)
		release(proposer, log)
		require.Equal(t, 2, sendCount, name)
	}
}

func TestClockIsReadWithoutTheProposersLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer, _ := newTestProposer()
		require.NoError(t, proposer.submitProposal(&proposal{entry: &wire.Entry{ClockUpdate: &wire.ClockUpdate{StepMicros: -time.Hour.Microseconds()}}}, laneControl))
		proposer.mutex.Lock()
		defer proposer.mutex.Unlock()
		assert.Equal(t, time.Hour, time.Since(proposer.readClock()))
	})
}
