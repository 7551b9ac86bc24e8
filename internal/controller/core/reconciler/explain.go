package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// maxBlockersPerCharger keeps a depot's report linear in its size.
const maxBlockersPerCharger = 20

// explainer finds out why chargers have the targets and limits that they have.
type explainer struct {
	*Snapshot
	circuits []*wire.CircuitReport
	// spare is what the vehicles' targets and the other chargers' exposures leave of the caps.
	spare    layout.Counters
	blockers map[int][]*wire.Blocker // By circuit.
}

func (s *Snapshot) newExplainer(circuits []*wire.CircuitReport) *explainer {
	spare := slices.Clone(s.policy.Caps)
	for index, l := range s.loads {
		switch {
		case l.condition != prompt:
			spare.Add(&s.layout.Chargers[index], -max(l.exposureAmps, s.chargers[index].targetAmps))
		case s.demands[index].MaxAmps > 0 || s.layout.ReserveStandby:
			spare.Add(&s.layout.Chargers[index], -s.chargers[index].targetAmps)
		}
	}
	return &explainer{s, circuits, spare, map[int][]*wire.Blocker{}}
}

func (e *explainer) findConstraint(index int) *wire.Constraint {
	config, demand, targetAmps := &e.layout.Chargers[index], &e.chargers[index].demand, e.chargers[index].targetAmps
	capAmps, vehicleAmps := e.policy.Chargers[index].CapAmps, demand.GetUpperAmps(config.MinAmps)
	upperAmps, restraint := min(capAmps, vehicleAmps), e.chargers[index].restraint
	switch {
	case config.Draining:
		return &wire.Constraint{Kind: "draining"}
	case e.loads[index].condition == silent && !e.chargers[index].isResponsive:
		return &wire.Constraint{Kind: "unresponsive", Amps: int32(e.loads[index].exposureAmps)}
	case e.loads[index].condition == silent && demand.MaxAmps > 0:
		return &wire.Constraint{Kind: "uncontrolled", Amps: int32(e.loads[index].exposureAmps)}
	case restraint.Kind != "" && targetAmps >= restraint.Amps && restraint.Amps < min(upperAmps, demand.MaxAmps):
		return &wire.Constraint{Kind: restraint.Kind, Amps: int32(restraint.Amps), RemainingMs: restraint.Remaining.Milliseconds()}
	case demand.MaxAmps == 0:
		return &wire.Constraint{Kind: "idle", Amps: int32(config.FallbackAmps)}
	case targetAmps < upperAmps && upperAmps >= demand.GetLowerAmps(config.MinAmps):
		return e.explainCircuit(index)
	case vehicleAmps < capAmps:
		return &wire.Constraint{Kind: "vehicle", Amps: int32(demand.MaxAmps)}
	case capAmps < config.MaxAmps:
		return &wire.Constraint{Kind: "charger_rule", Amps: int32(capAmps), RuleId: e.policy.FindChargerCapRule(index)}
	default:
		return &wire.Constraint{Kind: "charger", Amps: int32(capAmps)}
	}
}

func (e *explainer) findPendingIncrease(index int) *wire.PendingIncrease {
	switch c := &e.chargers[index]; {
	case c.targetAmps <= c.standingAmps:
		return nil
	case e.isUnconfirmed:
		return &wire.PendingIncrease{WaitingFor: "admin"}
	case !c.isFenced || !c.isConnected:
		return &wire.PendingIncrease{WaitingFor: "charger"}
	case c.isWaitingForStore:
		return &wire.PendingIncrease{WaitingFor: "store"}
	}
	circuit := e.findTightestCircuit(index, func(counter int32) unit.Amps { return e.policy.Caps[counter] - e.sums[counter] })
	blockers, isKnown := e.blockers[circuit]
	if !isKnown {
		blockers = e.findBlockers(e.layout.Circuits[circuit].Chargers, func(other int) unit.Amps {
			if l := &e.loads[other]; l.condition == silent {
				return l.fixedAmps // The targets already leave room for it.
			}
			return e.chargers[other].targetAmps
		})
		blockers = blockers[:min(len(blockers), maxBlockersPerCharger)]
		e.blockers[circuit] = blockers
	}
	return &wire.PendingIncrease{WaitingFor: "cuts", CircuitId: e.layout.Circuits[circuit].ID, Blockers: blockers}
}

// findTightestCircuit returns the charger's ancestor with the least free
// current, and the innermost of those.
func (e *explainer) findTightestCircuit(index int, getFreeAmps func(counter int32) unit.Amps) int {
	return e.layout.GetCircuit(slices.MinFunc(e.layout.Chargers[index].Counters, func(a, b int32) int {
		return int(getFreeAmps(a) - getFreeAmps(b))
	}))
}
