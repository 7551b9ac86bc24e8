package reconciler_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestIncreaseIntervalHoldsUnderRandomCapsAndTakeovers(t *testing.T) {
	const interval = 4 * time.Second
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
		f.addCharger("a").MinIncreaseIntervalSeconds = int32(interval / time.Second)
		f.addCharger("b").SettleSeconds = int32(random.IntN(3))
		f.takeOver()
		f.setDemand("a", 32)
		f.setDemand("b", 32)
		f.run(time.Minute)
		d, increasedAt := f.devices["a"], unit.DistantPast
		d.linkDelay = time.Duration(random.IntN(3)) * 5 * stepDuration
		for range 3000 {
			switch random.IntN(300) {
			case 0, 1, 2, 3:
				f.putCap("utility", 12+random.Int32N(52))
			case 4, 5:
				f.inFlight, f.dropsWrites = nil, false
				f.takeOver()
				if random.IntN(2) == 0 { // The Step precedes the first confirmation.
					f.dropsConfirmations = true
					f.advance(stepDuration)
					f.dropsConfirmations = false
				}
			case 6:
				f.dropsWrites = true
			case 7:
				f.putTopology()
			}
			previousAmps := d.GetLimit().ActiveAmps
			if f.advance(stepDuration); d.GetLimit().ActiveAmps > previousAmps {
				require.LessOrEqual(t, increasedAt, f.now.Add(-interval), "seed %d: the increase from %d A at %v", seed, previousAmps, time.Duration(f.now))
				increasedAt = f.now
			}
		}
	}
}
