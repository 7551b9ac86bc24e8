package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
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
	readinessInterval    = 100 * time.Millisecond
)

func (s *server) newRecordStore(config Config) *records.Store {
	return records.New(records.Config{
		Node: config.Node, Control: recordControl{s}, DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory,
		HeartbeatInterval: config.HeartbeatInterval, ElectionTimeout: config.ElectionTimeout, ReadClocks: config.ReadClocks, FileSystem: config.RecordFileSystem,
	})
}

// publishReplicaReadiness tells each of the member's two replicas whether the other is ready, until ctx ends.
func (s *server) publishReplicaReadiness(ctx context.Context) {
	for isLagging := false; wait.Sleep(ctx, readinessInterval) == nil; {
		if recordReplica := s.records.GetReplica(); recordReplica != nil {
			recordReplica.SetOtherReplicaReady(s.replica.CheckReady() == nil)
			isLagging = isRecordReplicaLagging(isLagging, recordReplica.GetStatus().Lag)
		}
		s.replica.SetOtherReplicaReady(s.records.IsReady() && !isLagging)
	}
}

// isRecordReplicaLagging holds from a lag at which a control leader could soon take the record store for down, until that has ended.
func isRecordReplicaLagging(wasLagging bool, lag time.Duration) bool {
	return lag > facts.StallTimeout*2/3 || wasLagging && lag > staleRecordsTimeout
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

func (c recordControl) GetRetentionUnixMicros() int64 {
	return readState(c.machine, (*state.State).GetRetentionUnixMicros)
}

func (c recordControl) IsRemoved(depotID, chargerID string, epoch uint64, unixMicros int64) bool {
	return readState(c.machine, func(s *state.State) bool { return s.IsRemoved(depotID, chargerID, epoch, unixMicros) })
}

func (c recordControl) ListRuleEnds(tier string, after *wire.RuleEndPosition) *wire.RuleEnds {
	return readState(c.machine, func(s *state.State) *wire.RuleEnds { return s.ListRuleEnds(tier, after) })
}

func (c recordControl) GetLatestAuditNumber() uint64 {
	return readState(c.machine, (*state.State).GetLatestAuditNumber)
}

// ListTotalStates holds the state for one total at a time, so that no write waits for all of them.
func (c recordControl) ListTotalStates() (states []*wire.DepotEvent) {
	for _, ruleID := range readState(c.machine, (*state.State).ListTotalIDs) {
		if event := readState(c.machine, func(s *state.State) *wire.DepotEvent { return s.DescribeTotal(ruleID) }); event != nil {
			states = append(states, event)
		}
	}
	return states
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
		} else {
			err = readState(c.machine, func(applied *state.State) error { return checkAdmin(applied, caller) })
		}
		return err == nil
	})
	return err
}

// checkAdmin returns records.ErrControlUnavailable instead of a refusal if applied may lack the token's creation.
func checkAdmin(applied *state.State, caller *wire.Caller) error {
	refusal := applied.AuthorizeMembershipChange(caller)
	switch {
	case refusal == nil:
		return nil
	case applied.GetRevision() < caller.GetVerifiedRevision():
		return fmt.Errorf("%w: the record store's leader has revision %d, and token %s needs revision %d",
			records.ErrControlUnavailable, applied.GetRevision(), caller.GetTokenId(), caller.GetVerifiedRevision())
	}
	return fmt.Errorf("token %s: %s", refusal.Value, refusal.Message)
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

// removeMember keeps the replacement of a member from costing the record group its majority. It succeeds only once
// that group has followed, since the operator may stop the member as soon as the removal is answered.
func (s *server) removeMember(ctx context.Context, name string) error {
	if !s.isLeaving(name) {
		// The probe waits for learners, and others may start meanwhile, so the check follows it too.
		for _, step := range []func(context.Context, string) error{s.checkRecordRemoval, s.replica.ProbeRemoval, s.checkRecordRemoval, s.replica.RemoveMember} {
			if err := step(ctx, name); err != nil {
				return err
			}
		}
	}
	if !pollUntil(ctx, recordMembersTimeout, func() bool { return !s.isLeaving(name) }) {
		return fmt.Errorf("member %s still votes in the record store", name)
	}
	return nil
}

func (s *server) checkRecordRemoval(ctx context.Context, name string) (err error) {
	if !pollUntil(ctx, recordMembersTimeout, func() bool { err = s.records.CheckRemoval(name); return err == nil }) {
		return fmt.Errorf("%w: %w", replica.ErrInvalidChange, err)
	}
	return nil
}

func (s *server) isLeaving(name string) bool {
	return slices.ContainsFunc(s.listLeavingMembers(), func(member *wire.Member) bool { return member.Name == name })
}

// listLeavingMembers returns the running members that the control group has removed, and the record group has not.
func (s *server) listLeavingMembers() (leaving []*wire.Member) {
	controlMembers := s.replica.GetStatus().Members
	for _, voter := range s.records.ListRunningVoters() {
		if !slices.ContainsFunc(controlMembers, func(member replica.MemberStatus) bool { return member.Name == voter.Name }) {
			leaving = append(leaving, &wire.Member{Name: voter.Name, Address: voter.Address, State: "removed", Version: voter.Version})
		}
	}
	return leaving
}
