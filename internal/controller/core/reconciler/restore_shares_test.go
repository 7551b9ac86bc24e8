package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestFirstGrantAfterARestoreKeepsTheShareThatAChargerReports(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 60, "a")
	f.depot.Circuits[0].MaxBaseLoadAmps, f.depot.Chargers[0].FallbackAmps = 50, 0
	f.putTopology()
	f.setDemand("a", 8)
	f.saveReading("main", 0, 0, 0)
	f.run(5 * time.Second)
	clear(f.meterAmps)
	f.restore()
	for range 20 { // Only a token from after the restore saves valid readings.
		f.run(time.Second)
		f.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "main", Amps: []int32{0, 0, 0}}}})
	}

	f.run(20 * time.Second)

	f.requireLimits(8)
	require.False(t, f.hasStopped("a"))
}
