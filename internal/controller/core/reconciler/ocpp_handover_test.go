package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// reportOnConnection passes the owner a Status of charger a, and returns the latest grant after it.
func (f *fixture) reportOnConnection(connectionID uint64, clock time.Time, status *chargerpb.OcppStatus) (grant *chargerpb.Grant) {
	d := f.devices["a"]
	f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: connectionID, Clock: clock.UnixMicro(), Ocpp: status})
	f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
	for _, sent := range f.deliveries {
		if sent.Frame.GetGrant() != nil {
			grant = sent.Frame.Grant
		}
	}
	return grant
}

func TestGuardIsRenewedIfAConnectionEndsDirectlyAfterABoot(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM}
		f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
		f.dropsWrites = false
		require.False(t, f.reportOnConnection(1, startTime, status).Ocpp.NeedsGuard)
		f.reportOnConnection(2, startTime, &chargerpb.OcppStatus{AwaitsBootAcceptance: true, FirmwareVersion: "1.0"})
		if changesOwner {
			f.takeOver()
		}
		require.True(t, f.reportOnConnection(3, startTime, status).Ocpp.NeedsGuard)
	}
}

func TestUsageLimitEndsWhenSamplesCannotArrive(t *testing.T) {
	for _, test := range []struct {
		hasBacklog   bool
		sampleAge    time.Duration
		expectedAmps int32
	}{{false, time.Minute, 6}, {true, time.Second, 0}, {false, 3 * time.Minute, 0}} {
		status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM}
		f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
		f.dropsWrites = false
		d, grant := f.devices["a"], f.reportOnConnection(1, startTime, status)
		reportSample := func(sampledAt time.Time, age time.Duration, hasBacklog bool) {
			sample := status.CloneVT()
			sample.MeasuredAmps, sample.MeasuredAt, sample.ExpiresAt = new(int32(3)), sampledAt.UnixMicro(), grant.ExpiresAt
			sample.Handover = &chargerpb.OcppHandover{HasBacklog: hasBacklog}
			f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
				BootId: 1, Clock: sampledAt.Add(age).UnixMicro(), Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: grant.LimitAmps, Ocpp: sample,
			})
		}
		for index := range 4 {
			reportSample(startTime.Add(time.Duration(index)*21*time.Second), 0, false)
			f.run(21 * time.Second)
		}
		reportSample(startTime.Add(63*time.Second), test.sampleAge, test.hasBacklog)
		f.run(3 * time.Second)
		require.Equal(t, test.expectedAmps, f.getRecord(0).UsageAmps, test)
	}
}

func TestStorageReceiptFollowsTheCommitOfTheHandover(t *testing.T) {
	status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM}
	f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
	f.dropsWrites = false
	f.reportOnConnection(1, startTime, status)
	request := status.CloneVT()
	request.StorageRequest, request.Handover = 3, &chargerpb.OcppHandover{IsGuardUnconfirmed: true}
	f.dropsWrites = true
	require.Zero(t, f.reportOnConnection(1, startTime.Add(time.Second), request).Ocpp.StorageReceipt)
	f.dropsWrites = false
	f.owner.HandleStreamReset()
	f.run(time.Second)
	require.EqualValues(t, 3, f.getLatestGrant("a").Ocpp.StorageReceipt)
	require.Zero(t, f.reportOnConnection(2, startTime.Add(2*time.Second), status).Ocpp.StorageReceipt)
}

func TestLossOfProfilesIsProvenAlthoughATransactionStartsMeanwhile(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.putCap("operator", 40)
	var lostSequence uint64
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Ocpp.ScheduledAmps = new(status.LimitAmps)
		switch {
		case lostSequence == 0:
			status.Ocpp.Activity = chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
		case status.Sequence == lostSequence:
			status.Ocpp.ScheduledAmps, status.Ocpp.Activity = new(int32(64)), chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
		default:
			status.Ocpp.HasLostGuard = f.getLatestGrant("a").Ocpp.ChecksGuard
		}
	}
	f.runStations(time.Minute)
	require.False(t, f.getRecord(0).IsOverdrawing)
	lostSequence = f.getLatestGrant("a").Sequence
	f.runStations(5 * time.Second)
	require.True(t, f.getRecord(0).IsOverdrawing)
}

func TestOnlyAConnectionThatHasOutlivedARestoreEndsTheDoubtAboutTheProfiles(t *testing.T) {
	const doubtEpoch = 2
	for name, test := range map[string]struct {
		acceptedEpoch, receivedDoubtEpoch uint64
		keepsDoubt                        bool
	}{
		"grant from before the restore": {doubtEpoch - 1, 0, true},
		"doubt of an earlier restore":   {0, doubtEpoch - 1, true},
		"grant of a predecessor":        {doubtEpoch, 0, false},
		"handover of a predecessor":     {0, doubtEpoch, false},
	} {
		t.Run(name, func(t *testing.T) {
			deviceState := &chargerpb.OcppDeviceState{Handover: &chargerpb.OcppHandover{IsGuardUnconfirmed: true, MayLackLease: true, ProfileDoubtEpoch: doubtEpoch}}
			encoded, err := deviceState.MarshalVT()
			require.NoError(t, err)
			f := newOCPPFixture(t, &wire.ChargerRecord{OcppDeviceState: encoded}, &chargerpb.OcppStatus{})
			f.dropsWrites = false
			f.takeOver()
			d := f.devices["a"]
			f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: 1, Clock: startTime.UnixMicro(), Epoch: test.acceptedEpoch, Ocpp: &chargerpb.OcppStatus{
				ReadingCount: 1, Anchor: startTime.Unix(), StorageRequest: 1,
				Handover: &chargerpb.OcppHandover{HasBacklog: true, ProfileDoubtEpoch: test.receivedDoubtEpoch},
			}})
			f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
			stored := &chargerpb.OcppDeviceState{}
			require.NoError(t, stored.UnmarshalVT(f.getRecord(0).OcppDeviceState))
			require.True(t, stored.Handover.HasBacklog)
			require.Equal(t, test.keepsDoubt, stored.Handover.MayLackLease)
			require.Equal(t, test.keepsDoubt, stored.Handover.IsGuardUnconfirmed)
			require.Equal(t, test.keepsDoubt, f.getLatestGrant("a").Ocpp.StorageReceipt == 0)
		})
	}
}
