package wire

import "time"

// ClockTolerance is the largest difference at which the clocks of two servers agree.
const ClockTolerance = 500 * time.Millisecond

// IsRuleActive reports whether a rule of the update is active in a time zone with this UTC offset.
func (u *WideRuleUpdate) IsRuleActive(rule *Rule, utcOffsetSeconds int32) bool {
	unixMicros := u.Clock.GetUnixMicros()
	return rule.GetSchedule().IsActiveBetween(unixMicros-u.LagMicros, unixMicros+u.LeadMicros, utcOffsetSeconds)
}
