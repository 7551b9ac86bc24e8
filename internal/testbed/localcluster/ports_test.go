package localcluster

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRangesWithoutEphemeralPortsComeFirst(t *testing.T) {
	basePorts := listBasePorts(12800, 64400)
	assert.ElementsMatch(t, []int{12000, 12400, 64800}, basePorts[:3])
	assert.Len(t, basePorts, rangeCount)
}
