package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

func TestNoQueueIsClaimedBeforeEarlierBillingIsImported(t *testing.T) {
	c := newCluster(t, 1)
	gateway := c.newClient(pki.RoleGateway)
	attach := func() (recordclient.ClaimedQueue, error) { return gateway.Attach(t.Context(), "a") }
	_, err := retryCall(t.Context(), attach)
	require.NoError(t, err)

	c.isMigratingBilling.Store(true)
	_, err = attach()
	require.ErrorIs(t, err, recordclient.ErrUnavailable)
	require.ErrorContains(t, err, "not imported yet")
}
