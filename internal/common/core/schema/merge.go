package schema

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Merger completes the rules or depots of one write with the stored fields that its client may not know.
type Merger struct {
	// ClientSchema is as in a wire.Write.
	ClientSchema uint32
	// Omitted has an element for each field that was kept, and for each that was removed, unless no write can remove it.
	Omitted []*wire.OmittedField
}

// AffectsRules reports whether the client may lack a field of rules.
func (m *Merger) AffectsRules() bool {
	return hasLaterField(m, ruleFields)
}

// AffectsDepots reports whether MergeDepots may change requested.
func (m *Merger) AffectsDepots(requested []*wire.Depot) bool {
	return hasLaterField(m, depotFields) || hasLaterField(m, circuitFields) || hasLaterField(m, chargerFields) ||
		slices.ContainsFunc(requested, func(depot *wire.Depot) bool {
			return lacksValue(depotFields, depot) || lacksValue(circuitFields, depot.Circuits...) || lacksValue(chargerFields, depot.Chargers...)
		})
}

func lacksValue[T any](fields []field[T], requested ...*T) bool {
	return slices.ContainsFunc(fields, func(f field[T]) bool { return f.lacksValue != nil && slices.ContainsFunc(requested, f.lacksValue) })
}

func (m *Merger) isUnknown(since uint32) bool {
	return m.ClientSchema != 0 && since > m.ClientSchema
}

func hasLaterField[T any](m *Merger, fields []field[T]) bool {
	return slices.ContainsFunc(fields, func(f field[T]) bool { return m.isUnknown(f.since) })
}

// MergeRule changes requested. It returns the name of a field that can be neither kept nor removed without
// asking the client, or "". A safety rule is never refused, so it loses such a field.
func (m *Merger) MergeRule(stored, requested *wire.Rule) (conflictingField string) {
	return mergeFields(m, ruleFields, stored, requested, "rule ", stored.Id, requested.IsSafety())
}

// MergeDepots changes the elements of requested. stored must have the earlier config of each depot that the write
// puts or removes, since a charger may come from any of them.
func (m *Merger) MergeDepots(stored, requested []*wire.Depot) {
	depots, chargers := map[string]*wire.Depot{}, map[string]*wire.Charger{}
	for _, depot := range stored {
		depots[depot.Id] = depot
		for _, charger := range depot.Chargers {
			chargers[charger.Id] = charger
		}
	}
	for _, depot := range requested {
		if before := depots[depot.Id]; before != nil {
			mergeFields(m, depotFields, before, depot, "depot ", depot.Id, false)
			m.mergeCircuits(before, depot)
			depot.MarkDynamicFallbacks()
		}
		for _, charger := range depot.Chargers {
			if before := chargers[charger.Id]; before != nil {
				mergeFields(m, chargerFields, before, charger, "charger ", charger.Id, false)
			}
		}
	}
}

func (m *Merger) mergeCircuits(stored, requested *wire.Depot) {
	circuits := make(map[string]*wire.Circuit, len(stored.Circuits))
	for _, circuit := range stored.Circuits {
		circuits[circuit.Id] = circuit
	}
	prefix := "circuit " + requested.Id + "/"
	for _, circuit := range requested.Circuits {
		if before := circuits[circuit.Id]; before != nil {
			mergeFields(m, circuitFields, before, circuit, prefix, circuit.Id, false)
		}
	}
}

func mergeFields[T any](m *Merger, fields []field[T], stored, requested *T, subjectPrefix, id string, removesConflicts bool) (conflictingField string) {
	for index := range fields {
		f := &fields[index]
		if !m.isUnknown(f.since) && f.lacksValue == nil || f.isOmitted == nil || !f.isOmitted(stored, requested) {
			continue
		}
		chosen := policyKeep
		if f.choosePolicy != nil {
			chosen = f.choosePolicy(requested)
		}
		switch {
		case chosen == policyKeep:
			f.copyValue(stored, requested)
		case chosen == policyConflict && !removesConflicts:
			return f.name
		}
		if f.lacksValue == nil {
			m.recordOmission(f.name, chosen == policyKeep, subjectPrefix, id)
		}
	}
	return ""
}

func (m *Merger) recordOmission(name string, isKept bool, subjectPrefix, id string) {
	index := slices.IndexFunc(m.Omitted, func(omitted *wire.OmittedField) bool { return omitted.Name == name && omitted.IsKept == isKept })
	if index < 0 {
		index, m.Omitted = len(m.Omitted), append(m.Omitted, &wire.OmittedField{Name: name, FirstSubject: subjectPrefix + id, IsKept: isKept})
	}
	m.Omitted[index].SubjectCount++
}
