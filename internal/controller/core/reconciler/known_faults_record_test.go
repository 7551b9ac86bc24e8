package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// The api node reports secured if the owner does, names no untrusted charger, and the held amps of all depots fit the total.
func TestScheduledTotalNamesAnAcknowledgedChargerWhileItsBudgetFalls(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(time.Minute)
	total := &wire.Rule{Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(64))}
	f.scheduleRule(total, 40*time.Second)
	f.runStations(10 * time.Second)
	require.Equal(t, []string{"a"}, f.getEnforcement(total).UntrustedChargerIds)

	other := &wire.Depot{Id: otherDepotID, TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 64, MaxBaseLoadAmps: 10}}}
	f.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{other}}}})
	f.run(time.Second) // Charger a has not accepted its lower step yet.

	require.Equal(t, []string{"a"}, f.getEnforcement(total).UntrustedChargerIds)
}

// hasExcessAfter reports whether the history of the rule "cap" has an exceeded interval that ends after storeTime.
func (f *fixture) hasExcessAfter(storeTime unit.StoreTime) bool {
	return slices.ContainsFunc(f.readHistory("cap"), func(interval caphistory.Interval) bool {
		return interval.Excess != nil && interval.End > int64(storeTime)
	})
}

func TestSecuredCapThatStartsDuringAStoreOutageRecordsNoExcess(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	rule := f.putScheduledCap(20, 2*time.Second)
	f.run(time.Second)
	require.True(t, f.getEnforcement(rule).Secured)
	securedAt := f.readStoreClock()

	f.dropsConfirmations, f.dropsWrites = true, true
	f.run(time.Second)
	f.requireLimits(10, 10)
	f.run(8 * time.Second)
	f.dropsWrites = false
	f.commit(&wire.Entry{})
	f.reopenSession()
	f.run(4 * time.Second)

	expectFault(t, f.hasExcessAfter(securedAt), "the history has an excess of a cap that held")
}

// The successor inherits the record of an unresponsive charger, whose ceiling counts as exact.
func TestTakeoverAfterAnUnstoredReconnectRecordsNoExcess(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.setCutOff("a", true)
	rule := f.putCap("safety", 10)
	f.run(8 * time.Second)
	require.False(t, f.getRecord(0).Responsive)

	f.dropsWrites = true
	f.setCutOff("a", false)
	f.run(6 * time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	enforcedAt := f.readStoreClock()

	f.dropsWrites = false
	f.takeOver()
	f.run(4 * time.Second)
	f.requireLimits(10)

	expectFault(t, f.hasExcessAfter(enforcedAt), "the history has an excess of a cap that held")
}
