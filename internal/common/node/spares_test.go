package node

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// startClientWithSpare returns a client whose only spare connection is ready. It can open no other.
func startClientWithSpare(t *testing.T) (*Client, *Server, *stream.Spare) {
	t.Helper()
	authority := pkitest.New(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := startNode(t, authority, pki.RoleStore, Options{}).NewGRPCServer(pki.RoleAPI)
	rpc.RegisterStoreServer(server, streamServer{handleWrite: echoSizes})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() { server.Stop(); serving.Wait() })
	client, err := startNode(t, authority, pki.RoleAPI, Options{}).Dial(listener.Addr().String(), pki.RoleStore)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })

	client.spares = make(chan *stream.Spare, 1)
	client.KeepSpareConnections(1)
	client.startSpares()
	spare := <-client.spares
	require.NoError(t, listener.Close())
	select {
	case client.spares <- spare:
	default: // The next one is there already.
	}
	return client, server, spare
}

func TestStreamOnASpareConnectionNeedsNoHandshakeAndEndsWithItsContext(t *testing.T) {
	client, _, _ := startClientWithSpare(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writes, err := rpc.NewStoreClient(client).Write(ctx)
	require.NoError(t, err)
	require.NoError(t, writes.Send(newPaddedBatch(1, 5000)))
	replies, err := writes.Recv()
	require.NoError(t, err)
	assert.Equal(t, uint64(5000), replies.Replies[0].Sequence)
	cancel()
	_, err = writes.Recv()
	assert.Equal(t, codes.Canceled, status.Code(err))
}

func TestSpareConnectionNoticesThatItsPeerHasStopped(t *testing.T) {
	client, server, spare := startClientWithSpare(t)
	server.Stop()
	<-spare.Done()
	_, err := rpc.NewStoreClient(client).Write(t.Context())
	assert.Equal(t, codes.Unavailable, status.Code(err))
}
