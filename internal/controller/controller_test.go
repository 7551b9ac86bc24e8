package controller

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// fakeStore answers every confirmation and passes on the test's updates. A nil
// update breaks the stream.
type fakeStore struct {
	updates       chan *wire.SessionUpdate
	opens         chan *wire.SessionOpen
	dropsRequests atomic.Bool
}

type fakeStream struct {
	*fakeStore
	ctx           context.Context
	confirmations chan uint64
}

func (s *fakeStore) OpenSession(ctx context.Context) (storeclient.SessionStream, error) {
	return &fakeStream{s, ctx, make(chan uint64, 1)}, ctx.Err()
}

func (s *fakeStream) Send(request *wire.SessionRequest) error {
	if s.dropsRequests.Load() {
		return nil
	}
	if request.Open != nil {
		s.opens <- request.Open
	}
	select {
	case s.confirmations <- request.ConfirmationNumber:
	default:
	}
	return nil
}

func (s *fakeStream) Recv() (*wire.SessionUpdate, error) {
	select {
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	case number := <-s.confirmations:
		return &wire.SessionUpdate{ConfirmationNumber: number}, nil
	case update := <-s.updates:
		if update == nil {
			return nil, io.EOF
		}
		return update, nil
	}
}

// startController returns the controller's store and a function that dials it.
func startController(t *testing.T) (*fakeStore, func(pki.Role) rpc.ControllerClient) {
	authority := pkitest.New(t)
	store := &fakeStore{updates: make(chan *wire.SessionUpdate), opens: make(chan *wire.SessionOpen, 100)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	c := newController(Config{Node: nodetest.New(t, authority, pki.RoleController, "controller-1"), Reconciler: reconciler.DefaultConfig}, store)
	done := make(chan error)
	go func() { done <- c.serve(t.Context(), listener) }()
	t.Cleanup(func() { assert.NoError(t, <-done) })
	return store, func(role pki.Role) rpc.ControllerClient {
		connection, err := nodetest.New(t, authority, role, "peer").Dial(listener.Addr().String(), pki.RoleController)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return rpc.NewControllerClient(connection)
	}
}

func newAssignment(depotID string, epoch uint64) *wire.DepotUpdate {
	return &wire.DepotUpdate{DepotId: depotID, Epoch: epoch, Revision: epoch, ReplaceRules: true, Assignment: &wire.Assignment{
		Depot: &wire.Depot{
			Id:       depotID,
			Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 32}},
			Chargers: []*wire.Charger{{Id: depotID + "-1", Circuit: "main", MinAmps: 6, MaxAmps: 32, PhaseMask: 7}},
		},
		Records: []*wire.ChargerRecord{{DeviceId: []byte("bound"), LimitCeilingAmps: 20, DemandMaxAmps: 32}},
	}}
}

// receiveBatch skips pings.
func receiveBatch(t *testing.T, stream rpc.Controller_RelayClient) *wire.RelayDownlink {
	for {
		batch, err := stream.Recv()
		require.NoError(t, err)
		if len(batch.Claims)+len(batch.Deliveries) > 0 {
			return batch
		}
	}
}

func TestAResumedSessionKeepsListedEpochsAndReleasesTheRest(t *testing.T) {
	t.Parallel()
	store, dial := startController(t)
	first := <-store.opens
	store.updates <- &wire.SessionUpdate{Revision: 7, Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", 6), newAssignment("south", 7)}}
	store.updates <- nil
	second := <-store.opens
	require.Equal(t, first.Incarnation, second.Incarnation)
	require.Equal(t, uint64(7), second.Revision)

	stream, err := dial(pki.RoleGateway).Relay(t.Context())
	require.NoError(t, err)
	require.Len(t, receiveBatch(t, stream).Claims, 2)
	store.updates <- &wire.SessionUpdate{Revision: 9, Complete: true, Depots: []*wire.DepotUpdate{{DepotId: "north", Epoch: 6, Revision: 6}}}
	claims := receiveBatch(t, stream).Claims
	require.Len(t, claims, 1)
	require.True(t, claims[0].EqualVT(&wire.Claim{DepotId: "south", Epoch: 7, Released: true}), claims[0])

	api := dial(pki.RoleAPI)
	report, err := api.GetDepot(t.Context(), &wire.GetDepotRequest{DepotId: "north"})
	require.NoError(t, err)
	require.Equal(t, int32(20), report.Summary.ExposureAmps)
	_, err = api.GetDepot(t.Context(), &wire.GetDepotRequest{DepotId: "south"})
	require.Equal(t, codes.NotFound, status.Code(err))
}

func TestOnlyTheBoundDevicesConnectionIsFenced(t *testing.T) {
	t.Parallel()
	store, dial := startController(t)
	store.updates <- &wire.SessionUpdate{Revision: 6, Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", 6)}}
	stream, err := dial(pki.RoleGateway).Relay(t.Context())
	require.NoError(t, err)
	receiveBatch(t, stream)
	uplink := &wire.RelayUplink{}
	for index, deviceID := range []string{"bound", "other"} {
		id := uint64(index + 1)
		uplink.Attachments = append(uplink.Attachments,
			&wire.Attachment{ConnectionId: id, DepotId: "north", Epoch: 6, ChargerId: "north-1", DeviceId: []byte(deviceID)})
		uplink.Statuses = append(uplink.Statuses, &wire.RelayedStatus{ConnectionId: id, Status: &chargerpb.Status{BootId: id, Clock: 1}})
	}
	require.NoError(t, stream.Send(uplink))
	frames := map[uint64]*chargerpb.Downlink{}
	for len(frames) < 2 {
		for _, delivery := range receiveBatch(t, stream).Deliveries {
			frames[delivery.ConnectionId] = delivery.Frame
		}
	}
	require.Equal(t, uint64(6), frames[1].GetFence().GetEpoch())
	require.True(t, frames[2].GetClose().GetRefused())

	require.NoError(t, stream.CloseSend())
	api := dial(pki.RoleAPI)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report, err := api.GetDepot(t.Context(), &wire.GetDepotRequest{DepotId: "north"})
		require.NoError(collect, err)
		require.False(collect, report.Chargers[0].Connected)
	}, time.Minute, 10*time.Millisecond)
}

func TestNewOwnerTellsAChargerThatItHasOnlyOnePath(t *testing.T) {
	t.Parallel()
	store, dial := startController(t)
	stream, err := dial(pki.RoleGateway).Relay(t.Context())
	require.NoError(t, err)
	// A check follows each takeover, so one finds the charger attached even on a busy machine.
	for epoch := uint64(6); epoch < 16; epoch++ {
		store.updates <- &wire.SessionUpdate{Revision: epoch, Complete: true, Depots: []*wire.DepotUpdate{newAssignment("north", epoch)}}
		for deadline := time.Now().Add(2 * solePathDelay); time.Now().Before(deadline); {
			batch, err := stream.Recv()
			require.NoError(t, err)
			if len(batch.SoleConnectionIds) > 0 {
				assert.Equal(t, []uint64{1}, batch.SoleConnectionIds)
				return
			}
			uplink := &wire.RelayUplink{PingNumber: batch.PingNumber}
			if len(batch.Claims) > 0 {
				uplink.Attachments = []*wire.Attachment{{ConnectionId: 1, DepotId: "north", Epoch: epoch, ChargerId: "north-1", DeviceId: []byte("bound")}}
				uplink.Statuses = []*wire.RelayedStatus{{ConnectionId: 1, Status: &chargerpb.Status{BootId: 1, Clock: 1}}}
			}
			require.NoError(t, stream.Send(uplink))
		}
	}
	t.Fatal("no message has sole_connection_ids")
}

func TestAControllerDrainsWhileNoGatewayReachesIt(t *testing.T) {
	t.Parallel()
	c := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")}, nil)
	monitor := isolationMonitor{detector: paths.NewSilenceDetector(paths.IsolationTimeout, 0)}
	var now time.Duration
	requestsDrainAfter := func(elapsed time.Duration, hasAnswered bool, streamNumber uint64) bool {
		for end := now + elapsed; now < end; {
			now += paths.CheckPeriod
			c.session.setIsolated(monitor.check(now, hasAnswered, streamNumber))
		}
		return takeHeartbeat(c.session).Drain
	}
	require.False(t, requestsDrainAfter(time.Minute, false, 0), "the store has not listed the controller")
	require.False(t, requestsDrainAfter(firstContactTimeout/2, false, 1))
	require.True(t, requestsDrainAfter(firstContactTimeout, false, 1))
	require.False(t, requestsDrainAfter(paths.CheckPeriod, true, 1))
	require.True(t, requestsDrainAfter(paths.IsolationTimeout, false, 1))
	require.True(t, requestsDrainAfter(time.Second, false, 2), "a new store leader changes nothing")
	require.False(t, requestsDrainAfter(time.Second, true, 2))
}

func takeHeartbeat(s *session) *wire.SessionRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHeartbeatDue = true
	return s.takeRequestLocked()
}

type discardingStream struct{}

func (discardingStream) Send(*wire.RelayDownlink) error { return nil }

func TestEachMethodIsLimitedToItsRole(t *testing.T) {
	t.Parallel()
	_, dial := startController(t)
	stream, err := dial(pki.RoleAPI).Relay(t.Context())
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = dial(pki.RoleGateway).ListDepots(t.Context(), &wire.ListDepotsRequest{})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestTheOutboxOfAStuckGatewayHoldsOneFramePerConnection(t *testing.T) {
	t.Parallel()
	c := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")}, nil)
	box := newOutbox(c.metrics, discardingStream{})
	for sequence := range uint64(1000) {
		box.putFrame(sequence%2, wire.Lane(sequence%2), queuedFrame{frame: &chargerpb.Downlink{Grant: &chargerpb.Grant{Sequence: sequence}}})
	}
	deliveries := box.takeBatch().Deliveries
	require.Len(t, deliveries, 2)
	require.Equal(t, uint64(999), deliveries[0].Frame.Grant.Sequence, "the cut lane goes first")
	require.Equal(t, uint64(998), deliveries[1].Frame.Grant.Sequence)
}

func TestOwnerWithoutANewConfirmationReportsNoEnforcement(t *testing.T) {
	t.Parallel()
	store, dial := startController(t)
	assignment, rule := newAssignment("north", 6), &wire.Rule{Id: "cap", Version: 5, Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(30))}
	assignment.PutRules = []*wire.Rule{rule}
	store.updates <- &wire.SessionUpdate{Revision: 6, Complete: true, Depots: []*wire.DepotUpdate{assignment}}
	api, request := dial(pki.RoleAPI), &wire.GetEnforcementRequest{Rule: rule, DepotIds: []string{"north"}}
	require.Eventually(t, func() bool {
		response, err := api.GetEnforcement(t.Context(), request)
		return err == nil && len(response.Depots) == 1 && response.Depots[0].Enforced
	}, time.Minute, 10*time.Millisecond)

	store.dropsRequests.Store(true)
	response, err := api.GetEnforcement(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, response.Depots)
}

func TestEnforcedCapAwaitsTheWriteOfItsCeiling(t *testing.T) {
	t.Parallel()
	store, dial := startController(t) // It commits no write.
	assignment, rule := newAssignment("north", 6), &wire.Rule{Id: "cap", Version: 5, Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(30))}
	assignment.PutRules, assignment.Assignment.SumCeilings = []*wire.Rule{rule}, []int32{32}
	store.updates <- &wire.SessionUpdate{Revision: 6, Complete: true, Depots: []*wire.DepotUpdate{assignment}}
	api, request := dial(pki.RoleAPI), &wire.GetEnforcementRequest{Rule: rule, DepotIds: []string{"north"}}
	require.Eventually(t, func() bool {
		calledAt := time.Now()
		response, err := api.GetEnforcement(t.Context(), request)
		isEnforced := err == nil && len(response.Depots) == 1 && response.Depots[0].Enforced
		assert.False(t, isEnforced && time.Since(calledAt) < ceilingWaitTimeout)
		return isEnforced
	}, time.Minute, 10*time.Millisecond)
}
