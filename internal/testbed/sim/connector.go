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

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	handshakeTimeout = 3 * time.Second
	// handshakeTrips is the number of one-way delays before Hello can be sent.
	handshakeTrips = 4
	// reconnectJitter precedes every attempt. After all gateways have failed, a
	// backoff between minBackoff and maxBackoff is added.
	reconnectJitter = 20 * time.Millisecond
	minBackoff      = 100 * time.Millisecond
	maxBackoff      = 2 * time.Second
	// stableDuration is how long a connection must last to reset the backoff.
	stableDuration = 2 * time.Second
	// A charger whose standby session works replaces a broken connection after a delay in
	// this range. The handshakes of a failed gateway's chargers then delay no grant.
	minDeferral, maxDeferral = time.Second, 5 * time.Second
	// A charger at another gateway than its home tries to return at intervals in this range.
	minReturnDelay, maxReturnDelay = 5 * time.Second, 25 * time.Second
)

// connector keeps one device connected. Only its own goroutine uses it.
type connector struct {
	device *device
	fleet  *fleet
	random *rand.Rand
	// home is the gateway of the first connection. Returning there keeps the load even.
	home *gateway
	// untried holds the gateways to try before the next backoff, in order.
	untried    []*gateway
	backoff    time.Duration
	retryTimes retryTimes
	// tlsConfig holds the key and the session ticket of tlsGeneration.
	tlsConfig     *tls.Config
	tlsGeneration uint32
}

func newConnector(d *device, deviceIndex int) *connector {
	gateways := d.network.gateways
	first := d.fleet.config.Homes.selectGatewayIndex(d.id, deviceIndex, len(gateways))
	if d.network.hasSite {
		first = len(gateways) - 1
	}
	c := &connector{device: d, fleet: d.fleet, home: gateways[first], random: newRandom(d.fleet.config.Seed, "connector/"+d.id)}
	c.shuffleGateways(gateways[first])
	if !d.network.hasSite {
		slices.Reverse(c.untried)
	}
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
		gateway, connectedDuration, err := c.useGateway(gateway, record)
		c.fleet.config.Node.Logger.Debug("connection ended", "charger_id", c.device.id, "gateway", gateway.address, "error", err)
		c.retryTimes.recordError(gateway.address, err)
		delay = c.planNextAttempt(gateway, connectedDuration, err)
		if connectedDuration >= stableDuration && c.deferAttempt() {
			// A gateway that restarts is back by now, which saves the handshake of a later return.
			c.untried = slices.Insert(c.untried, 0, c.home)
		}
	}
}

// deferAttempt waits while the standby session serves the device, and reports whether it still does.
func (c *connector) deferAttempt() (isServed bool) {
	deferral := time.After(drawDuration(c.random, minDeferral, maxDeferral))
	for {
		canDefer := false
		c.device.update(func(time.Time) { canDefer = c.device.paths.CanDeferConnection() })
		if !canDefer {
			return false
		}
		select {
		case <-c.device.needsConnection:
		case <-deferral:
			return true
		case <-c.device.ctx.Done():
		}
	}
}

// getStandbyGateway returns nil if the device has no standby session.
func (c *connector) getStandbyGateway() (standby *gateway) {
	c.device.update(func(time.Time) {
		if c.device.paths.HasStandby() {
			standby = c.device.network.gateways[c.device.paths.GetStandbyGatewayIndex()]
		}
	})
	return standby
}

// planNextAttempt refills untried if necessary and returns the time to wait.
func (c *connector) planNextAttempt(failed *gateway, connectedDuration time.Duration, err error) time.Duration {
	delay := drawDuration(c.random, 0, reconnectJitter)
	for range handshakeTrips {
		delay += c.device.network.profile.DrawDelay(c.random)
	}
	switch retry, isRetry := errors.AsType[*retryError](err); {
	case isRetry && retry.isRefusal:
		delay += max(retry.delay-maxBackoff/2, 0)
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

// shuffleGateways sets untried to all gateways in random order, ending in last. Before
// that comes the standby session's, since a connection there would displace the session.
// A charger with a site tries that, and then one central gateway.
func (c *connector) shuffleGateways(last *gateway) {
	others := slices.DeleteFunc(slices.Clone(c.device.network.gateways), func(g *gateway) bool { return g == last })
	c.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if index := slices.Index(others, c.getStandbyGateway()); index >= 0 {
		others[index], others[len(others)-1] = others[len(others)-1], others[index]
	}
	c.untried = others
	c.untried = append(c.untried, last)
	if c.device.network.hasSite {
		c.untried = []*gateway{c.home, c.fleet.gateways[c.random.IntN(len(c.fleet.gateways))]}
	}
}

// useGateway connects to target, and from there to home. It returns the last gateway,
// how long the device was connected and why that ended.
func (c *connector) useGateway(target *gateway, record stateRecord) (*gateway, time.Duration, error) {
	current, err := c.replaceConnection(target, record)
	if err != nil {
		return target, 0, err
	}
	for connectedAt := time.Now(); ; {
		var returnTimer <-chan time.Time
		if current.gateway != c.home && !c.fleet.config.IsSinglePath {
			returnTimer = time.After(drawDuration(c.random, minReturnDelay, maxReturnDelay))
		}
		select {
		case err := <-current.closeCause:
			return current.gateway, time.Since(connectedAt), err
		case <-returnTimer:
		}
		// The session covers the move, also if home accepts chargers and cannot serve them.
		if c.getStandbyGateway() != nil {
			if replacement, err := c.openConnection(c.device.ctx, c.home, record); err == nil {
				current = replacement
			}
		}
	}
}

func (c *connector) openConnection(ctx context.Context, target *gateway, record stateRecord) (*connection, error) {
	if err := c.retryTimes.checkGateway(target.address); err != nil {
		return nil, err
	}
	opened, err := c.connect(ctx, target, record.generation)
	if err != nil {
		c.fleet.metrics.handshakes.WithLabelValues("failed").Inc()
		return nil, err
	}
	if !c.device.attach(opened, record.BootID) {
		opened.socket.Close()
		return nil, errRebooted
	}
	return opened, nil
}

// connect returns a connection on which Hello has been sent.
func (c *connector) connect(ctx context.Context, gateway *gateway, generation uint32) (*connection, error) {
	if err := gateway.acquireHandshakeSlot(ctx); err != nil {
		return nil, err
	}
	defer func() { <-gateway.handshakeSlots }()
	if err := c.loadTLSConfig(generation); err != nil {
		c.fleet.reportFailure(err)
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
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
	opened := &connection{gateway: gateway, socket: socket.Polled{Blocking: wrapped}, closeCause: make(chan error, 1)}
	opened.tls = tls.Client(countedConnection{&opened.socket, &c.fleet.linkBytes}, c.getTLSConfig(gateway))
	if err := c.sendHello(ctx, opened.tls); err != nil {
		return nil, err
	}
	if err := opened.socket.Detach(plain.(*net.TCPConn)); err != nil {
		return nil, err
	}
	gateway.handshakeCount.Add(1)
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
	pki.RefuseRevokedGateways(c.tlsConfig, c.discardStandby)
	return nil
}

// discardStandby has the effect of a gateway's refusal.
func (c *connector) discardStandby() {
	c.device.update(func(now time.Time) {
		c.device.deliverLocked(now, charger.PathStandby, &chargerpb.Downlink{Close: &chargerpb.Close{Refused: true}})
	})
}

func (c *connector) sendHello(ctx context.Context, connection *tls.Conn) error {
	if err := connection.HandshakeContext(ctx); err != nil {
		return err
	}
	encoded, err := frame.Append(nil, c.device.newHello())
	if err != nil {
		return err
	}
	_, err = connection.Write(encoded)
	return err
}
