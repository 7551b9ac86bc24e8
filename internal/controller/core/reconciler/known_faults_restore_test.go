package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestCutAfterARestoreKeepsAVehicleChargingBeforeItsMeterReports(t *testing.T) {
	isStoppedByCut := func(hasNewReading bool) bool {
		f := newFixture(t, reconciler.DefaultConfig, 60, "a")
		f.depot.Circuits[0].MaxBaseLoadAmps, f.depot.Chargers[0].FallbackAmps = 50, 0
		f.putTopology()
		f.saveReading("main", 25, 25, 25)
		f.run(5 * time.Second)
		clear(f.meterAmps)
		f.restore()
		if hasNewReading {
			f.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "main", Amps: []int32{25, 25, 25}}}})
		}
		f.run(time.Second)
		f.requireLimits(32)
		f.clearLogs()

		f.putRule(&wire.Rule{Id: "cut", Tier: "safety", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(51))})
		f.run(time.Second)
		return f.hasStopped("a")
	}

	require.False(t, isStoppedByCut(true))
	expectFault(t, isStoppedByCut(false), "the vehicle stops, although the last reading leaves 26 A for it")
}
