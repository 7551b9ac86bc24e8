package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

type recordingSessionStream struct {
	storeclient.SessionStream
	requests []*wire.SessionRequest
}

func (s *recordingSessionStream) Send(request *wire.SessionRequest) error {
	s.requests = append(s.requests, request)
	return nil
}

func TestAReplacedStreamTakesNoWrite(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		s := newController(Config{Node: localNode}, nil).session
		var replaced, current recordingSessionStream
		s.replaceSender(&replaced, &wire.SessionOpen{})
		replacedSender := s.sender.Load()
		s.replaceSender(&current, &wire.SessionOpen{})

		for _, depotID := range []string{"north", "south"} {
			s.queueWrite(&wire.DepotWrite{DepotId: depotID})
			replacedSender.Flush()
			s.flush()
			synctest.Wait()
		}

		require.Empty(t, replaced.requests)
		require.Len(t, current.requests, 2)
		require.NotNil(t, current.requests[0].Open)
		require.Equal(t, "north", current.requests[0].Writes[0].DepotId)
		require.Nil(t, current.requests[1].Open)
	})
}

func TestHeartbeatNamesTheLatestAppliedConfirmation(t *testing.T) {
	s := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")}, nil).session
	takeHeartbeat := func() *wire.SessionRequest {
		s.isHeartbeatDue = true
		return s.takeRequestLocked()
	}
	first := takeHeartbeat()
	require.Zero(t, takeHeartbeat().AppliedConfirmationNumber)
	s.resolveConfirmation(first.ConfirmationNumber)
	require.Equal(t, first.ConfirmationNumber, takeHeartbeat().AppliedConfirmationNumber)
}

func TestLateStepsAreNoLagDuringALargeTakeover(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil)
		c.health.areStepsLate.Store(true)
		takeOver := func(depotCount int) (isLagging, isTakeoverLate bool) {
			update := &wire.SessionUpdate{}
			for index := range depotCount {
				update.Depots = append(update.Depots, newAssignment(fmt.Sprint("depot-", c.countDepots()+index), 1))
			}
			c.applyUpdate(update, 0)
			number := takeHeartbeat(c.session).ConfirmationNumber
			c.session.resolveConfirmation(number)
			request := takeHeartbeat(c.session)
			time.Sleep(maxTakeoverDuration)
			return request.AppliedConfirmationNumber != number, request.IsTakeoverLate
		}
		for _, depotCount := range []int{40, 0, 1, 10} {
			isLagging, isTakeoverLate := takeOver(depotCount)
			require.Equal(t, depotCount < 10, isLagging, depotCount)
			require.Equal(t, depotCount >= 10, isTakeoverLate, depotCount)
		}
	})
}

func TestWritesShareARequestOnlyWhileTheStoreIsSlow(t *testing.T) {
	for roundTrip, expectedCounts := range map[time.Duration][]int{time.Millisecond: {1, 1, 1}, time.Second: {1, 2}} {
		localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
		synctest.Test(t, func(t *testing.T) {
			s := newController(Config{Node: localNode}, nil).session
			var transport recordingSessionStream
			s.replaceSender(&transport, &wire.SessionOpen{})
			for range 2 * roundTripSmoothing {
				number := takeHeartbeat(s).ConfirmationNumber
				time.Sleep(roundTrip)
				s.resolveConfirmation(number)
			}
			for _, depotID := range []string{"north", "south", "west"} {
				s.queueWrite(&wire.DepotWrite{DepotId: depotID})
				s.flush()
				synctest.Wait()
			}
			time.Sleep(maxWriteSpacing)
			synctest.Wait()
			var counts []int
			for _, request := range transport.requests {
				counts = append(counts, len(request.Writes))
			}
			require.Equal(t, expectedCounts, counts)
		})
	}
}
