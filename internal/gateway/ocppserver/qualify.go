package ocppserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/qualify"
)

// LinkConfig configures a Link.
type LinkConfig struct {
	ChargerID   string
	Credentials *pki.Credentials
	TLSConfig   *tls.Config
	// Passwords is nil to accept only a client certificate.
	Passwords *passwordfile.File
	Logger    *slog.Logger
	Prompts   io.Writer
}

// Link implements qualify.Link for one charger, which authenticates as at a gateway.
type Link struct {
	config LinkConfig
	ctx    context.Context //nolint:containedctx // qualify.Link has no contexts.
	events chan socketEvent
	// socket is the newest connection that Receive has reported.
	socket *websocket.Conn
	// isOffline is set while connections are refused.
	isOffline atomic.Bool
	// hasOfferedBoth is set by a connection that offers both versions, and isTestingOther by SelectOtherVersion.
	hasOfferedBoth, isTestingOther atomic.Bool
}

type socketEvent struct {
	qualify.Event
	socket *websocket.Conn
}

// ServeLink accepts the charger's connections on listener until ctx ends.
func ServeLink(ctx context.Context, listener net.Listener, config LinkConfig) *Link {
	link := &Link{config: config, ctx: ctx, events: make(chan socketEvent)}
	server := &http.Server{
		Handler:           http.HandlerFunc(link.upgrade),
		ReadHeaderTimeout: upgradeTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(tls.NewListener(listener, config.TLSConfig)) }() // It fails only once it is closed.
	return link
}

func (l *Link) upgrade(writer http.ResponseWriter, request *http.Request) {
	peer, err := authenticate(request, l.config.Passwords, l.config.Credentials, l.config.Logger)
	if err == nil && peer.Name != l.config.ChargerID {
		err = fmt.Errorf("charger %q is not %q, the one to qualify", peer.Name, l.config.ChargerID)
	}
	if err != nil {
		l.config.Logger.Warn("connection refused", "error", err)
		writer.Header().Set("WWW-Authenticate", `Basic realm="ocpp"`)
		http.Error(writer, err.Error(), http.StatusUnauthorized)
		return
	}
	if l.isOffline.Load() {
		http.Error(writer, "the qualification keeps the charger offline", http.StatusServiceUnavailable)
		return
	}
	versions := subprotocols
	if l.isTestingOther.Load() {
		versions = subprotocols[1:]
	} else if len(listOfferedVersions(request)) > 1 {
		l.hasOfferedBoth.Store(true)
	}
	socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: versions, InsecureSkipVerify: true})
	if err != nil {
		l.config.Logger.Warn("upgrade failed", "error", err)
		return
	}
	closeSocket := func() { _ = socket.CloseNow() } // It may be closed already.
	defer closeSocket()
	defer context.AfterFunc(l.ctx, closeSocket)()
	if socket.Subprotocol() == "" {
		l.config.Logger.Warn("no supported subprotocol", "supported", versions)
		return
	}
	l.queueEvent(socketEvent{qualify.Event{Version: parseVersion(socket.Subprotocol())}, socket})
	// The session notices a closed connection by its reply timeout.
	socket.SetReadLimit(codec.MaxMessageBytes)
	for _, message, err := socket.Read(l.ctx); err == nil; _, message, err = socket.Read(l.ctx) {
		l.queueEvent(socketEvent{qualify.Event{Message: message}, socket})
	}
}

func (l *Link) queueEvent(event socketEvent) {
	select {
	case l.events <- event:
	case <-l.ctx.Done():
	}
}

// Now implements qualify.Link.
func (*Link) Now() time.Time {
	return time.Now()
}

// Send implements qualify.Link.
func (l *Link) Send(message []byte) {
	ctx, cancel := context.WithTimeout(l.ctx, ocpp.ReplyTimeout)
	defer cancel()
	_ = l.socket.Write(ctx, websocket.MessageText, message) // A failure closes the socket.
}

// RequestPowerCycle implements qualify.Link.
func (l *Link) RequestPowerCycle() {
	fmt.Fprintln(l.config.Prompts, "Now switch the charger's supply off and on, and leave the vehicle plugged in. Start it again if it has not resumed one minute after the boot. The charger gets no reply for about six minutes.")
}

// Disconnect implements qualify.Link.
func (l *Link) Disconnect(offlineDuration time.Duration) {
	if offlineDuration > 0 {
		fmt.Fprintf(l.config.Prompts, "The charger is now kept offline for %v.\n", offlineDuration.Round(time.Second))
		l.isOffline.Store(true)
		time.AfterFunc(offlineDuration, func() { l.isOffline.Store(false) })
	}
	_ = l.socket.CloseNow() // It may be closed already.
}

// SelectOtherVersion implements qualify.Link.
func (l *Link) SelectOtherVersion() bool {
	if !l.hasOfferedBoth.Load() || l.isTestingOther.Swap(true) {
		return false
	}
	l.Disconnect(0)
	fmt.Fprintf(l.config.Prompts, "The charger also offers %s, so the experiments are repeated with it. Reboot the charger, and charge the vehicle again.\n", subprotocols[1])
	return true
}

// Receive implements qualify.Link.
func (l *Link) Receive(deadline time.Time) (qualify.Event, error) {
	for timeout := time.After(time.Until(deadline)); ; {
		select {
		case <-l.ctx.Done():
			return qualify.Event{}, context.Cause(l.ctx)
		case <-timeout:
			return qualify.Event{}, nil
		case event := <-l.events:
			if event.Version != "" {
				l.socket = event.socket
			}
			if event.socket == l.socket {
				return event.Event, nil
			}
		}
	}
}
