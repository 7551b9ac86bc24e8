package chaos

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const (
	meterScenario = "meter-outage"
	// pastReadingDuration outlasts a reading and the cuts that follow its end.
	pastReadingDuration = 13 * time.Second
)

// silenceMeters lets the readings of some depots end. Meanwhile chargers are cut off or
// the owners change, so that it is the chargers that must end their grants.
func (i *injection) silenceMeters(ctx context.Context) error {
	for index, depot := range i.getBusyDepots() {
		if index == 0 || i.drawBool() {
			defer i.generator.SilenceMeters(depot.ID)()
		}
	}
	i.logStep("stop meters for %v", pastReadingDuration)
	repair, err := i.patchChargers(ctx, i.drawChargers(), func() sim.ChargerPatch {
		return sim.ChargerPatch{UplinkLoss: new(1.0), DownlinkLoss: new(1.0), ClockDriftPPM: i.drawDrift()}
	})
	if err != nil {
		return err
	}
	end := time.Now().Add(pastReadingDuration)
	if i.drawBool() {
		if err := i.forceTakeover(ctx); err != nil {
			return err
		}
	}
	return undoAfter(ctx, time.Until(end), repair)
}
