package api

import (
	"context"
	"reflect"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	putRuleOperationID    = "put-rule"
	deleteRuleOperationID = "delete-rule"
)

func (s *server) registerRuleOperations(r *router) {
	register(r, operation{
		id: putRuleOperationID, route: "PUT /v1/rules/{id}", summary: "Create or replace a rule",
		access: accessWriter, bodyType: reflect.TypeFor[ruleBody](), canWait: true, isCheckedByStore: true,
	}, s.putRule)
	register(r, operation{id: deleteRuleOperationID, route: "DELETE /v1/rules/{id}", summary: "Delete a rule", access: accessWriter, isCheckedByStore: true}, s.deleteRule)
	register(r, operation{
		id: "apply-rule-batch", route: "POST /v1/rules:batch", summary: "Put and delete rules atomically",
		access: accessWriter, bodyType: reflect.TypeFor[client.RuleBatch](), maxBodyBytes: largeBodyBytes, isCheckedByStore: true,
	}, s.applyRuleBatch)
	s.registerBulkOperation(r)
	register(r, operation{id: "get-rule", route: "GET /v1/rules/{id}", summary: "Get a rule", isLookup: true}, s.getRule)
	register(r, operation{id: "list-rules", route: "GET /v1/rules", summary: "List rules in id order"}, s.listRules)
	register(r, operation{
		id: "get-rule-status", route: "GET /v1/rules/{id}/status", summary: "Get whether a rule is enforced", canWait: true,
	}, s.getRuleStatus)
}

type idInput struct {
	ID string `path:"id" maxLength:"128"`
}

func (s *server) getRule(ctx context.Context, caller *wire.Token, input *idInput) (*versionedOutput[client.RuleEntry], error) {
	result, err := s.readRule(ctx, caller, input.ID)
	if err != nil {
		return nil, err
	}
	rule := result.Rules[0]
	return newVersionedOutput(rule.Version, convertRule(rule)), nil
}

// readRule returns a result with exactly one rule.
func (s *server) readRule(ctx context.Context, caller *wire.Token, id string) (*wire.ReadResult, error) {
	return s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_RuleId{RuleId: id}})
}

type listRulesInput struct {
	Tier    string `query:"tier" enum:"safety,utility,operator"`
	Depot   string `query:"depot" doc:"Rules that apply to this depot, whatever their scope"`
	Charger string `query:"charger" doc:"Rules that apply to this charger, whatever their scope"`
	Prefix  string `query:"prefix" doc:"Rules whose id starts with this"`
	After   string `query:"after" doc:"next_after of the previous page"`
	Limit   uint32 `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (s *server) listRules(ctx context.Context, caller *wire.Token, input *listRulesInput) (*output[client.RulePage], error) {
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Rules{Rules: &wire.RuleFilter{
		Tier: input.Tier, DepotId: input.Depot, ChargerId: input.Charger, IdPrefix: input.Prefix, AfterId: input.After, Limit: input.Limit,
	}}})
	if err != nil {
		return nil, err
	}
	page := client.RulePage{Rules: convertAll(result.Rules, convertRule), Revision: result.Revision}
	if result.Truncated {
		page.NextAfter = page.Rules[len(page.Rules)-1].ID
	}
	return &output[client.RulePage]{page}, nil
}

func convertRule(rule *wire.Rule) client.RuleEntry {
	return rules.Entry{ID: rule.Id, Version: rule.Version, Rule: rule.Decode()}
}
