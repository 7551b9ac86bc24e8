package gateway

import (
	"context"
	"errors"

	"github.com/veltra-depots/ampgrant/internal/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	// writerCount is the number of cores that a push to all chargers can use.
	writerCount = 4
	// writeBatchSize bounds the frames that a writer has taken and that a safety
	// cut can no longer overtake.
	writeBatchSize = 16
)

type outgoingFrame struct {
	connection *connection
	frame      *chargerpb.Downlink
	number     uint64
}

// runWriter writes the router's frames to their sockets. All writers share one
// queue, and a further one is woken only while more than a batch is queued.
func (g *gateway) runWriter(ctx context.Context) {
	batch := make([]outgoingFrame, 0, writeBatchSize)
	buffer := make([]byte, 0, frame.MaxBytes)
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.frameSignal:
		}
		for batch = g.popFrames(batch[:0]); len(batch) > 0; batch = g.popFrames(batch[:0]) {
			for _, outgoing := range batch {
				g.writeFrame(outgoing, buffer)
			}
			clear(batch)
		}
	}
}

func (g *gateway) popFrames(batch []outgoingFrame) []outgoingFrame {
	g.mutex.Lock()
	defer g.unlockAndSignal()
	for len(batch) < cap(batch) {
		id, downlink, found := g.router.PopFrame()
		if !found {
			break
		}
		g.frameCount++
		batch = append(batch, outgoingFrame{g.connections[id], downlink, g.frameCount})
	}
	return batch
}

func (g *gateway) writeFrame(outgoing outgoingFrame, buffer []byte) {
	err := outgoing.write(buffer)
	switch {
	case errors.Is(err, errSendBufferFull):
		g.closeConnection(outgoing.connection, routing.ReasonSlowReader)
	case err != nil || outgoing.frame.Close != nil:
		g.closeConnection(outgoing.connection, routing.ReasonDisconnected)
	}
}

// write skips the frame if another writer has meanwhile written a newer one.
func (o outgoingFrame) write(buffer []byte) error {
	encoded, err := frame.Append(buffer, o.frame)
	if err != nil {
		return err
	}
	c := o.connection
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if o.number < c.lastFrameNumber {
		return nil
	}
	if o.frame.Heartbeat == nil {
		c.lastFrameNumber = o.number
	}
	_, err = c.tls.Write(encoded)
	return err
}
