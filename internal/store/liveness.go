package store

import (
	"maps"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const (
	// reconnectTimeout is what remains of a controller's timeout once its stream
	// has broken, which usually means that its process has ended.
	reconnectTimeout = 50 * time.Millisecond
	// pauseThreshold is the gap between two checks that shows that the leader
	// itself did not run, and so could not receive any request.
	pauseThreshold = 5 * timerInterval
)

type controllerLiveness struct {
	deadline time.Time
	// hasSentRequest is false until a request arrives in this term, and again after a
	// broken stream or a timeout.
	hasSentRequest bool
	// isOverdue is set while the controller is spared for lack of a successor.
	isOverdue bool
}

func (c *controllerLiveness) isLive(now time.Time) bool {
	return c.hasSentRequest && now.Before(c.deadline)
}

// livenessTable holds the timeouts of the registered controllers. Each term has
// its own, so a new leader restarts them all.
type livenessTable struct {
	timeout time.Duration

	mutex       sync.Mutex
	controllers map[state.ControllerID]*controllerLiveness
	checkedAt   time.Time
}

func newLivenessTable(timeout time.Duration, now time.Time) *livenessTable {
	return &livenessTable{timeout: timeout, controllers: map[state.ControllerID]*controllerLiveness{}, checkedAt: now}
}

func (l *livenessTable) setRegistered(entries []*wire.ControllerEntry, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := maps.Clone(l.controllers)
	clear(l.controllers)
	for _, entry := range entries {
		id := state.ControllerID{Name: entry.Name, Incarnation: entry.Incarnation}
		if l.controllers[id] = previous[id]; previous[id] == nil {
			l.controllers[id] = &controllerLiveness{deadline: now.Add(l.timeout)}
		}
	}
}

func (l *livenessTable) recordRequest(id state.ControllerID, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if controller := l.controllers[id]; controller != nil {
		*controller = controllerLiveness{deadline: now.Add(l.timeout), hasSentRequest: true}
	}
}

func (l *livenessTable) recordBrokenStream(id state.ControllerID, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if controller := l.controllers[id]; controller != nil {
		*controller = controllerLiveness{deadline: now.Add(reconnectTimeout)}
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

// takeExpired returns the controllers whose timeout has passed, and restarts it.
// It returns none unless a live controller can take their depots: without one,
// expiry would only cost the silent ones their epochs. Call it every timerInterval.
func (l *livenessTable) takeExpired(now time.Time) []state.ControllerID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	gap := now.Sub(l.checkedAt)
	l.checkedAt = now
	hasSuccessor := false
	for _, controller := range l.controllers {
		if gap > pauseThreshold {
			controller.deadline = controller.deadline.Add(gap)
			if latest := now.Add(l.timeout); controller.deadline.After(latest) {
				controller.deadline = latest
			}
		}
		hasSuccessor = hasSuccessor || controller.isLive(now)
	}
	var expired []state.ControllerID
	for id, controller := range l.controllers {
		if now.Before(controller.deadline) && (hasSuccessor || !controller.isOverdue) {
			continue
		}
		if hasSuccessor {
			expired = append(expired, id)
			*controller = controllerLiveness{deadline: now.Add(l.timeout)}
		} else {
			// When a stall of all streams ends, the first controller to send a request must
			// not take the depots of the others.
			*controller = controllerLiveness{deadline: now.Add(reconnectTimeout), isOverdue: true}
		}
	}
	return expired
}
