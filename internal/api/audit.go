package api

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerAuditOperations(r *router) {
	register(r, operation{id: "list-audit-entries", route: "GET /v1/audit", summary: "List changes, newest first"}, s.listAuditEntries)
	register(r, operation{id: "export-audit-entries", route: "GET /v1/audit:export", summary: "List changes, oldest first"}, s.exportAuditEntries)
}

// AuditParameters select audit entries.
type AuditParameters struct {
	Rule  string `query:"rule" doc:"Changes of the rule with this id"`
	Token string `query:"token" doc:"Changes by the token with this id"`
	Tier  string `query:"tier" enum:"safety,utility,operator,admin" doc:"Changes of this tier's rules, with operator also of departures, vehicles, plan settings and tariffs; admin for all other changes"`
}

func (s *server) readAudit(ctx context.Context, caller *wire.Token, parameters AuditParameters, filter *wire.AuditFilter) (*wire.ReadResult, error) {
	filter.RuleId, filter.TokenId, filter.Tier = parameters.Rule, parameters.Token, parameters.Tier
	return s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Audit{Audit: filter}})
}

type listAuditEntriesInput struct {
	AuditParameters
	Before uint64 `query:"before" doc:"next_before of the previous page"`
	Limit  uint32 `query:"limit" default:"100" minimum:"1" maximum:"10000"`
}

func (s *server) listAuditEntries(ctx context.Context, caller *wire.Token, input *listAuditEntriesInput) (*output[client.AuditPage], error) {
	result, err := s.readAudit(ctx, caller, input.AuditParameters, &wire.AuditFilter{BeforeNumber: input.Before, Limit: input.Limit})
	if err != nil {
		return nil, err
	}
	page := client.AuditPage{Entries: convertAll(result.AuditEntries, convertAuditEntry), Gaps: convertAll(result.AuditGaps, convertAuditGap)}
	if result.Truncated {
		page.NextBefore = result.LastScannedAuditNumber
	}
	return &output[client.AuditPage]{page}, nil
}

type exportAuditEntriesInput struct {
	AuditParameters
	After uint64 `query:"after" doc:"next_after of the previous page"`
	Limit uint32 `query:"limit" default:"10000" minimum:"1" maximum:"10000"`
}

func (s *server) exportAuditEntries(ctx context.Context, caller *wire.Token, input *exportAuditEntriesInput) (*output[client.AuditExportPage], error) {
	result, err := s.readAudit(ctx, caller, input.AuditParameters, &wire.AuditFilter{AfterNumber: &input.After, Limit: input.Limit})
	if err != nil {
		return nil, err
	}
	page := client.AuditExportPage{
		Entries: convertAll(result.AuditEntries, convertAuditEntry), Gaps: convertAll(result.AuditGaps, convertAuditGap),
		NextAfter: result.LatestAuditNumber, HasMore: result.Truncated,
	}
	if result.Truncated {
		page.NextAfter = result.LastScannedAuditNumber
	}
	return &output[client.AuditExportPage]{page}, nil
}

func convertAuditGap(gap *wire.AuditGap) client.AuditGap {
	return client.AuditGap{Tier: gap.Tier, AfterNumber: gap.AfterNumber, ThroughNumber: gap.Number, ThroughTime: time.UnixMicro(gap.UnixMicros).UTC()}
}

func convertAuditEntry(entry *wire.AuditEntry) client.AuditEntry {
	converted := client.AuditEntry{
		Number:             entry.Number,
		Version:            entry.Version,
		Time:               time.UnixMicro(entry.UnixMicros).UTC(),
		Token:              entry.TokenId,
		Action:             entry.Action,
		Subject:            entry.SubjectId,
		Tier:               entry.GetTier(),
		Reason:             entry.Rule.GetReason(),
		OmittedChangeCount: int(entry.OmittedElementCount),
	}
	if entry.Rule != nil {
		converted.Rule = new(entry.Rule.Decode())
	}
	if entry.PreviousRule != nil {
		converted.PreviousRule = new(entry.PreviousRule.Decode())
	} else if entry.Rule != nil && entry.Action != "put_rule" {
		converted.PreviousRule = converted.Rule
	}
	if entry.Depot != nil || entry.PreviousDepot != nil {
		converted.Changes = listDepotChanges(entry.PreviousDepot, entry.Depot)
	}
	if entry.HasPlanningItem() {
		converted.Changes = listItemChanges(entry.PreviousPlanningItem, entry.PlanningItem)
	}
	return converted
}

// depotFields has the JSON of a depot by path: each of its own fields, and each
// circuit and charger as a whole.
type depotFields map[string]json.RawMessage

// listDepotChanges compares two depots, of which one may be nil. It works on their
// JSON, so it uses the names of topology files and knows every field.
func listDepotChanges(previous, current *wire.Depot) []client.AuditChange {
	return appendChanges(nil, "", splitDepot(previous), splitDepot(current))
}

func splitDepot(encoded *wire.Depot) depotFields {
	if encoded == nil {
		return nil
	}
	depot := encoded.Decode()
	header := depot
	header.Circuits, header.Chargers = nil, nil
	fields := splitObject(encodeJSON(header))
	delete(fields, "circuits")
	for _, circuit := range depot.Circuits {
		fields["circuits["+circuit.ID+"]"] = encodeJSON(circuit)
	}
	for _, charger := range depot.Chargers {
		fields["chargers["+charger.ID+"]"] = encodeJSON(charger)
	}
	return fields
}

// appendChanges descends into the values that are objects on both sides.
func appendChanges(changes []client.AuditChange, prefix string, previous, current depotFields) []client.AuditChange {
	names := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(current))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if bytes.Equal(previous[name], current[name]) {
			continue
		}
		previousFields, currentFields := splitObject(previous[name]), splitObject(current[name])
		if previousFields != nil && currentFields != nil {
			changes = appendChanges(changes, prefix+name+".", previousFields, currentFields)
		} else {
			changes = append(changes, client.AuditChange{Field: prefix + name, Previous: previous[name], New: current[name]})
		}
	}
	return changes
}

// splitObject returns nil for a value that is absent or no object.
func splitObject(value json.RawMessage) depotFields {
	var fields depotFields
	if json.Unmarshal(value, &fields) != nil {
		return nil
	}
	return fields
}

func encodeJSON(value any) json.RawMessage {
	encoded, _ := json.Marshal(value) // The types of the topology always encode.
	return encoded
}
