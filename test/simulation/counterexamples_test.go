package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// fixedSeeds once had a violation. Each occurs in fewer than one of 10,000 schedules, so the default run
// would miss its return. They lose their meaning when the simulation's random draws change.
var fixedSeeds = []uint64{
	11402738, 11683614, 11978712, 13756905, 20800109, 31824861, 32237774, 33835392, 36625599, 416905919, 426910176, 435406758,
	11445312, 11864420, 13330004, 13428120, 13542568, 20621182, 21229112, 32236573, 36806650, 1615105297,
	547109432, 1625504943, 1626000393, 1626604343,
	11007898, 11025794, 11035901, 11102132, 11283577, 11342665, 13594197, 20223240, 34007300, 35828978,
	11498524, 11560930, 11824843, 11485870, 13429316, 13972795, 33202080, 33214165, 34009288, 31810958, 535607389, 547103428,
	567400780, 1235304961,
	33820996, 917506784, 557001080,
	11007898, 11025794, 11035901, 11102132, 11283577, 11342665, 13594197, 20223240, 33835392, 34007300, 35828978, 36625599,
	33820996, 917506784, 557001080, 957108904,
	11089409, 11327213, 11493256, 11916416, 770016060, 13842585, 13899332,
	20648912, 21220991, 21429239, 22097372, 34603616, 536802360, 1235609376, 1236507183,
	11945611, 11194860, 11187906, 11636864, 11662997, 11677013, 11776106, 11779383,
	13119476, 13223596,
	32430549, 33204588, 33800290, 34010843, 34612439, 35030967, 35217308, 35417821, 36638814, 37221701, 35030590,
	536905019, 556801200, 1245607742, 1255807067,
	13446044,
}

func TestFixedCounterexamples(t *testing.T) {
	t.Parallel()
	for _, seed := range fixedSeeds {
		_, violation := Run(Options{Seed: seed})
		assert.Nil(t, violation)
	}
}

// This is a known fault of docs/ocpp.md. After a restore repeats a charger's setup, one failed
// write deletes its guard and another its lease. Move the seed to fixedSeeds with the fix.
func TestKnownFaultOfFailedWritesAfterARestore(t *testing.T) {
	t.Parallel()
	_, violation := Run(Options{Seed: 36632014})
	if assert.NotNil(t, violation) {
		assert.Equal(t, PropertyCaps, violation.Property)
	}
}

// This is a known fault of docs/ocpp.md. The gateways' clocks make a dead connection look newer than the live one.
func TestKnownFaultOfMisorderedConnections(t *testing.T) {
	t.Parallel()
	_, violation := Run(Options{Seed: 444801422})
	if assert.NotNil(t, violation) {
		assert.Equal(t, PropertyStatus, violation.Property)
	}
}
