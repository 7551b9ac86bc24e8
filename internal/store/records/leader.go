package records

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// reportWindowBytes of reports take about 0.1 s to apply, and keep the applier busy while a commit takes as long. After a takeover
// the controllers report every charger, and all other commands would wait for seconds. See journal/fact-queues.md.
const reportWindowBytes = 256 << 10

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
	// reportWindow holds the bytes of the controllers' reports that are proposed and not applied.
	reportWindow *semaphore.Weighted
	// totals belongs to the goroutine of logTotalStates.
	totals eventlog.TotalWatch

	// mutex precedes the machine's.
	mutex sync.Mutex
	// entryCount includes the proposed entries. The log commits a prefix of a term's proposals, so they can be numbered in advance.
	entryCount uint64
	// formatVersion is that of the latest proposed entry.
	formatVersion uint32
	waiters       map[uint64]func([]*wire.RecordResult)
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
		group: g, number: number, entryCount: position.EntryCount, formatVersion: position.FormatVersion, reportWindow: semaphore.NewWeighted(reportWindowBytes),
		waiters: map[uint64]func([]*wire.RecordResult){}, leases: outbox.NewLeaseTable(time.Now()), streamNumbers: map[uint64]uint64{},
	}
	t.ctx, t.cancel = context.WithCancel(g.ctx)
	return t
}

// submitRequest returns a channel that gets the results of commands, unless the term ends first. It waits
// until reportBytes fit the window.
func (t *leaderTerm) submitRequest(
	ctx context.Context, stream clientStream, commands []*wire.RecordCommand, reportBytes int, isClosing bool,
) (<-chan []*wire.RecordResult, error) {
	weight := int64(min(reportBytes, reportWindowBytes))
	if weight > 0 { // Even a weight of 0 would wait for its turn.
		if err := t.reportWindow.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	results := make(chan []*wire.RecordResult, 1)
	err := t.submitCommands(stream, commands, isClosing, func(applied []*wire.RecordResult) { t.reportWindow.Release(weight); results <- applied })
	if err != nil {
		t.reportWindow.Release(weight)
	}
	return results, err
}

// submitCommands renews or ends the client's lease, and proposes commands. handleResults must not block.
func (t *leaderTerm) submitCommands(stream clientStream, commands []*wire.RecordCommand, isClosing bool, handleResults func([]*wire.RecordResult)) error {
	clusterVersion, retentionMicros := t.group.config.Control.GetClusterVersion(), t.group.config.Control.GetRetentionUnixMicros()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream.number < t.streamNumbers[stream.clientID] {
		return errStreamReplaced
	}
	t.streamNumbers[stream.clientID] = stream.number
	t.leases.RenewLease(stream.clientID, time.Now())
	if isClosing {
		defer t.leases.EndLease(stream.clientID)
	}
	if len(commands) == 0 {
		handleResults(nil)
		return nil
	}
	return t.proposeCommands(commands, clusterVersion, retentionMicros, handleResults)
}

// proposeCommands requires t.mutex.
func (t *leaderTerm) proposeCommands(commands []*wire.RecordCommand, clusterVersion uint32, retentionMicros int64, handleResults func([]*wire.RecordResult)) error {
	now := time.Now()
	t.formatVersion = recordstate.SelectFormatVersion(t.formatVersion, clusterVersion)
	entry := &wire.RecordEntry{
		FormatVersion: t.formatVersion, Term: t.number, Number: t.entryCount + 1, UnixMicros: now.UnixMicro(),
		BillingQuotaBytes: t.group.config.BillingQuotaBytes, Commands: commands,
	}
	if t.formatVersion > recordstate.FirstFormatVersion {
		entry.RetentionUnixMicros = max(retentionMicros, 1)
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
		return status.Errorf(codes.Unavailable, "propose: %v", err)
	}
	t.entryCount, t.waiters[entry.Number] = entry.Number, handleResults
	return nil
}

// These are half of a client's largest batch of reports. With more, the client may have a backlog.
const maxBackgroundCommandCount, maxBackgroundBytes = 64, 32 << 10

// getUrgency lets the owners' reports, which are most entries, share few fsyncs.
func getUrgency(commands []*wire.RecordCommand) replica.Urgency {
	isLarge := len(commands) > maxBackgroundCommandCount || (&wire.RecordRequests{Commands: commands}).SizeVT() > maxBackgroundBytes
	if isLarge || slices.ContainsFunc(commands, func(command *wire.RecordCommand) bool {
		return !command.IsOwnerReport() && command.GetAuditNumber() == 0
	}) {
		return replica.Routine
	}
	return replica.Background
}

func (t *leaderTerm) deliverResults(entryNumber uint64, results []*wire.RecordResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if waiter := t.waiters[entryNumber]; waiter != nil {
		waiter(results)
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
