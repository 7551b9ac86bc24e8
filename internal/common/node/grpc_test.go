package node

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// echoServer answers api nodes with the request's depot id and the caller's name
// and IP address.
type echoServer struct {
	rpc.UnimplementedControllerServer
}

func (echoServer) GetDepot(ctx context.Context, request *wire.GetDepotRequest) (*wire.DepotReport, error) {
	if err := RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	identity, err := GetPeer(ctx)
	caller, _ := peer.FromContext(ctx)
	labels := map[string]string{"name": identity.Name, "ip": caller.Addr.(*net.TCPAddr).IP.String()}
	return &wire.DepotReport{Summary: &wire.DepotSummary{DepotId: request.DepotId, Labels: labels}}, err
}

func startEchoServer(t *testing.T, authority *pkitest.Authority) (address string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := startNode(t, authority, pki.RoleController, Options{}).NewGRPCServer(pki.RoleAPI, pki.RoleGateway)
	rpc.RegisterControllerServer(server, echoServer{})
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		assert.NoError(t, <-served)
	})
	return listener.Addr().String()
}

func callEcho(t *testing.T, client *Node, address string, serverRole pki.Role, depotID string) (*wire.DepotReport, error) {
	t.Helper()
	connection, err := client.Dial(address, serverRole)
	require.NoError(t, err)
	defer connection.Close()
	return rpc.NewControllerClient(connection).GetDepot(t.Context(), &wire.GetDepotRequest{DepotId: depotID})
}

func TestCallCarriesIdentitySourceAddressAndLargeMessages(t *testing.T) {
	authority := pkitest.New(t)
	address := startEchoServer(t, authority)
	client := startNode(t, authority, pki.RoleAPI, Options{SourceAddress: "127.0.0.9"})
	for _, size := range []int{1, 5000, 8 << 20} {
		depotID := strings.Repeat("d", size)
		report, err := callEcho(t, client, address, pki.RoleController, depotID)
		require.NoError(t, err)
		assert.True(t, depotID == report.Summary.DepotId, "depot id of %d bytes changed", size)
		assert.Equal(t, map[string]string{"name": "api-1", "ip": "127.0.0.9"}, report.Summary.Labels)
	}
}

func TestCallsAreRefusedByRole(t *testing.T) {
	authority := pkitest.New(t)
	address := startEchoServer(t, authority)
	for name, test := range map[string]struct {
		clientRole, serverRole pki.Role
		expectedCode           codes.Code
	}{
		"role that the method does not allow": {pki.RoleGateway, pki.RoleController, codes.PermissionDenied},
		"role that the server does not allow": {pki.RoleStore, pki.RoleController, codes.Unavailable},
		"server with an unexpected role":      {pki.RoleAPI, pki.RoleStore, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := callEcho(t, startNode(t, authority, test.clientRole, Options{}), address, test.serverRole, "north")
			assert.Equal(t, test.expectedCode, status.Code(err), err)
		})
	}
	assert.Equal(t, codes.Unauthenticated, status.Code(RequireRole(t.Context(), pki.RoleAPI)))
}

func TestCodecReplacesTheContentOfItsTarget(t *testing.T) {
	for _, test := range []struct{ expected, target proto.Message }{
		{&wire.GetDepotRequest{DepotId: "north"}, &wire.GetDepotRequest{ChargerId: "stale"}},
		{wrapperspb.String("without generated methods"), wrapperspb.String("stale")},
	} {
		data, err := codec{}.Marshal(test.expected)
		require.NoError(t, err)
		require.NoError(t, codec{}.Unmarshal(data, test.target))
		assert.True(t, proto.Equal(test.expected, test.target), "actual: %v", test.target)
	}
}

func TestUnreadyNodeSaysThatAPeerRefusesItsCertificate(t *testing.T) {
	authority := pkitest.New(t)
	address, refused := startEchoServer(t, authority), startNode(t, authority, pki.RoleStore, Options{})
	refused.SetReadinessCheck(func() error { return errors.New("no leader") })
	require.EqualError(t, refused.CheckReadiness(), "no leader")
	connection, err := refused.Dial(address, pki.RoleController)
	require.NoError(t, err)
	defer connection.Close()
	require.Eventually(t, func() bool {
		return strings.Contains(refused.CheckReadiness().Error(), "no leader; a peer refuses this node's certificate")
	}, 30*time.Second, 10*time.Millisecond)

	refused.SetReadinessCheck(func() error { return nil })
	assert.NoError(t, refused.CheckReadiness())
}
