package energy

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// A connector's register is known at the start of a session, or while it is idle after one. What it has risen between two
// such points, beyond the energy of the sessions there, is that of sessions or of their ends that were not reported.

// maxDatingError allows for a Status that has waited in a gateway, which its owner dates by its arrival.
const maxDatingError = 2 * time.Minute

// groupIdleReadings returns the connector's idle readings by the count of the session readings that precede them.
func (u *connectorUpdate) groupIdleReadings() map[int][]*wire.IdleReading {
	if len(u.connector.IdleReadings) == 0 || migrate.NoIdleRegisters.AppliesTo(u.formatVersion) {
		return nil
	}
	precedingCounts, groups := map[uint64]int{}, map[int][]*wire.IdleReading{}
	for index, reading := range u.connector.Readings {
		if reading.SessionId != 0 {
			precedingCounts[reading.SessionId] = index + 1
		}
	}
	for _, reading := range u.connector.IdleReadings {
		count := precedingCounts[reading.LastSessionId]
		groups[count] = append(groups[count], reading)
	}
	return groups
}

// applyIdleReadings keeps the first register after the latest session. One that follows another session is outdated.
func (u *connectorUpdate) applyIdleReadings(readings []*wire.IdleReading) {
	latest, count := u.getLatest(), len(u.account.Sessions)
	for _, reading := range readings {
		idle := &wire.IdleAccount{UnixMicros: reading.UnixMicros, RegisterWh: reading.RegisterWh}
		switch {
		case u.findIdleBefore(count) != nil:
		case latest == nil && reading.LastSessionId == 0:
			u.account.FirstIdle = idle
		case reading.LastSessionId != 0 && reading.LastSessionId == latest.GetReading().GetSessionId():
			u.settleSessions(count, idle.RegisterWh, latest.Reading.UnixMicros)
			latest.Idle = idle
		}
	}
}

// findIdleBefore returns the register directly before the session at index, or nil.
func (u *connectorUpdate) findIdleBefore(index int) *wire.IdleAccount {
	if index > 0 {
		return u.account.Sessions[index-1].Idle
	}
	if u.account.SessionCount > uint64(len(u.account.Sessions)) {
		return nil
	}
	return u.account.FirstIdle
}

// isGapSettled reports whether a register has accounted for the time directly before the session at index.
func (u *connectorUpdate) isGapSettled(index int) bool {
	if idle := u.findIdleBefore(index); idle != nil {
		return idle.IsSettled
	}
	return index > 0 && u.account.Sessions[index-1].IsSettled
}

// settleSessions takes the register after the sessions before endIndex. It adds the energy that they lack to the depot's intervals, before end.
func (u *connectorUpdate) settleSessions(endIndex int, registerWh, end int64) {
	// The previous register is from previousAt, and all energy until start has been reported.
	var previousAt, start int64
	var idle *wire.IdleAccount
	missedWh, first := registerWh, endIndex
	for {
		if idle = u.findIdleBefore(first); idle != nil {
			missedWh, previousAt, start = missedWh-idle.RegisterWh, idle.UnixMicros, idle.UnixMicros
			break
		}
		if first--; first < 0 {
			return
		}
		reading := u.account.Sessions[first].Reading
		if missedWh -= reading.EnergyWh; reading.StartRegisterWh != nil {
			missedWh, previousAt, start = missedWh-*reading.StartRegisterWh, reading.Start, reading.UnixMicros
			break
		}
	}
	// A register that has fallen, or risen by more than the charger can draw, is that of another meter.
	duration := time.Duration(max(end-previousAt, 0))*time.Microsecond + maxDatingError
	if migrate.NoIdleRegisters.AppliesTo(u.formatVersion) {
		duration = time.Duration(max(end-start, 0)) * time.Microsecond
	}
	if missedWh < 0 || float64(missedWh) > float64(u.connector.MaxWatts)*duration.Hours() {
		return
	}
	if u.missedWh += missedWh; idle != nil {
		idle.IsSettled = true
	}
	for _, session := range u.account.Sessions[first:endIndex] {
		session.IsSettled = true
	}
	distributeEnergy(u.report, start, end, missedWh, func(intervalStart int64, part *wire.EnergyAmount) {
		addAmount(u.getAddition(intervalStart).Amount, part)
	})
}
