package charger

import (
	"cmp"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// protectedProbePeriod replaces HeartbeatPeriod while the owner can go around the
	// connection. With connectionProbeTimeout, it leaves 8 s of any renewed lease
	// to reconnect if both paths fail.
	protectedProbePeriod   = 12 * time.Second
	connectionProbeTimeout = SilenceTimeout - HeartbeatPeriod
	// standbyProbePeriod is below the 30 s for which NATs keep a UDP mapping.
	standbyProbePeriod = 25 * time.Second
	// No owner can go around a session that is the only path, so the charger itself must notice in time if that fails too.
	// It probes the session every soleProbePeriod, from soleProbeDelay after the loss of the connection, when the other chargers
	// of that gateway have their grants, until soleProbeDuration, by when it has normally replaced the connection.
	soleProbePeriod   = 300 * time.Millisecond
	soleProbeDelay    = time.Second
	soleProbeDuration = 15 * time.Second
	// TicketRefreshPeriod is the age at which a charger asks for a new ticket.
	TicketRefreshPeriod = 6 * time.Hour
	// refusalRetryDelay replaces it if the connection outlasts a refusal of the session, as when a key is reinstated.
	refusalRetryDelay = time.Minute

	// A gateway has three round trips to answer a datagram, and at least one of these. The
	// short one is for a charger without a connection. As the only one, it would make
	// the chargers of a busy gateway replace their sessions, and so add to the load.
	urgentAnswerTimeout  = 200 * time.Millisecond
	routineAnswerTimeout = time.Second
	initialRoundTrip     = 100 * time.Millisecond
	// maxRequestInterval bounds the traffic on a network that blocks UDP.
	maxRequestInterval = 2 * time.Minute
)

// Path is one of the two ways between a charger and its depot's owner.
type Path uint8

const (
	// PathConnection is the TLS connection.
	PathConnection Path = iota
	// PathStandby is the standby session, of package standby, with another gateway.
	PathStandby
)

// PathActions are what the firmware does for Paths.
type PathActions struct {
	// ClosesConnection is set if the gateway has gone silent. The firmware calls HandleDisconnect and sends nothing more
	// on that connection. It should leave the socket open until it has another: see HandleResume.
	ClosesConnection bool
	// RepeatsHello asks for a new ticket, on the connection.
	RepeatsHello bool
	// SendsProbe is indexed by Path.
	SendsProbe [2]bool
	// RequestsStandby asks the gateway with StandbyGatewayIndex for a session. The
	// request replaces any earlier one. The current session lasts until it is accepted.
	RequestsStandby     bool
	StandbyGatewayIndex int
	// Deadline is the clock reading at which to call Advance.
	Deadline int64
}

// Paths keeps a connection and a standby session alive at gateways that cannot fail
// together, and selects the path of each Status. No safety rule depends on it. Call
// Advance after its other methods. It is not safe for concurrent use.
type Paths struct {
	// domains has the failure domain of each gateway, or 0 if it is unknown.
	domains []uint64
	paths   [2]pathState
	// replyPath is where the latest Grant or Fence arrived, so the owner can read it.
	replyPath Path
	// isSessionNew is set until the session has carried a Status.
	isSessionNew bool
	// isWelcomed is set if the connection's gateway answers probes.
	isWelcomed bool
	// hasTicket is set from a Welcome until a refusal.
	hasTicket       bool
	ticketRefreshAt int64
	roundTripMicros int64
	search          search
	// soleProbesAt is when the frequent probes of the session start, or 0 while nothing shows that the connection is lost.
	soleProbesAt int64
	// hasLostConnection is set from HandleDisconnect until Advance.
	hasLostConnection bool
}

type pathState struct {
	isOpen bool
	// gatewayIndex outlasts isOpen.
	gatewayIndex int
	heardAt      int64
	// isProbeDue asks for a Probe however recent heardAt is.
	isProbeDue bool
	// probedAt is the time of the unanswered Probe, or 0.
	probedAt int64
	// isOverdue is set for a session that has missed a Probe. It may yet answer.
	isOverdue bool
}

// search is a series of requests for a standby session.
type search struct {
	// requestCount is 0 between searches.
	requestCount           int
	startedAt, requestedAt int64
	// gatewayIndex is that of the latest request. Requests go round the gateways.
	gatewayIndex int
}

// NewPaths returns the state after a boot. The gateways have indexes below gatewayCount.
// A random firstIndex spreads the sessions of a fleet over them.
func NewPaths(gatewayCount, firstIndex int) *Paths {
	return &Paths{domains: make([]uint64, gatewayCount), roundTripMicros: initialRoundTrip.Microseconds(), search: search{gatewayIndex: firstIndex}}
}

// HandleConnect is called after a Hello with requests_standby on a new connection.
func (p *Paths) HandleConnect(now int64, gatewayIndex int) {
	p.paths[PathConnection] = pathState{isOpen: true, gatewayIndex: gatewayIndex, heardAt: now}
	p.replyPath, p.isWelcomed, p.soleProbesAt = PathConnection, false, 0
}

// HandleResume is called before HandleFrame if a frame arrives on a connection that was given up as silent and has not been
// replaced. The firmware uses it again and stops connecting, because a gateway that has stalled could not also serve a
// handshake for each of its chargers. Without a standby session, it calls Charger.HandleConnect too.
func (p *Paths) HandleResume(now int64, gatewayIndex int) {
	p.paths[PathConnection], p.replyPath = pathState{isOpen: true, gatewayIndex: gatewayIndex, heardAt: now}, PathConnection
}

// HandleDisconnect is called when the connection ends. The standby session may have
// failed with it, so it is probed.
func (p *Paths) HandleDisconnect() {
	p.paths[PathConnection].isOpen = false
	p.paths[PathStandby].isProbeDue, p.hasLostConnection = true, true
}

// HandleAccept is called when the latest request is accepted, and is followed by
// Charger.RequestStatus. The owner tells a session from its predecessors by that Status.
func (p *Paths) HandleAccept(now int64, welcome *chargerpb.Welcome) {
	p.domains[p.search.gatewayIndex] = welcome.GetFailureDomain()
	p.roundTripMicros = now - p.search.requestedAt
	p.paths[PathStandby] = pathState{isOpen: true, gatewayIndex: p.search.gatewayIndex, heardAt: now, isProbeDue: true}
	p.isSessionNew = true
}

// RequestStatus makes a Status due on any path, with or without a connection.
func (c *Charger) RequestStatus(now int64) Actions {
	c.reporter.isConnected, c.reporter.isDue = true, true
	return c.Advance(now)
}

// HandleFrame is called for each frame from a gateway. After a Close, the firmware
// ends that path. After one that refuses the charger, it ends the standby session too.
func (p *Paths) HandleFrame(now int64, path Path, frame *chargerpb.Downlink) {
	state := &p.paths[path]
	state.heardAt, state.probedAt, state.isOverdue = now, 0, false
	if path == PathConnection && state.isOpen {
		p.soleProbesAt = 0
	}
	switch {
	case frame.Grant != nil || frame.Fence != nil:
		p.replyPath = path
	case frame.Heartbeat.GetRequestsProbes():
		// The session is probed in any case, as the answer that its gateway waits for.
		p.paths[PathConnection].isProbeDue, p.paths[PathStandby].isProbeDue = path == PathStandby, true
		if path == PathStandby {
			p.soleProbesAt = cmp.Or(p.soleProbesAt, now)
		}
	case frame.Welcome != nil && path == PathConnection:
		p.domains[state.gatewayIndex] = frame.Welcome.FailureDomain
		p.isWelcomed, p.hasTicket, p.ticketRefreshAt = true, true, now+TicketRefreshPeriod.Microseconds()
	case frame.Close.GetRefused():
		p.hasTicket, p.paths[PathStandby].isOpen = false, false
		p.ticketRefreshAt = min(p.ticketRefreshAt, now+refusalRetryDelay.Microseconds())
	case frame.Close != nil && path == PathStandby:
		state.isOpen = false
		// In a rolling restart, the lost connection's gateway is back by now, and this is the one to avoid.
		if connection := &p.paths[PathConnection]; !connection.isOpen && strings.HasPrefix(frame.Close.Reason, "draining") {
			connection.gatewayIndex = state.gatewayIndex
		}
	}
}

// SelectPaths returns, by Path, where to send a Status. One that awaits an echo takes
// both, since the charger cannot tell in time that a gateway has gone silent.
func (p *Paths) SelectPaths(status *chargerpb.Status) [2]bool {
	hasConnection, hasStandby := p.paths[PathConnection].isOpen, p.paths[PathStandby].isOpen
	needsBoth := status.AwaitsEcho || p.isSessionNew
	p.isSessionNew = false
	switch {
	case needsBoth || !hasConnection:
		return [2]bool{hasConnection, hasStandby}
	case p.replyPath == PathStandby && p.HasStandby():
		return [2]bool{PathStandby: true}
	default:
		return [2]bool{PathConnection: true}
	}
}

// HasStandby reports whether there is a session that has not missed a Probe.
func (p *Paths) HasStandby() bool {
	return p.paths[PathStandby].isOpen && !p.paths[PathStandby].isOverdue
}

// GetStandbyGatewayIndex returns the gateway of the session, if HasStandby.
func (p *Paths) GetStandbyGatewayIndex() int {
	return p.paths[PathStandby].gatewayIndex
}

// CanDeferConnection reports whether a charger without a connection has a session or
// can expect one soon. It should then wait a few seconds before it reconnects, so that
// the handshakes after a gateway's failure delay no grant.
func (p *Paths) CanDeferConnection() bool {
	if p.paths[PathStandby].isOpen {
		return p.HasStandby() || p.search.requestCount <= 2
	}
	return p.search.requestCount == 1
}

// Advance returns what is due at now.
func (p *Paths) Advance(now int64) PathActions {
	actions := PathActions{Deadline: NoDeadline}
	if p.hasLostConnection && !p.paths[PathConnection].isOpen {
		p.soleProbesAt = cmp.Or(p.soleProbesAt, now+soleProbeDelay.Microseconds())
	}
	p.hasLostConnection = false
	p.checkStandby(now, &actions)
	p.checkConnection(now, &actions)
	p.searchStandby(now, &actions)
	return actions
}

// isDue reports whether deadline has passed, and otherwise asks for a call then.
func (a *PathActions) isDue(now, deadline int64) bool {
	if now < deadline {
		a.Deadline = min(a.Deadline, deadline)
	}
	return now >= deadline
}

// probePath sends a Probe after periodMicros of silence, and reports whether
// it has been unanswered for timeoutMicros.
func (p *Paths) probePath(now int64, path Path, periodMicros, timeoutMicros int64, actions *PathActions) (hasTimedOut bool) {
	state := &p.paths[path]
	if state.probedAt == 0 && (state.isProbeDue || actions.isDue(now, state.heardAt+periodMicros)) {
		state.probedAt, actions.SendsProbe[path] = now, true
	}
	state.isProbeDue = false
	return state.probedAt != 0 && actions.isDue(now, state.probedAt+timeoutMicros)
}

func (p *Paths) checkConnection(now int64, actions *PathActions) {
	switch state := &p.paths[PathConnection]; {
	case !state.isOpen:
	case !p.isWelcomed:
		actions.ClosesConnection = actions.isDue(now, state.heardAt+SilenceTimeout.Microseconds())
	default:
		period := HeartbeatPeriod
		if p.HasStandby() && p.replyPath == PathConnection {
			period = protectedProbePeriod
		}
		actions.ClosesConnection = p.probePath(now, PathConnection, period.Microseconds(), connectionProbeTimeout.Microseconds(), actions)
		if actions.isDue(now, p.ticketRefreshAt) {
			actions.RepeatsHello, p.ticketRefreshAt = true, now+TicketRefreshPeriod.Microseconds()
		}
	}
}

func (p *Paths) checkStandby(now int64, actions *PathActions) {
	if !p.HasStandby() {
		return
	}
	state, periodMicros := &p.paths[PathStandby], standbyProbePeriod.Microseconds()
	if p.soleProbesAt != 0 && state.heardAt < p.soleProbesAt+soleProbeDuration.Microseconds() {
		periodMicros = max(soleProbePeriod.Microseconds(), p.soleProbesAt-state.heardAt)
	}
	state.isOverdue = p.probePath(now, PathStandby, periodMicros, p.getAnswerTimeoutMicros(), actions)
}

// hasConnection is false too while the owner has reported the connection as lost, and it has not answered since.
func (p *Paths) hasConnection() bool {
	return p.paths[PathConnection].isOpen && p.soleProbesAt == 0
}

func (p *Paths) getAnswerTimeoutMicros() int64 {
	if p.hasConnection() {
		return max(3*p.roundTripMicros, routineAnswerTimeout.Microseconds())
	}
	return max(3*p.roundTripMicros, urgentAnswerTimeout.Microseconds())
}

// Separations of a gateway from that of the connection, from worst to best.
const (
	sameGateway = iota
	sameDomain
	otherDomain
)

// getSeparation assumes the best of a gateway that has not told its domain.
func (p *Paths) getSeparation(gatewayIndex int) int {
	connectionIndex := p.paths[PathConnection].gatewayIndex
	switch {
	case gatewayIndex == connectionIndex:
		return sameGateway
	case p.domains[gatewayIndex] != 0 && p.domains[gatewayIndex] == p.domains[connectionIndex]:
		return sameDomain
	default:
		return otherDomain
	}
}

// findCandidate returns the next gateway that would improve on the current session. One
// in the connection's domain is a last resort, which covers the failure of a process.
func (p *Paths) findCandidate() (gatewayIndex int, exists bool) {
	bestSeparation := sameGateway
	if p.HasStandby() {
		bestSeparation = p.getSeparation(p.GetStandbyGatewayIndex())
	}
	offsetCount := len(p.domains)
	// Without any path, the connection's gateway, which may have recovered, is worth more than the one that has just not answered.
	if p.paths[PathStandby].isOverdue && !p.hasConnection() {
		bestSeparation, offsetCount = sameGateway-1, offsetCount-1
	}
	for offset := 1; offset <= offsetCount && bestSeparation < otherDomain; offset++ {
		index := (p.search.gatewayIndex + offset) % len(p.domains)
		if separation := p.getSeparation(index); separation > bestSeparation {
			gatewayIndex, exists, bestSeparation = index, true, separation
		}
	}
	return gatewayIndex, exists
}

func (p *Paths) searchStandby(now int64, actions *PathActions) {
	// Without a connection, any session that works is worth more than a better one.
	isServing := p.HasStandby() && !p.hasConnection()
	gatewayIndex, exists := p.findCandidate()
	if !exists || !p.hasTicket || isServing {
		// A session that was just accepted and never answers must not restart the backoff.
		if p.paths[PathStandby].probedAt == 0 {
			p.search.requestCount = 0
		}
		return
	}
	if p.search.requestCount == 0 {
		p.search.startedAt = now
	} else if !actions.isDue(now, p.search.getDeadline(p.getAnswerTimeoutMicros())) {
		return
	}
	p.search.requestCount++
	p.search.requestedAt, p.search.gatewayIndex = now, gatewayIndex
	actions.RequestsStandby, actions.StandbyGatewayIndex = true, gatewayIndex
	actions.isDue(now, p.search.getDeadline(p.getAnswerTimeoutMicros()))
}

// getDeadline returns the time of the next request. After one doubling the interval grows
// with the age of the search, so a gateway that returns is found in an eighth of its downtime.
func (s *search) getDeadline(answerTimeoutMicros int64) int64 {
	interval := max(answerTimeoutMicros<<min(s.requestCount-1, 1), (s.requestedAt-s.startedAt)/8)
	return s.requestedAt + min(interval, maxRequestInterval.Microseconds())
}
