package api

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// ruleQueryBytes is for the goroutines and calls of one rule, before their answers arrive.
const ruleQueryBytes = 32 << 10

type listRuleStatusesInput struct {
	IDs   []string `query:"ids" required:"true" minItems:"1" maxItems:"100" doc:"Rule ids, separated by commas. Those that do not exist are left out"`
	Depot string   `query:"depot" maxLength:"128" doc:"Limits each status to this depot"`
}

// listRuleStatuses asks each owner once for each rule and does not retry, so an
// unreachable owner delays the response by one ownerCallTimeout in all.
func (s *server) listRuleStatuses(ctx context.Context, caller *wire.Token, input *listRuleStatusesInput) (*output[client.RuleStatusList], error) {
	if input.Depot != "" {
		if err := s.checkDepotExists(ctx, caller, input.Depot); err != nil {
			return nil, err
		}
	}
	if err := reserveMemory(ctx, len(input.IDs)*ruleQueryBytes); err != nil {
		return nil, err
	}
	statuses := make([]client.RuleStatus, len(input.IDs))
	queries, ctx := errgroup.WithContext(ctx)
	for index, id := range input.IDs {
		queries.Go(func() (err error) {
			statuses[index], err = s.fetchRuleStatus(ctx, caller, id, input.Depot)
			if hasRefusalCode(err, wire.Refusal_CODE_NOT_FOUND) {
				return nil
			}
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	statuses = slices.DeleteFunc(statuses, func(status client.RuleStatus) bool { return status.ID == "" })
	return &output[client.RuleStatusList]{client.RuleStatusList{Statuses: statuses}}, nil
}

// fetchRuleStatus covers all depots if depotID is empty.
func (s *server) fetchRuleStatus(ctx context.Context, caller *wire.Token, id, depotID string) (client.RuleStatus, error) {
	result, err := s.readRule(ctx, caller, id)
	if err != nil {
		return client.RuleStatus{}, err
	}
	if depotID != "" {
		isOther := func(id string) bool { return id != depotID }
		result.ActiveDepotIds = slices.DeleteFunc(result.ActiveDepotIds, isOther)
		result.ScheduledDepotIds = slices.DeleteFunc(result.ScheduledDepotIds, isOther)
	}
	tracker := newEnforcementTracker(id, result.Rules[0].Version)
	tracker.update(ctx, s.directory.getLatest(), result)
	return tracker.status, nil
}
