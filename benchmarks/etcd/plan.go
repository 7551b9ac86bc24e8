package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	keyPrefix     = "/ampgrant/"
	rulePrefix    = keyPrefix + "rules/"
	targetsPrefix = keyPrefix + "targets/"
)

// operation is a put, or a delete if value is empty.
type operation struct{ key, value string }

// change is what one event of the trace writes, and how that went.
type change struct {
	offset         time.Duration
	operations     []operation
	isRuleChange   bool
	affectsCharger bool

	sendLag  time.Duration
	revision int64 // 0 if the write failed.
}

type depotState struct {
	id        string
	layout    *layout.Layout
	limits    *policy.Policy
	allocator *allocator.Allocator
	demands   []allocator.Demand
	targets   []unit.Amps
}

// planner computes all targets before the run, so etcd is not charged for allocation.
type planner struct {
	isRulesOnly       bool
	depots            []*depotState
	depotsByID        map[string]*depotState
	depotsByChargerID map[string]*depotState
	depotsByRuleID    map[string][]*depotState
}

func planChanges(trace *workload.Workload, isRulesOnly bool) (setup []operation, changes []change, err error) {
	p := &planner{isRulesOnly, nil, map[string]*depotState{}, map[string]*depotState{}, map[string][]*depotState{}}
	for _, config := range trace.Fleet.Depots {
		compiled, count := layout.New(wire.EncodeDepot(&config), nil), len(config.Chargers)
		depot := &depotState{config.ID, compiled, policy.New(compiled, nil), allocator.New(compiled), make([]allocator.Demand, count), make([]unit.Amps, count)}
		p.depots, p.depotsByID[config.ID] = append(p.depots, depot), depot
		for _, charger := range config.Chargers {
			p.depotsByChargerID[charger.ID] = depot
		}
	}
	for _, event := range trace.Setup {
		next, err := p.planEvent(event)
		if err != nil {
			return nil, nil, err
		}
		setup = append(setup, next.operations...)
	}
	for event, err := range trace.Events {
		if err != nil {
			return nil, nil, err
		}
		next, err := p.planEvent(event)
		if err != nil {
			return nil, nil, fmt.Errorf("event at_us %d: %w", event.OffsetMicros, err)
		}
		if len(next.operations) > 0 {
			changes = append(changes, next)
		}
	}
	return setup, changes, nil
}

func (p *planner) planEvent(event workload.Event) (result change, err error) {
	result = change{offset: event.GetOffset(), isRuleChange: event.Charger == nil}
	var depots []*depotState
	switch {
	case event.Put != nil:
		result.operations, depots, err = p.applyBatch(&workload.RuleBatch{Put: []workload.RulePut{*event.Put}})
	case event.Delete != nil:
		result.operations, depots, err = p.applyBatch(&workload.RuleBatch{Delete: []string{event.Delete.ID}})
	case event.Batch != nil:
		result.operations, depots, err = p.applyBatch(event.Batch)
	case event.Charger != nil:
		depots, err = p.applyDemand(event.Charger)
	default:
		err = fmt.Errorf("fault %q is not supported", event.Fault)
	}
	for _, depot := range slices.Compact(depots) {
		previous := slices.Clone(depot.targets)
		depot.allocator.Allocate(&depot.limits.Limits, depot.demands, nil, depot.targets)
		if slices.Equal(previous, depot.targets) {
			continue
		}
		result.affectsCharger = true
		if !p.isRulesOnly {
			result.operations = append(result.operations, operation{targetsPrefix + depot.id, encodeTargets(depot.targets)})
		}
	}
	return result, err
}

func encodeTargets(targets []unit.Amps) string {
	var data []byte
	for _, amps := range targets {
		data = binary.AppendUvarint(data, uint64(amps))
	}
	return string(data)
}

func (p *planner) applyBatch(batch *workload.RuleBatch) (operations []operation, changed []*depotState, err error) {
	deleteRule := func(id string) {
		for _, depot := range p.depotsByRuleID[id] {
			depot.limits.Delete(id)
			changed = append(changed, depot)
		}
		delete(p.depotsByRuleID, id)
	}
	for _, put := range batch.Put {
		depots, err := p.selectDepots(&put.Rule)
		if err != nil {
			return nil, nil, fmt.Errorf("rule %q: %w", put.ID, err)
		}
		rule := wire.EncodeRule(put.ID, &put.Rule)
		data, err := rule.MarshalVT()
		if err != nil {
			return nil, nil, err
		}
		deleteRule(put.ID)
		for _, depot := range depots {
			depot.limits.Put(rule)
		}
		p.depotsByRuleID[put.ID], changed = depots, append(changed, depots...)
		operations = append(operations, operation{rulePrefix + put.ID, string(data)})
	}
	for _, id := range batch.Delete {
		if p.depotsByRuleID[id] != nil { // Otherwise the watch would deliver nothing.
			deleteRule(id)
			operations = append(operations, operation{key: rulePrefix + id})
		}
	}
	return operations, changed, nil
}

func (p *planner) selectDepots(rule *rules.Rule) ([]*depotState, error) {
	switch scope := rule.Scope; {
	case rule.StartTime != nil || rule.EndTime != nil || rule.Daily != nil:
		return nil, errors.New("schedules are not supported")
	case scope.Fleet:
		return p.depots, nil
	case p.depotsByChargerID[scope.Charger] != nil:
		return []*depotState{p.depotsByChargerID[scope.Charger]}, nil
	case p.depotsByID[scope.Depot] != nil:
		return []*depotState{p.depotsByID[scope.Depot]}, nil
	default:
		return nil, fmt.Errorf("scope %+v is not the fleet or a known depot, circuit or charger", scope)
	}
}

func (p *planner) applyDemand(patch *sim.BatchItem) ([]*depotState, error) {
	depot := p.depotsByChargerID[patch.ID]
	if depot == nil {
		return nil, fmt.Errorf("charger %q is not in the topology", patch.ID)
	}
	index, _ := depot.layout.FindCharger(patch.ID)
	demand := &depot.demands[index]
	assignIfSet(&demand.MinAmps, (*unit.Amps)(patch.DemandMinAmps))
	assignIfSet(&demand.MaxAmps, (*unit.Amps)(patch.DemandMaxAmps))
	assignIfSet(&demand.EnergyWh, patch.SessionEnergyWh)
	return []*depotState{depot}, nil
}

func assignIfSet[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}
