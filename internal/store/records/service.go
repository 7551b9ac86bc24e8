package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// maxUnansweredBatchCount is well above a client's window.
	maxUnansweredBatchCount = 16
	// maxRequestBytes leaves room for the largest command after a nearly full batch.
	maxRequestBytes = 16 << 20
)

var errStopped = status.Error(codes.Unavailable, "this member's record store is not running")

// raftService passes the peers' calls to the group that is running.
type raftService struct {
	raftrpc.UnimplementedRecordRaftServer
	store *Store
}

func (s raftService) SendMessages(stream raftrpc.RecordRaft_SendMessagesServer) error {
	if g := s.store.group.Load(); g != nil {
		return g.replica.GetService().SendMessages(stream)
	}
	return errStopped
}

func (s raftService) SendSnapshot(stream raftrpc.RecordRaft_SendSnapshotServer) error {
	if g := s.store.group.Load(); g != nil {
		return g.replica.GetService().SendSnapshot(stream)
	}
	return errStopped
}

// service implements the Records service.
type service struct {
	rpc.UnimplementedRecordsServer
	store *Store
}

func (s service) requireLeader(ctx context.Context, allowed ...pki.Role) (*leaderTerm, error) {
	if err := node.RequireRole(ctx, allowed...); err != nil {
		return nil, err
	}
	if term := s.store.group.Load().getServingTerm(); term != nil {
		return term, nil
	}
	return nil, errNotLeader
}

// requireCurrentState returns once a query may be answered from the local database.
func (s service) requireCurrentState(ctx context.Context, allowed ...pki.Role) (*group, error) {
	term, err := s.requireLeader(ctx, allowed...)
	if err != nil {
		return nil, err
	}
	if term.group.replica.ReadIndex(ctx) != nil {
		return nil, errNotLeader
	}
	return term.group, nil
}

// unansweredBatch is a request whose accepted commands are in the log.
type unansweredBatch struct {
	// refusals has an element for each command, which is nil if that was accepted.
	refusals []*wire.RecordResult
	results  <-chan []*wire.RecordResult
}

func (s service) Execute(stream rpc.Records_ExecuteServer) error {
	term, err := s.requireLeader(stream.Context(), pki.RoleGateway, pki.RoleAPI, pki.RoleController, pki.RoleStore, pki.RoleSite)
	if err != nil {
		return err
	}
	// Only the handler's return unblocks a loop that is in Send or Recv.
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer context.AfterFunc(term.ctx, func() { cancel(errNotLeader) })()
	batches := make(chan unansweredBatch, maxUnansweredBatchCount)
	go func() { cancel(s.receiveBatches(ctx, term, stream, batches)) }()
	go func() { cancel(sendReplies(ctx, stream, batches)) }()
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s service) receiveBatches(ctx context.Context, term *leaderTerm, stream rpc.Records_ExecuteServer, batches chan<- unansweredBatch) error {
	caller, err := node.GetPeer(ctx)
	if err != nil {
		return err
	}
	var identity clientStream
	for {
		requests, err := stream.Recv()
		if err != nil {
			return err
		}
		if identity.clientID == 0 {
			identity = clientStream{requests.ClientId, requests.StreamNumber}
		}
		batch, sizeBytes := unansweredBatch{}, requests.SizeVT()
		if err := cmp.Or(checkSiteClient(caller, identity.clientID), s.store.paceSite(ctx, caller, sizeBytes)); err != nil {
			return err
		}
		accepted := slices.DeleteFunc(requests.Commands, func(command *wire.RecordCommand) bool {
			refusal := s.checkCommand(ctx, caller, identity.clientID, command)
			if refusal == nil && sizeBytes > maxRequestBytes {
				refusal = &wire.RecordResult{Code: wire.RecordResult_CODE_FULL, Message: fmt.Sprintf("the request exceeds %d bytes", maxRequestBytes)}
			}
			batch.refusals = append(batch.refusals, refusal)
			return refusal != nil
		})
		// A site has its own pace, and its billing messages must not wait behind its reports.
		reportBytes := 0
		if caller.Role == pki.RoleController {
			reportBytes = sizeBytes
		}
		if err := waitForFailoverRoom(ctx, term.group.replica, caller, accepted); err != nil {
			return err
		}
		if batch.results, err = term.submitRequest(ctx, identity, accepted, reportBytes, requests.IsClosing); err != nil {
			return err
		}
		if isHeartbeat := sizeBytes == 0; isHeartbeat {
			continue
		}
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func sendReplies(ctx context.Context, stream rpc.Records_ExecuteServer, batches <-chan unansweredBatch) (err error) {
	heartbeats := time.Tick(heartbeatInterval)
	// One of nextBatch and batch.results is nil.
	nextBatch, batch := batches, unansweredBatch{}
	for err == nil {
		select {
		case batch = <-nextBatch:
			nextBatch = nil
		case results := <-batch.results:
			err = stream.Send(batch.buildReplies(results))
			nextBatch, batch = batches, unansweredBatch{}
		case <-heartbeats:
			err = stream.Send(&wire.RecordReplies{IsHeartbeat: true})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// buildReplies takes the results of the accepted commands.
func (b unansweredBatch) buildReplies(results []*wire.RecordResult) *wire.RecordReplies {
	replies := &wire.RecordReplies{Results: b.refusals}
	for index, refusal := range replies.Results {
		if refusal == nil {
			replies.Results[index], results = results[0], results[1:]
		}
	}
	return replies
}

// getRequiredRole returns the only role, beside a site, that may send command.
func getRequiredRole(command *wire.RecordCommand) pki.Role {
	switch billing := command.GetBilling(); {
	case billing.GetClaim() != nil:
		return pki.RoleGateway
	case billing.GetChange() != nil:
		return pki.RoleAPI
	case command.IsOwnerReport():
		return pki.RoleController
	default:
		return pki.RoleStore
	}
}

// checkCommand returns nil if command may be proposed.
func (s service) checkCommand(ctx context.Context, caller pki.Peer, clientID uint64, command *wire.RecordCommand) *wire.RecordResult {
	refuse := func(code wire.RecordResult_Code, err error) *wire.RecordResult {
		return &wire.RecordResult{Code: code, Message: err.Error()}
	}
	if err := recordstate.Validate(command); err != nil {
		return refuse(wire.RecordResult_CODE_INVALID, err)
	}
	if caller.Role == pki.RoleSite {
		if err := confineSiteCommand(s.store.config.Control, caller.DepotID, command); errors.Is(err, errSiteAhead) {
			return refuse(wire.RecordResult_CODE_UNAVAILABLE, err)
		} else if errors.Is(err, errClaimEnded) {
			return refuse(wire.RecordResult_CODE_FENCED, err)
		} else if err != nil {
			return refuse(wire.RecordResult_CODE_DENIED, err)
		}
	} else if required := getRequiredRole(command); caller.Role != required {
		return refuse(wire.RecordResult_CODE_DENIED, fmt.Errorf("the caller has the role %s; this command needs the role %s", caller.Role, required))
	}
	if claim := command.GetBilling().GetClaim(); claim != nil && claim.ClientId != clientID {
		return refuse(wire.RecordResult_CODE_DENIED, fmt.Errorf("claim.client_id %x is not that of the stream", claim.ClientId))
	}
	// A gateway would otherwise relay a new message before those, or one of them twice.
	if command.GetBilling().GetClaimQueue() != nil && !s.store.config.Control.HasMigratedBilling() {
		return refuse(wire.RecordResult_CODE_UNAVAILABLE, errors.New("the billing messages of an earlier release are not imported yet"))
	}
	if change := command.GetBilling().GetChange(); change != nil {
		if err := s.store.config.Control.AuthorizeAdmin(ctx, change.Caller); errors.Is(err, ErrControlUnavailable) {
			return refuse(wire.RecordResult_CODE_UNAVAILABLE, err)
		} else if err != nil {
			return refuse(wire.RecordResult_CODE_DENIED, err)
		}
	}
	if err := s.store.disk.checkSpace(); err != nil && recordstate.AddsData(command) {
		return refuse(wire.RecordResult_CODE_FULL, err)
	}
	return nil
}

// ListOrphans needs no quorum round, because a claim is conditional.
func (s service) ListOrphans(ctx context.Context, request *wire.ListOrphansRequest) (*wire.ListOrphansResponse, error) {
	term, err := s.requireLeader(ctx, pki.RoleGateway, pki.RoleSite)
	if err != nil {
		return nil, err
	}
	caller, err := node.GetPeer(ctx)
	if err != nil {
		return nil, err
	}
	if caller.Role == pki.RoleSite {
		return &wire.ListOrphansResponse{Queues: term.listSiteOrphans(s.store.config.Control, caller.DepotID, request)}, nil
	}
	return &wire.ListOrphansResponse{Queues: term.listOrphans(request.ClientId, int(request.Limit))}, nil
}

func (s service) QueryBilling(ctx context.Context, query *wire.BillingQuery) (page *wire.BillingPage, err error) {
	g, err := s.requireCurrentState(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	if err := outbox.ValidateQuery(query); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.store.config.Control.AuthorizeAdmin(ctx, query.Caller); errors.Is(err, ErrControlUnavailable) {
		return nil, status.Error(codes.Unavailable, err.Error())
	} else if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	err = g.machine.readSnapshot(func(snapshot kv.Reader) (err error) {
		page, err = outbox.ReadPage(snapshot, query)
		return err
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if query.Kind == wire.BillingQuery_KIND_QUEUES {
		page.Summary = g.summarizeBilling()
	}
	return page, node.ReserveResponse(ctx, page.SizeVT())
}

func (s service) QueryEnergy(ctx context.Context, query *wire.EnergyQuery) (page *wire.EnergyPage, err error) {
	g, err := s.requireCurrentState(ctx, pki.RoleAPI, pki.RoleController, pki.RoleSite)
	if err != nil {
		return nil, err
	}
	if err := checkSiteQuery(ctx, query); err != nil {
		return nil, err
	}
	if err := energy.ValidateQuery(query); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	err = g.machine.readSnapshot(func(snapshot kv.Reader) (err error) {
		page, err = energy.ReadPage(snapshot, query)
		return err
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return page, node.ReserveResponse(ctx, page.SizeVT())
}

func (s service) QueryEvents(ctx context.Context, query *wire.EventQuery) (page *wire.EventPage, err error) {
	g, err := s.requireCurrentState(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	err = g.machine.readSnapshot(func(snapshot kv.Reader) (err error) {
		page, err = eventlog.ReadPage(snapshot, query)
		return err
	})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	page.GroupId = g.id
	return page, node.ReserveResponse(ctx, page.SizeVT())
}

func (s service) GetPosition(ctx context.Context, _ *wire.GetRecordPositionRequest) (*wire.RecordPosition, error) {
	g, err := s.requireCurrentState(ctx, pki.RoleStore)
	if err != nil {
		return nil, err
	}
	return g.machine.getPosition(), nil
}

func (s service) Export(request *wire.ExportRecordsRequest, stream rpc.Records_ExportServer) error {
	if err := node.RequireRole(stream.Context(), pki.RoleStore); err != nil {
		return err
	}
	g := s.store.group.Load()
	if g == nil || g.id != request.GroupId {
		return errStopped
	}
	return g.serveCopy(stream)
}
