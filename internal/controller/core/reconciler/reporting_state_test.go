package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportingStateHasOnlyTheBoundDevices(t *testing.T) {
	f := newEmptyFixture(t, slacklessConfig, 64)
	f.addCharger("a")
	f.addCharger("absent")
	delete(f.devices, "absent")
	f.takeOver()
	f.run(2 * time.Second)

	state, _ := f.owner.BuildReportingState(f.now)
	require.Equal(t, f.owner.GetClaim().Epoch, state.EnergyEpoch)
	require.Len(t, state.Chargers, 1)
	require.Equal(t, []any{"a", "a", uint32(22_080)}, []any{state.Chargers[0].Id, string(state.Chargers[0].DeviceId), state.Chargers[0].MaxWatts})
}
