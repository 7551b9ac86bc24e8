package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// convergenceChecker checks P4 in the healthy phase, which has one topology. A change has
// converged in a depot once every charger of the depot holds its target for the current
// inputs. That is stricter than P4, which covers only the affected chargers.
type convergenceChecker struct {
	*deviceChecker
	topology  *topology
	isHealthy bool
	rules     map[string]ruleState
	demands   map[string]demand
	// targets holds each depot's targets, and changeTimes the start of its unconverged changes.
	targets     map[string]map[string]int32
	changeTimes map[string][]time.Duration
	latencies   []time.Duration
}

func newConvergenceChecker(c *deviceChecker) *convergenceChecker {
	return &convergenceChecker{
		deviceChecker: c, topology: c.topologies[len(c.topologies)-1],
		rules: map[string]ruleState{}, demands: map[string]demand{},
		targets: map[string]map[string]int32{}, changeTimes: map[string][]time.Duration{},
	}
}

func (c *convergenceChecker) handleEvent(e *event) {
	switch {
	case e.Marker == markerHealthy:
		c.isHealthy = true
		for _, d := range c.topology.depots {
			c.updateTargets(d, c.now)
		}
	case e.Marker == markerEnd:
		c.checkEnd()
	case e.Status != nil:
		value := demand{e.Status.DemandMinAmps, e.Status.DemandMaxAmps, e.Status.SessionEnergyWh}
		isChanged := c.demands[e.Device.Charger] != value
		c.demands[e.Device.Charger] = value
		if p := c.topology.positions[e.Device.Charger]; p != nil && isChanged {
			c.updateTargets(p.depot, c.now)
		} else if p != nil {
			c.collectLatencies(p.depot.ID)
		}
	case e.Response != nil && e.Response.isSuccess():
		if w := c.writes[c.exchanges[e.Attempt].IdempotencyKey]; w != nil {
			c.applyWrite(w)
		}
	}
}

func (c *convergenceChecker) applyWrite(w *write) {
	var scopes []scope
	for id, value := range w.listChanges() {
		if previous := c.rules[id]; previous.version < w.version {
			c.rules[id] = ruleState{version: w.version, value: value}
			for _, r := range []*rule{previous.value, value} {
				if r != nil {
					scopes = append(scopes, r.Scope)
				}
			}
		}
	}
	for _, d := range c.topology.depots {
		if slices.ContainsFunc(scopes, func(s scope) bool { return c.isInDepot(s, d) }) {
			c.updateTargets(d, w.sendTime)
		}
	}
}

func (c *convergenceChecker) isInDepot(s scope, d *depot) bool {
	p := c.topology.positions[s.Charger]
	return s.getCircuit(d) != "" || p != nil && p.depot == d
}

func (c *convergenceChecker) updateTargets(d *depot, changeTime time.Duration) {
	if !c.isHealthy {
		return
	}
	var rules []*rule
	for _, state := range c.rules {
		if state.value != nil && c.isInDepot(state.value.Scope, d) {
			rules = append(rules, state.value)
		}
	}
	if targets := computeTargets(d, rules, c.demands); !maps.Equal(targets, c.targets[d.ID]) {
		c.targets[d.ID] = targets
		c.changeTimes[d.ID] = append(c.changeTimes[d.ID], changeTime)
	}
	c.collectLatencies(d.ID)
}

func (c *convergenceChecker) collectLatencies(depotID string) {
	if len(c.changeTimes[depotID]) > 0 && c.describeDivergence(depotID) == "" {
		for _, changeTime := range c.changeTimes[depotID] {
			c.latencies = append(c.latencies, c.now-changeTime)
		}
		delete(c.changeTimes, depotID)
	}
}

// describeDivergence names a charger of the depot that is not at its target, or returns "".
func (c *convergenceChecker) describeDivergence(depotID string) string {
	for id, expected := range c.targets[depotID] {
		var actual int32
		for _, isSpare := range []bool{false, true} {
			if s := c.devices[deviceID{id, isSpare}]; s != nil && s.applied != nil {
				actual += s.applied.getAmps(c.now)
			}
		}
		if actual != expected {
			return fmt.Sprintf("%s in %s has %d A and a target of %d A", id, depotID, actual, expected)
		}
	}
	return ""
}

func (c *convergenceChecker) checkEnd() {
	for id := range c.targets {
		divergence := c.describeDivergence(id)
		c.require(divergence == "", checkConvergence, c.now, "%s", divergence)
	}
	if count := len(c.latencies); count > 0 {
		slices.Sort(c.latencies)
		p99 := c.latencies[count*99/100]
		c.require(p99 <= maxP99Convergence, checkLatency, c.now, "p99 is %v", p99)
		c.notes = append(c.notes, fmt.Sprintf("convergence of %d changes: p50 %v, p99 %v, maximum %v", count, c.latencies[count/2], p99, c.latencies[count-1]))
	}
}
