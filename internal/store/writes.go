package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// maxUnsentReplyCount exceeds the number of writes that a storeclient has pending.
	maxUnsentReplyCount = 100_000
	// maxWritesPerEntry keeps an entry of single rule writes within the routine window.
	maxWritesPerEntry = 500
)

// writeStream is one lane of one api node. A reply is always definite. A write
// with an unknown outcome gets none; the stream ends and the client retries.
type writeStream struct {
	server  *server
	term    *leaderTerm
	cancel  context.CancelCauseFunc
	replies *outbox[*wire.WriteReply]
	sender  *stream.Sender[wire.WriteReplies]
}

func (s *server) Write(transport rpc.Store_WriteServer) error {
	term, err := s.requireLeader(transport.Context(), pki.RoleAPI)
	if err != nil {
		return err
	}
	if _, err := term.waitForProof(transport.Context()); err != nil {
		return err
	}
	ctx, cancel := term.bindContext(transport.Context())
	writes := &writeStream{server: s, term: term, cancel: cancel, replies: newOutbox[*wire.WriteReply](ctx, cancel, maxUnsentReplyCount)}
	writes.sender = stream.NewSender(transport, writes.takeReplies)
	s.runStream(ctx, cancel, func() error {
		for {
			batch, err := transport.Recv()
			if err != nil || ctx.Err() != nil {
				return err
			}
			writes.handleBatch(batch)
		}
	})
	return context.Cause(ctx)
}

func (w *writeStream) takeReplies() *wire.WriteReplies {
	if replies := w.replies.takeItems(); len(replies) > 0 {
		return &wire.WriteReplies{Replies: replies, IsOperatorLoad: w.term.proposer.isOperatorLoad.Load()}
	}
	return nil
}

func (w *writeStream) handleBatch(batch *wire.WriteRequests) {
	defer w.sender.Flush()
	var lanes [laneCount][]*wire.ClientWrite
	totalIDs := *w.term.totalIDs.Load()
	for _, request := range batch.Requests {
		write, refusal := w.server.prepareWrite(request.Write, w.term.proposer.addTimeZone)
		if refusal != nil {
			w.term.metrics.refusedWrites.Inc()
			w.replies.pushItems(1, &wire.WriteReply{Sequence: request.Sequence, Result: &wire.WriteResult{Refusal: refusal}})
			continue
		}
		write.ClientId, write.Sequence, write.OldestPendingSequence = batch.ClientId, request.Sequence, batch.OldestPendingSequence
		lane := getWriteLane(write.Write, write.Write.ChangesTotals(totalIDs))
		lanes[lane] = append(lanes[lane], write)
	}
	for lane := range laneCount {
		writesPerEntry := maxWritesPerEntry
		if lane.isBulk() || lane == laneOperatorBatch {
			writesPerEntry = 1
		}
		overtaking, ordered := w.term.proposer.splitByShare(lane, lanes[lane])
		for writes := range slices.Chunk(overtaking, writesPerEntry) {
			w.submitWrites(&proposal{isBelowShare: true}, writes, lane)
		}
		for writes := range slices.Chunk(ordered, writesPerEntry) {
			w.submitWrites(&proposal{changesTotals: lane.isBulk() && writes[0].Write.ChangesTotals(totalIDs)}, writes, lane)
		}
	}
}

// prepareWrite adds the checks that depend on this host's connections, clock and time zone database.
func (s *server) prepareWrite(write *wire.Write, checkTimeZone func(name string) error) (*wire.ClientWrite, *wire.Refusal) {
	prepared, refusal := state.PrepareWrite(write)
	if refusal != nil {
		return nil, refusal
	}
	s.addKeysInUse(write)
	if refusal := cmp.Or(s.checkDispute(write), s.checkCredentialWrite(write), state.CheckRulesOnLeader(write, s.readClock(), s.machine.runCheck)); refusal != nil {
		if write.DryRun {
			return nil, refusal
		}
		// Another transmission of the call may pass these checks, earlier or later, so the log must order them.
		prepared.Refusal = refusal
	}
	for _, depot := range write.GetTopology().GetPutDepots() {
		if checkTimeZone(depot.TimeZone) != nil {
			return nil, &wire.Refusal{
				Code: wire.Refusal_CODE_INVALID, Field: "time_zone", Value: depot.TimeZone,
				Message: "of depot " + depot.Id + " is not an IANA time zone",
			}
		}
	}
	return prepared, nil
}

// runCheck holds the state's lock for one operation at a time, so that a batch delays no entry.
func (m *machine) runCheck(check state.OperationCheck) *wire.Refusal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return check(m.state)
}

// submitWrites completes submitted.
func (w *writeStream) submitWrites(submitted *proposal, writes []*wire.ClientWrite, lane lane) {
	// What is left of full disks is for safety writes and the controllers.
	if lane.isRoutine() && w.term.proposer.log.LacksSpace() {
		w.handleFailure(writes, lane, replica.ErrOverloaded)
		return
	}
	submitted.entry = &wire.Entry{Writes: writes}
	submitted.handleEffects = func(effects *state.Effects) { w.replyWithResults(writes, effects.Results, lane) }
	submitted.handleFailure = func(err error) { w.handleFailure(writes, lane, err) }
	if err := w.term.proposer.submitProposal(submitted, lane); err != nil {
		w.handleFailure(writes, lane, err)
	}
}

func (w *writeStream) replyWithResults(writes []*wire.ClientWrite, results []*wire.WriteResult, lane lane) {
	replies, slab, acceptedCount := make([]*wire.WriteReply, 0, len(writes)), make([]wire.WriteReply, len(writes)), 0
	for index, result := range results {
		if result == nil {
			continue
		}
		if result.Refusal == nil {
			acceptedCount++
		} else {
			w.term.metrics.refusedWrites.Inc()
		}
		slab[index].Sequence, slab[index].Result = writes[index].Sequence, result
		replies = append(replies, &slab[index])
	}
	w.term.metrics.acceptedWrites[lane].Add(float64(acceptedCount))
	w.replies.pushItems(len(replies), replies...)
	w.term.replySenders = append(w.term.replySenders, w.sender)
}

func (w *writeStream) handleFailure(writes []*wire.ClientWrite, lane lane, err error) {
	if !errors.Is(err, replica.ErrOverloaded) {
		w.cancel(status.Errorf(codes.Unavailable, "propose: %v", err))
		return
	}
	w.term.metrics.overloadedWrites[lane].Add(float64(len(writes)))
	for _, write := range writes {
		w.replies.pushItems(1, &wire.WriteReply{Sequence: write.Sequence})
	}
	w.sender.Flush()
}
