package gateway

import (
	"context"
	"errors"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// writeBatchSize bounds the frames that a writer has taken and that a safety cut
// can no longer overtake.
const writeBatchSize = 16

type outgoingFrame struct {
	id         routing.ConnectionID
	connection *connection
	frame      *chargerpb.Downlink
	number     uint64
}

// writer moves the router's output to the sockets. It belongs to one goroutine.
type writer struct {
	gateway    *gateway
	batch      []outgoingFrame
	buffer     []byte
	dueStreams []*relayStream
}

func (g *gateway) newWriter() *writer {
	return &writer{gateway: g, batch: make([]outgoingFrame, 0, writeBatchSize), buffer: make([]byte, 0, frame.MaxBytes)}
}

// runWriter writes frames until ctx ends. All writers share one queue, and a
// further one is woken only while more than a batch is queued.
func (g *gateway) runWriter(ctx context.Context) {
	w := g.newWriter()
	for {
		g.mutex.Lock()
		w.popBatchLocked()
		g.unlockAndWakeWriter()
		if len(w.batch) > 0 {
			w.writeBatch()
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-g.frameSignal:
		}
	}
}

// unlockAndSend releases the gateway's mutex and sends the router's output from the
// calling goroutine, since waking another costs more than a few writes. Many frames are
// left to runWriter, because the caller's next input may be a safety cut.
func (w *writer) unlockAndSend() {
	g := w.gateway
	if g.router.GetDueFrameCount() <= writeBatchSize {
		w.popBatchLocked()
	}
	for _, stream := range g.streams {
		if stream.routed.HasUplink() {
			w.dueStreams = append(w.dueStreams, stream)
		}
	}
	g.unlockAndWakeWriter()
	for _, stream := range w.dueStreams {
		stream.sender.Flush()
	}
	clear(w.dueStreams)
	w.dueStreams = w.dueStreams[:0]
	w.writeBatch()
}

func (w *writer) popBatchLocked() {
	g := w.gateway
	for len(w.batch) < writeBatchSize {
		id, downlink, found := g.router.PopFrame()
		if !found {
			break
		}
		g.frameCount++
		g.connectionsByID.Prefetch(id)
		w.batch = append(w.batch, outgoingFrame{id: id, frame: downlink, number: g.frameCount})
	}
	for index := range w.batch {
		w.batch[index].connection = g.connectionsByID.Get(w.batch[index].id)
	}
}

func (w *writer) writeBatch() {
	prefetch.Nodes(w.batch)
	for _, outgoing := range w.batch {
		err := outgoing.write(w.buffer)
		switch {
		case errors.Is(err, socket.ErrSendBufferFull):
			w.gateway.closeConnection(outgoing.connection, routing.ReasonSlowReader)
		case err != nil || outgoing.frame.Close != nil:
			w.gateway.closeConnection(outgoing.connection, routing.ReasonDisconnected)
		}
	}
	clear(w.batch)
	w.batch = w.batch[:0]
}

// Prefetch implements prefetch.Node.
func (o outgoingFrame) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(o.connection)
	} else {
		o.connection.transport.Prefetch(depth - 1)
	}
}

// write skips the frame if another writer has meanwhile written a newer one.
func (o outgoingFrame) write(buffer []byte) error {
	c := o.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if o.number < c.lastFrameNumber {
		return nil
	}
	if o.frame.Heartbeat == nil {
		c.lastFrameNumber = o.number
	}
	return c.transport.writeFrame(o.frame, buffer)
}
