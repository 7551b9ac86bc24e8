// Package caphistory has what owners, the store and api nodes must agree on about the
// cap history, and turns the store's records into a timeline. See docs/cap-history.md.
//
// The store records which rules were saved when. Owners report the time that they have observed, and the
// excesses in it. The store records all other time as a gap, so what is neither an excess nor a gap was enforced.
package caphistory

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// HeartbeatPeriod is how often an idle depot reports. A gap after its owner's
	// failure starts up to that much before the failure.
	HeartbeatPeriod = 2 * time.Second
	// MaxConfirmationInterval is the longest time between an owner's confirmations
	// that is no gap. It bounds how late an owner learns of a rule.
	MaxConfirmationInterval = time.Second
	// MaxReportDelay is how far back from its own date a report can show that caps were enforced.
	MaxReportDelay = 2*HeartbeatPeriod + MaxConfirmationInterval
	// MinLastingExcess is the time that P4 allows for a change to reach the chargers.
	MinLastingExcess = time.Second
	// MinLastingPeriod is the interval by which utilities meter demand.
	MinLastingPeriod = 15 * time.Minute
)

// SetExcessAmounts copies all fields of peak to excess, except for the versions.
func SetExcessAmounts(excess *wire.CapExcess, peak *wire.VersionPeak) {
	excess.ExcessAmps, excess.CapAmps, excess.CircuitId, excess.Voltage = peak.ExcessAmps, peak.CapAmps, peak.CircuitId, peak.Voltage
	excess.BaseLoadAmps, excess.BaseLoadSource, excess.UnconfirmedAmps = peak.BaseLoadAmps, peak.BaseLoadSource, peak.UnconfirmedAmps
}

// GetExcessAmounts returns the amount of excess in amperes, or in watts if it is that of total_max_watts.
func GetExcessAmounts(excess *wire.CapExcess) (amps int32, watts int64) {
	switch total := excess.Total; {
	case total == nil:
		return excess.ExcessAmps, 0
	case total.IsInWatts:
		return 0, total.Excess
	default:
		return int32(total.Excess), 0
	}
}

// IsInScope reports whether the rule of period applied to a depot during span, or may have if the span is a merged one.
func IsInScope(period *wire.CapPeriod, depotID string, span *wire.DepotSpan) bool {
	switch scope := period.Rule.Scope; {
	case scope.Charger != "":
		return slices.Contains(period.DepotIds, depotID)
	case scope.Depot != "":
		return scope.Depot == depotID && !period.LacksCircuit
	default:
		return MayHaveLabels(span, scope.Labels)
	}
}

// MayHaveLabels reports whether a depot had labels during span, or may have if the span is a merged one.
func MayHaveLabels(span *wire.DepotSpan, labels map[string]string) bool {
	for key, value := range labels {
		if actual, exists := span.Labels[key]; (!exists || actual != value) && !slices.Contains(span.VaryingLabelKeys, key) {
			return false
		}
	}
	return true
}

// LoadLocation returns UTC for a time zone that this build does not know.
func LoadLocation(name string) *time.Location {
	location, err := time.LoadLocation(name)
	if err != nil {
		return time.UTC
	}
	return location
}
