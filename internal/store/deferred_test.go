package store

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestASafetyRuleOvertakesLargeUpdatesAndPullsItsDepotForward(t *testing.T) {
	const depotCount = 20
	synctest.Test(t, func(t *testing.T) {
		s := &session{ctx: t.Context(), largeUpdates: newDeferredQueue(), outbox: newOutbox[*wire.SessionUpdate](t.Context(), nil, maxSessionWeight)}
		go s.largeUpdates.sendParts(t.Context(), func() {})
		large := &wire.SessionUpdate{Revision: 2}
		for index := range depotCount {
			large.Depots = append(large.Depots, &wire.DepotUpdate{DepotId: fmt.Sprint(index + 1), Revision: 2, EncodedRules: make([]byte, 3*maxPartsBytes)})
		}
		s.queueUpdate(large)
		placeholders := s.takeMessage()
		require.Len(t, placeholders.Depots, depotCount)
		require.Less(t, placeholders.SizeVT(), 20*depotCount)
		synctest.Wait()

		cut := &wire.DepotUpdate{DepotId: fmt.Sprint(depotCount), Revision: 3, PutRules: []*wire.Rule{{Id: "cut", Tier: "safety"}}}
		s.queueUpdate(&wire.SessionUpdate{Revision: 3, Depots: []*wire.DepotUpdate{cut}})
		require.Equal(t, []*wire.DepotUpdate{cut}, s.takeMessage().Depots)

		received, completedNumbers := map[uint64][]byte{}, []uint64{}
		for message := s.takeMessage(); message != nil; message = s.takeMessage() {
			require.Less(t, message.SizeVT(), maxPartsBytes+100)
			for _, part := range message.DeferredParts {
				if received[part.Number] = append(received[part.Number], part.Data...); part.RemainingBytes == 0 {
					completedNumbers = append(completedNumbers, part.Number)
				}
			}
			synctest.Wait()
		}
		require.Len(t, completedNumbers, depotCount)
		require.Equal(t, []uint64{depotCount, 1, 2}, completedNumbers[:3])
		for index, placeholder := range placeholders.Depots {
			decoded := &wire.DepotUpdate{}
			require.NoError(t, decoded.UnmarshalVT(received[placeholder.DeferredNumber]))
			require.True(t, decoded.EqualVT(large.Depots[index]))
		}
		require.Zero(t, s.largeUpdates.itemCount)
	})
}

func TestATakeoverStartsWithTheLatestSafetyRuleAndEndsWithAVeryLargeDepot(t *testing.T) {
	queue := newDeferredQueue()
	require.True(t, queue.deferLargeUpdates([]*wire.DepotUpdate{
		{DepotId: "large", EncodedRules: make([]byte, 10*maxPartsBytes), LatestSafetyVersion: 9},
		{DepotId: "medium", EncodedRules: make([]byte, maxPartsBytes/8)},
		{DepotId: "small", EncodedRules: make([]byte, maxPartsBytes/10)},
		{DepotId: "cut", EncodedRules: make([]byte, maxPartsBytes/4), LatestSafetyVersion: 8},
	}))
	var numbers []uint64
	for _, part := range queue.buildMessage().DeferredParts {
		numbers = append(numbers, part.Number)
	}
	require.Equal(t, []uint64{4, 3, 2, 1}, numbers)
}
