package load

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedRequests covers several seconds of the highest rate.
const maxQueuedRequests = 1 << 18

var errNotSent = errors.New("no connection was free before the request's deadline")

// pool sends requests in order of submission over connections that it opens in
// advance. Each lane has its own pool, so it never waits for another lane.
type pool struct {
	queue chan *Request
	// handoffs has an unbuffered channel for each endpoint's idle connections. With
	// queue alone, connections line up in the order of their last replies, which come
	// in groups, and a burst can go to a single endpoint.
	handoffs       []chan *Request
	submittedCount atomic.Uint64
	workers        sync.WaitGroup
	// handleStart, unless it is nil, is called before a request is sent.
	handleStart func(*Request)
	// handleReply is called concurrently, once for each request. A request
	// that was never sent has an AttemptCount of 0.
	handleReply func(*Request, *Reply)
}

func openPool(ctx context.Context, endpoints []endpoint, connectionCount int, handleStart func(*Request), handleReply func(*Request, *Reply)) *pool {
	p := &pool{queue: make(chan *Request, maxQueuedRequests), handleStart: handleStart, handleReply: handleReply}
	for range endpoints {
		p.handoffs = append(p.handoffs, make(chan *Request))
	}
	for index := range connectionCount {
		connection := &connection{endpoints: endpoints, endpointIndex: index}
		// A server closes a new connection that stays silent. After a failure,
		// the first timed request dials again and reports the error.
		connection.send(ctx, &Request{Method: http.MethodGet, Path: "/healthz"})
		p.workers.Go(func() { p.runWorker(ctx, connection, p.handoffs[index%len(endpoints)]) })
	}
	return p
}

func (p *pool) runWorker(ctx context.Context, connection *connection, handoff <-chan *Request) {
	defer connection.close()
	for {
		var request *Request
		select {
		case request = <-handoff:
		case request = <-p.queue:
		}
		if request == nil {
			return // The queue is closed and empty.
		}
		reply := Reply{Err: errNotSent}
		if ctx.Err() == nil && time.Now().Before(request.Deadline) {
			if p.handleStart != nil {
				p.handleStart(request)
			}
			reply = connection.send(ctx, request)
		}
		p.handleReply(request, &reply)
	}
}

// submit uses the endpoints in turn, or else any connection that becomes free. It
// never blocks, which keeps the load open loop.
func (p *pool) submit(request *Request) {
	select {
	case p.handoffs[p.submittedCount.Add(1)%uint64(len(p.handoffs))] <- request:
		return
	default:
	}
	select {
	case p.queue <- request:
	default:
		p.handleReply(request, &Reply{Err: errNotSent})
	}
}

// close returns once every submitted request has been handled.
func (p *pool) close() {
	close(p.queue)
	p.workers.Wait()
}
