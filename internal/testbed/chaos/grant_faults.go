package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	// scheduleNotice is what the verifier requires of a scheduled cap, with a margin.
	scheduleNotice = 6 * time.Second
	editPeriod     = 25 * time.Millisecond
	// maxRestartDowntime leaves the processes 1 s of a restart's 10 s to start.
	maxRestartDowntime = 9 * time.Second
	// A charger within these is slow, but healthy.
	maxApplyDelay = 11 * time.Second
	maxLinkDelay  = 1500 * time.Millisecond
)

// scheduledCap is the cap of a scheduled-cap fault.
type scheduledCap struct {
	depot topology.Depot
	start time.Time
}

// putCap caps a depot below what its vehicles need at their minimums. start may be nil.
func (i *injection) putCap(ctx context.Context, depot topology.Depot, start *time.Time) error {
	amps := i.random.Int32N(6 * int32(len(depot.Chargers)))
	i.logStep("cap %s at %d A", depot.ID, amps)
	rule := rules.Rule{Tier: rules.TierUtility, Scope: rules.Scope{Depot: depot.ID}, MaxAmps: &amps, StartTime: start}
	return i.generator.WriteRule(ctx, workload.Event{Put: &workload.RulePut{ID: i.record.Kind, Rule: rule}}, "")
}

func (i *injection) deleteCap(ctx context.Context) error {
	return i.generator.WriteRule(ctx, workload.Event{Delete: &workload.RuleDelete{ID: i.record.Kind, Tier: rules.TierUtility}}, "")
}

// scheduleCap precedes the fault, so that the verifier requires the cap to hold from its start.
func (i *injection) scheduleCap(ctx context.Context) error {
	lead := i.drawDuration(2*time.Second, pastLeaseDuration)
	i.scheduled = scheduledCap{drawElement(i.getBusyDepots(), i.random), time.Now().Add(scheduleNotice + lead)}
	return errors.Join(i.putCap(ctx, i.scheduled.depot, &i.scheduled.start), wait.Sleep(ctx, scheduleNotice))
}

// cutOffAcrossStart cuts off half of the depot's chargers, reboots some of those, and may fail the owner.
func (i *injection) cutOffAcrossStart(ctx context.Context) error {
	var ids []string
	i.record.faultyChargers = make(map[string]bool)
	for _, charger := range i.scheduled.depot.Chargers {
		if i.drawBool() {
			ids, i.record.faultyChargers[charger.ID] = append(ids, charger.ID), true
		}
	}
	repair, err := i.patchChargers(ctx, ids, func() sim.ChargerPatch {
		return sim.ChargerPatch{UplinkLoss: new(1.0), DownlinkLoss: new(1.0), ClockDriftPPM: i.drawDrift()}
	})
	for _, id := range ids[:len(ids)/4] {
		err = errors.Join(err, i.generator.RebootCharger(ctx, id, 0))
	}
	if err == nil && i.drawBool() {
		err = i.forceTakeover(ctx)
	}
	if err != nil {
		return err
	}
	return undoAfter(ctx, time.Until(i.scheduled.start)+3*time.Second, func() error { return errors.Join(repair(), i.deleteCap(ctx)) })
}

// slowChargersDown uses an idle depot, whose targets stay the same for long enough to be reached.
func (i *injection) slowChargersDown(ctx context.Context) error {
	depot := drawElement(i.getIdleDepots(), i.random)
	if i.hasOCPP && i.record.Number%2 == 1 {
		depot = i.getLongLeaseDepot()
	}
	var ids []string
	for _, charger := range depot.Chargers {
		ids = append(ids, charger.ID)
	}
	remaining := depot.Chargers
	drawMs := func(longest time.Duration) *float64 {
		delay := drawElement([]time.Duration{0, i.drawDuration(0, longest)}, i.random)
		return new(getDelayFactor(&remaining[0]) * float64(delay.Milliseconds()))
	}
	repair, err := i.patchChargers(ctx, ids, func() sim.ChargerPatch {
		patch := sim.ChargerPatch{ApplyDelayMs: drawMs(maxApplyDelay), DelayMs: drawMs(maxLinkDelay)}
		remaining = remaining[1:]
		return patch
	})
	if err != nil {
		return err
	}
	for _, change := range []func() error{func() error { return i.putCap(ctx, depot, nil) }, func() error { return i.deleteCap(ctx) }} {
		// Until the owner has the change, the depot would pass for converged.
		if err := errors.Join(change(), wait.Sleep(ctx, time.Second)); err != nil {
			return err
		}
		i.check(expectSlowConvergence, i.generator.WaitForConvergence(ctx, recoveryTimeout))
	}
	return repair()
}

// editDepots changes a label of the hottest depot and of an idle one. The history
// does not record that, because it changes no target.
func (i *injection) editDepots(ctx context.Context) error {
	depots := []topology.Depot{drawElement(i.getIdleDepots(), i.random)}
	for _, depot := range i.getBusyDepots() {
		if depot.ID == i.config.Workload.HottestDepot {
			depots = append(depots, depot)
		}
	}
	i.logStep("edit %d depots every %v", len(depots), editPeriod)
	start := time.Now()
	for count := 1; time.Since(start) < pastLeaseDuration; count++ {
		for _, depot := range depots {
			labels := map[string]string{"edit": fmt.Sprintf("%d-%d", i.record.Number, count)}
			maps.Copy(labels, depot.Labels)
			depot.Labels = labels
			if err := i.cluster.Request(ctx, http.MethodPut, i.cluster.APIURL+"/v1/depots/"+url.PathEscape(depot.ID), depot, nil); err != nil {
				return err
			}
		}
		if err := wait.Sleep(ctx, time.Until(start.Add(time.Duration(count)*editPeriod))); err != nil {
			return err
		}
	}
	return nil
}
