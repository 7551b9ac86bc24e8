package energy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestReportedMissingEndMarksItsSessionOnlyAfterTheFinalization(t *testing.T) {
	for formatVersion, isMarked := range map[uint32]bool{1: false, wire.Version: true} {
		f, reading := newFixture(t), markEnded(newReading(1, 0, 5, 1000))
		f.sendReadings(5, reading)
		reading.LacksFinalReading = true
		require.NoError(t, Apply(&f.store, formatVersion, f.retention, f.buildReport(6, reading)))
		require.Equal(t, isMarked, f.listSessions()[0].LacksFinalReading)
	}
}
