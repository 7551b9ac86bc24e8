// Package schema records which release introduced each field of rules and topologies. A
// write replaces a whole rule or depot, so a client that lacks a field would erase it.
package schema

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The schemas. A release that adds a field adds one, and raises client.Schema and that of the dashboard.
const (
	// Schema1 has the fields of v0.1.0, which the tables do not list.
	Schema1 uint32 = 1
	// Schema2 has those of v0.2.0 to v0.4.0.
	Schema2 uint32 = 2
	// Schema3 has those of v0.5.0.
	Schema3 uint32 = 3
	// Latest is the schema of this build.
	Latest = Schema3
)

// policy says what happens to a stored field that a write omits, and that its client may not know.
type policy uint8

const (
	// policyKeep copies the stored value.
	policyKeep policy = iota
	// policyRemove is for a value that would be wrong for the new write.
	policyRemove
	// policyConflict is for a value that would narrow a cap, or make the rule invalid.
	policyConflict
)

// field is a row of a table. T is the message that contains it.
type field[T any] struct {
	name  string
	since uint32
	// isOmitted reports whether requested lacks a value that stored has, and could have it. It is nil for a field
	// that the store protects with a confirmation instead; see topology.Loosening.
	isOmitted func(stored, requested *T) bool
	// choosePolicy is nil for policyKeep.
	choosePolicy func(requested *T) policy
	copyValue    func(stored, requested *T)
	// lacksValue is set for a field that no write can remove, so that it is also kept for a client that knows it.
	lacksValue func(requested *T) bool
}

// newField returns a row for a value whose zero means absent. getValue returns nil if the value's parent is absent.
func newField[T any, V comparable](name string, since uint32, getValue func(*T) *V, choosePolicy func(*T) policy) field[T] {
	return field[T]{
		name: name, since: since, choosePolicy: choosePolicy,
		isOmitted: func(stored, requested *T) bool {
			var absent V
			before, after := getValue(stored), getValue(requested)
			return before != nil && after != nil && *before != absent && *after == absent
		},
		copyValue: func(stored, requested *T) { *getValue(requested) = *getValue(stored) },
	}
}

func newModelField[V comparable](name string, since uint32, getValue func(*wire.OcppModel) *V) field[wire.Charger] {
	return newField(name, since, func(charger *wire.Charger) *V {
		if charger.Ocpp == nil {
			return nil
		}
		return getValue(charger.Ocpp)
	}, nil)
}

// newConfirmedFields returns rows for fields that no write drops without allow_loosening, unless their default is safer.
func newConfirmedFields[T any](since uint32, names ...string) (fields []field[T]) {
	for _, name := range names {
		fields = append(fields, field[T]{name: name, since: since})
	}
	return fields
}

func chooseTotalPolicy(requested *wire.Rule) policy {
	if requested.IsWide() {
		return policyKeep
	}
	return policyConflict
}

func lacksOutput(charger *wire.Charger) bool {
	return charger.Ocpp.GetOutput() == wire.OcppModel_OUTPUT_UNSTATED
}

// The state machine reads these tables, so the rows of a released schema must not change.
var (
	ruleFields = []field[wire.Rule]{
		newField("max_watts", Schema2, func(r *wire.Rule) **int32 { return &r.MaxWatts }, nil),
		newField("total_max_amps", Schema2, func(r *wire.Rule) **int32 { return &r.TotalMaxAmps }, chooseTotalPolicy),
		newField("total_max_watts", Schema2, func(r *wire.Rule) **int32 { return &r.TotalMaxWatts }, chooseTotalPolicy),
		// The audit trail would give an earlier write's reason for this one.
		newField("reason", Schema2, func(r *wire.Rule) *string { return &r.Reason }, func(*wire.Rule) policy { return policyRemove }),
		{
			name: "daily.weekdays", since: Schema2,
			isOmitted: func(stored, requested *wire.Rule) bool {
				return len(stored.Daily.GetWeekdays()) > 0 && requested.Daily != nil && len(requested.Daily.Weekdays) == 0
			},
			// The client may mean every day.
			choosePolicy: func(*wire.Rule) policy { return policyConflict },
		},
	}
	depotFields = append(newConfirmedFields[wire.Depot](Schema2, "voltage"),
		newField("resume_id_tag", Schema3, func(d *wire.Depot) *string { return &d.ResumeIdTag }, nil),
		newField("offline_percent", Schema3, func(d *wire.Depot) **int32 { return &d.OfflinePercent }, nil),
		newField("site_node", Schema3, func(d *wire.Depot) *bool { return &d.HasSite }, nil),
	)
	circuitFields = append(newConfirmedFields[wire.Circuit](Schema2, "max_base_load_amps"),
		newField("max_overload_percent", Schema3, func(c *wire.Circuit) **int32 { return &c.MaxOverloadPercent }, nil),
		newField("offline_amps", Schema3, func(c *wire.Circuit) **int32 { return &c.OfflineAmps }, nil),
		newField("max_overload_seconds", Schema3, func(c *wire.Circuit) *int32 { return &c.MaxOverloadSeconds }, nil),
		newField("max_export_amps", Schema3, func(c *wire.Circuit) *int32 { return &c.MaxExportAmps }, nil),
		newField("meter_period_seconds", Schema3, func(c *wire.Circuit) *int32 { return &c.MeterPeriodSeconds }, nil),
	)
	chargerFields = append(newConfirmedFields[wire.Charger](Schema2,
		"protocol", "settle_seconds", "min_pause_seconds", "min_increase_interval_seconds", "hardware_max_amps", "ocpp", "ocpp.trust", "ocpp.lease_seconds",
		"ocpp.reply_timeout_seconds", "ocpp.unit", "ocpp.efficiency_percent", "ocpp.connectors", "ocpp.limit_mode", "ocpp.firmware_version"),
		newField("planned", Schema3, func(c *wire.Charger) *bool { return &c.IsPlanned }, nil),
		newModelField("ocpp.resume_id_tag", Schema3, func(m *wire.OcppModel) *string { return &m.ResumeIdTag }),
		newModelField("ocpp.keeps_transaction_at_zero", Schema3, func(m *wire.OcppModel) *bool { return &m.KeepsTransactionAtZero }),
		field[wire.Charger]{
			name: "ocpp.output", since: Schema3, lacksValue: lacksOutput,
			isOmitted: func(stored, requested *wire.Charger) bool {
				return lacksOutput(requested) && !lacksOutput(stored) && topology.RateUnit(stored.Ocpp.GetUnit()) == topology.UnitWatts
			},
			copyValue: func(stored, requested *wire.Charger) { requested.Ocpp.Output = stored.Ocpp.Output },
		},
	)
)
