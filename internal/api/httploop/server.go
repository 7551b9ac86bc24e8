// Package httploop serves small HTTP/1.1 requests from event loops, beside an http.Server.
//
// net/http spends several goroutine switches, timers and system calls on each request, which cost many times more
// than a rule write itself. A loop takes over a connection once net/http has served a request on it that the loop
// could have served. It then answers the requests that arrive complete and that its Handler accepts. At any other
// input it returns the connection to net/http with all unread bytes, so that refusals of malformed requests,
// limits, streamed responses and HTTP/2 exist only there. See journal/write-path.md.
package httploop

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

// MaxBodyBytes is the size of the largest body that a loop reads.
const MaxBodyBytes = 4 << 10

// Handler serves the requests of one loop, on its goroutine. Its methods must not block.
type Handler interface {
	// StartRequest returns nil to leave the request to net/http. Otherwise another goroutine, or cancel, calls
	// response.Send once. cancel is called if the client leaves before that. body is valid only during the call.
	StartRequest(request *http.Request, body []byte, response Response) (cancel func())
	// EndBatch follows the requests that were waiting together.
	EndBatch()
}

// Config configures a Server.
type Config struct {
	// SelectLoop returns the loop for the connection of a request, or nil if no Handler would accept its header.
	SelectLoop func(*http.Request) *Loop
	Batching   *batching.Policy
	Logger     *slog.Logger
}

// Server moves connections between an http.Server and its loops.
type Server struct {
	config     Config
	httpServer *http.Server
	// reportState is the ConnState hook that httpServer had. A connection is new and closed once, however often it moves.
	reportState func(net.Conn, http.ConnState)
	returned    *returnListener
	loops       []*Loop
	goroutines  sync.WaitGroup
	ctx         context.Context
	cancel      context.CancelFunc
}

// NewServer wraps the Handler and ConnState of httpServer, whose connections must be Sockets or TLS connections over them.
// The loops apply its IdleTimeout and WriteTimeout. The caller closes the Server.
func NewServer(httpServer *http.Server, address net.Addr, config Config) *Server {
	s := &Server{config: config, httpServer: httpServer, reportState: httpServer.ConnState, returned: newReturnListener(address)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	handler := httpServer.Handler
	httpServer.ConnContext = addConnection
	httpServer.Handler = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { s.serveAndAdopt(handler, w, request) })
	httpServer.ConnState = func(accepted net.Conn, state http.ConnState) {
		if _, isReturned := accepted.(*returnedConnection); state != http.StateHijacked && (state != http.StateNew || !isReturned) {
			s.reportState(accepted, state)
		}
	}
	return s
}

// Serve runs the loops, and httpServer on listener. The channel receives the result of each.
func (s *Server) Serve(listener net.Listener) <-chan error {
	errs := make(chan error, len(s.loops)+2)
	for _, loop := range s.loops {
		s.goroutines.Go(func() { errs <- loop.run(s.ctx) })
	}
	s.goroutines.Go(func() { errs <- s.httpServer.Serve(listener) })
	s.goroutines.Go(func() { errs <- s.httpServer.Serve(s.returned) })
	return errs
}

// Shutdown is that of the http.Server, and also finishes the requests of the loops.
func (s *Server) Shutdown(ctx context.Context) error {
	for _, loop := range s.loops {
		loop.startDrain()
	}
	err := s.httpServer.Shutdown(ctx)
	for _, loop := range s.loops {
		select {
		case <-loop.drained:
		case <-ctx.Done():
			return errors.Join(err, ctx.Err())
		}
	}
	return err
}

// Close closes all connections, also those of the http.Server.
func (s *Server) Close() {
	s.httpServer.Close()
	s.returned.Close()
	s.cancel()
	s.goroutines.Wait()
	for _, loop := range s.loops {
		loop.close()
	}
}

// serveAndAdopt serves a request with net/http's handler, and then passes its connection to a loop if one is selected.
func (s *Server) serveAndAdopt(handler http.Handler, w http.ResponseWriter, request *http.Request) {
	var loop *Loop
	if isPlainRequest(request) {
		loop = s.config.SelectLoop(request)
	}
	if loop == nil {
		handler.ServeHTTP(w, request)
		return
	}
	body := &trackedBody{ReadCloser: request.Body, unreadBytes: request.ContentLength}
	tracked, response := *request, &recordedResponse{bufferedResponse: newResponse(), original: w}
	tracked.Body = body
	handler.ServeHTTP(response, &tracked)
	if body.unreadBytes > 0 || response.header.Get("Connection") != "" {
		response.copyToOriginal()
		return
	}
	hijacked, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		response.copyToOriginal()
		return
	}
	unread, _ := buffers.Peek(buffers.Reader.Buffered()) // These bytes are in the buffer.
	loop.adopt(hijacked, unread, response.bufferedResponse)
}
