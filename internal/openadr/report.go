package openadr

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

type report struct {
	// ID is the server's.
	ID                 string              `json:"id,omitempty"`
	EventID            string              `json:"eventID"`
	ClientName         string              `json:"clientName"`
	Name               string              `json:"reportName"`
	PayloadDescriptors []payloadDescriptor `json:"payloadDescriptors"`
	Resources          []resourceReport    `json:"resources"`
}

type resourceReport struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
	// gapIndices are those of the intervals whose records have a gap. A report from the server has none.
	gapIndices []int
}

// intervalKey identifies an interval of a report.
type intervalKey struct {
	resourceName string
	index        int
}

// The values of DATA_QUALITY. An interval without that payload is complete and measured.
const (
	typeDataQuality  = "DATA_QUALITY"
	qualityMissing   = "MISSING"
	qualityEstimated = "ESTIMATED"
)

// findIncompleteIntervals returns the set of those that are marked as lacking energy.
func (r *report) findIncompleteIntervals() map[intervalKey]bool {
	isMark := func(p payload) bool {
		return p.Type == typeDataQuality && slices.Contains(p.Values, any(qualityMissing))
	}
	keys := map[intervalKey]bool{}
	for _, resource := range r.Resources {
		for index, reported := range resource.Intervals {
			if slices.ContainsFunc(reported.Payloads, isMark) {
				keys[intervalKey{resource.Name, index}] = true
			}
		}
	}
	return keys
}

// hasUnmarkedGap reports whether r has a gap in an interval that marked lacks.
func (r *report) hasUnmarkedGap(marked map[intervalKey]bool) bool {
	return slices.ContainsFunc(r.Resources, func(resource resourceReport) bool {
		return slices.ContainsFunc(resource.gapIndices, func(index int) bool { return !marked[intervalKey{resource.Name, index}] })
	})
}

func (r *report) listPayloads() (payloads []payload) {
	for _, resource := range r.Resources {
		for _, reported := range resource.Intervals {
			payloads = append(payloads, reported.Payloads...)
		}
	}
	return payloads
}

// hasSameValues ignores the marks of quality.
func (r *report) hasSameValues(other *report) bool {
	isMark := func(p payload) bool { return p.Type == typeDataQuality }
	return reflect.DeepEqual(slices.DeleteFunc(r.listPayloads(), isMark), slices.DeleteFunc(other.listPayloads(), isMark))
}

// depotEnergy is what is recorded of one depot.
type depotEnergy struct {
	// RecordedDepot has the times at which it was in the scope.
	client.RecordedDepot
	intervals []client.EnergyInterval
	// hasBaseLoad is set if the root circuit has other loads, which only a meter's readings record.
	hasBaseLoad, isIncomplete bool
}

// measureSelectedTime returns for how much of whole the depot was in the scope.
func (d depotEnergy) measureSelectedTime(whole period) (duration time.Duration) {
	for _, selected := range d.Periods {
		duration += max(min(selected.Until.Sub(whole.start), whole.end.Sub(whole.start))-max(selected.From.Sub(whole.start), 0), 0)
	}
	return duration
}

func buildResourceReport(name, payloadType string, intervals []datedInterval, depots ...depotEnergy) resourceReport {
	resource := resourceReport{Name: name}
	for index, dated := range intervals {
		var sumWatts, estimatedWh int64
		isIncomplete, hasGap := false, false
		for _, recorded := range depots {
			unmeteredDuration := recorded.measureSelectedTime(dated.period)
			if unmeteredDuration == 0 {
				continue
			}
			for _, quarter := range recorded.intervals {
				if covered := (period{quarter.Start, quarter.Start.Add(recordInterval)}); !dated.overlaps(covered) || recorded.measureSelectedTime(covered) == 0 {
					continue
				}
				hasGap = hasGap || quarter.HasGap
				if sumWatts, estimatedWh = sumWatts+quarter.TotalWatts, estimatedWh+quarter.EstimatedWh; quarter.BaseLoadWatts != nil {
					unmeteredDuration -= recordInterval
				}
			}
			isIncomplete = isIncomplete || recorded.isIncomplete || recorded.hasBaseLoad && unmeteredDuration > 0
		}
		duration, value := dated.end.Sub(dated.start), float64(sumWatts)*recordInterval.Hours()/1000
		if payloadType == "DEMAND" {
			value /= duration.Hours()
		}
		payloads := []payload{{payloadType, []any{value}}}
		if hasGap {
			resource.gapIndices = append(resource.gapIndices, index)
		}
		if isIncomplete || hasGap {
			payloads = append(payloads, payload{typeDataQuality, []any{qualityMissing}})
		} else if estimatedWh > 0 {
			payloads = append(payloads, payload{typeDataQuality, []any{qualityEstimated}})
		}
		resource.Intervals = append(resource.Intervals, interval{
			ID: dated.ID, Payloads: payloads,
			IntervalPeriod: intervalPeriod{dated.start.UTC().Format(time.RFC3339), fmt.Sprintf("PT%dM", int64(duration.Minutes()))},
		})
	}
	return resource
}
