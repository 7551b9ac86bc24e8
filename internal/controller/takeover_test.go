package controller

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestATakeoverTimesOutOnlyWithoutProgress(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil)
		streamContext, cancelStream := context.WithCancel(t.Context())
		c.session.watchdog = time.AfterFunc(streamTimeout, cancelStream)
		ctx, cancel := context.WithCancel(t.Context())
		var checks sync.WaitGroup
		defer checks.Wait()
		defer cancel()
		checks.Go(func() { c.runHealthChecks(ctx) })

		// No confirmation arrives and no depot is stepped, as during one large update.
		for index := range 10 {
			time.Sleep(time.Second)
			update := &wire.SessionUpdate{Depots: []*wire.DepotUpdate{newAssignment(fmt.Sprint("depot-", index), 1)}}
			require.NoError(t, c.checkHealth())
			c.applyUpdate(update, 0)
			require.NoError(t, streamContext.Err())
		}

		time.Sleep(streamTimeout + time.Second)
		require.ErrorIs(t, c.checkHealth(), errStuck)
		require.Error(t, streamContext.Err())
	})
}

func TestOnlyAnOwnerOfThousandsOfDepotsSkipsConfirmations(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil)
		addDepots := func(count int) {
			update := &wire.SessionUpdate{}
			for index := range count {
				update.Depots = append(update.Depots, newAssignment(fmt.Sprint("depot-", c.countDepots()+index), 1))
			}
			c.applyUpdate(update, 0)
		}
		isAppliedAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			c.applyConfirmation(c.readInstant(), &wire.SessionUpdate{Clock: &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}})
			return c.getDepot("depot-0").reconciler.GetConfirmedAt() == c.readInstant()
		}
		addDepots(400)
		require.True(t, isAppliedAfter(time.Millisecond))
		require.True(t, isAppliedAfter(time.Millisecond))
		addDepots(2600)
		require.True(t, isAppliedAfter(time.Millisecond))
		require.False(t, isAppliedAfter(time.Millisecond))
		require.True(t, isAppliedAfter(confirmationPeriod))
		c.getDepot("depot-0").useReconciler(func(r *reconciler.Reconciler) {
			charger, err := r.Attach("depot-0-1", []byte("bound"))
			require.NoError(t, err)
			r.HandleStatus(c.readInstant(), charger, delivery.Route{StreamID: 1}, &chargerpb.Status{BootId: 1, Clock: 1000, Epoch: 1, DemandMaxAmps: 32})
		})
		c.stepDepot(c.getDepot("depot-0"))
		require.True(t, isAppliedAfter(time.Millisecond), "the first grant waits for a confirmation")
		addDepots(1)
		require.True(t, isAppliedAfter(time.Millisecond), "a new epoch waits for its first confirmation")
	})
}

func TestRenewalsOfATakeoverWaitForItsFences(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		defer f.startStepWorkers()()
		gateway := f.addRelay("gateway-1", discardingStream{})
		var assignments []*wire.DepotUpdate
		for _, id := range []string{"east", "west"} {
			assignment := newAssignment(id, 2)
			assignment.Assignment.Records[0] = &wire.ChargerRecord{DeviceId: []byte("bound"), LimitCeilingAmps: 32, TargetAmps: 32, DemandMaxAmps: 32, Responsive: true}
			assignments = append(assignments, assignment)
		}
		f.receiveUpdates(assignments...)
		answerFence := func(connectionID uint64, depotID string) {
			gateway.applyBatch(&wire.RelayUplink{
				Attachments: []*wire.Attachment{{ConnectionId: connectionID, DepotId: depotID, Epoch: 2, ChargerId: depotID + "-1", DeviceId: []byte("bound")}},
				Statuses:    []*wire.RelayedStatus{{ConnectionId: connectionID, Status: &chargerpb.Status{BootId: 1, Clock: 1, Epoch: 2, LimitAmps: 32, DemandMaxAmps: 32}}},
			})
			f.receiveUpdates()
		}
		countGrants := func() float64 { return testutil.ToFloat64(f.metrics.deliveries[wire.Lane_LANE_ROUTINE]) }
		answerFence(1, "east")
		time.Sleep(300 * time.Millisecond)
		require.Zero(t, countGrants())
		answerFence(2, "west")
		time.Sleep(500 * time.Millisecond)
		require.GreaterOrEqual(t, countGrants(), 2.0)
	})
}

func TestOnlyAGatewayThatLacksAClaimsChargersGetsThem(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		earlier, current := f.addRelay("gateway-1", discardingStream{}), f.addRelay("gateway-2", discardingStream{})
		current.applyBatch(&wire.RelayUplink{PingNumber: 1, AcceptsDigests: true})
		f.startEpoch(newAssignment("west", 2), nil, nil)
		whole := earlier.outbox.claims["west"]
		require.Equal(t, []string{"west-1"}, whole.ChargerIds)
		require.Equal(t, &wire.Claim{DepotId: "west", Epoch: 2, Digest: whole.Digest, OmitsChargers: true}, current.outbox.claims["west"])

		sent := make(recordingStream, 1)
		current.outbox = newOutbox(f.metrics, sent)
		current.applyBatch(&wire.RelayUplink{UnknownDigestDepotIds: []string{"west", "unknown"}})
		claims := (<-sent).Claims
		require.Len(t, claims, 1)
		require.True(t, whole.EqualVT(claims[0]), claims[0])
	})
}

type recordingStream chan *wire.RelayDownlink

func (s recordingStream) Send(message *wire.RelayDownlink) error {
	s <- message.CloneVT()
	return nil
}
