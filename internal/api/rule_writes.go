package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// ruleBody accepts the body of a GET. The id is optional, because the path has it.
type ruleBody struct {
	ID string `json:"id,omitempty"`
	rules.Entry
}

type putRuleInput struct {
	ID string `path:"id"`
	RuleWriteParameters
	VersionParameters
	WaitParameters
	RawBody []byte
}

type ruleWriteOutput struct {
	Status int
	ETag   string `header:"ETag"`
	Body   client.WriteResult
}

func (s *server) putRule(ctx context.Context, caller *wire.Token, input *putRuleInput) (*ruleWriteOutput, error) {
	write, notices, err := input.decodeWrite()
	if err != nil {
		return nil, err
	}
	waitTimeout, err := input.getWaitTimeout()
	if err != nil {
		return nil, err
	}
	response, err := s.writeRules(ctx, caller, input.WriteParameters, write, notices)
	if err != nil || input.DryRun || input.Wait == "" {
		return response, err
	}
	// The rule is saved, so from here on no failure may become an error response.
	status := s.waitForEnforcement(ctx, caller, newEnforcementTracker(input.ID, response.Body.Version), waitTimeout)
	response.Status = getWaitStatusCode(status)
	response.Body.Status, response.Body.PendingDepots, response.Body.BaseLoadExcesses = status.Status, status.PendingDepots, status.BaseLoadExcesses
	response.Body.Secured, response.Body.CapScope = status.Secured, status.CapScope
	return response, nil
}

func (input *putRuleInput) decodeWrite() (write *wire.Write, notices []string, err error) {
	var body struct {
		ruleBody
		schema.Evidence
	}
	notices, err = document.ParseJSON(input.RawBody, &body, func() error {
		return invalid.Join(validatePathID(input.ID, body.ID), body.Validate())
	})
	if err != nil {
		return nil, nil, err
	}
	operation, err := input.newRuleOperation(input.ID, wire.EncodeRule(input.ID, &body.Rule))
	write = newRuleWrite(operation)
	write.ClientSchema = input.resolveClientSchema(&body.Evidence, input.CallTime, input.AllowLoosening)
	return write, notices, err
}

// newRuleOperation takes a nil rule for a deletion.
func (p *VersionParameters) newRuleOperation(id string, rule *wire.Rule) (*wire.RuleOperation, error) {
	precondition, err := p.getPrecondition()
	operation := &wire.RuleOperation{Id: id, Rule: rule, IfVersion: precondition.GetOnlyVersion()}
	// One version has the meaning that it has in a batch, where 0 is an absent rule.
	if operation.IfVersion == nil {
		operation.Precondition = precondition
	}
	return operation, err
}

// validatePathID checks the id in the path, and that the body has no other.
func validatePathID(pathID, bodyID string) error {
	if bodyID != "" && bodyID != pathID {
		return invalid.Errorf("id", bodyID, "differs from the id in the path")
	}
	return topology.ValidateID("id", pathID)
}

type deleteInput struct {
	ID string `path:"id"`
	WriteParameters
	VersionParameters
}

func (s *server) deleteRule(ctx context.Context, caller *wire.Token, input *deleteInput) (*ruleWriteOutput, error) {
	write, err := input.decodeWrite()
	if err != nil {
		return nil, err
	}
	return s.writeRules(ctx, caller, input.WriteParameters, write, nil)
}

func (input *deleteInput) decodeWrite() (*wire.Write, error) {
	operation, err := input.newRuleOperation(input.ID, nil)
	return newRuleWrite(operation), cmp.Or(err, topology.ValidateID("id", input.ID))
}

// RuleWriteParameters are the parameters of a write that may replace rules.
type RuleWriteParameters struct {
	WriteParameters
	SchemaParameters
	AllowLoosening bool `query:"allow_loosening" doc:"Without Ampgrant-Schema, declares schema 2, so that the write removes max_watts, a total or daily.weekdays if it omits them"`
}

type ruleBatchInput struct {
	RuleWriteParameters
	RawBody []byte
}

func (s *server) applyRuleBatch(ctx context.Context, caller *wire.Token, input *ruleBatchInput) (*ruleWriteOutput, error) {
	var body struct {
		client.RuleBatch
		schema.Evidence
	}
	batch := &body.RuleBatch
	notices, err := document.ParseJSON(input.RawBody, &body, func() error { return validateBatch(batch) })
	if err != nil {
		return nil, err
	}
	operations, err := encodeBatch(batch)
	if err != nil {
		return nil, err
	}
	write := newRuleWrite(operations...)
	write.ClientSchema = input.resolveClientSchema(&body.Evidence, input.CallTime, input.AllowLoosening)
	response, err := s.writeRules(ctx, caller, input.WriteParameters, write, notices)
	if refusal, ok := errors.AsType[refusalError](err); ok {
		locateInBatch(refusal.Refusal, operations, len(batch.Put))
	}
	return response, err
}

func validateBatch(batch *client.RuleBatch) error {
	if len(batch.Put)+len(batch.Delete) == 0 {
		return invalid.Errorf("put", "", "a batch needs at least one put or delete")
	}
	var errs invalid.List
	errs.Add(rules.ValidateEntries("put", batch.Put))
	for index, id := range batch.Delete {
		errs.AddElement("delete", index, topology.ValidateID("", id))
	}
	return errs.Err()
}

// encodeBatch returns the puts of a valid batch, followed by its deletes.
func encodeBatch(batch *client.RuleBatch) ([]*wire.RuleOperation, error) {
	operations := make([]*wire.RuleOperation, 0, len(batch.Put)+len(batch.Delete))
	for index := range batch.Put {
		entry := &batch.Put[index]
		operations = append(operations, &wire.RuleOperation{Id: entry.ID, Rule: wire.EncodeRule(entry.ID, &entry.Rule)})
	}
	for _, id := range batch.Delete {
		operations = append(operations, &wire.RuleOperation{Id: id})
	}
	for _, operation := range operations {
		if version, exists := batch.IfVersions[operation.Id]; exists {
			operation.IfVersion = &version
			delete(batch.IfVersions, operation.Id)
		}
	}
	if len(batch.IfVersions) > 0 {
		return nil, invalid.Errorf("if_versions", slices.Min(slices.Collect(maps.Keys(batch.IfVersions))), "is not an id in put or delete")
	}
	return operations, nil
}

// locateInBatch turns the field of a refused operation into a path in the
// request. It leaves a refusal of the whole batch as it is.
func locateInBatch(refusal *wire.Refusal, operations []*wire.RuleOperation, putCount int) {
	index := int(refusal.OperationIndex)
	switch rootField, _, _ := strings.Cut(refusal.Field, "."); {
	case rootField == "If-Match":
		refusal.Field = "if_versions." + operations[index].Id
	case !slices.Contains([]string{"id", "tier", "scope", "end_time", "daily"}, rootField):
	case index < putCount:
		refusal.Field = fmt.Sprintf("put[%d].%s", index, refusal.Field)
	default:
		refusal.Field = fmt.Sprintf("delete[%d]", index-putCount)
	}
}

func newRuleWrite(operations ...*wire.RuleOperation) *wire.Write {
	return &wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: operations}}}
}

func (s *server) writeRules(ctx context.Context, caller *wire.Token, parameters WriteParameters, write *wire.Write, notices []string) (*ruleWriteOutput, error) {
	result, err := s.writeStore(ctx, caller, parameters, write)
	if err != nil {
		return nil, err
	}
	saved := newSavedRuleOutput(result, notices)
	if !parameters.DryRun {
		return saved, nil
	}
	preview, err := s.describeDryRun(ctx, caller, result)
	preview.Notices = saved.Body.Notices
	return &ruleWriteOutput{Status: http.StatusOK, Body: preview}, err
}

func newSavedRuleOutput(result *wire.WriteResult, notices []string) *ruleWriteOutput {
	notices = append(notices, describeOmittedFields(result.OmittedFields)...)
	return &ruleWriteOutput{Status: http.StatusOK, ETag: formatETag(result.Version), Body: client.WriteResult{Version: result.Version, Notices: notices}}
}
