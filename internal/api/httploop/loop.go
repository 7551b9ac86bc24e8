package httploop

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
)

// MaxBatchSize bounds the requests between two calls of EndBatch. Below it, a batch is the loop's whole backlog.
const MaxBatchSize = 4096

// Loop reads the requests of its connections on one goroutine.
type Loop struct {
	server  *Server
	handler Handler
	class   batching.Class
	poller  *socket.Poller
	parser  parser
	// drained is closed once isDraining is set and no connection is left.
	drained    chan struct{}
	isDraining atomic.Bool

	mutex       sync.Mutex
	connections map[int]*connection // by descriptor
}

// AddLoop must precede Serve. class decides how long the loop waits between two batches.
func (s *Server) AddLoop(handler Handler, class batching.Class) (*Loop, error) {
	poller, err := socket.NewPoller()
	if err != nil {
		return nil, err
	}
	loop := &Loop{server: s, handler: handler, class: class, poller: poller, drained: make(chan struct{}), connections: map[int]*connection{}}
	s.loops = append(s.loops, loop)
	return loop, nil
}

func (l *Loop) run(ctx context.Context) error {
	return l.poller.RunBatches(ctx, MaxBatchSize, func(descriptors []int) {
		startTime := time.Now()
		for _, descriptor := range descriptors {
			l.mutex.Lock()
			c := l.connections[descriptor]
			l.mutex.Unlock()
			if c != nil {
				c.handleInput(startTime)
			}
		}
		l.handler.EndBatch()
		l.server.config.Batching.WaitForNextBatch(l.class, startTime)
	})
}

// adopt takes a hijacked connection with the bytes that net/http has read ahead, and sends the response to its latest request.
func (l *Loop) adopt(hijacked net.Conn, unread []byte, response *bufferedResponse) {
	c := &connection{loop: l, stream: hijacked, received: slices.Clone(unread), response: response, isAnswering: true}
	if returned, isReturned := hijacked.(*returnedConnection); isReturned {
		c.stream, c.received = returned.Conn, append(c.received, returned.unread...)
	}
	c.socket, response.connection = getSocket(c.stream), c
	c.mutex.Lock()
	c.register()
	c.mutex.Unlock()
	response.Send()
}

// add returns false while the loop drains.
func (l *Loop) add(c *connection) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	descriptor := c.socket.polled.GetDescriptor()
	if l.isDraining.Load() || l.poller.Add(descriptor) != nil {
		return false
	}
	l.connections[descriptor] = c
	return true
}

// remove precedes the close of the connection's descriptor, whose number may then be reused.
func (l *Loop) remove(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	descriptor := c.socket.polled.GetDescriptor()
	if l.connections[descriptor] != c {
		return
	}
	if delete(l.connections, descriptor); len(l.connections) == 0 && l.isDraining.Load() {
		close(l.drained)
	}
}

// startDrain closes the idle connections. The others close after their responses.
func (l *Loop) startDrain() {
	l.mutex.Lock()
	if wasDraining := l.isDraining.Swap(true); !wasDraining && len(l.connections) == 0 {
		close(l.drained)
	}
	l.mutex.Unlock()
	for _, c := range l.listConnections() {
		c.closeIf(func() bool { return !c.isAnswering })
	}
}

func (l *Loop) listConnections() []*connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.connections))
}

func (l *Loop) close() {
	l.startDrain()
	for _, c := range l.listConnections() {
		c.closeIf(func() bool { return true })
	}
	l.poller.Close()
}
