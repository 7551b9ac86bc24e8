package reconciler_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestUrgentWriteLeavesOtherCeilingsUntilTheyAreDue(t *testing.T) {
	config := reconciler.DefaultConfig
	f := newFixture(t, config, 40, "a", "b")
	f.putCap("utility", 20)
	f.run(config.Authority.WriteBehindDelay / 4)
	f.setDemand("a", 16)
	f.run(config.Authority.WriteBehindDelay / 4)
	assert.EqualValues(t, 16, f.getRecord(0).DemandMaxAmps)
	assert.EqualValues(t, 20+config.Authority.CeilingSlackAmps, f.getRecord(1).LimitCeilingAmps)

	f.run(config.Authority.WriteBehindDelay)
	assert.EqualValues(t, 10+config.Authority.CeilingSlackAmps, f.getRecord(1).LimitCeilingAmps)
}
