package simulation

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// gateway is one process around a routing.Router. Unlike package gateway, it
// keeps a stream to controllers that have left the directory, so that deposed
// owners go on receiving Status messages.
type gateway struct {
	*world
	process
	index, node int
	startedAt   time.Duration
	router      *routing.Router
	// connections is indexed by connection id - 1, and keeps closed ones.
	connections []*connection
	relays      [controllerCount + maxDepotCount]*relay
	directory   *wire.Directory
}

// relay is the stream between a gateway process and a controller process.
type relay struct {
	id                      uint64
	gateway                 *gateway
	controller              *controller
	stream                  *routing.Stream
	toController, toGateway pipe
	// These belong to the controller.
	attachments []attachment
	isSilent    bool
}

func (w *world) startGateway(index int) {
	g := &gateway{world: w, index: index, node: firstGatewayNode + index, startedAt: w.now, router: routing.New()}
	w.gateways[index] = g
	w.schedulePeriodic(routing.SweepInterval, &g.process, g.handleTick)
}

func (g *gateway) String() string {
	return fmt.Sprintf("gateway-%d", g.getIndex())
}

func (g *gateway) stop() {
	g.isStopped = true
	for _, c := range g.connections {
		if c.path == charger.PathConnection {
			c.notifyClose(&chargerpb.Close{Reason: "reset"})
		}
	}
	for _, r := range g.relays {
		if r != nil {
			g.closeRelay(r)
		}
	}
}

func (g *gateway) handleTick() {
	isDirectoryFresh := g.canConnect(g.node, storeNode) || g.isOfSite()
	if directory := g.store.directory; isDirectoryFresh && !g.isOfSite() && directory != g.directory {
		g.directory = directory
		g.router.SetDirectory(directory)
	}
	var liveControllers []string
	for _, c := range g.controllers {
		if !c.isStopped && c.session != nil && !c.isSite() {
			liveControllers = append(liveControllers, c.name)
		}
	}
	g.router.SetLiveControllers(liveControllers)
	g.router.Tick(g.now-g.startedAt, isDirectoryFresh)
	for index, c := range g.controllers {
		if r := g.relays[index]; r != nil && r.stream.IsClosed() {
			g.closeRelay(r)
			g.relays[index] = nil
		}
		if g.relays[index] == nil && !c.isStopped && g.mayRelayTo(c) && g.canConnect(g.node, c.node) {
			g.relays[index] = g.openRelay(c)
		}
	}
	g.sendOutput()
}

func (g *gateway) openRelay(c *controller) *relay {
	r := &relay{
		id:           g.relayCount,
		gateway:      g,
		controller:   c,
		stream:       g.router.OpenStream(c.name),
		toController: pipe{sender: g.node, receiver: c.node, process: &c.process},
		toGateway:    pipe{sender: c.node, receiver: g.node, process: &g.process},
	}
	g.relayCount++
	g.logf(g, "opens a stream to %v", c)
	g.sendOrdered(&r.toController, func() { c.addRelay(r) })
	return r
}

func (g *gateway) closeRelay(r *relay) {
	g.logf(g, "closes the stream to %v", r.controller)
	g.sendOrdered(&r.toController, func() { r.controller.removeRelay(r) })
}

func (g *gateway) accept(d *device) *connection {
	c := &connection{device: d, gateway: g, lastFrameAt: g.now}
	g.register(c)
	return c
}

func (g *gateway) register(c *connection) {
	d := c.device
	g.logf(d, "connects to %v", g)
	c.id = g.router.Connect(d.slot.id, []byte(d.key))
	g.connections = append(g.connections, c)
	g.router.HandleFrame(c.id, &chargerpb.Uplink{Hello: d.newHello(d.paths != nil && !g.isOfSite())})
	g.flush()
}

func (g *gateway) handleStatus(c *connection, status *chargerpb.Status) {
	if c.id == 0 {
		c.id = g.router.ConnectStandby(c.device.slot.id, []byte(c.device.key))
		g.connections = append(g.connections, c)
	}
	g.handleFrame(c, &chargerpb.Uplink{Status: status})
}

func (g *gateway) handleFrame(c *connection, frame *chargerpb.Uplink) {
	g.router.HandleFrame(c.id, frame)
	g.flush()
}

func (g *gateway) handleDisconnect(c *connection) {
	g.router.Disconnect(c.id, routing.ReasonDisconnected)
	g.flush()
}

func (g *gateway) handleDownlink(r *relay, message *wire.RelayDownlink) {
	g.router.HandleDownlink(r.stream, message)
	g.flush()
}

// flush sends the router's output. It sometimes leaves it for the next event, as
// a busy gateway would, so that frames and Status messages get superseded.
func (g *gateway) flush() {
	if g.isHealed || !g.drawBool(g.deferralProbability) {
		g.sendOutput()
	}
}

func (g *gateway) sendOutput() {
	for id, frame, found := g.router.PopFrame(); found; id, frame, found = g.router.PopFrame() {
		g.connections[id-1].transmit(frame)
	}
	for _, r := range g.relays {
		for r != nil && r.stream.HasUplink() {
			message := g.router.PopUplink(r.stream)
			g.sendOrdered(&r.toController, func() { r.controller.handleUplink(r, message) })
		}
	}
}
