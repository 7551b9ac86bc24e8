package store

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// callerCheck authorizes an operation that is neither a write nor a read of the state machine.
type callerCheck func(*state.State, *wire.Caller) *wire.Refusal

// authorizeCaller runs check on a state that has every acknowledged revocation. A refusal is a detail of
// the error. The returned context ends with ctx or once check fails, since a change of membership
// may wait for another.
func (s *server) authorizeCaller(ctx context.Context, caller *wire.Caller, check callerCheck) (context.Context, error) {
	if err := s.requireCurrentState(ctx); err != nil {
		return nil, err
	}
	refusal, changed := s.machine.checkCaller(caller, check)
	if refusal != nil {
		detailed, err := status.New(codes.PermissionDenied, refusal.Message).WithDetails(refusal)
		if err != nil {
			return nil, err
		}
		return nil, detailed.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	s.goroutines.Go(func() {
		defer cancel()
		for refusal == nil {
			select {
			case <-changed:
				refusal, changed = s.machine.checkCaller(caller, check)
			case <-ctx.Done():
				return
			}
		}
	})
	return ctx, nil
}

// checkCaller also returns a channel that is closed once the result may have changed.
func (m *machine) checkCaller(caller *wire.Caller, check callerCheck) (*wire.Refusal, <-chan struct{}) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return check(m.state, caller), m.directoryChanged
}
