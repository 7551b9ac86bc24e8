package recordclient

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const testTimeout = 30 * time.Second

// fakeLeader sends heartbeats, and leaves the answers to the test.
type fakeLeader struct {
	rpc.UnimplementedRecordsServer
	batches chan []*wire.RecordCommand
	// answers takes the number of results of each reply. A negative one ends the stream.
	answers chan int
}

func (l *fakeLeader) Execute(stream rpc.Records_ExecuteServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	go func() {
		for requests, err := stream.Recv(); err == nil; requests, err = stream.Recv() {
			if len(requests.Commands) > 0 {
				l.batches <- requests.Commands
			}
		}
	}()
	for replies := (&wire.RecordReplies{}); stream.Send(replies) == nil; {
		replies = &wire.RecordReplies{}
		select {
		case <-time.After(100 * time.Millisecond):
			replies.IsHeartbeat = true
		case count := <-l.answers:
			if count < 0 {
				return nil
			}
			for range count {
				replies.Results = append(replies.Results, &wire.RecordResult{Billing: &wire.BillingResult{}})
			}
		}
	}
	return nil
}

func startFakeLeader(t *testing.T) (*fakeLeader, *Client) {
	authority, leader := pkitest.New(t), &fakeLeader{batches: make(chan []*wire.RecordCommand, 100), answers: make(chan int)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := nodetest.New(t, authority, pki.RoleStore, "store-1").NewGRPCServer(pki.RoleGateway)
	rpc.RegisterRecordsServer(server, leader)
	go server.Serve(listener) //nolint:errcheck // The test times out if this fails.
	t.Cleanup(server.Stop)
	client := New(nodetest.New(t, authority, pki.RoleGateway, "gateway-1"), func() string { return listener.Addr().String() })
	t.Cleanup(client.Close)
	return leader, client
}

func (l *fakeLeader) receiveBatch(t *testing.T) []*wire.RecordCommand {
	t.Helper()
	select {
	case batch := <-l.batches:
		return batch
	case <-time.After(testTimeout):
		require.FailNow(t, "no batch has arrived")
		return nil
	}
}

func TestChargersCommandOvertakesADrainingBacklog(t *testing.T) {
	t.Parallel()
	const waitingNumber = 5000
	for name, addCommand := range map[string]func(*Client){
		"foreground": func(client *Client) { client.Release(Claim{Number: waitingNumber}) },
		"expedited":  func(client *Client) { client.Expedite(Claim{Number: waitingNumber}) },
	} {
		leader, client := startFakeLeader(t)
		for number := range uint64(waitingNumber + 1) {
			client.transport.Enqueue(client.addClaim(Claim{Number: number}, &wire.BillingCommand{Operation: &wire.BillingCommand_BeginAttempt{BeginAttempt: &wire.BeginBillingAttempt{}}}))
		}
		addCommand(client)

		earlierCount := 0
		for batch := leader.receiveBatch(t); batch[0].GetBilling().Claim.Number != waitingNumber; batch = leader.receiveBatch(t) {
			earlierCount += len(batch)
		}
		assert.LessOrEqual(t, earlierCount, maxBackgroundBatchCount*maxBackgroundCommandCount, name)
	}
}

func TestSlowLeaderGetsALargeBatchOnce(t *testing.T) {
	t.Parallel()
	leader, client := startFakeLeader(t)
	batch := &wire.RecordBatch{Collection: "audit", Mutations: []*wire.RecordMutation{{Value: make([]byte, maxSentBytes)}}}
	var writers sync.WaitGroup
	writers.Go(func() { assert.NoError(t, client.WriteBatch(t.Context(), batch)) })
	leader.receiveBatch(t)

	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout+time.Second)
	defer cancel()
	require.ErrorIs(t, client.WriteBatch(ctx, batch), ErrNotSent, "the window is full")
	leader.answers <- 1
	writers.Wait()
	assert.Empty(t, leader.batches)
}

func TestUnansweredCommandsAreRepeatedInOrderOnTheNextStream(t *testing.T) {
	t.Parallel()
	leader, client := startFakeLeader(t)
	receiveNumbers := func(count int) (numbers []uint64) {
		for len(numbers) < count {
			for _, command := range leader.receiveBatch(t) {
				numbers = append(numbers, command.GetBilling().Claim.Number)
			}
		}
		return numbers
	}
	for number := range uint64(3) {
		client.Release(Claim{ChargerID: "van", Number: number})
	}
	require.Equal(t, []uint64{0, 1, 2}, receiveNumbers(3))
	leader.answers <- -1
	assert.Equal(t, []uint64{0, 1, 2}, receiveNumbers(3))
}
