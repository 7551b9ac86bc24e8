package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// Server serves the methods in which the client sends a stream with package stream,
// and all others with gRPC.
type Server struct {
	calls   *grpc.Server
	streams *stream.Server
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	s.calls.RegisterService(service, implementation)
	s.streams.RegisterService(service, implementation)
}

// Serve returns nil after Stop, also if Stop came first.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.calls.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Stop closes all connections and waits for running handlers.
func (s *Server) Stop() {
	s.streams.Stop()
	s.calls.Stop()
}

// Client is the counterpart of Server.
type Client struct {
	*grpc.ClientConn
	address   string
	transport transportCredentials
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc

	spareCount      int
	spares          chan *stream.Spare
	startSparesOnce sync.Once
}

// NewStream implements grpc.ClientConnInterface.
func (c *Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !description.ClientStreams {
		return c.ClientConn.NewStream(ctx, description, method, options...)
	}
	ctx, cancel := context.WithCancel(ctx)
	stopWatch := context.AfterFunc(c.ctx, cancel)
	release := func() { stopWatch(); cancel() }
	for {
		opened, err := c.openStream(ctx, description, method)
		if err == nil {
			context.AfterFunc(opened.Context(), release)
			return opened, nil
		}
		if !slices.Contains(options, grpc.WaitForReady(true)) || wait.Sleep(ctx, reconnectBackoff.BaseDelay) != nil {
			release()
			return nil, status.Errorf(codes.Unavailable, "open a stream to %s: %v", c.address, err)
		}
	}
}

func (c *Client) openStream(ctx context.Context, description *grpc.StreamDesc, method string) (grpc.ClientStream, error) {
	if opened := c.openOnSpare(ctx, description, method); opened != nil {
		return opened, nil
	}
	socket, secure, err := c.connectSocket(ctx)
	if err != nil {
		return nil, err
	}
	opened, err := stream.Open(ctx, socket, secure, description, method)
	if err == nil && stream.GetRoundTrip(opened.Context()) > 0 {
		c.startSpares()
	}
	return opened, err
}

// connectSocket also returns the TLS connection over the socket.
func (c *Client) connectSocket(ctx context.Context) (*stream.Socket, net.Conn, error) {
	// gRPC's backoff also paces the streams to a peer that refuses this node's handshakes.
	c.Connect()
	if c.GetState() == connectivity.TransientFailure {
		return nil, nil, errors.New("the latest attempt to connect has failed")
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout+c.transport.node.GetOpeningAllowance())
	defer cancel()
	plain, err := c.transport.node.dialPeer(ctx, c.address)
	if err != nil {
		return nil, nil, err
	}
	socket, err := stream.NewSocket(plain)
	if err != nil {
		return nil, nil, errors.Join(err, plain.Close())
	}
	secure, _, err := c.transport.runClientHandshake(ctx, c.transport.getConfig().ServerName, socket, streamProtocols)
	if err != nil {
		plain.Close()
		return nil, nil, err
	}
	return socket, secure, nil
}

// Close also ends the client's streams.
func (c *Client) Close() error {
	c.cancel()
	return c.ClientConn.Close()
}
