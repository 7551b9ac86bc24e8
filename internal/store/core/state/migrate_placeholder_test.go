package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The removed depot has 277 V, so its 16 A are 13,296 W. At the default voltage they would be 11,040 W.
func TestTotalOverARemovedDepotWithoutARecordIsBlockedUntilThatHasDrained(t *testing.T) {
	h := newRemovedDepotHarness(t)
	h.upgradeFromVersion3(func(snapshot *wire.Snapshot) { snapshot.RemovedElements, snapshot.AuditEntries = nil, nil })
	require.True(t, h.getDepot("south").assignment.Depot.IsPlaceholder())
	h.requireSaved(newRuleWrite("safety", "feeder", &wire.Rule{Tier: "safety", Scope: fleetScope, TotalMaxWatts: new(int32(12_000))}))

	h.reportEnforced("north", 0)
	assert.False(t, h.readTotal().IsEnforced)
	assert.False(t, h.readTotal().IsSecured)

	h.requireSaved(newIsolateWrite("s1"))
	h.now = h.now.Add(time.Second)
	h.applyEntry(&wire.Entry{})
	h.reportEnforced("north", 0)
	assert.True(t, h.readTotal().IsEnforced)
}
