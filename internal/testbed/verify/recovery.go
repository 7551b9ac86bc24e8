package verify

import "time"

const (
	// maxKillDelay bounds the time from a fault_start marker to the last event of
	// a controller that the fault killed.
	maxKillDelay = int64(time.Second)
	// maxDisconnectDelay bounds the time from the marker until a charger notices
	// that its gateway has failed, at worst by missing heartbeats.
	maxDisconnectDelay = int64(8 * time.Second)
)

// recovery follows one charger through the first fault.
type recovery struct {
	// isAffected is set if the charger lost its connection or its controller.
	isAffected bool
	// freshTime is when it applied its first grant from after that loss, and
	// matchTime when it first matched the reference from then on. Both may be never.
	freshTime, matchTime int64
}

func (r *recovery) recordMatch(now int64) {
	if r.isAffected && now >= r.freshTime {
		r.matchTime = min(r.matchTime, now)
	}
}

func (c *depotChecker) findRecovery(events *chargerEvents) recovery {
	faultStart := c.run.faults[0].start
	result := recovery{freshTime: never, matchTime: never}
	// A fresh grant is sent after lossTime and has an epoch above lostEpoch.
	lossTime, lostEpoch := faultStart, uint64(0)
	var before *state
	for i := range events.states {
		s := &events.states[i]
		if s.time < faultStart {
			before = s
		} else if before != nil && before.isConnected && !s.isConnected && s.time < faultStart+maxDisconnectDelay {
			result.isAffected, lossTime = true, s.time
			break
		}
	}
	if before == nil || before.isImpaired {
		return recovery{}
	}
	if last := events.getAppliedGrant(before); last != nil && c.files[last.file].span.end < faultStart+maxKillDelay {
		result.isAffected, lostEpoch = true, last.key.epoch
	}
	for i := range events.states {
		s := &events.states[i]
		if g := events.getAppliedGrant(s); g != nil && s.isConnected && g.time > lossTime && g.key.epoch > lostEpoch {
			result.freshTime = s.time
			break
		}
	}
	return result
}
