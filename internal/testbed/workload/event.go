package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

// Event is one input. Exactly one of the fields from Put on is set.
type Event struct {
	// OffsetMicros counts from the start of the measured interval. It is
	// negative during the warm-up.
	OffsetMicros int64 `json:"at_us"`
	// Depot decides which of several generator processes sends a batch.
	Depot string `json:"depot,omitempty"`
	// WaitsForEnforcement sends a Put with ?wait=enforced.
	WaitsForEnforcement bool `json:"wait,omitempty"`
	// IsFlood marks a Batch of Overload that has its own tokens and connections, and may be shed.
	IsFlood bool `json:"flood,omitempty"`

	Put       *RulePut       `json:"put,omitempty"`
	Delete    *RuleDelete    `json:"delete,omitempty"`
	Batch     *RuleBatch     `json:"batch,omitempty"`
	Charger   *sim.BatchItem `json:"charger,omitempty"`
	Departure *DeparturePut  `json:"departure,omitempty"`
	Fault     Fault          `json:"fault,omitempty"`
}

// RulePut creates or replaces a rule.
type RulePut struct {
	ID string `json:"id"`
	rules.Rule
}

// RuleDelete deletes a rule. The tier selects the token and the client's lane.
type RuleDelete struct {
	ID   string     `json:"id"`
	Tier rules.Tier `json:"tier"`
}

// RuleBatch is the body of POST /v1/rules:batch.
type RuleBatch struct {
	Put    []RulePut `json:"put,omitempty"`
	Delete []string  `json:"delete,omitempty"`
}

// Fault is a failure of processes, which are restarted or resumed afterwards.
type Fault string

// The faults of the Storm, Failover, Outage and Starve workloads.
const (
	// FaultStorm kills one controller and gateways that hold a third of the chargers.
	FaultStorm             Fault = "storm"
	FaultKillStoreLeader   Fault = "kill_store_leader"
	FaultKillController    Fault = "kill_controller"
	FaultPauseStoreLeader  Fault = "pause_store_leader"
	FaultPauseController   Fault = "pause_controller"
	FaultKillGateway       Fault = "kill_gateway"
	FaultPauseGateway      Fault = "pause_gateway"
	FaultKillAPI           Fault = "kill_api"
	FaultPauseAPI          Fault = "pause_api"
	FaultStarveStoreLeader Fault = "starve_store_leader"
	FaultStarveController  Fault = "starve_controller"
	FaultStarveGateway     Fault = "starve_gateway"
	FaultStarveAPI         Fault = "starve_api"
	// FaultRestartStores kills all stores just before their next snapshot.
	FaultRestartStores Fault = "restart_stores"
	// FaultIsolateGateway drops the packets between a gateway and all controllers.
	FaultIsolateGateway Fault = "isolate_gateway"
	// FaultIsolateController drops the packets between a controller and all gateways.
	FaultIsolateController Fault = "isolate_controller"
)

var failoverFaults = []Fault{FaultKillStoreLeader, FaultKillController, FaultPauseStoreLeader, FaultPauseController}

// GetDowntime returns how long the fault lasts.
func (f Fault) GetDowntime() time.Duration {
	switch f {
	case FaultStorm, FaultRestartStores:
		return 0
	case FaultStarveStoreLeader, FaultStarveController, FaultStarveGateway, FaultStarveAPI:
		return 5 * time.Second
	case FaultPauseGateway:
		// The gateway's chargers give up their connections after 7 s.
		return 8 * time.Second
	default:
		// Failover's figure covers 2 s, which the node's return must not shorten.
		return 3 * time.Second
	}
}

// GetOffset returns OffsetMicros as a duration.
func (e *Event) GetOffset() time.Duration {
	return time.Duration(e.OffsetMicros) * time.Microsecond
}

func (e *Event) validate() error {
	actionCount := 0
	for _, isSet := range []bool{e.Put != nil, e.Delete != nil, e.Batch != nil, e.Charger != nil, e.Departure != nil, e.Fault != ""} {
		if isSet {
			actionCount++
		}
	}
	switch {
	case actionCount != 1:
		return fmt.Errorf("an event has %d of put, delete, batch, charger, departure and fault, expected 1", actionCount)
	case e.Put != nil:
		return errors.Join(topology.ValidateID("put.id", e.Put.ID), e.Put.Validate())
	case e.Delete != nil:
		return topology.ValidateID("delete.id", e.Delete.ID)
	case e.Charger != nil:
		return topology.ValidateChargerID("charger.id", e.Charger.ID)
	case e.Departure != nil:
		return topology.ValidateID("departure.charger", e.Departure.Charger)
	case e.Fault != "" && e.Fault != FaultStorm && e.Fault != FaultRestartStores && !slices.Contains(outageFaults, e.Fault) && !slices.Contains(starvationFaults, e.Fault):
		return fmt.Errorf("fault %q is not %q, %q or one of %v", e.Fault, FaultStorm, FaultRestartStores, slices.Concat(outageFaults, starvationFaults))
	}
	return nil
}
