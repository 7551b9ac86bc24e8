package simulation

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// followerScheduleDivisor keeps the test short, since a follower makes a schedule several times as expensive.
const followerScheduleDivisor = 50

func TestFollowerAgreesWithTheLeader(t *testing.T) {
	t.Parallel()
	for _, options := range append(slices.Collect(maps.Values(testOptions)), Options{}) {
		options.hasFollower, options.Properties = true, string(PropertyAgreement)
		for offset := range max(*scheduleCount/followerScheduleDivisor, 1) {
			options.Seed = *firstSeed + offset
			_, violation := Run(options)
			require.Nil(t, violation, "%+v", options.Features)
		}
	}
}
