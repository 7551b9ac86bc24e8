package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestFailedSetupEndsADrainOnlyWithEvidenceOfAStop(t *testing.T) {
	for name, test := range map[string]struct {
		shownAmps                                 *int32
		isIdle, isCharging, isLinkDead, isDrained bool
	}{
		"dead link":                  {isLinkDead: true},
		"dead link while idle":       {isLinkDead: true, isIdle: true},
		"foreign profile":            {shownAmps: new(int32(64))},
		"charging without a reading": {isCharging: true},
		"reading of 0 A":             {shownAmps: new(int32(0)), isCharging: true, isDrained: true},
		"suspended":                  {isDrained: true},
		"idle":                       {shownAmps: new(int32(64)), isIdle: true, isDrained: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
			if test.isIdle {
				f.devices["a"].demand.MaxAmps = 0
			}
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				status.Ocpp.IsSetUp, status.Ocpp.SetupFailure = false, "its setup cannot remove foreign profiles"
				status.Ocpp.ScheduledAmps, status.Ocpp.IsCharging = test.shownAmps, test.isCharging
				if test.isLinkDead {
					status.Ocpp.ReadingCount = 1
				}
			}
			f.runStations(5 * time.Second)
			f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
			f.depot.Chargers[0].Circuit = "panel"
			f.putTopology()
			f.runStations(10 * time.Second)
			require.Equal(t, test.isDrained, !f.getReport("a").Draining)
		})
	}
}

func TestAcceptedStopEndsNoDrainWhileTheChargerContradictsIt(t *testing.T) {
	for name, test := range map[string]struct {
		measuredAmps                        *int32
		showsMaximum, isCharging, isDrained bool
		isLowerBound                        bool
	}{
		"ignored limit":        {showsMaximum: true, isCharging: true},
		"only a wrong reading": {showsMaximum: true, isDrained: true},
		"only a wrong state":   {isCharging: true, isDrained: true},
		"sample of 0 A":        {showsMaximum: true, isCharging: true, measuredAmps: new(int32(0)), isDrained: true},
		"lower bound of 0 A":   {showsMaximum: true, isCharging: true, measuredAmps: new(int32(0)), isLowerBound: true},
	} {
		for _, trust := range []topology.Trust{topology.TrustLeased, topology.TrustUncontrolled} {
			t.Run(name+", "+string(trust), func(t *testing.T) {
				f, isCharging := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a"), test.isCharging
				f.putCap("operator", 40)
				var acceptedSequence uint64
				f.devices["a"].changeStatus = func(status *chargerpb.Status) {
					// A gateway reports an acceptance before it has a reading under that grant.
					status.Ocpp.IsReadingCurrent, acceptedSequence = status.Sequence == acceptedSequence, status.Sequence
					status.Ocpp.IsCharging, status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = isCharging, test.measuredAmps, status.Clock
					status.Ocpp.IsMeasurementLowerBound = test.isLowerBound
					if status.Ocpp.ScheduledAmps = &status.LimitAmps; test.showsMaximum {
						status.Ocpp.ScheduledAmps = new(int32(64))
					}
				}
				f.runStations(2 * time.Minute)
				f.depot.Circuits = append(f.depot.Circuits, &wire.Circuit{Id: "panel", Parent: "main", RatingAmps: 64})
				f.depot.Chargers[0].Circuit = "panel"
				f.putTopology()
				f.runStations(30 * time.Second)
				require.Equal(t, test.isDrained, !f.getReport("a").Draining)

				isCharging = false
				f.runStations(30 * time.Second)
				require.False(t, f.getReport("a").Draining)
			})
		}
	}
}

func TestAddedChargerRisesIntoNoStepCeilingThatOnlyItsHardwareMaximumCaused(t *testing.T) {
	for _, trust := range []topology.Trust{topology.TrustLeased, topology.TrustAcknowledged} {
		for _, delay := range []time.Duration{10 * time.Second, 90 * time.Second} {
			f := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a")
			rule := f.putScheduledCap(40, 2*time.Minute+delay)
			f.runStations(2 * time.Minute)
			require.True(t, f.getEnforcement(rule).Secured)

			acceptedSequence := f.getLatestGrant("a").Sequence // Charger a keeps all 40 A at the start.
			f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Sequence = acceptedSequence }
			f.addCharger("b")
			f.setCutOff("b", true)
			f.devices["b"].demand.MaxAmps = 64
			f.depot.Chargers[1] = f.depot.Chargers[0].CloneVT()
			f.depot.Chargers[1].Id = "b"
			f.putTopology()
			f.runStations(5 * time.Second)

			require.NotNil(t, f.getLatestGrant("b"))
			for _, sent := range f.deliveries {
				if grant := sent.Frame.Grant; sent.ChargerID == "b" && grant != nil {
					amps := grant.LimitAmps
					for _, step := range grant.Steps {
						amps = min(amps, step.MaxAmps)
					}
					require.Zero(t, amps, "trust %s, %v before the start", trust, delay)
				}
			}
		}
	}
}
