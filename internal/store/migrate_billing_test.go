package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// Commit 935a1abd wrote the backup in an outage of the CSMS. The chargers "kept" and "removed" had dropped
// a StartTransaction of OCPP 1.6 and named its stop by the id -1.
func TestBillingCopiesOfARestoredReleaseAreHeldInTheOutbox(t *testing.T) {
	c := newCluster(t, 1)
	member, old := c.members["store-1"], c.stopAllMembers()[0]
	member.dataDirectory = t.TempDir()
	recovery := restore(t, "testdata/version4-billing.backup", store.RecoveredMember{Name: old.Name, Address: old.Address, DataDirectory: member.dataDirectory})
	c.startMember(member)
	gateway, api := c.newRecordClient(pki.RoleGateway, "gateway-1"), c.newRecordClient(pki.RoleAPI, "api-2")

	for chargerID, expectedActions := range map[string][]string{
		"kept": {"StartTransaction", "StopTransaction"}, "removed": {"StartTransaction", "StopTransaction"},
	} {
		claimed := retryRecordCall(c, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(t.Context(), chargerID) })
		require.True(t, claimed.Queue.IsHeld, chargerID)
		page := retryRecordCall(c, func() (*wire.BillingPage, error) {
			caller := &wire.Caller{TokenId: getRecoveryTokenID(recovery)}
			return api.QueryBilling(t.Context(), &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, ChargerId: chargerID, Limit: 100, Caller: caller})
		})
		var actions []string
		for _, message := range page.Messages {
			actions = append(actions, message.Action)
			require.Equal(t, page.Messages[0].TransactionId, message.TransactionId)
		}
		require.Equal(t, expectedActions, actions, chargerID)
	}
}
