package store

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// slowLink sends a stalledLog's entries in order, and commits each once it is sent.
type slowLink struct {
	t        *testing.T
	proposer *proposer
	log      *stalledLog
	// sentBytes is the progress within log.entries[0].
	sentBytes int
	outcomes  map[lane]*laneOutcomes
}

type laneOutcomes struct {
	commitDelays, refusalDelays []time.Duration
}

func newSlowLink(t *testing.T, bytesPerSecond float64) *slowLink {
	link := &slowLink{t: t, outcomes: map[lane]*laneOutcomes{}}
	link.proposer, link.log = newTestProposer()
	link.log.backlog = &stream.Backlog{BytesPerSecond: bytesPerSecond}
	for l := range laneCount {
		link.outcomes[l] = &laneOutcomes{}
	}
	link.proposer.measureLinks()
	return link
}

func (s *slowLink) submitProposal(l lane, sizeBytes int) {
	submitted := newSizedProposal(sizeBytes)
	submitted.isFromController = l == laneControl
	submitted.handleFailure = func(err error) {
		require.ErrorIs(s.t, err, replica.ErrOverloaded)
		s.outcomes[l].refusalDelays = append(s.outcomes[l].refusalDelays, time.Since(submitted.submittedAt))
	}
	if err := s.proposer.submitProposal(submitted, l); err != nil {
		submitted.handleFailure(err)
	}
}

// runFor calls submit in each timerInterval.
func (s *slowLink) runFor(duration time.Duration, submit func()) {
	for range duration / timerInterval {
		submit()
		time.Sleep(timerInterval)
		synctest.Wait()
		s.sentBytes += int(s.log.backlog.BytesPerSecond * timerInterval.Seconds())
		for len(s.log.entries) > 0 && s.sentBytes >= len(s.log.entries[0]) {
			data := s.log.entries[0]
			s.log.entries, s.sentBytes = s.log.entries[1:], s.sentBytes-len(data)
			if committed := s.proposer.takeProposals(binary.BigEndian.Uint64(data))[0]; !committed.isLeadingFragment() {
				outcomes := s.outcomes[committed.lane]
				outcomes.commitDelays = append(outcomes.commitDelays, time.Since(committed.submittedAt))
				s.proposer.finishProposal(committed)
			}
		}
		if len(s.log.entries) == 0 {
			s.sentBytes = 0
		}
		s.log.backlog.UnsentBytes = len(slices.Concat(s.log.entries...)) - s.sentBytes
		s.proposer.measureLinks()
	}
}

func TestCongestedLinksShedTheLowestTierAndDelayNoSafetyWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 250_000)
		link.runFor(10*time.Second, func() {
			for range 5 {
				link.submitProposal(laneOperator, 1000)
			}
			link.submitProposal(laneUtility, 500)
			link.submitProposal(laneControl, 500)
			link.submitProposal(laneSafety, 100)
		})
		for _, l := range []lane{laneSafety, laneControl, laneUtility} {
			assert.Empty(t, link.outcomes[l].refusalDelays, "lane %d", l)
			assert.Less(t, slices.Max(link.outcomes[l].commitDelays), 150*time.Millisecond, "lane %d", l)
		}
		operator := link.outcomes[laneOperator]
		assert.Greater(t, len(operator.commitDelays), 1200, "operators get the rest of the link")
		for _, delay := range operator.refusalDelays[len(operator.refusalDelays)/2:] {
			require.LessOrEqual(t, delay, maxCongestedWait+2*timerInterval)
		}
	})
}

func TestBriefCongestionRefusesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 0)
		submit := func() { link.submitProposal(laneOperator, 3000) }
		for range 3 {
			link.log.backlog.BytesPerSecond = 20_000
			link.runFor(time.Second, submit)
			link.log.backlog.BytesPerSecond = 600_000
			link.runFor(2*time.Second, submit)
		}
		assert.Empty(t, link.outcomes[laneOperator].refusalDelays)
		assert.Greater(t, slices.Max(link.outcomes[laneOperator].commitDelays), maxCongestedWait)
	})
}

func TestBurstOfControllerWritesDelaysNoSafetyWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 250_000)
		const writeCount = 400
		for range writeCount {
			link.submitProposal(laneControl, 3000)
		}
		link.runFor(6*time.Second, func() { link.submitProposal(laneSafety, 100) })
		assert.Len(t, link.outcomes[laneControl].commitDelays, writeCount)
		assert.Less(t, slices.Max(link.outcomes[laneSafety].commitDelays), 250*time.Millisecond)
	})
}

func TestLargeWriteOnCongestedLinksIsCommittedAndStarvesNoHigherTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowLink(t, 1_000_000)
		link.submitProposal(laneBulkOperator, 16*maxFragmentBytes)
		link.runFor(10*time.Second, func() {
			link.submitProposal(laneUtility, 1000)
			link.submitProposal(laneSafety, 100)
		})
		assert.Len(t, link.outcomes[laneBulkOperator].commitDelays, 1)
		assert.Empty(t, link.outcomes[laneUtility].refusalDelays)
		assert.Less(t, slices.Max(link.outcomes[laneSafety].commitDelays), 400*time.Millisecond)
	})
}

func TestLeadersOwnEntriesOvertakeControllerWritesThatWait(t *testing.T) {
	link := newSlowLink(t, 0)
	link.submitProposal(laneControl, 100)
	require.Empty(t, link.log.entries)
	require.NoError(t, link.proposer.submitProposal(newSizedProposal(100), laneControl))
	assert.Len(t, link.log.entries, 1)
}

func TestDepotWriteThatWaitsIsReplacedByItsSuccessor(t *testing.T) {
	link := newSlowLink(t, 0)
	term := &leaderTerm{proposer: link.proposer}
	first, second := &session{term: term}, &session{term: term}
	submit := func(source *session, depotID string, epoch, number uint64) {
		require.NoError(t, source.submitDepotWrites([]*wire.DepotWrite{{DepotId: depotID, Epoch: epoch, Number: number}}))
	}
	submit(first, "north", 1, 1)
	submit(first, "south", 1, 2)
	submit(first, "north", 1, 3)
	submit(first, "north", 2, 4)
	submit(second, "north", 2, 5)
	link.log.backlog = nil
	link.proposer.measureLinks()
	submit(second, "north", 2, 6)

	var numbers []uint64
	for _, data := range link.log.entries {
		entry := &wire.Entry{}
		require.NoError(t, entry.UnmarshalVT(data[proposalIDBytes:]))
		numbers = append(numbers, entry.DepotWrites[0].Number)
		link.proposer.takeProposals(binary.BigEndian.Uint64(data))
	}
	assert.Equal(t, []uint64{3, 2, 4, 5, 6}, numbers)
	assert.Zero(t, link.proposer.lanes.backlogBytes)
	assert.Empty(t, link.proposer.lanes.gate.waitingWrites)
}

func TestFragmentsHaveTheSizeThatSlowLinksCarry(t *testing.T) {
	for _, l := range []lane{laneBulkOperator, laneOperator} {
		synctest.Test(t, func(t *testing.T) {
			link := newSlowLink(t, 100_000)
			link.submitProposal(l, maxFragmentBytes-100)
			link.submitProposal(l, 2*maxFragmentBytes)
			link.runFor(12*time.Second, func() { link.submitProposal(laneSafety, 100) })
			assert.NotEmpty(t, link.outcomes[l].commitDelays)
			assert.Less(t, slices.Max(link.outcomes[laneSafety].commitDelays), 300*time.Millisecond)
		})
	}
}
