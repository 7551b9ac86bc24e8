package simulation

import (
	"testing"
)

func TestOtherDepotMakesRoomForAnUntrustedClock(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, Options{Features: Features{HasOCPP: true, HasTotals: true}, runSequence: (*world).runUntrustedClockBesideNeighbours, Properties: safetyProperties})
}
