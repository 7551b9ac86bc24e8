package ocppserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
)

// negotiationTimeout is how long a CSMS or an outbox that is down delays a charger that offers several versions.
const negotiationTimeout = time.Second

// anyCharger is the key of the CSMS's latest choice for any charger.
const anyCharger = ""

// subprotocols is in order of preference.
var subprotocols = []string{string(codec.Version201), string(codec.Version16)}

var errVersionRefused = errors.New("the CSMS speaks none")

func parseVersion(subprotocol string) codec.Version {
	if index := slices.Index(subprotocols, strings.ToLower(subprotocol)); index >= 0 {
		return codec.Version(subprotocols[index])
	}
	return ""
}

func listSubprotocols(request *http.Request) []string {
	tokens := strings.Split(strings.Join(request.Header.Values("Sec-WebSocket-Protocol"), ","), ",")
	for index := range tokens {
		tokens[index] = strings.TrimSpace(tokens[index])
	}
	return tokens
}

// listOfferedVersions returns the supported subprotocols of a request, in its order.
func listOfferedVersions(request *http.Request) (versions []string) {
	for _, token := range listSubprotocols(request) {
		if version := string(parseVersion(token)); version != "" && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	return versions
}

// selectSubprotocol returns the request's spelling of the first of versions that it offers, or "".
func selectSubprotocol(request *http.Request, versions []string) string {
	tokens := listSubprotocols(request)
	for _, version := range versions {
		if index := slices.IndexFunc(tokens, func(token string) bool { return string(parseVersion(token)) == version }); index >= 0 {
			return tokens[index]
		}
	}
	return ""
}

// chooseVersions returns the subprotocols to accept, in order of preference. Nothing is translated,
// so the CSMS chooses among several. negotiated is the connection on which it did, or nil.
func (c *Connection) chooseVersions(ctx context.Context) (versions []string, negotiated *upstreamSocket) {
	upstream := c.server.config.Upstream
	if upstream == nil || len(c.offeredVersions) < 2 {
		return subprotocols, nil
	}
	var queue *wire.BillingQueue
	if c.admission == nil {
		// A dial would displace a connection that awaits the reply to a billing message.
		if queue = c.claimQueue(ctx); queue.GetAttempt() == nil {
			ctx, cancel := context.WithTimeout(ctx, negotiationTimeout)
			defer cancel()
			negotiated, _ = c.negotiateUpstream(ctx) // The relay tries again, and logs the error.
		}
	}
	storedVersion := string(parseVersion(queue.GetChosenOcppVersion()))
	if storedVersion != "" {
		upstream.versionsByCharger.LoadOrStore(anyCharger, storedVersion)
	}
	// Nearly every CSMS speaks 1.6.
	return []string{cmp.Or(upstream.getChosenVersion(c.chargerID), storedVersion, upstream.getChosenVersion(anyCharger), string(codec.Version16))}, negotiated
}

// getChosenVersion returns "" if the CSMS has made no choice for chargerID at this gateway.
func (u *Upstream) getChosenVersion(chargerID string) string {
	stored, _ := u.versionsByCharger.Load(chargerID)
	version, _ := stored.(string)
	return version
}

// claimQueue keeps the queue's previous holder from beginning another attempt. It returns nil if the outbox does not answer.
func (c *Connection) claimQueue(ctx context.Context) *wire.BillingQueue {
	ctx, cancel := context.WithTimeout(ctx, negotiationTimeout)
	defer cancel()
	result, _ := c.queue.Execute(ctx, &wire.BillingCommand{Operation: &wire.BillingCommand_ClaimQueue{ClaimQueue: &wire.ClaimBillingQueue{}}}) // The relay claims it again.
	return result.GetQueue()
}

// negotiateUpstream offers the CSMS the charger's versions, and remembers its choice.
func (c *Connection) negotiateUpstream(ctx context.Context) (*upstreamSocket, error) {
	upstream := c.server.config.Upstream
	socket, err := upstream.dial(ctx, c.chargerID, c.offeredVersions)
	if err == nil && len(c.offeredVersions) > 1 {
		upstream.versionsByCharger.Store(c.chargerID, string(socket.version))
		upstream.versionsByCharger.Store(anyCharger, string(socket.version))
	}
	return socket, err
}

// dialUpstream makes the charger reconnect if the CSMS chooses another version than the session's.
func (c *Connection) dialUpstream(ctx context.Context, version codec.Version) (*upstreamSocket, error) {
	socket, err := c.negotiateUpstream(ctx)
	if err != nil || socket.version == version {
		return socket, err
	}
	socket.discard()
	err = fmt.Errorf("%w in %s, and has chosen %s", csms.ErrUnavailable, version, socket.version)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.failLocked(err)
	}
	return nil, err
}
