package workload

import (
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// A flip swaps which half of every circuit's chargers has the higher priority,
// so each depot must finish cuts before it can grant the increases.
//
// Chargers with an even index always have their own rule, with priority 1 or
// -1. The others get priority 2 or -2 from the fleet rule, then from a depot
// rule, then from their own rule. The narrower rules would mask the next fleet
// rule, so they are deleted half an interval later, which changes no target.

const (
	flipRulePrefix = "flip."

	flipInterval     = 5 * time.Second
	firstFlipOffset  = time.Second
	revisionCount    = 3
	revisionInterval = 150 * time.Millisecond
	// maxBatchOperations bounds the puts and deletes of one request.
	maxBatchOperations = 1000

	flipCutsPerSecond = 100
	cutLifetime       = time.Second
	maxCutPercent     = 95
)

func listFlipSetup(fleet *topology.Fleet) []Event {
	const sign = -1
	events := listBatches(fleet, func(depot *topology.Depot, batch *RuleBatch) {
		for index := 0; index < len(depot.Chargers); index += 2 {
			batch.Put = append(batch.Put, newChargerFlipRule(depot, index, sign))
		}
	})
	return append(events, newFleetFlip(sign))
}

// flipSource generates one flip at a time.
type flipSource struct {
	fleet     *topology.Fleet
	flipCount int
	pending   []Event
}

func newFlipSource(fleet *topology.Fleet) *flipSource {
	source := &flipSource{fleet: fleet}
	source.planFlip()
	return source
}

func (s *flipSource) getNextOffset() time.Duration { return s.pending[0].GetOffset() }

func (s *flipSource) generateEvent() Event {
	event := s.pending[0]
	if s.pending = s.pending[1:]; len(s.pending) == 0 {
		s.planFlip()
	}
	return event
}

func (s *flipSource) planFlip() {
	offset := firstFlipOffset + time.Duration(s.flipCount)*flipInterval
	sign := int32(1 - 2*(s.flipCount%2)) // 1 if the odd chargers go up.
	switch s.flipCount % 3 {
	case 0:
		s.schedule(offset, []Event{newFleetFlip(sign)})
	case 1:
		for revision := range revisionCount {
			s.schedule(offset+time.Duration(revision)*revisionInterval, listDepotFlips(s.fleet, sign))
			sign = -sign
		}
	case 2:
		s.schedule(offset, listChargerFlips(s.fleet, sign))
		s.schedule(offset+flipInterval/2, listMaskDeletions(s.fleet))
	}
	s.flipCount++
}

func (s *flipSource) schedule(offset time.Duration, events []Event) {
	for _, event := range events {
		event.OffsetMicros = offset.Microseconds()
		s.pending = append(s.pending, event)
	}
}

func newFleetFlip(sign int32) Event {
	return Event{Put: new(newPriorityRule(flipRulePrefix+"fleet", rules.Scope{Fleet: true}, 2*sign))}
}

func listDepotFlips(fleet *topology.Fleet, sign int32) []Event {
	var events []Event
	for _, depot := range fleet.Depots {
		put := newPriorityRule(flipRulePrefix+depot.ID, rules.Scope{Depot: depot.ID}, 2*sign)
		events = append(events, Event{Depot: depot.ID, Put: &put})
	}
	return events
}

func listChargerFlips(fleet *topology.Fleet, sign int32) []Event {
	return listBatches(fleet, func(depot *topology.Depot, batch *RuleBatch) {
		for index := range depot.Chargers {
			batch.Put = append(batch.Put, newChargerFlipRule(depot, index, sign))
		}
	})
}

func newChargerFlipRule(depot *topology.Depot, chargerIndex int, sign int32) RulePut {
	priority := 2 * sign
	if chargerIndex%2 == 0 {
		priority = -sign
	}
	id := depot.Chargers[chargerIndex].ID
	return newPriorityRule(flipRulePrefix+id, rules.Scope{Charger: id}, priority)
}

func listMaskDeletions(fleet *topology.Fleet) []Event {
	return listBatches(fleet, func(depot *topology.Depot, batch *RuleBatch) {
		batch.Delete = append(batch.Delete, flipRulePrefix+depot.ID)
		for index := 1; index < len(depot.Chargers); index += 2 {
			batch.Delete = append(batch.Delete, flipRulePrefix+depot.Chargers[index].ID)
		}
	})
}

// listBatches packs whole depots into batches. addDepot adds at most one
// operation for each charger.
func listBatches(fleet *topology.Fleet, addDepot func(*topology.Depot, *RuleBatch)) []Event {
	var events []Event
	var batch *RuleBatch
	for index := range fleet.Depots {
		depot := &fleet.Depots[index]
		if batch == nil || len(batch.Put)+len(batch.Delete)+len(depot.Chargers) > maxBatchOperations {
			batch = &RuleBatch{}
			events = append(events, Event{Depot: depot.ID, Batch: batch})
		}
		addDepot(depot, batch)
	}
	return events
}

// cutSource caps random circuits below their share of the depot's load, and
// lifts each cap after cutLifetime.
type cutSource struct {
	poissonProcess
	depots   []*depotModel
	cutCount int
	deletes  eventQueue
}

func newCutSource(config Config, model *fleetModel) *cutSource {
	return &cutSource{
		poissonProcess: newPoissonProcess(config, ruleStream, config.getChangeRate(flipCutsPerSecond)),
		depots:         model.depots,
	}
}

func (s *cutSource) getNextOffset() time.Duration {
	return min(s.nextOffset, s.deletes.getNextOffset())
}

func (s *cutSource) generateEvent() Event {
	if s.deletes.getNextOffset() <= s.nextOffset {
		return s.deletes.generateEvent()
	}
	defer s.advance()
	depot := s.depots[s.random.IntN(len(s.depots))]
	circuitIndex := s.random.IntN(len(depot.Circuits))
	percent := minCapPercent + s.random.IntN(maxCutPercent-minCapPercent+1)
	s.cutCount++
	event := Event{Depot: depot.ID, Put: &RulePut{ID: "cut." + strconv.Itoa(s.cutCount), Rule: rules.Rule{
		Tier:    rules.TierSafety,
		Scope:   rules.Scope{Depot: depot.ID, Circuit: depot.Circuits[circuitIndex].ID},
		MaxAmps: new(int32(depot.getShareAmps(circuitIndex) * percent / 100)),
	}}}
	s.deletes.scheduleDelete(s.nextOffset+cutLifetime, event)
	return event
}
