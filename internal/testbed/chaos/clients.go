package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

// These clients run beside the workload. They stop when loadContext ends, but
// finish a request in flight unless ctx ends. Their requests may fail during a
// fault; the verifier checks each recorded reply.

const (
	readerCount  = 4
	readInterval = 50 * time.Millisecond

	enforcerCount = 2
	// An enforced cap stays long enough to meet the next fault.
	maxEnforcedDuration = 6 * time.Second
)

// readRules reads the rule that changes most often, where a stale read shows
// soonest, and the same rule of other depots.
func (r *run) readRules(ctx, loadContext context.Context, random *rand.Rand) {
	for wait.Sleep(loadContext, readInterval) == nil {
		depotID := r.config.Workload.HottestDepot
		if random.IntN(4) == 0 {
			depotID = drawElement(r.getBusyDepots(), random).ID
		}
		r.generator.ReadRule(ctx, workload.GetUtilityRuleID(depotID))
	}
}

// enforceCuts repeatedly caps a depot far below its load, waits until the cap
// is enforced, keeps it for a while and deletes it.
func (r *run) enforceCuts(ctx, loadContext context.Context, random *rand.Rand, clientIndex int) {
	id := fmt.Sprintf("enforced.%d", clientIndex)
	for wait.Sleep(loadContext, time.Second) == nil {
		depot := drawElement(r.getBusyDepots(), random)
		put := &workload.RulePut{ID: id, Rule: rules.Rule{
			Tier:    rules.TierSafety,
			Scope:   rules.Scope{Depot: depot.ID},
			MaxAmps: new(random.Int32N(6 * int32(len(depot.Chargers)))),
		}}
		if clientIndex%2 == 1 {
			put.MaxAmps, put.MaxWatts = nil, new(*put.MaxAmps*rules.GetWattsPerAmp(depot.GetVoltage()))
		}
		_ = r.generator.WriteRule(ctx, workload.Event{Put: put}, "?wait=enforced&timeout=2s")
		_ = wait.Sleep(loadContext, time.Duration(random.Int64N(int64(maxEnforcedDuration))))
		_ = r.generator.WriteRule(ctx, workload.Event{Delete: &workload.RuleDelete{ID: id, Tier: put.Tier}}, "")
	}
}
