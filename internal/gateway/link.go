package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

const reopenDelay = 50 * time.Millisecond

var errStreamTimeout = fmt.Errorf("no message for %v", routing.StreamTimeout)

// controllerKey identifies a controller process.
type controllerKey struct {
	name        string
	incarnation uint64
	address     string
}

// RelayTransport is the gateway's end of a stream to a controller.
type RelayTransport interface {
	// Send does not retain the message.
	Send(*wire.RelayUplink) error
	Recv() (*wire.RelayDownlink, error)
}

// relayStream is the I/O side of a routing.Stream.
type relayStream struct {
	routed *routing.Stream
	sender *stream.Sender[wire.RelayUplink]
	cancel context.CancelCauseFunc
}

// runLinks keeps one link to each controller in the directory until ctx ends.
func (g *gateway) runLinks(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	running := make(map[controllerKey]context.CancelFunc)
	g.directory.WatchDirectory(ctx, func(directory *wire.Directory) {
		g.updateTicketSalt(directory)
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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if g.openLocalRelay != nil {
		return g.useTransport(ctx, cancel, controller, g.openLocalRelay(ctx))
	}
	client, err := g.node.DialNode(controller.address, pki.RoleController, controller.name)
	if err != nil {
		return err
	}
	defer client.Close()
	transport, err := rpc.NewControllerClient(client).Relay(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	return g.useTransport(ctx, cancel, controller, transport)
}

func (g *gateway) useTransport(ctx context.Context, cancel context.CancelCauseFunc, controller controllerKey, transport RelayTransport) error {
	stream := g.openStream(controller.name, transport, cancel)
	defer g.closeStream(stream)
	g.logger.Info("relay stream opened", "controller", controller.name, "address", controller.address)

	cancel(g.receiveDownlinks(controller.name, stream, transport))
	return context.Cause(ctx)
}

func (g *gateway) openStream(controllerName string, transport RelayTransport, cancel context.CancelCauseFunc) *relayStream {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	opened := &relayStream{routed: g.router.OpenStream(controllerName), cancel: cancel}
	var remover wire.DetailRemover
	// While the controller does not read, changes merge in the router.
	opened.sender = stream.NewSender(transport, func() *wire.RelayUplink {
		message := g.popUplink(opened.routed)
		if message != nil {
			remover.RemoveDetails(message)
		}
		return message
	})
	g.streams = append(g.streams, opened)
	return opened
}

// popUplink returns nil unless a message is due.
func (g *gateway) popUplink(routed *routing.Stream) *wire.RelayUplink {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !routed.HasUplink() {
		return nil
	}
	g.metrics.uplinkBatches.Inc()
	return g.router.PopUplink(routed)
}

func (g *gateway) closeStream(stream *relayStream) {
	g.mutex.Lock()
	defer g.unlockAndSignal()
	g.streams = slices.DeleteFunc(g.streams, func(other *relayStream) bool { return other == stream })
	g.router.CloseStream(stream.routed)
}

func (g *gateway) receiveDownlinks(controllerName string, stream *relayStream, transport RelayTransport) error {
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
		if message.RoundTripMicros > 0 {
			g.pacer.ObserveRoundTrip(controllerName, time.Duration(message.RoundTripMicros)*time.Microsecond)
		}
		g.router.HandleDownlink(stream.routed, message)
		w.unlockAndSend()
	}
}
