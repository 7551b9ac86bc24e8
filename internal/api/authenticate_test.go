package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// listRoutes returns every operation of the OpenAPI document, with "x" as the id.
func (f *fixture) listRoutes() []string {
	var document struct {
		Paths map[string]map[string]json.RawMessage `json:"paths"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.send("", "GET /openapi.json", "").body), &document))
	var routes []string
	for path, operations := range document.Paths {
		for method := range operations {
			routes = append(routes, strings.ToUpper(method)+" "+strings.ReplaceAll(path, "{id}", "x"))
		}
	}
	require.Contains(f.t, routes, "POST /v1/rules:batch")
	return routes
}

func TestEveryOperationChecksTokenAndRole(t *testing.T) {
	f := newFixture(t)
	for _, route := range f.listRoutes() {
		for _, authorization := range []string{"", "Bearer admin", "Bearer admin.wrong-secret", "Bearer nobody.wrong-secret", "Basic " + f.admin.Token} {
			response := f.send("", route, "", "Authorization: "+authorization)
			assert.Equal(t, http.StatusUnauthorized, response.decodeProblem(t).Status, route)
			assert.Equal(t, "Bearer", response.header.Get("WWW-Authenticate"))
			assert.NotContains(t, response.body, "wrong-secret")
		}
		if route == "DELETE /v1/identity" { // Any personal token may revoke itself.
			assert.Equal(t, http.StatusConflict, f.send("admin", route, "").status)
			continue
		}
		isWrite := !strings.HasPrefix(route, "GET")
		needsAdmin := isWrite && !strings.Contains(route, "/rules") && route != "PUT /v1/depots/x/circuits/{circuit}/base-load" || strings.Contains(route, "/tokens") || strings.Contains(route, "/revoked-keys") || strings.Contains(route, "/billing") || strings.HasPrefix(route, "GET /v1/cluster/") && route != "GET /v1/cluster/clock"
		assert.Equal(t, isWrite || needsAdmin, f.send("viewer", route, "{}").status == http.StatusForbidden, route)
		assert.Equal(t, needsAdmin, f.send("safety", route, "{}").status == http.StatusForbidden, route)
	}
}

func TestTokenWritesOnlyItsOwnTier(t *testing.T) {
	f := newFixture(t)
	f.putRule("cut", northCap)
	assert.Equal(t, http.StatusForbidden, f.send("operator", "PUT /v1/rules/new", northCapJSON).status)
	assert.Equal(t, http.StatusForbidden, f.send("operator", "PUT /v1/rules/cut", strings.Replace(northCapJSON, "safety", "operator", 1)).status)
	assert.Equal(t, http.StatusForbidden, f.send("operator", "DELETE /v1/rules/cut", "").status)
}

func TestLimitedTokenSeesOnlyItsDepots(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	for _, spec := range []client.TokenSpec{
		{ID: "by-depot", Role: "safety", Depots: []string{"north"}},
		{ID: "by-label", Role: "safety", Labels: map[string]string{"region": "east"}},
	} {
		limited := f.createClient(spec)
		identity, err := limited.GetOwnToken(t.Context())
		require.NoError(t, err)
		assert.Equal(t, spec, identity.TokenSpec)
		assert.Equal(t, []string{"north ok"}, listConditions(t, limited))
		_, err = limited.GetDepotStatus(t.Context(), "north")
		require.NoError(t, err)
		_, err = limited.GetDepotStatus(t.Context(), "south")
		requireStatus(t, http.StatusForbidden, err)
		_, err = limited.ExplainCharger(t.Context(), "s1")
		requireStatus(t, http.StatusNotFound, err)
		_, err = limited.PutRule(t.Context(), "cut", fleetCap, client.WriteOptions{DryRun: true})
		requireStatus(t, http.StatusForbidden, err)
	}
}

func TestRevokedTokenStopsAndListHasNoSecrets(t *testing.T) {
	f := newFixture(t)
	viewer := f.createClient(client.TokenSpec{ID: "kiosk", Role: "viewer"})
	_, secret, _ := token.Split(viewer.Token)
	list := f.send("admin", "GET /v1/tokens", "").body
	assert.Contains(t, list, `"id":"kiosk"`)
	assert.NotContains(t, list, secret)
	assert.NotContains(t, list, "sha256")

	_, err := f.admin.RevokeToken(t.Context(), "kiosk", client.WriteOptions{})
	require.NoError(t, err)
	_, err = viewer.ListDepots(t.Context())
	requireStatus(t, http.StatusUnauthorized, err)
}

func TestTokenFromAnotherNodeWorksBeforeTheDirectoryHasIt(t *testing.T) {
	f := newFixture(t)
	f.store.setFaults(storeFaults{directoryPaused: true, afterRead: func() { f.store.setFaults(storeFaults{}) }})
	bearer, record := token.Generate("new", "viewer")
	_, err := f.store.Write(t.Context(), &wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: record}})
	require.NoError(t, err)
	_, err = f.newClient(bearer).ListDepots(t.Context())
	assert.NoError(t, err)
}

func TestNodeWithoutADirectoryIsUnavailableNotUnauthorized(t *testing.T) {
	f := newUnstartedFixture(t)
	f.store.setFaults(storeFaults{noQuorum: true})
	f.start()
	assert.Equal(t, http.StatusServiceUnavailable, f.send("safety", "PUT /v1/rules/cut", northCapJSON).status)
	assert.Equal(t, http.StatusServiceUnavailable, f.send("", "GET /readyz", "").status)
	assert.Equal(t, http.StatusOK, f.send("", "GET /healthz", "").status)
	f.store.setFaults(storeFaults{})
	assert.Equal(t, http.StatusOK, f.send("", "GET /readyz", "").status)
}

// rotateToken replaces a token with an admin token of the same id, as if through another api node.
func (f *fixture) rotateToken(id string) (bearer string) {
	bearer, record := token.Generate(id, token.RoleAdmin)
	for _, write := range []*wire.Write{
		{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: id}},
		{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: record}},
	} {
		result, err := f.store.Write(f.t.Context(), write)
		require.NoError(f.t, err)
		require.Nil(f.t, result.Refusal)
	}
	return bearer
}

func TestStoreRefusesARotatedTokenThatTheDirectoryStillHas(t *testing.T) {
	f := newFixture(t)
	f.putRule("cut", northCap)
	f.clients["leaked"] = f.createClient(client.TokenSpec{ID: "leaked", Role: token.RoleAdmin})
	f.store.setFaults(storeFaults{directoryPaused: true})
	f.rotateToken("leaked")
	for route, body := range map[string]string{
		"DELETE /v1/rules/cut":               "",
		"DELETE /v1/rules/cut?dry_run=true":  "",
		"GET /v1/rules":                      "",
		"PUT /v1/topology":                   testTopology,
		"POST /v1/tokens":                    `{"id": "backdoor", "role": "admin"}`,
		"GET /v1/tokens":                     "",
		"GET /v1/revoked-keys":               "",
		"GET /v1/cluster/log":                "",
		"GET /v1/cluster/recovery":           "",
		"GET /v1/cluster/backup":             "",
		"POST /v1/cluster/members":           `{"name": "store-2", "address": "127.0.0.1:2"}`,
		"DELETE /v1/cluster/members/store-1": "",
		"DELETE /v1/cluster/nodes/gateway-1": "",
		"POST /v1/cluster/clock/corrections": `{"source": "stores"}`,
	} {
		assert.Equal(t, http.StatusUnauthorized, f.send("leaked", route, body).status, route)
	}
}

func TestRotatedTokenWorksWhileTheDirectoryHasItsPredecessor(t *testing.T) {
	f := newFixture(t)
	f.createClient(client.TokenSpec{ID: "leaked", Role: token.RoleAdmin})
	f.store.setFaults(storeFaults{directoryPaused: true, afterRead: func() { f.store.setFaults(storeFaults{}) }})
	_, err := f.newClient(f.rotateToken("leaked")).ListDepots(t.Context())
	assert.NoError(t, err)
}

func TestCutOffNodeGoesByItsTokensOnlyWhileTheOwnersAreCutOffToo(t *testing.T) {
	f := newFixture(t)
	owner := f.startController("controller-1")
	f.store.setFaults(storeFaults{noQuorum: true})
	for confirmationAgeMs, expected := range map[int64]int{0: http.StatusServiceUnavailable, 5_000: http.StatusOK} {
		owner.confirmationAgeMs.Store(confirmationAgeMs)
		for _, route := range []string{"GET /v1/identity", "GET /v1/cluster"} {
			assert.Equal(t, expected, f.send("viewer", route, "").status, route)
		}
	}
}
