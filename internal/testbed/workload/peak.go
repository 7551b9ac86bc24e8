package workload

import (
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	peakChangesPerSecond = 5000

	// The rest of the changes are caps on one charger.
	safetyFraction   = 0.10
	utilityFraction  = 0.20
	priorityFraction = 0.35

	maxPriority = 3

	minCapPercent     = 60
	maxCapStepPercent = 5
	// One in capRedrawInterval circuit caps is independent of the previous value.
	capRedrawInterval = 50

	shortRuleLifetime = 5 * time.Second
)

// ruleSource generates the rule changes of the Peak workload.
type ruleSource struct {
	poissonProcess
	depots []*depotModel
	// cumulativeWeights is the Zipf distribution over depots. rand.Zipf does not
	// support the exponent 1.
	cumulativeWeights []float64
	// capAmps holds the current value of each circuit cap, by rule id.
	capAmps map[string]int32

	hasShortLivedRules bool
	shortRuleCount     int
	deletes            eventQueue
}

func newRuleSource(config Config, model *fleetModel) *ruleSource {
	source := &ruleSource{
		poissonProcess:     newPoissonProcess(config, ruleStream, config.getChangeRate(peakChangesPerSecond)),
		depots:             model.depots,
		capAmps:            make(map[string]int32),
		hasShortLivedRules: config.ShortLivedRules,
	}
	sum := 0.0
	for index := range model.depots {
		sum += 1 / float64(index+1)
		source.cumulativeWeights = append(source.cumulativeWeights, sum)
	}
	return source
}

func (s *ruleSource) generateEvent() Event {
	defer s.advance()
	depotIndex, _ := slices.BinarySearch(s.cumulativeWeights, s.random.Float64()*s.cumulativeWeights[len(s.depots)-1])
	depot := s.depots[depotIndex]
	switch kind := s.random.Float64(); {
	case kind < safetyFraction:
		circuitIndex := s.random.IntN(len(depot.Circuits))
		scope := rules.Scope{Depot: depot.ID, Circuit: depot.Circuits[circuitIndex].ID}
		return s.walkCap("safety."+depot.ID+"."+scope.Circuit, rules.TierSafety, scope, depot, circuitIndex)
	case kind < safetyFraction+utilityFraction:
		return s.walkCap(GetUtilityRuleID(depot.ID), rules.TierUtility, rules.Scope{Depot: depot.ID}, depot, 0)
	case kind < safetyFraction+utilityFraction+priorityFraction:
		chargerID := depot.Chargers[s.random.IntN(len(depot.Chargers))].ID
		put := newPriorityRule("priority."+chargerID, rules.Scope{Charger: chargerID}, s.random.Int32N(maxPriority+1))
		return Event{Depot: depot.ID, Put: &put}
	default:
		return s.generateChargerCap(depot)
	}
}

// GetUtilityRuleID returns the id of a depot's most frequently changed rule.
func GetUtilityRuleID(depotID string) string { return "utility." + depotID }

// walkCap moves a circuit cap one step of its random walk.
func (s *ruleSource) walkCap(id string, tier rules.Tier, scope rules.Scope, depot *depotModel, circuitIndex int) Event {
	highestAmps := depot.getUncappedLoad(circuitIndex)
	lowestAmps := (highestAmps*minCapPercent + 99) / 100
	amps, exists := s.capAmps[id]
	if !exists || s.random.IntN(capRedrawInterval) == 0 {
		amps = s.drawBetween(lowestAmps, highestAmps)
	} else {
		maxStep := depot.Circuits[circuitIndex].RatingAmps * maxCapStepPercent / 100
		amps = max(lowestAmps, min(highestAmps, amps+s.drawBetween(-maxStep, maxStep)))
	}
	s.capAmps[id] = amps
	return Event{Depot: depot.ID, Put: &RulePut{ID: id, Rule: rules.Rule{Tier: tier, Scope: scope, MaxAmps: &amps}}}
}

// generateChargerCap spends the change on a deletion if one is due, so
// short-lived rules leave the rate as it is.
func (s *ruleSource) generateChargerCap(depot *depotModel) Event {
	if s.deletes.getNextOffset() <= s.nextOffset {
		return s.deletes.generateEvent()
	}
	charger := &depot.Chargers[s.random.IntN(len(depot.Chargers))]
	event := Event{Depot: depot.ID, Put: &RulePut{ID: "cap." + charger.ID, Rule: rules.Rule{
		Tier:           rules.TierOperator,
		Scope:          rules.Scope{Charger: charger.ID},
		ChargerMaxAmps: new(s.drawBetween(topology.DefaultMinAmps, charger.MaxAmps)),
	}}}
	if s.hasShortLivedRules {
		s.shortRuleCount++
		event.Put.ID += "." + strconv.Itoa(s.shortRuleCount)
		s.deletes.scheduleDelete(s.nextOffset+shortRuleLifetime, event)
	}
	return event
}

func (s *ruleSource) drawBetween(lowest, highest int32) int32 {
	return lowest + s.random.Int32N(highest-lowest+1)
}

func newPriorityRule(id string, scope rules.Scope, priority int32) RulePut {
	return RulePut{ID: id, Rule: rules.Rule{Tier: rules.TierOperator, Scope: scope, Priority: &priority}}
}
