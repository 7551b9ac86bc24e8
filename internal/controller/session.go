package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	// confirmationPeriod is also the period of the controller's heartbeat.
	confirmationPeriod = 50 * time.Millisecond
	// streamTimeout is the time without a confirmation after which a stream is replaced.
	streamTimeout   = 3 * time.Second
	minOpenInterval = 20 * time.Millisecond
	// minConfirmationSpacing is how long an extra confirmation waits for the one in flight.
	minConfirmationSpacing = 15 * time.Millisecond
)

var (
	errStreamStalled = errors.New("the store confirmed nothing within the stream timeout")
	errStreamDrained = errors.New("the site opens a new stream for its shutdown")
)

type sessionOpener interface {
	OpenSession(ctx context.Context) (storeclient.SessionStream, error)
}

// session keeps one stream to the store leader open.
type session struct {
	// openedAt precedes the current stream. It is set before the receiver starts.
	openedAt unit.Instant
	// watchdog ends the current stream. It is set before the receiver starts.
	watchdog *time.Timer
	// isOpenedInDrain is set if each request of the current stream asks for the drain. It is set before the receiver starts.
	isOpenedInDrain bool

	controller  *Controller
	store       sessionOpener
	incarnation uint64
	// revision is that of the last applied update. Only the receiver writes it.
	revision     uint64
	largeUpdates largeUpdates
	load         receiverLoad
	touched      depotBatch
	broadcast    wideBroadcast
	// startedDepots has the epochs that the current update has started.
	startedDepots []*depot
	// takeoverEndsAt is when late work counts as a lag again. Only the receiver uses it.
	takeoverEndsAt time.Duration
	largeWork      workSlots
	// sender is that of the latest stream. It is replaced under mutex.
	sender atomic.Pointer[stream.Sender[wire.SessionRequest]]

	mutex  sync.Mutex
	writes map[string]*wire.DepotWrite // The latest unsent write of each depot.
	pacer  writePacer
	// confirmations lists the requests of the current stream without an answer.
	// The stream timeout bounds its length.
	confirmations             []confirmation
	lastConfirmationNumber    uint64
	appliedConfirmationNumber uint64
	isTakeoverLate            bool
	needsConfirmation         bool
	isHeartbeatDue            bool
	confirmedAt               time.Duration
	isDraining                bool
	isHandingOver             bool
	isIsolated                bool
	// streamNumber is that of the first confirmation on the current stream, or 0.
	streamNumber uint64
	witnesses    reconciler.WitnessQueue
	// cancelStream is nil before the first stream.
	cancelStream context.CancelCauseFunc
}

type confirmation struct {
	number    uint64
	startedAt time.Duration
}

func newSession(controller *Controller, store sessionOpener) *session {
	s := &session{
		controller:  controller,
		store:       store,
		incarnation: rand.Uint64(),
		writes:      map[string]*wire.DepotWrite{},
		confirmedAt: -readinessTimeout,
	}
	s.pacer.flush = s.flush
	return s
}

func (s *session) run(ctx context.Context) {
	for {
		startedAt := time.Now()
		err := s.runStream(ctx)
		s.mutex.Lock()
		s.streamNumber = 0
		s.mutex.Unlock()
		if wait.Sleep(ctx, s.controller.periods.openInterval-time.Since(startedAt)) != nil {
			return
		}
		s.controller.config.Node.Logger.Info("store session interrupted", "error", err)
	}
}

func (s *session) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.mutex.Lock()
	s.cancelStream, s.isOpenedInDrain = cancel, s.isDraining
	s.mutex.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	s.openedAt = s.controller.readInstant()
	stream, err := s.store.OpenSession(ctx)
	if err != nil {
		return err
	}
	config := &s.controller.config
	open := &wire.SessionOpen{
		Name: config.Node.Name, Incarnation: s.incarnation, Address: config.AdvertisedAddress, Revision: s.revision,
		DepotRevisions: maps.Clone(s.largeUpdates.depotRevisions), Site: s.controller.site.getIdentity(),
	}
	s.watchdog = time.AfterFunc(s.controller.periods.streamTimeout, func() { cancel(errStreamStalled) })
	defer s.watchdog.Stop()
	s.replaceSender(stream, open)
	group.Go(func() error { return s.sendHeartbeats(ctx) })
	group.Go(func() error { return s.receiveUpdates(stream) })
	_ = group.Wait() // The context's cause is the first error of either loop or of the watchdog.
	return context.Cause(ctx)
}

// replaceSender makes transport the only stream that gets requests. The first one carries open.
func (s *session) replaceSender(transport storeclient.SessionStream, open *wire.SessionOpen) {
	var sender *stream.Sender[wire.SessionRequest]
	var request *wire.SessionRequest
	sender = stream.NewSender(transport, func() *wire.SessionRequest {
		for _, write := range request.GetWrites() { // The sender has encoded the previous request.
			authority.RecycleWrite(write)
		}
		request = nil
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// A write that an ended stream took now would never be answered or repeated.
		if s.sender.Load() != sender {
			return nil
		}
		if request = s.takeRequestLocked(); request != nil {
			request.Open, open = open, nil
		}
		return request
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmations, s.isHeartbeatDue = nil, true
	s.sender.Store(sender)
}

// flush sends what is due. It never waits for the store.
func (s *session) flush() {
	if sender := s.sender.Load(); sender != nil {
		sender.Flush()
	}
}

func (s *session) sendHeartbeats(ctx context.Context) error {
	ticker := time.NewTicker(s.controller.periods.confirmation)
	defer ticker.Stop()
	for {
		s.flush()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		s.controller.queueClosure()
		s.mutex.Lock()
		s.isHeartbeatDue = s.isHeartbeatDue || s.controller.site.takeHeartbeat(s.controller.readClock())
		s.mutex.Unlock()
	}
}

// takeRequestLocked returns what is due, or nil. An extra confirmation waits for the
// one in flight, so that a reconnect storm causes few rounds, but not for a distant store's whole round trip.
func (s *session) takeRequestLocked() *wire.SessionRequest {
	count := len(s.confirmations)
	isSpaced := count == 0 || s.controller.readClock()-s.confirmations[count-1].startedAt >= minConfirmationSpacing
	confirms := s.isHeartbeatDue || s.needsConfirmation && isSpaced
	if !confirms && (len(s.writes) == 0 || !s.pacer.admitWrites(s.controller.readClock())) {
		return nil
	}
	request := &wire.SessionRequest{Drain: s.isDraining || s.isIsolated, HandOver: s.isHandingOver, Writes: make([]*wire.DepotWrite, 0, len(s.writes))}
	request.Drain = request.Drain || s.controller.checkHealth() != nil
	for _, write := range s.writes {
		request.Writes = append(request.Writes, write)
	}
	clear(s.writes)
	if s.isHeartbeatDue {
		request.Witnesses = s.witnesses.TakeUnsent()
	}
	if confirms {
		s.lastConfirmationNumber++
		s.isHeartbeatDue, s.needsConfirmation, request.ConfirmationNumber = false, false, s.lastConfirmationNumber
		request.AppliedConfirmationNumber, request.IsTakeoverLate = s.appliedConfirmationNumber, s.isTakeoverLate
		request.CpuBusyPercent = s.controller.config.Node.Batching.GetBusyPercent()
		// S6: a confirmation counts from the moment it was started.
		s.confirmations = append(s.confirmations, confirmation{s.lastConfirmationNumber, s.controller.readClock()})
	}
	return request
}

// setIsolated hands the depots over while the controller reaches no gateway. A site's own gateway can only be late.
func (s *session) setIsolated(isIsolated bool) {
	isIsolated = isIsolated && s.controller.site == nil
	defer s.flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIsolated != isIsolated {
		s.controller.config.Node.Logger.Warn("contact with gateways changed", "is_isolated", isIsolated)
		s.isIsolated, s.needsConfirmation = isIsolated, true
	}
}

// getStreamNumber returns 0 until the store has confirmed a request on the current stream.
func (s *session) getStreamNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streamNumber
}

func (s *session) receiveUpdates(stream storeclient.SessionStream) error {
	defer s.controller.abandonUpdates()
	var assembler wire.SessionAssembler
	for {
		s.load.startWaiting(s.controller.readClock())
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		inlineBudget := s.load.startWorking(s.controller.readClock())
		if len(message.DeferredParts) > 0 {
			if err := s.largeUpdates.addParts(message.DeferredParts); err != nil {
				return err
			}
			s.watchdog.Reset(s.controller.periods.streamTimeout) // On a full link, confirmations take turns with the parts.
			continue
		}
		if message.EarlyUpdate != nil {
			s.receiveEarlyUpdate(message.EarlyUpdate)
			continue
		}
		update, err := assembler.AddMessage(message)
		if err != nil {
			return err
		}
		if update == nil {
			// No confirmation can overtake a large update on a slow link.
			s.watchdog.Reset(s.controller.periods.streamTimeout)
			continue
		}
		receivedAt := s.controller.readClock()
		s.controller.health.updateStartedAt.Store(int64(receivedAt))
		s.controller.timeline.RecordAges(s.openedAt, update.RevisionAges)
		if update.Complete {
			s.expectLateWork()
		}
		s.controller.applyUpdate(update, inlineBudget)
		s.revision = max(s.revision, update.Revision)
		s.controller.handleSiteUpdate(update)
		if startedAt, isKnown := s.resolveConfirmation(update.ConfirmationNumber); isKnown {
			s.watchdog.Reset(s.controller.periods.streamTimeout)
			s.controller.site.recordStoreClock(update.Clock, startedAt, s.controller.readClock())
			s.controller.timeline.RecordConfirmation(unit.Instant(startedAt), unit.Revision(update.ConfirmedRevision))
			s.controller.applyConfirmation(unit.Instant(startedAt), update)
			s.flush()
		}
		s.controller.health.updateStartedAt.Store(0)
		s.controller.metrics.updateDurations.RecordDuration(s.controller.readClock() - receivedAt)
	}
}

// recordProgress restarts the timeouts of an update that moves many depots. Were they
// to expire, the store would give all depots to a controller that then needs longer still.
func (s *session) recordProgress() {
	if s.watchdog != nil {
		s.watchdog.Reset(s.controller.periods.streamTimeout)
		s.controller.health.updateStartedAt.Store(int64(s.controller.readClock()))
	}
}

func (s *session) resolveConfirmation(number uint64) (startedAt time.Duration, isKnown bool) {
	if number == 0 {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := slices.IndexFunc(s.confirmations, func(c confirmation) bool { return c.number == number })
	if position < 0 {
		return 0, false
	}
	now := s.controller.readClock()
	isLate := s.largeUpdates.isOverdue(now) || s.controller.health.areStepsLate.Load()
	s.confirmedAt, s.isTakeoverLate = s.confirmations[position].startedAt, isLate && now < s.takeoverEndsAt
	if !isLate || s.isTakeoverLate {
		s.appliedConfirmationNumber = number
	}
	roundTrip := s.controller.readClock() - s.confirmedAt
	s.pacer.recordRoundTrip(roundTrip)
	s.controller.metrics.confirmationDurations.RecordDuration(roundTrip)
	s.streamNumber = cmp.Or(s.streamNumber, number)
	s.confirmations = slices.Delete(s.confirmations, 0, position+1)
	return s.confirmedAt, true
}

func (s *session) queueWrite(write *wire.DepotWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writes[write.DepotId] = write
}

func (s *session) requestConfirmation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsConfirmation = true
}

// requestMove asks the store to move the depots away. flag is &s.isDraining or &s.isHandingOver.
func (s *session) requestMove(flag *bool) {
	s.mutex.Lock()
	*flag = true
	s.mutex.Unlock()
	s.requestConfirmation()
	s.flush()
}

// reopenForDrain replaces the current stream by one that asks for the drain from its registration on.
func (s *session) reopenForDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining = true; s.cancelStream != nil {
		s.cancelStream(errStreamDrained)
	}
}

func (s *session) getConfirmationAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.readClock() - s.confirmedAt
}
