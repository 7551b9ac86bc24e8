package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

// Propose queues data for the log without blocking and takes ownership of it.
// An accepted proposal is applied, in the order of the calls, unless
// OnLeadership first reports the end of this leadership; then its outcome is unknown.
// It returns ErrNotLeader unless term is that of the current leadership.
func (r *Replica) Propose(term uint64, data []byte, urgency Urgency) error {
	send, err := r.QueueProposal(term, data, urgency)
	if send != nil {
		send()
	}
	return err
}

// QueueProposal is Propose for a caller that holds a lock. If it starts a group commit, the caller
// must call send after unlocking, which encodes and sends the appends. Otherwise send is nil.
func (r *Replica) QueueProposal(term uint64, data []byte, urgency Urgency) (send func(), err error) {
	err = ErrNotLeader
	links := r.updateCore(func() {
		if err = r.core.Propose(term, data); err == nil {
			r.scheduleBatch(urgency)
		}
	}, nil)
	if len(links) == 0 {
		return nil, err
	}
	return func() { flushLinks(links) }, err
}

// ReadIndex returns once the state machine holds every write committed before
// the call. Concurrent calls share one quorum round. Only the leader answers.
func (r *Replica) ReadIndex(ctx context.Context) error {
	var round *readRound
	r.update(func() {
		number, err := r.core.RequestRead()
		if err != nil {
			return
		}
		if count := len(r.readRounds); count == 0 || r.readRounds[count-1].number != number {
			r.readRounds = append(r.readRounds, &readRound{number: number, done: make(chan struct{})})
		}
		round = r.readRounds[len(r.readRounds)-1]
	})
	if round == nil {
		return ErrNotLeader
	}
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// RequestSnapshot makes the node replace its log by a snapshot, once that has an entry.
func (r *Replica) RequestSnapshot() {
	r.update(r.core.RequestSnapshot)
}

// CheckReady returns nil if this node is a voter that knows a leader and has caught up, and otherwise says why not.
func (r *Replica) CheckReady() error {
	if problem := r.GetStatus().Problem; problem != "" {
		return errors.New(problem)
	}
	return nil
}

// GetStatus works on any node, with or without a leader.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetStatus()
}

// GetClusterID is much cheaper than GetStatus.
func (r *Replica) GetClusterID() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetClusterID()
}

// SetClientCounts takes ownership of counts. A leader hands over to a member that reaches
// more than twice as many clients of some role.
func (r *Replica) SetClientCounts(counts ClientCounts) {
	r.update(func() { r.core.SetClientCounts(counts) })
}

// SetOtherReplicaReady reports the state of the member's replica of the other Raft group. While that
// stays unready, a leader hands over to a member that has both.
func (r *Replica) SetOtherReplicaReady(isReady bool) {
	r.update(func() { r.core.SetOtherReplicaReady(isReady) })
}

// MarkSuperseded makes Run, and every later Open of the data, fail with ErrSuperseded.
func (r *Replica) MarkSuperseded(evidence string) {
	r.update(func() { r.stop(r.directory.MarkSuperseded(evidence)) })
}

// ReplayLog is Replay for a node that is running and still recovering.
func (r *Replica) ReplayLog(stateMachine StateMachine) error {
	r.mutex.Lock()
	snapshotIndex, entries, err := r.core.GetLog()
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return replayLog(r.directory, snapshotIndex, entries, stateMachine)
}

// AddMember adds a member, which becomes a learner when it starts and a voter
// when it has caught up. Only the leader accepts it. Repeating it is harmless.
func (r *Replica) AddMember(ctx context.Context, name, address string) error {
	return r.changeMembers(ctx, func() error { return r.core.AddMember(name, address) })
}

// ProbeRemoval is the wait and the checks of RemoveMember, without the removal.
func (r *Replica) ProbeRemoval(ctx context.Context, name string) error {
	var probe consensus.RemovalProbe
	return r.changeMembers(ctx, func() error { return r.core.ProbeRemoval(name, &probe) })
}

// RemoveMember removes a member. Only the leader accepts it; asked to remove
// itself, it transfers leadership and returns ErrNotLeader, so retry at the new leader.
func (r *Replica) RemoveMember(ctx context.Context, name string) error {
	if err := r.ProbeRemoval(ctx, name); err != nil {
		return err
	}
	wasMember := false
	return r.changeMembers(ctx, func() error {
		wasMember = wasMember || r.core.IsMember(name)
		err := r.core.RemoveMember(name)
		if err == nil && !wasMember {
			return fmt.Errorf("%w: there is no member %q", ErrInvalidChange, name)
		}
		return err
	})
}

// changeMembers repeats attempt, with the core locked, until it is decided.
func (r *Replica) changeMembers(ctx context.Context, attempt func() error) error {
	for {
		err := ErrNotLeader
		r.update(func() { err = attempt() })
		if !errors.Is(err, consensus.ErrChangePending) {
			return err
		}
		if wait.Sleep(ctx, r.coreConfig.GetTickInterval()) != nil {
			return ctx.Err()
		}
	}
}

// MeasureFailoverRoom returns how many bytes of routine proposals a leader should accept now, so that no follower
// that its successor would need falls further behind. It is math.MaxInt unless such a follower lags.
func (r *Replica) MeasureFailoverRoom() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetFailoverRoom()
}

// MeasureBurstRoom is MeasureFailoverRoom for large writes, and also limits them before any follower lags.
func (r *Replica) MeasureBurstRoom() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetBurstRoom()
}

// MeasureApplyRoom is MeasureFailoverRoom for the lags of the followers' state machines alone.
func (r *Replica) MeasureApplyRoom() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.GetApplyRoom()
}
