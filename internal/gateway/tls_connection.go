package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	ticketCheckInterval = 250 * time.Millisecond
	// ticketsPerSecond leaves the processors to grants.
	ticketsPerSecond = 5000
)

// tlsConnection is the TLS connection of a native charger, which the reader serves.
type tlsConnection struct {
	connection
	gateway    *gateway
	peer       pki.Peer
	descriptor int
	// partialFrame is the start of a frame whose end has not arrived. Only the
	// goroutine that reads the connection uses it.
	partialFrame []byte

	// The connection's mutex guards the fields below.
	tls    *tls.Conn
	socket socket.Polled
	// ticketSecret sealed the ticket of the latest Welcome. It is nil before the first.
	ticketSecret []byte
}

func (c *tlsConnection) writeFrame(downlink *chargerpb.Downlink, buffer []byte) error {
	encoded, err := frame.Append(buffer, downlink)
	if err == nil {
		_, err = c.tls.Write(encoded)
	}
	return err
}

func (c *tlsConnection) close() {
	c.tls.Close()
	c.gateway.socketPermits.Release(1)
}

// addTLSConnection takes over a connection whose handshake is complete, with its
// share of socketPermits.
func (g *gateway) addTLSConnection(added *tlsConnection, peer pki.Peer) {
	added.transport, added.gateway, added.peer, added.descriptor = added, g, peer, added.socket.GetDescriptor()
	g.mutex.Lock()
	g.addConnectionLocked(&added.connection, peer, g.router.Connect)
	g.unlockAndSignal()

	// The handshake may have buffered the first frames, which the poller would not report.
	(&reader{gateway: g, batch: []input{{connection: added}}}).readBatch()
	if g.watchConnection(added) != nil {
		g.closeConnection(&added.connection, routing.ReasonDisconnected)
	}
}

// watchConnection hands c to the shared reader. It fails if c is closed.
func (g *gateway) watchConnection(c *tlsConnection) error {
	g.mutex.Lock()
	if g.connectionsByID[c.id] != nil {
		g.connectionsByDescriptor[c.descriptor] = c
	}
	g.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return g.poller.Add(c.socket.GetDescriptor())
}

// sendWelcome bypasses the router's queue, where the next Grant would replace the frame.
func (g *gateway) sendWelcome(c *tlsConnection) {
	c.mutex.Lock()
	secret := g.getTicketSecret()
	// A ticket under the new secret would outlast the connection, which is about to be closed.
	if c.authentication.mayBeForged(g.getTrustEpoch()) {
		c.mutex.Unlock()
		return
	}
	c.ticketSecret = secret
	welcome, err := g.standby.newWelcome(c.ticketSecret, c.peer)
	if err == nil {
		err = c.writeFrame(&chargerpb.Downlink{Welcome: welcome}, nil)
	}
	c.mutex.Unlock()
	if err != nil {
		g.closeConnection(&c.connection, routing.ReasonDisconnected)
	}
}

// runTicketRenewal replaces the chargers' tickets whenever the ticket secret has changed, until ctx ends.
// They would otherwise open no standby session until their next refresh.
func (g *gateway) runTicketRenewal(ctx context.Context) {
	var secret []byte
	var salt *ticketSalt
	limiter := rate.NewLimiter(ticketsPerSecond, writeBatchSize)
	for wait.Sleep(ctx, ticketCheckInterval) == nil {
		// A reinstatement brings an earlier secret back, and a Welcome may have used another one in between.
		previousSecret, previousSalt := secret, salt
		salt = g.ticketSalt.Load()
		if secret = salt.deriveSecret(g.node.Credentials); bytes.Equal(secret, previousSecret) && salt == previousSalt {
			continue
		}
		g.mutex.Lock()
		connections := slices.Collect(maps.Values(g.connectionsByID))
		g.mutex.Unlock()
		for _, c := range connections {
			if native, isTLS := c.transport.(*tlsConnection); isTLS && native.hasOutdatedTicket(secret) && limiter.Wait(ctx) == nil {
				g.sendWelcome(native)
			}
		}
	}
}

func (c *tlsConnection) hasOutdatedTicket(secret []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ticketSecret != nil && !bytes.Equal(c.ticketSecret, secret)
}
