package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// maxBlockersPerCharger keeps a depot's report linear in its size.
const maxBlockersPerCharger = 20

// explainer finds out why chargers have the targets and limits that they have.
type explainer struct {
	*Reconciler
	now      time.Duration
	circuits []*wire.CircuitReport
	// spare is what the vehicles' targets and the fixed loads leave of the caps.
	spare    layout.Counters
	blockers map[int][]*wire.Blocker // By circuit.
}

func (r *Reconciler) newExplainer(now time.Duration, circuits []*wire.CircuitReport) *explainer {
	spare := slices.Clone(r.policy.Caps)
	for index := range r.chargers {
		switch {
		case !r.chargers[index].isResponsive:
			spare.Add(&r.layout.Chargers[index], -r.ledger.GetExposure(index))
		case r.demands[index].MaxAmps > 0 || r.layout.ReserveStandby:
			spare.Add(&r.layout.Chargers[index], -r.targets[index])
		}
	}
	return &explainer{r, now, circuits, spare, map[int][]*wire.Blocker{}}
}

func (e *explainer) findConstraint(index int) *wire.Constraint {
	config, demand, targetAmps := &e.layout.Chargers[index], &e.demands[index], e.targets[index]
	capAmps := e.policy.Chargers[index].CapAmps
	upperAmps := min(capAmps, demand.MaxAmps)
	switch {
	case config.Draining:
		return &wire.Constraint{Kind: "draining"}
	case !e.chargers[index].isResponsive && (targetAmps < e.shares[index] || demand.MaxAmps == 0):
		return &wire.Constraint{Kind: "unresponsive", Amps: e.ledger.GetExposure(index)}
	case demand.MaxAmps == 0:
		return &wire.Constraint{Kind: "idle", Amps: config.FallbackAmps}
	case targetAmps < upperAmps && upperAmps >= max(config.MinAmps, demand.MinAmps):
		circuit := e.circuits[e.findTightestCircuit(index, func(counter int32) int32 { return e.spare[counter] })]
		return &wire.Constraint{Kind: "circuit", Amps: circuit.CapAmps, CircuitId: circuit.Id, RuleId: circuit.CapRuleId}
	case demand.MaxAmps < capAmps:
		return &wire.Constraint{Kind: "vehicle", Amps: demand.MaxAmps}
	case capAmps < config.MaxAmps:
		return &wire.Constraint{Kind: "charger_rule", Amps: capAmps, RuleId: e.policy.FindChargerCapRule(index)}
	default:
		return &wire.Constraint{Kind: "charger", Amps: capAmps}
	}
}

func (e *explainer) findPendingIncrease(index int) *wire.PendingIncrease {
	neededAmps := e.targets[index] - e.ledger.GetExposure(index)
	switch {
	case neededAmps <= 0:
		return nil
	case !e.chargers[index].isFenced || !e.chargers[index].isConnected:
		return &wire.PendingIncrease{WaitingFor: "charger"}
	case e.writer.usable[index].limitAmps < e.targets[index] || e.unanchored.contains[index]:
		return &wire.PendingIncrease{WaitingFor: "store"}
	}
	circuit := e.findTightestCircuit(index, func(counter int32) int32 { return e.policy.Caps[counter] - e.ledger.Sums[counter] })
	blockers, isKnown := e.blockers[circuit]
	if !isKnown {
		blockers = e.findBlockers(e.now, e.layout.Circuits[circuit].Chargers, func(other int) int32 {
			if !e.chargers[other].isResponsive {
				return e.ledger.GetExposure(other) // The targets already leave room for it.
			}
			return e.targets[other]
		})
		blockers = blockers[:min(len(blockers), maxBlockersPerCharger)]
		e.blockers[circuit] = blockers
	}
	return &wire.PendingIncrease{WaitingFor: "cuts", CircuitId: e.layout.Circuits[circuit].ID, Blockers: blockers}
}

// findTightestCircuit returns the charger's ancestor with the least free
// current, and the innermost of those.
func (e *explainer) findTightestCircuit(index int, getFreeAmps func(counter int32) int32) int {
	return e.layout.GetCircuit(slices.MinFunc(e.layout.Chargers[index].Counters, func(a, b int32) int {
		return int(getFreeAmps(a) - getFreeAmps(b))
	}))
}
