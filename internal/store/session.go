package store

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// maxSessionWeight bounds the unsent depot updates, rules and records of a stream.
// A controller that falls further behind resumes from a complete update.
const maxSessionWeight = 500_000

var (
	errSessionExpired  = status.Error(codes.Aborted, "the controller is no longer registered")
	errSessionReplaced = status.Error(codes.Aborted, "the controller has opened another session")
)

// session is one controller's stream. Updates and confirmations share its outbox,
// so a confirmation follows every change that was applied before it (S6, S9).
type session struct {
	id     state.ControllerID
	term   *leaderTerm
	stream rpc.Store_SessionServer
	ctx    context.Context
	cancel context.CancelCauseFunc
	outbox *outbox[*wire.SessionUpdate]

	// attached is closed once the complete update is in the outbox.
	attached               chan struct{}
	requestedConfirmation  atomic.Uint64
	hasConfirmationRequest chan struct{}
	// proposedAction belongs to the receiver, and sentRevision to the sender.
	proposedAction wire.ControllerCommand_Action
	sentRevision   uint64
}

func (s *server) Session(stream rpc.Store_SessionServer) error {
	term, err := s.requireLeader(stream.Context(), pki.RoleController)
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	session, err := term.openSession(stream, first.Open)
	if err != nil {
		return err
	}
	s.runStream(session.ctx, session.cancel,
		func() error { return session.receiveRequests(first) },
		session.confirmRequests,
		func() error { return session.outbox.sendItems(session.ctx, session.sendUpdates) })
	term.detachSession(session, stream.Context().Err() != nil)
	return context.Cause(session.ctx)
}

// openSession proposes the controller's registration, which changes nothing for a
// known incarnation. Its commit proves that the complete update is current.
func (t *leaderTerm) openSession(stream rpc.Store_SessionServer, open *wire.SessionOpen) (*session, error) {
	peer, err := node.GetPeer(stream.Context())
	id := state.ControllerID{Name: open.GetName(), Incarnation: open.GetIncarnation()}
	switch {
	case err != nil:
		return nil, err
	case id.Name != peer.Name:
		return nil, status.Errorf(codes.PermissionDenied, "open.name %q differs from the certificate's name %q", id.Name, peer.Name)
	case t.liveness.hasOtherLiveIncarnation(id, time.Now()):
		return nil, status.Errorf(codes.AlreadyExists, "another process is running as controller %q", id.Name)
	}
	ctx, cancel := t.bindContext(stream.Context())
	if err := t.waitForAdmission(ctx, id); err != nil {
		return nil, err
	}
	opened := &session{
		id: id, term: t, stream: stream, ctx: ctx, cancel: cancel,
		outbox:                 newOutbox[*wire.SessionUpdate](maxSessionWeight, cancel),
		attached:               make(chan struct{}),
		hasConfirmationRequest: make(chan struct{}, 1),
	}
	registration := newControllerProposal(wire.ControllerCommand_ACTION_REGISTER, id)
	registration.entry.ControllerCommands[0].Address = open.Address
	registration.handleEffects = func(*state.Effects) { t.attachSessionLocked(opened, open) }
	return opened, opened.submitProposal(registration)
}

// waitForAdmission also counts the session's opening as a request, because the commit of
// its registration may take longer than what remains of the controller's timeout.
func (t *leaderTerm) waitForAdmission(ctx context.Context, id state.ControllerID) error {
	for {
		t.liveness.recordRequest(id, time.Now())
		if !t.liveness.isReadmissionDelayed(id, time.Now()) {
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
	opened.queueUpdate(t.machine.state.BuildCompleteUpdate(open))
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
	if err := s.term.proposer.submitProposal(submitted, laneControl); err != nil {
		return status.Errorf(codes.Unavailable, "propose: %v", err)
	}
	return nil
}

func (s *session) receiveRequests(request *wire.SessionRequest) (err error) {
	for err == nil && s.ctx.Err() == nil {
		if err = s.handleRequest(request); err == nil {
			request, err = s.stream.Recv()
		}
	}
	return err
}

func (s *session) handleRequest(request *wire.SessionRequest) error {
	s.term.liveness.recordRequest(s.id, time.Now())
	if request.ConfirmationNumber != 0 {
		s.requestedConfirmation.Store(request.ConfirmationNumber)
		wait.Notify(s.hasConfirmationRequest)
	}
	if len(request.Writes) > 0 {
		s.term.metrics.depotWrites.Add(float64(len(request.Writes)))
		if err := s.submitProposal(&proposal{entry: &wire.Entry{DepotWrites: request.Writes}}); err != nil {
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
	return nil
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
		unixMicros := max(time.Now().UnixMicro(), readState(s.term.machine, (*state.State).GetUnixMicros))
		s.queueUpdate(&wire.SessionUpdate{ConfirmationNumber: number, UnixMicros: unixMicros})
	}
}

func (s *session) queueUpdate(update *wire.SessionUpdate) {
	weight := 1
	for _, depot := range update.Depots {
		weight += 1 + len(depot.PutRules) + len(depot.ScheduledRules) + len(depot.DeletedRuleIds) + len(depot.Assignment.GetRecords())
	}
	for _, wide := range update.WideUpdates {
		weight += 1 + len(wide.PutRules) + len(wide.DeletedRuleIds)
	}
	s.outbox.pushItems(weight, update)
}

// sendUpdates sends the updates as one, except that a complete one stays by itself.
func (s *session) sendUpdates(updates []*wire.SessionUpdate) error {
	merged := &wire.SessionUpdate{}
	for index, update := range updates {
		s.sentRevision = max(s.sentRevision, update.Revision)
		merged.Revision, merged.Complete = s.sentRevision, update.Complete
		if update.ConfirmationNumber > merged.ConfirmationNumber {
			merged.ConfirmationNumber, merged.UnixMicros = update.ConfirmationNumber, update.UnixMicros
		}
		merged.Depots = append(merged.Depots, update.Depots...)
		merged.WideUpdates = append(merged.WideUpdates, update.WideUpdates...)
		if update.Complete || index == len(updates)-1 {
			if err := merged.SendInFragments(s.stream.Send); err != nil {
				return err
			}
			merged = &wire.SessionUpdate{}
		}
	}
	return nil
}
