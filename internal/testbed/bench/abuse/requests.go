package abuse

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The documented limits.
const (
	maxBatchOperationCount = 100_000
	maxWideRuleCount       = 1_000
	maxPageSize            = 10_000
)

const (
	depotID = "abuse"
	// The writers are few, since each holds a body of several megabytes.
	writerCount = 2
	readerCount = 32
)

// kind is a class of requests with its own token. Each worker sends the variants in turn.
type kind struct {
	name, role  string
	workerCount int
	variants    []request
}

type request struct {
	method, path string
	body         []byte
}

// plan has the requests at a fraction of the limits.
type plan struct {
	chargerCount, batchSize, wideRuleCount int
}

func newPlan(fraction float64) plan {
	scale := func(limit int) int { return max(int(float64(limit)*min(fraction, 1)), 1) }
	return plan{scale(topology.MaxChargersPerDepot), scale(maxBatchOperationCount), scale(maxWideRuleCount)}
}

func (p plan) listKinds() []kind {
	const batchPath, dryRunPath = "/v1/rules:batch", "/v1/rules:batch?dry_run=true"
	// Every second edit raises the ratings.
	const editPath = "/v1/depots/" + depotID + "?allow_loosening=true"
	const operator, viewer = string(rules.TierOperator), token.RoleViewer
	pageQuery := fmt.Sprintf("?limit=%d", maxPageSize)
	// No depot has a rating above these caps, so they change no target.
	fleetCaps := []client.Rule{{MaxAmps: new(int32(topology.MaxCircuitAmps))}, {MaxPercent: new(int32(100))}}
	return []kind{
		{"batches", operator, writerCount, []request{newPost(batchPath, p.buildDepotBatch(0)), newPost(batchPath, p.buildDepotBatch(1))}},
		{"fleet_rules", operator, writerCount, []request{newPost(batchPath, p.buildFleetBatch(fleetCaps[0])), newPost(batchPath, p.buildFleetBatch(fleetCaps[1]))}},
		{"dry_runs", operator, writerCount, []request{
			newPost(dryRunPath, p.buildDepotBatch(2)), newPost(dryRunPath, p.buildFleetBatch(client.Rule{MaxPercent: new(int32(10))})),
		}},
		{"lists", viewer, readerCount, newGets(
			"/v1/rules"+pageQuery+"&depot="+depotID, "/v1/rules"+pageQuery+"&tier=safety", "/v1/audit"+pageQuery, "/v1/topology")},
		{"status_queries", viewer, readerCount, newGets("/v1/depots/"+depotID+"/status", "/v1/depots", "/v1/rules/"+getFleetRuleID(0)+"/status")},
		{"topology_edits", token.RoleAdmin, writerCount, []request{
			{http.MethodPut, editPath, encodeJSON(p.buildDepot(1))}, {http.MethodPut, editPath, encodeJSON(p.buildDepot(2))},
		}},
	}
}

func newPost(path string, batch client.RuleBatch) request {
	return request{http.MethodPost, path, encodeJSON(batch)}
}

func newGets(paths ...string) (requests []request) {
	for _, path := range paths {
		requests = append(requests, request{method: http.MethodGet, path: path})
	}
	return requests
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // The client's documents always encode.
	}
	return data
}

func getChargerID(index int) string {
	return fmt.Sprintf("%s-%05d", depotID, index)
}

func getFleetRuleID(index int) string {
	return fmt.Sprintf("%s.%0*d", depotID, topology.MaxIDLength-len(depotID)-1, index)
}

// buildDepot returns a chain of circuits with all chargers on the last. No simulator
// connects them. The variants differ in every rating.
func (p plan) buildDepot(variant int32) *client.Depot {
	depot := &client.Depot{ID: depotID}
	parentID := ""
	for level := range topology.MaxDepth {
		id := fmt.Sprintf("level-%d", level+1)
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: id, Parent: parentID, RatingAmps: topology.MaxCircuitAmps - variant})
		parentID = id
	}
	for index := range p.chargerCount {
		depot.Chargers = append(depot.Chargers, topology.Charger{ID: getChargerID(index), Circuit: parentID, MaxAmps: 32})
	}
	return depot
}

// buildDepotBatch returns priorities, half for the whole depot and half for one charger.
func (p plan) buildDepotBatch(variant int) (batch client.RuleBatch) {
	for index := range p.batchSize {
		rule := client.Rule{Tier: rules.TierOperator, Scope: rules.Scope{Depot: depotID}, Priority: new(int32(index%97 + variant))}
		if index%2 == 1 {
			rule.Scope = rules.Scope{Charger: getChargerID(index / 2 % p.chargerCount)}
		}
		batch.Put = append(batch.Put, client.RuleEntry{ID: fmt.Sprintf("%s-rule-%06d", depotID, index), Rule: rule})
	}
	return batch
}

func (p plan) buildFleetBatch(rule client.Rule) (batch client.RuleBatch) {
	rule.Tier, rule.Scope = rules.TierOperator, rules.Scope{Fleet: true}
	for index := range p.wideRuleCount {
		batch.Put = append(batch.Put, client.RuleEntry{ID: getFleetRuleID(index), Rule: rule})
	}
	return batch
}

// listInitialBatches returns a batch with each rule that any request saves.
func (p plan) listInitialBatches() []client.RuleBatch {
	return []client.RuleBatch{p.buildDepotBatch(0), p.buildFleetBatch(client.Rule{MaxPercent: new(int32(100))})}
}
