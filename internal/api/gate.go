package api

import (
	"context"
	"net/http"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// gateBatchSize requests are about 10 ms of work for one processor.
const gateBatchSize = 64

// requestGate admits a batch of each role's requests for each pass through the network poller's queue. On a
// saturated node the others wait here, where a safety write or another role overtakes them, and their clients send
// nothing more meanwhile. With an idle processor a pass takes microseconds. See journal/write-path.md.
type requestGate struct {
	passRequests chan struct{}

	mutex sync.Mutex
	// queues is by role. Requests without a valid token have the role "".
	queues       map[string]*gateQueue
	waitingCount int
	isStopped    bool
}

type gateQueue struct {
	// admittedCount is that of the current pass.
	admittedCount, waitingCount int
	// batches has a channel for each gateBatchSize waiting requests, the oldest first.
	batches []chan struct{}
}

func newRequestGate() *requestGate {
	return &requestGate{passRequests: make(chan struct{}, 1), queues: map[string]*gateQueue{}}
}

// run admits the waiting requests until ctx ends, and all from then on.
func (g *requestGate) run(ctx context.Context, waitForPoller func()) {
	for ctx.Err() == nil {
		select {
		case <-g.passRequests:
			waitForPoller()
			g.startPass()
		case <-ctx.Done():
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.isStopped = true; g.waitingCount > 0; {
		g.admitBatchesLocked()
	}
}

func (g *requestGate) startPass() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.admitBatchesLocked()
}

func (g *requestGate) admitBatchesLocked() {
	for _, queue := range g.queues {
		if queue.admittedCount = min(queue.waitingCount, gateBatchSize); queue.admittedCount > 0 {
			close(queue.batches[0])
			queue.batches = queue.batches[1:]
			queue.waitingCount -= queue.admittedCount
			g.waitingCount -= queue.admittedCount
			wait.Notify(g.passRequests)
		}
	}
}

// enqueue returns a channel that is closed on the request's turn, or nil if that is now.
func (g *requestGate) enqueue(role string) (turn <-chan struct{}, refusal *problem) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := g.queues[role]
	if queue == nil {
		queue = new(gateQueue)
		g.queues[role] = queue
	}
	if queue.admittedCount < gateBatchSize || g.isStopped {
		// The next pass starts early, so that a node with spare processors never runs out of turns.
		if queue.admittedCount++; queue.admittedCount == gateBatchSize/2 {
			wait.Notify(g.passRequests)
		}
		return nil, nil
	}
	if int64(g.waitingCount) >= nodeLimits[resourceRequests] && int64(queue.waitingCount) >= poolLimits[resourceRequests] {
		return nil, newProblem(http.StatusTooManyRequests, "the node's CPU is saturated, and too many requests wait for it; nothing was changed")
	}
	if queue.waitingCount%gateBatchSize == 0 {
		queue.batches = append(queue.batches, make(chan struct{}))
	}
	queue.waitingCount++
	g.waitingCount++
	return queue.batches[len(queue.batches)-1], nil
}

// getBacklog leaves out the roles that cannot write, which must not get a write refused.
func (g *requestGate) getBacklog(role string) (counts backlogCounts) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for queuedRole, queue := range g.queues {
		if queuedRole == role {
			counts.own = queue.waitingCount
		}
		if queuedRole != "" && queuedRole != token.RoleViewer {
			counts.all += queue.waitingCount
		}
	}
	return counts
}

// addGate makes each request but a safety token's write wait for its turn.
func (s *server) addGate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		role := s.authenticator.findValidToken(request.Header.Get("Authorization")).GetRole()
		if role != token.RoleSafety || isRead(request) {
			turn, refusal := s.gate.enqueue(role)
			if refusal != nil {
				w.Header().Set(client.OriginHeader, "api")
				writeProblem(w, refusal)
				return
			} else if turn != nil {
				<-turn
			}
		}
		next.ServeHTTP(w, request)
	})
}
