package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestClaimNamesEachDeviceSoonAfterItsBinding(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{}, "a")
	for _, id := range []string{"b", "c"} {
		added := f.depot.Chargers[0].CloneVT()
		added.Id = id
		f.depot.Chargers = append(f.depot.Chargers, added)
	}
	f.putTopology()
	f.run(time.Second)
	epoch := f.owner.GetClaim().Epoch
	for index, id := range []string{"b", "c"} {
		_, err := f.owner.Attach(id, []byte("first"))
		require.NoError(t, err)
		isRenewed, deadline := f.owner.RenewClaim(f.now)
		if index > 0 {
			require.False(t, isRenewed, "the claims must be paced")
			require.Equal(t, 5*time.Second, deadline.Sub(f.now))
			isRenewed, _ = f.owner.RenewClaim(deadline)
		}
		require.True(t, isRenewed)
		require.Equal(t, []byte("first"), f.owner.GetClaim().Devices[index+1].DeviceId)
		require.Equal(t, epoch, f.owner.GetClaim().Epoch)
	}
	_, err := f.owner.Attach("b", []byte("first"))
	require.NoError(t, err)
	isRenewed, _ := f.owner.RenewClaim(f.now.Add(time.Minute))
	require.False(t, isRenewed, "a reconnect binds nothing")
}
