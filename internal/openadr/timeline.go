package openadr

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// The payload types that the client follows.
const (
	typeImportLimit = "IMPORT_CAPACITY_LIMIT"
	typeSimple      = "SIMPLE"
	typePrice       = "PRICE"
)

// unitFactors converts a limit to watts, and a price to one for each kWh. A cap in watts bounds the current, and so also the apparent power.
var unitFactors = map[string]map[string]float64{
	typeImportLimit: {"W": 1, "KW": 1e3, "KVA": 1e3, "MW": 1e6},
	typePrice:       {"KWH": 1, "MWH": 1e-3},
}

// segment is the value of one payload type during a period.
type segment struct {
	period
	value    float64
	currency string
	eventID  string
	// priority is lower for the event that wins.
	priority int
}

// listSegments returns those of one event, which may overlap. Beside an error, it returns those that it has understood.
func (e *event) listSegments(payloadType string, intervals []datedInterval, programDescriptors []payloadDescriptor) (segments []segment, err error) {
	var descriptor payloadDescriptor
	descriptors := slices.Concat(e.PayloadDescriptors, programDescriptors)
	if index := slices.IndexFunc(descriptors, func(d payloadDescriptor) bool { return d.PayloadType == payloadType }); index >= 0 {
		descriptor = descriptors[index]
	}
	for _, dated := range intervals {
		for _, p := range dated.Payloads {
			if p.Type != payloadType {
				continue
			}
			if len(p.Values) == 0 || len(p.Values) > 1 && dated.uncutEnd.Equal(distantFuture) {
				err = cmp.Or(err, fmt.Errorf("%s of interval %d has %d values", payloadType, dated.ID, len(p.Values)))
				continue
			}
			step := dated.uncutEnd.Sub(dated.start) / time.Duration(len(p.Values))
			for index, raw := range p.Values {
				added := segment{period: dated.period, currency: strings.ToUpper(descriptor.Currency), eventID: e.ID, priority: *cmp.Or(e.Priority, new(math.MaxInt))}
				if added.start = dated.start.Add(time.Duration(index) * step); index+1 < len(p.Values) && added.start.Add(step).Before(dated.end) {
					added.end = added.start.Add(step)
				}
				var valueErr error
				if added.value, valueErr = convertValue(payloadType, raw, descriptor); valueErr != nil {
					err = cmp.Or(err, fmt.Errorf("%s of interval %d: %w", payloadType, dated.ID, valueErr))
				} else if added.start.Before(added.end) {
					segments = append(segments, added)
				}
			}
		}
	}
	if len(segments) > maxIntervalCount {
		return nil, fmt.Errorf("it has more than %d values of %s", maxIntervalCount, payloadType)
	}
	return segments, err
}

func convertValue(payloadType string, raw any, descriptor payloadDescriptor) (float64, error) {
	value, isNumber := raw.(float64)
	factor, hasUnit := unitFactors[payloadType][strings.ToUpper(descriptor.Units)]
	switch {
	case !isNumber || value < 0 && payloadType != typePrice:
		return 0, fmt.Errorf("the value %.40s is no number, or is negative", fmt.Sprint(raw))
	case payloadType == typeSimple && !slices.Contains([]float64{0, 1, 2, 3}, value):
		return 0, fmt.Errorf("the level %v is not 0, 1, 2 or 3", value)
	case payloadType == typeSimple:
		return value, nil
	case !hasUnit:
		return 0, fmt.Errorf("its payload descriptor has the units %.40q", descriptor.Units)
	case payloadType == typePrice && descriptor.Currency == "":
		return 0, fmt.Errorf("its payload descriptor has no currency for the value %v", value)
	}
	return math.Round(value*factor*1e6) / 1e6, nil
}

// resolveOverlaps returns disjoint segments in order. The lowest priority wins, and then the lowest limit, or the highest level or price.
func resolveOverlaps(payloadType string, segments []segment) (resolved []segment) {
	var boundaries []time.Time
	for _, s := range segments {
		boundaries = append(boundaries, s.start, s.end)
	}
	slices.SortFunc(boundaries, time.Time.Compare)
	boundaries = slices.CompactFunc(boundaries, time.Time.Equal)
	waiting := slices.SortedFunc(slices.Values(segments), func(a, b segment) int { return a.start.Compare(b.start) })
	var active []segment
	for index := 1; index < len(boundaries); index++ {
		part := period{boundaries[index-1], boundaries[index]}
		for len(waiting) > 0 && !waiting[0].start.After(part.start) {
			active, waiting = append(active, waiting[0]), waiting[1:]
		}
		if active = slices.DeleteFunc(active, func(s segment) bool { return !s.overlaps(part) }); len(active) == 0 {
			continue
		}
		winner := slices.MinFunc(active, func(a, b segment) int {
			order := cmp.Compare(b.value, a.value)
			if payloadType == typeImportLimit {
				order = -order
			}
			return cmp.Or(cmp.Compare(a.priority, b.priority), order, strings.Compare(a.eventID, b.eventID))
		})
		if last := len(resolved) - 1; last >= 0 && resolved[last].end.Equal(part.start) && resolved[last].eventID == winner.eventID && resolved[last].value == winner.value {
			resolved[last].end = part.end
			continue
		}
		winner.period = part
		resolved = append(resolved, winner)
	}
	return resolved
}
