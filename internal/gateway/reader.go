package gateway

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// readInterval lets frames accumulate after a partial batch. It delays no cut.
const readInterval = 500 * time.Microsecond

// reader moves frames from readable sockets to the router. It reads a whole
// batch before it locks the gateway, so it rarely contends with the writers,
// and the batch reaches each controller in one message.
type reader struct {
	gateway *gateway
	// writer is nil in the reader of a single new connection.
	writer *writer
	batch  []input
	// buffer backs the data of batch.
	buffer  []byte
	decoder frame.UplinkDecoder
}

// input is what one read of a connection returned.
type input struct {
	connection   *tlsConnection
	data         []byte
	isClosed     bool
	needsWelcome bool
}

// runReader reads from all chargers. It returns nil when ctx ends.
func (g *gateway) runReader(ctx context.Context) error {
	r := &reader{gateway: g, writer: g.newWriter()}
	return g.poller.Run(ctx, func(descriptors []int) {
		g.mutex.Lock()
		for _, descriptor := range descriptors {
			// If the descriptor was closed and reused, the read finds nothing.
			if c := g.connectionsByDescriptor[descriptor]; c != nil {
				r.batch = append(r.batch, input{connection: c})
			}
		}
		g.mutex.Unlock()
		r.readBatch()
		if len(descriptors) < socket.PollBatchSize {
			time.Sleep(readInterval)
		}
	})
}

func (r *reader) readBatch() {
	for index := range r.batch {
		r.readSocket(&r.batch[index])
	}
	r.gateway.mutex.Lock()
	for index := range r.batch {
		c := r.batch[index].connection
		rest, err := r.handleFramesLocked(&r.batch[index])
		if err != nil {
			r.gateway.router.Close(c.id, routing.ReasonMalformedFrame, err.Error())
		}
		c.partialFrame = append(c.partialFrame[:0], rest...)
	}
	// After a full batch more sockets are readable, and their statuses can share a message.
	if r.writer == nil || len(r.batch) == socket.PollBatchSize {
		r.gateway.unlockAndSignal()
	} else {
		r.writer.unlockAndSend()
	}
	for _, received := range r.batch {
		if received.isClosed {
			r.gateway.closeConnection(&received.connection.connection, routing.ReasonDisconnected)
		} else if received.needsWelcome {
			r.gateway.sendWelcome(received.connection)
		}
	}
	clear(r.batch)
	r.batch, r.buffer = r.batch[:0], r.buffer[:0]
}

func (r *reader) readSocket(received *input) {
	c := received.connection
	start := len(r.buffer)
	r.buffer = append(r.buffer, c.partialFrame...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var err error
	r.buffer, err = c.socket.AppendAvailable(r.buffer, c.tls)
	received.data, received.isClosed = r.buffer[start:], err != nil
}

// handleFramesLocked returns the incomplete frame at the end of the input. If the
// router ends the connection, a writer sends the Close frame and closes the socket.
func (r *reader) handleFramesLocked(received *input) ([]byte, error) {
	for data := received.data; ; {
		payload, rest, err := frame.Split(data)
		if err != nil {
			return nil, err
		} else if payload == nil {
			return rest, nil
		}
		uplink, err := r.decoder.Decode(payload)
		if err != nil || !r.gateway.router.HandleFrame(received.connection.id, uplink) {
			return nil, err
		}
		if uplink.Hello.GetRequestsStandby() {
			received.needsWelcome = true
		}
		data = rest
	}
}
