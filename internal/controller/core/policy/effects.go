package policy

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// NoCap is the cap of a rule that sets none.
const NoCap = math.MaxInt32

// effectKind is a quantity that rules set. Within one scope its lowest value wins.
type effectKind uint8

const (
	sumCap effectKind = iota
	safetySumCap
	// These two only find the rules that have a cap history.
	utilitySumCap
	utilityChargerCap
	chargerCap
	safetyChargerCap
	// The highest priority and floor win, so these two are negated.
	negatedPriority
	negatedFloor
	effectKindCount
)

// effects has a value for each kind, which is NoCap if it is not set. A priority is stored like a current.
type effects [effectKindCount]unit.Amps

var noEffects = effects(slices.Repeat([]unit.Amps{NoCap}, int(effectKindCount)))

// getEffects takes the rating of the rule's circuit, or the maximum of its charger.
func getEffects(rule *wire.Rule, ratingAmps unit.Amps, voltage int32) effects {
	result := noEffects
	result[chargerCap] = GetChargerCap(rule, ratingAmps, voltage)
	if rule.Scope.Charger == "" {
		result[sumCap] = GetSumCap(rule, ratingAmps, voltage)
	}
	if rule.IsSafety() {
		result[safetySumCap], result[safetyChargerCap] = result[sumCap], result[chargerCap]
	} else if rule.HasCapHistory() {
		result[utilitySumCap], result[utilityChargerCap] = result[sumCap], result[chargerCap]
	}
	if rule.Priority != nil {
		result[negatedPriority] = -unit.Amps(*rule.Priority)
	}
	if rule.FloorAmps != nil {
		result[negatedFloor] = -unit.Amps(*rule.FloorAmps)
	}
	return result
}

// addWiderScope keeps the lower caps, and the priority and floor of the narrower scope.
func (e *effects) addWiderScope(wider *effects) {
	for kind := range effectKindCount {
		if kind < negatedPriority || e[kind] == NoCap {
			e[kind] = min(e[kind], wider[kind])
		}
	}
}

// getNegatedValue returns 0 for a value that is not set.
func (e *effects) getNegatedValue(kind effectKind) unit.Amps {
	if e[kind] == NoCap {
		return 0
	}
	return -e[kind]
}

// GetSumCap returns the rule's cap on the sum in a scope with this rating, or NoCap.
func GetSumCap(rule *wire.Rule, ratingAmps unit.Amps, voltage int32) unit.Amps {
	amps := unit.Amps(NoCap)
	if rule.MaxAmps != nil {
		amps = unit.Amps(*rule.MaxAmps)
	}
	if rule.MaxPercent != nil {
		amps = min(amps, ratingAmps*unit.Amps(*rule.MaxPercent)/100)
	}
	if rule.MaxWatts != nil {
		amps = min(amps, unit.Amps(*rule.MaxWatts/rules.GetWattsPerAmp(voltage)))
	}
	return amps
}

// GetChargerCap returns the rule's cap on a covered charger with this maximum, or NoCap.
func GetChargerCap(rule *wire.Rule, maxAmps unit.Amps, voltage int32) unit.Amps {
	amps := unit.Amps(NoCap)
	if rule.Scope.Charger != "" {
		amps = GetSumCap(rule, maxAmps, voltage)
	}
	if rule.ChargerMaxAmps != nil {
		amps = min(amps, unit.Amps(*rule.ChargerMaxAmps))
	}
	return amps
}
