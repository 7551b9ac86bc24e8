package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const (
	// offlineScenario needs offline limits, and gets defaultOfflinePercent without --offline-percent.
	offlineScenario       = "uplink-outage"
	defaultOfflinePercent = 60
	// fallbackRaiseTime covers the wait of an owner before it raises a fallback.
	fallbackRaiseTime = 25 * time.Second
)

// awaitFallbacks gives the fallbacks the time to follow the vehicles again.
func (i *injection) awaitFallbacks(ctx context.Context) error {
	return wait.Sleep(ctx, fallbackRaiseTime)
}

// cutUplink cuts a whole depot off past its leases, in one case in two across a takeover.
func (i *injection) cutUplink(ctx context.Context) error {
	depot, cutTime := drawElement(i.getBusyDepots(), i.random), time.Now()
	var ids []string
	i.record.faultyChargers = map[string]bool{}
	for _, charger := range depot.Chargers {
		ids, i.record.faultyChargers[charger.ID] = append(ids, charger.ID), true
	}
	repair, err := i.patchChargers(ctx, ids, func() sim.ChargerPatch { return sim.ChargerPatch{UplinkLoss: new(1.0), DownlinkLoss: new(1.0)} })
	if err != nil {
		return err
	}
	if err = wait.Sleep(ctx, pastLeaseDuration/2); err == nil && i.drawBool() {
		err = i.forceTakeover(ctx)
	}
	if err = errors.Join(err, wait.Sleep(ctx, time.Until(cutTime.Add(pastLeaseDuration)))); err != nil {
		return err
	}
	i.check(expectOfflineStatus, i.checkOfflineStatus(ctx, &depot, cutTime))
	return repair()
}

// checkOfflineStatus requires that the depot still has fallbacks, and that its status bounds them and dates the outage.
func (i *injection) checkOfflineStatus(ctx context.Context, depot *topology.Depot, cutTime time.Time) error {
	status, statusErr := i.generator.GetDepotStatus(ctx, depot.ID)
	chargers, err := i.generator.ListChargers(ctx)
	if err = errors.Join(statusErr, err); err != nil {
		return err
	}
	var fallbackAmps int32
	for _, charger := range chargers {
		if i.record.faultyChargers[charger.ID] {
			fallbackAmps += charger.FallbackAmps
		}
	}
	// The last Status may precede the cut by the period at which an OCPP charger's clock is read.
	switch offline := status.Offline; {
	case offline == nil || offline.Since.Before(cutTime.Add(-clockStepDetectionTime)) || offline.Since.After(cutTime.Add(2*time.Second)):
		return fmt.Errorf("depot %s was cut off at %v, and its status has %+v", depot.ID, cutTime.UTC(), offline)
	case fallbackAmps == 0 || fallbackAmps > offline.MaxAmps:
		return fmt.Errorf("the fallbacks of depot %s are %d A, expected 1 A to the %d A of its status", depot.ID, fallbackAmps, offline.MaxAmps)
	}
	return nil
}
