package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// maxSessionWeight bounds the unsent depot updates, rules and records of a stream.
// A controller that falls further behind resumes from a complete update.
const maxSessionWeight = 500_000

// maxConfirmationRoundCount rounds of a stream overlap. Between distant members, one lasts longer than the period of the requests.
const maxConfirmationRoundCount = 4

var (
	errSessionExpired  = status.Error(codes.Aborted, "the controller is no longer registered")
	errSessionReplaced = status.Error(codes.Aborted, "the controller has opened another session")
)

// session is one controller's stream. Updates and confirmations share its outbox,
// so a confirmation follows every change that was applied before it (S6, S9).
type session struct {
	id           state.ControllerID
	peer         pki.Peer
	term         *leaderTerm
	transport    rpc.Store_SessionServer
	ctx          context.Context
	cancel       context.CancelCauseFunc
	outbox       *outbox[*wire.SessionUpdate]
	sender       *stream.Sender[wire.SessionUpdate]
	largeUpdates *deferredQueue
	// roundTrip is that of the network when the stream opened.
	roundTrip time.Duration

	// attached is closed once the complete update is in the outbox.
	attached               chan struct{}
	requestedConfirmation  atomic.Uint64
	hasConfirmationRequest chan struct{}
	// These three belong to the receiver. appliedNumber is the highest wire.SessionRequest.AppliedConfirmationNumber.
	appliedNumber  uint64
	proposedAction wire.ControllerCommand_Action
	handedOverAt   time.Time
	queue          sessionQueue

	confirmationsMutex sync.Mutex
	confirmations      confirmationLog
	confirmedNumber    uint64
}

func (s *server) Session(transport rpc.Store_SessionServer) error {
	term, err := s.requireLeader(transport.Context(), pki.RoleController, pki.RoleSite)
	if err != nil {
		return err
	}
	first, err := transport.Recv()
	if err != nil {
		return err
	}
	session, err := term.openSession(transport, first.Open, first.Drain)
	if err != nil {
		return err
	}
	loops := slices.Repeat([]func() error{session.confirmRequests}, maxConfirmationRoundCount)
	loops = append(loops, func() error { session.largeUpdates.sendParts(session.ctx, session.sender.Flush); return nil })
	s.runStream(session.ctx, session.cancel, append(loops, func() error { return session.receiveRequests(first) })...)
	term.detachSession(session, transport.Context().Err() != nil)
	return context.Cause(session.ctx)
}

// openSession proposes the controller's registration, which changes nothing for a
// known incarnation. Its commit proves that the complete update is current.
func (t *leaderTerm) openSession(transport rpc.Store_SessionServer, open *wire.SessionOpen, isDraining bool) (*session, error) {
	peer, err := node.GetPeer(transport.Context())
	id := state.ControllerID{Name: open.GetName(), Incarnation: open.GetIncarnation()}
	switch {
	case err != nil:
		return nil, err
	case id.Name != peer.Name:
		return nil, status.Errorf(codes.PermissionDenied, "open.name %q differs from the certificate's name %q", id.Name, peer.Name)
	case open.GetRevision() > readState(t.machine, (*state.State).GetRevision):
		return nil, status.Errorf(codes.FailedPrecondition,
			"open.revision %d exceeds the store's; if the store was created anew or rolled back on purpose, restart the controller", open.GetRevision())
	case t.liveness.hasOtherLiveIncarnation(id, time.Now()):
		return nil, status.Errorf(codes.AlreadyExists, "another process is running as controller %q", id.Name)
	}
	t.liveness.recordOpening(id, time.Now())
	t.liveness.setRoundTrip(id, stream.GetRoundTrip(transport.Context()))
	ctx, cancel := t.bindContext(transport.Context())
	opened := &session{
		id: id, peer: peer, term: t, transport: transport, ctx: ctx, cancel: cancel,
		outbox:                 newOutbox[*wire.SessionUpdate](ctx, cancel, maxSessionWeight),
		roundTrip:              stream.GetRoundTrip(transport.Context()),
		largeUpdates:           newDeferredQueue(),
		attached:               make(chan struct{}),
		hasConfirmationRequest: make(chan struct{}, 1),
	}
	opened.queue.window = stream.NewWindow(transport.Context(), opened.isSite())
	opened.sender = stream.NewSender(transport, opened.takeMessage)
	registration := newControllerProposal(wire.ControllerCommand_ACTION_REGISTER, id)
	registration.entry.ControllerCommands[0].Address = open.Address
	registration.entry.ControllerCommands[0].IsDraining = isDraining
	if opened.isSite() {
		err = opened.admitSite(open, registration.entry.ControllerCommands[0])
	} else {
		err = t.waitForAdmission(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	// Distant gateways need five round trips to learn of a new controller and connect to it, for which moved depots would wait.
	registration.entry.ControllerCommands[0].DefersBalancing = t.presence.hasDistantNode() || t.liveness.isAwaitingControllers(time.Now())
	registration.handleEffects = func(*state.Effects) { t.attachSessionLocked(opened, open) }
	return opened, opened.submitProposal(registration)
}

// waitForAdmission also counts the session's opening as a request, because the commit of
// its registration may take longer than what remains of the controller's timeout.
func (t *leaderTerm) waitForAdmission(ctx context.Context, id state.ControllerID) error {
	for {
		t.liveness.recordRequest(id, time.Now())
		if !t.liveness.isReadmissionDelayed(id, time.Now()) && t.isClockVerified() && t.canAssignDepots() {
			return nil
		}
		if wait.Sleep(ctx, timerInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

func (t *leaderTerm) attachSessionLocked(opened *session, open *wire.SessionOpen) {
	if opened.ctx.Err() != nil {
		return
	}
	if previous := t.sessions[opened.id.Name]; previous != nil {
		previous.cancel(errSessionReplaced)
	}
	t.sessions[opened.id.Name] = opened
	t.liveness.recordRequest(opened.id, time.Now())
	complete := t.machine.state.BuildCompleteUpdate(open)
	complete.RevisionAges = t.revisions.listAges(time.Now())
	opened.queueUpdate(complete)
	close(opened.attached)
}

// detachSession shortens the controller's timeout if its side ended the stream.
func (t *leaderTerm) detachSession(closed *session, isBroken bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions[closed.id.Name] != closed {
		return
	}
	delete(t.sessions, closed.id.Name)
	if isBroken {
		t.liveness.recordBrokenStream(closed.id, time.Now())
	}
}

// submitProposal's error ends the stream, from which the controller concludes that
// the outcome of its pending writes is unknown.
func (s *session) submitProposal(submitted *proposal) error {
	submitted.isFromController = true
	submitted.handleFailure = func(err error) { s.cancel(status.Errorf(codes.Unavailable, "propose: %v", err)) }
	if err := s.term.proposer.submitProposal(submitted, laneControl); err != nil {
		return status.Errorf(codes.Unavailable, "propose: %v", err)
	}
	return nil
}

// submitDepotWrites proposes each write by itself while they must wait for the links. A controller repeats
// unanswered writes, so its queue would otherwise grow the faster the longer it is.
func (s *session) submitDepotWrites(writes []*wire.DepotWrite) error {
	if !s.term.proposer.isHoldingControllers() {
		return s.submitProposal(&proposal{entry: &wire.Entry{DepotWrites: writes}})
	}
	for _, write := range writes {
		single := &proposal{entry: &wire.Entry{DepotWrites: []*wire.DepotWrite{write}}, writer: depotWriter{s, write.DepotId, write.Epoch}}
		if err := s.submitProposal(single); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) receiveRequests(request *wire.SessionRequest) (err error) {
	for err == nil && s.ctx.Err() == nil {
		if err = s.handleRequest(request); err == nil {
			request, err = s.transport.Recv()
		}
	}
	return err
}

func (s *session) handleRequest(request *wire.SessionRequest) error {
	if s.isSite() {
		if err := s.admitSiteRequest(request); err != nil {
			return err
		}
	} else {
		s.recordLiveness(request, time.Now())
	}
	if request.ConfirmationNumber != 0 {
		s.checkLag(request.AppliedConfirmationNumber)
		if !s.isSite() {
			if request.IsTakeoverLate {
				s.term.proposer.prepareTakeover()
			}
			s.term.cpuUsages.recordUsage(s.id, request.CpuBusyPercent, time.Now())
		}
		s.requestedConfirmation.Store(request.ConfirmationNumber)
		wait.Notify(s.hasConfirmationRequest)
	}
	if len(request.Writes) > 0 {
		s.term.metrics.depotWrites.Add(float64(len(request.Writes)))
		if err := s.submitDepotWrites(request.Writes); err != nil {
			return err
		}
	}
	if len(request.Witnesses) > 0 {
		if err := s.submitProposal(&proposal{entry: &wire.Entry{Witnesses: request.Witnesses}}); err != nil {
			return err
		}
	}
	// The first request proposes too, since a drain may date from an earlier session.
	action := wire.ControllerCommand_ACTION_RESUME
	if request.Drain {
		action = wire.ControllerCommand_ACTION_DRAIN
	}
	if action != s.proposedAction {
		s.proposedAction = action
		return s.submitProposal(newControllerProposal(action, s.id))
	}
	if request.HandOver && time.Since(s.handedOverAt) >= balanceStepInterval {
		s.handedOverAt = time.Now()
		return s.submitProposal(newControllerProposal(wire.ControllerCommand_ACTION_HAND_OVER, s.id))
	}
	return nil
}

// recordLiveness lets a controller that receives no updates time out, although its requests arrive. Its reports
// also say so while a lost packet stalls only the member's heartbeats, which a further applied confirmation refutes.
func (s *session) recordLiveness(request *wire.SessionRequest, now time.Time) {
	if request.AppliedConfirmationNumber > s.appliedNumber || !s.term.presence.isCutOneWay(s.id.Name, now) {
		s.term.liveness.recordRequest(s.id, now)
	}
	s.appliedNumber = max(s.appliedNumber, request.AppliedConfirmationNumber)
}

func (s *session) checkLag(appliedNumber uint64) {
	s.confirmationsMutex.Lock()
	lag := s.confirmations.measureLag(appliedNumber, time.Now())
	s.confirmationsMutex.Unlock()
	if lag > maxControllerLag+s.roundTrip {
		s.term.metrics.lagReports.Inc()
		s.term.proposer.recordLag(lag)
	}
}

// confirmRequests answers the latest request that precedes each ReadIndex round.
func (s *session) confirmRequests() error {
	select {
	case <-s.attached:
	case <-s.ctx.Done():
		return nil
	}
	for {
		select {
		case <-s.hasConfirmationRequest:
		case <-s.ctx.Done():
			return nil
		}
		number := s.requestedConfirmation.Load()
		if err := s.term.confirmLeadership(s.ctx); err != nil {
			return err
		}
		s.queueConfirmation(number)
		s.sender.Flush()
	}
}

// queueConfirmation holds the state's lock, so that the reading has its place among the corrections in the stream.
func (s *session) queueConfirmation(number uint64) {
	machine := s.term.machine
	machine.mutex.RLock()
	defer machine.mutex.RUnlock()
	s.confirmationsMutex.Lock()
	defer s.confirmationsMutex.Unlock()
	if number <= s.confirmedNumber {
		return // A later round has overtaken this one.
	}
	s.confirmedNumber = number
	now, revision := time.Now(), machine.state.GetRevision()
	s.term.revisions.recordRevision(now, revision)
	s.confirmations = append(s.confirmations, queuedConfirmation{number, now})
	// An entry that is dated before the reading is unapplied or published by the time of the second call.
	reading := machine.state.ReadClock(readSteadyClock(s.term.log))
	pendingMicros := machine.state.MeasurePendingMicros(reading, s.term.proposer.getOldestUnappliedDate())
	s.queueUpdate(&wire.SessionUpdate{ConfirmationNumber: number, ConfirmedRevision: revision, Clock: reading, PendingMicros: pendingMicros})
}
