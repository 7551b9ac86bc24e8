package workload

import (
	"math/rand/v2"
	"time"
)

const (
	// departureLifetime is the mean time between two changes of a charger's departure.
	departureLifetime = 600 * time.Second
	// Stays and needs are uniform between these bounds.
	minStay, maxStay     = 2 * time.Hour, 12 * time.Hour
	minNeedWh, maxNeedWh = 45_000, 90_000
)

// DeparturePut creates or replaces the departure of a charger, under the charger's id.
type DeparturePut struct {
	Charger string `json:"charger"`
	// StaySeconds counts from the time at which it is sent.
	StaySeconds int64 `json:"stay_seconds"`
	EnergyWh    int64 `json:"energy_wh"`
}

func drawDeparture(random *rand.Rand, depot *depotModel, charger int) Event {
	return Event{Depot: depot.ID, Departure: &DeparturePut{
		Charger:     depot.Chargers[charger].ID,
		StaySeconds: int64((minStay + time.Duration(random.Int64N(int64(maxStay-minStay)))) / time.Second),
		EnergyWh:    minNeedWh + random.Int64N(maxNeedWh-minNeedWh),
	}}
}

func listInitialDepartures(config Config, model *fleetModel) (events []Event) {
	random := config.newRandom(initialDepartureStream)
	for _, depot := range model.depots {
		for charger := range depot.Chargers {
			events = append(events, drawDeparture(random, depot, charger))
		}
	}
	return events
}

// departureSource changes the departures of uniformly chosen chargers.
type departureSource struct {
	poissonProcess
	// depots and indexes have an element for each charger.
	depots  []*depotModel
	indexes []int
}

func newDepartureSource(config Config, model *fleetModel) *departureSource {
	source := &departureSource{}
	for _, depot := range model.depots {
		for index := range depot.Chargers {
			source.depots, source.indexes = append(source.depots, depot), append(source.indexes, index)
		}
	}
	source.poissonProcess = newPoissonProcess(config, departureStream, float64(len(source.depots))/departureLifetime.Seconds())
	return source
}

func (s *departureSource) generateEvent() Event {
	s.advance()
	position := s.random.IntN(len(s.depots))
	return drawDeparture(s.random, s.depots[position], s.indexes[position])
}
