package main

import (
	"fmt"
	"slices"
)

// circuitID names a circuit in the fleet.
type circuitID struct{ depot, circuit string }

// capChecker checks P1. A sum can rise only when a grant arrives, and a bound can
// fall only when a response reports that it holds, so it checks at those events.
type capChecker struct {
	*deviceChecker
	// sentIndex is that of the newest topology that has been sent.
	sentIndex int
	// reportedIndexes holds the index of the newest topology whose rating an owner has reported as met.
	reportedIndexes map[circuitID]int
	// latestWrites holds the write that was last sent for each rule.
	latestWrites map[string]*write
	// enforcedCaps holds each rule from its "enforced" report until its next write is sent.
	enforcedCaps map[string]enforcedCap

	enforcedCount, saturatedCount int
}

type enforcedCap struct {
	*rule
	// topologyIndex is that of the newest topology that was acknowledged when the rule was sent.
	topologyIndex int
}

func newCapChecker(c *deviceChecker) *capChecker {
	return &capChecker{deviceChecker: c, reportedIndexes: map[circuitID]int{}, latestWrites: map[string]*write{}, enforcedCaps: map[string]enforcedCap{}}
}

func (c *capChecker) handleRequest(x *exchange) {
	w := c.writes[x.IdempotencyKey]
	if w == nil || w.exchange != x || w.version == 0 {
		return
	}
	if w.Topology != nil {
		c.sentIndex = c.findTopologyIndex(w.version)
	}
	for id := range w.listChanges() {
		c.latestWrites[id] = w
		delete(c.enforcedCaps, id)
	}
}

func (c *capChecker) handleResponse(x *exchange) {
	if w := c.latestWrites[x.RuleID]; x.response.Status == "enforced" && w != nil && w.version == x.response.Version {
		c.enforcedCount++
		c.enforcedCaps[x.RuleID] = enforcedCap{w.listChanges()[x.RuleID], c.findTopologyIndex(w.floor)}
		for id := range c.devicesByDepot {
			c.checkDepot(id)
		}
	}
	if x.Kind == kindDepotStatus && x.response.isSuccess() {
		for _, status := range x.response.Circuits {
			if id := (circuitID{x.response.DepotID, status.ID}); status.ExposureAmps <= status.RatingAmps {
				c.reportedIndexes[id] = max(c.reportedIndexes[id], c.findTopologyIndex(x.response.RuleVersion))
			}
		}
		c.checkDepot(x.response.DepotID)
	}
}

// getRatingBound returns the highest rating that a circuit may have, or may still be
// drawing under, from the topology at firstIndex on.
func (c *capChecker) getRatingBound(id circuitID, firstIndex int) (amps int32) {
	for _, t := range c.topologies[min(firstIndex, c.sentIndex) : c.sentIndex+1] {
		amps = max(amps, t.depots[id.depot].findCircuit(id.circuit).RatingAmps)
	}
	return amps
}

func (c *capChecker) checkDepot(depotID string) {
	d := c.topologies[0].depots[depotID]
	var caps []enforcedCap
	for _, enforced := range c.enforcedCaps {
		if enforced.Scope.Charger != "" || enforced.Scope.getCircuit(d) != "" {
			caps = append(caps, enforced)
		}
	}
	sums := c.sumExposures(depotID, caps)
	for circuitIndex, circuit := range allCircuits {
		id, amps := circuitID{depotID, circuit}, slices.Max(sums[circuitIndex][:])
		ratingAmps := c.getRatingBound(id, c.reportedIndexes[id])
		c.require(amps <= ratingAmps, checkRating, c.now, "%v has %d A on a rating of %d A", id, amps, ratingAmps)
		if amps == ratingAmps {
			c.saturatedCount++
		}
		for _, enforced := range caps {
			if enforced.Scope.getCircuit(d) == circuit && enforced.ChargerMaxAmps == nil {
				// A percentage follows the rating, so it is only as certain as the rating is.
				capAmps := min(ratingAmps, enforced.getCapAmps(c.getRatingBound(id, enforced.topologyIndex)))
				if enforced.MaxAmps != nil {
					capAmps = *enforced.MaxAmps
				}
				c.require(amps <= capAmps, checkEnforcedCap, c.now, "%v has %d A, and %s version %d enforced %d A", id, amps, enforced.ID, enforced.Version, capAmps)
			}
		}
	}
}

// sumExposures returns the exposure by index in allCircuits and by phase, and checks the caps on single chargers.
func (c *capChecker) sumExposures(depotID string, caps []enforcedCap) [][3]int32 {
	sums, exposures := make([][3]int32, len(allCircuits)), make([][3]int32, len(allCircuits))
	for s := range c.devicesByDepot[depotID] {
		clear(exposures)
		s.visitLeases(c.now, func(p *position, amps int32) {
			if p.depot.ID != depotID {
				return
			}
			for _, key := range p.conductors {
				exposure := &exposures[slices.Index(allCircuits, key.circuit)][key.phase-1]
				*exposure = max(*exposure, amps)
			}
			c.checkChargerCaps(p, amps, caps)
		})
		for index := range sums {
			for phase, amps := range exposures[index] {
				sums[index][phase] += amps
			}
		}
	}
	return sums
}

func (c *capChecker) checkChargerCaps(p *position, amps int32, caps []enforcedCap) {
	for _, enforced := range caps {
		if (enforced.Scope.Charger != "" || enforced.ChargerMaxAmps != nil) && enforced.Scope.coversCharger(p.depot, p.charger) {
			capAmps := enforced.getChargerCapAmps(p.charger.MaxAmps)
			c.require(amps <= capAmps, checkEnforcedCap, c.now, "%s has %d A, and %s version %d enforced %d A", p.charger.ID, amps, enforced.ID, enforced.Version, capAmps)
		}
	}
}

func (c *capChecker) addNote() {
	c.notes = append(c.notes, fmt.Sprintf("%d reports of an enforced cap; a circuit was exactly at its rating in %d evaluations", c.enforcedCount, c.saturatedCount))
}
