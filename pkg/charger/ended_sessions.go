package charger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxEndedSessionCount is the most that an owner reads of one connector.
	maxEndedSessionCount = 7
	// storageDelay is how long an owner may take to save a session that it has seen.
	storageDelay = 10 * time.Second
)

// endedSessions keeps those that the firmware no longer lists, until an owner has had the time to save them.
type endedSessions struct {
	// unlisted is indexed like the connectors, and has the oldest first.
	unlisted [MaxConnectorCount][]*chargerpb.Session
	// The echo of seenClock arrived at echoedAt. The sessions that ended before savedClock are taken for saved.
	seenClock, echoedAt, savedClock int64
}

func (e *endedSessions) replaceConnector(index int, previous, next *chargerpb.Connector) {
	if previous.Id != next.Id {
		e.unlisted[index] = nil
		return
	}
	kept := slices.DeleteFunc(append(e.unlisted[index], previous.EndedSessions...), func(session *chargerpb.Session) bool {
		return e.isSaved(session) || slices.ContainsFunc(next.EndedSessions, func(listed *chargerpb.Session) bool { return listed.Id == session.Id })
	})
	e.unlisted[index] = kept[min(max(len(kept)+len(next.EndedSessions)-maxEndedSessionCount, 0), len(kept)):]
}

func (e *endedSessions) isSaved(session *chargerpb.Session) bool {
	return session.EndedAt < e.savedClock
}

func (e *endedSessions) handleEcho(now, seenClock int64) {
	if now-e.echoedAt < storageDelay.Microseconds() {
		return
	}
	e.savedClock, e.seenClock, e.echoedAt = e.seenClock, seenClock, now
	for index := range e.unlisted {
		e.unlisted[index] = slices.DeleteFunc(e.unlisted[index], e.isSaved)
	}
}

// addUnlisted does not modify connectors.
func (e *endedSessions) addUnlisted(connectors []*chargerpb.Connector) []*chargerpb.Connector {
	for index, unlisted := range e.unlisted[:len(connectors)] {
		if len(unlisted) > 0 {
			connectors = slices.Clone(connectors)
			connectors[index] = connectors[index].CloneVT()
			connectors[index].EndedSessions = slices.Concat(unlisted, connectors[index].EndedSessions)
		}
	}
	return connectors
}
