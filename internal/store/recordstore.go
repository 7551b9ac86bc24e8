package store

import (
	"context"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/records"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	// newTokenTimeout is how long a follower may take to apply the creation of a token that an api node already knows.
	newTokenTimeout = 500 * time.Millisecond
	// recordMembersTimeout bounds each wait of a removal for the record group.
	recordMembersTimeout = 1500 * time.Millisecond
	recordPollInterval   = 20 * time.Millisecond
)

func (s *server) newRecordStore(config Config) *records.Store {
	return records.New(records.Config{
		Node: config.Node, Control: recordControl{s}, DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory,
		HeartbeatInterval: config.HeartbeatInterval, ElectionTimeout: config.ElectionTimeout, ReadClocks: config.ReadClocks,
	})
}

// recordControl implements records.Control.
type recordControl struct {
	*server
}

func (c recordControl) GetStatus() replica.Status {
	return c.replica.GetStatus()
}

func (c recordControl) GetRecordGroup() (group *wire.RecordGroup, leaderTerm uint64) {
	c.machine.mutex.RLock()
	defer c.machine.mutex.RUnlock()
	if c.machine.term != nil {
		leaderTerm = c.machine.term.number
	}
	return c.machine.state.GetRecordGroup(), leaderTerm
}

func (c recordControl) GetClusterVersion() uint32 {
	return readState(c.machine, (*state.State).GetClusterVersion)
}

func (c recordControl) CommitGroupChange(ctx context.Context, leaderTerm uint64, change *wire.RecordGroupChange) error {
	term, _ := c.machine.getTerm()
	if term == nil || term.number != leaderTerm {
		return errNotLeader
	}
	return term.commitEntry(ctx, &wire.Entry{RecordGroupChange: change})
}

// AuthorizeAdmin uses this member's state, so it refuses everybody while that may lack a revocation.
func (c recordControl) AuthorizeAdmin(ctx context.Context, caller *wire.Caller) (err error) {
	pollUntil(ctx, newTokenTimeout, func() bool {
		if err = c.replica.CheckReady(); err != nil {
			err = fmt.Errorf("%w: %w", records.ErrControlUnavailable, err)
		} else if refusal, _ := c.machine.checkCaller(caller, (*state.State).AuthorizeMembershipChange); refusal != nil {
			err = fmt.Errorf("token %s: %s", refusal.Value, refusal.Message)
		}
		return err == nil
	})
	return err
}

// pollUntil returns false if isDone has not held within timeout.
func pollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); {
		if time.Now().After(deadline) || wait.Sleep(ctx, recordPollInterval) != nil {
			return false
		}
	}
	return true
}

// removeMember keeps the replacement of a member from costing the record group its majority. It waits
// for that group, since the operator may stop the member as soon as the removal is answered.
func (s *server) removeMember(ctx context.Context, name string) (err error) {
	if !pollUntil(ctx, recordMembersTimeout, func() bool { err = s.records.CheckRemoval(name); return err == nil }) {
		return fmt.Errorf("%w: %w", replica.ErrInvalidChange, err)
	}
	if err := s.replica.RemoveMember(ctx, name); err != nil {
		return err
	}
	pollUntil(ctx, recordMembersTimeout, func() bool { return !s.records.IsVoter(name) })
	return nil
}
