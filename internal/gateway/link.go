package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

const (
	reopenDelay = 50 * time.Millisecond
	// busyUplinkInterval lets statuses accumulate while the gateway is busy. Each
	// message makes the controller step its depots and answer every gateway. No cut
	// waits for a Status. See journal/flip.md.
	busyUplinkInterval = 4 * time.Millisecond
)

var errStreamTimeout = fmt.Errorf("no message for %v", routing.StreamTimeout)

// controllerKey identifies a controller process.
type controllerKey struct {
	name        string
	incarnation uint64
	address     string
}

// relayStream is the I/O side of a routing.Stream.
type relayStream struct {
	routed       *routing.Stream
	uplinkSignal chan struct{}
	cancel       context.CancelCauseFunc
}

// runLinks keeps one link to each controller in the directory until ctx ends.
func (g *gateway) runLinks(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	running := make(map[controllerKey]context.CancelFunc)
	g.directory.WatchDirectory(ctx, func(directory *wire.Directory) {
		g.mutex.Lock()
		g.router.SetDirectory(directory)
		g.unlockAndSignal()

		listed := make(map[controllerKey]bool, len(directory.Controllers))
		for _, entry := range directory.Controllers {
			key := controllerKey{entry.Name, entry.Incarnation, entry.Address}
			listed[key] = true
			if running[key] == nil {
				linkCtx, cancel := context.WithCancel(ctx)
				running[key] = cancel
				links.Go(func() { g.runLink(linkCtx, key) })
			}
		}
		for key, cancel := range running {
			if !listed[key] {
				cancel()
				delete(running, key)
			}
		}
	})
}

// runLink reopens the stream to one controller until ctx ends.
func (g *gateway) runLink(ctx context.Context, controller controllerKey) {
	for {
		err := g.runStream(ctx, controller)
		if ctx.Err() != nil {
			return
		}
		g.metrics.brokenStreams.Inc()
		g.logger.Warn("relay stream failed", "controller", controller.name, "address", controller.address, "error", err)
		_ = wait.Sleep(ctx, reopenDelay)
	}
}

// runStream runs one stream until it fails. Each stream has its own TCP connection,
// because after a partition the old one may be deep in retransmission backoff.
func (g *gateway) runStream(ctx context.Context, controller controllerKey) error {
	client, err := g.node.Dial(controller.address, pki.RoleController)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	transport, err := rpc.NewControllerClient(client).Relay(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	stream := g.openStream(cancel)
	defer g.closeStream(stream)
	g.logger.Info("relay stream opened", "controller", controller.name, "address", controller.address)

	var sender sync.WaitGroup
	sender.Go(func() { g.sendUplinks(ctx, stream, transport) })
	cancel(g.receiveDownlinks(stream, transport))
	sender.Wait()
	return context.Cause(ctx)
}

func (g *gateway) openStream(cancel context.CancelCauseFunc) *relayStream {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	stream := &relayStream{routed: g.router.OpenStream(), uplinkSignal: make(chan struct{}, 1), cancel: cancel}
	g.streams = append(g.streams, stream)
	return stream
}

func (g *gateway) closeStream(stream *relayStream) {
	g.mutex.Lock()
	defer g.unlockAndSignal()
	g.streams = slices.DeleteFunc(g.streams, func(other *relayStream) bool { return other == stream })
	g.router.CloseStream(stream.routed)
}

func (g *gateway) receiveDownlinks(stream *relayStream, transport rpc.Controller_RelayClient) error {
	w := g.newWriter()
	for {
		message, err := transport.Recv()
		if err != nil {
			return err
		}
		if g.ocppServer != nil {
			g.ocppServer.ObserveControllerTime(time.UnixMicro(message.UnixMicros))
		}
		g.mutex.Lock()
		g.router.HandleDownlink(stream.routed, message)
		queuedCount := g.router.GetQueuedFrameCount()
		// Writing a few frames here avoids the wakeup of a writer for most messages.
		// Behind many, the next message may hold a safety cut and must not wait.
		if queuedCount <= writeBatchSize {
			w.popBatchLocked()
		}
		g.unlockAndSignal()
		w.writeBatch()
	}
}

// sendUplinks sends whatever has changed since the previous message, at once unless
// the gateway is busy. While Send blocks, changes merge in the router.
func (g *gateway) sendUplinks(ctx context.Context, stream *relayStream, transport rpc.Controller_RelayClient) {
	for {
		g.mutex.Lock()
		message := g.router.PopUplink(stream.routed)
		mayWait := g.isBusy && !stream.routed.HasUplink()
		g.mutex.Unlock()
		if message != nil {
			if transport.Send(message) != nil {
				return // Recv returns the cause.
			}
			g.metrics.uplinkBatches.Inc()
			if mayWait {
				time.Sleep(busyUplinkInterval)
			}
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-stream.uplinkSignal:
		}
	}
}
