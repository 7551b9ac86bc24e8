package gateway_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

type countingListener struct {
	net.Listener
	acceptedCount atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	defer l.acceptedCount.Add(1)
	return l.Listener.Accept()
}

func TestStreamToAnotherControllerAtTheListedAddressFails(t *testing.T) {
	t.Parallel()
	authority, listener := pkitest.New(t), &countingListener{Listener: listenOnLoopback(t)}
	server := nodetest.New(t, authority, pki.RoleController, "other-controller").NewGRPCServer(pki.RoleGateway)
	rpc.RegisterControllerServer(server, &fakeController{claim: &wire.Claim{DepotId: "north", Epoch: 1}, handleUplink: func(context.Context, *wire.RelayUplink) {}})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	g := startGateway(t, authority, 1)
	g.directory <- newDirectory(listener.Addr().String(), 1)
	require.Eventually(t, func() bool { return listener.acceptedCount.Load() > 3 || g.getMetric("streams", "") > 0 }, testTimeout, pollInterval)
	require.Zero(t, g.getMetric("streams", ""))
}
