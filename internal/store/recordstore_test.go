package store_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

func (c *cluster) newRecordClient(role pki.Role, name string) *recordclient.Client {
	client := c.newClient(role, name).NewRecordClient()
	c.t.Cleanup(client.Close)
	return client
}

// retryRecordCall repeats call while the record store is unavailable.
func retryRecordCall[T any](c *cluster, call func() (T, error)) (result T) {
	c.t.Helper()
	var err error
	c.waitUntil(func() bool {
		result, err = call()
		return !errors.Is(err, recordclient.ErrUnavailable)
	}, "an answer of the record store")
	require.NoError(c.t, err)
	return result
}

func (c *cluster) appendBill(gateway *recordclient.Client, id string) {
	c.t.Helper()
	claimed := retryRecordCall(c, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(c.t.Context(), "north-1") })
	retryRecordCall(c, func() (*wire.BillingResult, error) {
		return gateway.Append(c.t.Context(), claimed.Claim, &wire.BillingMessage{MessageId: id, Digest: []byte(id), Payload: []byte("{}")}, false)
	})
}

func (c *cluster) listBills() (ids []string) {
	c.t.Helper()
	api := c.api.NewRecordClient()
	defer api.Close()
	page := retryRecordCall(c, func() (*wire.BillingPage, error) {
		return api.QueryBilling(c.t.Context(), &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, Limit: 100, Caller: &wire.Caller{TokenId: "admin"}})
	})
	for _, message := range page.Messages {
		ids = append(ids, message.MessageId)
	}
	return ids
}

// waitForRecordMembers waits until every member of the store is ready in the record group.
func (c *cluster) waitForRecordMembers() {
	c.t.Helper()
	c.waitUntil(func() bool {
		members, _ := c.api.ListMembers(c.t.Context())
		for _, member := range members {
			if member.Records == nil || member.Records.UnavailableReason != "" {
				return false
			}
		}
		return len(members) > 0
	}, "a healthy record group")
}

func TestRecordGroupSurvivesTheLossOfEachDiskInTurn(t *testing.T) {
	c := newCluster(t, 3)
	gateway := c.newRecordClient(pki.RoleGateway, "gateway-1")
	expectedIDs := []string{"first"}
	c.appendBill(gateway, "first")
	for name, member := range c.members {
		c.waitForRecordMembers()
		c.findLeader()
		member.stop()
		c.appendBill(gateway, name)
		expectedIDs = append(expectedIDs, name)
		require.NoError(t, os.RemoveAll(member.dataDirectory))
		c.startMember(member)
	}
	c.waitForRecordMembers()

	assert.Equal(t, expectedIDs, c.listBills())
	for _, member := range c.members {
		groups, err := os.ReadDir(filepath.Join(member.dataDirectory, "records"))
		require.NoError(t, err)
		assert.Len(t, groups, 1)
	}
}

func TestRecordGroupIsNotCreatedAgainByMembersThatLostTheirRecords(t *testing.T) {
	c := newCluster(t, 3)
	gateway := c.newRecordClient(pki.RoleGateway, "gateway-1")
	c.appendBill(gateway, "first")
	c.waitForRecordMembers()
	for _, member := range c.members {
		member.stop()
	}
	for _, name := range []string{"store-1", "store-2"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.members[name].dataDirectory, "records")))
		c.startMember(c.members[name])
	}

	c.saveWrite(newCreateWrite("cut", "safety"))
	_, err := gateway.Attach(t.Context(), "north-1")
	require.ErrorIs(t, err, recordclient.ErrUnavailable, "an empty group would claim that the queue is empty")
}

func TestRecordGroupFollowsTheReplacementOfEveryMember(t *testing.T) {
	c := newCluster(t, 1)
	gateway := c.newRecordClient(pki.RoleGateway, "gateway-1")
	c.appendBill(gateway, "first")
	admin := &wire.Caller{TokenId: "admin"}
	for number := 2; number <= 3; number++ {
		added, removed := c.addMember(fmt.Sprintf("store-%d", number)), c.members[fmt.Sprintf("store-%d", number-1)]
		require.NoError(t, c.api.AddMember(t.Context(), admin, added.name, added.proxy.Addr().String()))
		c.startMember(added)
		c.waitUntil(func() bool { return c.api.RemoveMember(t.Context(), admin, removed.name) == nil }, "the removal of "+removed.name)
		removed.stop()
		c.appendBill(gateway, added.name)
	}
	assert.Equal(t, []string{"first", "store-2", "store-3"}, c.listBills())
}

func TestReportFromAClockThatIsAheadDeletesNoEvent(t *testing.T) {
	c := newCluster(t, 1)
	controller, api := c.newRecordClient(pki.RoleController, "controller-1"), c.newRecordClient(pki.RoleAPI, "api-2")
	for index, date := range []time.Time{time.Now(), time.Now().AddDate(0, 1, 0)} {
		event := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, UnixMicros: date.UnixMicro()}
		report := &wire.EventReport{DepotId: "north", Epoch: 1, Number: uint64(index + 1), UnixMicros: date.UnixMicro(), Events: []*wire.DepotEvent{event}}
		retryRecordCall(c, func() (any, error) { return nil, controller.ReportEvents(t.Context(), report) })
	}
	page := retryRecordCall(c, func() (*wire.EventPage, error) {
		return api.QueryEvents(t.Context(), &wire.EventQuery{AfterNumber: new(uint64)})
	})
	assert.False(t, page.HasGap)
	assert.Len(t, page.Events, 2)
}

func TestFinalizationIsRefusedRightAfterAMemberHasStopped(t *testing.T) {
	c := newCluster(t, 3)
	// Every node must be ready, and that of c.api has no readiness check.
	c.api.Close()
	apiNode := nodetest.New(t, c.authority, pki.RoleAPI, "api-1")
	apiNode.SetReadinessCheck(func() error { return nil })
	var err error
	c.api, err = storeclient.New(apiNode, slices.Collect(maps.Values(c.getAddresses())))
	require.NoError(t, err)
	defer c.api.Close()
	finalize := func() error { _, err := c.api.FinalizeUpgrade(t.Context(), adminCaller); return err }
	c.waitUntil(func() bool { return finalize() == nil }, "a finalization with all members")
	leader := c.findLeader()
	stopped := c.members["store-1"]
	if stopped == leader {
		stopped = c.members["store-2"]
	}
	stopped.stop()
	assert.Error(t, finalize())
}

func TestRecordStoreRefusesNoTokenFromALaterRevision(t *testing.T) {
	c := newCluster(t, 1)
	gateway, api := c.newRecordClient(pki.RoleGateway, "gateway-1"), c.newRecordClient(pki.RoleAPI, "api-2")
	c.appendBill(gateway, "first")
	queryBilling := func(tokenID string, verifiedRevision uint64) error {
		caller := &wire.Caller{TokenId: tokenID, VerifiedRevision: verifiedRevision}
		_, err := api.QueryBilling(t.Context(), &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, Limit: 1, Caller: caller})
		return err
	}
	const laterRevision = 1 << 40
	require.ErrorIs(t, queryBilling("new", laterRevision), recordclient.ErrUnavailable)
	require.ErrorIs(t, queryBilling("revoked", 1), recordclient.ErrDenied)
	require.NoError(t, queryBilling("admin", laterRevision))
}

func TestRecordStoreChecksRolesAndTokens(t *testing.T) {
	c := newCluster(t, 1)
	gateway, api := c.newRecordClient(pki.RoleGateway, "gateway-1"), c.newRecordClient(pki.RoleAPI, "api-2")
	c.appendBill(gateway, "first")
	buildQuery := func(tokenID string) *wire.BillingQuery {
		return &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, Limit: 1, Caller: &wire.Caller{TokenId: tokenID}}
	}
	buildChange := func(tokenID string) *wire.BillingChange {
		return &wire.BillingChange{Action: wire.BillingChange_ACTION_DISCARD_REJECTED, Caller: &wire.Caller{TokenId: tokenID}}
	}
	ctx := t.Context()
	for name, call := range map[string]func() (any, error){
		"api attaches":            func() (any, error) { return api.Attach(ctx, "north-1") },
		"api claims orphans":      func() (any, error) { return api.ClaimOrphans(ctx, 1) },
		"api writes a batch":      func() (any, error) { return nil, api.WriteBatch(ctx, &wire.RecordBatch{Collection: "audit"}) },
		"gateway writes a batch":  func() (any, error) { return nil, gateway.WriteBatch(ctx, &wire.RecordBatch{Collection: "audit"}) },
		"gateway imports":         func() (any, error) { return nil, gateway.ImportBilling(ctx, "north-1", &wire.ImportBillingMessages{}) },
		"gateway queries":         func() (any, error) { return gateway.QueryBilling(ctx, buildQuery("admin")) },
		"gateway discards":        func() (any, error) { return gateway.ChangeBilling(ctx, "north-1", buildChange("admin")) },
		"unknown token queries":   func() (any, error) { return api.QueryBilling(ctx, buildQuery("absent")) },
		"unknown token discards":  func() (any, error) { return api.ChangeBilling(ctx, "north-1", buildChange("absent")) },
		"gateway reads positions": func() (any, error) { return gateway.GetPosition(ctx) },
	} {
		_, err := call()
		assert.ErrorIs(t, err, recordclient.ErrDenied, name)
	}
}
