package records

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

func newStop(index byte) *wire.BillingMessage {
	return &wire.BillingMessage{OcppVersion: "ocpp1.6", Action: "StopTransaction", MessageId: "1", Digest: []byte{index}, Payload: []byte("{}")}
}

// newFormerHolder returns a site whose claim has two messages of a charger that is in no depot, and an open attempt of the first.
func newFormerHolder(c *cluster) (*recordclient.Client, recordclient.Claim) {
	leader, ctx := c.waitForLeader(), c.t.Context()
	// The members' own servers admit no site.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	server := nodetest.New(c.t, c.authority, pki.RoleStore, leader.Name).NewGRPCServer(pki.RoleSite)
	leader.store.Load().Register(server)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(c.t, server.Serve(listener)) })
	c.t.Cleanup(func() { server.Stop(); serving.Wait() })
	site := recordclient.New(nodetest.NewSite(c.t, c.authority, "north"), listener.Addr().String)
	c.t.Cleanup(site.Close)
	own, err := retryCall(ctx, func() (recordclient.ClaimedQueue, error) { return site.Attach(ctx, "north-1") })
	require.NoError(c.t, err)
	// These bypass the check of the depot, like commands from before the removal.
	claim := recordclient.Claim{ChargerID: "removed", Number: own.Claim.Number}
	for _, command := range []*wire.BillingCommand{
		{Operation: &wire.BillingCommand_ClaimQueue{ClaimQueue: &wire.ClaimBillingQueue{}}},
		{Operation: &wire.BillingCommand_AppendMessage{AppendMessage: &wire.AppendBillingMessage{Message: newStop(1), BeginsAttempt: true}}},
		{Operation: &wire.BillingCommand_AppendMessage{AppendMessage: &wire.AppendBillingMessage{Message: newStop(2)}}},
	} {
		command.ChargerId, command.Claim = claim.ChargerID, own.Queue.Holder
		results, err := leader.store.Load().group.Load().getServingTerm().submitRequest(ctx, clientStream{}, []*wire.RecordCommand{{Kind: &wire.RecordCommand_Billing{Billing: command}}}, 0, false)
		require.NoError(c.t, err)
		require.Equal(c.t, wire.RecordResult_CODE_OK, (<-results)[0].Code)
	}
	return site, claim
}

func TestSiteCanOnlyFinishAndReleaseTheBillingQueueOfARemovedCharger(t *testing.T) {
	c, ctx := newCluster(t, 1), t.Context()
	site, claim := newFormerHolder(c)
	queue, err := site.FinishAttempt(ctx, claim, &wire.FinishBillingAttempt{Sequence: 1, Outcome: wire.FinishBillingAttempt_OUTCOME_DELIVERED})
	require.NoError(t, err)
	require.EqualValues(t, 1, queue.PendingCount)
	_, err = site.BeginAttempt(ctx, claim, 0)
	require.ErrorIs(t, err, recordclient.ErrFenced)
	_, err = site.Append(ctx, claim, newStop(3), false)
	require.ErrorIs(t, err, recordclient.ErrFenced)
	_, err = site.Attach(ctx, claim.ChargerID)
	require.ErrorIs(t, err, recordclient.ErrDenied)

	site.Release(claim)
	gateway := c.newClient(pki.RoleGateway)
	var orphans []recordclient.ClaimedQueue
	c.waitUntil(func() bool { orphans, _ = gateway.ClaimOrphans(ctx, 10); return len(orphans) > 0 }, "an orphan")
	attempt, err := gateway.BeginAttempt(ctx, orphans[0].Claim, 0)
	require.NoError(t, err)
	require.Equal(t, newStop(2).Digest, attempt.Message.Digest)

	// The number of the next holder's claim gives the site no access to that attempt.
	outcome := &wire.FinishBillingAttempt{Sequence: attempt.Message.Sequence, Outcome: wire.FinishBillingAttempt_OUTCOME_DELIVERED}
	site.Release(orphans[0].Claim)
	_, err = site.FinishAttempt(ctx, orphans[0].Claim, outcome)
	require.ErrorIs(t, err, recordclient.ErrFenced)
	outcome.Outcome = wire.FinishBillingAttempt_OUTCOME_NOT_SENT
	queue, err = gateway.FinishAttempt(ctx, orphans[0].Claim, outcome)
	require.NoError(t, err)
	require.EqualValues(t, 1, queue.PendingCount)
}
