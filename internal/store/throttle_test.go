package store

import (
	"crypto/sha256"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// writeFixture is a leader with one write stream and one controller's session. Only applyLog commits entries.
type writeFixture struct {
	t       *testing.T
	log     *stalledLog
	writes  *writeStream
	session *session
	// replies has nil for a write that was refused as backpressure.
	replies                    map[uint64]*wire.WriteResult
	appliedCount, requestCount int
}

func (f *writeFixture) Send(batch *wire.WriteReplies) error {
	for _, reply := range batch.Replies {
		f.replies[reply.Sequence] = reply.Result
	}
	return nil
}

func newWriteFixture(t *testing.T) *writeFixture {
	m, f := newMachine(), &writeFixture{t: t, log: &stalledLog{term: 1}, replies: map[uint64]*wire.WriteResult{}}
	m.state = state.New([]*wire.Token{{Id: "admin", Role: "admin", SecretSha256: make([]byte, sha256.Size)}})
	term := newLeaderTerm(1, termConfig{log: f.log, machine: m, presence: &presenceTable{},
		logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), m)})
	m.replaceTerm(term)
	t.Cleanup(func() { m.replaceTerm(nil) })
	f.writes = &writeStream{server: &server{machine: m}, term: term, replies: newOutbox[*wire.WriteReply](t.Context(), nil, maxUnsentReplyCount)}
	f.writes.sender = stream.NewSender(f, f.writes.takeReplies)
	f.session = &session{term: term, proposedAction: wire.ControllerCommand_ACTION_RESUME}
	return f
}

// submitWrite returns the write's sequence number, and whether it entered the log at once.
func (f *writeFixture) submitWrite(priority wire.Priority, write *wire.Write) (sequence uint64, isProposed bool) {
	f.requestCount++
	write.TokenId, write.Priority, sequence = "admin", priority, uint64(f.requestCount)
	entryCount := len(f.log.entries)
	f.writes.handleBatch(&wire.WriteRequests{Requests: []*wire.WriteRequest{{Sequence: sequence, Write: write}}})
	synctest.Wait()
	return sequence, len(f.log.entries) > entryCount
}

func (f *writeFixture) isProposed(priority wire.Priority, write *wire.Write) bool {
	_, isProposed := f.submitWrite(priority, write)
	return isProposed
}

func (f *writeFixture) applyLog() {
	entries := f.log.entries[f.appliedCount:]
	f.appliedCount += len(entries)
	require.NoError(f.t, f.writes.term.machine.Apply(entries))
	synctest.Wait()
}

// passTime runs the leader's timer, with the heartbeats of a controller that is stuck at its first confirmation if isLagging.
func (f *writeFixture) passTime(duration time.Duration, isLagging bool) {
	f.session.confirmations = confirmationLog{{2, time.Now().Add(-time.Second)}}
	for range duration / timerInterval {
		time.Sleep(timerInterval)
		if isLagging {
			require.NoError(f.t, f.session.handleRequest(&wire.SessionRequest{ConfirmationNumber: 3, AppliedConfirmationNumber: 1}))
		}
		f.writes.term.proposer.releaseThrottled()
		f.applyLog()
	}
}

// newRuleWrite deletes the rules if rule is nil.
func newRuleWrite(count int, rule *wire.Rule) *wire.Write {
	batch := &wire.RuleBatch{}
	for index := range count {
		batch.Operations = append(batch.Operations, &wire.RuleOperation{Id: strconv.Itoa(index), Rule: rule.CloneVT()})
	}
	return &wire.Write{Change: &wire.Write_Rules{Rules: batch}}
}

func newTotalWrite(amps int32) *wire.Write {
	return newRuleWrite(1, &wire.Rule{Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: &amps})
}

func TestLateTakeoverThrottlesOnlyOperatorsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWriteFixture(t)
		require.NoError(t, f.session.handleRequest(&wire.SessionRequest{ConfirmationNumber: 1, IsTakeoverLate: true}))
		for range 100 {
			require.True(t, f.isProposed(wire.Priority_PRIORITY_OPERATOR, newRuleWrite(1, nil)))
		}
		f.submitWrite(wire.Priority_PRIORITY_OPERATOR, newRuleWrite(100, nil))
		require.False(t, f.isProposed(wire.Priority_PRIORITY_OPERATOR, newRuleWrite(100, nil)))
	})
}

func TestLaggingControllerThrottlesOnlyRoutineWrites(t *testing.T) {
	const operator, utility, safety = wire.Priority_PRIORITY_OPERATOR, wire.Priority_PRIORITY_UTILITY, wire.Priority_PRIORITY_SAFETY
	synctest.Test(t, func(t *testing.T) {
		f := newWriteFixture(t)
		require.True(t, f.isProposed(utility, newRuleWrite(1000, nil)), "this write causes the lag")
		f.passTime(time.Second, false)
		f.passTime(time.Second, true)
		var first, last uint64
		for _, priority := range []wire.Priority{operator, utility} {
			var isProposed bool
			first, isProposed = f.submitWrite(priority, newRuleWrite(1000, nil))
			require.True(t, isProposed, "no tier uses up the rate of another")
			for range 50 {
				last, isProposed = f.submitWrite(priority, newRuleWrite(1000, nil))
				require.False(t, isProposed)
			}
		}
		for range 50 {
			require.True(t, f.isProposed(safety, newRuleWrite(1000, nil)))
			reading := &wire.Reading{DepotId: "north", CircuitId: "main", Amps: []int32{1, 1, 1}}
			require.True(t, f.isProposed(utility, &wire.Write{Change: &wire.Write_Reading{Reading: reading}}))
		}
		f.passTime(maxThrottleDelay+time.Second, true)
		require.Len(t, f.replies, f.requestCount)
		require.NotNil(t, f.replies[first+1], "a controller that always lags must not stop all writes")
		require.Nil(t, f.replies[last])

		// The controller freezes.
		f.passTime(recoveryDuration+time.Second, false)
		for range 50 {
			require.True(t, f.isProposed(operator, newRuleWrite(1000, nil)))
			f.applyLog()
		}
	})
}

func TestLagFromOperatorWritesRefusesNoUtilityWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWriteFixture(t)
		f.submitWrite(wire.Priority_PRIORITY_OPERATOR, newRuleWrite(1000, nil))
		f.passTime(time.Second, true)
		var last uint64
		for range 50 {
			last, _ = f.submitWrite(wire.Priority_PRIORITY_UTILITY, newRuleWrite(1000, nil))
		}
		f.passTime(maxThrottleDelay+time.Second, true)
		require.Len(t, f.replies, f.requestCount)
		require.NotNil(t, f.replies[last], "a utility write was refused as backpressure")
	})
}

func TestLagFromBatchesDelaysNoSingleWriteOfTheirTier(t *testing.T) {
	const operator = wire.Priority_PRIORITY_OPERATOR
	synctest.Test(t, func(t *testing.T) {
		f := newWriteFixture(t)
		f.submitWrite(operator, newRuleWrite(1000, nil))
		f.passTime(time.Second, false)
		f.passTime(time.Second, true)
		require.True(t, f.isProposed(operator, newRuleWrite(1000, nil)))
		require.False(t, f.isProposed(operator, newRuleWrite(1000, nil)))
		for range 2000 {
			require.True(t, f.isProposed(operator, newRuleWrite(1, nil)))
		}
	})
}

func TestBatchesThatAwaitTheApplierDelayNoSingleWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, proposedBytes := newWriteFixture(t), 0
		for write := newRuleWrite(1000, nil); f.isProposed(wire.Priority_PRIORITY_OPERATOR, write.CloneVT()); {
			proposedBytes += write.SizeVT()
		}
		require.Less(t, proposedBytes, 2*windowBytes, "a safety write waits for these")
		require.True(t, f.isProposed(wire.Priority_PRIORITY_OPERATOR, newRuleWrite(1, nil)))
	})
}

func TestLagIsTheAgeOfTheOldestUnappliedConfirmation(t *testing.T) {
	now := time.Now()
	log := confirmationLog{{1, now.Add(-3 * time.Second)}, {2, now.Add(-2 * time.Second)}, {5, now.Add(-time.Second)}}
	for appliedNumber, expected := range []time.Duration{0, 2 * time.Second, time.Second, time.Second, time.Second, 0} {
		require.Equal(t, expected, log.measureLag(uint64(appliedNumber), now), appliedNumber)
	}
}

func TestWritesOfTotalsEnterTheLogInOneEntryAtATime(t *testing.T) {
	for _, priority := range wire.Priorities {
		synctest.Test(t, func(t *testing.T) {
			f := newWriteFixture(t)
			require.True(t, f.isProposed(priority, newTotalWrite(100)))
			f.applyLog()
			require.True(t, f.isProposed(priority, newTotalWrite(101)))
			for amps := range int32(10) {
				require.False(t, f.isProposed(priority, newTotalWrite(amps)))
			}
			require.False(t, f.isProposed(priority, newRuleWrite(1, nil)), "a deletion divides the totals too")
			f.applyLog()
			require.Len(t, f.log.entries, 3, "the waiting writes share an entry")
			decoded := &wire.Entry{}
			require.NoError(t, decoded.UnmarshalVT(f.log.entries[2][proposalIDBytes:]))
			require.Len(t, decoded.Writes, 11)
			f.applyLog()
			for sequence := range uint64(12) {
				require.Greater(t, f.replies[sequence+2].GetVersion(), f.replies[sequence+1].GetVersion())
			}
			require.Zero(t, f.writes.term.proposer.lanes.backlogBytes)
		})
	}
}

func TestSingleWritesRegainTheirRateAfterABriefLag(t *testing.T) {
	const offeredBytesPerSecond = 8 * recoveryBytesPerSecond
	var limiter throttle
	now := time.Unix(1000, 0)
	measureAdmittedPercent := func(duration time.Duration) (percent int) {
		for range 100 {
			if now = now.Add(duration / 100); !limiter.isClosed(laneOperator, now) {
				limiter.chargeProposal(&proposal{entry: &wire.Entry{}, lane: laneOperator, sizeBytes: int(offeredBytesPerSecond * duration.Seconds() / 100)}, now)
				percent++
			}
		}
		return percent
	}
	measureAdmittedPercent(time.Second)
	limiter.throttleRanks(rankOperatorWrites, now, lagReportDuration)
	require.Less(t, measureAdmittedPercent(lagReportDuration), 5)
	require.Greater(t, measureAdmittedPercent(200*time.Millisecond), 95)

	limiter.throttleRanks(rankOperatorWrites, now, time.Second)
	measureAdmittedPercent(time.Second + 50*time.Millisecond)
	limiter.throttleRanks(rankOperatorWrites, now, lagReportDuration)
	measureAdmittedPercent(lagReportDuration)
	require.Less(t, measureAdmittedPercent(200*time.Millisecond), 20, "a lag that returns lowers the rate")
}

func TestWritesBelowTheirShareOvertakeTheirLane(t *testing.T) {
	var lanes laneSet
	proposals := []*proposal{{fragmentCount: 1}, {}, {isBelowShare: true}, {}, {isBelowShare: true}}
	for index, submitted := range proposals {
		submitted.lane, submitted.sizeBytes = laneOperator, index
		lanes.enqueueProposal(submitted)
	}
	require.Equal(t, []*proposal{proposals[0], proposals[2], proposals[4], proposals[1], proposals[3]}, lanes.queues[laneOperator])
}

func TestOneTokensFloodDelaysNoOtherToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newWriteFixture(t)
		sequence := uint64(1 << 20)
		submitWrite := func(tokenID string) uint64 {
			write := newRuleWrite(1, nil)
			write.TokenId, write.Priority = tokenID, wire.Priority_PRIORITY_OPERATOR
			sequence++
			f.writes.handleBatch(&wire.WriteRequests{Requests: []*wire.WriteRequest{{Sequence: sequence, Write: write}}})
			return sequence
		}
		f.passTime(timerInterval, true)
		for range 5000 {
			submitWrite("flood")
		}
		lastOfFlood, other := submitWrite("flood"), submitWrite("other")
		f.passTime(5*timerInterval, true)
		require.NotNil(t, f.replies[other])
		require.NotContains(t, f.replies, lastOfFlood)
		f.passTime(3*time.Second, true)
		require.False(t, f.writes.term.proposer.lanes.shares[laneOperator].all.HasTask("flood"))
	})
}

func TestNoWriteOvertakesAnEarlierOneOfItsToken(t *testing.T) {
	p := &proposer{}
	newWrites := func(tokenID string, count int) []*wire.ClientWrite {
		return slices.Repeat([]*wire.ClientWrite{{Write: &wire.Write{TokenId: tokenID}}}, count)
	}
	p.lanes.enqueueProposal(&proposal{lane: laneOperator, entry: &wire.Entry{Writes: slices.Concat(newWrites("flood", 100), newWrites("queued", 1))}})
	overtaking, ordered := p.splitByShare(laneOperator, slices.Concat(newWrites("queued", 1), newWrites("other", 1)))
	require.Equal(t, [][]*wire.ClientWrite{newWrites("other", 1), newWrites("queued", 1)}, [][]*wire.ClientWrite{overtaking, ordered})
}
