package node

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

type streamServer struct {
	rpc.UnimplementedStoreServer
	handleWrite func(rpc.Store_WriteServer) error
}

func (s streamServer) Write(writes rpc.Store_WriteServer) error {
	return s.handleWrite(writes)
}

func (streamServer) ReportNode(reports rpc.Store_ReportNodeServer) error {
	if err := RequireRole(reports.Context(), pki.RoleGateway); err != nil {
		return err
	}
	return reports.SendAndClose(&wire.ReportNodeResponse{})
}

func startStreamServer(t *testing.T, clientRole pki.Role, handleWrite func(rpc.Store_WriteServer) error) (rpc.StoreClient, *Server) {
	t.Helper()
	authority := pkitest.New(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := startNode(t, authority, pki.RoleStore, Options{}).NewGRPCServer(pki.RoleAPI, pki.RoleGateway)
	rpc.RegisterStoreServer(server, streamServer{handleWrite: handleWrite})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() { server.Stop(); serving.Wait() })
	client, err := startNode(t, authority, clientRole, Options{}).Dial(listener.Addr().String(), pki.RoleStore)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return rpc.NewStoreClient(client), server
}

func newPaddedBatch(number uint64, sizeBytes int) *wire.WriteRequests {
	return &wire.WriteRequests{ClientId: number, Requests: []*wire.WriteRequest{{Write: &wire.Write{TokenId: strings.Repeat("t", sizeBytes)}}}}
}

// echoSizes answers each batch with the size of its padding, until the client ends the stream.
func echoSizes(writes rpc.Store_WriteServer) error {
	for {
		batch, err := writes.Recv()
		if err != nil {
			return status.Errorf(codes.Aborted, "receive: %v", err)
		}
		if err := writes.Send(&wire.WriteReplies{Replies: []*wire.WriteReply{{Sequence: uint64(len(batch.Requests[0].Write.TokenId))}}}); err != nil {
			return err
		}
	}
}

func TestStreamCarriesMessagesOfAnySizeAndTheStatus(t *testing.T) {
	client, _ := startStreamServer(t, pki.RoleAPI, echoSizes)
	writes, err := client.Write(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)
	for _, sizeBytes := range []int{0, 5000, 8 << 20, 1} {
		require.NoError(t, writes.Send(newPaddedBatch(1, sizeBytes)))
		replies, err := writes.Recv()
		require.NoError(t, err)
		assert.Equal(t, uint64(sizeBytes), replies.Replies[0].Sequence)
	}
	require.NoError(t, writes.CloseSend())
	_, err = writes.Recv()
	assert.EqualError(t, err, status.Error(codes.Aborted, "receive: EOF").Error())
	assert.ErrorIs(t, writes.Send(newPaddedBatch(1, 0)), io.EOF)
}

func TestUploadGetsItsResponseOrRefusalWhileItIsSending(t *testing.T) {
	for role, expectedCode := range map[pki.Role]codes.Code{
		pki.RoleGateway: codes.OK, pki.RoleAPI: codes.PermissionDenied, pki.RoleController: codes.Unavailable,
	} {
		client, _ := startStreamServer(t, role, nil)
		reports, err := client.ReportNode(t.Context())
		if err == nil {
			for err == nil {
				err = reports.Send(&wire.NodeReport{})
			}
			assert.ErrorIs(t, err, io.EOF)
			_, err = reports.CloseAndRecv()
		}
		assert.Equal(t, expectedCode, status.Code(err), "role %s: %v", role, err)
	}
}

func TestEitherSideEndsTheStreamOfTheOther(t *testing.T) {
	contextErrors := make(chan error, 2)
	client, server := startStreamServer(t, pki.RoleAPI, func(writes rpc.Store_WriteServer) error {
		defer func() { contextErrors <- writes.Context().Err() }()
		return echoSizes(writes)
	})
	openStream := func(ctx context.Context) rpc.Store_WriteClient {
		writes, err := client.Write(ctx)
		require.NoError(t, err)
		require.NoError(t, writes.Send(newPaddedBatch(1, 0)))
		_, err = writes.Recv()
		require.NoError(t, err)
		return writes
	}
	ctx, cancel := context.WithCancel(t.Context())
	canceled, stopped := openStream(ctx), openStream(t.Context())

	cancel()
	_, err := canceled.Recv()
	assert.Equal(t, codes.Canceled, status.Code(err))
	assert.Error(t, <-contextErrors)

	server.Stop()
	assert.Len(t, contextErrors, 1)
	_, err = stopped.Recv()
	assert.Equal(t, codes.Unavailable, status.Code(err))
}

func TestSenderKeepsOrderAndLeavesItsQueueAloneWhileThePeerStalls(t *testing.T) {
	const flusherCount, batchesPerFlusher, paddingBytes = 4, 1000, 20_000
	resumed := make(chan struct{})
	client, _ := startStreamServer(t, pki.RoleAPI, func(writes rpc.Store_WriteServer) error {
		<-resumed
		for expected := range uint64(flusherCount * batchesPerFlusher) {
			if batch, err := writes.Recv(); err != nil || batch.ClientId != expected {
				return status.Errorf(codes.DataLoss, "expected batch %d, received %d: %v", expected, batch.GetClientId(), err)
			}
		}
		return nil
	})
	writes, err := client.Write(t.Context())
	require.NoError(t, err)
	var mutex sync.Mutex
	var queuedCount, takenCount uint64
	sender := stream.NewSender(writes, func() *wire.WriteRequests {
		mutex.Lock()
		defer mutex.Unlock()
		if takenCount == queuedCount {
			return nil
		}
		takenCount++
		return newPaddedBatch(takenCount-1, paddingBytes)
	})
	var flushers sync.WaitGroup
	for range flusherCount {
		flushers.Go(func() {
			for range batchesPerFlusher {
				mutex.Lock()
				queuedCount++
				mutex.Unlock()
				sender.Flush()
			}
		})
	}
	flushers.Wait()
	mutex.Lock()
	assert.Less(t, takenCount, queuedCount/2)
	mutex.Unlock()
	close(resumed)
	_, err = writes.Recv()
	assert.ErrorIs(t, err, io.EOF)
}
