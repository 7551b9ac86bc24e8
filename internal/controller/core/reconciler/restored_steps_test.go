package reconciler_test

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The step may be all that is left of a cap that the restore has lost (S15).
func TestStepOfADeletedCapRisesOnlyAfterTheConfirmation(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.scheduleCap("stop", 0, 10*time.Second)
	f.run(time.Second)
	f.restore()
	f.run(time.Second)
	f.deleteRule("stop")
	f.run(10 * time.Second)
	f.requireLimits(0)
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(2 * time.Second)
	f.requireLimits(32)
}
