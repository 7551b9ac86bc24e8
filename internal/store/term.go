package store

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// timerInterval is the resolution of schedules and of controller timeouts.
const timerInterval = 10 * time.Millisecond

// The applier limits the store's throughput, so it wakes another thread to send more than maxInlineFlushCount
// messages, which take about 0.2 ms, or the effects of over maxInlineCommitBytes, which take as long to apply.
const (
	maxInlineFlushCount  = 8
	maxInlineCommitBytes = 16 << 10
)

var errNotLeader = status.Error(codes.Unavailable, "this store member is not the leader")

type termConfig struct {
	log               replicatedLog
	machine           *machine
	logger            *slog.Logger
	metrics           *metrics
	controllerTimeout time.Duration
	presence          *presenceTable
	clock             logClock
}

// leaderTerm holds everything that exists only while this member is the leader.
// When the term ends, so do its streams, with no reply for what was still pending:
// the outcome is unknown here, and the client learns it from the next leader.
type leaderTerm struct {
	termConfig
	number uint64
	ctx    context.Context
	cancel context.CancelCauseFunc

	proposer     *proposer
	liveness     *livenessTable
	tokenLeases  *tokenLeaseTable
	revisions    revisionLog
	siteContacts siteContactTable
	cpuUsages    cpuUsageTable
	// directoryRevision is the revision from which a directory has all changes.
	directoryRevision atomic.Uint64
	// clockMutex is held while a wire.ClockUpdate is decided and committed.
	clockMutex sync.Mutex
	// isTickPending is set while an entry of proposeTick awaits its commit.
	isTickPending atomic.Bool
	// totalIDs is the result of State.ListTotalIDs after the latest write of a total. A write stream
	// reads it without machine.mutex, which a large entry holds for long.
	totalIDs atomic.Pointer[[]string]
	// replySenders has the write streams with queued replies. It belongs to the applier.
	replySenders []*stream.Sender[wire.WriteReplies]
	// These two belong to the goroutine of runTimers.
	cutsPrunedAt, cutsMovedAt time.Time

	mutex sync.Mutex
	// sessions holds the streams that have had their complete update, by name.
	sessions map[string]*session
	// changeCounts is the wire.DepotWork of the current interval.
	changeCounts map[string]uint32
	// balanceAt is when the next step of a balancing is due, or zero.
	balanceAt time.Time
	// loadCheckedAt is when the controllers last changed, or their loads were last compared.
	loadCheckedAt time.Time
}

func newLeaderTerm(number uint64, config termConfig) *leaderTerm {
	ctx, cancel := context.WithCancelCause(context.Background())
	term := &leaderTerm{
		termConfig:    config,
		number:        number,
		ctx:           ctx,
		cancel:        cancel,
		proposer:      newProposer(config.log, number, config.clock, config.metrics),
		liveness:      newLivenessTable(config.controllerTimeout, time.Now()),
		tokenLeases:   newTokenLeaseTable(readState(config.machine, (*state.State).ListExpectedNodes), time.Now()),
		sessions:      map[string]*session{},
		changeCounts:  map[string]uint32{},
		loadCheckedAt: time.Now(),
	}
	term.totalIDs.Store(new(readState(config.machine, (*state.State).ListTotalIDs)))
	term.directoryRevision.Store(readState(config.machine, (*state.State).GetRevision))
	term.liveness.setRegistered(readState(config.machine, (*state.State).ListControllers), time.Now())
	term.liveness.inheritReports(config.presence, time.Now())
	term.inheritWaitingCuts()
	term.proposer.raiseClusterVersion(readState(config.machine, (*state.State).GetClusterVersion))
	for _, zone := range readState(config.machine, (*state.State).ListTimeZones) {
		if err := term.proposer.addTimeZone(zone); err != nil {
			config.logger.Error("time zone is unknown on this host; its UTC offset is not updated", "time_zone", zone, "error", err)
		}
	}
	return term
}

// bindContext returns a context that ends with requestCtx or with the term. The
// end of the term reaches it before the next entry is applied.
func (t *leaderTerm) bindContext(requestCtx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(t.ctx)
	context.AfterFunc(requestCtx, func() { cancel(status.FromContextError(requestCtx.Err()).Err()) })
	return ctx, cancel
}

// confirmLeadership returns once the state holds every write that was committed
// before the call.
func (t *leaderTerm) confirmLeadership(ctx context.Context) error {
	if err := t.log.ReadIndex(ctx); err != nil {
		return status.Errorf(codes.Unavailable, "confirm leadership: %v", err)
	}
	return context.Cause(t.ctx)
}

// publishEffectsLocked queues the output of an entry. The caller holds
// machine.mutex, so the streams get their messages in log order.
func (t *leaderTerm) publishEffectsLocked(applied *proposal, effects *state.Effects) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, session := range t.sessions {
		if update := effects.GetSessionUpdate(session.id); update != nil {
			session.queueUpdate(update)
		}
	}
	if effects.DirectoryChanged {
		t.directoryRevision.Store(t.machine.state.GetRevision())
	}
	t.countWorkLocked(applied.entry)
	if len(applied.entry.ControllerCommands) > 0 {
		t.scheduleBalanceLocked(applied.entry.ControllerCommands, effects)
		t.liveness.setRegistered(t.machine.state.ListControllers(), time.Now())
	}
	// A write can unregister a site too.
	if len(applied.entry.ControllerCommands) > 0 || effects.DirectoryChanged {
		for name, session := range t.sessions {
			if !t.machine.state.IsRegistered(session.id) {
				session.cancel(errSessionExpired)
				delete(t.sessions, name)
			}
		}
	}
	if applied.changesTotals {
		t.totalIDs.Store(new(t.machine.state.ListTotalIDs()))
	}
	if applied.handleEffects != nil {
		applied.handleEffects(effects)
	}
	t.proposer.finishProposal(applied)
}

// sendEffects sends what publishEffectsLocked has queued, first the updates, for which cuts wait.
func (t *leaderTerm) sendEffects(commitBytes int, applyStartTime time.Time) {
	t.mutex.Lock()
	sessions := slices.Collect(maps.Values(t.sessions))
	t.mutex.Unlock()
	replySenders := t.replySenders
	t.replySenders = nil
	send := func() {
		for _, session := range sessions {
			session.sender.Flush()
		}
		t.metrics.applyDurations.RecordDuration(time.Since(applyStartTime))
		for _, sender := range replySenders {
			sender.Flush()
		}
	}
	if len(sessions)+len(replySenders) > maxInlineFlushCount || commitBytes > maxInlineCommitBytes {
		go send()
	} else {
		send()
	}
}

// runTimers proposes what time alone causes, until the term ends.
func (t *leaderTerm) runTimers() {
	ticker := time.NewTicker(timerInterval)
	defer ticker.Stop()
	defer t.proposer.stop()
	for {
		t.proposeTick()
		t.expireControllers()
		t.proposeBalanceStep()
		t.proposeShareChange()
		t.proposer.measureLinks()
		t.proposer.releaseThrottled()
		select {
		case <-ticker.C:
		case <-t.ctx.Done():
			return
		}
	}
}

// proposeTick proposes an empty entry if the time or the UTC offsets that it
// carries may start or end a rule.
func (t *leaderTerm) proposeTick() {
	now := t.proposer.readClock()
	isDue := t.proposer.areOffsetsDue(now) ||
		readState(t.machine, func(s *state.State) bool { return s.IsScheduleDue(now.UnixMicro()) })
	if !isDue || t.isTickPending.Swap(true) {
		return
	}
	tick := &proposal{entry: &wire.Entry{}, handleEffects: func(*state.Effects) { t.isTickPending.Store(false) }}
	if t.proposer.submitProposal(tick, laneControl) != nil {
		t.isTickPending.Store(false)
	}
}

func (t *leaderTerm) expireControllers() {
	now := time.Now()
	t.liveness.extendByReports(t.presence, now)
	for _, id := range t.liveness.takeExpired(now) {
		t.logger.Warn("controller timed out; its depots move to the others", "controller", id.Name)
		t.metrics.controllerExpiries.Inc()
		t.proposer.prepareTakeover()
		// After a failure, takeExpired returns the controller again one timeout later.
		_ = t.proposer.submitProposal(t.newExpiry(id), laneControl)
	}
}

func newControllerProposal(action wire.ControllerCommand_Action, id state.ControllerID) *proposal {
	command := &wire.ControllerCommand{Action: action, Name: id.Name, Incarnation: id.Incarnation, MaxMovedChargerCount: balanceStepChargerCount}
	return &proposal{entry: &wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}}}
}
