package workload

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

const (
	curtailmentID     = "curtailment"
	curtailmentPeriod = 5 * time.Second
)

// curtailmentPercents are successive totals, as shares of the fleet's uncapped load. A deletion follows them.
var curtailmentPercents = []int{50, 25}

// curtailmentSource repeatedly caps the whole fleet, lowers that total and lifts it.
type curtailmentSource struct {
	model      *fleetModel
	nextOffset time.Duration
	eventCount int
}

func (s *curtailmentSource) getNextOffset() time.Duration { return s.nextOffset }

func (s *curtailmentSource) generateEvent() Event {
	position := s.eventCount % (len(curtailmentPercents) + 1)
	s.eventCount++
	s.nextOffset += curtailmentPeriod
	if position == len(curtailmentPercents) {
		return Event{Delete: &RuleDelete{ID: curtailmentID, Tier: rules.TierUtility}}
	}
	loadAmps := 0
	for _, depot := range s.model.depots {
		loadAmps += int(depot.getUncappedLoad(0))
	}
	return Event{WaitsForEnforcement: true, Put: &RulePut{ID: curtailmentID, Rule: rules.Rule{
		Tier: rules.TierUtility, Scope: rules.Scope{Fleet: true}, TotalMaxAmps: new(int32(loadAmps * curtailmentPercents[position] / 100)),
	}}}
}
