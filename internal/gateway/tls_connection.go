package gateway

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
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
	peer   pki.Peer
	socket *polled.Socket
	// partialFrame is the input that has not been handled, or nil. Only the
	// goroutine that reads the connection uses it.
	partialFrame []byte
	// ticketSecret sealed the ticket of the latest Welcome. It is nil before the first. The connection's mutex guards it.
	ticketSecret []byte
}

func (c *tlsConnection) writeFrame(downlink *chargerpb.Downlink, buffer []byte) error {
	encoded, err := frame.Append(buffer, downlink)
	if err != nil {
		return err
	}
	return c.socket.Write(encoded)
}

func (c *tlsConnection) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(c)
	} else {
		c.socket.Prefetch(depth - 1)
	}
}

func (c *tlsConnection) close() {
	c.socket.Close()
}

// addTLSConnection takes over a connection whose handshake is complete.
func (g *gateway) addTLSConnection(added *tlsConnection) {
	added.transport = added
	g.mutex.Lock()
	g.addConnectionLocked(&added.connection, added.peer, g.router.Connect)
	g.unlockAndSignal()

	// The handshake may have read the first frames, which the poller would not report.
	first := &reader{gateway: g}
	first.readSocket(added)
	first.handleBatch(false)
	if added.socket.Resume(added) != nil {
		g.closeConnection(&added.connection, routing.ReasonDisconnected)
	}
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
		connections := g.connectionsByID.ListValues()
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
