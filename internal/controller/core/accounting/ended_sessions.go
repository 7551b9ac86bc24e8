package accounting

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// maxEndedSessionCount bounds the sessions of a charger that wait for TakeEndedSessions.
const maxEndedSessionCount = 256

// EndedSession is a session whose end this owner has seen. Its start may lie between two rounds of events too, as when an OCPP charger sends its queue.
type EndedSession struct {
	ConnectorID uint32
	ID          uint64
	VehicleID   string
}

// TakeEndedSessions returns those of a Charger.Handle since the previous call, oldest first.
func (c *Collector) TakeEndedSessions(handle int) []EndedSession {
	sessions := c.endedSessions[handle]
	if sessions != nil {
		delete(c.endedSessions, handle)
	}
	return sessions
}

// GetVacancy returns the latest end of a session of a Charger.Handle, and the earliest start of a running one. It has had no session in between.
// They are unit.DistantPast and unit.DistantFuture if there is none.
func (c *Collector) GetVacancy(handle int) (start, end unit.Instant) {
	start, end = unit.DistantPast, unit.DistantFuture
	if handle >= len(c.chargers) {
		return start, end
	}
	for index := range c.chargers[handle].connectors {
		target := &c.chargers[handle].connectors[index]
		if target.newestEndID != 0 {
			start = max(start, target.newestEndAt)
		}
		if target.hasLatest && !target.latest.hasEnded {
			end = min(end, target.latest.start)
		}
	}
	return start, end
}

// noteEnd ignores a repetition, and the ends in a connector's first report, whose events an earlier owner may have logged.
func (c *Collector) noteEnd(handle int, target *connector, end reading) {
	if target.newestEndID != 0 && (end.sessionID == target.newestEndID || end.takenAt <= target.newestEndAt) {
		return
	}
	target.newestEndID, target.newestEndAt = end.sessionID, end.takenAt
	if !target.wasReported || len(c.endedSessions[handle]) == maxEndedSessionCount {
		return
	}
	if c.endedSessions == nil {
		c.endedSessions = map[int][]EndedSession{}
	}
	c.endedSessions[handle] = append(c.endedSessions[handle], EndedSession{target.id, end.sessionID, end.vehicleID})
}
