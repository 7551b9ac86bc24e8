package verify

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

const (
	readingPathSuffix = "/base-load"
	// readingDuration is how long a limit may rest on a reading, and staleAge how long targets do.
	readingDuration = int64(10 * time.Second)
	staleAge        = int64(9 * time.Second)
	maxWriteDelay   = int64(5 * time.Second)

	defaultOverloadPercent = 30
)

// addMaxBaseLoads sets the worst-case base load of each circuit: its max_base_load_amps,
// or the sum over its children if that is more.
func (d *depot) addMaxBaseLoads(circuits []circuitJSON) {
	for _, circuit := range circuits {
		n := &d.nodes[d.circuitNodes[circuit.ID]]
		n.ownBaseLoadAmps, n.overloadAmps = circuit.MaxBaseLoadAmps, circuit.RatingAmps*defaultOverloadPercent/100
		if circuit.MaxOverloadPercent != nil {
			n.overloadAmps = circuit.RatingAmps * *circuit.MaxOverloadPercent / 100
		}
		d.circuitsChildrenFirst = append(d.circuitsChildrenFirst, d.circuitNodes[circuit.ID])
	}
	slices.SortStableFunc(d.circuitsChildrenFirst, func(a, b int) int { return len(d.nodes[b].path) - len(d.nodes[a].path) })
	d.maxBaseLoad = d.sumBaseLoad(func(int, [phaseCount]int32) *[phaseCount]int32 { return nil })
	for node := range d.nodes {
		d.nodes[node].maxBaseLoadAmps = d.maxBaseLoad[node][0]
	}
}

// subtractBaseLoad returns what a rating or a cap on the node leaves for chargers.
func (n *node) subtractBaseLoad(amps int32) int32 {
	if amps == unsetAmount {
		return amps
	}
	return max(amps-n.maxBaseLoadAmps, 0)
}

// reading is a meter's request that the store has saved or may have saved.
type reading struct {
	call
	depot *depot
	node  int
	amps  [phaseCount]int32
	// worstAmps is set for the reference. It is amps, or the most that two successive readings have shown.
	worstAmps [phaseCount]int32
	// isKnown is set by status 200.
	isKnown bool
}

// getLatestSaveTime allows an unanswered request the time within which a write must end.
func (r *reading) getLatestSaveTime() int64 {
	if r.isKnown {
		return r.replied
	}
	return r.replied + maxWriteDelay
}

func (l *callList) addReading(timing call, path string, request *historypb.Request, f *fleet) error {
	outcome := classifyStatus(request.StatusCode)
	if outcome == outcomeRefused {
		return nil
	}
	depotID, circuitID, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(path, "/v1/depots/"), readingPathSuffix), "/circuits/")
	added := reading{call: timing, depot: f.depotsByID[depotID], isKnown: outcome == outcomeAcknowledged}
	exists := added.depot != nil
	if exists {
		added.node, exists = added.depot.circuitNodes[circuitID]
	}
	if !exists {
		return errors.New("the circuit is not in the history's topology")
	}
	var body struct {
		Amps [phaseCount]float64 `json:"amps"`
	}
	if err := json.Unmarshal(request.Body, &body); err != nil {
		return err
	}
	for phase, amps := range body.Amps {
		added.amps[phase] = int32(math.Ceil(amps))
	}
	l.readings = append(l.readings, added)
	return nil
}

// groupReadings returns each depot's readings in the order in which they were sent.
func groupReadings(files []*eventFile) map[*depot][]reading {
	byDepot := map[*depot][]reading{}
	for _, file := range files {
		for _, calls := range file.calls {
			for _, r := range calls.readings {
				byDepot[r.depot] = append(byDepot[r.depot], r)
			}
		}
	}
	for _, readings := range byDepot {
		slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.sent, b.sent) })
	}
	return byDepot
}

// sumBaseLoad returns the base load of each node. getReading takes a circuit's base load
// without a reading, and returns nil if that applies.
func (d *depot) sumBaseLoad(getReading func(node int, assumed [phaseCount]int32) *[phaseCount]int32) phaseSums {
	baseLoad := make(phaseSums, len(d.nodes))
	for _, node := range d.circuitsChildrenFirst {
		for phase := range phaseCount {
			baseLoad[node][phase] = max(baseLoad[node][phase], d.nodes[node].ownBaseLoadAmps)
		}
		if amps := getReading(node, baseLoad[node]); amps != nil {
			baseLoad[node] = *amps
		}
		if path := d.nodes[node].path; len(path) > 1 {
			for phase, amps := range baseLoad[node] {
				baseLoad[path[1]][phase] += amps
			}
		}
	}
	return baseLoad
}

// baseLoadChange has the base load of a depot from time on.
type baseLoadChange struct {
	time     int64
	baseLoad phaseSums
	// worstBaseLoad is set for the reference. It applies if no further reading arrives.
	worstBaseLoad phaseSums
	// reading is nil if the cause is the end of one.
	reading *reading
}

// listBaseLoadChanges calls getReading at each of the times, with the readings that were sent by then.
func (c *depotChecker) listBaseLoadChanges(changes []baseLoadChange, getReading func(recent []reading, node int, now int64, assumed [phaseCount]int32) *[phaseCount]int32) []baseLoadChange {
	slices.SortStableFunc(changes, func(a, b baseLoadChange) int { return cmp.Compare(a.time, b.time) })
	for i := range changes {
		now := changes[i].time
		recent := c.readings[countReadingsSentBy(c.readings, now-2*leaseDuration):countReadingsSentBy(c.readings, now+c.clocks.errorBound)]
		changes[i].baseLoad = c.depot.sumBaseLoad(func(node int, assumed [phaseCount]int32) *[phaseCount]int32 {
			return getReading(recent, node, now, assumed)
		})
	}
	return slices.CompactFunc(changes, func(a, b baseLoadChange) bool { return slices.Equal(a.baseLoad, b.baseLoad) })
}

// listLowestBaseLoads returns the least base load on which chargers' limits may rest. A cut-off charger
// delays the cut for a rise, so that is the lowest reading of a lease, but only while any reading is valid.
func (c *depotChecker) listLowestBaseLoads() []baseLoadChange {
	var changes []baseLoadChange
	for i := range c.readings {
		r := &c.readings[i]
		for _, time := range []int64{r.sent - c.clocks.errorBound, c.getReadingEnd(r), r.getLatestSaveTime() + leaseDuration} {
			changes = append(changes, baseLoadChange{time: time})
		}
	}
	return c.listBaseLoadChanges(changes, func(recent []reading, node int, now int64, lowest [phaseCount]int32) *[phaseCount]int32 {
		isValid := false
		for i := range recent {
			if r := &recent[i]; r.node == node && now < r.getLatestSaveTime()+leaseDuration {
				isValid = isValid || now < c.getReadingEnd(r)
				lowest = [...]int32{min(lowest[0], r.amps[0]), min(lowest[1], r.amps[1]), min(lowest[2], r.amps[2])}
			}
		}
		if !isValid {
			return nil
		}
		return &lowest
	})
}

func (c *depotChecker) getReadingEnd(r *reading) int64 {
	return r.getLatestSaveTime() + readingDuration + c.clocks.errorBound
}

// listReferenceBaseLoads follows each circuit's latest acknowledged reading until it is stale,
// and afterwards on the phases where it exceeds the assumed base load.
func (c *depotChecker) listReferenceBaseLoads() []baseLoadChange {
	var changes []baseLoadChange
	for i := range c.readings {
		if r := &c.readings[i]; r.isKnown {
			changes = append(changes, baseLoadChange{time: r.replied, reading: r}, baseLoadChange{time: r.replied + staleAge})
		}
	}
	knownByNode := c.groupKnownReadings()
	sumAt := func(now int64, mayBeValid bool) phaseSums {
		return c.depot.sumBaseLoad(func(node int, assumed [phaseCount]int32) *[phaseCount]int32 {
			known := knownByNode[node]
			for _, r := range slices.Backward(known[:countReadingsSentBy(known, now)]) {
				if now >= r.replied && now < r.replied+staleAge && mayBeValid {
					return &r.amps
				} else if now >= r.replied {
					return &[...]int32{max(assumed[0], r.worstAmps[0]), max(assumed[1], r.worstAmps[1]), max(assumed[2], r.worstAmps[2])}
				}
			}
			return nil
		})
	}
	slices.SortStableFunc(changes, func(a, b baseLoadChange) int { return cmp.Compare(a.time, b.time) })
	for i := range changes {
		changes[i].baseLoad, changes[i].worstBaseLoad = sumAt(changes[i].time, true), sumAt(changes[i].time, false)
	}
	return slices.CompactFunc(changes, func(a, b baseLoadChange) bool {
		return slices.Equal(a.baseLoad, b.baseLoad) && slices.Equal(a.worstBaseLoad, b.worstBaseLoad)
	})
}

// groupKnownReadings returns the acknowledged readings by node, with their worstAmps.
func (c *depotChecker) groupKnownReadings() map[int][]reading {
	knownByNode, observedByNode := map[int][]reading{}, map[int][phaseCount]int32{}
	for _, r := range c.readings {
		if !r.isKnown {
			continue
		}
		known, observed := knownByNode[r.node], observedByNode[r.node]
		for phase, amps := range r.amps {
			if len(known) > 0 {
				observed[phase] = max(observed[phase], min(amps, known[len(known)-1].amps[phase]))
			}
			r.worstAmps[phase] = max(amps, observed[phase])
		}
		knownByNode[r.node], observedByNode[r.node] = append(known, r), observed
	}
	return knownByNode
}

func countReadingsSentBy(readings []reading, now int64) int {
	return sort.Search(len(readings), func(i int) bool { return readings[i].sent > now })
}

// listUnknownReadings returns the times at which a reading without an answer may be in force.
func (c *depotChecker) listUnknownReadings() (intervals []interval) {
	for i, r := range c.readings {
		if r.isKnown {
			continue
		}
		end := c.getReadingEnd(&r)
		isLater := func(other reading) bool { return other.node == r.node && other.isKnown && other.sent > r.replied }
		if index := slices.IndexFunc(c.readings[i:], isLater); index >= 0 {
			end = min(end, c.readings[i+index].replied)
		}
		intervals = append(intervals, interval{r.sent, end})
	}
	return intervals
}

// replaceBaseLoad changes sums that hold the base load less its maximum, beside the chargers' currents.
// Such sums compare with the caps that subtractBaseLoad returns.
func (s phaseSums) replaceBaseLoad(previous, next phaseSums) {
	for node := range s {
		for phase := range phaseCount {
			s[node][phase] += next[node][phase] - previous[node][phase]
		}
	}
}

// advanceTo applies the changes of the base load and the starts of enforcements before now.
func (c *capChecker) advanceTo(now int64) {
	for ; len(c.baseLoads) > 0 && c.baseLoads[0].time < now; c.baseLoads = c.baseLoads[1:] {
		change := c.baseLoads[0]
		c.startEnforcements(change.time)
		c.sums.replaceBaseLoad(c.baseLoad, change.baseLoad)
		previous := c.baseLoad
		c.baseLoad = change.baseLoad
		for node := range c.depot.nodes {
			if previous[node] != c.baseLoad[node] && change.time < c.run.span.end {
				c.checkBaseLoad(node, change.time)
			}
		}
	}
	c.startEnforcements(now)
}

func (c *capChecker) checkBaseLoad(node int, now int64) {
	n, sum := &c.depot.nodes[node], c.sums.getHighest(node)
	if c.countCheck(checkBaseLoads, sum > n.subtractBaseLoad(n.ratingAmps)) {
		c.addViolation(checkBaseLoads, now, "%s has an exposure %d A above its rating of %d A, beside a base load of at least %v A by phase",
			c.depot.formatNode(node), sum-n.subtractBaseLoad(n.ratingAmps), n.ratingAmps, c.baseLoad[node])
	}
	for _, e := range c.enforcedByNode[node] {
		if now < e.end {
			c.checkEnforcement(e, now, sum)
		}
	}
}

// applyBaseLoads applies the changes of the base load up to until.
func (r *referenceReplay) applyBaseLoads(until int64) {
	for ; len(r.baseLoads) > 0 && r.baseLoads[0].time <= min(until, r.run.span.end); r.baseLoads = r.baseLoads[1:] {
		next := r.baseLoads[0]
		var cause *change
		if next.reading != nil {
			cause = &change{start: next.reading.sent, isReading: true}
			r.changes = append(r.changes, cause)
		}
		r.cutTracker.activeSums.replaceBaseLoad(r.allocator.baseLoad, next.baseLoad)
		for history := range r.cutTracker.pending {
			r.cutTracker.endCuts(history, next.time)
		}
		r.allocator.baseLoad, r.allocator.worstBaseLoad = next.baseLoad, next.worstBaseLoad
		r.updateTargets(next.time, cause)
	}
}

// computeTargets sets targets from the current rules, demands and base load. While a reading leaves more
// than the worst case, OCPP chargers and those that must settle get at most their targets without it.
func (a *allocator) computeTargets() {
	clear(a.isBounded)
	if d := a.depot; slices.ContainsFunc(d.chargers, (*charger).followsSlowly) && a.exceedsWorstCase() {
		a.allocate(a.worstBaseLoad)
		copy(a.worstCaseAmps, a.targets)
		for _, c := range d.chargers {
			a.isBounded[c.index] = c.followsSlowly()
		}
	}
	a.allocate(a.baseLoad)
}

func (c *charger) followsSlowly() bool { return c.ocpp != nil || c.settle > 0 }

func (a *allocator) exceedsWorstCase() bool {
	for _, node := range a.depot.circuitsChildrenFirst {
		for phase, amps := range a.baseLoad[node] {
			if amps < min(a.worstBaseLoad[node][phase], a.rules.grossCapAmps[node]) {
				return true
			}
		}
	}
	return false
}

// getOverloadHeadroom returns what the charger may add before a circuit would exceed its max_overload_percent in the worst case.
func (a *allocator) getOverloadHeadroom(c *charger, node int) int32 {
	n, headroom := &a.depot.nodes[node], int32(unsetAmount)
	for _, phase := range c.phases {
		chargerAmps := a.loads[node][phase] - a.allocatedBaseLoad[node][phase]
		headroom = min(headroom, n.ratingAmps+n.overloadAmps-a.worstBaseLoad[node][phase]-chargerAmps)
	}
	return headroom
}
