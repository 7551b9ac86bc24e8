package store

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/detector"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const (
	// reconnectTimeout is what remains of a controller's timeout once its stream
	// has broken, which usually means that its process has ended.
	reconnectTimeout = 50 * time.Millisecond
	// sessionRoundTripCount is what a controller needs to find a new leader and reach it, if it has no spare connection.
	sessionRoundTripCount = 3
	// pauseThreshold is the gap between two checks that shows that the leader
	// itself did not run, and so could not receive any request.
	pauseThreshold = 5 * timerInterval
	// maxControllerTimeoutFactor bounds the adaptive timeout, as a multiple of its base. With the
	// default base, that leaves 250 ms for the takeover out of the 1 s that P7 allows.
	maxControllerTimeoutFactor = 3
	// A process that times out again within flapInterval waits before it gets depots
	// back: minReadmissionDelay, and twice as long after each further timeout. Otherwise
	// each of its stalls would delay its depots' cuts and cost them two takeovers.
	flapInterval        = time.Minute
	minReadmissionDelay = 2 * time.Second
	maxReadmissionDelay = 30 * time.Second
)

// processStartTime is the origin of the clock of each detector.AdaptiveTimeout.
var processStartTime = time.Now()

type controllerLiveness struct {
	deadline time.Time
	// hasSentRequest is false until a request arrives in this term, and again after a
	// broken stream or a timeout.
	hasSentRequest bool
	// isOverdue is set while the controller is spared for lack of a successor.
	isOverdue bool
	// isReporting is set at the start of a term, until the first request, if this member has been receiving the controller's reports without a gap.
	isReporting bool
	// isAwaited is set from the end of an outage of all controllers until this one's next request. It does not expire in the grace period.
	isAwaited bool
}

func (c *controllerLiveness) isLive(now time.Time) bool {
	return c.hasSentRequest && now.Before(c.deadline)
}

// controllerHistory outlasts a registration, since a timeout may prove wrong.
type controllerHistory struct {
	incarnation uint64
	requestedAt time.Time
	timeout     detector.AdaptiveTimeout
	// roundTrip is added to the timeout, since a lost packet holds up the stream for that long.
	roundTrip        time.Duration
	expiredAt        time.Time
	readmissionDelay time.Duration
}

func (h *controllerHistory) recordExpiry(now time.Time) {
	switch {
	case h.requestedAt.Before(h.expiredAt):
		return // The expiry is proposed again.
	case now.Sub(h.expiredAt) < flapInterval:
		h.readmissionDelay = min(max(minReadmissionDelay, 2*h.readmissionDelay), maxReadmissionDelay)
	default:
		h.readmissionDelay = 0
	}
	h.expiredAt = now
}

// livenessTable holds the timeouts of the registered controllers. Each term has its own.
type livenessTable struct {
	baseTimeout time.Duration

	mutex       sync.Mutex
	controllers map[state.ControllerID]*controllerLiveness
	histories   map[string]*controllerHistory // by name
	checkedAt   time.Time
	outage      controllerOutage
}

func newLivenessTable(baseTimeout time.Duration, now time.Time) *livenessTable {
	return &livenessTable{
		baseTimeout: baseTimeout, checkedAt: now, outage: controllerOutage{heardAt: now},
		controllers: map[state.ControllerID]*controllerLiveness{}, histories: map[string]*controllerHistory{},
	}
}

func (l *livenessTable) getHistoryLocked(id state.ControllerID) *controllerHistory {
	if history := l.histories[id.Name]; history == nil || history.incarnation != id.Incarnation {
		l.histories[id.Name] = &controllerHistory{incarnation: id.Incarnation}
	}
	return l.histories[id.Name]
}

func (l *livenessTable) getDeadlineLocked(id state.ControllerID, now time.Time) time.Time {
	history := l.getHistoryLocked(id)
	timeout := history.timeout.GetTimeout(l.baseTimeout, now.Sub(processStartTime)) + history.roundTrip
	return now.Add(min(timeout, maxControllerTimeoutFactor*l.baseTimeout))
}

func (l *livenessTable) setRegistered(entries []*wire.ControllerEntry, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := maps.Clone(l.controllers)
	clear(l.controllers)
	for _, entry := range entries {
		id := state.ControllerID{Name: entry.Name, Incarnation: entry.Incarnation}
		if l.controllers[id] = previous[id]; previous[id] == nil {
			l.controllers[id] = &controllerLiveness{deadline: l.getDeadlineLocked(id, now)}
		}
	}
}

// inheritReports starts the term from what this member has seen as a follower. A
// controller on the machine of a failed leader would otherwise be replaced only after
// both timeouts in a row, and a starved one would start again from the base timeout.
func (l *livenessTable) inheritReports(presence *presenceTable, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.outage = presence.getOutage()
	for id, controller := range l.controllers {
		reported, hasReported := presence.findNode(id.Name)
		// One that has returned from the outage and then fallen silent has failed by itself.
		controller.isAwaited = reported.contact.end.Before(l.outage.endedAt) || !reported.isClosed && now.Sub(reported.contact.end) < l.baseTimeout/2
		switch {
		case !hasReported:
		case reported.isClosed:
			controller.deadline = now
		default:
			history := l.getHistoryLocked(id)
			history.timeout, history.roundTrip = reported.timeout, reported.roundTrip
			controller.deadline = l.getDeadlineLocked(id, now).Add(-now.Sub(reported.reportedAt))
			if contact := reported.contact; now.Sub(contact.end) < l.baseTimeout/2 {
				controller.deadline = controller.deadline.Add(sessionRoundTripCount * reported.roundTrip)
				controller.isReporting = contact.end.Sub(contact.start) >= stableContactDuration
			}
		}
	}
}

// extendByReports spares a distant controller whose reports go on while its session is silent. A lost retransmission stalls
// one connection for over 200 ms, and rarely two at once. Reports that end with the requests extend nothing.
func (l *livenessTable) extendByReports(presence *presenceTable, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, controller := range l.controllers {
		history := l.getHistoryLocked(id)
		if history.roundTrip == 0 || !controller.hasSentRequest || now.Before(controller.deadline) {
			continue
		}
		if reported, _ := presence.findNode(id.Name); !reported.isClosed && reported.contact.end.Sub(history.requestedAt) > l.baseTimeout/2 {
			timeout := min(reported.contact.end.Sub(history.requestedAt)+l.baseTimeout, maxControllerTimeoutFactor*l.baseTimeout)
			controller.deadline = history.requestedAt.Add(timeout)
		}
	}
}

func (l *livenessTable) setRoundTrip(id state.ControllerID, roundTrip time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getHistoryLocked(id).roundTrip = roundTrip
}

// recordRequest is also called for a controller that is not registered.
func (l *livenessTable) recordRequest(id state.ControllerID, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	history := l.getHistoryLocked(id)
	if !history.requestedAt.IsZero() {
		history.timeout.ObserveSilence(now.Sub(history.requestedAt), l.baseTimeout, now.Sub(processStartTime))
	}
	history.requestedAt = now
	l.skipPauseLocked(now)
	if l.outage.recordContact(now, l.baseTimeout) {
		l.awaitControllersLocked()
	}
	if controller := l.controllers[id]; controller != nil {
		*controller = controllerLiveness{deadline: l.getDeadlineLocked(id, now), hasSentRequest: true}
	}
}

// skipPauseLocked keeps a pause of the leader, in which requests wait in its sockets, from counting as an outage.
func (l *livenessTable) skipPauseLocked(now time.Time) {
	if now.Sub(l.checkedAt) > pauseThreshold && l.checkedAt.Sub(l.outage.heardAt) < l.baseTimeout {
		l.outage.heardAt = now
	}
}

func (l *livenessTable) awaitControllersLocked() {
	for _, controller := range l.controllers {
		controller.isAwaited = true
	}
}

// recordOpening precedes the first request of a session. If a controller has restarted and none
// is live, the others are probably restarting too, however short their silence has been.
func (l *livenessTable) recordOpening(id state.ControllerID, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasRestarted := false
	for other, controller := range l.controllers {
		if controller.isLive(now) {
			return
		}
		hasRestarted = hasRestarted || other.Name == id.Name && other != id
	}
	if hasRestarted {
		l.outage.startGrace(now, maxGraceDuration)
		l.awaitControllersLocked()
	}
}

// listAwaited returns the controllers that have been in a grace period for at least minDuration.
func (l *livenessTable) listAwaited(now time.Time, minDuration time.Duration) (ids []state.ControllerID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !now.Before(l.outage.graceEndsAt) || now.Sub(l.outage.endedAt) < minDuration {
		return nil
	}
	for id, controller := range l.controllers {
		if controller.isAwaited {
			ids = append(ids, id)
		}
	}
	return ids
}

// isAwaitingControllers is true while a balancing could give depots to a controller that may never return.
func (l *livenessTable) isAwaitingControllers(now time.Time) bool {
	return len(l.listAwaited(now, 0)) > 0
}

func (l *livenessTable) endGrace(id state.ControllerID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if controller := l.controllers[id]; controller != nil {
		controller.isAwaited = false
	}
}

func (l *livenessTable) recordBrokenStream(id state.ControllerID, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if controller := l.controllers[id]; controller != nil {
		*controller = controllerLiveness{deadline: now.Add(reconnectTimeout), isAwaited: controller.isAwaited}
	}
}

// hasOtherLiveIncarnation reports whether another incarnation with the same name is live.
func (l *livenessTable) hasOtherLiveIncarnation(id state.ControllerID, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for other, controller := range l.controllers {
		if other.Name == id.Name && other != id && controller.isLive(now) {
			return true
		}
	}
	return false
}

// isReadmissionDelayed reports whether a controller that flaps must still wait. It
// never must while no other controller is live.
func (l *livenessTable) isReadmissionDelayed(id state.ControllerID, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	history := l.getHistoryLocked(id)
	if l.controllers[id] != nil || now.Sub(history.expiredAt) >= history.readmissionDelay {
		return false
	}
	for _, controller := range l.controllers {
		if controller.isLive(now) {
			return true
		}
	}
	return false
}

// takeExpired returns the controllers whose timeout has passed, and restarts it.
// It returns none unless a live controller can take their depots: without one,
// expiry would only cost the silent ones their epochs. Call it every timerInterval.
func (l *livenessTable) takeExpired(now time.Time) []state.ControllerID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	gap := now.Sub(l.checkedAt)
	l.skipPauseLocked(now)
	l.checkedAt = now
	hasSuccessor := false
	for id, controller := range l.controllers {
		if gap > pauseThreshold {
			controller.deadline = controller.deadline.Add(gap)
			if latest := l.getDeadlineLocked(id, now); controller.deadline.After(latest) {
				controller.deadline = latest
			}
		}
		// Timeouts differ, so a controller that has fallen silent together with another may still be live.
		isAnswering := controller.isLive(now) && now.Sub(l.getHistoryLocked(id).requestedAt) < l.baseTimeout/2
		hasSuccessor = hasSuccessor || isAnswering || controller.isReporting && now.Before(controller.deadline)
	}
	var expired []state.ControllerID
	for id, controller := range l.controllers {
		if now.Before(controller.deadline) && (hasSuccessor || !controller.isOverdue) || controller.isAwaited && now.Before(l.outage.graceEndsAt) {
			continue
		}
		if hasSuccessor {
			expired = append(expired, id)
			l.getHistoryLocked(id).recordExpiry(now)
			*controller = controllerLiveness{deadline: now.Add(l.baseTimeout)}
		} else {
			// When a stall of all streams ends, the first controller to send a request must
			// not take the depots of the others.
			*controller = controllerLiveness{deadline: now.Add(reconnectTimeout), isOverdue: true}
		}
	}
	return expired
}
