package ruleset

import (
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// The fields of wire.Rule, wire.Scope and wire.DailyWindow that a Header has.
const (
	idField, tierField, scopeField   = 1, 3, 4
	startField, endField, dailyField = 10, 11, 12
	depotField, circuitField         = 3, 4
	chargerField                     = 5
	windowStartField, windowEndField = 1, 2
	weekdaysField                    = 3
)

// Header is the identity of an encoded rule, without its labels. It shares memory with that rule.
// A pass over a million rules reads their headers, because decoding each would allocate eight objects.
type Header struct {
	ID                            []byte
	DepotID, CircuitID, ChargerID []byte
	Schedule                      rules.Schedule
	tierIndex                     int
}

// IsWide is as for a wire.Rule.
func (h *Header) IsWide() bool {
	return len(h.DepotID)+len(h.ChargerID) == 0
}

// ReadSafetyVersion takes the rule that h was read from. It returns 0 for one of another tier.
func (h *Header) ReadSafetyVersion(data []byte) (version uint64) {
	if h.tierIndex != GetTierIndex(string(rules.TierSafety)) {
		return 0
	}
	for data[0] != versionTag {
		consumeField(&data)
	}
	_, version, _ = consumeField(&data)
	return version
}

// ReadHeader takes the result of Encode.
func ReadHeader(data []byte) (header Header) {
	startMicros, endMicros := int64(math.MinInt64), rules.Never
	var daily []byte
	for len(data) > 0 && data[0] != versionTag {
		number, integer, content := consumeField(&data)
		switch number {
		case idField:
			header.ID = content
		case tierField:
			header.tierIndex = GetTierIndex(string(content))
		case scopeField:
			header.readScope(content)
		case startField:
			startMicros = int64(integer)
		case endField:
			endMicros = int64(integer)
		case dailyField:
			daily = content
		}
	}
	header.Schedule = readSchedule(startMicros, endMicros, daily)
	return header
}

// MayHaveLabels takes the result of Encode, and reads only its first three fields.
func MayHaveLabels(data []byte) bool {
	consumeField(&data)
	consumeField(&data)
	number, _, scope := consumeField(&data)
	// The generated encoder writes the fields of a scope in order, and the labels precede the depot.
	return number != scopeField || len(scope) == 0 || scope[0]>>3 < depotField
}

func (h *Header) readScope(data []byte) {
	for len(data) > 0 {
		switch number, _, content := consumeField(&data); number {
		case depotField:
			h.DepotID = content
		case circuitField:
			h.CircuitID = content
		case chargerField:
			h.ChargerID = content
		}
	}
}

func readSchedule(startMicros, endMicros int64, daily []byte) rules.Schedule {
	if len(daily) == 0 {
		return rules.NewSchedule(&startMicros, &endMicros, nil)
	}
	var start, end []byte
	var weekdays []string
	for len(daily) > 0 {
		switch number, _, content := consumeField(&daily); number {
		case windowStartField:
			start = content
		case windowEndField:
			end = content
		case weekdaysField:
			weekdays = append(weekdays, shareString(content))
		}
	}
	return rules.NewSchedule(&startMicros, &endMicros, &rules.DailyWindow{Start: shareString(start), End: shareString(end), Weekdays: weekdays})
}

// consumeField removes the first field from data. Each field of an identity has a tag of one byte, and is an integer or has a length.
func consumeField(data *[]byte) (number protowire.Number, integer uint64, content []byte) {
	number, wireType := protowire.DecodeTag(uint64((*data)[0]))
	integer, integerBytes := protowire.ConsumeVarint((*data)[1:])
	rest := (*data)[1+integerBytes:]
	if wireType == protowire.BytesType {
		content, rest = rest[:integer], rest[integer:]
	}
	*data = rest
	return number, integer, content
}

// shareString returns data without a copy, for a function that does not keep its argument.
func shareString(data []byte) string {
	return unsafe.String(unsafe.SliceData(data), len(data))
}
