package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestStepsAreNotTimedFromALateStatus(t *testing.T) {
	var s anchors
	addConfirmed := func(bootID uint64, clock, receivedAt time.Duration) anchor {
		s.add(anchor{bootID, clock.Microseconds(), unit.Instant(receivedAt)}, unit.DistantPast)
		return s.confirm(unit.Instant(receivedAt + 1))
	}
	prompt := addConfirmed(1, time.Second, time.Second)
	require.NotEqual(t, prompt, addConfirmed(1, 6*time.Second, 21*time.Second))
	require.Equal(t, prompt, s.forSteps)

	drifted := addConfirmed(1, time.Hour*98/100, time.Hour)
	require.Equal(t, drifted, s.forSteps)
	rebooted := addConfirmed(2, time.Second, time.Hour+time.Minute)
	require.Equal(t, rebooted, s.forSteps)
}
