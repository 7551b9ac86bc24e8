package stream

import (
	"context"
	"errors"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Open calls method over secure, the TLS connection over socket, and takes ownership of
// it. The caller releases the stream by cancelling ctx or by calling Recv until it fails.
func Open(ctx context.Context, socket *Socket, secure net.Conn, description *grpc.StreamDesc, method string) (grpc.ClientStream, error) {
	return openCall(newConnection(ctx, socket, secure), description, method)
}

func openCall(c *connection, description *grpc.StreamDesc, method string) (grpc.ClientStream, error) {
	client := &clientStream{connection: c}
	if client.sendFrame(frameOpen, text(method)) != nil {
		client.cancel(status.Errorf(codes.Unavailable, "the connection closed before the call of %s", method))
		return nil, client.getError()
	}
	if description.ServerStreams {
		return client, nil
	}
	upload := &uploadStream{clientStream: client, done: make(chan struct{})}
	go upload.receiveResponse()
	return upload, nil
}

type clientStream struct {
	*connection
	noMetadata
}

func (s *clientStream) Context() context.Context {
	return s.ctx
}

func (s *clientStream) CloseSend() error {
	_ = s.sendEnd(nil) // RecvMsg reports a failure.
	return nil
}

func (s *clientStream) RecvMsg(target any) error {
	err := s.receiveMessage(target.(message))
	if err != nil {
		s.cancel(err)
	}
	return err
}

// uploadStream has one response, for which the caller asks only after its last Send. A
// goroutine reads meanwhile, so that the server's failure ends the stream at once.
type uploadStream struct {
	*clientStream
	done     chan struct{}
	response encodedMessage
	err      error
}

func (s *uploadStream) receiveResponse() {
	defer close(s.done)
	if s.err = s.clientStream.RecvMsg(&s.response); s.err != nil {
		return
	}
	if err := s.clientStream.RecvMsg(new(encodedMessage)); !errors.Is(err, io.EOF) {
		s.err = err
	}
	s.cancel(io.EOF)
}

func (s *uploadStream) RecvMsg(target any) error {
	if <-s.done; s.err != nil {
		return s.err
	}
	s.err = io.EOF
	return target.(message).UnmarshalVT([]byte(s.response.text))
}

// encodedMessage is a message whose type is not yet known.
type encodedMessage struct {
	text
}

func (m *encodedMessage) UnmarshalVT(data []byte) error {
	m.text = text(data)
	return nil
}
