package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	// minReadInterval lets frames accumulate after a partial batch. It delays no cut.
	minReadInterval = 500 * time.Microsecond
	// framesPerFullBatch may be written for each batch of a reader that is behind with OCPP messages. It is less than a batch, so the reader catches up.
	framesPerFullBatch = socket.PollBatchSize / 2
)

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
	// frameLimit is 0 unless the writers take processors that the reader lacks.
	frameLimit int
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
	ocpp := newOCPPReader(g, getWorkerCount(1))
	var native []*tlsConnection
	return g.sockets.Run(ctx, func(owners []any, isFull bool) {
		startTime := time.Now()
		g.isReaderActive.Store(true)
		for _, owner := range owners {
			switch c := owner.(type) {
			case *tlsConnection:
				native = append(native, c)
			case *wsconn.Conn:
				ocpp.batch = append(ocpp.batch, c)
				prefetch.Object(c)
			case *socket.Datagrams:
				isFull = g.standby.readDatagrams() || isFull
			}
		}
		for group := range slices.Chunk(native, prefetch.MaxGroupSize) {
			prefetch.Nodes(group)
			for _, c := range group {
				r.readSocket(c)
			}
		}
		native = slices.Delete(native, 0, len(native))
		// A native charger repeats its Status until a grant arrives, so a limit would keep that reader behind.
		if r.frameLimit = 0; len(owners) == socket.PollBatchSize && 2*len(ocpp.batch) > len(owners) && g.node.Batching.GetScarcity() > 0 {
			r.frameLimit = framesPerFullBatch
		}
		ocpp.readBatch()
		g.isReaderActive.Store(false)
		g.backlog.reads.report(isFull)
		// After a full batch more sockets are readable, and their statuses can share a message.
		r.handleBatch(!isFull)
		if !isFull {
			g.waitForNextRead(startTime)
		}
	})
}

// waitForNextRead follows a partial batch that began at startTime.
func (g *gateway) waitForNextRead(startTime time.Time) {
	time.Sleep(max(minReadInterval, time.Until(g.node.Batching.GetNextBatchTime(batching.Safety, startTime))))
}

func (r *reader) readSocket(c *tlsConnection) {
	start := len(r.buffer)
	var err error
	r.buffer, err = c.socket.AppendAvailable(append(r.buffer, c.partialFrame...))
	r.batch = append(r.batch, input{connection: c, data: r.buffer[start:], isClosed: err != nil})
}

// handleBatch sends the router's output itself if sendsOutput is set, which requires a writer.
func (r *reader) handleBatch(sendsOutput bool) {
	ids := make([]routing.ConnectionID, 0, socket.PollBatchSize)
	for _, received := range r.batch {
		ids = append(ids, received.connection.id)
	}
	r.gateway.mutex.Lock()
	r.gateway.router.PrefetchConnections(ids)
	for index := range r.batch {
		c := r.batch[index].connection
		rest, err := r.handleFramesLocked(&r.batch[index])
		if err != nil {
			r.gateway.router.Close(c.id, routing.ReasonMalformedFrame, err.Error())
		}
		c.partialFrame = append([]byte(nil), rest...)
	}
	if r.writer != nil {
		r.gateway.standby.handleFramesLocked()
		r.gateway.router.LimitFrames(r.frameLimit)
	}
	if sendsOutput {
		r.writer.unlockAndSend()
	} else {
		r.gateway.unlockAndSignal()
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
		if hello := uplink.GetHello(); hello != nil && r.gateway.openLocalRelay != nil {
			hello.RequestsStandby = false // A site has no second gateway, and its tickets are valid nowhere else.
		}
		if err != nil || !r.gateway.router.HandleFrame(received.connection.id, uplink) {
			return nil, err
		}
		if uplink.Hello.GetRequestsStandby() {
			received.needsWelcome = true
		}
		data = rest
	}
}
