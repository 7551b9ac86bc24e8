package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

// minOCPPShare connections take about 20 times as long as waking a thread for them.
const minOCPPShare = 16

// ocppReader reads the OCPP connections of one batch. Their messages cost several times as much as native
// frames and need the gateway's mutex only briefly, so several goroutines share a large batch.
type ocppReader struct {
	batch     []*wsconn.Conn
	nextIndex atomic.Int64
	// buffers has one element for each goroutine.
	buffers [][wsconn.ReadBufferBytes]byte
}

func newOCPPReader(maxGoroutineCount int) *ocppReader {
	return &ocppReader{buffers: make([][wsconn.ReadBufferBytes]byte, maxGoroutineCount)}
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

func (r *ocppReader) readRemaining(buffer []byte) {
	for index := r.nextIndex.Add(1) - 1; index < int64(len(r.batch)); index = r.nextIndex.Add(1) - 1 {
		r.batch[index].HandleReadable(buffer)
	}
}
