package energy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEndedSessionKeepsItsEndAndVehicleAfterTheFinalization(t *testing.T) {
	for formatVersion, expected := range map[uint32][]any{1: {false, "van-2"}, wire.Version: {true, "van-1"}} {
		f, ended, outdated := newFixture(t), markEnded(newReading(1, 0, 5, 1000)), newReading(1, 0, 6, 900)
		ended.VehicleId, outdated.VehicleId = "van-1", "van-2"
		f.sendReadings(5, ended)
		f.template.Epoch++
		require.NoError(t, Apply(&f.store, formatVersion, f.retention, f.buildReport(6, outdated)))
		session := f.listSessions()[0]
		assert.Equal(t, expected, []any{session.HasEnded, session.VehicleId}, "version %d", formatVersion)
	}
}

func TestOnlyALateStopNamesTheVehicleOfAnEndedSession(t *testing.T) {
	for energyWh, expectedID := range map[int64]string{1000: "", 1100: "van-1"} {
		f, repeated := newFixture(t), markEnded(newReading(1, 0, 5, energyWh))
		f.sendReadings(5, markEnded(newReading(1, 0, 5, 1000)))
		repeated.VehicleId = "van-1"
		f.sendReadings(6, repeated)
		assert.Equal(t, expectedID, f.listSessions()[0].VehicleId, "%d Wh", energyWh)
	}
}

func TestRemovalEndsASessionUntilItsChargerReportsItAgain(t *testing.T) {
	f := newFixture(t)
	listRunning := func() []*wire.RemovedConnector {
		running, next, err := ListRunningConnectors(&f.store, nil, 1)
		require.NoError(t, err)
		require.Nil(t, next)
		return running
	}
	assertEnded := func(expected bool) {
		t.Helper()
		session := f.listSessions()[0]
		assert.Equal(t, []bool{expected, expected, expected}, []bool{session.HasEnded, session.LacksFinalReading, len(listRunning()) == 0})
	}
	f.sendReadings(5, newReading(1, 0, 5, 1000))
	outdated := listRunning()
	f.sendReadings(6, newReading(1, 0, 6, 1100))
	require.NoError(t, ApplyRemovals(&f.store, wire.Version, outdated))
	assertEnded(false)

	require.NoError(t, ApplyRemovals(&f.store, wire.Version, listRunning()))
	assertEnded(true)

	f.sendReadings(9, newReading(1, 0, 9, 1500))
	assertEnded(false)
	assert.Equal(t, []int64{1500}, f.listSessionWh())
}
