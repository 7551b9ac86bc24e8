package node

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/grpc/test/bufconn"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// blockingServer keeps each call of ListSites open until its client ends it.
type blockingServer struct {
	streamServer
	started chan struct{}
}

func (s blockingServer) ListSites(ctx context.Context, _ *wire.ListSitesRequest) (*wire.ListSitesResponse, error) {
	s.started <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

// startSiteServer returns the clients of two depots' sites.
func startSiteServer(t *testing.T) (north, south rpc.StoreClient, started <-chan struct{}) {
	authority, handler := pkitest.New(t), blockingServer{streamServer{handleWrite: echoSizes}, make(chan struct{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := startNode(t, authority, pki.RoleStore, Options{}).NewGRPCServer(pki.RoleSite)
	rpc.RegisterStoreServer(server, handler)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() { server.Stop(); serving.Wait() })
	dial := func(depotID string) rpc.StoreClient {
		client, err := (&Node{Credentials: authority.NewSiteCredentials(depotID)}).Dial(listener.Addr().String(), pki.RoleStore)
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		return rpc.NewStoreClient(client)
	}
	return dial("north"), dial("south"), handler.started
}

func echoBatch(writes rpc.Store_WriteClient, sizeBytes int) error {
	_ = writes.Send(newPaddedBatch(1, sizeBytes)) // Recv returns the status.
	_, err := writes.Recv()
	return err
}

func openWrites(t *testing.T, client rpc.StoreClient) rpc.Store_WriteClient {
	writes, err := client.Write(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, echoBatch(writes, 1))
	return writes
}

func TestSiteLosesItsOldestConnectionAboveTheLimit(t *testing.T) {
	north, south, _ := startSiteServer(t)
	other, oldest := openWrites(t, south), openWrites(t, north)
	var newest rpc.Store_WriteClient
	for range maxSiteConnectionCount + 1 {
		newest = openWrites(t, north)
	}
	_, err := oldest.Recv()
	assert.Equal(t, codes.Unavailable, status.Code(err))
	assert.NoError(t, echoBatch(newest, 1))
	assert.NoError(t, echoBatch(other, 1))
}

func TestSiteMessageIsBounded(t *testing.T) {
	north, _, _ := startSiteServer(t)
	writes := openWrites(t, north)
	require.NoError(t, echoBatch(writes, maxSiteMessageBytes-100))
	assert.Error(t, echoBatch(writes, maxSiteMessageBytes))
}

func TestSiteCallsAreBoundedForEachDepot(t *testing.T) {
	north, south, started := startSiteServer(t)
	var calls sync.WaitGroup
	defer calls.Wait()
	startCall := func(client rpc.StoreClient) (cancel func()) {
		ctx, cancel := context.WithCancel(t.Context())
		calls.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.ListSites(ctx, &wire.ListSitesRequest{}, grpc.WaitForReady(true))
			}
		})
		<-started
		return cancel
	}
	var cancelLatest func()
	for range maxSiteCallCount {
		cancelLatest = startCall(north)
		defer cancelLatest()
	}
	_, err := north.ListSites(t.Context(), &wire.ListSitesRequest{})
	require.ErrorContains(t, err, "have 256 open calls")
	startCall(south)()
	cancelLatest()
	startCall(north)()
}

// endlessConnection returns a full buffer at each Read.
type endlessConnection struct{ net.Conn }

func (endlessConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestSiteConnectionsShareTheirReadRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table siteQuotaTable
		start := time.Now()
		for _, sizeBytes := range []int{siteReadBurstBytes, 3 * siteReadBytesPerSecond} {
			connection, buffer := table.admitConnection("north", endlessConnection{}, nil), make([]byte, 16<<10)
			for range sizeBytes / len(buffer) {
				_, err := connection.Read(buffer)
				require.NoError(t, err)
			}
		}
		assert.InDelta(t, 3, time.Since(start).Seconds(), 0.01)
	})
}

// watchingServer keeps each call of WatchDirectory open until its context ends.
type watchingServer struct{ rpc.UnimplementedStoreServer }

func (watchingServer) WatchDirectory(_ *wire.WatchDirectoryRequest, call rpc.Store_WatchDirectoryServer) error {
	<-call.Context().Done()
	return call.Context().Err()
}

func TestSiteCallEndsUnlessItsRequestArrives(t *testing.T) {
	for _, test := range []struct {
		method           string
		sendsRequest     bool
		expectedDuration time.Duration
	}{
		{rpc.Store_ListSites_FullMethodName, false, siteRequestTimeout},
		{rpc.Store_WatchDirectory_FullMethodName, false, siteRequestTimeout},
		{rpc.Store_WatchDirectory_FullMethodName, true, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			var table siteQuotaTable
			listener, caller := bufconn.Listen(1<<16), pki.Peer{Role: pki.RoleSite, DepotID: "north"}
			admit := func(ctx context.Context, info *tap.Info) (context.Context, error) {
				return table.admitCall(context.WithValue(ctx, localPeerKey{}, caller), info)
			}
			server := grpc.NewServer(grpc.InTapHandle(admit), grpc.StreamInterceptor(interceptSiteStream))
			rpc.RegisterStoreServer(server, watchingServer{})
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			client, err := grpc.NewClient("passthrough:///store", grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
			require.NoError(t, err)
			defer client.Close()

			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			call, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, test.method)
			require.NoError(t, err)
			if test.sendsRequest {
				require.NoError(t, call.SendMsg(&wire.WatchDirectoryRequest{}))
				require.NoError(t, call.CloseSend())
			}
			require.Error(t, call.RecvMsg(&wire.DirectoryUpdate{}))
			assert.Equal(t, test.expectedDuration, time.Since(start), "%+v", test)
		})
	}
}
