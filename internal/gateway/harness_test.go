package gateway_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// fakeDirectory delivers the directories that a test sends.
type fakeDirectory chan *wire.Directory

func (d fakeDirectory) WatchDirectory(ctx context.Context, handle func(*wire.Directory)) {
	for {
		select {
		case <-ctx.Done():
			return
		case directory := <-d:
			handle(directory)
		}
	}
}

func (fakeDirectory) IsDirectoryFresh() bool { return true }

func (fakeDirectory) ListLiveControllers() []string { return []string{"controller"} }

func newDirectory(controllerAddress string, epoch uint64) *wire.Directory {
	return &wire.Directory{
		Revision:    epoch,
		Controllers: []*wire.ControllerEntry{{Name: "controller", Address: controllerAddress}},
		Depots:      []*wire.DepotEntry{{Id: "north", Owner: "controller", Epoch: epoch}},
	}
}

func listenOnLoopback(t testing.TB) *net.TCPListener {
	listener, err := gateway.Listen(t.Context(), nodetest.ReserveAddress(t).String())
	require.NoError(t, err)
	return listener
}

type testGateway struct {
	t         *testing.T
	node      *node.Node
	address   string
	directory fakeDirectory
	// stop drains the gateway and waits for Run to return.
	stop func()
}

func startGateway(t *testing.T, authority *pkitest.Authority, maxConnections int) *testGateway {
	return startGatewayAt(t, authority, maxConnections, nodetest.ReserveAddress(t).String())
}

func startGatewayAt(t *testing.T, authority *pkitest.Authority, maxConnections int, address string) *testGateway {
	return startGatewayAs(t, nodetest.New(t, authority, pki.RoleGateway, "gateway"), maxConnections, address)
}

func startGatewayAs(t *testing.T, localNode *node.Node, maxConnections int, address string) *testGateway {
	listener, err := gateway.Listen(t.Context(), address)
	require.NoError(t, err)
	g := &testGateway{t: t, node: localNode, address: listener.Addr().String(), directory: make(fakeDirectory)}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- gateway.Run(ctx, gateway.Config{Node: g.node, Listener: listener, Directory: g.directory, MaxConnections: maxConnections})
	}()
	g.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(g.stop)
	return g
}

// getMetric returns the value of a metric that has labelValue, or no label if it is empty.
func (g *testGateway) getMetric(name, labelValue string) float64 {
	families, err := g.node.Registry.Gather()
	require.NoError(g.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "ampgrant_gateway_"+name && (labelValue == "" || metric.Label[0].GetValue() == labelValue) {
				return metric.Counter.GetValue() + metric.Gauge.GetValue()
			}
		}
	}
	return 0
}

func (g *testGateway) waitForMetric(name, labelValue string, expected float64) {
	g.t.Helper()
	require.Eventually(g.t, func() bool { return g.getMetric(name, labelValue) == expected },
		testTimeout, pollInterval, "%s{%s} did not become %v", name, labelValue, expected)
}

// fakeController claims depot "north" on every stream and keeps the stream alive.
type fakeController struct {
	rpc.UnimplementedControllerServer
	address string
	claim   *wire.Claim
	// handleUplink runs on the stream's goroutine. While it blocks, nothing is read.
	handleUplink func(context.Context, *wire.RelayUplink)
	downlinks    chan *wire.RelayDownlink
	breakStream  chan struct{}
	stop         func()
}

func startController(t testing.TB, authority *pkitest.Authority, claim *wire.Claim, handleUplink func(context.Context, *wire.RelayUplink)) *fakeController {
	listener := listenOnLoopback(t)
	server := nodetest.New(t, authority, pki.RoleController, "controller").NewGRPCServer(pki.RoleGateway)
	c := &fakeController{
		address: listener.Addr().String(), claim: claim, handleUplink: handleUplink,
		downlinks: make(chan *wire.RelayDownlink), breakStream: make(chan struct{}), stop: server.Stop,
	}
	rpc.RegisterControllerServer(server, c)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(c.stop)
	return c
}

func (c *fakeController) Relay(stream rpc.Controller_RelayServer) error {
	go func() {
		for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
			c.handleUplink(stream.Context(), message)
		}
	}()
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	for message := (&wire.RelayDownlink{Claims: []*wire.Claim{c.claim}}); ; {
		if err := stream.Send(message); err != nil {
			return err
		}
		select {
		case message = <-c.downlinks:
		case <-ticker.C:
			message = &wire.RelayDownlink{}
		case <-c.breakStream:
			return nil
		}
	}
}

// sendGrant sends a cut, whose acknowledgement the gateway relays at once.
func (c *fakeController) sendGrant(connectionID, sequence uint64) {
	c.downlinks <- &wire.RelayDownlink{Deliveries: []*wire.Delivery{newDelivery(connectionID, wire.Lane_LANE_CUT, sequence)}}
}

func newDelivery(connectionID uint64, lane wire.Lane, sequence uint64) *wire.Delivery {
	return &wire.Delivery{ConnectionId: connectionID, Lane: lane, Frame: &chargerpb.Downlink{Grant: &chargerpb.Grant{
		Epoch: 1000, Sequence: sequence, RuleVersion: 1_000_000, LimitAmps: 32, FallbackAmps: 6, BootId: 1, ExpiresAt: 1e9, SeenClock: 1e9,
	}}}
}

// testCharger implements the frame protocol and nothing more.
type testCharger struct {
	*tls.Conn
	reader  *frame.Reader
	decoder frame.DownlinkDecoder
}

func dialCharger(address string, config *tls.Config) (*testCharger, error) {
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: testTimeout, KeepAlive: -1}, "tcp", address, config)
	if err != nil {
		return nil, err
	}
	return &testCharger{Conn: connection, reader: frame.NewReader(connection)}, nil
}

func encodeFrames(messages ...*chargerpb.Uplink) (encoded []byte) {
	for _, message := range messages {
		encoded, _ = frame.Append(encoded, message)
	}
	return encoded
}

func (c *testCharger) sendFrames(messages ...*chargerpb.Uplink) error {
	_, err := c.Write(encodeFrames(messages...))
	return err
}

// readFrame skips heartbeats.
func (c *testCharger) readFrame() (*chargerpb.Downlink, error) {
	for {
		payload, err := c.reader.ReadPayload()
		if err != nil {
			return nil, err
		}
		if message, err := c.decoder.Decode(payload); err != nil || message.Heartbeat == nil {
			return message, err
		}
	}
}

func newHello(chargerID string) *chargerpb.Uplink {
	return &chargerpb.Uplink{Hello: &chargerpb.Hello{ProtocolVersion: charger.ProtocolVersion, ChargerId: chargerID}}
}

func newStatus(clock int64) *chargerpb.Uplink {
	return &chargerpb.Uplink{Status: &chargerpb.Status{BootId: 1, Clock: clock}}
}
