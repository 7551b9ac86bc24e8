package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestGridMeterSubtractsOnlyOCPPSamplesThatProveTheDraw(t *testing.T) {
	const baseLoadAmps, maxBaseLoadAmps, drawAmps = 40, 100, 60
	for name, test := range map[string]struct {
		trust          topology.Trust
		sampleInterval time.Duration
		sampleAmps     int32
		watts          *int32
		expectedAmps   int32
	}{
		"sample each minute":       {topology.TrustLeased, time.Minute, drawAmps, new(int32(3 * 230 * drawAmps)), baseLoadAmps},
		"sample before a taper":    {topology.TrustLeased, 140 * time.Second, 64, new(int32(3 * 230 * 64)), maxBaseLoadAmps},
		"sample before a pause":    {topology.TrustLeased, time.Minute, 64, nil, maxBaseLoadAmps},
		"two phases at 110%":       {topology.TrustLeased, time.Minute, drawAmps, new(int32(2 * 253 * drawAmps)), maxBaseLoadAmps},
		"charger that lacks trust": {"", time.Minute, drawAmps, new(int32(3 * 230 * drawAmps)), maxBaseLoadAmps},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: test.trust}, "a")
			f.depot.Circuits[0].MaxBaseLoadAmps = maxBaseLoadAmps
			f.putTopology()
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = &test.sampleAmps, status.Clock-status.Clock%test.sampleInterval.Microseconds()
				status.Connectors = []*chargerpb.Connector{{Id: 1, PowerWatts: test.watts}}
			}
			f.runStations(10 * time.Second)
			lowestAmps := int32(maxBaseLoadAmps)
			for range 100 {
				reading := &wire.Reading{CircuitId: "main", Amps: slices.Repeat([]int32{baseLoadAmps + drawAmps}, 3)}
				estimate := f.owner.EstimateBaseLoad(f.now, &wire.EstimateBaseLoadRequest{Reading: reading})
				require.Empty(t, estimate.Problem)
				lowestAmps = min(lowestAmps, estimate.Amps[0])
				f.saveReading("main", estimate.Amps...)
				f.runStations(3 * time.Second)
			}
			assert.Equal(t, test.expectedAmps, lowestAmps)
		})
	}
}

func TestGridMeterHoldsAnObservedMaximumUntilItIsReset(t *testing.T) {
	for isReset, expectedAmps := range map[bool]int32{false: 150, true: 110} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		f.depot.Circuits[0].MaxBaseLoadAmps = 100
		f.putTopology()
		amps := []int32{150, 150, 150}
		stored := &wire.Reading{CircuitId: "main", Amps: amps, ObservedMaxAmps: amps, ResetsObservedMax: isReset, Revision: 1 << 20}
		f.owner.HandleReadings(f.now, []meter.Reading{{Reading: stored, EndsAt: f.now.Add(wire.ReadingDuration)}})
		estimate := f.owner.EstimateBaseLoad(f.now, &wire.EstimateBaseLoadRequest{Reading: &wire.Reading{CircuitId: "main", Amps: []int32{110, 110, 110}}})
		assert.Equal(t, expectedAmps, estimate.Amps[0])
	}
}
