package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The parameter types are exported because huma ignores unexported embedded structs.

// WriteParameters are the parameters of every write.
type WriteParameters struct {
	IdempotencyKey string `header:"Idempotency-Key" maxLength:"256" doc:"Retries of a write with the same key apply at most once"`
	CallTime       int64  `header:"Ampgrant-Call-Time" minimum:"0" doc:"Unix time in microseconds of a keyed write's first transmission. Once one transmission is refused, all are"`
	DryRun         bool   `query:"dry_run" doc:"Checks the write, reports its effect and changes nothing"`
}

const (
	// maxIdempotencyKeyLength is the maxLength of WriteParameters.IdempotencyKey.
	maxIdempotencyKeyLength = 256
	leaderlessTimeout       = 4600 * time.Millisecond
	leaderCheckInterval     = 100 * time.Millisecond
)

// writeStore submits write on behalf of caller. A refusal is a refusalError.
func (s *server) writeStore(ctx context.Context, caller *wire.Token, parameters WriteParameters, write *wire.Write) (*wire.WriteResult, error) {
	parameters.addCaller(write, caller)
	endDecoding(ctx)
	if batch := write.GetRules(); len(batch.GetOperations()) > 1 {
		releaseBatchTree(ctx, batch)
	}
	if write.Priority != wire.Priority_PRIORITY_SAFETY {
		var stop func()
		ctx, stop = s.cancelWithoutLeader(ctx)
		defer stop()
	}
	if err := s.admitWrite(ctx, caller, write); err != nil {
		if errors.Is(context.Cause(ctx), storeclient.ErrNotSaved) {
			return nil, storeclient.ErrNotSaved
		}
		return nil, err
	}
	if err := s.pauses.checkAbandoned(ctx); err != nil {
		return nil, err
	}
	class, startTime := getLimitedClass(write), time.Now()
	if !s.shedder.limiter.admitWrite(startTime, class, caller.Id) {
		return nil, errWriteLimited
	}
	result, err := s.store.Write(ctx, write)
	s.shedder.limiter.finishWrite(class, caller.Id, startTime, time.Now(), err == nil && result.Refusal == nil)
	switch err := cmp.Or(err, getRefusalError(result)); {
	case err != nil:
		return nil, err
	case write.DryRun:
		return result, reserveAnswer(ctx, result)
	}
	return result, nil
}

// addCaller completes write with the parameters, and with what follows from its caller.
func (p *WriteParameters) addCaller(write *wire.Write, caller *wire.Token) {
	write.TokenId, write.TokenFingerprint, write.DryRun = caller.Id, caller.GetFingerprint(), p.DryRun
	if !p.DryRun {
		write.IdempotencyKey, write.CallUnixMicros = p.IdempotencyKey, p.CallTime
	}
	write.Priority = choosePriority(caller, write)
}

func getRefusalError(result *wire.WriteResult) error {
	if result.GetRefusal() == nil {
		return nil
	}
	return refusalError{result.Refusal}
}

// cancelWithoutLeader ends a write that is older than leaderlessTimeout as soon as the node
// reaches no store leader. Its pacing would otherwise add to the store's timeout (P2).
func (s *server) cancelWithoutLeader(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(leaderlessTimeout, func() {
		for s.store.IsDirectoryFresh() {
			if wait.Sleep(ctx, leaderCheckInterval) != nil {
				return
			}
		}
		cancel(storeclient.ErrNotSaved)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// admitWrite never delays a safety write. A dry run was paced as a query.
func (s *server) admitWrite(ctx context.Context, caller *wire.Token, write *wire.Write) error {
	priority := write.Priority
	if write.DryRun {
		priority = wire.Priority_PRIORITY_OPERATOR
	}
	if !s.shedder.admitWrite(time.Now(), priority, s.gate.getBacklog(caller.Role)) && !s.shedder.limiter.isBelowShare(getLimitedClass(write), caller.Id) {
		return s.shedder.refuseAfterDelay(ctx)
	}
	if write.DryRun || !s.needsPacing(write) {
		return nil
	}
	return s.pacer.admitWrite(ctx, caller, estimateWriteCost(write, s.directory.getLatest()))
}

// needsPacing reports whether admitWrite may make a write wait for its token's budget.
func (s *server) needsPacing(write *wire.Write) bool {
	return write.Priority != wire.Priority_PRIORITY_SAFETY && estimateWriteCost(write, s.directory.getLatest()) != writeCost{}
}

// applyWrite is writeStore for a handler that responds with only the version.
func (s *server) applyWrite(ctx context.Context, caller *wire.Token, parameters WriteParameters, write *wire.Write) (*output[client.WriteResult], error) {
	result, err := s.writeStore(ctx, caller, parameters, write)
	switch {
	case err != nil:
		return nil, err
	case parameters.DryRun:
		return &output[client.WriteResult]{client.WriteResult{DryRun: true}}, nil
	}
	return &output[client.WriteResult]{client.WriteResult{Version: result.Version}}, nil
}

// readStore runs read on behalf of caller. A refusal is a refusalError.
func (s *server) readStore(ctx context.Context, caller *wire.Token, read *wire.Read) (*wire.ReadResult, error) {
	if hasStatusToken(caller) {
		return nil, newStatusTokenProblem()
	}
	endDecoding(ctx)
	read.TokenId, read.TokenFingerprint = caller.Id, caller.GetFingerprint()
	result, err := s.store.Read(ctx, read)
	switch {
	case err != nil:
		return nil, err
	case result.Refusal != nil:
		return nil, refusalError{result.Refusal}
	}
	return result, reserveAnswer(ctx, result)
}

// readDirectory returns the directory for a response that lists its entries.
func (s *server) readDirectory(ctx context.Context, caller *wire.Token) (*wire.Directory, error) {
	if _, refusal := s.authenticator.checkTokenInStore(ctx, caller); refusal != nil {
		return nil, refusal
	}
	entries := s.directory.getLatest().entries
	return entries, reserveAnswer(ctx, entries)
}

// convertAll returns a list that is never nil, so that JSON shows [] and not null.
func convertAll[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
