package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

const (
	// minOCPPShare connections take about 20 times as long as waking a thread for them.
	minOCPPShare = 16
	// A goroutine takes ocppGroupSize connections at a time, and prefetches them together.
	ocppGroupSize = minOCPPShare / 2
)

// ocppReader reads the OCPP connections of one batch. Their messages cost several times as much as native
// frames and need the gateway's mutex only briefly, so several goroutines share a large batch.
type ocppReader struct {
	gateway   *gateway
	batch     []*wsconn.Conn
	nextIndex atomic.Int64
	// buffers has one element for each goroutine.
	buffers [][wsconn.ReadBufferBytes]byte
}

func newOCPPReader(g *gateway, maxGoroutineCount int) *ocppReader {
	return &ocppReader{gateway: g, buffers: make([][wsconn.ReadBufferBytes]byte, maxGoroutineCount)}
}

func (r *ocppReader) readBatch() {
	var helpers sync.WaitGroup
	r.nextIndex.Store(0)
	for index := 1; index < min(len(r.batch)/minOCPPShare, len(r.buffers)); index++ {
		helpers.Go(func() { r.readRemaining(r.buffers[index][:]) })
	}
	r.readRemaining(r.buffers[0][:])
	helpers.Wait()
	clear(r.batch)
	r.batch = r.batch[:0]
}

// prefetchRoutes serves the Status that nearly every message causes.
func (r *ocppReader) prefetchRoutes(sessions []*ocppserver.Connection) {
	ids := make([]routing.ConnectionID, 0, ocppGroupSize)
	for _, session := range sessions {
		ids = append(ids, session.GetID())
	}
	if g := r.gateway; g.mutex.TryLock() {
		g.router.PrefetchConnections(ids)
		g.mutex.Unlock()
	}
}

func (r *ocppReader) readRemaining(buffer []byte) {
	for {
		start := int(r.nextIndex.Add(ocppGroupSize)) - ocppGroupSize
		if start >= len(r.batch) {
			return
		}
		group, sessions := r.batch[start:min(start+ocppGroupSize, len(r.batch))], make([]*ocppserver.Connection, 0, ocppGroupSize)
		for _, c := range group {
			if session, isSession := c.GetHandler().(*ocppserver.Connection); isSession {
				sessions = append(sessions, session)
			}
		}
		prefetch.Nodes(sessions)
		r.prefetchRoutes(sessions)
		for _, c := range group {
			c.HandleReadable(buffer)
		}
	}
}
