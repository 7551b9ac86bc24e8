package httploop

import (
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"
)

// partialRequestTimeout is how long a loop waits for the rest of a request, which many clients send in two
// packets. net/http then takes over with its own timeouts.
const partialRequestTimeout = 50 * time.Millisecond

// connection is a client's connection while a loop has it. Its unexported methods need the mutex, except
// handleInput, handleTimeout, sendResponse and closeIf.
type connection struct {
	loop *Loop
	// stream is socket, or the TLS connection over it.
	stream   net.Conn
	socket   *Socket
	response *bufferedResponse

	mutex    sync.Mutex
	received []byte
	// readErr is set once the client's input has ended.
	readErr error
	// isAnswering is set from the start of a request until its response.
	isAnswering bool
	cancel      func()
	// isPolled is false once the connection has to leave the loop, and hasLeft true once it has.
	isPolled, hasLeft bool
	// activeAt is the start of the latest request.
	activeAt time.Time
	// answeredAt is the time of the latest response.
	answeredAt time.Time
	timer      *time.Timer
	// isPartial is set while timer runs for partialRequestTimeout.
	isPartial bool
}

func (c *connection) register() {
	if c.socket.detach() != nil {
		c.close()
		return
	}
	c.activeAt, c.timer = time.Now(), time.AfterFunc(c.loop.server.httpServer.IdleTimeout, c.handleTimeout)
	if c.isPolled = c.loop.add(c); c.isPolled {
		// The poller does not report what crypto/tls has buffered.
		c.readSocket()
	}
}

// readSocket stops the polling of a client that sends ahead of a response, or that has left.
func (c *connection) readSocket() {
	c.received, c.readErr = c.socket.polled.AppendAvailable(c.received, c.stream)
	if c.readErr != nil || c.isAnswering && len(c.received) > 0 {
		c.stopPolling()
	}
}

func (c *connection) stopPolling() {
	if c.isPolled {
		c.isPolled = false
		_ = c.loop.poller.Remove(c.socket.polled.GetDescriptor()) // The descriptor is open and watched.
	}
}

func (c *connection) handleInput(now time.Time) {
	if cancel := c.readRequest(now); cancel != nil {
		cancel()
	}
}

// readRequest returns the cancel function of a request whose client has left.
func (c *connection) readRequest(now time.Time) (cancel func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// As in net/http, a handler's panic ends only its connection.
	defer func() {
		if cause := recover(); cause != nil {
			c.loop.server.config.Logger.Error("request handler panicked", "error", cause, "stack", string(debug.Stack()))
			c.close()
		}
	}()
	if !c.isPolled {
		return nil
	}
	switch c.readSocket(); {
	case c.isAnswering && c.readErr != nil:
		return c.cancel
	case c.isAnswering:
	case c.readErr != nil:
		c.leaveLoop()
	case len(c.received) > 0:
		c.startRequest(now)
	}
	return nil
}

func (c *connection) startRequest(now time.Time) {
	request, body, isPartial := c.loop.parser.parseRequest(c.received)
	if isPartial {
		if !c.isPartial {
			c.isPartial = true
			c.timer.Reset(partialRequestTimeout)
		}
		return
	}
	c.cancel = nil
	if request != nil {
		c.cancel = c.loop.handler.StartRequest(request, body, c.response)
	}
	if c.cancel == nil {
		c.leaveLoop()
		return
	}
	if c.received, c.isAnswering, c.activeAt = c.received[:0], true, now; c.isPartial {
		c.isPartial = false
		c.timer.Reset(c.loop.server.httpServer.IdleTimeout)
	}
}

// handleTimeout restarts the timer for a connection that has been active, so that a request need not.
func (c *connection) handleTimeout() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch remaining := c.loop.server.httpServer.IdleTimeout - time.Since(c.activeAt); {
	case c.hasLeft:
	case c.isPartial:
		c.leaveLoop()
	case remaining > 0 || c.isAnswering:
		c.timer.Reset(max(remaining, partialRequestTimeout))
	default:
		c.close()
	}
}

func (c *connection) sendResponse() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasLeft {
		return
	}
	isLast := c.loop.isDraining.Load()
	err := c.response.writeAndReset(c.stream, isLast)
	switch c.isAnswering, c.cancel, c.answeredAt = false, nil, time.Now(); {
	case err != nil || isLast:
		c.close()
	case !c.isPolled || len(c.socket.unsent) > 0:
		c.leaveLoop()
	}
}

// leaveLoop returns the connection to net/http, unless nothing is left to do on it.
func (c *connection) leaveLoop() {
	if c.readErr != nil && len(c.received)+len(c.socket.unsent) == 0 {
		c.close()
		return
	}
	c.unregister()
	server, returned := c.loop.server, &returnedConnection{Conn: c.stream, unread: c.received}
	go func() {
		if c.socket.attach(server.httpServer.WriteTimeout) != nil || !server.returned.deliver(returned) {
			returned.Close()
			server.reportState(returned, http.StateClosed)
		}
	}()
}

func (c *connection) unregister() {
	if c.hasLeft, c.isPartial = true, false; c.timer != nil {
		c.timer.Stop()
	}
	c.stopPolling()
	c.loop.remove(c)
}

func (c *connection) close() {
	if !c.hasLeft {
		c.unregister()
		c.stream.Close()
		c.loop.server.reportState(c.stream, http.StateClosed)
	}
}

func (c *connection) closeIf(condition func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if condition() {
		c.close()
	}
}
