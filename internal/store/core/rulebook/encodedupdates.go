package rulebook

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// One entry can concern every rule: in a takeover, or if all start at one instant. Each safety write waits for that entry,
// so it only copies their bytes to wire.DepotUpdate.EncodedRules. See journal/large-work.md.

// The fields of wire.DepotUpdate that EncodedRules has.
const (
	putRulesField       = 7
	deletedRuleIDsField = 8
	scheduledRulesField = 10
)

// maxDecodedBytes is about 1,000 rules, which take 0.5 ms to decode.
const maxDecodedBytes = 64 << 10

// DecodeFewRules spares a controller the detour for large updates if the whole update is small.
func DecodeFewRules(update *wire.SessionUpdate) {
	sizeBytes := 0
	for _, depot := range update.Depots {
		sizeBytes += len(depot.EncodedRules)
	}
	if sizeBytes > maxDecodedBytes {
		return
	}
	for _, depot := range update.Depots {
		depot.DecodeRules()
	}
}

// appendEncodedRule is addRuleToUpdate for an encoded rule and its header.
func (c *Clock) appendEncodedRule(fields, rule []byte, header *ruleset.Header, phase RulePhase, offsetSeconds int32) []byte {
	appendField := func(number protowire.Number, content []byte) {
		// append would grow a long slice by a quarter, and so copy it five times.
		if neededBytes := len(fields) + len(content) + binary.MaxVarintLen32; neededBytes > cap(fields) {
			fields = slices.Grow(fields, neededBytes)
		}
		fields = append(facts.AppendFieldHeader(fields, number, len(content)), content...)
	}
	switch phase {
	case PhaseActive:
		if appendField(putRulesField, rule); c.IsEarly(header.Schedule, offsetSeconds) {
			appendField(scheduledRulesField, rule)
		}
	case PhaseScheduled:
		appendField(scheduledRulesField, rule)
	case PhaseAbsent:
		appendField(deletedRuleIDsField, header.ID)
	}
	return fields
}

// EncodeOwnRules returns the depot's active and scheduled rules, without the wide ones. Unless known is nil, it
// leaves out those that applied to that earlier layout of the depot. It is read-only.
func (b *Book) EncodeOwnRules(layout, known *fleet.Layout) (encoded []byte, latestSafetyVersion uint64) {
	summary := layout.Depot.LastSummary
	if summary == nil {
		return nil, 0
	}
	var knownSlots map[string]int
	var knownSummary *fleet.ConfigSummary
	if known != nil {
		knownSlots, knownSummary = known.IndexSlots(), fleet.SummarizeConfig(known.GetLastConfig())
	}
	isNewCircuit := func(circuit *wire.Circuit) bool {
		return !knownSummary.IsInScope(&wire.Scope{Depot: summary.ID, Circuit: circuit.Id})
	}
	ids := slices.Concat(MapRanges(len(layout.Slots), func(start, end int) (ids [][]byte) {
		if start == 0 && (known == nil || slices.ContainsFunc(layout.GetLastConfig().Circuits, isNewCircuit)) {
			ids = b.Set.AppendTargetIDs(nil, ruleset.GetDepotTarget(summary.ID), ruleset.ClassAny)
		}
		for _, slot := range layout.Slots[start:end] {
			if _, isKnown := knownSlots[slot.Charger.Id]; !isKnown {
				ids = b.Set.AppendTargetIDs(ids, ruleset.GetChargerTarget(slot.Charger.Id), ruleset.ClassAny)
			}
		}
		return ids
	})...)
	offsetSeconds := b.GetUTCOffset(layout.Depot)
	var versionMutex sync.Mutex
	encoded = JoinFields(MapRanges(len(ids), func(start, end int) (fields []byte) {
		var cursor packed.Cursor
		var version uint64
		for _, id := range ids[start:end] {
			rule := b.Set.FindEncoded(id, &cursor)
			header := ruleset.ReadHeader(rule)
			isKnown := known != nil && len(header.ChargerID) == 0 && knownSummary.HasCircuitOf(&header)
			if phase := b.Clock.getPhase(header.Schedule, offsetSeconds); phase != PhaseAbsent && summary.HasCircuitOf(&header) && !isKnown {
				fields, version = b.Clock.appendEncodedRule(fields, rule, &header, phase, offsetSeconds), max(version, header.ReadSafetyVersion(rule))
			}
		}
		versionMutex.Lock()
		defer versionMutex.Unlock()
		latestSafetyVersion = max(latestSafetyVersion, version)
		return fields
	}))
	return encoded, latestSafetyVersion
}

// JoinFields concatenates encoded protobuf fields.
func JoinFields(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

// findTargetDepot is AppendTargetDepots for a rule that is not wide. It may return nil.
func (b *Book) findTargetDepot(header *ruleset.Header) *fleet.Depot {
	var target *fleet.Depot
	if len(header.ChargerID) > 0 {
		target = b.Fleet.Chargers.GetCharger(string(header.ChargerID)).CountingDepot
	} else {
		target = b.Fleet.Depots[string(header.DepotID)]
	}
	if target == nil || target.LastSummary == nil || !target.LastSummary.HasCircuitOf(header) {
		return nil
	}
	return target
}

// Switches has what a range of due rules changes.
type Switches struct {
	// Depots is in the order of their first rules.
	Depots    []*fleet.Depot
	Fields    map[*fleet.Depot]*[]byte
	WideRules []*wire.Rule
}

// FindSwitches is read-only.
func (b *Book) FindSwitches(ids [][]byte, previous *Clock) Switches {
	found := Switches{Fields: map[*fleet.Depot]*[]byte{}}
	var cursor packed.Cursor
	for _, id := range ids {
		rule := b.Set.FindEncoded(id, &cursor)
		header := ruleset.ReadHeader(rule)
		if header.IsWide() {
			found.WideRules = append(found.WideRules, b.Set.GetWideRule(string(id)))
			continue
		}
		depot := b.findTargetDepot(&header)
		if depot == nil {
			continue
		}
		offsetSeconds := b.GetUTCOffset(depot)
		phase := b.Clock.getPhase(header.Schedule, offsetSeconds)
		if !b.IsSwitchSent(previous.getPhase(header.Schedule, previous.OffsetSeconds[depot.LastSummary.TimeZone]), phase) {
			continue
		}
		fields := found.Fields[depot]
		if fields == nil {
			fields = new([]byte)
			found.Depots, found.Fields[depot] = append(found.Depots, depot), fields
		}
		*fields = b.Clock.appendEncodedRule(*fields, rule, &header, phase, offsetSeconds)
	}
	return found
}
