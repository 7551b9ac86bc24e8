package records

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

var (
	errNotLeader      = status.Error(codes.Unavailable, "this member does not lead the record store")
	errStreamReplaced = status.Error(codes.Aborted, "the client has opened a later stream")
)

// leaderTerm is one term in which this member leads the record group.
type leaderTerm struct {
	group  *group
	number uint64
	ctx    context.Context
	cancel context.CancelFunc

	// mutex precedes the machine's.
	mutex sync.Mutex
	// entryCount includes the proposed entries. The log commits a prefix of a term's proposals, so they can be numbered in advance.
	entryCount uint64
	// formatVersion is that of the latest proposed entry.
	formatVersion uint32
	waiters       map[uint64]chan<- []*wire.RecordResult
	leases        *outbox.LeaseTable
	// streamNumbers has each client's latest stream.
	streamNumbers map[uint64]uint64
}

// clientStream identifies a call of Execute.
type clientStream struct {
	clientID, number uint64
}

func newLeaderTerm(g *group, number uint64) *leaderTerm {
	position := g.machine.getPosition()
	t := &leaderTerm{
		group: g, number: number, entryCount: position.EntryCount, formatVersion: position.FormatVersion,
		waiters: map[uint64]chan<- []*wire.RecordResult{}, leases: outbox.NewLeaseTable(time.Now()), streamNumbers: map[uint64]uint64{},
	}
	t.ctx, t.cancel = context.WithCancel(g.ctx)
	return t
}

// submitCommands renews or ends the client's lease, and proposes commands. The returned channel gets
// their results, unless the term ends first.
func (t *leaderTerm) submitCommands(stream clientStream, commands []*wire.RecordCommand, isClosing bool) (<-chan []*wire.RecordResult, error) {
	clusterVersion := t.group.config.Control.GetClusterVersion()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream.number < t.streamNumbers[stream.clientID] {
		return nil, errStreamReplaced
	}
	now := time.Now()
	t.streamNumbers[stream.clientID] = stream.number
	t.leases.RenewLease(stream.clientID, now)
	if isClosing {
		defer t.leases.EndLease(stream.clientID)
	}
	results := make(chan []*wire.RecordResult, 1)
	if len(commands) == 0 {
		close(results)
		return results, nil
	}
	t.formatVersion = recordstate.SelectFormatVersion(t.formatVersion, clusterVersion)
	entry := &wire.RecordEntry{
		FormatVersion: t.formatVersion, Term: t.number, Number: t.entryCount + 1, UnixMicros: now.UnixMicro(),
		BillingQuotaBytes: t.group.config.BillingQuotaBytes, Commands: commands,
	}
	t.group.machine.mutex.Lock()
	for _, command := range commands {
		t.group.machine.index.PrepareCommand(command.GetBilling(), t.leases, now)
	}
	t.group.machine.mutex.Unlock()
	data, err := entry.MarshalVT()
	if err == nil {
		err = t.group.replica.Propose(t.number, data, getUrgency(commands))
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "propose: %v", err)
	}
	t.entryCount, t.waiters[entry.Number] = entry.Number, results
	return results, nil
}

// maxBackgroundCommandCount is half of a client's largest batch of reports. With more, the client may have a backlog.
const maxBackgroundCommandCount = 64

// getUrgency lets the owners' reports, which are most entries, share few fsyncs.
func getUrgency(commands []*wire.RecordCommand) replica.Urgency {
	if len(commands) > maxBackgroundCommandCount || slices.ContainsFunc(commands, func(command *wire.RecordCommand) bool { return !command.IsOwnerReport() }) {
		return replica.Routine
	}
	return replica.Background
}

func (t *leaderTerm) deliverResults(entryNumber uint64, results []*wire.RecordResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if waiter := t.waiters[entryNumber]; waiter != nil {
		waiter <- results
		delete(t.waiters, entryNumber)
	}
}

func (t *leaderTerm) listOrphans(clientID uint64, limit int) []*wire.OrphanedQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return readIndex(t.group.machine, func(index *outbox.Index) []*wire.OrphanedQueue {
		return index.ListOrphans(clientID, limit, t.leases, time.Now())
	})
}
