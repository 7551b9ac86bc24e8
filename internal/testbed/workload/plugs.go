package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	plugInterval           = 3 * time.Second
	hubPlugEventsPerSecond = 50
)

// plugSource gives each depot one plug event every plugInterval, at a random phase.
type plugSource struct {
	random *rand.Rand
	// depots is in the order of phases, which is sorted.
	depots     []*depotModel
	phases     []time.Duration
	start      time.Duration
	eventCount int
}

func newPlugSource(config Config, model *fleetModel) *plugSource {
	source := &plugSource{random: config.newRandom(plugStream), start: -config.WarmUp}
	for _, index := range source.random.Perm(len(model.depots)) {
		if depot := model.depots[index]; depot != model.hub {
			source.depots = append(source.depots, depot)
			source.phases = append(source.phases, time.Duration(source.random.Int64N(int64(plugInterval))))
		}
	}
	slices.Sort(source.phases)
	return source
}

func (s *plugSource) getNextOffset() time.Duration {
	round, index := s.eventCount/len(s.depots), s.eventCount%len(s.depots)
	return s.start + time.Duration(round)*plugInterval + s.phases[index]
}

func (s *plugSource) generateEvent() Event {
	depot := s.depots[s.eventCount%len(s.depots)]
	s.eventCount++
	return depot.togglePlug(s.random)
}

// hubSource is the plug churn of the hub depot.
type hubSource struct {
	poissonProcess
	hub *depotModel
}

func newHubSource(config Config, model *fleetModel) *hubSource {
	return &hubSource{poissonProcess: newPoissonProcess(config, hubStream, hubPlugEventsPerSecond), hub: model.hub}
}

func (s *hubSource) generateEvent() Event {
	s.advance()
	return s.hub.togglePlug(s.random)
}
