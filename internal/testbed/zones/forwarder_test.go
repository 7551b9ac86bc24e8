package zones

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLinksOfTheFarZoneHaveItsRateAndRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &forwarder{config: Config{RoundTrip: 70 * time.Millisecond, NearRoundTrip: 2 * time.Millisecond, MegabitsPerSecond: 1}}
		random := rand.New(rand.NewPCG(1, 0))
		listDelays := func(from, to byte) (delays []time.Duration) {
			for range 4 {
				if dueAt, isLost := f.schedulePacket(from, to, 5000, random); !isLost {
					delays = append(delays, time.Until(dueAt)/time.Millisecond)
				}
			}
			return delays
		}
		require.Equal(t, []time.Duration{1, 1, 1, 1}, listDelays(2, 1))
		require.Equal(t, []time.Duration{75, 115, 155}, listDelays(1, 3))
		require.Equal(t, []time.Duration{75, 115, 155}, listDelays(3, 2))
	})
}
