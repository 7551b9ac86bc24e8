package stream

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// lingerTimeout bounds the wait for a client to take the status of its call and close.
const lingerTimeout = time.Second

var errServerStopped = status.Error(codes.Unavailable, "the server has stopped")

// Server runs the handlers of streams.
type Server struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	handlers map[string]func(grpc.ServerStream) error

	// mutex orders the start of a call and Stop.
	mutex sync.Mutex
	calls sync.WaitGroup
}

// NewServer returns a server without services.
func NewServer() *Server {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &Server{ctx: ctx, cancel: cancel, handlers: map[string]func(grpc.ServerStream) error{}}
}

// RegisterService implements grpc.ServiceRegistrar. It must precede Serve.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	for _, method := range service.Streams {
		if method.ClientStreams {
			s.handlers["/"+service.ServiceName+"/"+method.StreamName] = func(stream grpc.ServerStream) error {
				return method.Handler(implementation, stream)
			}
		}
	}
}

// Serve takes ownership of secure, the TLS connection over socket, and handles its
// call in the background. A message above maxMessageBytes ends the call.
func (s *Server) Serve(socket *Socket, secure net.Conn, caller *peer.Peer, maxMessageBytes int) {
	c := newConnection(peer.NewContext(s.ctx, caller), socket, secure)
	c.maxReceivedBytes = maxMessageBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		s.calls.Go(func() { s.serveCall(c) })
	}
}

// Stop closes all connections and waits for the handlers.
func (s *Server) Stop() {
	s.mutex.Lock()
	s.cancel(errServerStopped)
	s.mutex.Unlock()
	s.calls.Wait()
}

func (s *Server) serveCall(c *connection) {
	defer c.cancel(context.Canceled)
	err := s.runHandler(c)
	// A close with unread input resets the connection, which could discard the status.
	defer time.AfterFunc(lingerTimeout, func() { c.cancel(context.Canceled) }).Stop()
	if c.sendEnd(err) == nil {
		c.receiveMutex.Lock()
		defer c.receiveMutex.Unlock()
		_, _ = io.Copy(io.Discard, c.reader)
	}
}

func (s *Server) runHandler(c *connection) error {
	kind, method, err := c.receiveFirstFrame()
	if err != nil {
		return err
	}
	handle := s.handlers[string(method)]
	if kind != frameOpen || handle == nil {
		return status.Errorf(codes.Unimplemented, "unknown method %.100q", method)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	return handle(&serverStream{connection: c, handlerCtx: ctx})
}

// receiveFirstFrame waits for as long as the client keeps the connection as a Spare.
func (c *connection) receiveFirstFrame() (frameKind, []byte, error) {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	if err := c.skipPingsLocked(); err != nil {
		return 0, nil, err
	}
	return c.readFrameLocked()
}

type serverStream struct {
	*connection
	noMetadata
	// handlerCtx also ends when the handler returns.
	handlerCtx context.Context
}

func (s *serverStream) Context() context.Context {
	return s.handlerCtx
}

func (s *serverStream) RecvMsg(target any) error {
	err := s.receiveMessage(target.(message))
	// A goroutine of the handler may outlive it, and must then get no more messages.
	if err == nil && s.handlerCtx.Err() != nil {
		return status.FromContextError(s.handlerCtx.Err()).Err()
	}
	return err
}
