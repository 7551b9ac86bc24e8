package offline

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// A vehicle without a share displaces one with a share only if it is ahead by holderLeadWh, or by
	// one in holderLeadDivisor of the plan's ranks. They would otherwise take turns every few minutes.
	holderLeadWh      = 10_000
	holderLeadDivisor = 4
	// firstRankStep is the energy step by which the allocator sorts the first rank. No session has as much energy.
	firstRankStep = 1 << 20
)

// standbyAmps are the sizes of an idle charger's share above its minimum. They are few, so that it is lowered only a few times while a depot fills.
var standbyAmps = [...]unit.Amps{8, 10, 13, 16, 20, 25, 32, 40, 50, 63, 80, 100, 125, 160, 200, 250, 315, 400, 500, 630, 800, 1000}

// divide sets result to the division of capacity in which no share exceeds d.upperAmps. held has the present shares.
// standbyRoom is nil, or bounds what the idle chargers' shares add to their BaseAmps. It is modified.
func (d *Divider) divide(capacity, standbyRoom layout.Counters, held, result []unit.Amps) {
	rankCount := 0
	for index := range d.Members {
		rankCount = max(rankCount, d.Members[index].Rank)
	}
	for index := range d.Members {
		m := &d.Members[index]
		d.fixed[index], d.demands[index] = 0, allocator.Demand{}
		d.limits.Chargers[index] = policy.Charger{CapAmps: d.upperAmps[index], Priority: m.Priority, FloorAmps: m.NeededAmps}
		switch {
		case m.Role == Plugged && d.upperAmps[index] > 0:
			d.fixed[index] = allocator.NotFixed
			d.demands[index] = allocator.Demand{MinAmps: m.MinAmps, MaxAmps: d.upperAmps[index], EnergyWh: m.getOrder(held[index] > 0, rankCount)}
		case m.Role == Idle && d.layout.ReserveStandby && m.BaseAmps > 0:
			d.fixed[index] = allocator.NotFixed
		}
	}
	d.limits.Caps = capacity
	d.allocator.Allocate(&d.limits, d.demands, d.fixed, result)
	d.subtractShares(d.free, capacity, result)
	d.fillStandby(d.free, standbyRoom, held, result)
}

// getOrder returns the energy by which the allocator admits the vehicle in its turn.
func (m *Member) getOrder(holdsShare bool, rankCount int) int64 {
	switch {
	case m.Rank == 0 && holdsShare:
		return m.EnergyWh
	case m.Rank == 0:
		return m.EnergyWh + holderLeadWh
	case holdsShare:
		return int64(firstRankStep+m.Rank) * allocator.EnergyStepWh
	}
	return int64(firstRankStep+m.Rank+rankCount/holderLeadDivisor) * allocator.EnergyStepWh
}

// fillStandby raises the idle chargers' entries of result up to d.upperAmps, and takes that current
// from capacity and standbyRoom. Either may be nil. Those that hold more already come first, so that few change.
func (d *Divider) fillStandby(capacity, standbyRoom layout.Counters, held, result []unit.Amps) {
	d.idle = d.idle[:0]
	highestAmps := unit.Amps(0)
	for index := range d.Members {
		if m := &d.Members[index]; m.Role == Idle && d.upperAmps[index] >= max(m.MinAmps, 1) {
			d.idle, highestAmps = append(d.idle, index), max(highestAmps, d.upperAmps[index])
		}
	}
	slices.SortFunc(d.idle, func(a, b int) int {
		// The conversion sorts 0, for no arrival, last.
		return cmp.Or(cmp.Compare(uint64(d.Members[a].ArrivesAt-1), uint64(d.Members[b].ArrivesAt-1)), cmp.Compare(held[b], held[a]), a-b)
	})
	raise := func(index int, amps unit.Amps) {
		m, config := &d.Members[index], &d.layout.Chargers[index]
		amps = min(max(amps, m.MinAmps), d.upperAmps[index])
		addedAmps, addedStandbyAmps := amps-result[index], max(amps, m.BaseAmps)-max(result[index], m.BaseAmps)
		if addedAmps <= 0 || capacity != nil && d.getLowest(capacity, index) < addedAmps ||
			standbyRoom != nil && addedStandbyAmps > 0 && d.getLowest(standbyRoom, index) < addedStandbyAmps {
			return
		}
		if result[index] = amps; capacity != nil {
			capacity.Add(config, -addedAmps)
		}
		if standbyRoom != nil {
			standbyRoom.Add(config, -addedStandbyAmps)
		}
	}
	for _, index := range d.idle {
		if m := &d.Members[index]; m.ArrivesAt != 0 {
			raise(index, 0)
			raise(index, m.NeededAmps)
		}
	}
	for _, index := range d.idle {
		raise(index, 0)
	}
	for _, amps := range standbyAmps {
		for _, index := range d.idle {
			raise(index, amps)
		}
		if amps >= highestAmps {
			return
		}
	}
}

// Fit lowers the level's shares to its capacity and its chargers' caps, and to previous unless that is nil.
func (d *Divider) Fit(level *Level, previous []unit.Amps) {
	for index := range d.Members {
		if m := &d.Members[index]; m.Role != Excluded {
			if amps := level.clampShare(index, level.Shares[index], previous); amps < level.Shares[index] {
				level.Shares[index] = m.roundToMinimum(amps)
			}
		}
	}
	if d.subtractShares(d.free, level.Capacity, level.Shares); !slices.ContainsFunc(d.free, func(amps unit.Amps) bool { return amps < 0 }) {
		return
	}
	copy(d.upperAmps, level.Shares)
	d.divide(level.Capacity, nil, level.Shares, level.ideal)
	for index := range d.Members {
		if d.Members[index].Role != Excluded {
			level.Shares[index] = level.ideal[index]
		}
	}
}

func (l *Level) clampShare(index int, amps unit.Amps, previous []unit.Amps) unit.Amps {
	if l.ChargerCaps != nil {
		amps = min(amps, l.ChargerCaps[index])
	}
	if previous != nil {
		amps = min(amps, previous[index])
	}
	return amps
}

func (m *Member) roundToMinimum(amps unit.Amps) unit.Amps {
	if amps < m.MinAmps {
		return 0
	}
	return amps
}

// FitMaximums gives each member its MaxAmps, unless those exceed the level's capacity, which is then divided. It needs no Budget.
func (d *Divider) FitMaximums(level *Level) {
	for index := range d.Members {
		d.upperAmps[index] = d.Members[index].MaxAmps
	}
	copy(level.ideal, d.upperAmps)
	if d.subtractShares(d.free, level.Capacity, level.ideal); slices.Min(d.free) < 0 {
		d.divide(level.Capacity, nil, level.Shares, level.ideal)
	}
	copy(level.Shares, level.ideal)
}
