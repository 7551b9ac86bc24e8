package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// No query calls StoreEnforcement here, so the owner must write the ceilings by itself.
func TestEnforcedCapIsStoredBeforeTheWriteBehindDelay(t *testing.T) {
	for name, scope := range map[string]*wire.Scope{"depot": {Depot: "north"}, "charger": {Charger: "a"}} {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 64, 0, 32)
			f.run(5 * time.Second)
			rule := &wire.Rule{Id: "cap", Tier: "utility", Scope: scope, MaxAmps: new(int32(10))}
			f.putRule(rule)
			f.run(3 * stepDuration)
			require.True(t, f.getEnforcement(rule).Enforced)
			f.run(reconciler.DefaultConfig.Authority.WriteBehindDelay / 2)

			f.setCutOff("a", true)
			f.takeOver()
			f.run(time.Second)
			require.True(t, f.getEnforcement(rule).Enforced)
		})
	}
}
