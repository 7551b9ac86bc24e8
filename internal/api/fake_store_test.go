package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const fakeBackupContent = "ampgrant-backup 3\n\x00backup\xff"

var fakeBackup = fmt.Sprintf("%s%s", fakeBackupContent, sha256.Sum256([]byte(fakeBackupContent)))

type storeFaults struct {
	// noQuorum fails reads and writes and stops the directory.
	noQuorum bool
	// directoryPaused holds back changes of the directory.
	directoryPaused bool
	overloaded      bool
	// lostReplyCount is how many writes are applied but report an unknown outcome.
	lostReplyCount int
	// afterRead runs after each read, without the mutex.
	afterRead func()
	// readResult replaces the result of every read.
	readResult *wire.ReadResult
	// minLeaseRevision and otherLeases go into each wire.TokenLeaseGrant.
	minLeaseRevision uint64
	otherLeases      []*wire.TokenLease
}

// fakeStore is the real state machine without replication, plus faults.
type fakeStore struct {
	t                testing.TB
	directoryChanged chan struct{}
	// billingStore is nil unless a test sets it.
	billingStore
	fakeEnergyStore
	fakeEventStore
	fakeSiteStore
	directWriteCount atomic.Int64

	mutex   sync.Mutex
	state   *state.State
	faults  storeFaults
	members []*wire.Member
}

func newFakeStore(t testing.TB, tokens []*wire.Token) *fakeStore {
	return &fakeStore{
		t:                t,
		directoryChanged: make(chan struct{}, 1),
		state:            state.New(tokens),
		members:          []*wire.Member{{Name: "store-1", Address: "127.0.0.1:1", Voter: true, Reachable: true}},
	}
}

func (s *fakeStore) setFaults(faults storeFaults) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faults = faults
	s.signalDirectory()
}

func (s *fakeStore) signalDirectory() {
	select {
	case s.directoryChanged <- struct{}{}:
	default:
	}
}

func (s *fakeStore) getRevision() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.GetRevision()
}

func (s *fakeStore) buildDirectory() *wire.Directory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.BuildDirectory(true)
}

func (s *fakeStore) applyCommand(command *wire.ControllerCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyLocked(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}})
}

func (s *fakeStore) applyLocked(entry *wire.Entry) *state.Effects {
	entry.FormatVersion, entry.UnixMicros = state.FormatVersion, time.Now().UnixMicro()
	effects, err := s.state.Apply(entry)
	if assert.NoError(s.t, err) && effects.DirectoryChanged {
		s.signalDirectory()
	}
	return effects
}

func (s *fakeStore) Write(_ context.Context, write *wire.Write) (*wire.WriteResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.faults.noQuorum:
		return nil, storeclient.ErrNotSaved
	case s.faults.overloaded && write.Priority != wire.Priority_PRIORITY_SAFETY:
		return nil, storeclient.ErrOverloaded
	}
	prepared, refusal := state.PrepareWrite(write.CloneVT())
	if refusal == nil {
		refusal = state.CheckRulesOnLeader(prepared.Write, time.Now(), func(check state.OperationCheck) *wire.Refusal { return check(s.state) })
	}
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}, nil
	}
	if write.DryRun {
		view := s.state.TakeView(&wire.Read{TokenId: write.TokenId, Query: &wire.Read_DryRun{DryRun: prepared.Write}})
		return view.Read(func() bool { return false }).DryRunResult.CloneVT(), nil
	}
	result := s.applyLocked(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).Results[0]
	if s.faults.lostReplyCount > 0 {
		s.faults.lostReplyCount--
		return nil, storeclient.ErrOutcomeUnknown
	}
	return result.CloneVT(), nil
}

func (s *fakeStore) StartWrite(write *wire.Write, handleResult func(*wire.WriteResult, error)) (cancel func(), err error) {
	s.directWriteCount.Add(1)
	go func() { handleResult(s.Write(context.Background(), write)) }()
	return func() {}, nil
}

func (s *fakeStore) FlushWrites() {}

func (s *fakeStore) Read(_ context.Context, read *wire.Read) (*wire.ReadResult, error) {
	s.mutex.Lock()
	result, faults := s.state.Read(read).Decode().CloneVT(), s.faults
	s.mutex.Unlock()
	if faults.noQuorum {
		return nil, storeclient.ErrUnavailable
	}
	if faults.afterRead != nil {
		faults.afterRead()
	}
	return cmp.Or(faults.readResult, result), nil
}

func (s *fakeStore) WatchDirectory(ctx context.Context, handle func(*wire.Directory)) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		if !s.faults.noQuorum && !s.faults.directoryPaused {
			handle(s.state.BuildDirectory(true))
		}
		s.mutex.Unlock()
		select {
		case <-s.directoryChanged:
		case <-ctx.Done():
		}
	}
}

func (s *fakeStore) IsOperatorLoad() bool {
	return false
}

func (s *fakeStore) IsDirectoryFresh() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.faults.noQuorum
}

func (s *fakeStore) RenewTokenLease(_ context.Context, revision uint64) (*wire.TokenLeaseGrant, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.faults.noQuorum {
		return nil, storeclient.ErrUnavailable
	}
	own := &wire.TokenLease{NodeName: "api-1", Revision: revision, RemainingMicros: wire.TokenLeaseDuration.Microseconds()}
	return &wire.TokenLeaseGrant{MinRevision: s.faults.minLeaseRevision, Leases: append([]*wire.TokenLease{own}, s.faults.otherLeases...), ClockMicros: time.Now().UnixMicro()}, nil
}

func (s *fakeStore) ListMembers(context.Context) ([]*wire.Member, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.members), nil
}

// GetClusterView has a leader that the node does not reach if the fault is noQuorum.
func (s *fakeStore) GetClusterView() storeclient.ClusterView {
	return storeclient.ClusterView{ReachableMemberCount: 1, HasLeader: true}
}

func (s *fakeStore) FetchLocalDirectory(context.Context) (*wire.Directory, error) {
	return nil, storeclient.ErrUnavailable
}

func (s *fakeStore) authorizeCaller(caller *wire.Caller) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if refusal := s.state.AuthorizeMembershipChange(caller); refusal != nil {
		return &storeclient.CallerError{Refusal: refusal}
	}
	return nil
}

func (s *fakeStore) ForgetNode(_ context.Context, caller *wire.Caller, _ string) error {
	return cmp.Or(s.authorizeCaller(caller), storeclient.ErrMembershipRefused)
}

func (s *fakeStore) FinalizeUpgrade(_ context.Context, caller *wire.Caller) (uint32, error) {
	return wire.Version, s.authorizeCaller(caller)
}

func (s *fakeStore) AddMember(_ context.Context, caller *wire.Caller, name, address string) error {
	if err := s.authorizeCaller(caller); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.members = append(s.members, &wire.Member{Name: name, Address: address})
	return nil
}

func (s *fakeStore) RemoveMember(_ context.Context, caller *wire.Caller, name string) error {
	if err := s.authorizeCaller(caller); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.members, func(member *wire.Member) bool { return member.Name == name })
	if index < 0 {
		return fmt.Errorf("%w: no member %s", storeclient.ErrMembershipRefused, name)
	}
	s.members = slices.Delete(s.members, index, index+1)
	return nil
}

func (s *fakeStore) Backup(_ context.Context, caller *wire.Caller, output io.Writer) error {
	if err := s.authorizeCaller(caller); err != nil {
		return err
	}
	_, err := io.WriteString(output, fakeBackup)
	if !s.IsDirectoryFresh() {
		return storeclient.ErrUnavailable
	}
	return err
}

func (s *fakeStore) ReadLog(_ context.Context, caller *wire.Caller, cursor *wire.LogCursor) (*wire.LogBatch, error) {
	batch := &wire.LogBatch{ClusterId: cursor.ClusterId}
	for _, index := range cursor.Indexes {
		batch.Ranges = append(batch.Ranges, &wire.LogRange{AfterIndex: index})
	}
	return batch, s.authorizeCaller(caller)
}
