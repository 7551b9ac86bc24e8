// Package wire holds the messages that nodes exchange and store, generated from
// proto/ampgrant/wire, and their conversions from and to the core's types. The
// gRPC services are in the subpackage rpc, so that the core can use these
// messages without importing any I/O.
package wire

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// EncodeRule converts a rule. The result shares the rule's effects and labels.
func EncodeRule(id string, rule *rules.Rule) *Rule {
	encoded := &Rule{
		Id:   id,
		Tier: string(rule.Tier),
		Scope: &Scope{
			Fleet:   rule.Scope.Fleet,
			Labels:  rule.Scope.Labels,
			Depot:   rule.Scope.Depot,
			Circuit: rule.Scope.Circuit,
			Charger: rule.Scope.Charger,
		},
		MaxAmps:         rule.MaxAmps,
		MaxPercent:      rule.MaxPercent,
		MaxWatts:        rule.MaxWatts,
		TotalMaxAmps:    rule.TotalMaxAmps,
		TotalMaxWatts:   rule.TotalMaxWatts,
		ChargerMaxAmps:  rule.ChargerMaxAmps,
		Priority:        rule.Priority,
		FloorAmps:       rule.FloorAmps,
		StartUnixMicros: encodeTime(rule.StartTime),
		EndUnixMicros:   encodeTime(rule.EndTime),
		Reason:          rule.Reason,
	}
	if rule.Daily != nil {
		daily := rule.Daily.Normalize()
		encoded.Daily = &DailyWindow{Start: daily.Start, End: daily.End, Weekdays: daily.Weekdays}
	}
	return encoded
}

// Decode converts the rule. The result shares its effects and labels.
func (r *Rule) Decode() rules.Rule {
	rule := rules.Rule{
		Tier: rules.Tier(r.Tier),
		Scope: rules.Scope{
			Fleet:   r.Scope.GetFleet(),
			Labels:  r.Scope.GetLabels(),
			Depot:   r.Scope.GetDepot(),
			Circuit: r.Scope.GetCircuit(),
			Charger: r.Scope.GetCharger(),
		},
		MaxAmps:        r.MaxAmps,
		MaxPercent:     r.MaxPercent,
		MaxWatts:       r.MaxWatts,
		TotalMaxAmps:   r.TotalMaxAmps,
		TotalMaxWatts:  r.TotalMaxWatts,
		ChargerMaxAmps: r.ChargerMaxAmps,
		Priority:       r.Priority,
		FloorAmps:      r.FloorAmps,
		StartTime:      decodeTime(r.StartUnixMicros),
		EndTime:        decodeTime(r.EndUnixMicros),
		Reason:         r.Reason,
	}
	if r.Daily != nil {
		rule.Daily = &rules.DailyWindow{Start: r.Daily.Start, End: r.Daily.End, Weekdays: r.Daily.Weekdays}
	}
	return rule
}

func encodeTime(instant *time.Time) *int64 {
	if instant == nil {
		return nil
	}
	return new(instant.UnixMicro())
}

func decodeTime(unixMicros *int64) *time.Time {
	if unixMicros == nil {
		return nil
	}
	return new(time.UnixMicro(*unixMicros).UTC())
}
