package reconciler_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newOCPPFixture starts an owner that finds record for one configured charger, receives status, and cannot write.
func newOCPPFixture(t *testing.T, record *wire.ChargerRecord, status *chargerpb.OcppStatus) *fixture {
	f := newEmptyFixture(t, slacklessConfig, 64)
	f.addCharger("a")
	f.depot.Chargers = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
		ID: "a", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP,
		OCPP: &topology.OCPPModel{Trust: topology.TrustLeased, FirmwareVersion: "1.0"},
	}}}).Chargers
	f.putTopology()
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		record.DeviceId, record.IsConfigured = []byte("a"), true
		stored.Records[0] = record
	})
	d := f.devices["a"]
	d.dropsUplink, d.dropsDownlink, f.dropsWrites = true, true, true
	f.takeOver()
	status.ReadingCount, status.Anchor = 1, startTime.Unix()
	f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: 1, Clock: startTime.UnixMicro(), Ocpp: status})
	return f
}

// A failed write of the guard deletes it. A successor that found the setup in the store
// would count the charger at its limit while it has no profile.
func TestSetupIsRepeatedOnlyAfterTheStoreHasWithdrawnIt(t *testing.T) {
	f := newOCPPFixture(t, &wire.ChargerRecord{}, &chargerpb.OcppStatus{FirmwareVersion: "2.0"})
	hasSentSetup := func() bool {
		for _, sent := range f.deliveries {
			if sent.Frame.GetGrant().GetOcpp().GetIsSetup() {
				return true
			}
		}
		return false
	}
	f.run(2 * slacklessConfig.Delivery.AcknowledgementTimeout)
	require.NotEmpty(t, f.deliveries, "grants must not wait for the store")
	require.False(t, hasSentSetup())

	f.dropsWrites = false
	f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
	require.False(t, f.getRecord(0).IsConfigured)
	require.True(t, hasSentSetup())
}

func TestRestoredCeilingIsNoWorstCaseShare(t *testing.T) {
	f := newMeteredFixture(t)
	f.addCharger("b")
	f.depot.Chargers[1] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
		ID: "b", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP,
		OCPP: &topology.OCPPModel{Trust: topology.TrustLeased, FirmwareVersion: "1.0"},
	}}}).Chargers[0]
	f.depot.Circuits[0].RatingAmps, f.depot.Circuits[0].MaxBaseLoadAmps = 80, 48
	f.putTopology()
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		stored.Records[1] = &wire.ChargerRecord{Index: 1, DeviceId: []byte("b"), IsConfigured: true}
	})
	a, b := f.devices["a"], f.devices["b"]
	b.dropsUplink, b.dropsDownlink, b.config.PhaseMask = true, true, 0
	f.takeOver()
	f.run(5 * time.Second)
	require.EqualValues(t, 32, a.GetLimit().ActiveAmps, "a has all that the worst case leaves")

	a.dropsDownlink = true
	f.restore()
	f.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	f.run(stepDuration)
	f.saveReading("main", 2, 2, 2)
	f.run(stepDuration)
	f.clearLogs()
	f.owner.HandleStatus(f.now, b.handle, b.route, &chargerpb.Status{
		BootId: 1, Clock: startTime.UnixMicro(),
		Ocpp: &chargerpb.OcppStatus{ReadingCount: 1, Anchor: startTime.Unix(), FirmwareVersion: "1.0", Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM},
	})
	f.run(8 * time.Second)
	var grantedAmps []int32
	for _, sent := range f.deliveries {
		if grant := sent.Frame.GetGrant(); grant.GetOcpp() != nil {
			grantedAmps = append(grantedAmps, grant.LimitAmps)
		}
	}
	require.Equal(t, []int32{0}, slices.Compact(grantedAmps))
}

// The limit of such a charger is also its fallback, whose stored ceiling is still 0 A.
func TestChargerWithoutATrustedClockIsNotStoppedForItsFallbackCeiling(t *testing.T) {
	f := newOCPPFixture(t, &wire.ChargerRecord{TargetAmps: 32, LimitCeilingAmps: 32, DemandMaxAmps: 32, Responsive: true},
		&chargerpb.OcppStatus{FirmwareVersion: "1.0", LacksClock: true})
	f.run(3 * time.Second)
	f.dropsWrites = false
	f.run(2 * time.Second)
	index := slices.IndexFunc(f.deliveries, func(sent delivery.Delivery) bool { return sent.Frame.Grant != nil })
	require.EqualValues(t, 32, f.deliveries[index].Frame.Grant.LimitAmps)
}

func TestLowerReadingProvesLostProfilesUnlessATransactionMayHaveStarted(t *testing.T) {
	const vacant, occupied = chargerpb.OcppDemand_OCPP_DEMAND_NONE, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM
	for name, test := range map[string]struct {
		earlierDemand, demand chargerpb.OcppDemand
		activity              chargerpb.OcppActivity
		expectsLoss           bool
	}{
		"no vehicle":                              {vacant, vacant, chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE, true},
		"running transaction":                     {occupied, occupied, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, true},
		"arriving vehicle":                        {occupied, occupied, chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED, false},
		"model that shows its limit while vacant": {vacant, occupied, chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOCPPFixture(t, &wire.ChargerRecord{}, &chargerpb.OcppStatus{})
			d := f.devices["a"]
			f.dropsWrites = false
			f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
			// Each reading follows the acceptance of the latest grant.
			for index, shownAmps := range []int32{0, 0, 80, 0} {
				demand := test.demand
				if index < 2 {
					demand = test.earlierDemand
				}
				var grant *chargerpb.Grant
				for _, sent := range f.deliveries {
					grant = cmp.Or(sent.Frame.GetGrant(), grant)
				}
				readAt := startTime.Add(time.Duration(index+1) * 200 * time.Millisecond)
				f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
					BootId: 1, Clock: readAt.UnixMicro(), Epoch: grant.GetEpoch(), Sequence: grant.GetSequence(), LimitAmps: grant.GetLimitAmps(),
					Ocpp: &chargerpb.OcppStatus{
						ReadingCount: uint64(index + 2), Anchor: readAt.Unix(), ExpiresAt: grant.GetExpiresAt(), IsReadingCurrent: true,
						ScheduledAmps: &shownAmps, Demand: demand, Activity: test.activity,
					},
				})
				f.run(200 * time.Millisecond)
			}
			f.run(time.Second)
			require.Equal(t, test.expectsLoss, f.getRecord(0).IsOverdrawing)
		})
	}
}

func TestUnansweredPauseIsHandedToTheNextConnection(t *testing.T) {
	running := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Activity: chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING}
	f := newOCPPFixture(t, &wire.ChargerRecord{}, running)
	f.dropsWrites = false
	d := f.devices["a"]
	awaitGrant := func() *chargerpb.Grant {
		f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
		return f.deliveries[len(f.deliveries)-1].Frame.Grant
	}
	grant, accepted := awaitGrant(), running.CloneVT()
	accepted.Handover = &chargerpb.OcppHandover{}
	f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
		BootId: 1, Clock: startTime.UnixMicro() + 1, Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: grant.LimitAmps, Ocpp: accepted,
	})
	f.putRule(&wire.Rule{Id: "pause", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(0))})
	require.Zero(t, awaitGrant().LimitAmps)
	f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: 2, Clock: startTime.UnixMicro() + 2, Ocpp: running})
	require.True(t, awaitGrant().Ocpp.Handover.MayBePaused)
}

func TestUnansweredCutIsNotUndoneOnTheNextConnectionUnderAPendingCap(t *testing.T) {
	status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM}
	f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
	f.dropsWrites = false
	f.addCharger("b")
	f.depot.Chargers[0].MinIncreaseIntervalSeconds = 0
	f.putTopology()
	f.takeOver()
	f.setDemand("b", 32)
	a := f.devices["a"]
	f.owner.HandleStatus(f.now, a.handle, a.route, &chargerpb.Status{BootId: 1, Clock: startTime.UnixMicro(), Ocpp: status})
	awaitGrant := func(duration time.Duration) (grant *chargerpb.Grant) {
		f.run(duration)
		for _, sent := range f.deliveries {
			if sent.ChargerID == "a" {
				grant = sent.Frame.Grant
			}
		}
		return grant
	}
	grant := awaitGrant(3 * time.Second)
	f.owner.HandleStatus(f.now, a.handle, a.route, &chargerpb.Status{
		BootId: 1, Clock: startTime.UnixMicro() + 1, Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: 32, FallbackAmps: 32, Ocpp: status,
	})
	require.EqualValues(t, 32, f.devices["b"].GetLimit().ActiveAmps)
	for _, amps := range []int32{6, 20} {
		f.putRule(&wire.Rule{Id: "cut", Tier: "operator", Scope: &wire.Scope{Charger: "a"}, MaxAmps: &amps})
		require.Equal(t, amps, awaitGrant(2*stepDuration).LimitAmps)
	}

	f.devices["b"].dropsDownlink = true
	f.putCap("operator", 40)
	f.owner.HandleStatus(f.now, a.handle, a.route, &chargerpb.Status{BootId: 2, Clock: startTime.UnixMicro() + 2, Ocpp: status})
	grant = awaitGrant(3 * stepDuration)
	require.EqualValues(t, 2, grant.BootId)
	require.EqualValues(t, 8, grant.LimitAmps, "b still has 32 A")
}

func TestEditOfTheModelKeepsEvidenceThatIsNotStoredYet(t *testing.T) {
	f := newOCPPFixture(t, &wire.ChargerRecord{}, &chargerpb.OcppStatus{FirmwareVersion: "2.0"})
	f.run(stepDuration)
	f.depot.Chargers[0].Ocpp.LeaseSeconds++
	f.putTopology()
	f.dropsWrites = false
	f.run(3 * time.Second)
	require.False(t, f.getRecord(0).IsConfigured)
}

func TestStepIsTimedFromANewReadingAfterATakeover(t *testing.T) {
	const readingAge = 20 * time.Second
	// getStepClocks returns those of all grants, if the new reading arrives after delay.
	getStepClocks := func(delay time.Duration) (clocks []int64) {
		f := newOCPPFixture(t, &wire.ChargerRecord{TargetAmps: 32, LimitCeilingAmps: 32, DemandMaxAmps: 32, Responsive: true}, &chargerpb.OcppStatus{})
		f.putRule(&wire.Rule{
			Id: "stop", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(0)),
			StartUnixMicros: new(startTime.Add(2 * time.Minute).UnixMicro()),
		})
		f.run(delay)
		require.NotNil(t, f.deliveries[0].Frame.Fence)
		d, readAt := f.devices["a"], startTime.Add(readingAge+delay)
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
			BootId: 1, Clock: readAt.UnixMicro(), Ocpp: &chargerpb.OcppStatus{ReadingCount: 2, Anchor: readAt.Unix()},
		})
		f.run(2 * time.Second)
		for _, sent := range f.deliveries {
			if grant := sent.Frame.Grant; grant != nil {
				clocks = append(clocks, grant.Steps[0].Clock)
			}
		}
		return slices.Compact(clocks)
	}
	prompt, late := getStepClocks(3*stepDuration), getStepClocks(3*time.Second)
	require.Len(t, prompt, 1)
	require.Len(t, late, 2)
	require.InDelta(t, prompt[0]-readingAge.Microseconds(), late[0], 1e6)
	require.InDelta(t, prompt[0], late[1], 1e6)
}

// This is a fault of docs/known-faults.md. Both chargers have reconnected, so P7 expects their grants within 1 s.
func TestKnownFaultOfOCPPChargersThatAwaitEachOthersHeadroom(t *testing.T) {
	f := newEmptyFixture(t, slacklessConfig, 64)
	for index, id := range []string{"a", "b"} {
		f.addCharger(id)
		f.devices[id].dropsUplink, f.devices[id].dropsDownlink = true, true
		f.depot.Chargers[index] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
			ID: id, Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP,
			OCPP: &topology.OCPPModel{Trust: topology.TrustLeased, FirmwareVersion: "1.0"},
		}}}).Chargers[0]
	}
	f.putTopology()
	f.putCap("operator", 40)
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		for index, id := range f.listIDs() {
			stored.Records[index] = &wire.ChargerRecord{
				Index: uint32(index), DeviceId: []byte(id), IsConfigured: true, Responsive: true, DemandMaxAmps: 32, TargetAmps: 20, LimitCeilingAmps: 24,
			}
		}
	})
	f.takeOver()
	for _, id := range f.listIDs() {
		f.owner.HandleStatus(f.now, f.devices[id].handle, f.devices[id].route, &chargerpb.Status{
			BootId: 1, Clock: startTime.UnixMicro(), Ocpp: &chargerpb.OcppStatus{ReadingCount: 1, Anchor: startTime.Unix()},
		})
	}
	listGrantedAmps := func() (grantedAmps []int32) {
		for _, sent := range f.deliveries {
			if grant := sent.Frame.Grant; grant != nil {
				grantedAmps = append(grantedAmps, grant.LimitAmps)
			}
		}
		return grantedAmps
	}
	f.run(time.Second)
	isLate := len(listGrantedAmps()) == 0
	f.run(2200 * time.Millisecond)
	require.Equal(t, []int32{16, 16}, listGrantedAmps(), "each target is 20 A, but the other charger still counts as 24 A")
	expectFault(t, isLate, "no grant is sent within 1 s")
}

func TestStepOfALostGrantFromAnExpiredAnchorStopsNoVehicle(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("operator", 20)
	f.scheduleCap("stop", 0, time.Hour)
	f.runStations(time.Minute)
	d, expiredAnchor := f.devices["a"], startTime.AddDate(-5, 0, 0).Unix()
	d.changeStatus = func(status *chargerpb.Status) {
		status.BootId, status.Epoch, status.Sequence = 2, 0, 0
		status.Ocpp.Anchor, status.Ocpp.LacksClock = expiredAnchor, true
	}
	f.runStations(200 * time.Millisecond)
	f.putCap("operator", 30)
	f.runStations(time.Second)
	lost := f.getLatestGrant("a")
	require.EqualValues(t, 30, lost.LimitAmps)
	require.Equal(t, expiredAnchor, lost.Ocpp.Anchor)
	d.changeStatus = func(status *chargerpb.Status) { status.BootId, status.Epoch, status.Sequence = 3, 0, 0 }
	f.runStations(5 * time.Second)
	require.EqualValues(t, 3, f.getLatestGrant("a").BootId)
	require.EqualValues(t, 30, f.getLatestGrant("a").LimitAmps)
}
