package load

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// maxQueuedRequests covers several seconds of the highest rate.
const maxQueuedRequests = 1 << 18

// maxDialCount bounds a pool's dials to one endpoint. Of thousands of handshakes at once, none would end within dialTimeout.
const maxDialCount = 16

var errNotSent = errors.New("no connection was free before the request's deadline")

// pool sends requests in order of submission over connections that it opens in
// advance. Each lane has its own pool, so it never waits for another lane.
type pool struct {
	queue   chan *Request
	workers sync.WaitGroup
	// handleStart, unless it is nil, is called before a request is sent.
	handleStart func(*Request)
	// handleReply is called concurrently, once for each request. A request
	// that was never sent has an AttemptCount of 0.
	handleReply func(*Request, *Reply)
}

func newPool(handleStart func(*Request), handleReply func(*Request, *Reply)) *pool {
	return &pool{queue: make(chan *Request, maxQueuedRequests), handleStart: handleStart, handleReply: handleReply}
}

func openPool(ctx context.Context, endpoints []endpoint, connectionCount int, handleStart func(*Request), handleReply func(*Request, *Reply)) *pool {
	p := newPool(handleStart, handleReply)
	endpoints = slices.Clone(endpoints)
	for index := range endpoints {
		endpoints[index].dialPermits = semaphore.NewWeighted(maxDialCount)
	}
	// Opened one by one, the first connections could reach the server's idle timeout before the last.
	var openings errgroup.Group
	openings.SetLimit(maxDialCount)
	for index := range connectionCount {
		connection := &connection{endpoints: endpoints, endpointIndex: index}
		openings.Go(func() error {
			// A server closes a new connection that stays silent. After a failure,
			// the first timed request dials again and reports the error.
			connection.send(ctx, &Request{Method: http.MethodGet, Path: "/healthz"})
			p.workers.Go(func() {
				defer connection.close()
				p.runWorker(ctx, connection.send)
			})
			return nil
		})
	}
	_ = openings.Wait() // No opening returns an error.
	return p
}

func (p *pool) runWorker(ctx context.Context, send func(context.Context, *Request) Reply) {
	for request := range p.queue {
		reply := Reply{Err: errNotSent}
		if ctx.Err() == nil && time.Now().Before(cmp.Or(request.sendDeadline, request.Deadline)) {
			if p.handleStart != nil {
				p.handleStart(request)
			}
			reply = send(ctx, request)
		}
		p.handleReply(request, &reply)
	}
}

// submit never blocks, which keeps the load open loop.
func (p *pool) submit(request *Request) {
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
