package workload

import (
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	// OverloadScale is the scale at which Overload is defined.
	OverloadScale = 0.25
	// OverloadControllerCount controllers get one CPU each.
	OverloadControllerCount = 3
	// FloodTokenCount operator tokens take turns in sending the flood.
	FloodTokenCount = 16

	floodChangesPerSecond = 100_000
	floodBatchSize        = 100
	// The flood's caps are from minFloodAmps up to, but not including, minFloodAmps+floodValueCount.
	minFloodAmps, floodValueCount = 8, 23
)

// floodSource yields batches of operator caps on random chargers, evenly spaced through the middle two thirds of the run.
type floodSource struct {
	random          *rand.Rand
	chargerIDs      []string
	nextOffset, end time.Duration
	interval        time.Duration
}

func newFloodSource(config Config, fleet *topology.Fleet) *floodSource {
	batchesPerSecond := floodChangesPerSecond / floodBatchSize * config.Scale / OverloadScale
	source := &floodSource{
		random: config.newRandom(floodStream), nextOffset: config.Duration / 6, end: config.Duration * 5 / 6,
		interval: time.Duration(float64(time.Second) / batchesPerSecond),
	}
	for _, depot := range fleet.Depots[:len(fleet.Depots)-config.IdleDepotCount] {
		for _, charger := range depot.Chargers {
			source.chargerIDs = append(source.chargerIDs, charger.ID)
		}
	}
	return source
}

func (s *floodSource) getNextOffset() time.Duration { return s.nextOffset }

func (s *floodSource) generateEvent() Event {
	batch := &RuleBatch{}
	// A partial shuffle selects distinct chargers.
	for index := range min(floodBatchSize, len(s.chargerIDs)) {
		other := index + s.random.IntN(len(s.chargerIDs)-index)
		s.chargerIDs[index], s.chargerIDs[other] = s.chargerIDs[other], s.chargerIDs[index]
		batch.Put = append(batch.Put, RulePut{ID: "flood." + s.chargerIDs[index], Rule: rules.Rule{
			Tier: rules.TierOperator, Scope: rules.Scope{Charger: s.chargerIDs[index]}, MaxAmps: new(minFloodAmps + s.random.Int32N(floodValueCount)),
		}})
	}
	if s.nextOffset += s.interval; s.nextOffset >= s.end {
		s.nextOffset = never
	}
	return Event{Batch: batch, IsFlood: true, Depot: batch.Put[0].Scope.Charger}
}
