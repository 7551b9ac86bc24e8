package division

import "slices"

// DivideExcused sets each claim's ExcusedShareAmps, unless none has UnconfirmedAmps. It precedes Divide, and leaves free unchanged.
// Divide must reserve that current, but a vehicle that this division admits is not paused for it (P8).
func DivideExcused(free Free, claims []*Claim) {
	if !slices.ContainsFunc(claims, func(claim *Claim) bool { return claim.UnconfirmedAmps > 0 }) {
		return
	}
	excused := make([]*Claim, len(claims))
	for index, claim := range claims {
		excused[index] = claim.removeUnconfirmedAmps()
	}
	Divide(slices.Clone(free), excused)
	for index, claim := range claims {
		claim.ExcusedShareAmps = new(excused[index].ShareAmps)
	}
}

// removeUnconfirmedAmps returns a copy.
func (c *Claim) removeUnconfirmedAmps() *Claim {
	excused := new(*c)
	if excused.UnconfirmedAmps = 0; c.UnconfirmedAmps > 0 && c.SumAdmittedAmps != nil {
		excused.SumAdmittedAmps = func(shareAmps int32) int32 { return c.SumAdmittedAmps(shareAmps+c.UnconfirmedAmps) - c.UnconfirmedAmps }
	}
	for stage, amps := range c.StageAmps {
		excused.StageAmps[stage] = max(amps-c.UnconfirmedAmps, 0)
	}
	return excused
}

// GetMinimumsCap returns the cap within which the depot's running vehicles keep their minimums. Like the depot's ledger, it includes UnconfirmedAmps.
func (c *Claim) GetMinimumsCap() int32 {
	if c.ExcusedShareAmps == nil {
		return c.ShareAmps
	}
	return max(c.ShareAmps, *c.ExcusedShareAmps+c.UnconfirmedAmps)
}
