package store_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

// siteCluster has one member, and the credentials of the site of north. That depot has site_node, and south has not.
type siteCluster struct {
	*cluster
	site       *storeclient.Client
	connection *node.Client
	central    *testSession
}

func newSiteCluster(t *testing.T) *siteCluster {
	c := &siteCluster{cluster: newCluster(t, 1)}
	north, south := newDepot("north"), newDepot("south")
	north.HasSite, north.OfflinePercent = true, new(int32(60))
	write := newTopologyWrite(north, south)
	write.GetTopology().AllowLoosening = true
	c.saveWrite(write)
	// The store assigns no depot until a controller has vouched for its clock.
	c.central = c.openNewSession("controller-1")
	localNode, address := nodetest.NewSite(t, c.authority, "north"), c.getAddresses()["store-1"]
	var err error
	c.site, err = storeclient.New(localNode, []string{address})
	require.NoError(t, err)
	t.Cleanup(c.site.Close)
	c.connection, err = localNode.Dial(address, pki.RoleStore)
	require.NoError(t, err)
	t.Cleanup(func() { c.connection.Close() })
	return c
}

func newSiteOpen(incarnation uint64) *wire.SessionOpen {
	return &wire.SessionOpen{Name: "site-north", Incarnation: incarnation, Site: &wire.Site{DepotId: "south", LockId: []byte("lock")}}
}

func (c *cluster) readDirectoryEntry(depotID string) *wire.DepotEntry {
	var directory *wire.Directory
	c.waitUntil(func() bool { directory, _ = c.api.FetchLocalDirectory(c.t.Context()); return directory != nil }, "a directory")
	return directory.Depots[slices.IndexFunc(directory.Depots, func(entry *wire.DepotEntry) bool { return entry.Id == depotID })]
}

// A method that is added later fails this test unless it refuses a site, or is listed here.
func TestSiteIsRefusedEveryOtherMethod(t *testing.T) {
	c := newSiteCluster(t)
	c.waitUntil(func() bool {
		return c.site.ReportEvents(t.Context(), &wire.EventReport{DepotId: "north", Epoch: 1, Number: 1}) == nil
	}, "the record store")
	allowed := []string{"WatchMember", "ExtendCertificate", "ServeSite", "WatchDirectory", "Session", "WatchPasswords", "Execute", "ListOrphans"}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	refusedCount := 0
	for _, service := range []grpc.ServiceDesc{rpc.Store_ServiceDesc, rpc.Records_ServiceDesc, raftrpc.Raft_ServiceDesc, raftrpc.RecordRaft_ServiceDesc} {
		methods := slices.Clone(service.Streams)
		for _, method := range service.Methods {
			methods = append(methods, grpc.StreamDesc{StreamName: method.MethodName})
		}
		for _, method := range slices.DeleteFunc(methods, func(method grpc.StreamDesc) bool { return slices.Contains(allowed, method.StreamName) }) {
			// An empty message is valid for every type.
			stream, err := c.connection.NewStream(ctx, &method, "/"+service.ServiceName+"/"+method.StreamName, grpc.WaitForReady(true))
			require.NoError(t, err)
			_ = stream.SendMsg(&wire.ListSitesRequest{}) // The refusal may have ended the stream.
			err = stream.RecvMsg(&wire.ListSitesRequest{})
			assert.Equal(t, codes.PermissionDenied, status.Code(err), "%s.%s: %v", service.ServiceName, method.StreamName, err)
			refusedCount++
		}
	}
	assert.Greater(t, refusedCount, 20)
}

func TestSiteSessionHasOnlyTheDepotOfItsCertificate(t *testing.T) {
	c := newSiteCluster(t)
	southEpoch := c.readDirectoryEntry("south").Epoch

	session := c.openSession(c.site, newSiteOpen(1))
	southCap := newCreateWrite("south-cap", "operator")
	southCap.GetRules().Operations[0].Rule.Scope.Depot = "south"
	c.saveWrite(southCap)
	session.confirmEpochs(&wire.SessionRequest{})

	require.Len(t, session.depots, 1)
	assert.Equal(t, "north", session.depots[0].DepotId)
	assert.True(t, session.depots[0].Assignment.IsDelegated)
	for _, request := range []*wire.SessionRequest{
		{Writes: []*wire.DepotWrite{{DepotId: "south", Epoch: southEpoch, EndsEpoch: true}}},
		{Witnesses: []*wire.EpochWitness{{DepotId: "south", Epoch: southEpoch}}},
	} {
		session = c.openSession(c.site, newSiteOpen(1))
		require.NoError(t, session.stream.Send(request))
		_, err := session.stream.Recv()
		assert.Equal(t, codes.PermissionDenied, status.Code(err), err)
	}
	c.central.confirmEpochs(&wire.SessionRequest{})
	assert.Equal(t, southEpoch, c.readDirectoryEntry("south").Epoch)
}

func TestSiteCannotWriteInTheEpochOfACentralOwner(t *testing.T) {
	c := newSiteCluster(t)
	epoch := c.readDirectoryEntry("north").Epoch
	stream, err := c.site.OpenSession(t.Context())
	require.NoError(t, err)

	(&testSession{t: t, stream: stream}).confirmEpochs(&wire.SessionRequest{Open: newSiteOpen(1), Drain: true, Writes: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, EndsEpoch: true}}})
	c.saveWrite(newCreateWrite("barrier", "operator"))

	assert.Equal(t, epoch, c.readDirectoryEntry("north").Epoch)
}

func TestSecondProcessOfASiteIsRefusedWhileTheFirstIsHeard(t *testing.T) {
	c := newSiteCluster(t)
	c.openSession(c.site, newSiteOpen(1))

	_, err := startSession(t, c.site, newSiteOpen(2)).stream.Recv()

	assert.Equal(t, codes.AlreadyExists, status.Code(err), err)
}

func TestHolderOfTheDelegationDisplacesASpareSite(t *testing.T) {
	c := newSiteCluster(t)
	c.openSession(c.site, newSiteOpen(1)).cancel()
	spareOpen := newSiteOpen(2)
	spareOpen.Site.LockId = []byte("another lock")
	c.openSession(c.site, spareOpen)

	_, err := startSession(t, c.site, newSiteOpen(1)).stream.Recv()

	require.NoError(t, err)
	_, err = startSession(t, c.site, spareOpen).stream.Recv()
	assert.Equal(t, codes.AlreadyExists, status.Code(err), err)
}

func TestOutageOfASiteOutlastsARestartAndMovesNoDepot(t *testing.T) {
	c := newSiteCluster(t)
	c.openSession(c.site, newSiteOpen(1))
	heardAt := time.Now()
	c.waitUntil(func() bool { return c.readDirectoryEntry("north").Outage != nil }, "an outage")
	before := c.readDirectoryEntry("north")
	assert.WithinDuration(t, heardAt, time.UnixMicro(before.Outage.SinceUnixMicros), wire.SiteSilenceTimeout/2)
	assert.EqualValues(t, 60, before.Outage.MaxAmps)

	c.members["store-1"].stop()
	c.startMember(c.members["store-1"])
	c.openSession(c.central.client, &wire.SessionOpen{Name: "controller-1", Incarnation: 2})
	assert.True(t, before.EqualVT(c.readDirectoryEntry("north")))

	open := newSiteOpen(1)
	open.Revision = before.Epoch
	c.openSession(c.site, open)
	c.waitUntil(func() bool { return c.readDirectoryEntry("north").Outage == nil }, "the end of the outage")
	assert.Equal(t, before.Epoch, c.readDirectoryEntry("north").Epoch)
}

func TestSiteWatchesHaveNothingOfOtherDepots(t *testing.T) {
	c := newSiteCluster(t)
	revokedKeyID := bytes.Repeat([]byte{7}, len(pki.KeyID{}))
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: revokedKeyID}})
	store := rpc.NewStoreClient(c.connection)
	passwords, err := store.WatchPasswords(t.Context(), &wire.WatchPasswordsRequest{}, grpc.WaitForReady(true))
	require.NoError(t, err)
	list, err := passwords.Recv()
	require.NoError(t, err)
	assert.Empty(t, list.Passwords)
	hash := bytes.Repeat([]byte{1}, 32)

	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Passwords{Passwords: &wire.PasswordBatch{Passwords: []*wire.ChargerPassword{
		{ChargerId: "north-1", Sha256: hash}, {ChargerId: "south-1", Sha256: hash},
	}}}})

	list, err = passwords.Recv()
	require.NoError(t, err)
	require.Len(t, list.Passwords, 1)
	assert.Equal(t, "north-1", list.Passwords[0].ChargerId)
	directories, err := store.WatchDirectory(t.Context(), &wire.WatchDirectoryRequest{})
	require.NoError(t, err)
	update, err := directories.Recv()
	require.NoError(t, err)
	expected := &wire.DirectoryUpdate{Directory: &wire.Directory{Revision: update.Directory.Revision, RevokedKeyIds: [][]byte{revokedKeyID}}}
	assert.True(t, expected.EqualVT(update), update)
}

func TestFinalizationNamesADepotWhoseSiteDoesNotRun(t *testing.T) {
	c := newSiteCluster(t)
	c.waitUntil(func() bool {
		_, err := c.api.FinalizeUpgrade(t.Context(), adminCaller)
		return err != nil && strings.Contains(err.Error(), "the site node of depot north is down")
	}, "a refusal that names the depot")
}

func TestSiteCannotReportForAnotherDepot(t *testing.T) {
	c := newSiteCluster(t)
	stream, err := rpc.NewStoreClient(c.connection).ServeSite(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)

	require.NoError(t, stream.Send(&wire.SiteMessage{Report: &wire.SiteReport{Summary: &wire.DepotSummary{DepotId: "south"}}}))

	_, err = stream.Recv()
	assert.Equal(t, codes.PermissionDenied, status.Code(err), err)
	sites, err := c.api.ListSites(t.Context())
	require.NoError(t, err)
	assert.Empty(t, sites)
}

func newEnergyReport(depotID string, epoch uint64, at time.Time, chargerIDs ...string) *wire.EnergyReport {
	report := &wire.EnergyReport{DepotId: depotID, Epoch: epoch, Number: 1, UnixMicros: at.UnixMicro(), Context: &wire.DepotContext{TimeZone: "UTC"}}
	for _, id := range chargerIDs {
		reading := &wire.SessionReading{SessionId: 1, Start: at.Add(-time.Hour).UnixMicro(), UnixMicros: at.UnixMicro(), EnergyWh: 1000}
		report.Connectors = append(report.Connectors, &wire.ConnectorReadings{ChargerId: id, ConnectorId: 1, MaxWatts: 22_000, Readings: []*wire.SessionReading{reading}})
	}
	return report
}

func TestSiteHasOnlyTheRecordsOfItsDepot(t *testing.T) {
	c := newSiteCluster(t)
	ctx, now := t.Context(), time.Now()
	c.waitUntil(func() bool {
		return c.site.ReportEnergy(ctx, newEnergyReport("north", 1, now, "north-1", "south-1")) == nil
	}, "the record store")
	sessions := &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, From: 1, Until: now.Add(time.Hour).UnixMicro(), Limit: 10}
	page, err := c.api.QueryEnergy(ctx, sessions)
	require.NoError(t, err)
	require.Len(t, page.Sessions, 1)
	assert.Equal(t, "north-1", page.Sessions[0].ChargerId)

	assert.ErrorIs(t, c.site.ReportEnergy(ctx, newEnergyReport("south", 1, now)), recordclient.ErrDenied)
	assert.ErrorIs(t, c.site.ReportEvents(ctx, &wire.EventReport{DepotId: "south", Epoch: 1, Number: 1}), recordclient.ErrDenied)
	// These would outrank every later owner, and expire the records of all depots.
	assert.ErrorIs(t, c.site.ReportEnergy(ctx, newEnergyReport("north", 1<<62, now)), recordclient.ErrNotSent)
	assert.ErrorIs(t, c.site.ReportEnergy(ctx, newEnergyReport("north", 1, now.AddDate(2, 0, 0))), recordclient.ErrNotSent)
	assert.ErrorIs(t, c.site.ReportEvents(ctx, &wire.EventReport{DepotId: "north", Epoch: 1, Number: 1, UnixMicros: now.AddDate(2, 0, 0).UnixMicro()}), recordclient.ErrNotSent)
	for depotID, expected := range map[string]error{"north": nil, "south": recordclient.ErrDenied} {
		_, err = c.site.QueryEnergy(ctx, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_PEAK, DepotId: depotID, From: now.Add(-time.Hour).UnixMicro(), Until: now.UnixMicro()})
		assert.ErrorIs(t, err, expected, depotID)
	}
	sessions.DepotId = "north"
	_, err = c.site.QueryEnergy(ctx, sessions)
	assert.ErrorIs(t, err, recordclient.ErrDenied)
}

func TestSiteHasOnlyTheBillingQueuesOfItsChargers(t *testing.T) {
	c := newSiteCluster(t)
	ctx, gateway, site := t.Context(), c.newClient(pki.RoleGateway, "gateway-1").NewRecordClient(), c.site.NewRecordClient()
	defer site.Close()
	var gatewayClaim recordclient.Claim
	for _, chargerID := range []string{"north-1", "south-1"} {
		c.waitUntil(func() bool {
			claimed, err := gateway.Attach(ctx, chargerID)
			gatewayClaim = claimed.Claim
			return err == nil
		}, "the record store")
		_, err := gateway.Append(ctx, gatewayClaim, &wire.BillingMessage{OcppVersion: "ocpp1.6", Action: "StopTransaction", MessageId: "1", Digest: []byte{1}, Payload: []byte("{}")}, false)
		require.NoError(t, err)
	}
	gateway.Close()

	_, err := site.Attach(ctx, "south-1")
	assert.ErrorIs(t, err, recordclient.ErrDenied)
	assert.ErrorIs(t, site.WriteBatch(ctx, &wire.RecordBatch{Collection: "audit", Mutations: []*wire.RecordMutation{{Key: []byte("a")}}}), recordclient.ErrDenied)
	var orphans []recordclient.ClaimedQueue
	c.waitUntil(func() bool { orphans, _ = site.ClaimOrphans(ctx, 10); return len(orphans) > 0 }, "an orphan")
	require.Len(t, orphans, 1)
	assert.Equal(t, "north-1", orphans[0].Claim.ChargerID)
	listed, err := rpc.NewRecordsClient(c.connection).ListOrphans(ctx, &wire.ListOrphansRequest{ClientId: 2, Limit: 10})
	require.NoError(t, err)
	assert.Empty(t, listed.Queues)

	// With a gateway's or another site's id, it could end that one's streams and lease.
	for _, clientID := range []uint64{wire.NewRecordClientID("", 42), wire.NewRecordClientID("south", 42)} {
		stream, err := rpc.NewRecordsClient(c.connection).Execute(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.RecordRequests{ClientId: clientID, StreamNumber: 1 << 60, IsClosing: true}))
		_, err = stream.Recv()
		assert.Equal(t, codes.PermissionDenied, status.Code(err), err)
	}
}
