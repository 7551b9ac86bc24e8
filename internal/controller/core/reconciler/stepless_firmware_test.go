package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShareThatFirmwareWithoutStepsCannotKeepGoesToAnotherVehicle(t *testing.T) {
	f := newOfflineFixture(t, 60, 20, 2)
	f.devices["a"].lacksSteps = true
	f.putScheduledCap(0, 2*time.Hour)
	f.plug("a", "b")
	f.run(time.Minute)
	require.EqualValues(t, []int32{0, 20}, f.listFallbacks())
}
