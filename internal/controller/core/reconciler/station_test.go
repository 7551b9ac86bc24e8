package reconciler_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newStationFixture has an OCPP charger with model for each id, of which only the first has a vehicle.
func newStationFixture(t *testing.T, model topology.OCPPModel, ids ...string) *fixture {
	f := newEmptyFixture(t, slacklessConfig, 200)
	for index, id := range ids {
		f.addCharger(id)
		f.devices[id].dropsUplink, f.devices[id].dropsDownlink = true, true
		f.depot.Chargers[index] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
			ID: id, Circuit: "main", MaxAmps: 64, MinAmps: new(int32(12)), Protocol: topology.ProtocolOCPP, OCPP: &model,
		}}}).Chargers[0]
	}
	f.devices[ids[0]].demand.MaxAmps = 64
	f.takeOver()
	return f
}

// runStations is run with gateways that report each charger's acceptance of its latest grant, and a new reading.
func (f *fixture) runStations(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.run(200 * time.Millisecond) {
		for _, id := range f.listIDs() {
			d, grant, clock := f.devices[id], f.getLatestGrant(id), f.readStoreClock()
			status := &chargerpb.Status{
				BootId: 1, Clock: int64(clock), Epoch: grant.GetEpoch(), Sequence: grant.GetSequence(), LimitAmps: grant.GetLimitAmps(),
				Ocpp: &chargerpb.OcppStatus{
					ReadingCount: uint64(clock), Anchor: clock.ToTime().Unix(), ExpiresAt: grant.GetExpiresAt(), IsReadingCurrent: true,
					IsSetUp: grant != nil, Demand: chargerpb.OcppDemand_OCPP_DEMAND_NONE,
					AcceptedMilliwattsPerAmp: grant.GetOcpp().GetEncoding().GetMilliwattsPerAmp(), AcceptedDivisor: grant.GetOcpp().GetEncoding().GetDivisor(),
				},
			}
			if d.demand.MaxAmps > 0 {
				status.Ocpp.Demand, status.Ocpp.Activity = chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING
			}
			if d.changeStatus != nil {
				d.changeStatus(status)
			}
			f.owner.HandleStatus(f.now, d.handle, d.route, status)
		}
	}
}

func TestOnlyVehicleAmongUncontrolledChargersGetsItsTarget(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{}, "a", "b", "c")
	f.putCap("operator", 100)
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

func TestVehicleThatUsesItsConnectorsPartKeepsTheStationsLimit(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Connectors: 2}, "a")
	vehicleAmps := int32(0)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(min(status.LimitAmps/2, vehicleAmps)), status.Clock
	}
	for _, test := range []struct{ vehicleAmps, expectedAmps int32 }{{32, 64}, {10, 24}, {32, 64}} {
		vehicleAmps = test.vehicleAmps
		f.runStations(3 * time.Minute)
		require.Equal(t, test.expectedAmps, f.getLatestGrant("a").LimitAmps)
	}
}

func TestLimitInWattsFollowsAChangeOfPhases(t *testing.T) {
	for _, previousMask := range []uint32{7, 2} {
		t.Run(fmt.Sprint(previousMask), func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC}, "a")
			f.depot.Chargers[0].PhaseMask = previousMask
			f.putTopology()
			f.takeOver()
			f.runStations(time.Minute)
			f.depot.Chargers[0].PhaseMask = 1
			if f.putTopology(); previousMask == 2 {
				f.takeOver() // The successor finds a charger that drains on all phases.
			}
			f.runStations(10 * time.Minute)
			require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
			require.EqualValues(t, 230*900*90/100, f.getLatestGrant("a").Ocpp.Encoding.MilliwattsPerAmp)
		})
	}
}

func TestLossOfProfilesIsProvenInEveryFormOfAReading(t *testing.T) {
	showAmps := func(divisor int32) func(*chargerpb.OcppStatus, int32) {
		return func(status *chargerpb.OcppStatus, amps int32) { status.ScheduledAmps = new(amps / divisor) }
	}
	for name, test := range map[string]struct {
		model     topology.OCPPModel
		showLimit func(status *chargerpb.OcppStatus, amps int32)
	}{
		"of one connector":  {topology.OCPPModel{Connectors: 2}, showAmps(2)},
		"of the station":    {topology.OCPPModel{Connectors: 2}, showAmps(1)},
		"amperes for watts": {topology.OCPPModel{Unit: topology.UnitWatts, Output: topology.OutputDC}, showAmps(1)},
		"watts for amperes": {topology.OCPPModel{}, func(status *chargerpb.OcppStatus, amps int32) { status.ScheduledWatts = new(amps * 690) }},
		"none":              {topology.OCPPModel{}, func(status *chargerpb.OcppStatus, amps int32) { status.HasLostGuard = amps == 64 }},
		"before a transaction": {topology.OCPPModel{}, func(status *chargerpb.OcppStatus, amps int32) {
			status.ScheduledAmps, status.Activity = &amps, chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
		}},
	} {
		t.Run(name, func(t *testing.T) {
			test.model.Trust = topology.TrustLeased
			f := newStationFixture(t, test.model, "a")
			f.putCap("operator", 40)
			var lostSequence uint64
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				if test.showLimit(status.Ocpp, status.LimitAmps); lostSequence != 0 && status.Sequence == lostSequence {
					test.showLimit(status.Ocpp, 64)
				}
			}
			f.runStations(time.Minute)
			require.False(t, f.getRecord(0).IsOverdrawing)
			require.Empty(t, f.getReport("a").Warning)
			lostSequence = f.getLatestGrant("a").Sequence
			f.runStations(5 * time.Second)
			require.True(t, f.getRecord(0).IsOverdrawing)
		})
	}
}

func TestUnconfirmedRestoreAdmitsNoNewTransaction(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{}, "a", "b", "c")
	f.depot.Chargers[2].FallbackAmps = 12
	f.putTopology()
	for id, d := range f.devices {
		d.changeStatus = func(status *chargerpb.Status) {
			grant := f.getLatestGrant(id)
			status.Epoch, status.Sequence, status.LimitAmps, status.Ocpp.IsSetUp = 0, 0, 0, false
			if status.Ocpp.RefusesTransactions = grant.GetOcpp().GetRefusesTransactions(); grant != nil {
				status.Ocpp.Refusal = &chargerpb.OcppRefusal{Epoch: grant.Epoch, Sequence: grant.Sequence, IsUnsupported: true}
			}
		}
	}
	listRefusals := func() (refusals []bool) {
		f.runStations(10 * time.Second)
		for _, id := range f.listIDs() {
			refusals = append(refusals, f.getLatestGrant(id).GetOcpp().GetRefusesTransactions())
		}
		return refusals
	}
	require.Equal(t, []bool{false, true, true}, listRefusals())
	f.devices["b"].demand.MaxAmps = 64 // The backup lacks this transaction.
	f.clearLogs()
	f.restore()
	require.Equal(t, []bool{false, false, true}, listRefusals())
	f.devices["c"].demand.MaxAmps = 64
	require.Equal(t, []bool{false, false, true}, listRefusals())
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	require.Equal(t, []bool{false, false, false}, listRefusals())
}

func TestUnconfirmedRestoreRaisesNoProfileByAnEarlierDescription(t *testing.T) {
	for name, edit := range map[string]func(*wire.Charger){
		"phases":     func(config *wire.Charger) { config.PhaseMask = 1 },
		"connectors": func(config *wire.Charger) { config.Ocpp.Connectors = 2 },
		"unit": func(config *wire.Charger) {
			config.Ocpp.Unit, config.Ocpp.EfficiencyPercent = string(topology.UnitAmps), 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC}, "a")
			getScale := func() [2]int64 {
				f.runStations(3 * time.Minute)
				grant := f.getLatestGrant("a")
				require.EqualValues(t, f.owner.GetClaim().Epoch>>32, grant.Epoch>>32, "the grant is of the present generation")
				require.EqualValues(t, 64, grant.LimitAmps)
				return [2]int64{grant.Ocpp.Encoding.MilliwattsPerAmp, int64(grant.Ocpp.Encoding.Divisor)}
			}
			backupScale, backup := getScale(), f.takeSnapshot()
			edit(f.depot.Chargers[0])
			f.putTopology()
			editedScale := getScale()
			require.NotEqual(t, backupScale, editedScale)

			f.restoreBackup(backup)
			require.Equal(t, editedScale, getScale())

			f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
			require.Equal(t, backupScale, getScale())
		})
	}
}

func TestUncontrolledChargerIsOverCapOnlyUnderARule(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{}, "a")
	f.depot.Chargers[0].MaxAmps, f.depot.Chargers[0].HardwareMaxAmps = 24, 64
	f.putTopology()
	f.runStations(time.Minute)
	summary := f.owner.Summarize(f.now)
	require.Zero(t, summary.OverCapCount)
	require.Zero(t, summary.OverCapMs)

	f.putRule(&wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(16))})
	f.runStations(time.Minute)
	summary = f.owner.Summarize(f.now)
	require.EqualValues(t, 1, summary.OverCapCount)
	require.Positive(t, summary.OverCapMs)
}

func TestLowerVoltageProvesNoLossOfProfiles(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC}, "a")
	f.putCap("operator", 40)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Ocpp.ScheduledWatts = new(int32(int64(status.LimitAmps) * status.Ocpp.AcceptedMilliwattsPerAmp / 1000))
	}
	f.runStations(time.Minute)

	f.depot.Voltage = 120
	f.putTopology()
	f.runStations(time.Minute)

	require.False(t, f.getRecord(0).IsOverdrawing)
}

func TestChargersThatHaveLostTheirProfilesShareAnExceededCap(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.putCap("operator", 30)
	f.runStations(time.Minute)
	for _, hasLostGuard := range []bool{true, false} {
		for _, d := range f.devices {
			d.changeStatus = func(status *chargerpb.Status) { status.Ocpp.HasLostGuard = hasLostGuard }
		}
		f.runStations(time.Minute)
	}
	require.True(t, f.getRecord(0).IsOverdrawing && f.getRecord(1).IsOverdrawing)

	f.putCap("operator", 100)
	f.runStations(time.Minute)

	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

func TestChargerWhoseSetupARestoreHasLostTakesNoCurrentFromAnUncontrolledOne(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.depot.Chargers[1].Ocpp.Trust = string(topology.TrustUncontrolled)
	f.putTopology()
	rule, backup := f.putCap("safety", 70), f.takeSnapshot()
	f.runStations(time.Minute)
	require.True(t, f.owner.Snapshot(f.now).GetEnforcement(rule).Enforced)
	require.Zero(t, f.getLatestGrant("a").LimitAmps)

	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Ocpp.IsSetUp, status.Ocpp.SetupFailure = false, "it clears no profile"
	}
	f.restoreBackup(backup)
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.runStations(2 * time.Minute)

	require.Zero(t, f.getLatestGrant("a").LimitAmps)
}

func TestChargerWithoutTrustGetsNoCurrentThatAReadingFrees(t *testing.T) {
	for name, isUnlimited := range map[string]bool{"limit": false, "transaction": true} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged, FirmwareVersion: "1.0"}, "a", "b")
			f.depot.Circuits[0].RatingAmps, f.depot.Circuits[0].MaxBaseLoadAmps = 140, 60
			f.putTopology()
			f.saveReading("main", 0, 0, 0)
			f.runStations(2 * time.Minute)
			require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)

			offline := f.devices["a"]
			f.owner.HandleDetach(offline.handle, offline.route)
			offline.changeStatus = func(status *chargerpb.Status) { status.BootId = 0 } // The owner ignores it.
			f.devices["b"].changeStatus = func(status *chargerpb.Status) {
				status.Ocpp.FirmwareVersion = "1.1"
				if grant := f.getLatestGrant("b"); isUnlimited {
					status.Ocpp.Refusal = &chargerpb.OcppRefusal{Epoch: grant.Epoch, Sequence: grant.Sequence, IsUnsupported: true}
				}
			}
			f.runStations(2 * time.Minute)
			f.devices["b"].demand.MaxAmps = 64
			f.runStations(2 * time.Minute)
			require.NotEmpty(t, f.getReport("b").UncontrolledReason)
			if isUnlimited {
				require.True(t, f.getLatestGrant("b").Ocpp.RefusesTransactions)
			} else {
				require.EqualValues(t, 16, f.getLatestGrant("b").LimitAmps)
			}
		})
	}
}

func TestScheduledCapIsNotEnforcedByAnUntrustedClock(t *testing.T) {
	for name, test := range map[string]struct {
		trust                             topology.Trust
		isCutOff, hasTakeover, isEnforced bool
	}{
		"connected":             {topology.TrustAcknowledged, false, false, true},
		"cut off":               {topology.TrustAcknowledged, true, false, false},
		"cut off in a takeover": {topology.TrustAcknowledged, true, true, false},
		"cut off and trusted":   {topology.TrustLeased, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStationFixture(t, topology.OCPPModel{Trust: test.trust}, "a")
			f.runStations(time.Minute)
			rule := f.putScheduledCap(20, 3*time.Minute)
			f.runStations(time.Minute)
			run := f.runStations
			if test.isCutOff {
				run = f.run
			}
			if test.hasTakeover {
				f.takeOver()
			}
			run(2*time.Minute + 200*time.Millisecond)
			enforcement := f.getEnforcement(rule)
			require.Equal(t, test.isEnforced, enforcement.Enforced)
			if !test.isEnforced {
				require.EqualValues(t, 44, enforcement.ExcessAmps)
				require.Len(t, enforcement.Blockers, 1)
			}
			f.runStations(time.Minute)
			require.True(t, f.getEnforcement(rule).Enforced)
		})
	}
}

// risesAgainAfterStationTakeover loses the write that follows an increase of an OCPP charger. With hasNewConnection, no Status shows that increase.
func risesAgainAfterStationTakeover(t *testing.T, hasNewConnection bool) bool {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("utility", 20)
	f.runStations(2 * time.Minute)
	for f.putCap("utility", 30); f.getLatestGrant("a").LimitAmps == 20; f.dropsWrites = f.getRecord(0).LimitCeilingAmps == 30 {
		f.run(stepDuration)
	}
	f.dropsWrites = false
	previousEpoch := f.getLatestGrant("a").Epoch
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if hasNewConnection && status.Epoch == previousEpoch {
			status.Epoch, status.Sequence, status.LimitAmps = 0, 0, 0
		}
	}
	f.takeOver()
	f.putCap("utility", 40)
	f.runStations(29 * time.Second)
	amps := f.getLatestGrant("a").LimitAmps
	require.GreaterOrEqual(t, amps, int32(30))
	f.runStations(3 * time.Second)
	require.EqualValues(t, 40, f.getLatestGrant("a").LimitAmps)
	return amps > 30
}

func TestTakeoverJustAfterAnIncreaseEndsNoIncreaseIntervalOnOCPP(t *testing.T) {
	require.False(t, risesAgainAfterStationTakeover(t, false))
	require.False(t, risesAgainAfterStationTakeover(t, true), "with a new connection")
}

func TestScheduledCapIsNotSecuredByAnUntrustedClock(t *testing.T) {
	for name, test := range map[string]struct {
		trust       topology.Trust
		capAmps     int32
		expectedIDs []string
	}{
		"untrusted":         {topology.TrustAcknowledged, 63, []string{"a"}},
		"above its maximum": {topology.TrustAcknowledged, 64, nil},
		"trusted":           {topology.TrustLeased, 20, nil},
	} {
		f := newStationFixture(t, topology.OCPPModel{Trust: test.trust}, "a")
		f.putCap("operator", 16) // Its deletion would let the limit rise before the start.
		f.runStations(time.Minute)
		rule := f.putScheduledCap(test.capAmps, time.Hour)
		f.runStations(time.Minute)
		require.True(t, f.getEnforcement(rule).Secured, name)
		require.Equal(t, test.expectedIDs, f.getEnforcement(rule).UntrustedChargerIds, name)
	}
}

func TestScheduledTotalOverAnAcknowledgedChargerIsNotSecuredByABudgetThatMayFall(t *testing.T) {
	for trust, expectedIDs := range map[topology.Trust][]string{topology.TrustAcknowledged: {"a"}, topology.TrustLeased: nil} {
		f := newStationFixture(t, topology.OCPPModel{Trust: trust}, "a")
		f.runStations(time.Minute)
		total := &wire.Rule{Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(64))}
		f.scheduleRule(total, 2*time.Minute)
		f.runStations(10 * time.Second)
		require.Equal(t, expectedIDs, f.getEnforcement(total).UntrustedChargerIds)
		other := &wire.Depot{Id: otherDepotID, TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 64, MaxBaseLoadAmps: 10}}}
		f.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{other}}}})
		f.runStations(10 * time.Second)
		require.Equal(t, expectedIDs, f.getEnforcement(total).UntrustedChargerIds)
	}
}

func TestScheduledTotalReliesOnNoUntrustedClock(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
		f.runStations(time.Minute)
		total := &wire.Rule{Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(20))}
		f.scheduleRule(total, 4*time.Minute)
		f.runStations(time.Minute)
		require.Equal(t, []string{"a"}, f.getEnforcement(total).UntrustedChargerIds)
		run := f.runStations
		if isCutOff {
			run = f.run
		}
		run(3*time.Minute + time.Second)
		require.Equal(t, !isCutOff, f.getEnforcement(total).Enforced)
	}
}

func TestLowerLimitOrSecondStartProvesNoLossOfProfiles(t *testing.T) {
	divided := topology.OCPPModel{Connectors: 2, LimitMode: topology.LimitTransactionDefault}
	for name, test := range map[string]struct {
		model topology.OCPPModel
		// A reading under the limit of 40 A shows shownAmps. The next grant has capAmps.
		shownAmps, capAmps           int32
		hasSecondStart, isLossProven bool
	}{
		"small error and a cut":   {shownAmps: 41, capAmps: 20},
		"small error and a stop":  {shownAmps: 41},
		"loss and a cut":          {shownAmps: 45, capAmps: 20, isLossProven: true},
		"loss and a stop":         {shownAmps: 64, isLossProven: true},
		"second start":            {model: divided, shownAmps: 52, capAmps: 40, hasSecondStart: true},
		"loss with a free outlet": {model: divided, shownAmps: 52, capAmps: 40, isLossProven: true},
	} {
		t.Run(name, func(t *testing.T) {
			test.model.Trust = topology.TrustLeased
			f := newStationFixture(t, test.model, "a")
			f.putCap("operator", 40)
			f.runStations(time.Minute)
			firstSequence := f.getLatestGrant("a").Sequence
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				running := []*chargerpb.OcppTransaction{{}}
				if status.Ocpp.ScheduledAmps = &status.LimitAmps; status.Sequence == firstSequence {
					status.Ocpp.ScheduledAmps = &test.shownAmps
					f.putCap("operator", test.capAmps)
				} else if test.hasSecondStart {
					running = append(running, &chargerpb.OcppTransaction{})
				}
				status.Ocpp.Handover = &chargerpb.OcppHandover{Running: running}
			}
			f.runStations(10 * time.Second)
			require.Equal(t, test.isLossProven, f.getRecord(0).IsOverdrawing)
		})
	}
}

func TestScheduledCapIsNotSecuredIfAnArrivalWouldNeedAnUntrustedStep(t *testing.T) {
	for capAmps, expectedIDs := range map[int32][]string{127: {"a"}, 128: nil} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a", "b")
		f.depot.Chargers[1].Ocpp.Trust = string(topology.TrustLeased)
		f.putTopology()
		f.runStations(time.Minute)
		rule := f.putScheduledCap(capAmps, 100*time.Second)
		f.runStations(5 * time.Second)
		require.True(t, f.getEnforcement(rule).Secured)
		require.Equal(t, expectedIDs, f.getEnforcement(rule).UntrustedChargerIds)
	}
}

func TestPausedUncontrolledChargerStopsNoUncontrolledNeighbour(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustUncontrolled}, "a", "b", "c")
	f.devices["b"].demand.MaxAmps, f.devices["c"].demand.MaxAmps = 64, 64
	f.runStations(2 * time.Minute)
	f.putCap("utility", 28)
	for range 60 {
		f.runStations(2 * time.Second)
		limits := []int32{f.getLatestGrant("a").LimitAmps, f.getLatestGrant("b").LimitAmps, f.getLatestGrant("c").LimitAmps}
		require.ElementsMatch(t, []int32{0, 14, 14}, limits)
	}
}

func TestTrustedChargerThatChargesWithoutSamplesCountsAtItsHardwareMaximum(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	sendsSamples := false
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if status.Ocpp.IsCharging = true; sendsSamples {
			status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(status.LimitAmps), status.Clock/60e6*60e6
		}
	}
	rule := f.putCap("safety", 20)
	f.runStations(140 * time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)

	f.runStations(20 * time.Second)
	require.False(t, f.getEnforcement(rule).Enforced)
	require.Contains(t, f.getReport("a").UncontrolledReason, "without a usable sample")
	f.takeOver()
	f.runStations(time.Minute)
	require.EqualValues(t, 64, f.getReport("a").ExposureAmps)

	sendsSamples = true
	f.runStations(5 * time.Minute)
	require.True(t, f.getEnforcement(rule).Enforced)
}

func TestPauseOfTheGatewayWithdrawsNoTrust(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	sampledAt := int64(f.readStoreClock())
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Ocpp.IsCharging, status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = true, new(int32(6)), sampledAt
	}
	f.runStations(10 * time.Second)
	f.run(3 * time.Minute)
	f.runStations(time.Second)
	require.Empty(t, f.getReport("a").UncontrolledReason)
}

func TestDelayedSampleFromAnEarlierConnectionIsNoOverdraw(t *testing.T) {
	for delay, isOverdrawing := range map[time.Duration]bool{0: true, 50 * time.Second: false} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		d := f.devices["a"]
		f.putCap("safety", 20)
		d.changeStatus = func(status *chargerpb.Status) { status.BootId = 2 }
		f.runStations(2 * time.Minute)
		f.owner.HandleDetach(d.handle, d.route)
		sentAt := int64(f.readStoreClock()) - delay.Microseconds()
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
			BootId: 1, Clock: sentAt, Ocpp: &chargerpb.OcppStatus{MeasuredAmps: new(int32(64)), MeasuredAt: sentAt},
		})
		f.run(time.Second)
		require.Equal(t, isOverdrawing, f.getRecord(0).IsOverdrawing, "delay of %v", delay)
	}
}

func TestDelayedSampleFromBeforeAPredecessorsCutIsNoOverdraw(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(time.Minute)
	sampledAt := int64(f.readStoreClock())
	f.putCap("safety", 20)
	f.runStations(time.Minute)
	sentAt := int64(f.readStoreClock())
	f.takeOver()
	f.run(80 * time.Second)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Clock, status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = sentAt, new(int32(64)), sampledAt
	}
	f.runStations(time.Second)
	require.False(t, f.getRecord(0).IsOverdrawing)
}

func TestStationThatHasMissedAGrantGetsCurrentSoonAfterAnOutagePastItsLease(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putTopology()
	f.runStations(time.Minute)
	accepted := f.getLatestGrant("a")
	require.EqualValues(t, 64, accepted.LimitAmps)
	f.putCap("operator", 40)
	f.run(10 * time.Minute)

	// The next connection has not had the cut, and so reports none until it gets a new grant.
	missed := f.getLatestGrant("a")
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if status.BootId = 2; status.Sequence <= missed.Sequence {
			status.Epoch, status.Sequence, status.LimitAmps = 0, 0, 0
		}
	}
	f.runStations(70 * time.Second)
	require.EqualValues(t, 2, f.getLatestGrant("a").BootId)
	require.EqualValues(t, 40, f.getLatestGrant("a").LimitAmps)
}

func TestLimitOfANewConnectionIsAnUpperBoundUntilItAcceptsAGrant(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("utility", 20)
	f.runStations(time.Minute)
	f.takeOverWithNewConnections()
	f.runStations(200 * time.Millisecond)
	report := f.getReport("a")
	require.True(t, report.Connected && report.LimitIsUpperBound)
	require.EqualValues(t, 20, report.LimitAmps)
	f.runStations(time.Minute)
	require.False(t, f.getReport("a").LimitIsUpperBound)
	require.EqualValues(t, 20, f.getReport("a").LimitAmps)
}

// measurePauseAfterTakeover returns how long a vehicle that a cap has stopped waits after a takeover and the end of that cap.
func measurePauseAfterTakeover(t *testing.T, stop func(f *fixture)) time.Duration {
	f := newStationFixture(t, topology.OCPPModel{}, "a")
	f.runStations(2 * time.Minute)
	stop(f)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Ocpp.IsSuspended = status.LimitAmps == 0 }
	f.takeOver()
	f.clearLogs()
	f.runStations(2 * time.Second)
	f.deleteRule("cap")
	startTime := f.now
	for f.getLatestGrant("a").GetLimitAmps() == 0 {
		require.Less(t, f.now.Sub(startTime), 2*time.Minute)
		f.runStations(200 * time.Millisecond)
	}
	return f.now.Sub(startTime)
}

func TestTakeoverRepeatsNoMinimumPauseAtAnUncontrolledCharger(t *testing.T) {
	require.Less(t, measurePauseAfterTakeover(t, func(f *fixture) {
		f.putCap("utility", 0)
		f.runStations(2 * time.Minute)
	}), time.Second)
}

func TestTakeoverKeepsAMinimumPauseThatWasNotStoredWithItsTarget(t *testing.T) {
	require.Greater(t, measurePauseAfterTakeover(t, func(f *fixture) {
		f.owner.HandleDetach(f.devices["a"].handle, f.devices["a"].route)
		f.putCap("utility", 0)
		f.run(2 * time.Second)
		require.Zero(t, f.getRecord(0).TargetAmps)
		require.Zero(t, f.getRecord(0).PausedUntilUnixMicros)
	}), 50*time.Second)
}
