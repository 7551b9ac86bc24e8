package store

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newQueueSession(t *testing.T) *session {
	ctx, cancel := context.WithCancelCause(t.Context())
	return &session{ctx: ctx, cancel: cancel, largeUpdates: newDeferredQueue(), outbox: newOutbox[*wire.SessionUpdate](ctx, cancel, maxSessionWeight)}
}

func TestASessionSendsWideRulesAndFragmentsLargeUpdates(t *testing.T) {
	s := newQueueSession(t)
	for revision := range uint64(3) {
		wide := &wire.WideRuleUpdate{Revision: revision, DeletedRuleIds: []string{strings.Repeat("x", 1<<20)}}
		s.queueUpdate(&wire.SessionUpdate{Revision: revision, WideUpdates: []*wire.WideRuleUpdate{wide}})
	}
	var assembler wire.SessionAssembler
	var received *wire.SessionUpdate
	for message := s.takeMessage(); message != nil; message = s.takeMessage() {
		require.NotEmpty(t, message.Fragment)
		var err error
		received, err = assembler.AddMessage(message)
		require.NoError(t, err)
	}
	require.Len(t, received.GetWideUpdates(), 3)
}

// slowUplink is the link of a site's session, which delivers nothing until acknowledgeAll.
type slowUplink struct {
	*session
	// mutex guards the rest, since the session's timers send too.
	mutex    sync.Mutex
	delivery stream.Delivery
	messages []*wire.SessionUpdate
}

func newSlowUplink(t *testing.T) *slowUplink {
	link := &slowUplink{session: newQueueSession(t), delivery: stream.Delivery{MinRoundTrip: 60 * time.Millisecond}}
	link.queue.window = stream.Window{IsSite: true, Measure: func() (stream.Delivery, bool) { return link.getDelivery(), true }}
	link.sender = stream.NewSender(link, link.takeMessage)
	go link.largeUpdates.sendParts(link.ctx, link.sender.Flush)
	return link
}

func (l *slowUplink) Send(message *wire.SessionUpdate) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.messages = append(l.messages, message)
	l.delivery.OutstandingBytes += message.SizeVT()
	return nil
}

// sendUpdate returns the last message so far.
func (l *slowUplink) sendUpdate(update *wire.SessionUpdate) *wire.SessionUpdate {
	l.queueUpdate(update)
	l.sender.Flush()
	synctest.Wait()
	messages := l.listMessages()
	return messages[len(messages)-1]
}

func (l *slowUplink) getDelivery() stream.Delivery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.delivery
}

func (l *slowUplink) listMessages() []*wire.SessionUpdate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.messages
}

func (l *slowUplink) acknowledgeBytes(maxBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	deliveredBytes := min(l.delivery.OutstandingBytes, maxBytes)
	l.delivery.AcknowledgedBytes += deliveredBytes
	l.delivery.OutstandingBytes -= deliveredBytes
}

// acknowledgeAll returns the updates and the deferred bytes of all messages.
func (l *slowUplink) acknowledgeAll(t *testing.T) (updates []*wire.SessionUpdate, deferred []byte) {
	for l.getDelivery().OutstandingBytes > 0 {
		l.acknowledgeBytes(math.MaxInt)
		l.sender.Flush()
		synctest.Wait()
	}
	var assembler wire.SessionAssembler
	for _, message := range l.listMessages() {
		for _, part := range message.DeferredParts {
			deferred = append(deferred, part.Data...)
		}
		if len(message.DeferredParts) == 0 && message.EarlyUpdate == nil {
			update, err := assembler.AddMessage(message)
			if require.NoError(t, err); update != nil {
				updates = append(updates, update)
			}
		}
	}
	return updates, deferred
}

func newRuleUpdate(revision uint64, tier string, reasonBytes int) *wire.SessionUpdate {
	rule := &wire.Rule{Id: tier, Tier: tier, Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(6)), Reason: strings.Repeat("x", reasonBytes)}
	return &wire.SessionUpdate{Revision: revision, Depots: []*wire.DepotUpdate{{DepotId: "north", Revision: revision, PutRules: []*wire.Rule{rule}}}}
}

func TestASafetyCapAndAConfirmationOvertakeWhatASlowLinkHasNoRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowUplink(t)
		link.sendUpdate(newRuleUpdate(1, "operator", 500_000))
		require.Less(t, link.getDelivery().OutstandingBytes, 8<<10)

		early := link.sendUpdate(newRuleUpdate(2, "safety", 1000)).EarlyUpdate
		require.Equal(t, "safety", early.Depots[0].PutRules[0].Id)
		require.Less(t, early.SizeVT(), 100)
		require.EqualValues(t, 1, link.sendUpdate(&wire.SessionUpdate{ConfirmationNumber: 1}).EarlyUpdate.ConfirmationNumber)

		link.sendUpdate(&wire.SessionUpdate{Revision: 3, Depots: []*wire.DepotUpdate{{DepotId: "north", Revision: 3, Assignment: &wire.Assignment{}}}})
		require.EqualValues(t, 1, link.sendUpdate(&wire.SessionUpdate{ConfirmationNumber: 2}).EarlyUpdate.ConfirmationNumber, "no confirmation overtakes an edit")
		require.EqualValues(t, 4, link.sendUpdate(newRuleUpdate(4, "safety", 0)).EarlyUpdate.Depots[0].Revision)

		updates, _ := link.acknowledgeAll(t)
		var revisions []uint64
		for _, update := range updates {
			for _, depot := range update.Depots {
				revisions = append(revisions, depot.Revision)
			}
		}
		require.Equal(t, []uint64{1, 2, 3, 4}, revisions)
		require.EqualValues(t, 2, updates[len(updates)-1].ConfirmationNumber)
	})
}

func TestDeferredPartsLeaveASlowLinkRoomForAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowUplink(t)
		large := &wire.DepotUpdate{DepotId: "north", DeletedRuleIds: strings.Split(strings.Repeat("rule ", 50_000), " ")}
		require.NotEmpty(t, link.sendUpdate(&wire.SessionUpdate{Depots: []*wire.DepotUpdate{large}}).DeferredParts)
		require.True(t, link.listMessages()[0].Depots[0].IsRoutine)
		require.Less(t, link.getDelivery().OutstandingBytes, 8<<10)
		require.EqualValues(t, 1, link.sendUpdate(&wire.SessionUpdate{ConfirmationNumber: 1}).ConfirmationNumber)

		_, data := link.acknowledgeAll(t)
		received := &wire.DepotUpdate{}
		require.NoError(t, received.UnmarshalVT(data))
		require.True(t, large.EqualVT(received))
	})
}

func TestUpdatesThatFillASlowLinkLeaveHalfOfItToDeferredParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowUplink(t)
		large := &wire.DepotUpdate{DepotId: "north", DeletedRuleIds: strings.Split(strings.Repeat("rule ", 10_000), " ")}
		link.sendUpdate(&wire.SessionUpdate{Depots: []*wire.DepotUpdate{large}})
		for revision := uint64(1); link.getDelivery().AcknowledgedBytes < 4*large.SizeVT(); revision++ {
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			link.sendUpdate(newRuleUpdate(revision, "operator", 6000))
			link.acknowledgeBytes(3200)
		}
		require.True(t, slices.ContainsFunc(link.listMessages(), func(message *wire.SessionUpdate) bool {
			return len(message.DeferredParts) > 0 && message.DeferredParts[0].RemainingBytes == 0
		}))
		_, data := link.acknowledgeAll(t)
		require.Len(t, data, large.SizeVT())
	})
}

func TestASessionEndsIfTooMuchWaitsForItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSlowUplink(t)
		link.sendUpdate(newRuleUpdate(1, "operator", 500_000))
		for range 3 {
			link.sendUpdate(&wire.SessionUpdate{Depots: []*wire.DepotUpdate{{DeletedRuleIds: make([]string, maxSessionWeight/2)}}})
		}
		require.Equal(t, errOutboxOverflow, context.Cause(link.ctx))
	})
}
