package chargeplan

import (
	"cmp"
	"slices"
)

// countShort simulates the order with earlier departures.
func (p *Planner) countShort() (count, regularCount int, missingWh int64, isShort []bool) {
	isShort = make([]bool, len(p.jobs))
	shifts := make([]int64, len(p.jobs))
	for index := range p.jobs {
		j := &p.jobs[index]
		shifts[index] = min(P.Early, max(j.departureMinute-j.arrivalMinute-j.profile.getMinutes(j.expectedCharge)-15, 0))
		j.departureMinute -= shifts[index]
	}
	for _, s := range p.simulateSteps(false) {
		s.departureMinute += shifts[s.index]
		wh := s.convertToWh(s.expectedCharge - s.deliveredCharge)
		if wh > 300 {
			count++
			if !s.result.IsShed && s.profile.getFinalCharge(s.departureMinute-s.arrivalMinute) >= s.expectedCharge {
				regularCount, missingWh, isShort[s.index] = regularCount+1, missingWh+wh, true
			}
		}
	}
	return
}

// refineShedding sheds more jobs while that lowers the forecast's count of short vehicles.
func (p *Planner) refineShedding() {
	if P.Rounds == 0 {
		return
	}
	count, regularCount, missingWh, isShort := p.countShort()
	for round := int64(0); round < P.Rounds && int64(regularCount) >= P.MinCount; round++ {
		lastMinute := int64(0)
		var candidates, added []*job
		for index := range p.jobs {
			if isShort[index] {
				lastMinute = max(lastMinute, p.jobs[index].departureMinute)
			}
		}
		for index := range p.jobs {
			if j := &p.jobs[index]; j.isFlexible && !j.result.IsShed && j.departureMinute <= lastMinute {
				candidates = append(candidates, j)
			}
		}
		key := func(j *job) int64 {
			if j.wasShed {
				return j.convertToWh(j.expectedCharge) * 115 / 100
			}
			return j.convertToWh(j.expectedCharge)
		}
		slices.SortStableFunc(candidates, func(a, b *job) int { return cmp.Compare(key(b), key(a)) })
		for _, j := range candidates {
			if missingWh <= 0 {
				break
			}
			j.result.IsShed, added, missingWh = true, append(added, j), missingWh-j.convertToWh(j.expectedCharge)*100/P.Cover
		}
		previous := count
		if count, regularCount, missingWh, isShort = p.countShort(); count >= previous {
			for _, j := range added {
				j.result.IsShed = false
			}
			return
		}
	}
}
