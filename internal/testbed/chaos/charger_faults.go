package chaos

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const (
	maxFaultyChargerCount = 200
	// maxDriftPPM is within the protocol's drift margin of 1%.
	maxDriftPPM = 9000
	// clockStepDetectionTime is the period at which a gateway reads an OCPP charger's
	// clock, and 1 s for a late reading. Until then, status shows the limit as granted.
	clockStepDetectionTime = leaseDuration/3 + time.Second
)

// drawChargers returns some chargers of one depot, or of all busy depots. Their
// leases may expire during this fault.
func (i *injection) drawChargers() []string {
	depots := i.getBusyDepots()
	if i.drawBool() {
		depots = depots[i.random.IntN(len(depots)):][:1]
	}
	i.record.faultyChargers = make(map[string]bool)
	var ids []string
	for range 1 + i.random.IntN(maxFaultyChargerCount) {
		id := drawElement(drawElement(depots, i.random).Chargers, i.random).ID
		if !i.record.faultyChargers[id] {
			i.record.faultyChargers[id] = true
			ids = append(ids, id)
		}
	}
	return ids
}

func (i *injection) impairChargers(ctx context.Context) error {
	return i.patchChargersFor(ctx, i.drawDuration(time.Second, 2*maxBriefDuration), func() sim.ChargerPatch {
		drawFrom := func(values ...float64) *float64 { return new(drawElement(values, i.random)) }
		return sim.ChargerPatch{
			UplinkLoss:    drawFrom(0, 0, 0.3, 1),
			DownlinkLoss:  drawFrom(0, 0, 0.3, 1),
			Duplicate:     drawFrom(0, 0.5),
			DelayMs:       drawFrom(0, 0, 200, 2000),
			JitterMs:      drawFrom(0, 50, 1000),
			ApplyDelayMs:  drawFrom(0, 0, 100, 2000),
			ClockDriftPPM: i.drawDrift(),
		}
	})
}

// cutChargersOff drops all messages in one direction or in both.
func (i *injection) cutChargersOff(ctx context.Context) error {
	return i.patchChargersFor(ctx, pastLeaseDuration, func() sim.ChargerPatch {
		losses := drawElement([][2]float64{{1, 0}, {0, 1}, {1, 1}}, i.random)
		return sim.ChargerPatch{UplinkLoss: &losses[0], DownlinkLoss: &losses[1], ClockDriftPPM: i.drawDrift()}
	})
}

// breakOCPPChargers keeps to the assumptions of docs/ocpp.md: a charger that accepts a
// profile and ignores it would overdraw its circuit. Native chargers disregard the patches.
func (i *injection) breakOCPPChargers(ctx context.Context) error {
	faults := []ocppcharger.ProfileFault{ocppcharger.NoFault, ocppcharger.RejectsProfiles, ocppcharger.FailsWrites}
	i.earliestRecoveryTime = time.Now().Add(clockStepDetectionTime)
	return i.patchChargersFor(ctx, i.drawDuration(time.Second, 2*maxBriefDuration), func() sim.ChargerPatch {
		return sim.ChargerPatch{
			ProfileFault: new(drawElement(faults, i.random)),
			ClockStepMs:  new(drawElement([]float64{0, 0, 5_000, 3_600_000}, i.random)),
		}
	})
}

func (i *injection) drawDrift() *int32 {
	return new(i.random.Int32N(2*maxDriftPPM+1) - maxDriftPPM)
}

func (i *injection) patchChargersFor(ctx context.Context, duration time.Duration, drawPatch func() sim.ChargerPatch) error {
	repair, err := i.patchChargers(ctx, i.drawChargers(), drawPatch)
	if err != nil {
		return err
	}
	return undoAfter(ctx, duration, repair)
}

func (i *injection) patchChargers(ctx context.Context, ids []string, drawPatch func() sim.ChargerPatch) (repair func() error, err error) {
	zero := new(0.0)
	healthy := sim.ChargerPatch{
		UplinkLoss: zero, DownlinkLoss: zero, Duplicate: zero,
		DelayMs: zero, JitterMs: zero, ApplyDelayMs: zero, ClockDriftPPM: new(int32(0)), ProfileFault: new(ocppcharger.NoFault),
	}
	var impairments, repairs []sim.BatchItem
	for _, id := range ids {
		impairments = append(impairments, sim.BatchItem{ID: id, ChargerPatch: drawPatch()})
		repairs = append(repairs, sim.BatchItem{ID: id, ChargerPatch: healthy})
	}
	i.logStep("impair %d chargers", len(impairments))
	return func() error { return i.generator.PatchChargers(ctx, repairs) }, i.generator.PatchChargers(ctx, impairments)
}

func (i *injection) rebootChargers(ctx context.Context) error {
	ids, longestDowntime := i.drawChargers(), i.drawBriefDuration()
	i.logStep("reboot %d chargers for up to %v", len(ids), longestDowntime)
	for _, id := range ids {
		if err := i.generator.RebootCharger(ctx, id, i.drawDuration(0, longestDowntime)); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, longestDowntime)
}
