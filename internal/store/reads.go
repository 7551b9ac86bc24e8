package store

import (
	"context"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// queryWaitTimeout leaves a query that gets its turn the rest of the client's 4.5 s.
const queryWaitTimeout = 3 * time.Second

var errTooManyQueries = status.Error(codes.ResourceExhausted, "too many queries are waiting")

// queryLimiters keep most processors free for the log and the sessions.
type queryLimiters struct {
	// wideRules serves the status of a fleet or label rule, which must not wait for scans.
	wideRules, scans *fair.Limiter
}

func newQueryLimiters() queryLimiters {
	slotCount := max(runtime.GOMAXPROCS(0)/4, 1)
	return queryLimiters{
		wideRules: fair.NewLimiter(fair.Config{SlotCount: slotCount}),
		scans:     fair.NewLimiter(fair.Config{SlotCount: slotCount, Share: 0.1, Burst: time.Second, MaxDelay: queryWaitTimeout / 2}),
	}
}

// Read holds the state's lock only for a lookup, or to take a view. It does not
// propose a dry run.
func (s *server) Read(ctx context.Context, read *wire.Read) (*wire.ReadResult, error) {
	if err := s.requireCurrentState(ctx); err != nil {
		return nil, err
	}
	if result := readState(s.machine, func(current *state.State) *wire.ReadResult { return current.ReadIfCheap(read) }); result != nil {
		return result, nil
	}
	limiter := s.queries.scans
	if read.GetRuleId() != "" {
		limiter = s.queries.wideRules
	}
	waitCtx, cancel := context.WithTimeout(ctx, queryWaitTimeout)
	defer cancel()
	release, err := limiter.Acquire(waitCtx, read.TokenId)
	if err != nil {
		return nil, errTooManyQueries
	}
	defer release()
	if write := read.GetDryRun(); write != nil {
		if _, refusal := s.prepareWrite(write, checkTimeZone); refusal != nil {
			return &wire.ReadResult{DryRunResult: &wire.WriteResult{Refusal: refusal}}, nil
		}
	}
	result, err := s.readView(ctx, read)
	if err != nil {
		return nil, err
	} else if result == nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	s.markKeysInUse(result.Recovery)
	// The wait keeps the limiter's slot, so that tokens share the memory as fairly as the processors.
	if node.ReserveResponse(ctx, result.SizeVT()) != nil {
		return nil, errTooManyQueries
	}
	return result, nil
}

// readView returns nil if ctx has ended.
func (s *server) readView(ctx context.Context, read *wire.Read) (*wire.ReadResult, error) {
	if state.NeedsRecords(read) {
		return s.readRecords(ctx, read)
	}
	view := s.machine.takeView(read)
	if read.GetDryRun() != nil || read.GetBudgets() != nil {
		view.AdvanceClock(s.readClock().UnixMicro())
	}
	return view.Read(func() bool { return ctx.Err() != nil }), nil
}

func checkTimeZone(name string) error {
	_, err := time.LoadLocation(name)
	return err
}

func (m *machine) takeView(read *wire.Read) *state.View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.TakeView(read)
}
