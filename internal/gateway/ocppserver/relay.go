package ocppserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
)

const (
	// closingTimeout bounds the time in which a relay without a charger records the fate of its last message.
	closingTimeout = 40 * time.Second
	// releaseDelay lets a charger reconnect before a forwarder dials the CSMS in its name.
	releaseDelay = 10 * time.Second
	// predecessorTimeout is how long a dial waits for the charger's previous relay, whose connection it would displace.
	predecessorTimeout = 2 * time.Second
)

// relay is the I/O around one csms.Proxy: its connection to the CSMS, and its queue in the outbox.
type relay struct {
	server    *Server
	chargerID string
	queue     *billingqueue.Queue
	// connection is nil for a forwarder. Otherwise version is that of its session.
	connection *Connection
	version    codec.Version
	// ctx ends once the proxy has finished.
	ctx    context.Context
	finish context.CancelFunc
	// dialSignal has an element after a step that needs a connection, and urgentSignal if the charger waits for it.
	dialSignal, urgentSignal chan struct{}
	// urgentDials belongs to keepConnected.
	urgentDials urgentDialLimiter

	// mutex is that of connection, if there is one. It guards the fields below.
	mutex *sync.Mutex
	proxy *csms.Proxy
	// upstream is nil unless a connection to the CSMS is open.
	upstream *upstreamSocket
	// timer steps the proxy while no session does. It is nil before.
	timer              *time.Timer
	isClosing          bool
	isSwitchingVersion bool
}

func (s *Server) newRelay(chargerID string, queue *billingqueue.Queue, mutex *sync.Mutex, proxy *csms.Proxy) *relay {
	r := &relay{server: s, chargerID: chargerID, queue: queue, dialSignal: make(chan struct{}, 1), urgentSignal: make(chan struct{}, 1), mutex: mutex, proxy: proxy}
	r.ctx, r.finish = context.WithCancel(context.Background())
	return r
}

func (s *Server) newAttachedRelay(c *Connection, version codec.Version) *relay {
	r := s.newRelay(c.chargerID, c.queue, &c.mutex, c.session.GetProxy())
	r.connection, r.version = c, version
	return r
}

// waitForAdmission reports whether the relay may act in the charger's name.
func (r *relay) waitForAdmission() bool {
	if r.connection == nil || r.connection.admission == nil {
		return true
	}
	select {
	case <-r.connection.admission:
		return true
	case <-r.ctx.Done():
		return false
	}
}

// run returns once the relay has finished and released its claim. socket is the first connection to the CSMS, or nil.
func (r *relay) run(socket *upstreamSocket) {
	if !r.waitForAdmission() {
		return
	}
	if stored, exists := r.server.relays.Swap(r.chargerID, r); exists {
		stored.(*relay).stopForSuccessor()
	}
	r.keepConnected(socket)
	<-r.ctx.Done()
	if _, isFenced := r.queue.GetClaim(); r.connection != nil && !isFenced {
		time.Sleep(releaseDelay)
	}
	r.queue.Release()
	r.server.relays.CompareAndDelete(r.chargerID, r)
}

// stopForSuccessor ends a forwarder, and waits briefly for the reply to the last message of any relay without a charger.
func (r *relay) stopForSuccessor() {
	r.mutex.Lock()
	if r.connection == nil {
		r.detachLocked()
	}
	isClosing := r.isClosing
	r.mutex.Unlock()
	if isClosing {
		_ = wait.Sleep(r.ctx, predecessorTimeout) // The end of the context is what it waits for.
	}
}

// detachLocked follows the end of the charger's connection, or ends a forwarder.
func (r *relay) detachLocked() {
	if r.isClosing {
		return
	}
	r.isClosing = true
	r.proxy.Detach()
	timeout := time.AfterFunc(closingTimeout, r.finish)
	context.AfterFunc(r.ctx, func() { timeout.Stop() })
	if c := r.connection; c != nil && c.admission != nil && !c.isAdmitted {
		r.finish()
	}
	go r.update(func(time.Time) {})
}

// update applies change to the proxy and sends the output.
func (r *relay) update(change func(now time.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	switch change(now); {
	case r.ctx.Err() != nil:
	case r.connection == nil || r.isClosing:
		r.stepLocked(now)
	case r.connection.closeReason == "":
		r.connection.stepLocked(now)
	}
}

// stepLocked steps a proxy without a session.
func (r *relay) stepLocked(now time.Time) {
	output := r.proxy.Step(now, csms.Conditions{})
	r.applyOutputLocked(output.ToCSMS, output.Command, output.LinkFailure)
	if r.timer != nil {
		r.timer.Stop()
	}
	if r.proxy.IsFinished() {
		r.finish()
	} else if !output.Deadline.IsZero() {
		r.timer = time.AfterFunc(output.Deadline.Sub(now), func() { r.update(func(time.Time) {}) })
	}
}

func (r *relay) applyOutputLocked(messages [][]byte, command *wire.BillingCommand, linkFailure error) {
	if command != nil {
		go r.execute(command)
	}
	if r.proxy.IsAppendBlocked() {
		r.queue.Expedite()
	}
	if linkFailure != nil {
		r.dropUpstreamLocked(linkFailure)
	}
	if r.upstream == nil && r.proxy.GetDialVersion() != "" {
		if wait.Notify(r.dialSignal); r.proxy.HasQuestion() {
			wait.Notify(r.urgentSignal)
		}
	}
	for index := 0; index < len(messages) && r.upstream != nil; index++ {
		r.upstream.WriteMessage(messages[index])
	}
}

func (r *relay) execute(command *wire.BillingCommand) {
	if claim := command.GetClaimQueue(); claim != nil && r.connection != nil && len(r.connection.offeredVersions) > 1 {
		claim.ChosenOcppVersion = r.server.config.Upstream.getChosenVersion(r.chargerID)
	}
	if r.waitForAdmission() {
		result, err := r.queue.Execute(r.ctx, command)
		r.update(func(now time.Time) { r.proxy.HandleCommandResult(now, result, err) })
	}
}

// keepConnected dials the CSMS until the relay has finished. A forwarder's proxy paces its dials itself.
func (r *relay) keepConnected(socket *upstreamSocket) {
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxUpstreamBackoff
	for {
		startedAt, isSwitchingVersion := time.Now(), false
		if socket == nil {
			socket = r.dial()
		}
		if socket != nil {
			err := r.useUpstream(socket)
			r.update(func(now time.Time) {
				r.dropUpstreamLocked(err)
				r.proxy.HandleLinkDown(now)
				isSwitchingVersion, r.isSwitchingVersion = r.isSwitchingVersion, false
			})
		}
		if socket = nil; time.Since(startedAt) > maxUpstreamBackoff {
			delays.Reset()
		}
		if r.ctx.Err() != nil || r.connection != nil && !isSwitchingVersion && !r.waitForRedial(delays.NextBackOff()) {
			return
		}
	}
}

// waitForRedial returns false once the relay has finished.
func (r *relay) waitForRedial(delay time.Duration) bool {
	pacer := r.server.config.Upstream.pacer
	isUrgent := r.urgentDials.waitForBackoff(r.ctx, delay, r.urgentSignal)
	return (isUrgent || pacer.waitForTurn(r.ctx, r.server.node.Batching, r.urgentSignal)) && r.connection.waitForCharger(r.ctx)
}

// dial returns nil after a failure, and once the relay has finished.
func (r *relay) dial() (socket *upstreamSocket) {
	version := r.waitForDialVersion()
	var err error
	switch version {
	case "":
		return nil
	case r.version:
		socket, err = r.connection.dialUpstream(r.ctx, version)
	default:
		socket, err = r.server.config.Upstream.dial(r.ctx, r.chargerID, []string{string(version)})
	}
	if err == nil {
		return socket
	}
	failure := csms.DialFailure{Version: version, IsVersionRefused: errors.Is(err, errVersionRefused)}
	if errors.As(err, &refusalError{}) {
		failure.Refusal = err.Error()
	}
	r.update(func(now time.Time) {
		r.dropUpstreamLocked(err)
		r.proxy.HandleDialFailure(now, failure)
	})
	return nil
}

// waitForDialVersion returns "" once the relay has finished.
func (r *relay) waitForDialVersion() codec.Version {
	for r.ctx.Err() == nil {
		r.mutex.Lock()
		version := r.proxy.GetDialVersion()
		r.mutex.Unlock()
		if version != "" {
			return version
		}
		select {
		case <-r.dialSignal:
		case <-r.ctx.Done():
		}
	}
	return ""
}

// useUpstream returns why one connection to the CSMS has ended.
func (r *relay) useUpstream(socket *upstreamSocket) error {
	r.update(func(time.Time) {
		r.upstream = socket
		r.proxy.HandleLinkOpen(socket.version)
	})
	return socket.readMessages(r.ctx, func(message []byte) {
		r.update(func(now time.Time) {
			if r.connection == nil || r.isClosing {
				r.proxy.HandleMessage(now, message)
			} else {
				r.connection.session.HandleUpstreamMessage(now, message)
			}
		})
	})
}

func (r *relay) dropUpstreamLocked(cause error) {
	r.isSwitchingVersion = r.isSwitchingVersion || errors.Is(cause, csms.ErrVersionSwitch)
	if !r.isSwitchingVersion && r.ctx.Err() == nil {
		r.server.config.Upstream.logLimiter.Do(func() {
			r.server.node.Logger.Warn("connection to the CSMS failed", "charger", r.chargerID, "error", cause)
		})
	}
	if r.upstream != nil {
		r.upstream.ShutDown()
		r.upstream = nil
	}
}
