package api

import (
	"context"
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// fakeSiteStore has one site, which gives the answers that a test has set.
type fakeSiteStore struct {
	siteMutex sync.Mutex
	site      *wire.ReportingSite
	// answers is keyed by the method's name.
	answers map[string]proto.Message
}

func (s *fakeSiteStore) ListSites(context.Context) ([]*wire.ReportingSite, error) {
	s.siteMutex.Lock()
	defer s.siteMutex.Unlock()
	if s.site == nil {
		return nil, nil
	}
	return []*wire.ReportingSite{s.site}, nil
}

func (s *fakeSiteStore) QuerySite(_ context.Context, query *wire.SiteQuery) (*wire.SiteAnswer, error) {
	s.siteMutex.Lock()
	defer s.siteMutex.Unlock()
	answer := s.answers[path.Base(query.Method)]
	if answer == nil || query.SiteName != s.site.Name {
		return nil, status.Error(codes.Unavailable, "no answer")
	}
	encoded, err := proto.Marshal(answer)
	return &wire.SiteAnswer{Responses: [][]byte{encoded}}, err
}

// startSite gives north to a site, and south to the returned controller.
func (f *fixture) startSite(answers map[string]proto.Message) (central *fakeController, epoch uint64) {
	fleet := parseTestTopology(f.t)
	fleet.Depots[0].HasSite, fleet.Depots[0].OfflinePercent = true, new(int32(60))
	encoded, err := json.Marshal(fleet)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, f.send(token.RoleAdmin, "PUT /v1/topology?allow_loosening=true", string(encoded)).status)
	central = f.startController("controller-1")
	f.store.applyCommand(&wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: "site-north", Incarnation: 1, Site: &wire.Site{DepotId: "north", LockId: []byte("lock")},
	})
	epoch = f.store.buildDirectory().Depots[0].Epoch
	f.store.siteMutex.Lock()
	f.store.answers = answers
	f.store.site = &wire.ReportingSite{Name: "site-north", DepotId: "north", Report: &wire.SiteReport{Summary: &wire.DepotSummary{DepotId: "north", Epoch: epoch, CapAmps: 77}}}
	f.store.siteMutex.Unlock()
	f.waitForNorth(func(north client.DepotSummary) bool { return north.Owner == "site-north" && north.CapAmps == 77 })
	return central, epoch
}

func (f *fixture) waitForNorth(isExpected func(client.DepotSummary) bool) {
	require.Eventually(f.t, func() bool {
		list, err := f.admin.ListDepots(f.t.Context())
		return err == nil && slices.ContainsFunc(list.Depots, func(depot client.DepotSummary) bool { return depot.ID == "north" && isExpected(depot) })
	}, testTimeout, testPollInterval)
}

func (f *fixture) startOutage(epoch uint64, since time.Time) {
	f.store.mutex.Lock()
	f.store.applyLocked(&wire.Entry{SiteContacts: []*wire.SiteContact{{DepotId: "north", Epoch: epoch, Outage: &wire.SiteOutage{SinceUnixMicros: since.UnixMicro()}}}})
	f.store.mutex.Unlock()
	f.waitForNorth(func(north client.DepotSummary) bool { return north.Condition == client.ConditionOffline })
}

func TestStatusOfASiteComesThroughTheStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startSite(map[string]proto.Message{"GetDepot": &wire.DepotReport{Summary: &wire.DepotSummary{DepotId: "north", Epoch: 1 << 40, CapAmps: 55}}})

	depot, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	cluster, err := f.admin.GetCluster(t.Context())
	require.NoError(t, err)

	assert.EqualValues(t, 55, depot.CapAmps)
	assert.Equal(t, []client.SiteStatus{{Name: "site-north", Depot: "north", OwnsDepot: true, Reachable: true}}, cluster.Sites)
	assert.Zero(t, cluster.UnownedDepotCount)
	cluster, err = f.createClient(client.TokenSpec{ID: "south-only", Role: token.RoleViewer, Depots: []string{"south"}}).GetCluster(t.Context())
	require.NoError(t, err)
	assert.Empty(t, cluster.Sites)
}

func TestSiteCannotAnswerForAnotherDepot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	central, _ := f.startSite(map[string]proto.Message{
		"GetEnforcement": &wire.GetEnforcementResponse{Depots: []*wire.Enforcement{
			{DepotId: "north", Applied: true, Enforced: true}, {DepotId: "south", Applied: true, Enforced: true},
		}},
		"GetDepot":     &wire.DepotReport{Summary: &wire.DepotSummary{DepotId: "south", Epoch: 1 << 40}},
		"GetReadiness": &wire.GetReadinessResponse{Depots: []*wire.DepotReadiness{{DepotId: "south", Epoch: 1 << 40}}},
	})
	central.isPaused.Store(true)
	f.putRule("cut", fleetCap)

	response := f.send(token.RoleAdmin, "GET /v1/rules/cut/status?wait=enforced&timeout=0", "")
	assert.Equal(t, http.StatusAccepted, response.status, response.body)
	assert.Contains(t, f.send(token.RoleAdmin, "GET /v1/readiness", "").body, `"unreported_depots":["north","south"]`)
	assert.Contains(t, f.send(token.RoleAdmin, "GET /v1/depots/north/status", "").body, "has answered for another depot")
}

func TestStatusNamesAnOfflineSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, epoch := f.startSite(nil)
	since := time.Date(2027, 1, 9, 21, 0, 4, 0, time.UTC)

	f.startOutage(epoch, since)

	depot, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	assert.Equal(t, &client.SiteOutage{Since: since, MaxAmps: 60}, depot.Outage)
	assert.False(t, depot.HasFigures())
	assert.NotContains(t, f.send(token.RoleAdmin, "GET /v1/depots/north/status", "").body, "exposure_amps")
	const sentence = "depot north has been offline since 2027-01-09T21:00:04Z, and may draw 60 A"
	assert.Contains(t, f.send(token.RoleAdmin, "GET /v1/chargers/n1/explanation", "").body, sentence)
	assert.Contains(t, f.send(token.RoleAdmin, "GET /v1/cluster", "").body, sentence)
}

func TestOnlyAnAdminClosesASiteAndOnlyASilentOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, epoch := f.startSite(nil)
	closeSite := func(role, depotID string) error {
		_, err := f.clients[role].CloseSite(t.Context(), depotID, client.WriteOptions{})
		return err
	}

	requireStatus(t, http.StatusConflict, closeSite(token.RoleAdmin, "north"))
	requireStatus(t, http.StatusConflict, closeSite(token.RoleAdmin, "south"))
	requireStatus(t, http.StatusNotFound, closeSite(token.RoleAdmin, "west"))
	f.startOutage(epoch, time.Now())
	requireStatus(t, http.StatusForbidden, closeSite(token.RoleSafety, "north"))
	require.NoError(t, closeSite(token.RoleAdmin, "north"))

	f.waitForNorth(func(north client.DepotSummary) bool { return north.Owner == "controller-1" && north.Outage == nil })
}

func TestOfflineDepotIsNamedInTheListOfChargers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, epoch := f.startSite(nil)
	f.startOutage(epoch, time.Now())

	list, err := f.admin.ListChargers(t.Context(), client.ChargerFilter{})
	require.NoError(t, err)
	require.Len(t, list.Chargers, 1)
	assert.Equal(t, "s1", list.Chargers[0].ID)
	assert.Contains(t, f.send(token.RoleAdmin, "GET /v1/chargers", "").body, `"unreported_depots":["north"]`)
	assert.Equal(t, http.StatusServiceUnavailable, f.send(token.RoleAdmin, "GET /v1/chargers?depot=north", "").status)
}
