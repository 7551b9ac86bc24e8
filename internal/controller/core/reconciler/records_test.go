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
	f.run(config.WriteBehindDelay / 4)
	f.setDemand("a", 16)
	f.run(config.WriteBehindDelay / 4)
	assert.EqualValues(t, 16, f.assignment.Records[0].DemandMaxAmps)
	assert.Equal(t, 20+config.CeilingSlackAmps, f.assignment.Records[1].LimitCeilingAmps)

	f.run(config.WriteBehindDelay)
	assert.Equal(t, 10+config.CeilingSlackAmps, f.assignment.Records[1].LimitCeilingAmps)
}
