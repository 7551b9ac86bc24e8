package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRestoreWithAWitnessStopsNoVehicle(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(*world){"no lost cap": (*world).runRestoreThatKeepsLeases, "distant lost cap": (*world).runLostDistantCap} {
		options := Options{Features: Features{HasSecondPath: true}, runSequence: run, Properties: safetyProperties + "," + string(PropertyNoStop)}
		t.Run(name, func(t *testing.T) { checkSchedules(t, (*scheduleCount+9)/10, options) })
	}
}

// The others are the known fault "setup of OCPP chargers after a restore".
func TestRestoreWithAWitnessRenewsMostOCPPChargers(t *testing.T) {
	t.Parallel()
	const count = 40
	result := runSchedules(count, Options{Features: Features{HasOCPP: true}, runSequence: (*world).runRestoreThatKeepsProfiles, Properties: safetyProperties + ",P8"}, true)
	assert.LessOrEqual(t, len(result.violations), count/8, "%v", result.violations)
	known := knownStops["setup of OCPP chargers after a restore"]
	for _, violation := range result.violations {
		assert.Equal(t, known.property, violation.Property, "%v", violation)
		assert.Contains(t, violation.Error(), known.symptom)
	}
}
