package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

type tokenLease struct {
	revision  uint64
	expiresAt time.Time
}

// tokenLeaseTable has, for one term, an upper bound of each api node's lease of the tokens.
type tokenLeaseTable struct {
	mutex  sync.Mutex
	leases map[string]tokenLease
}

// newTokenLeaseTable assumes that the previous leader has just granted a lease to each expected api node.
func newTokenLeaseTable(expected []*wire.ExpectedNode, now time.Time) *tokenLeaseTable {
	table := &tokenLeaseTable{leases: map[string]tokenLease{}}
	for _, other := range expected {
		if other.Role == string(pki.RoleAPI) {
			table.recordRequest(other.Name, 0, now)
		}
	}
	return table
}

func (t *tokenLeaseTable) recordRequest(name string, revision uint64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leases[name] = tokenLease{revision, now.Add(wire.TokenLeaseDuration)}
}

func (t *tokenLeaseTable) listLeases(now time.Time) (leases []*wire.TokenLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.leases, func(_ string, lease tokenLease) bool { return !lease.expiresAt.After(now) })
	for _, name := range slices.Sorted(maps.Keys(t.leases)) {
		lease := t.leases[name]
		leases = append(leases, &wire.TokenLease{NodeName: name, Revision: lease.revision, RemainingMicros: lease.expiresAt.Sub(now).Microseconds()})
	}
	return leases
}

// RenewTokenLease records the lease before it reads the state, so a revocation is either in
// the grant's min_revision, or finds the lease in the table.
func (s *server) RenewTokenLease(ctx context.Context, request *wire.TokenLeaseRequest) (*wire.TokenLeaseGrant, error) {
	term, err := s.requireLeader(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	peer, err := node.GetPeer(ctx)
	if err != nil {
		return nil, err
	}
	// The next leader knows only the expected nodes.
	if !slices.ContainsFunc(readState(s.machine, (*state.State).ListExpectedNodes), func(other *wire.ExpectedNode) bool { return other.Name == peer.Name }) {
		presence, _ := s.presence.findNode(peer.Name)
		added := &wire.ExpectedNode{Name: peer.Name, Role: string(peer.Role), Version: presence.report.GetVersion()}
		if err := term.commitEntry(ctx, &wire.Entry{PutNodes: []*wire.ExpectedNode{added}}); err != nil {
			return nil, err
		}
	}
	term.tokenLeases.recordRequest(peer.Name, request.Revision, time.Now())
	if err := term.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return &wire.TokenLeaseGrant{MinRevision: term.directoryRevision.Load(), Leases: term.tokenLeases.listLeases(time.Now()), ClockMicros: s.readMonotonicMicros()}, nil
}

// readMonotonicMicros returns the store's clock without its steps back, or 0 before it has started.
func (s *server) readMonotonicMicros() int64 {
	return readState(s.machine, func(current *state.State) int64 {
		host, steady := s.replica.ReadClocks()
		clock := current.GetClockState()
		if !steady.IsKnown() || steady.Origin != clock.GetOrigin() {
			return 0
		}
		return current.ReadClock(steady.Read(host.BootMicros)).UnixMicros + clock.GetBackSumMicros()
	})
}
