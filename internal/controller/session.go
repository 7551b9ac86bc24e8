package controller

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	// confirmationPeriod is also the period of the controller's heartbeat.
	confirmationPeriod = 50 * time.Millisecond
	// requestInterval lets writes accumulate after a request. No cut waits for a write.
	requestInterval = time.Millisecond
	// streamTimeout is the time without a confirmation after which a stream is replaced.
	streamTimeout = 3 * time.Second
	reopenDelay   = 20 * time.Millisecond
)

var errStreamStalled = errors.New("the store confirmed nothing within the stream timeout")

type sessionOpener interface {
	OpenSession(ctx context.Context) (storeclient.SessionStream, error)
}

// session keeps one stream to the store leader open.
type session struct {
	controller  *Controller
	store       sessionOpener
	incarnation uint64
	wakeSender  chan struct{}
	// revision is that of the last applied update. Only the receiver writes it.
	revision uint64

	mutex  sync.Mutex
	writes map[string]*wire.DepotWrite // The latest unsent write of each depot.
	// confirmations lists the requests of the current stream without an answer.
	// The stream timeout bounds its length.
	confirmations          []confirmation
	lastConfirmationNumber uint64
	needsConfirmation      bool
	confirmedAt            time.Duration
	isDraining             bool
	isIsolated             bool
	// streamNumber is that of the first confirmation on the current stream, or 0.
	streamNumber uint64
}

type confirmation struct {
	number    uint64
	startedAt time.Duration
}

func newSession(controller *Controller, store sessionOpener) *session {
	return &session{
		controller:  controller,
		store:       store,
		incarnation: rand.Uint64(),
		wakeSender:  make(chan struct{}, 1),
		writes:      map[string]*wire.DepotWrite{},
		confirmedAt: -readinessTimeout,
	}
}

func (s *session) run(ctx context.Context) {
	for {
		err := s.runStream(ctx)
		s.mutex.Lock()
		s.streamNumber = 0
		s.mutex.Unlock()
		if wait.Sleep(ctx, reopenDelay) != nil {
			return
		}
		s.controller.config.Node.Logger.Info("store session interrupted", "error", err)
	}
}

func (s *session) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	group, ctx := errgroup.WithContext(ctx)
	stream, err := s.store.OpenSession(ctx)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.confirmations = nil
	s.mutex.Unlock()
	config := &s.controller.config
	open := &wire.SessionOpen{
		Name: config.Node.Name, Incarnation: s.incarnation, Address: config.AdvertisedAddress, Revision: s.revision,
	}
	watchdog := time.AfterFunc(streamTimeout, func() { cancel(errStreamStalled) })
	defer watchdog.Stop()
	group.Go(func() error { return s.sendRequests(ctx, stream, open) })
	group.Go(func() error { return s.receiveUpdates(stream, watchdog) })
	_ = group.Wait() // The context's cause is the first error of either loop or of the watchdog.
	return context.Cause(ctx)
}

func (s *session) sendRequests(ctx context.Context, stream storeclient.SessionStream, open *wire.SessionOpen) error {
	ticker := time.NewTicker(confirmationPeriod)
	defer ticker.Stop()
	for isPeriodic := true; ; open = nil {
		if request := s.takeRequest(isPeriodic); request != nil {
			request.Open = open
			if err := stream.Send(request); err != nil {
				return err
			}
			time.Sleep(requestInterval)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			isPeriodic = true
		case <-s.wakeSender:
			isPeriodic = false
		}
	}
}

// takeRequest returns what is due, or nil. An extra confirmation waits for the
// one in flight, so a reconnect storm causes one round at a time.
func (s *session) takeRequest(isPeriodic bool) *wire.SessionRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	confirms := isPeriodic || s.needsConfirmation && len(s.confirmations) == 0
	if !confirms && len(s.writes) == 0 {
		return nil
	}
	request := &wire.SessionRequest{Drain: s.isDraining || s.isIsolated, Writes: make([]*wire.DepotWrite, 0, len(s.writes))}
	request.Drain = request.Drain || s.controller.checkHealth() != nil
	for _, write := range s.writes {
		request.Writes = append(request.Writes, write)
	}
	clear(s.writes)
	if confirms {
		s.lastConfirmationNumber++
		s.needsConfirmation, request.ConfirmationNumber = false, s.lastConfirmationNumber
		// S6: a confirmation counts from the moment it was started.
		s.confirmations = append(s.confirmations, confirmation{s.lastConfirmationNumber, s.controller.readClock()})
	}
	return request
}

// setIsolated hands the depots over while the controller reaches no gateway.
func (s *session) setIsolated(isIsolated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIsolated != isIsolated {
		s.controller.config.Node.Logger.Warn("contact with gateways changed", "is_isolated", isIsolated)
		s.isIsolated, s.needsConfirmation = isIsolated, true
		wait.Notify(s.wakeSender)
	}
}

// getStreamNumber returns 0 until the store has confirmed a request on the current stream.
func (s *session) getStreamNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streamNumber
}

func (s *session) receiveUpdates(stream storeclient.SessionStream, watchdog *time.Timer) error {
	var urgent, routine depotBatch
	var assembler wire.SessionAssembler
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		update, err := assembler.AddMessage(message)
		if err != nil {
			return err
		}
		if update == nil {
			// No confirmation can overtake a large update on a slow link.
			watchdog.Reset(streamTimeout)
			continue
		}
		s.controller.health.updateStartedAt.Store(int64(s.controller.readClock()))
		s.controller.applyUpdate(update, &urgent, &routine)
		s.revision = max(s.revision, update.Revision)
		if startedAt, isKnown := s.resolveConfirmation(update.ConfirmationNumber); isKnown {
			watchdog.Reset(streamTimeout)
			s.controller.timeline.RecordConfirmation(unit.Instant(startedAt), unit.Revision(update.ConfirmedRevision))
			s.controller.applyConfirmation(unit.Instant(startedAt), unit.StoreTime(update.UnixMicros))
		}
		s.controller.health.updateStartedAt.Store(0)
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
	s.confirmedAt = s.confirmations[position].startedAt
	s.streamNumber = cmp.Or(s.streamNumber, number)
	s.confirmations = slices.Delete(s.confirmations, 0, position+1)
	if s.needsConfirmation {
		wait.Notify(s.wakeSender)
	}
	return s.confirmedAt, true
}

func (s *session) queueWrite(write *wire.DepotWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writes[write.DepotId] = write
	wait.Notify(s.wakeSender)
}

func (s *session) requestConfirmation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsConfirmation = true
	wait.Notify(s.wakeSender)
}

func (s *session) requestDrain() {
	s.mutex.Lock()
	s.isDraining = true
	s.mutex.Unlock()
	s.requestConfirmation()
}

func (s *session) getConfirmationAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.readClock() - s.confirmedAt
}
