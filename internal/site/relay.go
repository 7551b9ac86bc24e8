package site

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway"
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// pipe is one direction of the stream between the two roles. It carries encoded messages, since both
// ends reuse theirs. It has no buffer, so changes merge at the sender while the receiver is busy.
type pipe struct {
	ctx      context.Context
	messages chan []byte
}

func (p pipe) send(sent message) error {
	encoded, err := sent.MarshalVT()
	if err != nil {
		return err
	}
	select {
	case p.messages <- encoded:
		return nil
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

func (p pipe) receive(target message) error {
	select {
	case encoded := <-p.messages:
		return target.UnmarshalVT(encoded)
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
}

// openRelay is gateway.Config.OpenLocalRelay.
func (s *site) openRelay(ctx context.Context) gateway.RelayTransport {
	ctx, cancel := context.WithCancelCause(node.WithLocalPeer(ctx, pki.Peer{Role: pki.RoleGateway, Name: s.node.Name}))
	uplink, downlink := pipe{ctx, make(chan []byte)}, pipe{ctx, make(chan []byte)}
	go func() {
		cancel(s.controller.Relay(&grpc.GenericServerStream[wire.RelayUplink, wire.RelayDownlink]{ServerStream: controllerEnd{uplink: uplink, downlink: downlink}}))
	}()
	return gatewayEnd{s, uplink, downlink}
}

type controllerEnd struct {
	// ServerStream is nil. The controller uses no metadata.
	grpc.ServerStream
	uplink, downlink pipe
}

func (e controllerEnd) Context() context.Context { return e.uplink.ctx }
func (e controllerEnd) SendMsg(sent any) error   { return e.downlink.send(sent.(message)) }
func (e controllerEnd) RecvMsg(target any) error { return e.uplink.receive(target.(message)) }

type gatewayEnd struct {
	site             *site
	uplink, downlink pipe
}

func (e gatewayEnd) Send(sent *wire.RelayUplink) error {
	return e.uplink.send(sent)
}

// Recv replaces the controller's time of day, which is the gateway's own, with the store's (O4).
func (e gatewayEnd) Recv() (*wire.RelayDownlink, error) {
	received := &wire.RelayDownlink{}
	err := e.downlink.receive(received)
	received.UnixMicros = e.site.controller.BoundStoreClock(time.Now())
	return received, err
}
