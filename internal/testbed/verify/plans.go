package verify

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// A plan's ranks and ceilings count as operator rules. The verifier takes those from the owner, but
// itself keeps a vehicle at its floor and, without a site node, its fallback, and one without a rank at its equal share.

// directive is what a plan says of one charger. A rank of 0 means equal sharing.
type directive struct {
	rank, usableAmps, protectedAmps, steadyAmps, ceilingAmps int32
}

// orderChange is an owner's change of its directives.
type orderChange struct {
	time  int64
	epoch uint64
	// Without replacesAll, the other chargers keep theirs.
	replacesAll bool
	chargers    []int
	directives  []directive
}

func (l *fileLoader) addOrder(unixNanos int64, order *historypb.Order) error {
	d := l.fleet.depotsByID[order.DepotId]
	if d == nil || !l.shard.containsDepot(d.index) { // A depot without chargers has no other events either.
		return nil
	}
	change := orderChange{time: unixNanos, epoch: order.Epoch, replacesAll: order.ReplacesAll}
	for _, entry := range order.Directives {
		c := l.fleet.chargersByID[entry.ChargerId]
		if c == nil || c.depot != d {
			return fmt.Errorf("charger_id %q of an order is not in depot %s", entry.ChargerId, d.id)
		}
		change.chargers = append(change.chargers, c.index)
		change.directives = append(change.directives, directive{entry.Rank, entry.UsableAmps, entry.ProtectedAmps, entry.SteadyAmps, min(entry.CeilingAmps, unsetAmount)})
	}
	if l.file.orders == nil {
		l.file.orders = map[*depot][]orderChange{}
	}
	l.file.orders[d] = append(l.file.orders[d], change)
	return nil
}

// listOrders returns the changes of all owners in time order, or nil if none has had a plan.
func (c *depotChecker) listOrders() (changes []orderChange) {
	for _, file := range c.files {
		for _, change := range file.orders[c.depot] {
			change.time = c.clocks.convertTime(file.host, change.time)
			changes = append(changes, change)
		}
	}
	if !slices.ContainsFunc(changes, func(change orderChange) bool { return len(change.chargers) > 0 }) {
		return nil
	}
	slices.SortStableFunc(changes, func(a, b orderChange) int { return cmp.Compare(a.time, b.time) })
	return changes
}

// applyOrder ignores a deposed owner.
func (s *ruleSet) applyOrder(change *orderChange) {
	if change.epoch < s.orderEpoch {
		return
	}
	if s.orderEpoch = change.epoch; change.replacesAll || s.directives == nil {
		s.directives = make([]directive, len(s.depot.chargers))
	}
	for position, index := range change.chargers {
		s.directives[index] = change.directives[position]
	}
}

// applyOrders applies the changes up to until.
func (r *referenceReplay) applyOrders(until int64) {
	for ; len(r.orders) > 0 && r.orders[0].time <= until; r.orders = r.orders[1:] {
		now := r.orders[0].time
		r.advanceTimers(now)
		r.rules.applyOrder(&r.orders[0])
		cause := &change{start: now, isPlan: true}
		r.changes = append(r.changes, cause)
		r.updateTargets(now, cause)
		r.slow.updateTargets(now)
	}
}

// planned is the floor and the cap that the directives amount to for one charger.
type planned struct {
	floorAmps, capAmps int32
}

func (a *allocator) isVehicle(c *charger) bool {
	return !a.demands[c.index].isFixed && a.demands[c.index].maxAmps > 0
}

func (a *allocator) getLowerAmps(c *charger) int32 {
	return max(c.minAmps, a.demands[c.index].minAmps)
}

func (c *charger) getProtectedFallback() int32 {
	if c.depot.hasSite {
		return 0
	}
	return c.fallbackAmps
}

// getFloor is the operator's. Beside a plan, a slow charger also keeps its worst-case target.
func (a *allocator) getFloor(c *charger) int32 {
	switch {
	case a.planned != nil:
		return a.planned[c.index].floorAmps
	case a.isBounded[c.index] && a.rules.directives != nil && a.rules.directives[c.index].rank > 0:
		return max(a.rules.floorAmps[c.index], a.worstCaseAmps[c.index])
	}
	return a.rules.floorAmps[c.index]
}

// allocate follows docs/planning.md.
func (a *allocator) allocate(baseLoad phaseSums) {
	a.planned = nil
	if a.shareEqually(baseLoad); !slices.ContainsFunc(a.rules.directives, func(d directive) bool { return d.rank > 0 }) {
		return
	}
	equalShares := a.listEqualShares(baseLoad)
	limits, protectedAmps := make([]planned, len(a.targets)), make([]int32, len(a.targets))
	var vehicles []*charger
	a.assignFixedLoads(baseLoad)
	for _, c := range a.depot.chargers {
		d := a.rules.directives[c.index]
		switch limits[c.index].capAmps = unsetAmount; {
		case a.demands[c.index].isFixed:
		case !a.isVehicle(c):
			if a.depot.reserveStandby {
				a.assignAmps(c, equalShares[c.index])
			}
		case d.rank == 0:
			vehicles = append(vehicles, c)
			a.assignAmps(c, equalShares[c.index])
		default:
			if protectedAmps[c.index] = max(d.protectedAmps, c.getProtectedFallback(), a.getFloor(c)); protectedAmps[c.index] > 0 {
				protectedAmps[c.index] = max(protectedAmps[c.index], a.getLowerAmps(c))
			}
			if a.rules.priorities[c.index] <= 0 {
				limits[c.index].capAmps = max(d.ceilingAmps, protectedAmps[c.index])
			}
			vehicles = append(vehicles, c)
			a.assignAmps(c, min(equalShares[c.index], protectedAmps[c.index]))
		}
	}
	a.planned = limits
	a.serveInOrder(vehicles, protectedAmps)
	for _, c := range vehicles {
		if limits[c.index].floorAmps = a.targets[c.index]; a.targets[c.index] == 0 {
			limits[c.index].capAmps = 0
		}
	}
	a.shareEqually(baseLoad)
}

// listEqualShares follows shareEqually. A ranked vehicle's wait for its next increase adds nothing to the share of one without a rank.
func (a *allocator) listEqualShares(baseLoad phaseSums) []int32 {
	shares, paced := slices.Clone(a.targets), slices.Clone(a.demands)
	for index, input := range paced {
		if a.rules.directives[index].rank > 0 && input.maxAmps > 0 {
			a.demands[index].maxAmps = max(input.maxAmps, input.unpacedAmps)
		}
	}
	if !slices.Equal(paced, a.demands) {
		a.shareEqually(baseLoad)
		copy(a.demands, paced)
	}
	for index := range shares {
		if a.rules.directives[index].rank == 0 && paced[index].maxAmps > 0 {
			shares[index] = min(shares[index], a.targets[index])
		}
	}
	return shares
}

// serveInOrder gives, within each priority, the minimums of the protected currents, those currents, then each rank its steady current, then each its usable current, and then the others what is left.
func (a *allocator) serveInOrder(vehicles []*charger, protectedAmps []int32) {
	type turn struct {
		*charger
		stage, amps int32
	}
	turns := make([]turn, 0, 2*len(vehicles))
	for _, c := range vehicles {
		if d := a.rules.directives[c.index]; d.rank > 0 {
			if d.steadyAmps > 0 {
				turns = append(turns, turn{c, 1, max(d.steadyAmps, a.getLowerAmps(c))})
			}
			turns = append(turns, turn{c, -1, min(protectedAmps[c.index], a.getLowerAmps(c))})
			turns = append(turns, turn{c, 0, protectedAmps[c.index]}, turn{c, 2, max(d.usableAmps, a.getLowerAmps(c))})
		} else {
			turns = append(turns, turn{c, 3, unsetAmount})
		}
	}
	priorities, directives := a.rules.priorities, a.rules.directives
	slices.SortFunc(turns, func(x, y turn) int {
		return int(cmp.Or(priorities[y.index]-priorities[x.index], x.stage-y.stage, directives[x.index].rank-directives[y.index].rank, int32(x.index-y.index)))
	})
	for _, t := range turns {
		heldAmps := a.targets[t.index]
		amps := min(t.amps, max(a.demands[t.index].maxAmps, t.minAmps), heldAmps+a.getHeadroom(t.charger))
		if amps > heldAmps && amps >= a.getLowerAmps(t.charger) {
			a.assignAmps(t.charger, amps-heldAmps)
		}
	}
}

// plannedSeries has the directives of one charger over time, from any owner.
type plannedSeries struct {
	ranks, protectedAmps series
	// isDeferred is 1 while the ceiling is 0 A.
	isDeferred series
}

func (c *stopChecker) recordOrders(changes []orderChange) {
	c.plans = make([]plannedSeries, len(c.chargers))
	record := func(index int, d directive, now int64) {
		s, isDeferred := &c.plans[index], int32(0)
		if d.rank > 0 && d.ceilingAmps == 0 {
			isDeferred = 1
		}
		s.ranks.setValue(now, d.rank)
		s.protectedAmps.setValue(now, d.protectedAmps)
		s.isDeferred.setValue(now, isDeferred)
	}
	for _, change := range changes {
		for index := range c.plans {
			if change.replacesAll && !slices.Contains(change.chargers, index) {
				record(index, directive{}, change.time)
			}
		}
		for position, index := range change.chargers {
			record(index, change.directives[position], change.time)
		}
	}
}

// getYieldingRank returns the charger's last rank in the interval, or 0 if no plan may pause it.
func (c *stopChecker) getYieldingRank(stopped *charger, recent interval) int32 {
	if floorAmps, _ := c.floors[stopped.index].getRange(recent); floorAmps > 0 || stopped.fallbackAmps > 0 {
		return 0
	}
	_, rank := c.plans[stopped.index].ranks.getRange(recent)
	return rank
}

// mayBeDeferred reports whether an objective may have paused the charger.
func (c *stopChecker) mayBeDeferred(stopped *charger, recent interval) bool {
	_, isDeferred := c.plans[stopped.index].isDeferred.getRange(recent)
	priority, _ := c.priorities[stopped.index].getRange(recent)
	return isDeferred > 0 && priority <= 0 && c.getYieldingRank(stopped, recent) > 0
}

// getPlannedLoad returns the most that a plan gives another charger before it admits the stopped one.
func (c *stopChecker) getPlannedLoad(stopped *charger, index int, recent interval) (amps int32) {
	rank, other := c.getYieldingRank(stopped, recent), c.depot.chargers[index]
	if rank == 0 || other == stopped {
		return 0
	}
	_, protectedAmps := c.plans[index].protectedAmps.getRange(recent)
	firstRank, _ := c.plans[index].ranks.getRange(recent)
	_, otherPriority := c.priorities[index].getRange(recent)
	priority, _ := c.priorities[stopped.index].getRange(recent)
	for _, s := range c.chargers[index].listStates(recent) {
		switch {
		case s.demandMaxAmps == 0 && !c.depot.reserveStandby:
		case s.demandMaxAmps > 0 && (firstRank < rank || otherPriority > priority):
			amps = max(amps, min(s.demandMaxAmps, c.depot.nodes[index].ratingAmps))
		default:
			amps = max(amps, protectedAmps, other.fallbackAmps)
		}
	}
	return amps
}
