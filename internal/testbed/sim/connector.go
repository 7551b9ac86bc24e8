package sim

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	handshakeTimeout = 3 * time.Second
	// maxHandshakesPerGateway keeps the handshakes of one process from queueing
	// for its CPUs ahead of the grants of connected chargers.
	maxHandshakesPerGateway = 32
	// handshakeTrips is the number of one-way delays before Hello can be sent.
	handshakeTrips = 4
	// reconnectJitter precedes every attempt. After all gateways have failed, a
	// backoff between minBackoff and maxBackoff is added.
	reconnectJitter = 20 * time.Millisecond
	minBackoff      = 100 * time.Millisecond
	maxBackoff      = 2 * time.Second
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration = 2 * time.Second
)

// errRefused means that another gateway would refuse the charger too.
var errRefused = errors.New("refused")

// gateway is an address to connect to.
type gateway struct {
	address        string
	handshakeSlots chan struct{}
}

func newGateway(address string) *gateway {
	return &gateway{address: address, handshakeSlots: make(chan struct{}, maxHandshakesPerGateway)}
}

// connector keeps one device connected. Only its own goroutine uses it.
type connector struct {
	device *device
	fleet  *fleet
	random *rand.Rand
	// untried holds the gateways to try before the next backoff, in order.
	untried []*gateway
	backoff time.Duration
	// tlsConfig holds the key and the session ticket of tlsGeneration.
	tlsConfig     *tls.Config
	tlsGeneration uint32
}

// newConnector spreads first connections over the gateways by deviceIndex.
func newConnector(d *device, deviceIndex int) *connector {
	gateways := d.fleet.gateways
	first := deviceIndex % len(gateways)
	c := &connector{device: d, fleet: d.fleet, random: newRandom(d.fleet.config.Seed, "connector/"+d.id)}
	c.shuffleGateways(gateways[first])
	slices.Reverse(c.untried)
	return c
}

func (c *connector) run() {
	for delay := time.Duration(0); wait.Sleep(c.device.ctx, delay) == nil; {
		var record stateRecord
		var downtime time.Duration
		c.device.update(func(now time.Time) { record, downtime = *c.device.record, c.device.offlineUntil.Sub(now) })
		if downtime > 0 {
			// A further reboot can shorten the downtime.
			delay = min(downtime, minBackoff)
			continue
		}
		gateway := c.untried[0]
		c.untried = c.untried[1:]
		connectedDuration, err := c.useGateway(gateway, record)
		c.fleet.config.Node.Logger.Debug("connection ended", "charger_id", c.device.id, "gateway", gateway.address, "error", err)
		delay = c.planNextAttempt(gateway, connectedDuration, err)
	}
}

// planNextAttempt refills untried if necessary and returns the time to wait.
func (c *connector) planNextAttempt(failed *gateway, connectedDuration time.Duration, err error) time.Duration {
	delay := drawDuration(c.random, 0, reconnectJitter)
	for range handshakeTrips {
		delay += c.fleet.config.Network.drawDelay(c.random)
	}
	switch {
	case errors.Is(err, errRefused):
		c.backoff = maxBackoff
	case connectedDuration >= stableDuration:
		c.backoff = 0
	case len(c.untried) == 0:
		c.backoff = min(max(2*c.backoff, minBackoff), maxBackoff)
	default:
		return delay
	}
	c.shuffleGateways(failed)
	return delay + drawDuration(c.random, c.backoff/2, c.backoff)
}

// shuffleGateways sets untried to all gateways in random order, ending in last.
func (c *connector) shuffleGateways(last *gateway) {
	others := slices.DeleteFunc(slices.Clone(c.fleet.gateways), func(g *gateway) bool { return g == last })
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	c.untried = others
	c.untried = append(c.untried, last)
}

// useGateway returns how long a connection lasted and why it ended.
func (c *connector) useGateway(gateway *gateway, record stateRecord) (time.Duration, error) {
	connection, err := c.connect(gateway, record.generation)
	if err != nil {
		c.fleet.metrics.handshakes.WithLabelValues("failed").Inc()
		return 0, err
	}
	if !c.device.attach(connection, gateway.address, record.BootID) {
		connection.socket.Close()
		return 0, errRebooted
	}
	connectedAt := time.Now()
	err = <-connection.closeCause
	return time.Since(connectedAt), err
}

// connect returns a connection on which Hello has been sent.
func (c *connector) connect(gateway *gateway, generation uint32) (*connection, error) {
	select {
	case gateway.handshakeSlots <- struct{}{}:
		defer func() { <-gateway.handshakeSlots }()
	case <-time.After(handshakeTimeout):
		return nil, fmt.Errorf("no handshake slot within %v", handshakeTimeout)
	case <-c.device.ctx.Done():
		return nil, c.device.ctx.Err()
	}
	if err := c.loadTLSConfig(generation); err != nil {
		c.fleet.reportFailure(err)
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.device.ctx, handshakeTimeout)
	defer cancel()
	plain, err := c.fleet.config.Node.DialTCP(ctx, gateway.address)
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	wrapped, err := prepareSocket(plain.(*net.TCPConn))
	if err != nil {
		return nil, err
	}
	opened := &connection{socket: socket.Polled{Blocking: wrapped}, closeCause: make(chan error, 1)}
	opened.tls = tls.Client(countedConnection{&opened.socket, &c.fleet.linkBytes}, c.tlsConfig)
	if err := c.sendHello(ctx, opened.tls); err != nil {
		return nil, err
	}
	if err := opened.socket.Detach(plain.(*net.TCPConn)); err != nil {
		return nil, err
	}
	result := "full"
	if opened.tls.ConnectionState().DidResume {
		result = "resumed"
	}
	c.fleet.metrics.handshakes.WithLabelValues(result).Inc()
	return opened, nil
}

func (c *connector) loadTLSConfig(generation uint32) error {
	if c.tlsConfig != nil && c.tlsGeneration == generation {
		return nil
	}
	issuer := c.fleet.config.Issuer
	certificate, err := issuer.Issue(c.device.id, c.fleet.stateFile.deriveKey(c.device.id, generation))
	if err != nil {
		return fmt.Errorf("issue certificate for charger %q: %w", c.device.id, err)
	}
	c.tlsConfig, c.tlsGeneration = issuer.ClientConfig(certificate), generation
	return nil
}

func (c *connector) sendHello(ctx context.Context, connection *tls.Conn) error {
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	hello := &chargerpb.Hello{ProtocolVersion: charger.ProtocolVersion, ChargerId: c.device.id}
	encoded, err := frame.Append(nil, &chargerpb.Uplink{Hello: hello})
	if err != nil {
		return err
	}
	_, err = connection.Write(encoded)
	return err
}
