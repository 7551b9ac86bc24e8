package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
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

// decodeFewRules spares a controller the detour for large updates if the whole update is small.
func decodeFewRules(update *wire.SessionUpdate) {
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
func (c *clock) appendEncodedRule(fields, rule []byte, header *ruleset.Header, phase rulePhase, offsetSeconds int32) []byte {
	appendField := func(number protowire.Number, content []byte) {
		// append would grow a long slice by a quarter, and so copy it five times.
		if neededBytes := len(fields) + len(content) + binary.MaxVarintLen32; neededBytes > cap(fields) {
			fields = slices.Grow(fields, neededBytes)
		}
		fields = append(appendFieldHeader(fields, number, len(content)), content...)
	}
	switch phase {
	case phaseActive:
		if appendField(putRulesField, rule); c.isEarly(header.Schedule, offsetSeconds) {
			appendField(scheduledRulesField, rule)
		}
	case phaseScheduled:
		appendField(scheduledRulesField, rule)
	case phaseAbsent:
		appendField(deletedRuleIDsField, header.ID)
	}
	return fields
}

// encodeOwnRules returns the depot's active and scheduled rules, without the wide ones. It is read-only.
func (s *State) encodeOwnRules(layout *depotLayout) (encoded []byte, latestSafetyVersion uint64) {
	summary := layout.depot.lastSummary
	if summary == nil {
		return nil, 0
	}
	ids := slices.Concat(mapRanges(len(layout.slots), func(start, end int) (ids [][]byte) {
		if start == 0 {
			ids = s.rules.AppendTargetIDs(nil, ruleset.GetDepotTarget(summary.id), ruleset.ClassAny)
		}
		for _, slot := range layout.slots[start:end] {
			ids = s.rules.AppendTargetIDs(ids, ruleset.GetChargerTarget(slot.charger.Id), ruleset.ClassAny)
		}
		return ids
	})...)
	offsetSeconds := s.getUTCOffset(layout.depot)
	var versionMutex sync.Mutex
	encoded = joinFields(mapRanges(len(ids), func(start, end int) (fields []byte) {
		var cursor packed.Cursor
		var version uint64
		for _, id := range ids[start:end] {
			rule := s.rules.FindEncoded(id, &cursor)
			header := ruleset.ReadHeader(rule)
			if phase := s.clock.getPhase(header.Schedule, offsetSeconds); phase != phaseAbsent && summary.hasCircuitOf(&header) {
				fields, version = s.clock.appendEncodedRule(fields, rule, &header, phase, offsetSeconds), max(version, header.ReadSafetyVersion(rule))
			}
		}
		versionMutex.Lock()
		defer versionMutex.Unlock()
		latestSafetyVersion = max(latestSafetyVersion, version)
		return fields
	}))
	return encoded, latestSafetyVersion
}

func joinFields(parts [][]byte) []byte {
	if len(parts) == 1 {
		return parts[0]
	}
	return bytes.Join(parts, nil)
}

// hasCircuitOf is true for a rule that names no circuit.
func (c *configSummary) hasCircuitOf(header *ruleset.Header) bool {
	if len(header.CircuitID) == 0 {
		return true
	}
	_, exists := c.circuitIDs.Get(string(header.CircuitID))
	return exists
}

// findTargetDepot is appendTargetDepots for a rule that is not wide. It may return nil.
func (s *State) findTargetDepot(header *ruleset.Header) *depot {
	var target *depot
	if len(header.ChargerID) > 0 {
		target = s.chargers.getCharger(string(header.ChargerID)).countingDepot
	} else {
		target = s.depots[string(header.DepotID)]
	}
	if target == nil || target.lastSummary == nil || !target.lastSummary.hasCircuitOf(header) {
		return nil
	}
	return target
}

// switches has what a range of due rules changes.
type switches struct {
	// depots is in the order of their first rules.
	depots    []*depot
	fields    map[*depot]*[]byte
	wideRules []*wire.Rule
}

// switchRules tells the owners of those among ids whose phase has changed since previous. All get one revision.
func (s *State) switchRules(ids [][]byte, previous *clock) {
	if len(ids) == 0 {
		return
	}
	activationRevision, parts := s.revision+1, map[*wire.DepotUpdate][][]byte{}
	for _, found := range mapRanges(len(ids), func(start, end int) switches { return s.findSwitches(ids[start:end], previous) }) {
		for _, depot := range found.depots {
			s.revision = activationRevision
			update := s.recordScheduledChange(depot)
			parts[update] = append(parts[update], *found.fields[depot])
		}
		for _, rule := range found.wideRules {
			s.switchWideRule(rule, previous, activationRevision)
		}
	}
	for update, fields := range parts {
		update.EncodedRules = joinFields(fields)
	}
}

// findSwitches is read-only.
func (s *State) findSwitches(ids [][]byte, previous *clock) switches {
	found := switches{fields: map[*depot]*[]byte{}}
	var cursor packed.Cursor
	for _, id := range ids {
		rule := s.rules.FindEncoded(id, &cursor)
		header := ruleset.ReadHeader(rule)
		if header.IsWide() {
			found.wideRules = append(found.wideRules, s.rules.GetWideRule(string(id)))
			continue
		}
		depot := s.findTargetDepot(&header)
		if depot == nil {
			continue
		}
		offsetSeconds := s.getUTCOffset(depot)
		phase := s.clock.getPhase(header.Schedule, offsetSeconds)
		if !s.isSwitchSent(previous.getPhase(header.Schedule, previous.offsetSeconds[depot.lastSummary.timeZone]), phase) {
			continue
		}
		fields := found.fields[depot]
		if fields == nil {
			fields = new([]byte)
			found.depots, found.fields[depot] = append(found.depots, depot), fields
		}
		*fields = s.clock.appendEncodedRule(*fields, rule, &header, phase, offsetSeconds)
	}
	return found
}
