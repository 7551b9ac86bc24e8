package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	sharedRulesPerDepot = 4
	auditPageSize       = 1000
)

var tiers = []string{"safety", "utility", "operator"}

// drawRule returns a rule for one depot of the initial fleet, or rarely for many depots.
func (r *recorder) drawRule(random *rand.Rand, id, tier string, d *depot) rule {
	result := rule{ID: id, Tier: tier, Scope: scope{Depot: d.ID}}
	ratingAmps := d.findCircuit(rootCircuit).RatingAmps
	switch choice := random.IntN(100); {
	case choice < 1:
		return rule{ID: id, Tier: tier, Scope: scope{Fleet: true}, MaxPercent: new(60 + random.Int32N(40))}
	case choice < 2:
		return rule{ID: id, Tier: tier, Scope: scope{Labels: d.Labels}, MaxAmps: new(ratingAmps/2 + random.Int32N(ratingAmps/2))}
	case choice < 50:
		result.Scope.Circuit = drawElement(random, allCircuits)
		ratingAmps = d.findCircuit(result.Scope.Circuit).RatingAmps
	case choice < 75:
		c := drawElement(random, getPermanentChargers(d))
		result.Scope, ratingAmps = scope{Charger: c.ID}, c.MaxAmps
	}
	switch choice := random.IntN(10); {
	case choice < 6 && tier == "operator":
		result.Priority, result.FloorAmps = new(random.Int32N(5)-2), new(random.Int32N(20))
	case choice < 5:
		result.MaxAmps = new(ratingAmps/4 + random.Int32N(ratingAmps))
	case choice < 8:
		result.MaxPercent = new(20 + random.Int32N(81))
	default:
		result.ChargerMaxAmps = new(4 + random.Int32N(40))
	}
	return result
}

// drawSharedRule returns a new value for one of the rules that all writers contend for.
// Rules with an even index are never deleted, so a refused If-None-Match stays refused.
func (r *recorder) drawSharedRule(random *rand.Rand) (value rule, isDeletable bool) {
	// The product of two draws makes the first depots the busiest.
	index := int(random.Float64() * random.Float64() * float64(len(r.site.Fleet.Depots)*sharedRulesPerDepot))
	return r.drawRule(random, fmt.Sprintf("shared-%d", index), tiers[index%len(tiers)], &r.site.Fleet.Depots[index/sharedRulesPerDepot]), index%2 == 1
}

// newRuleWrite returns the request for a batch that names one rule.
func newRuleWrite(role, id string, b *batch) *request {
	method := http.MethodPut
	if len(b.Put) == 0 {
		method = http.MethodDelete
	}
	return &request{Kind: kindRuleWrite, Role: role, Method: method, Path: "/v1/rules/" + id, RuleID: id, Batch: b}
}

// writeSharedRules makes one put, conditional write or batch, and sometimes repeats it.
func (r *recorder) writeSharedRules(ctx context.Context, random *rand.Rand) {
	b, ruleCount := &batch{IfVersions: map[string]uint64{}}, drawElement(random, []int{1, 1, 1, 2, 5})
	var write *request
	for isNamed := map[string]bool{}; len(isNamed) < ruleCount; {
		value, isDeletable := r.drawSharedRule(random)
		if isNamed[value.ID] {
			continue
		}
		isNamed[value.ID] = true
		r.addOperation(ctx, random, b, value, isDeletable)
		write = newRuleWrite(value.Tier, value.ID, b)
	}
	if ruleCount > 1 {
		write = &request{Kind: kindRuleWrite, Role: "admin", Method: http.MethodPost, Path: "/v1/rules:batch", Batch: b}
	} else if len(b.Put) == 1 && random.IntN(30) == 0 {
		write.Role = drawElement(random, tokenRoles)
	}
	if r.client.write(ctx, write).isSuccess() && random.IntN(10) == 0 && sleep(ctx, drawDuration(random, 300*time.Millisecond)) {
		r.client.sendAttempt(ctx, write)
	}
}

// addOperation adds a put of value to b, or a put or delete on the version that it reads.
func (r *recorder) addOperation(ctx context.Context, random *rand.Rand, b *batch, value rule, isDeletable bool) {
	if random.IntN(3) == 0 {
		current := r.client.read(ctx, kindRuleRead, "/v1/rules/"+value.ID, value.ID)
		if current.isSuccess() {
			b.IfVersions[value.ID] = current.Rule.Version
			if isDeletable && random.IntN(2) == 0 {
				b.Delete = append(b.Delete, value.ID)
				return
			}
		} else if current.Code == http.StatusNotFound && !isDeletable {
			b.IfVersions[value.ID] = 0
		}
	}
	b.Put = append(b.Put, value)
}

// enforceCap puts a cap that no other writer touches, waits until it is enforced and keeps it.
func (r *recorder) enforceCap(ctx, phase context.Context, random *rand.Rand, id string) {
	value := r.drawRule(random, id, drawElement(random, tiers[:2]), new(drawElement(random, r.site.Fleet.Depots)))
	write := newRuleWrite("admin", id, &batch{Put: []rule{value}})
	write.Path += "?wait=enforced&timeout=1s"
	result := r.client.write(ctx, write)
	if !result.isSuccess() {
		return
	}
	hold := drawElement(random, []time.Duration{time.Second, 3 * time.Second, 10 * time.Second, 45 * time.Second})
	for endTime := time.Now().Add(hold); time.Now().Before(endTime) && sleep(phase, 50*time.Millisecond); {
		if result.Status != "enforced" {
			result = r.client.read(ctx, kindRuleStatus, "/v1/rules/"+id+"/status?wait=enforced&timeout=1s", id)
		}
	}
}

func (r *recorder) readRules(ctx context.Context, random *rand.Rand) {
	if random.IntN(20) == 0 {
		r.listRules(ctx)
		return
	}
	value, _ := r.drawSharedRule(random)
	r.client.read(ctx, kindRuleRead, "/v1/rules/"+value.ID, value.ID)
}

func (r *recorder) listRules(ctx context.Context) bool {
	return r.client.read(ctx, kindRuleList, "/v1/rules?limit=10000", "").isSuccess()
}

// readAuditTrail reads the entries that are newer than those of its last successful call.
func (r *recorder) readAuditTrail(ctx context.Context) bool {
	newestNumber := r.auditNumber
	for query := ""; ; {
		page := r.client.read(ctx, kindAuditList, fmt.Sprintf("/v1/audit?limit=%d%s", auditPageSize, query), "")
		if !page.isSuccess() {
			return false
		}
		for _, entry := range page.Entries {
			newestNumber = max(newestNumber, entry.Number)
		}
		if page.Before <= r.auditNumber {
			r.auditNumber = newestNumber
			return true
		}
		query = fmt.Sprintf("&before=%d", page.Before)
	}
}
