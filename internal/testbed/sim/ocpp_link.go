package sim

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// ocppSilenceMargin is how late a gateway's periodic call may be before the charger moves on.
	ocppSilenceMargin = 3 * time.Second
	// retransmissionDelay is what a lost segment costs on a TCP connection.
	retransmissionDelay = 200 * time.Millisecond
)

var errCutOff = errors.New("the charger's link loses every packet")

// stream is one direction of a WebSocket. Unlike a link it keeps order and loses
// nothing: a loss delays, and total loss holds everything back.
type stream struct {
	profile    NetworkProfile
	impairment impairment
	inFlight   []message
}

func (s *stream) isCutOff() bool {
	return s.impairment.lossProbability == 1
}

func (s *stream) send(now time.Time, content []byte, extraDelay time.Duration, random *rand.Rand) {
	delay := extraDelay + s.profile.DrawDelay(random) + s.impairment.delay + drawDuration(random, 0, s.impairment.jitter)
	for !s.isCutOff() && (drawEvent(random, s.profile.LossProbability) || drawEvent(random, s.impairment.lossProbability)) {
		delay += retransmissionDelay
	}
	s.inFlight = append(s.inFlight, message{arrival: now.Add(delay), content: content})
}

func (s *stream) receive(now time.Time) (content []byte) {
	if len(s.inFlight) > 0 && !s.isCutOff() && !s.inFlight[0].arrival.After(now) {
		content, s.inFlight = s.inFlight[0].content, s.inFlight[1:]
	}
	return content
}

func (s *stream) limitDeadline(deadline time.Time) time.Time {
	if len(s.inFlight) == 0 || s.isCutOff() {
		return deadline
	}
	return getEarlier(deadline, s.inFlight[0].arrival)
}

// ocppConnection is a device's WebSocket. Once it is attached, the device's mutex guards it.
type ocppConnection struct {
	socket *websocket.Conn
	// transport is closed instead of socket, which would wait for the gateway.
	transport     net.Conn
	address       string
	lastMessageAt time.Time
	closeCause    error
}

// write does not block, because a charger has one call outstanding and its messages are small.
func (c *ocppConnection) write(message []byte) error {
	return c.socket.Write(context.Background(), websocket.MessageText, message)
}

func (c *ocppConnection) close(cause error) {
	c.closeCause = cause
	c.transport.Close()
}

// ocppGateway is an address to connect to.
type ocppGateway struct {
	address string
	// siteName is empty for a central gateway.
	siteName       string
	handshakeSlots chan struct{}
}

// ocppConnector keeps one device connected. Only its own goroutine uses it.
type ocppConnector struct {
	device     *ocppDevice
	retryTimes retryTimes
	// tlsConfig holds the key and the session ticket of tlsGeneration.
	tlsConfig     *tls.Config
	tlsGeneration uint32
}

// run tries the gateways in turn. The chargers of a failed one spread over the others.
func (c *ocppConnector) run(gatewayIndex int) {
	d := c.device
	gateways, random := d.network.ocppGateways, newRandom(d.fleet.config.Seed, "connector/"+d.config.ID)
	failureCount := 0
	for delay := time.Duration(0); wait.Sleep(d.ctx, delay) == nil; gatewayIndex++ {
		startedAt, target := time.Now(), d.network.selectOCPPGateway(gatewayIndex, failureCount)
		wasConnected, err := c.useGateway(target)
		d.fleet.config.Node.Logger.Debug("connection ended", "charger_id", d.config.ID, "gateway", target.address, "error", err)
		c.retryTimes.recordError(target.address, err)
		if failureCount++; wasConnected && time.Since(startedAt) >= stableDuration {
			gatewayIndex, failureCount = gatewayIndex+random.IntN(max(len(gateways)-1, 1)), 0
		}
		delay = drawDuration(random, 0, reconnectJitter)
		for range handshakeTrips {
			delay += d.network.profile.DrawDelay(random)
		}
		if failureCount > 0 && failureCount%len(gateways) == 0 {
			backoff := min(minBackoff<<min(failureCount/len(gateways)-1, 10), maxBackoff)
			delay += drawDuration(random, backoff/2, backoff)
		}
	}
}

// useGateway returns why a connection has ended or failed to open.
func (c *ocppConnector) useGateway(target ocppGateway) (wasConnected bool, err error) {
	d := c.device
	var generation uint32
	var version codec.Version
	checkOnline := func(now time.Time) {
		if now.Before(d.offlineUntil) || generation != d.record.generation {
			err = errRebooted
		} else if d.uplink.isCutOff() || d.downlink.isCutOff() {
			err = errCutOff
		}
	}
	d.update(func(now time.Time) {
		generation, version = d.record.generation, d.logic.Config.Version
		checkOnline(now)
	})
	if err = cmp.Or(err, c.retryTimes.checkGateway(target.address)); err != nil || d.ctx.Err() != nil {
		return false, err
	}
	opened, err := c.connect(target, generation, version)
	if err != nil {
		d.fleet.metrics.handshakes.WithLabelValues("failed").Inc()
		return false, err
	}
	defer opened.socket.CloseNow() //nolint:errcheck // Its transport has usually been closed already.
	d.update(func(now time.Time) {
		if checkOnline(now); err == nil {
			opened.lastMessageAt, d.connection, wasConnected = now, opened, true
			d.logic.Connect()
			d.fleet.metrics.connectedChargers.Inc()
		}
	})
	if !wasConnected {
		return false, err
	}
	return true, c.readMessages(opened)
}

func (c *ocppConnector) readMessages(opened *ocppConnection) error {
	for d := c.device; ; {
		_, message, err := opened.socket.Read(context.Background())
		d.update(func(now time.Time) {
			switch {
			case d.connection != opened:
			case err != nil:
				d.disconnectLocked(err)
			default:
				d.downlink.send(now, message, d.applyDelay, d.random)
			}
		})
		if err != nil {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			return opened.closeCause
		}
	}
}

func (c *ocppConnector) connect(target ocppGateway, generation uint32, version codec.Version) (*ocppConnection, error) {
	d := c.device
	select {
	case target.handshakeSlots <- struct{}{}:
		defer func() { <-target.handshakeSlots }()
	case <-time.After(handshakeTimeout):
		return nil, fmt.Errorf("no handshake slot within %v", handshakeTimeout)
	case <-d.ctx.Done():
		return nil, d.ctx.Err()
	}
	if err := c.loadTLSConfig(generation); err != nil {
		d.fleet.reportFailure(err)
		return nil, err
	}
	ctx, cancel := context.WithTimeout(d.ctx, handshakeTimeout)
	defer cancel()
	plain, err := d.fleet.config.Node.DialTCP(ctx, target.address)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(countedConnection{plain, &d.fleet.linkBytes}, c.getTLSConfig(target))
	transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secured, secured.HandshakeContext(ctx) }}
	//nolint:bodyclose // Dial closes the body.
	socket, response, err := websocket.Dial(ctx, "wss://"+target.address+"/ocpp/"+url.PathEscape(d.config.ID),
		&websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{string(version)}})
	if err != nil {
		plain.Close()
		return nil, addRetryAfter(err, response)
	}
	result := "full"
	if secured.ConnectionState().DidResume {
		result = "resumed"
	}
	d.fleet.metrics.handshakes.WithLabelValues(result).Inc()
	return &ocppConnection{socket: socket, transport: plain, address: target.address}, nil
}

// loadTLSConfig prepares security profile 3, with a P-256 key.
func (c *ocppConnector) loadTLSConfig(generation uint32) error {
	if c.tlsConfig != nil && c.tlsGeneration == generation {
		return nil
	}
	f, id := c.device.fleet, c.device.config.ID
	scalar := f.stateFile.deriveKey(id, generation).Seed()
	scalar[0] >>= 1 // Below the order of the curve.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return err
	}
	certificate, err := f.config.Issuer.Issue(id, key)
	if err != nil {
		return fmt.Errorf("issue certificate for charger %q: %w", id, err)
	}
	c.tlsConfig, c.tlsGeneration = f.config.Issuer.OCPPClientConfig(), generation
	c.tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	c.tlsConfig.CurvePreferences = []tls.CurveID{tls.CurveP256}
	c.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return nil
}
