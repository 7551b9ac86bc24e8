package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestCapOnARemovedDepotWithoutARecordIsBlockedByItsDrainingCharger(t *testing.T) {
	for name, rule := range map[string]*wire.Rule{
		"amperes": {MaxAmps: new(int32(100))}, "percent": {MaxPercent: new(int32(10))}, "watts": {MaxWatts: new(int32(100_000))},
		"total": {TotalMaxWatts: new(int32(100_000))},
	} {
		for rootID, isEnforced := range map[string]bool{"main": true, wire.PlaceholderRootID: false} {
			f := newEmptyFixture(t, reconciler.DefaultConfig, topology.MaxCircuitAmps)
			f.depot.Circuits[0].Id, f.addCharger("a").Circuit = rootID, rootID
			f.takeOver()
			f.setDemand("a", 32)
			f.run(4 * time.Second)
			f.setCutOff("a", true)
			f.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{DeletedDepotIds: []string{"north"}}}})
			rule.Id, rule.Tier, rule.Scope = "cap", "safety", &wire.Scope{Fleet: true}
			f.putRule(rule)
			f.run(time.Minute)

			enforcement := f.getEnforcement(rule)
			require.True(t, enforcement.Applied, name)
			require.Equal(t, isEnforced, enforcement.Enforced, "%s on %s", name, rootID)
			if !isEnforced {
				require.Len(t, enforcement.Blockers, 1, name)
				assert.Equal(t, "a", enforcement.Blockers[0].ChargerId, name)
			}
		}
	}
}
