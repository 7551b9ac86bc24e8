package api

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

var testBlocker = &wire.Blocker{ChargerId: "n1", ExposureAmps: 32, ExcessAmps: 12, LeaseRemainingMs: 20_500, FallbackAmps: 6, Reason: "unreachable"}

// fakeController answers for the depots that the store has assigned to it.
type fakeController struct {
	rpc.UnimplementedControllerServer
	name  string
	store *fakeStore
	// blockedDepotID is a depot in which testBlocker exceeds every cap.
	blockedDepotID atomic.Value
	// isPaused makes calls wait until they are cancelled.
	isPaused          atomic.Bool
	callCount         atomic.Int64
	estimateCount     atomic.Int64
	confirmationAgeMs atomic.Int64
	// omittedRuleCount is the number of rules that only StreamDepot sends. It fails before the last unsentRuleCount.
	omittedRuleCount, unsentRuleCount atomic.Uint32
}

// startController returns once the api node reaches the new controller.
func (f *fixture) startController(name string) *fakeController {
	controller := &fakeController{name: name, store: f.store}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	server := nodetest.New(f.t, f.authority, pki.RoleController, name).NewGRPCServer(pki.RoleAPI)
	rpc.RegisterControllerServer(server, controller)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(f.t, server.Serve(listener)) })
	f.t.Cleanup(serving.Wait)
	f.t.Cleanup(server.Stop)
	f.store.applyCommand(&wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: name, Incarnation: 1, Address: listener.Addr().String(),
	})
	require.Eventually(f.t, func() bool {
		cluster, err := f.admin.GetCluster(f.t.Context())
		return err == nil && slices.ContainsFunc(cluster.Controllers, func(c client.ControllerStatus) bool { return c.Name == name && c.Reachable })
	}, testTimeout, testPollInterval)
	return controller
}

func (c *fakeController) expire() {
	c.store.applyCommand(&wire.ControllerCommand{Action: wire.ControllerCommand_ACTION_EXPIRE, Name: c.name, Incarnation: 1})
}

func (c *fakeController) ListDepots(ctx context.Context, request *wire.ListDepotsRequest) (*wire.ListDepotsResponse, error) {
	c.callCount.Add(1)
	if c.isPaused.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	response := new(wire.ListDepotsResponse)
	for _, entry := range c.store.buildDirectory().Depots {
		summary := &wire.DepotSummary{DepotId: entry.Id, Epoch: entry.Epoch, CapAmps: 40, ConfirmationAgeMs: c.confirmationAgeMs.Load()}
		if entry.Id == c.blockedDepotID.Load() {
			summary.OverCapCount = 1
		}
		if chargerID := request.GetChargerId(); entry.Owner == c.name && (chargerID == "" || chargerID == entry.Id[:1]+"1") {
			response.Depots = append(response.Depots, summary)
		}
	}
	return response, nil
}

func (c *fakeController) GetDepot(ctx context.Context, request *wire.GetDepotRequest) (*wire.DepotReport, error) {
	owned, _ := c.ListDepots(ctx, nil)
	for _, summary := range owned.GetDepots() {
		if summary.DepotId == request.DepotId {
			return &wire.DepotReport{
				Summary:          summary,
				OmittedRuleCount: c.omittedRuleCount.Load(),
				Circuits:         []*wire.CircuitReport{{Id: "main", RatingAmps: 100, CapAmps: 40, CapRuleId: "cut"}},
				Chargers: []*wire.ChargerReport{{
					Id: request.DepotId[:1] + "1", TargetAmps: 10, LimitAmps: 10, ExposureAmps: 10, Connected: true,
					Constraint: &wire.Constraint{Kind: "vehicle", Amps: 10},
				}},
			}, nil
		}
	}
	return nil, status.Error(codes.NotFound, "not the owner")
}

func (c *fakeController) StreamDepot(request *wire.GetDepotRequest, stream rpc.Controller_StreamDepotServer) error {
	report, err := c.GetDepot(stream.Context(), request)
	if err == nil {
		err = stream.Send(report)
	}
	for index := uint32(0); err == nil && index < report.OmittedRuleCount-c.unsentRuleCount.Load(); index += 2 {
		err = stream.Send(&wire.DepotReport{ActiveRules: []*wire.Rule{{Id: fmt.Sprint("bus-", index), Tier: "operator"}, {Id: fmt.Sprint("bus-", index+1), Tier: "operator"}}})
	}
	return err
}

func (c *fakeController) GetEnforcement(ctx context.Context, request *wire.GetEnforcementRequest) (*wire.GetEnforcementResponse, error) {
	owned, err := c.ListDepots(ctx, nil)
	response := new(wire.GetEnforcementResponse)
	for _, summary := range owned.GetDepots() {
		report := &wire.Enforcement{DepotId: summary.DepotId, Applied: true, Enforced: summary.OverCapCount == 0}
		if !report.Enforced {
			report.ExcessAmps, report.Blockers = testBlocker.ExcessAmps, []*wire.Blocker{testBlocker}
		}
		if slices.Contains(request.DepotIds, summary.DepotId) {
			response.Depots = append(response.Depots, report)
		}
	}
	return response, err
}

func (c *fakeController) Preview(_ context.Context, request *wire.PreviewRequest) (*wire.PreviewResponse, error) {
	response := new(wire.PreviewResponse)
	for _, depot := range request.Depots {
		for _, rule := range slices.Concat(depot.PutRules, request.Wide.GetPutRules()) {
			response.Changes = append(response.Changes,
				&wire.TargetChange{DepotId: depot.DepotId, ChargerId: depot.DepotId[:1] + "1", OldTargetAmps: 50, NewTargetAmps: rule.GetMaxAmps()})
		}
	}
	return response, nil
}

func (c *fakeController) EstimateBaseLoad(_ context.Context, request *wire.EstimateBaseLoadRequest) (*wire.BaseLoadEstimate, error) {
	c.estimateCount.Add(1)
	return &wire.BaseLoadEstimate{Amps: request.Reading.Amps}, nil
}
