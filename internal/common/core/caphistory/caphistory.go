// Package caphistory has what owners, the store and api nodes must agree on about the
// cap history, and turns the store's records into a timeline. See docs/cap-history.md.
//
// The store records which rules were saved when. Owners report only excesses, and that
// they are still observing. Whatever is neither an excess nor a gap was enforced.
package caphistory

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// HeartbeatPeriod is how often an idle depot reports. A gap after its owner's
	// failure starts up to that much before the failure.
	HeartbeatPeriod = 2 * time.Second
	// MaxConfirmationInterval is the longest time between an owner's confirmations
	// that is no gap. It bounds how late an owner learns of a rule.
	MaxConfirmationInterval = time.Second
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

// IsInScope reports whether the rule of period applied to a depot during span.
func IsInScope(period *wire.CapPeriod, depotID string, span *wire.DepotSpan) bool {
	switch scope := period.Rule.Scope; {
	case scope.Charger != "":
		return slices.Contains(period.DepotIds, depotID)
	case scope.Depot != "":
		return scope.Depot == depotID && !period.LacksCircuit
	default:
		return scope.Fleet || (&rules.Scope{Labels: scope.Labels}).MatchesLabels(span.Labels)
	}
}

// LoadLocation returns UTC for a time zone that this build does not know.
func LoadLocation(name string) *time.Location {
	location, err := time.LoadLocation(name)
	if err != nil {
		return time.UTC
	}
	return location
}
