package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// After a gateway's revocation, any connection that a ticket has opened may be forged. And a native charger
// learns of a leak only from the certificate in a full handshake. So the gateway closes those connections.

const (
	// reauthenticationsPerSecond bounds the full handshakes that follow.
	reauthenticationsPerSecond = 500
	// standbyCloseDelay exceeds the 5 s for which a charger defers its reconnect, so that it keeps one path.
	standbyCloseDelay = 7 * time.Second
)

// trustEpoch changes with each revocation of a gateway.
type trustEpoch struct {
	// storeRevision is wire.Directory.GatewayRevocationRevision.
	storeRevision uint64
	// certificateCount is pki.Credentials.GetGatewayRevocationCount.
	certificateCount uint64
}

// authentication says how a charger has proved its identity.
type authentication struct {
	// epoch was read before the keys that opened the ticket, or the certificate that was shown.
	epoch trustEpoch
	// isByTicket is unset after a full handshake, and for a password.
	isByTicket bool
	// isNative is set for the TLS connection of a native charger.
	isNative bool
}

func (a authentication) mayBeForged(current trustEpoch) bool {
	return a.isByTicket && a.epoch != current
}

func (a authentication) isOutdated(current trustEpoch) bool {
	return a.mayBeForged(current) || a.isNative && a.epoch.certificateCount != current.certificateCount
}

func (g *gateway) getTrustEpoch() trustEpoch {
	epoch := trustEpoch{certificateCount: g.node.Credentials.GetGatewayRevocationCount()}
	if salt := g.ticketSalt.Load(); salt != nil {
		epoch.storeRevision = salt.gatewayRevocationRevision
	}
	return epoch
}

// noteAuthenticationLocked precedes the listing of a connection, whose handshake may have spanned a revocation.
func (g *gateway) noteAuthenticationLocked(added authentication) {
	g.hasLateAuthentication = g.hasLateAuthentication || added.isOutdated(g.getTrustEpoch())
}

// runReauthentication closes the outdated connections until ctx ends.
func (g *gateway) runReauthentication(ctx context.Context) {
	var checked trustEpoch
	limiter := rate.NewLimiter(reauthenticationsPerSecond, writeBatchSize)
	for wait.Sleep(ctx, ticketCheckInterval) == nil {
		current := g.getTrustEpoch()
		g.mutex.Lock()
		isDue := g.hasLateAuthentication || current != checked
		g.hasLateAuthentication, checked = false, current
		g.mutex.Unlock()
		if !isDue {
			continue
		}
		connections, sessions := g.listOutdated()
		if len(connections)+len(sessions) == 0 {
			continue
		}
		g.logger.Info("closing connections after the revocation of a gateway", "connections", len(connections), "standby_sessions", len(sessions))
		closeAll := func(closers []func()) {
			for _, closeOne := range closers {
				if limiter.Wait(ctx) == nil {
					closeOne()
					g.metrics.reauthentications.Inc()
				}
			}
		}
		closeAll(connections)
		if len(sessions) > 0 && wait.Sleep(ctx, standbyCloseDelay) == nil {
			closeAll(sessions)
		}
	}
}

// listOutdated returns a function that closes each outdated connection, and one for each such standby session.
func (g *gateway) listOutdated() (connections, sessions []func()) {
	g.mutex.Lock()
	routed, resumed := g.connectionsByID.ListValues(), slices.Collect(maps.Keys(g.resumedOCPPSockets))
	g.mutex.Unlock()
	current := g.getTrustEpoch()
	for _, c := range routed {
		if !c.authentication.isOutdated(current) {
			continue
		}
		closeOne := func() {
			g.mutex.Lock()
			g.router.Close(c.id, routing.ReasonReauthenticate, "a gateway's key has been revoked")
			g.unlockAndSignal()
		}
		if c.authentication.isNative {
			connections = append(connections, closeOne)
		} else {
			sessions = append(sessions, closeOne)
		}
	}
	for _, socket := range resumed {
		if socket.authentication.isOutdated(current) {
			connections = append(connections, socket.shutDown)
		}
	}
	return connections, sessions
}
