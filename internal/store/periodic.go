package store

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// nodeUpdateInterval is how soon a new node becomes an expected one.
const nodeUpdateInterval = 100 * time.Millisecond

// commitEntry returns once the entry is applied. Its error is a gRPC status.
func (t *leaderTerm) commitEntry(ctx context.Context, entry *wire.Entry) error {
	applied := make(chan struct{})
	submitted := &proposal{entry: entry, handleEffects: func(*state.Effects) { close(applied) }}
	if err := t.proposer.submitProposal(submitted, laneControl); err != nil {
		return status.Errorf(codes.Unavailable, "propose: %v", err)
	}
	select {
	case <-applied:
		return nil
	case <-t.ctx.Done():
		return errNotLeader
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// proposePeriodically commits what buildEntry returns, unless that is nil, until the
// term ends. After a failure, the next entry makes up for the lost one.
func (t *leaderTerm) proposePeriodically(interval time.Duration, buildEntry func() *wire.Entry) {
	for wait.Sleep(t.ctx, interval) == nil {
		if entry := buildEntry(); entry != nil {
			_ = t.commitEntry(t.ctx, entry)
		}
	}
}

// startPeriodicProposals starts the leader's work that is not urgent.
func (s *server) startPeriodicProposals(term *leaderTerm) {
	start := func(interval time.Duration, buildEntry func() *wire.Entry) {
		s.goroutines.Go(func() { term.proposePeriodically(interval, buildEntry) })
	}
	s.goroutines.Go(func() { s.requestChecksums(term) })
	start(nodeUpdateInterval, s.buildNodeUpdate)
	start(nodeUpdateInterval, s.buildTicketSeedEntry)
	start(nodeUpdateInterval, s.buildNodeKeyEntry)
	start(siteContactInterval, func() *wire.Entry { return term.buildSiteContactEntry(&s.sites, time.Now()) })
	start(fleet.WorkInterval, term.buildWorkUpdate)
	s.goroutines.Go(func() { s.importVersion4Billing(term) })
}

// buildTicketSeedEntry returns nil unless the state needs a ticket seed.
func (s *server) buildTicketSeedEntry() *wire.Entry {
	if !readState(s.machine, (*state.State).NeedsTicketSeed) {
		return nil
	}
	seed := make([]byte, access.TicketSeedBytes)
	_, _ = rand.Read(seed) // It never returns an error.
	return &wire.Entry{TicketSeed: seed}
}

// buildNodeUpdate records new nodes and their versions.
func (s *server) buildNodeUpdate() *wire.Entry {
	entry := &wire.Entry{}
	expected := readState(s.machine, (*state.State).ListExpectedNodes)
	nodes := s.presence.listNodes(expected, time.Now())
	for _, node := range nodes {
		current := &wire.ExpectedNode{Name: node.Name, Role: node.Role, Version: node.Version}
		if !slices.ContainsFunc(expected, current.EqualVT) {
			entry.PutNodes = append(entry.PutNodes, current)
		}
	}
	if len(entry.PutNodes) == 0 {
		return nil
	}
	return entry
}

// countWorkLocked counts what an applied entry says about the work of controllers.
func (t *leaderTerm) countWorkLocked(entry *wire.Entry) {
	for _, write := range entry.DepotWrites {
		t.changeCounts[write.DepotId] += uint32(len(write.Records))
	}
}

// buildWorkUpdate ends a measurement interval.
func (t *leaderTerm) buildWorkUpdate() *wire.Entry {
	t.mutex.Lock()
	work := &wire.DepotWork{ChangeCounts: t.changeCounts}
	t.changeCounts = map[string]uint32{}
	t.mutex.Unlock()
	if len(work.ChangeCounts) == 0 && !readState(t.machine, (*state.State).HasDepotWork) {
		return nil
	}
	return &wire.Entry{DepotWork: work}
}
